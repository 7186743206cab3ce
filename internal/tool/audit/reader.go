package audit

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/twice"
	"github.com/sliceproof/sliceproof/internal/storage/translog"
	"github.com/sliceproof/sliceproof/internal/storage/twin"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
	"github.com/sliceproof/sliceproof/internal/tool/receiptdir"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// findings are what is kept of a segment once it has been checked by itself.
type findings struct {
	head        *Head // nil if it could not be read
	parent      store.Digest
	time        time.Time
	clock       time.Time // what the clock said, which is never after time
	incarnation uint64
	entry       *tlog.Hash // if a checkpoint covers it
	requests    []twice.Hash
	outcomes    []store.Outcome // those for which an acceptance was given
	verified    map[usage]int
	saturated   []receiptdir.Key
	results     []record                         // those verified in the period, for the tally
	cards       map[receipt.Digest]*receipt.Card // of those results
	erased      int
	keyless     []string // the tenants whose outcomes can't be read
	expired     bool     // whether none can, for its age
	lost        bool     // whether the source has only its header
	explained   []uint64 // the segments whose notices are said to explain that
	notices     [][]byte
	expiry      store.Position
	// dense says that it is of release 0.1.0, and unbound that it is a twin which can't be tied to its hash.
	dense, unbound bool
	failed         map[receipt.Digest]int
	inPeriod       bool
	unseen         int // its outcomes, if they are new to the auditor
	misdated       int
	err            error
}

// A usage is one tenant's of one version.
type usage struct {
	model  receipt.Digest
	tenant string
}

// count adds a segment's outcomes to the report and the tally.
func (r *Report) count(f findings, t *tally) {
	maps.Copy(t.cards, f.cards)
	for _, result := range f.results {
		t.byOwnID.Add(result)
	}
	r.Misdated += f.misdated
	if f.lost && f.inPeriod {
		r.LostSegments++
	}
	if r.Erased += f.erased; f.expired {
		r.Expired += f.erased
	} else if f.unbound {
		r.Unowned += f.erased
	}
	for _, tenant := range f.keyless {
		if f.inPeriod && !slices.Contains(r.ErasedTenants, tenant) {
			r.ErasedTenants = append(r.ErasedTenants, tenant)
		}
	}
	for of, n := range f.verified {
		r.verified(of.model, of.tenant, n)
		r.version(of.model).decidedAt(f.time)
	}
	for _, key := range f.saturated {
		r.saturated(key)
	}
	for model, n := range f.failed {
		v := r.version(model)
		r.Failed += n
		v.Failed += n
		v.decidedAt(f.time)
	}
}

type reader struct {
	Log
	Options
	tally    *tally
	fetch    func(ctx context.Context, number uint64) (*fetched, error)
	keys     *vault.Keys // nil from outside
	card     translog.Cards
	accepted map[store.Key]bool
	// missed is nil in an audit of the whole log. Otherwise it is the segments between the last audit's period and this one's.
	missed *Span
}

// fetched is a segment, and the means to read it.
type fetched struct {
	*store.Segment
	open      func() (*body.Body, error)
	explained []uint64       // as in findings
	erasedRow body.ErasedRow // as in a body.Disclosure
	// lost is nil unless the source has only the heading. The Segment is then a stand-in.
	lost *store.Heading
}

// newReader leaves fetch and keys to the caller, who must close its tally.
func newReader(l Log, o Options, cards translog.Files) reader {
	r := reader{Log: l, Options: o, tally: newTally(o), card: translog.StoredCards(cards), accepted: map[store.Key]bool{}}
	for _, a := range l.Jobs {
		r.accepted[jobKeyOf(a)] = true
	}
	for _, a := range l.Acceptances {
		r.accepted[keyOf(a)] = true
	}
	return r
}

func (r reader) outside() bool { return r.keys == nil }

// scan checks some segments side by side, and gives visit their findings in order. It holds only a few more than there are cores.
// If the source goes away, that hides no problem in those that it gave.
func (r reader) scan(ctx context.Context, report *Report, segments Span, visit func(number uint64, f findings) error) (err error) {
	type reading struct {
		findings
		gone error
	}
	var reads sync.WaitGroup
	defer reads.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var begun []chan reading
	for number := segments.First; number <= segments.Last && (err == nil || len(begun) > 0); number++ {
		if report.ProblemCount >= maxProblems && err == nil {
			return fmt.Errorf("there are too many problems to go on from segment %d of %d", number, segments.Last)
		}
		for next := number + uint64(len(begun)); next <= segments.Last && len(begun) < runtime.GOMAXPROCS(0)+2 && err == nil; next++ {
			done := make(chan reading, 1)
			begun = append(begun, done)
			reads.Go(func() {
				f, gone := r.readPatiently(ctx, next, false)
				done <- reading{f, gone}
			})
		}
		found := <-begun[0]
		switch begun = begun[1:]; {
		case ctx.Err() != nil:
			return ctx.Err()
		case found.gone != nil:
			err = found.gone
		case err == nil:
			if err := visit(number, found.findings); err != nil {
				return err
			}
		case found.err != nil && !found.unanswered():
			report.problem("segment %d: %v", number, found.err)
		}
	}
	return err
}

