package audit

// This file audits one period, from outside or beside the stores. It verifies the period's segments, those since a kept head or checkpoint,
// and the outcomes of acceptances. It also reads all earlier segments that have not expired, since any may have an ID of the period.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/sliceproof/sliceproof/internal/base/sparse"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// acceptanceSlack is how far the clock that dates an acceptance may be ahead of the one that dates its outcome.
const acceptanceSlack = 10 * time.Minute

// readOn is how many more segments an audit reads at a time, while some acceptance has no outcome.
const readOn = 256

// A period is one such audit.
type period struct {
	reader
	*tiles
	source  treeSource
	chain   *chain
	report  *Report
	notices map[uint64]bool // the segments that are said to explain what can't be read
}

func (r reader) auditPeriod(ctx context.Context, report *Report, c *chain, source treeSource) error {
	p := &period{reader: r, source: source, chain: c, report: report, notices: map[uint64]bool{}}
	var hint uint64
	if !p.PeriodOnly {
		hint = p.expiryHint(ctx) // first, so that the tree has it
	}
	if err := p.advance(ctx); err != nil {
		return err
	}
	before, last, err := p.bounds()
	if c.forIDs = before; err == nil && before > 0 && !p.PeriodOnly {
		var expired uint64
		expired, err = p.lastExpired(ctx, hint)
		before = min(before, expired)
	}
	if err != nil {
		return err
	}
	if err := p.begin(before); err != nil {
		return err
	}
	visit := func(number uint64, f findings) error {
		if err := p.tie(number, &f); err != nil {
			return err
		}
		if report.count(f, p.tally); !f.inPeriod && f.time.Before(p.From) {
			report.Earlier += f.unseen
		}
		p.progress(int(number-before), int(last-before))
		return c.extend(report, number, f)
	}
	unmet := func() bool { return report.Acceptances < len(p.Acceptances)+len(p.Jobs) }
	for next := before + 1; next <= last || unmet() && next <= uint64(p.tree.N); next = last + 1 {
		if next > last {
			last = min(last+readOn, uint64(p.tree.N))
		}
		if err := p.scan(ctx, report, Span{next, last}, visit); err != nil {
			return err
		}
	}
	if before < last {
		report.Segments = Span{before + 1, last}
	}
	if err := p.readNotices(ctx, before, last); err != nil {
		return err
	}
	if err := p.noteNextRestore(ctx, last); err != nil {
		return err
	}
	c.finish(report)
	return p.checkEnd()
}

// noteNextRestore looks just past the last segment that was read. A restore there may have undone the rest of the period.
func (p *period) noteNextRestore(ctx context.Context, last uint64) (err error) {
	var next logproof.Entry
	if last < uint64(p.tree.N) {
		next, err = p.entry(last + 1)
	} else {
		next.Incarnation, err = p.source.incarnation(ctx)
	}
	p.chain.enter(p.report, last+1, next.Incarnation)
	return err
}

// advance takes the log's latest tree, which must extend the last that it took.
func (p *period) advance(ctx context.Context) error {
	tree, err := p.source.latest(ctx)
	if err != nil {
		return err
	}
	earlier := p.tiles
	if p.tiles = newTiles(ctx, p.source, tree); earlier == nil {
		return nil
	}
	return p.extends(earlier.tree)
}

// bounds returns the segment before the first to be read, and the last of the period.
func (p *period) bounds() (before, last uint64, err error) {
	search := func(at time.Time, size int64) (count uint64) {
		if err == nil && !at.IsZero() {
			count, err = p.before(at, size)
		}
		return count
	}
	start := search(p.From, p.tree.N)
	// The last audit stopped where its own search did. The operator may have dated any later segment into that audit's period.
	before = start
	for _, c := range p.Checkpoints {
		before = min(before, search(p.From, min(c.Size, p.tree.N)))
	}
	p.missed = &Span{before + 1, start}

	times := []time.Time{p.From}
	for _, a := range p.Acceptances {
		times = append(times, a.Time.Add(-acceptanceSlack))
	}
	for _, a := range p.Jobs {
		times = append(times, a.Time.Add(-acceptanceSlack))
	}
	before = min(before, search(slices.MinFunc(times, time.Time.Compare), p.tree.N))
	if last = uint64(p.tree.N); !p.Until.IsZero() {
		last = search(p.Until, p.tree.N)
	}
	for _, h := range p.Heads { // only the chain of hashes ties the period to one
		before, last = min(before, max(h.Number, 1)-1), max(last, min(h.Number, uint64(p.tree.N)))
	}
	return before, max(start, last), err
}

