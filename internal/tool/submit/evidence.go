package submit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// holds reports whether this run holds the operator to what it said before.
func (r *run) holds() bool { return r.logKey != nil && !r.AcceptNewLog }

// doubts reports whether err is the network's refusal of a request, or word of its failure, and the run holds it to its past.
func (r *run) doubts(err error) bool {
	_, refused := errors.AsType[*client.Error](err)
	return refused && ending(err) != "" && r.holds()
}

func disowned(where string, err error) error {
	return fmt.Errorf("%w: %w: %s has a result for that ID, and the network now says: %v", client.ErrUnverified, ErrEvidence, where, err)
}

// oldLine returns the same request's line in the file of results, if it had a result there.
func (r *run) oldLine(line Line) (Line, bool) {
	old, scored := r.scored[line.ID]
	return old, scored && (old.Fingerprint == nil || *old.Fingerprint == *line.Fingerprint && old.ModelName == line.ModelName)
}

// keepResult holds the operator to the same request's result in the file of results.
func (r *run) keepResult(line Line, err error) error {
	if _, scored := r.oldLine(line); scored && r.doubts(err) {
		return disowned(r.Results, err)
	}
	return err
}

// keepVersion returns an error if the answer to a submission gives the ID to another version than the one whose result the folder
// or the file of results has. An ID has one version for ever.
func (r *run) keepVersion(line Line, kept *receipt.Result, s client.Submission, err error) error {
	var where string
	var version receipt.Digest
	switch old, scored := r.oldLine(line); {
	case !r.holds():
		return nil
	case kept != nil:
		where, version = r.Out, kept.Model
	case scored && old.Model != nil:
		where, version = r.Results, *old.Model
	case err == nil:
		return r.keepAcceptance(line, s)
	default:
		return nil
	}
	switch {
	case err == nil && s.Model != version:
		return disowned(where, fmt.Errorf("the ID was accepted for the version %v", s.Model))
	case errors.Is(err, client.ErrOtherVersion) && errors.Is(err, client.ErrUnverified) && r.Config.Pinned.Check(line.ModelName, version) == nil:
		return disowned(where, err)
	}
	return nil
}

func (r *run) signedFor(line Line) []logproof.Acceptance {
	return r.acceptances.signed[client.Accepted{Tenant: r.Config.Tenant, ID: line.ID, ModelName: line.ModelName, Fingerprint: *line.Fingerprint}]
}

// keepAcceptance returns an error if a request has been accepted anew, for another version or after a restore.
func (r *run) keepAcceptance(line Line, s client.Submission) error {
	for _, old := range r.signedFor(line) {
		var accepted client.Accepted
		json.Unmarshal(s.Accepted, &accepted) // there is none if it has its outcome
		now, _ := logproof.ReadAcceptance([]byte(accepted.Acceptance))
		if old.ID != "" && (old.Model != s.Model || acceptedAnew(old.Origin, now.Origin, old.Time, now.Time)) {
			return errOtherAcceptance(AcceptancesFile, "it")
		}
	}
	return nil
}

// acceptedAnew tells what a restore has lost from what it has kept, which keeps its time.
func acceptedAnew(oldOrigin, origin string, oldTime, at time.Time) bool {
	return logproof.IncarnationOf(origin) > logproof.IncarnationOf(oldOrigin) && !at.Equal(oldTime)
}

func errOtherAcceptance(file, of string) error {
	return fmt.Errorf("%w: %s has another acceptance of %s, which is a fault unless that one has expired", ErrEvidence, file, of)
}

// disbelieve keeps a gateway's refusal, which is not signed, from ending a request that the operator has signed for,
// or from taking the place of a result.
func (r *run) disbelieve(line Line, err error) error {
	err = r.keepResult(line, err)
	if r.doubts(err) && r.signedFor(line) != nil {
		return fmt.Errorf("%w: %w: %s has its acceptance, and the network now says: %v", client.ErrUnverified, ErrEvidence, r.acceptances.path, err)
	}
	return err
}

// findInLog settles the refusal of a request whose receipt the folder has. The refusal may be honest, since the receipt doesn't
// say by what name the model was asked for. It takes nothing back if the log holds the result, whose inclusion file is then kept.
func (r *run) findInLog(ctx context.Context, request *receipt.Request, kept *receipt.Result, refusal error) error {
	_, err := r.fetch(ctx, client.Submission{
		ID: request.ID, ModelName: request.Model, Model: kept.Model, InputCommitment: kept.InputCommitment, Fingerprint: request.Fingerprint(), Decided: true,
	})
	if errors.Is(err, client.ErrUnverified) || r.doubts(err) {
		return disowned(r.Out, errors.Join(refusal, err))
	}
	return err
}
