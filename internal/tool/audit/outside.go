package audit

// This file audits one period through a gateway. Only the log's signed root is believed, and everything else is tied to it.

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// A Fetch reads a path of the log from a gateway, which is not trusted. Its error is a store.ErrUnavailable if there was no answer.
type Fetch func(ctx context.Context, path string) ([]byte, error)

// Outside is a way to a log that needs none of the operator's keys.
type Outside struct {
	Fetch Fetch
	Key   *logproof.Key
	// Witnesses must each have cosigned the checkpoint.
	Witnesses []logproof.WitnessKey
}

// witnessSlack is how far a witness's clock may be behind the auditor's.
const witnessSlack = 10 * time.Minute

// Audit is Log.Audit of a period. Of l it takes that, and what tenants have kept.
func (out Outside) Audit(ctx context.Context, l Log, options Options) (*Report, error) {
	l.AdmitsLoss, l.Reach = true, func(context.Context) error { return nil } // Fetch has patience of its own
	r, report, c := newReader(l, options, out), newReport(), newChain(l)
	defer c.repeats.Close()
	defer r.tally.close()
	r.fetch = out.segment
	tree := signedTree{out, report, l.Now}
	if !l.Until.IsZero() && l.Until.Before(l.Now) {
		tree.until = l.Until
	}
	return r.conclude(ctx, report, c, r.auditPeriod(ctx, report, c, tree))
}

// A signedTree is a treeSource that believes only the log's key and the witnesses.
type signedTree struct {
	Outside
	report *Report
	until  time.Time // up to which the audit must see the log. It is zero if the auditor has no clock
}

func (s signedTree) latest(ctx context.Context) (tlog.Tree, error) {
	path := fmt.Sprint("checkpoint?witnessed=", len(s.Witnesses) > 0)
	signed, err := s.Fetch(ctx, path)
	// A witness may miss one round. If it misses them all, it may have seen another history.
	for try := 1; err == nil && len(s.unwitnessed(signed)) > 0 && try < reachTries && process.Sleep(ctx, time.Second); try++ {
		if again, err := s.Fetch(ctx, path); err == nil {
			signed = again
		}
	}
	if err != nil {
		return tlog.Tree{}, err
	}
	checkpoint, err := s.Key.Present().OpenCheckpoint(signed)
	if err != nil {
		return tlog.Tree{}, err
	}
	for _, err := range s.unwitnessed(signed) {
		s.report.problem("%v", err)
	}
	// A later checkpoint may have segments of the period, which the next audit must read.
	s.report.Checkpoint = cmp.Or(s.report.Checkpoint, string(signed))
	return tlog.Tree{N: checkpoint.Size, Hash: checkpoint.Root}, nil
}

func (s signedTree) unwitnessed(signed []byte) (errs []error) {
	for _, w := range s.Witnesses {
		_, at, err := w.Cosignature(signed)
		if err == nil && at.Before(s.until.Add(-witnessSlack)) {
			err = fmt.Errorf("the witness %s cosigned the checkpoint at %s, and the log may have grown since", w.Name(), at.Format(time.RFC3339))
		}
		if err != nil {
			errs = append(errs, err)
		}
	}
	return errs
}

func (s signedTree) incarnation(context.Context) (uint64, error) {
	checkpoint, err := s.Key.OpenCheckpoint([]byte(s.report.Checkpoint))
	return logproof.IncarnationOf(checkpoint.Origin), err
}

func (s signedTree) tile(ctx context.Context, t tlog.Tile) ([]byte, error) {
	return s.Fetch(ctx, logproof.TilePath(t))
}

func (out Outside) segment(ctx context.Context, number uint64) (*fetched, error) {
	data, err := out.Fetch(ctx, fmt.Sprint("segments/", number))
	if err != nil {
		return nil, err
	}
	var d body.Disclosure
	if err := codec.Unmarshal(data, &d); err != nil {
		return nil, err
	}
	if d.Lost {
		h, err := store.ParseHeading(d.Segment)
		return lostSegment(h, d.Notices...), err
	}
	s, err := store.ParseSegment(d.Segment)
	return &fetched{Segment: s, open: func() (*body.Body, error) { return d.Open(s) }, explained: d.Notices, erasedRow: d.ErasedRow}, err
}

// File returns a version's card, which is the only file that an audit reads.
func (out Outside) File(ctx context.Context, model store.Digest, _ string) ([]byte, error) {
	return out.Fetch(ctx, fmt.Sprintf("models/%x/card", model[:]))
}
