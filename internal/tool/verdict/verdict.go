// Package verdict judges one receipt for a person. The command verify, the verifier's page and the packages for Node and Java all call
// Judge and show its words, so they can't disagree.
//
// It promises that a verdict shows no output of a receipt that has not been verified under a commitment which the caller gave.
// It may import receipt and logproof, and builds for WebAssembly.
package verdict

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// A Question is a receipt, and what it must be for. Only nil leaves a check out, so that an empty text can't turn one off.
type Question struct {
	Receipt []byte
	// Share may be nil. It stands in for receipt.Share, and may return an equal part that an earlier receipt had, whose hash is known.
	Share func(part []byte) *receipt.Shared
	// Model is a commitment in hex. With none, the best verdict is Unpinned.
	Model                       *string
	Tenant, ID, InputCommitment *string
	// Request is a request file. A byte order mark decides its encoding.
	Request []byte
	// Salt gives the salt of a Request that has none and does not match without one. It may be nil.
	Salt func(tenant, id string) ([]byte, error)
	// Inclusion is an inclusion file, which needs LogKey.
	Inclusion []byte
	LogKey    string
	// Witnesses are the keys of witnesses that must all have cosigned the inclusion file, and LoggedBefore is a time by which they must have.
	Witnesses    []string
	LoggedBefore *time.Time
	// Terse leaves out the words of a good verdict that has no warning. On the JVM they take longer than the checks of a receipt whose seal is known.
	Terse bool
}

// A Kind is what a program may act on.
type Kind string

// Only Verified means that the receipt answers the whole question.
const (
	Verified      Kind = "verified"
	Unpinned      Kind = "unpinned"
	Malformed     Kind = "malformed"
	False         Kind = "false"
	OtherModel    Kind = "other-model"
	OtherRequest  Kind = "other-request"
	NotLogged     Kind = "not-logged"
	NotWitnessed  Kind = "not-witnessed"
	BadCommitment Kind = "bad-commitment"
	BadRequest    Kind = "bad-request"
	BadLogKey     Kind = "bad-log-key"
	BadWitness    Kind = "bad-witness"
)

// A Verdict is the answer to a Question.
type Verdict struct {
	Finding
	// Detail is the exact cause of any verdict but Verified.
	Detail string `json:"detail,omitempty"`

	// The rest is set only if the receipt is Verified. Logged also needs an inclusion file.
	Result *receipt.Result  `json:"result,omitempty"`
	Logged *logproof.Logged `json:"logged,omitempty"`
	// WitnessedAt is the time by which all the Witnesses had seen the receipt in the log.
	WitnessedAt time.Time `json:"witnessed_at,omitzero"`
	// Facts are what the receipt proves, and Text is those and the Soundness as lines of plain text.
	Facts     []Fact `json:"facts,omitempty"`
	Soundness string `json:"soundness,omitempty"`
	Text      string `json:"text,omitempty"`
	// Warnings say why the result may be worth less than it seems.
	Warnings []string `json:"warnings,omitempty"`
}

// Judge answers a question. The verifier may have seen other receipts, whose seals it then need not check again.
func Judge(verifier *receipt.Verifier, q Question) Verdict {
	j := judgement{Question: q, verifier: verifier}
	for _, step := range []func() *Verdict{j.readRequest, j.checkProof, j.checkNames, j.checkInput, j.checkPinned, j.checkLog, j.checkDate} {
		if v := step(); v != nil {
			return *v
		}
	}
	if q.Terse && len(j.result.Saturated) == 0 && j.logged == nil {
		return Verdict{Finding: Finding{Kind: Verified}, Result: j.result}
	}
	return accept(j.result, j.logged, j.witnessedAt)
}

// A judgement is what Judge has found so far. Each of its steps returns nil to go on.
type judgement struct {
	Question
	verifier    *receipt.Verifier
	parts       receipt.Parts
	request     *receipt.Request
	job         string // of which the request says that it is a line
	result      *receipt.Result
	logged      *logproof.Logged
	witnessedAt time.Time
}

func (j *judgement) readRequest() *Verdict {
	if j.Request == nil {
		return nil
	}
	text, _ := io.ReadAll(transform.NewReader(bytes.NewReader(j.Request), unicode.BOMOverride(transform.Nop))) // neither can fail
	var line struct {
		Job string `json:"line_of_job"`
	}
	var err error
	if j.request, err = receipt.ParseScoredRequest(text); err == nil {
		err = json.Unmarshal(text, &line)
	}
	j.job = line.Job
	return unreadableRequest.unless(err)
}

// checkProof verifies a receipt under the model that it names, before it compares that with the expected one. A damaged card names
// another model too, and only the proof tells that from a receipt which really is of another.
func (j *judgement) checkProof() *Verdict {
	start, own, seal, err := receipt.Split(j.Receipt)
	if err != nil {
		return notAReceipt.unless(err)
	}
	if j.Share == nil {
		j.Share = receipt.Share
	}
	j.parts = receipt.Parts{Start: j.Share(start), Own: own, Seal: j.Share(seal)}
	named := j.parts.NamedModel()
	expected := named
	if j.Model != nil {
		if expected, err = receipt.ParseDigest(*j.Model); err != nil {
			return notACommitment.unless(err)
		}
	}
	j.result, err = j.verifier.VerifyParts(j.parts, receipt.Expect{Model: named})
	if err != nil && expected != named {
		err = fmt.Errorf("its card is not that of the model %v, and may be damaged: %w", expected, err)
	}
	switch {
	case errors.Is(err, receipt.ErrProof):
		return falseProof.unless(err)
	case err != nil:
		return notAReceipt.unless(err)
	case expected != named:
		_, err = j.verifier.VerifyParts(j.parts, receipt.Expect{Model: expected})
	}
	return otherModel.unless(err)
}

