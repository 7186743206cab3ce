package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/sparse"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/translog"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// A Source is a running cluster's stores, or one archive on disk. It is not trusted.
type Source interface {
	Segment(ctx context.Context, number uint64) (*store.Segment, error)
	File(ctx context.Context, model store.Digest, name string) ([]byte, error)
	store.KeyringKeeper
}

// Stores are a running cluster's.
type Stores interface {
	translog.Stores
	Head(ctx context.Context) (uint64, error)
}

// A Head names a segment, and so the whole log up to it. It is written NUMBER:HASH.
type Head store.Head

func (h Head) String() string { return fmt.Sprintf("%d:%x", h.Number, h.Hash) }

func (h Head) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

func (h *Head) UnmarshalText(text []byte) error {
	number, hash, _ := strings.Cut(string(text), ":")
	n, badNumber := strconv.ParseUint(number, 10, 63)
	digest, badHash := receipt.ParseDigest(hash)
	if badNumber != nil || badHash != nil {
		return errors.New("a head is NUMBER:HASH, as an earlier audit printed it")
	}
	*h = Head{n, digest}
	return nil
}

// A Log is a log of outcomes, and what is known of it from elsewhere.
type Log struct {
	Source Source
	// Running, unless nil, is the Source as a cluster's stores. An audit of a period then searches for that, as one from outside does.
	Running Stores
	// Masters may be nil if the source has no master key.
	Masters vault.Masters
	// Reach, unless nil, returns an error if the source can't be reached just now. A segment that it then fails to supply is no finding.
	Reach func(context.Context) error
	// AdmitsLoss says that the source answers for a segment or a card that it has lost. Then no answer is never a finding.
	AdmitsLoss bool
	// Last is the highest segment that the source says it has.
	Last uint64
	// Ends are the heads at which the source, or its cluster, says that the log now ends. They must be in the log.
	Ends []Head
	// Heads and Checkpoints were saved by earlier audits or by tenants, and the log must extend them. Nothing else
	// can expose a log that was truncated, or rewritten from some point on, since such a log is consistent in
	// itself. Every segment after the earliest of them is verified, whatever its date, because the earlier audit
	// could not have seen it. With no head every segment of a whole audit is, because the next audit will rely on this one's head.
	Heads       []Head
	Checkpoints []logproof.Checkpoint
	// Acceptances must each have an outcome, for their model and input commitment. If that
	// is a result it is verified, whatever its time.
	Acceptances []logproof.Acceptance
	// Jobs must have such an outcome for each of their lines.
	Jobs []logproof.JobAcceptance
	// From and Until, unless zero, bound the times of the segments whose results are
	// counted. Until is outside the period.
	From, Until time.Time
	// PeriodOnly reads no earlier segments for their IDs, so that an audit's time does not grow with the log. That saves about 16 core-µs for
	// each earlier outcome. It is off because it misses an ID that has an outcome in an earlier period too. Turn it on for frequent audits
	// of a long log, between complete ones. See journal/bugs/fixed/KN10-a-periods-audit-misses-an-earlier-outcome.md.
	PeriodOnly bool
	// Now, unless zero, is the time by the auditor's own clock.
	Now time.Time
}

// readTime is how long a cluster has to supply one segment or card.
const readTime = 30 * time.Second

// covered reports whether a kept checkpoint has a segment.
func (l Log) covered(number uint64) bool {
	return slices.ContainsFunc(l.Checkpoints, func(c logproof.Checkpoint) bool { return number <= uint64(c.Size) })
}

