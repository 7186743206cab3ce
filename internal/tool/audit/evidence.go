package audit

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// ReadCheckpoint takes a signed checkpoint, or an inclusion file for the sake of its checkpoint.
func ReadCheckpoint(key *logproof.Key, file []byte) (logproof.Checkpoint, error) {
	if !logproof.IsInclusion(file) {
		return key.OpenCheckpoint(file)
	}
	in, err := logproof.ParseInclusion(file)
	if err != nil {
		return logproof.Checkpoint{}, err
	}
	return in.Verify(key)
}

// ReadAcceptances adds those of a file that has the body of a 202 on each line. It believes only what is signed.
func (l *Log) ReadAcceptances(key *logproof.Key, file []byte) error {
	number := 0
	for line := range bytes.Lines(file) {
		number++
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		if err := l.readAcceptance(key, line); err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
	}
	return nil
}

func (l *Log) readAcceptance(key *logproof.Key, line []byte) error {
	var body struct{ Acceptance string }
	if err := json.Unmarshal(line, &body); err != nil {
		return err
	}
	signed := []byte(body.Acceptance)
	if logproof.IsJobAcceptance(signed) {
		a, err := key.OpenJobAcceptance(signed)
		l.Jobs = append(l.Jobs, a)
		return err
	}
	a, err := key.OpenAcceptance(signed)
	l.Acceptances = append(l.Acceptances, a)
	return err
}

// promises are the acceptances whose outcomes an audit has yet to meet.
type promises map[store.Key][]*promise

type promise struct {
	logproof.Acceptance
	// broken is the last segment that has another outcome for its ID. That is no fault if either has expired.
	broken uint64
}

func keyOf(a logproof.Acceptance) store.Key { return store.Key{Tenant: a.Tenant, ID: a.ID} }

func (p promises) meet(report *Report, number uint64, h store.Header) {
	if p[h.Key] == nil {
		return
	}
	p[h.Key] = slices.DeleteFunc(p[h.Key], func(a *promise) bool {
		kept := a.Model == h.Model && a.InputCommitment == h.InputCommitment
		if a.broken = number; kept {
			report.Acceptances++
		}
		return kept
	})
}

// reportUnmet reports every acceptance that has no outcome, even a recent one or one from before a restore. The
// report gives its time, so that the reader can judge.
func (p promises) reportUnmet(report *Report, all []logproof.Acceptance, deleted *deletions) {
	for _, accepted := range all {
		for _, a := range p[keyOf(accepted)][:min(1, len(p[keyOf(accepted)]))] {
			switch {
			case deleted.excuses(a.Tenant, a.Time):
				report.DeletedAcceptances++
			case a.broken > deleted.expired.Segment:
				report.problem("segment %d: request %q of %q has an outcome for another input or model than was accepted", a.broken, a.ID, a.Tenant)
			default:
				report.problem("request %q of %q was accepted at %s, and has no outcome", a.ID, a.Tenant, a.Time.Format(time.RFC3339))
			}
		}
		delete(p, keyOf(accepted))
	}
}
