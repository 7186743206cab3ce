package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json/v2"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

const (
	// streamTime is how long one answer waits for more lines. It may be silent meanwhile, so this is less than answerTime.
	streamTime = 10 * time.Second
	// maxShared bounds the seals and inclusion files that are kept for one answer. The client then asks anew, from the next line.
	maxShared = 32 << 20
)

// Outcomes yields a job's outcomes in the order of its lines, some at a time, as they are decided. An error ends them.
// With a LogKey, each is shown to be in the log.
//
// If s is what SubmitJob returned, each outcome is checked against its request. If s was read from JSON, it has only a
// digest of them all, which is checked with the last. In that case act on none until they have ended without an error.
//
// If only some lines have expired, each of those has an Err that matches ErrExpired too. The others are yielded, and ErrExpired then ends them.
// The same goes for ErrLost. If there are both, the last such line says which ends them.
func (c *Client) Outcomes(ctx context.Context, s *JobSubmission) iter.Seq2[[]Outcome, error] {
	return func(yield func([]Outcome, error) bool) {
		if err := (&follower{Client: c, job: s, checker: c.CheckJob(s), yield: yield}).follow(ctx); err != nil {
			yield(nil, c.weighLoss(ctx, s.accepted(), expiredOrDenied(s.accepted(), err)))
		}
	}
}

func (s *JobSubmission) accepted() time.Time {
	acceptance, _ := logproof.ReadJobAcceptance([]byte(s.Acceptance))
	return acceptance.Time
}

var (
	errEnough     = errors.New("the caller wants no more")
	errSaidFailed = errors.New("a gateway says that the next line has failed")
)

// A follower reads a job's results from one gateway after another.
type follower struct {
	*Client
	job     *JobSubmission
	version *version
	checker *JobChecker
	yield   func([]Outcome, error) bool
	// The gateways have all been asked about the failures before this line, and none had a result.
	agreed int
}

func (f *follower) follow(ctx context.Context) (err error) {
	if err := f.checkPinned(Submission{ModelName: f.job.ModelName, Model: f.job.Model}); err != nil {
		return err
	}
	if f.version, err = f.Client.version(ctx, f.job.Model, "job", f.job.ID); err != nil {
		return err
	}
	for turn := 0; f.checker.next < f.job.Lines; {
		from, asked := f.checker.next, time.Now()
		var fault error
		var runs []int // how many lines in a row have failed, by each gateway that says so of the next
		path := fmt.Sprintf("%s/results?from=%d&receipts=true&card=omit&proofs=true&inclusion=%t", jobPath(f.job.ID), from, f.log != nil)
		// An answer that has brought some lines counts as good, however it ends, since the next call must ask for the others.
		_, err := f.call(ctx, call{
			method: http.MethodGet, owed: true, turn: turn, first: f.job.misreadings, extraTime: streamTime,
			path: fmt.Sprintf("%s&wait=%.0f", path, streamTime.Seconds()), unheld: path + "&wait=0",
			stream: func(body io.Reader) (broken error) {
				var failures int
				if failures, fault, broken = f.read(ctx, body); f.checker.next > from {
					return nil
				}
				if failures > 0 {
					runs = append(runs, failures)
				}
				return broken
			},
			check: func(*answer) error {
				if f.checker.next > from && errors.Is(fault, ErrUnverified) {
					return nil
				}
				if f.checker.next == from && fault == nil && len(runs) > 0 { // only a result overrules it, as in weighFailure
					return errSaidFailed
				}
				return fault
			},
		})
		switch refusal, _ := errors.AsType[*Error](err); {
		case fault == errEnough:
			return nil
		case refusal != nil && refusal.expiredLines > 0 && errors.Is(expiredOrDenied(f.job.accepted(), err), ErrExpired):
			if !f.yield(f.checker.skip(refusal.expiredLines, ErrExpired, err), nil) {
				return nil
			}
			continue
		case saysLost(err) && refusal.lostLines > 0:
			if err := f.weighLoss(ctx, f.job.accepted(), errSaidLost); err != errSaidLost {
				return err
			}
			if !f.yield(f.checker.skip(refusal.lostLines, ErrLost, err), nil) {
				return nil
			}
			continue
		case saysLost(err): // with no count, so it would pass for the end of the job
			return fmt.Errorf("%w: %v", ErrUnverified, err)
		case err == ErrOtherLines:
			f.job.misreadings++
			return fmt.Errorf("%w: %w", ErrUnverified, err)
		case err == errSaidFailed:
			f.agreed = from + slices.Min(runs)
			continue
		case err != nil:
			return err
		case f.checker.next > from:
			continue
		}
		if turn++; !process.Sleep(ctx, jitter(time.Second)-time.Since(asked)) { // as in waitAlone
			return ctx.Err()
		}
	}
	return f.checker.gap
}