// Audit verifies every result of the period. It gives no verdict, but an ErrUnreachable, if the source goes away. Of all that it reads, it
// checks that the chain of hashes holds, that no time goes back, and that no request has two outcomes. Without Running, that is the whole log.
func (l Log) Audit(ctx context.Context, o Options) (*Report, error) {
	r := newReader(l, o, l.Source)
	defer r.tally.close()
	if l.Masters == nil {
		l.Masters = vault.NoMaster
	}
	r.keys = vault.NewKeys(l.Source, l.Masters)
	var givenUp store.GivenUp
	r.fetch = func(ctx context.Context, number uint64) (_ *fetched, err error) {
		var s *store.Segment
		var lost *fetched
		if !givenUp.Has(number) {
			s, err = l.Source.Segment(ctx, number)
		} else if s, lost, err = fetchGivenUp(ctx, l.Source, number, givenUp); lost != nil {
			return lost, err
		}
		return &fetched{Segment: s, open: func() (*body.Body, error) { return r.keys.Open(ctx, s) }}, err
	}
	unlocking, cancel := context.WithTimeout(ctx, readTime)
	defer cancel()
	if ring, err := r.keys.Ring(unlocking); errors.Is(err, keyring.ErrLocked) { // which is no finding
		return nil, err
	} else if ring != nil {
		givenUp = ring.Record().GivenUp
	}
	report, c := newReport(), newChain(l)
	defer c.repeats.Close()
	var err error
	if l.canSearch(unlocking) {
		err = r.auditPeriod(ctx, report, c, storedTree{l.Running, translog.New(l.Running, nil, r.card, nil)})
	} else {
		err = r.auditWhole(ctx, report, c)
	}
	if report, err = r.conclude(ctx, report, c, err); err == nil && report.ProblemCount == 0 {
		report.Head = c.parent
	}
	return report, err
}

// canSearch reports whether there is a period, and the log's times can find it. They can't while clocks that were ahead have left them so.
func (l Log) canSearch(ctx context.Context) bool {
	if l.Running == nil || l.From.IsZero() && l.Until.IsZero() {
		return false
	}
	head, err := l.Running.Head(ctx)
	if err != nil || head == 0 || l.Now.IsZero() {
		return true
	}
	last, err := store.HeadingOf(ctx, l.Running, head)
	return err != nil || last.Time.Before(l.Now.Add(time.Minute))
}

// conclude ends an audit, which an error may have cut short.
func (r reader) conclude(ctx context.Context, report *Report, c *chain, err error) (*Report, error) {
	switch err = cmp.Or(err, c.repeats.report(ctx, report, r)); {
	case ctx.Err() != nil:
		return nil, context.Cause(ctx)
	case errors.Is(err, store.ErrUnavailable):
		return giveUp(report, err)
	case err != nil:
		report.problem("%v", err)
	}
	if err := r.tally.finish(ctx, report); err != nil {
		return nil, err
	}
	return report, nil
}

func (r reader) auditWhole(ctx context.Context, report *Report, c *chain) error {
	unread := Span{1, r.Last}
	for _, h := range slices.Concat(r.Heads, r.Ends) {
		unread.Last = max(unread.Last, h.Number)
	}
	var entries sparse.Dense // as far as the checkpoints go
	dates := dates{Log: r.Log}
	visit := func(number uint64, f findings) error {
		if f.entry != nil && uint64(entries.Size()) == number-1 {
			entries.Append(*f.entry)
		}
		report.count(f, r.tally)
		dates.extend(report, number, f)
		r.progress(int(number), int(unread.Last))
		return c.extend(report, number, f)
	}
	for extended := 0; unread.First <= unread.Last; extended++ {
		if err := r.scan(ctx, report, unread, visit); err != nil {
			return err
		}
		// A running cluster may have deleted something since the audit began. Its notice is then further on.
		if unread.First = unread.Last + 1; r.Running != nil && extended < 5 && c.deleted.unexplained() != nil {
			asking, cancel := context.WithTimeout(ctx, readTime)
			unread.Last, _ = r.Running.Head(asking)
			cancel()
		}
	}
	for _, kept := range r.Checkpoints {
		switch {
		case kept.Size > entries.Size():
			report.problem("the archive has only the first %d of the %d segments of a checkpoint", entries.Size(), kept.Size)
		case entries.Root(kept.Size) != kept.Root:
			report.problem("the archive does not extend the checkpoint of size %d: some segment up to there was altered", kept.Size)
		}
	}
	c.finish(report)
	dates.finish(report)
	for _, number := range dates.ahead {
		f, err := r.readPatiently(ctx, number, true)
		if err != nil {
			return err
		}
		if f.err != nil {
			report.problem("segment %d: %v", number, f.err)
		}
		report.count(f, r.tally)
	}
	return nil
}