func mismatch(format string, args ...any) error {
	return fmt.Errorf("%w: %s", receipt.ErrMismatch, fmt.Sprintf(format, args...))
}

func (j *judgement) checkNames() *Verdict {
	r := j.result
	switch {
	case j.Tenant != nil && *j.Tenant != r.Tenant:
		return otherTenant.unless(mismatch("its tenant is %+q, not %+q", r.Tenant, *j.Tenant))
	case j.ID != nil && *j.ID != r.ID:
		return otherID.unless(mismatch("its ID is %q, not %+q", r.ID, *j.ID))
	case j.InputCommitment != nil && *j.InputCommitment != r.InputCommitment.String():
		return otherClaim.unless(mismatch("its input commitment is %v, not %s", r.InputCommitment, *j.InputCommitment))
	case j.request == nil:
		return nil
	}
	job, line, isLine := strings.Cut(r.ID, "/")
	switch {
	case j.job != "" && !(isLine && j.job == job):
		return otherClaim.unless(mismatch("its ID is %q, and the request is a line of the job %+q", r.ID, j.job))
	case j.request.ID == "" || j.request.ID == r.ID:
		return nil
	case !isLine || j.request.ID != line:
		return otherClaim.unless(mismatch("its ID is %q, and the request's is %q", r.ID, j.request.ID))
	case j.job == "" && j.ID == nil: // the same line may have been sent in several jobs
		return whichJob.unless(mismatch("it is for a line of a job: if you expect the ID %q, say so, as with --id", r.ID))
	}
	return nil
}

func (j *judgement) checkInput() *Verdict {
	if j.request == nil {
		return nil
	}
	expect := receipt.Expect{Model: j.result.Model, ID: j.result.ID, Request: j.request}
	result, err := j.verifier.VerifyParts(j.parts, expect)
	if err != nil && len(j.request.Salt) == 0 && j.Salt != nil {
		for _, name := range j.request.SaltNames(j.result.ID) {
			if j.request.Salt, err = j.Salt(j.result.Tenant, name); err != nil {
				return noSalt.unless(err)
			}
			if result, err = j.verifier.VerifyParts(j.parts, expect); err == nil {
				break
			}
		}
	}
	switch {
	case err == nil:
		j.result = result
	case len(j.request.Salt) == 0 && j.requestFitsModel():
		return noSalt.unless(err)
	}
	return otherClaim.unless(err)
}

func (j *judgement) requestFitsModel() bool {
	r, err := receipt.ParseUnverified(j.Receipt)
	if err == nil {
		_, err = r.Card.Quantize(j.request)
	}
	return err == nil
}

func (j *judgement) checkPinned() *Verdict {
	if j.Model != nil {
		return nil
	}
	// So many digits are enough to find the model in one's records, and too few to paste as the answer.
	r := j.result
	return unpinned.unless(fmt.Errorf("it says that it is for the request %q of %+q, and a model that begins %.12s", r.ID, r.Tenant, r.Model.String()))
}

func (j *judgement) checkLog() *Verdict {
	if j.Inclusion == nil {
		return nil
	}
	j.Inclusion = logproof.Tidy(j.Inclusion)
	key, err := logproof.ParseKey(j.LogKey)
	if err != nil && strings.TrimSpace(j.LogKey) == "" {
		return noLogKey.unless(err)
	} else if err != nil {
		return notALogKey.unless(err)
	}
	var fingerprint *receipt.Digest
	if j.request != nil {
		fingerprint = new(j.request.Fingerprint())
	}
	j.logged, err = key.VerifyReceipt(j.Inclusion, j.Receipt, fingerprint)
	return notLogged.unless(err)
}

func (j *judgement) checkDate() *Verdict {
	if len(j.Witnesses) == 0 && j.LoggedBefore == nil {
		return nil
	} else if len(j.Witnesses) == 0 || j.logged == nil {
		return noDate.unless(errors.New("a date needs an inclusion file and a witness's key"))
	}
	in, err := logproof.ParseInclusion(j.Inclusion) // which checkLog has verified
	if err != nil {
		return notLogged.unless(err)
	}
	for _, text := range j.Witnesses {
		var key logproof.WitnessKey
		if err := key.UnmarshalText([]byte(text)); err != nil {
			return notAWitnessKey.unless(fmt.Errorf("the witness %w", err))
		}
		_, at, err := key.Cosignature(in.Checkpoint)
		if err != nil {
			return notWitnessed.unless(fmt.Errorf("%w; sliceproof date gets the witnesses' cosignatures, and extract --witness picks among a folder's", err))
		}
		if j.LoggedBefore != nil && at.After(*j.LoggedBefore) {
			return witnessedLate.unless(fmt.Errorf("the witness %s cosigned it at %s, which is after %s", key.Name(), at.Format(time.RFC3339), j.LoggedBefore.Format(time.RFC3339)))
		}
		if at.After(j.witnessedAt) {
			j.witnessedAt = at
		}
	}
	return nil
}