// read verifies and yields an answer's lines, as many together as have arrived. It stops at a failure that the other
// gateways must be asked about. If the answer begins with one, it returns how many there are in a row.
func (f *follower) read(ctx context.Context, body io.Reader) (failures int, fault, broken error) {
	const bytesPerOutput = 32
	from := f.checker.next
	scanner := bufio.NewScanner(body)
	scanner.Buffer(make([]byte, 2<<20), maxAnswer+bytesPerOutput*receipt.Width(f.version.card.Outputs))
	scanner.Split(func(data []byte, _ bool) (int, []byte, error) {
		if end := bytes.LastIndexByte(data, '\n') + 1; end > 0 {
			return end, data[:end], nil
		}
		return 0, nil, nil
	})
	shared := &sharedEvidence{seals: map[receipt.Digest]*receipt.Shared{}, entries: map[uint64]*logproof.Proved{}}
	for f.checker.next < f.job.Lines && shared.bytes < maxShared && scanner.Scan() {
		texts := slices.Collect(bytes.Lines(scanner.Bytes()))
		page, err := f.decode(ctx, texts[:min(len(texts), f.job.Lines-f.checker.next)], shared)
		if err != nil {
			return 0, err, nil
		}
		n := f.credible(page)
		if n > 0 {
			outcomes, err := f.checker.Check(page[:n])
			if err != nil {
				return 0, err, nil
			}
			if !f.yield(outcomes, nil) {
				return 0, errEnough, nil
			}
		}
		if f.checker.next == from {
			return countFailures(scanner, f.job.Lines-from), nil, nil
		}
		if n < len(page) {
			break
		}
	}
	return 0, nil, scanner.Err()
}

// credible counts the lines before the first failure that has only this gateway's word, when there are others to ask.
func (f *follower) credible(page []Evidence) int {
	if f.log == nil && len(f.gateways.all) > 1 {
		for i := max(0, f.agreed-f.checker.next); i < len(page); i++ {
			if page[i].failure != "" {
				return i
			}
		}
	}
	return len(page)
}

// countFailures counts the failed lines in a row, beginning with those that the scanner holds.
// So the rest of a cancelled job takes one round of the gateways, however long it is.
func countFailures(scanner *bufio.Scanner, most int) (n int) {
	for more := true; more; more = scanner.Scan() {
		for text := range bytes.Lines(scanner.Bytes()) {
			var l line
			if n == most || json.Unmarshal(text, &l) != nil || l.Error == "" {
				return n
			}
			n++
		}
	}
	return n
}

// sharedEvidence is what an answer sends once for many lines.
type sharedEvidence struct {
	seals   map[receipt.Digest]*receipt.Shared
	entries map[uint64]*logproof.Proved // by segment
	bytes   int
}

// A line is the part of an api.Line that can be checked.
type line struct {
	ID              string         `json:"id"`
	InputCommitment receipt.Digest `json:"input_commitment"`
	Error           string         `json:"error"`
	api.Evidence
}

// decode gives each line what it shares with earlier ones. Of all that, it verifies only the inclusion files.
func (f *follower) decode(ctx context.Context, texts [][]byte, shared *sharedEvidence) ([]Evidence, error) {
	lines, page, errs := make([]line, len(texts)), make([]Evidence, len(texts)), make([]error, len(texts))
	f.cores.each(len(lines), func(i int) {
		if errs[i] = json.Unmarshal(texts[i], &lines[i]); errs[i] == nil {
			page[i].Parts.Own, errs[i] = f.version.own(lines[i].Receipt)
		}
	})
	if err := f.checker.refuse(errs); err != nil {
		return nil, err
	}
	for i, l := range lines {
		if shared.bytes += len(l.Proof) + len(l.Inclusion); len(l.Proof) > 0 {
			seal := receipt.Share(l.Proof)
			shared.seals[seal.Sum()] = seal
		}
		if f.log != nil && l.Inclusion != "" {
			proved, err := f.log.key.Open([]byte(l.Inclusion))
			if err != nil {
				return nil, fmt.Errorf("%w: %w", ErrUnverified, err)
			}
			if err := f.accept(ctx, proved, growth{}); err != nil {
				return nil, err
			}
			shared.entries[l.Segment] = proved
		}
		e := &page[i]
		e.ID, e.Segment, e.Leaf, e.failure, e.input = l.ID, shared.entries[l.Segment], l.Leaf, l.Error, l.InputCommitment
		if e.Parts.Start = f.version.start; l.ProofHash != nil {
			e.Parts.Seal = shared.seals[*l.ProofHash]
		}
	}
	return page, nil
}
