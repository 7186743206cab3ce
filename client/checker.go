package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// An Outcome is how one line of a job ended: with a verified Result, or with an Err that matches ErrFailed.
type Outcome struct {
	ID     string // "JOB/ID"
	Result *Result
	Err    error

	input receipt.Digest
}

// Evidence is what proves one line's result.
type Evidence struct {
	ID    string // "JOB/ID"
	Parts receipt.Parts
	// With a LogKey: the inclusion file of any outcome of the same segment, and this one's logproof.Leaf.
	Segment *logproof.Proved
	Leaf    []byte

	// A gateway may say that the line has failed, and what its input was.
	failure string
	input   receipt.Digest
}

// A JobChecker verifies a job's outcomes in the order of its lines, whether a gateway sends them or the caller has kept them.
type JobChecker struct {
	client *Client
	job    *JobSubmission

	next   int // counts the lines that have passed
	digest logproof.LinesDigest
	// gap says why some lines were skipped, without which the digest can't be checked.
	gap error
}

// CheckJob returns a checker that is at the job's first line. It makes no call.
func (c *Client) CheckJob(s *JobSubmission) *JobChecker { return &JobChecker{client: c, job: s} }

// Done reports whether every line has passed. Only then are they known to be the lines that were accepted.
func (k *JobChecker) Done() bool { return k.next == k.job.Lines }

// ErrOtherLines shows only at a job's last line. Another call of Outcomes then begins again, at the next gateway.
var ErrOtherLines = errors.New("the job's outcomes are not those of the lines that were accepted")

// Check verifies the next lines, on all cores.
func (k *JobChecker) Check(page []Evidence) ([]Outcome, error) {
	if err := k.client.checkPinned(Submission{ModelName: k.job.ModelName, Model: k.job.Model}); err != nil {
		return nil, err
	}
	if k.next+len(page) > k.job.Lines {
		return nil, ErrOtherLines
	}
	outcomes, errs := make([]Outcome, len(page)), make([]error, len(page))
	defer k.client.backlog.collect(len(page))()
	k.client.cores.each(len(page), func(i int) { outcomes[i], errs[i] = k.verify(k.next+i, &page[i]) })
	if err := k.refuse(errs); err != nil {
		return nil, err
	}
	for _, o := range outcomes {
		k.digest.Add(o.ID[len(k.job.ID)+1:], o.input)
	}
	if k.next+len(page) == k.job.Lines && k.gap == nil && k.digest.Sum() != k.job.Digest {
		return nil, ErrOtherLines
	}
	k.next += len(page)
	return outcomes, nil
}

// skip passes over lines that are gone, with ErrExpired or ErrLost. Their IDs are known only if the job's requests are.
func (k *JobChecker) skip(lines int, kind, why error) []Outcome {
	outcomes := make([]Outcome, min(lines, k.job.Lines-k.next))
	for i := range outcomes {
		if outcomes[i].Err = (resultless{kind}); k.job.lines != nil {
			outcomes[i].ID = k.job.lines[k.next+i].id
		}
	}
	k.next, k.gap = k.next+len(outcomes), why
	return outcomes
}

// A resultless error is that of an outcome that is gone. Like that of every line with no result, it matches ErrFailed.
type resultless struct{ error }

func (r resultless) Unwrap() []error { return []error{r.error, ErrFailed} }

// refuse returns the first of the next lines' errors.
func (k *JobChecker) refuse(errs []error) error {
	if i := slices.IndexFunc(errs, func(err error) bool { return err != nil }); i >= 0 {
		return fmt.Errorf("%w: line %d of the job %s: %w", ErrUnverified, k.next+i+1, k.job.ID, errs[i])
	}
	return nil
}

var errOtherRequest = errors.New("the outcome is another request's")

func (k *JobChecker) verify(index int, e *Evidence) (o Outcome, err error) {
	if !strings.HasPrefix(e.ID, receipt.LineID(k.job.ID, "")) || receipt.CheckResultID(e.ID) != nil {
		return o, errOtherRequest
	}
	var fingerprint *receipt.Digest
	if k.job.lines != nil {
		fingerprint = &k.job.lines[index].fingerprint
	}
	var included *logproof.Proved
	if k.client.log != nil {
		if e.Segment == nil {
			return o, logproof.ErrNotIncluded
		}
		if included, err = e.Segment.Sibling(e.Leaf); err != nil {
			return o, err
		}
	}
	if e.failure != "" {
		o, err = k.verifyFailure(e, included, fingerprint)
	} else {
		o, err = k.verifyResult(e, included, fingerprint)
	}
	if sent := k.job.lines; err == nil && sent != nil && (o.ID != sent[index].id || o.input != sent[index].input) {
		return o, errOtherRequest
	}
	return o, err
}

func (k *JobChecker) verifyResult(e *Evidence, included *logproof.Proved, fingerprint *receipt.Digest) (o Outcome, _ error) {
	if e.Parts.Start == nil || e.Parts.Seal == nil {
		return o, errors.New("it has no proof")
	}
	r, err := k.client.verifyParts(e.Parts, receipt.Expect{Model: k.job.Model, ID: e.ID}, k.job.Saturated[e.ID])
	if err != nil {
		return o, err
	}
	if included != nil {
		r.include(included)
		err = included.Receipt(e.Parts, fingerprint)
	}
	return Outcome{ID: e.ID, Result: r, input: r.InputCommitment}, err
}

// verifyFailure has only a gateway's word, unless there is a log.
func (k *JobChecker) verifyFailure(e *Evidence, included *logproof.Proved, fingerprint *receipt.Digest) (Outcome, error) {
	if included == nil {
		return Outcome{ID: e.ID, Err: failure(e.ID, e.failure), input: e.input}, nil
	}
	logged, err := included.Failure()
	if err == nil {
		s := Submission{ID: e.ID, Model: k.job.Model, InputCommitment: e.input, Fingerprint: *cmp.Or(fingerprint, &logged.Fingerprint)}
		err = k.client.checkFailure(s, logged)
	}
	return Outcome{ID: e.ID, Err: failure(e.ID, logged.Reason), input: e.input}, err
}
