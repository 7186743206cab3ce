package judge

import (
	"net/http"
	"slices"

	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/checker/history"
)

// checkResult is promise 1. Whatever was released must be what the receipt proves
// of this tenant's ID, input and version, and what a proof made with no cluster
// gives for the same claim.
func (t *trial) checkResult(r *request) {
	if r.pinned == nil {
		return
	}
	pin := r.pinned.Answer
	sent, ok := t.submissionOf(r, pin)
	if !ok {
		t.broke(history.Verified, r, "its commitments are those of no published version and no input that was sent")
		return
	}
	version := slices.IndexFunc(t.Versions, func(v history.Version) bool { return v.Commitment == pin.Model })
	scores := t.Versions[version].Scores[sent.Claim]
	for _, c := range r.calls {
		switch p := c.Proved; {
		case c.Only != receipt.Digest{} && c.Only != pin.Model: // all the submissions of such a request name the same
			t.broke(history.Pinned, r, "it would take only %.6v, and was accepted for %.6v", c.Only, pin.Model)
		case c.Rejected != "":
			t.broke(history.Verified, r, "its receipt does not verify: %s", c.Rejected)
		case p != nil && p.Model != pin.Model:
			t.broke(history.Pinned, r, "it was accepted for %.6v and proved against %.6v", pin.Model, p.Model)
		case p != nil && (p.Tenant != r.Tenant || p.ID != r.ID || p.InputCommitment != pin.Input):
			t.broke(history.Verified, r, "its receipt is for %s/%s with the input %.6v", p.Tenant, p.ID, p.InputCommitment)
		case p != nil && p.SecurityBits < 100:
			t.broke(history.Verified, r, "its receipt has %d bits of soundness", p.SecurityBits)
		case p != nil && !history.SameScores(p.Outputs, scores):
			t.broke(history.Verified, r, "its receipt proves %v, and the model gives %v", p.Outputs, scores)
		case released(c) && !history.SameScores(c.Answer.Outputs, scores):
			t.broke(history.Verified, r, "%v was released, and the model gives %v", c.Answer.Outputs, scores)
		default:
			continue
		}
		return
	}
}

// released reports whether an answer gave out a score.
func released(c *history.Call) bool {
	return c.Answer.Outputs != nil || c.Kind == history.Infer && c.Status == http.StatusOK
}

// submissionOf finds the submission that has an answer's commitments.
func (t *trial) submissionOf(r *request, a history.Answer) (history.Submission, bool) {
	card, tried := t.cards[a.Model], map[history.Submission]bool{}
	for _, c := range r.calls {
		if card == nil || c.Sent.Model != t.nameOf(a.Model) || tried[c.Sent] {
			continue
		}
		tried[c.Sent] = true
		if claim, err := card.Quantize(t.Request(r.ID, c.Sent)); err == nil && claim.Commitment() == a.Input {
			return c.Sent, true
		}
	}
	return history.Submission{}, false
}

// nameOf is the model that a version belongs to, or "" if there is no such version.
func (t *trial) nameOf(version receipt.Digest) string {
	for _, v := range t.Versions {
		if v.Commitment == version {
			return v.Name
		}
	}
	return ""
}