// read checks one segment. If its clock is known to have been ahead, it counts towards the period whatever its time.
func (r reader) read(ctx context.Context, number uint64, ahead bool) findings {
	ctx, cancel := context.WithTimeout(ctx, readTime)
	defer cancel()
	s, err := r.fetch(ctx, number)
	if err == nil && s.Number != number {
		err = fmt.Errorf("segment %d is in its place", s.Number)
	}
	if err != nil {
		return findings{err: fmt.Errorf("missing or damaged: %w", err)}
	}
	_, head := s.Encode()
	if s.lost != nil {
		head = s.lost.Head()
	}
	f := findings{head: new(Head(head)), parent: s.Parent, time: s.Time, clock: s.Time, incarnation: s.Incarnation.Counter, explained: s.explained}
	f.dense = s.Format1 || s.Twin()
	if s.Clock != nil && s.Clock.Before(s.Time) {
		f.clock = *s.Clock
	}
	covered := r.missed != nil || r.covered(number)
	if covered {
		block, err := translog.NewBlock(ctx, s.Segment, r.card)
		if err != nil {
			f.err = fmt.Errorf("its entry in the log can't be computed: %w", err)
			return f
		}
		f.entry = new(block.Hash())
	}
	if !time.Unix(0, s.Time.UnixNano()).Equal(s.Time) {
		f.err = fmt.Errorf("it is dated %v, which its entry in the log can't hold", s.Time)
		return f
	}
	byTime, byClock := r.within(s.Time), r.within(f.clock)
	f.inPeriod = byTime || byClock || ahead
	if byTime != byClock || ahead {
		f.misdated = len(s.Outcomes)
	}
	if r.unseen(number) {
		f.unseen = len(s.Outcomes)
	}
	if f.lost = s.lost != nil; f.lost {
		f.expiry = s.Expiry
		return f
	}
	f.err = r.check(ctx, s, covered, &f)
	return f
}

// check adds a segment's outcomes to its findings. It passes over the batches of another period that a kept head covers.
func (r reader) check(ctx context.Context, s *fetched, underCheckpoint bool, f *findings) error {
	b, err := s.open()
	if err != nil {
		return err
	}
	rows, err := readRows(b, f)
	if err != nil {
		return err
	}
	f.notices, f.expiry = s.Notices, s.Expiry
	if f.unbound = s.Twin() && len(rows) < len(s.Outcomes); s.Twin() && !f.unbound {
		err := errors.New("it is said to be of release 0.1.0, and its original is withheld")
		if !r.outside() {
			err = twin.Check(ctx, r.keys, b, r.card)
		}
		if errors.As(err, &s.erasedRow); s.erasedRow != "" {
			f.unbound, f.keyless = true, append(f.keyless, string(s.erasedRow))
		} else if err != nil {
			return err
		}
	}
	for _, row := range rows {
		if key := row.Header.Key; !r.outside() && !r.keys.StoredAs(key, s.Outcomes[row.Index].Header.Key) {
			return fmt.Errorf("request %q of %q is stored under another ID", key.ID, key.Tenant)
		}
		if f.requests = append(f.requests, twice.HashOf(row.Header.Key)); r.accepted[row.Header.Key.Job()] {
			f.outcomes = append(f.outcomes, row.Outcome)
		}
	}
	if f.inPeriod {
		f.cards = map[receipt.Digest]*receipt.Card{}
		f.verified, f.failed, f.erased = map[usage]int{}, map[receipt.Digest]int{}, len(s.Outcomes)-len(rows)
		for _, row := range rows {
			if row.Failure != "" {
				f.failed[row.Header.Model]++
			}
		}
	}
	var seals map[receipt.Statement]error
	if f.inPeriod || f.unseen > 0 || slices.ContainsFunc(rows, r.wasAccepted) {
		seals = map[receipt.Statement]error{}
	}
	if err := checkWithoutCards(b, rows); err != nil || seals == nil && !underCheckpoint {
		return err
	}
	var problems []error
	for _, results := range byBatch(rows) {
		card, err := r.checkBatch(ctx, b, results, seals)
		if problems = append(problems, err); err == nil && f.inPeriod {
			r.noteVerified(f, card, results)
		}
	}
	return errors.Join(slices.Compact(problems)...)
}

// noteVerified adds one batch's results to the findings.
func (r reader) noteVerified(f *findings, card *receipt.Card, results []*body.Row) {
	f.cards[results[0].Header.Model] = card
	for _, row := range results {
		key, found := row.Header.Key, newScored(row.Header.Key.Tenant, row.Header.Key.ID)
		f.verified[usage{row.Header.Model, key.Tenant}]++
		found.model, found.input, found.time = row.Header.Model, row.Header.InputCommitment, f.time
		if found.marked = card.Saturated(row.Output) != nil; found.marked {
			f.saturated = append(f.saturated, receiptdir.Key{Tenant: key.Tenant, ID: key.ID})
		}
		if r.needsDetails() {
			found.values = record{}.values(card.Dequantize(row.Output))
		}
		f.results = append(f.results, r.encode(found))
	}
}

// unseen reports whether a segment may be new to the auditor: no head was kept, or it came after some head or checkpoint.
func (r reader) unseen(number uint64) bool {
	afterHead := slices.ContainsFunc(r.Heads, func(h Head) bool { return number > h.Number })
	if r.missed != nil {
		return afterHead || r.missed.First <= number && number <= r.missed.Last
	}
	return afterHead || len(r.Heads) == 0 || slices.ContainsFunc(r.Checkpoints, func(c logproof.Checkpoint) bool { return number > uint64(c.Size) })
}

func (r reader) wasAccepted(row *body.Row) bool {
	return row.Failure == "" && r.accepted[row.Header.Key.Job()] // which for a lone request is its own key
}