// lastExpired returns a segment up to which the log says that all have expired, or 0. The source has said where that notice is. If it lied,
// the audit only reads more.
func (p *period) lastExpired(ctx context.Context, notice uint64) (last uint64, _ error) {
	if notice == 0 || notice > uint64(p.tree.N) {
		return 0, nil
	}
	f := p.read(ctx, notice, false)
	if err := p.tie(notice, &f); err != nil || f.err != nil || f.expiry.Segment == 0 {
		return 0, err
	}
	p.notices[notice] = true // which has it checked like any other
	return f.expiry.Segment, nil
}

// expiryHint returns the segment that is said to have the last notice of an expiry, or 0.
func (p *period) expiryHint(ctx context.Context) uint64 {
	if gateway, outside := p.source.(signedTree); outside {
		text, _ := gateway.Fetch(ctx, "expiry")
		number, _ := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 63)
		return number
	}
	notices, _ := p.ringNotices(ctx)
	return notices[store.OfExpiry]
}

func (p *period) ringNotices(ctx context.Context) (map[string]uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, readTime)
	defer cancel()
	ring, err := p.Source.Keyring(ctx, store.Keyring{})
	return ring.Notices, err
}

// begin holds the log to what was kept, and starts the chain after a segment.
func (p *period) begin(before uint64) error {
	for _, h := range slices.Concat(p.Heads, p.Ends) {
		if h.Number > uint64(p.tree.N) {
			p.report.problem("the log has only %d segments, so that of the head %v is missing", p.tree.N, h)
		}
	}
	for _, c := range p.Checkpoints {
		if err := p.extends(tlog.Tree{N: c.Size, Hash: c.Root}); errors.Is(err, logproof.ErrFork) {
			p.report.problem("%v", err)
		} else if err != nil {
			return err
		}
	}
	if before == 0 {
		return nil
	}
	e, err := p.entry(before)
	p.chain.date(p.report, before, e.Time)
	p.chain.parent, p.chain.incarnation, p.chain.upgraded = nil, e.Incarnation, e.Leaves == 2*sparse.Size
	return err
}

// tie makes sure that a segment's findings are of the entry that the log has in its place.
func (p *period) tie(number uint64, f *findings) error {
	e, err := p.entry(number)
	if err != nil {
		return err
	}
	if f.entry != nil && *f.entry != tlog.RecordHash(e.Record()) {
		*f = findings{err: errors.New("it is not the one that the log has signed")}
	}
	for _, notice := range f.explained {
		p.notices[notice] = true
	}
	clear(p.chain.deleted.times) // since the tiles have them all
	if expired := f.expiry.Segment; expired > 0 && expired < number {
		e, err = p.entry(expired)
		p.chain.deleted.times[expired] = store.PositionAt(e.Time, expired).Time
	}
	return err
}

// readNotices takes those that lie outside the segments that were read. One may be newer than the tree.
func (p *period) readNotices(ctx context.Context, before, last uint64) error {
	if !p.outside() && p.chain.deleted.unexplained() != nil {
		notices, err := p.ringNotices(ctx)
		if err != nil {
			return err
		}
		for subject, number := range notices {
			if subject == store.OfExpiry || p.chain.deleted.keyless[subject] {
				p.notices[number] = true
			}
		}
	}
	for _, number := range slices.Sorted(maps.Keys(p.notices)) {
		if number > uint64(p.tree.N) {
			if err := p.advance(ctx); err != nil || number > uint64(p.tree.N) {
				return err
			}
		}
		if number == 0 || before < number && number <= last {
			continue
		}
		f := p.read(ctx, number, false)
		if err := p.tie(number, &f); err != nil || f.err != nil {
			return fmt.Errorf("segment %d: %w", number, errors.Join(err, f.err))
		}
		if number > last {
			p.chain.date(p.report, number, f.time)
		}
		p.chain.deleted.takeNotices(p.report, number, f)
	}
	return nil
}

// checkEnd reports a log whose latest results no period would have yet, or that ends before a date which the audit has believed.
func (p *period) checkEnd() error {
	if p.tree.N == 0 {
		return nil
	}
	e, err := p.entry(uint64(p.tree.N))
	if err != nil {
		return err
	}
	if p.report.Segments.Last < uint64(p.tree.N) {
		p.chain.date(p.report, uint64(p.tree.N), e.Time)
	}
	d := dates{Log: p.Log}
	d.extend(p.report, uint64(p.tree.N), findings{head: new(Head), clock: e.Time})
	d.finish(p.report)
	return nil
}
