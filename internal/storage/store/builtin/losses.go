package builtin

// This file is store.Burier. Each question goes to every store, since any one may have the last copy.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

var _ store.Burier = (*Client)(nil)

// The calls of store.Burier. A store answers the first three for its own archive.
var (
	LackingCall       = call[HeadingsQuery, []store.LostSegment]("loss/segments", 0, store.MaxSegment)
	SalvageCall       = call[store.Heading, Salvage]("loss/salvage", store.MaxSegment, store.MaxSegment)
	LackingPiecesCall = call[[]store.Digest, []store.Digest]("loss/pieces", 0, 0)
	// BuryCall is for every store. AdoptCall is for any one, and takes a segment whose filed jobs are not known.
	BuryCall       = call[store.Remains, None]("loss/bury", store.MaxSegment, 0)
	AdoptCall      = call[uint64, None]("loss/adopt", 0, 0)
	GiveUpJobsCall = call[[]store.Digest, None]("loss/jobs", 64<<20, 0)
)

// A Salvage is what one store has of a segment.
type Salvage struct {
	HasCopy bool
	Remains store.Remains
	// Complete says that the Remains have all of the segment's IDs and filed jobs. HasIDs says that they have at least the IDs.
	Complete, HasIDs bool
	// Pending says that the store is still searching its index, and must be asked again.
	Pending bool
	// AskedState says that the store votes, and has looked for the IDs in its state too.
	AskedState bool
}

// askEach makes one attempt on each store, and fails unless all succeed.
func askEach[Request, Reply any](ctx context.Context, c *Client, m rpc.Method[Request, Reply], request Request) ([]Reply, error) {
	stores := c.credentials.Stores()
	replies := make([]Reply, len(stores))
	var asking errgroup.Group
	for i, peer := range stores {
		asking.Go(func() (err error) {
			if replies[i], err = value(m.Call(ctx, c.fence, peer, &request)); err != nil {
				return fmt.Errorf("%w: %s may have the last copy of something: %v", store.ErrUnavailable, peer.Name, err)
			}
			return nil
		})
	}
	return replies, asking.Wait()
}

// lackedByAll leaves it to salvage to find a copy in some other place, and the IDs.
func (c *Client) lackedByAll(ctx context.Context, first, last uint64) (lacked []store.LostSegment, _ error) {
	lists, err := askEach(ctx, c, LackingCall, HeadingsQuery{First: first, Count: int(last - first + 1)})
	if err != nil {
		return nil, err
	}
	for number := first; number <= last; number++ {
		s, lackers := store.LostSegment{Number: number, Buried: true}, 0
		for _, list := range lists {
			if i := slices.IndexFunc(list, func(s store.LostSegment) bool { return s.Number == number }); i >= 0 {
				s.Heading, s.Buried, lackers = cmp.Or(s.Heading, list[i].Heading), s.Buried && list[i].Buried, lackers+1
			}
		}
		if lackers == len(lists) {
			lacked = append(lacked, s)
		}
	}
	return lacked, nil
}

// LostBody returns nil unless every store says that it lacks a segment, and some store has its heading.
func (c *Client) LostBody(ctx context.Context, number uint64) *store.LostBody {
	lacked, _ := c.lackedByAll(ctx, number, number)
	if len(lacked) == 0 || lacked[0].Heading == nil {
		return nil
	}
	h := *lacked[0].Heading
	return &store.LostBody{Cause: errors.New("no store has it"), Heading: h, Read: func(ctx context.Context) (store.Remains, error) {
		ctx, cancel := context.WithTimeout(ctx, 10*time.Minute) // for a pass over the index
		defer cancel()
		best, err := c.salvage(ctx, h)
		if err == nil && best.HasCopy {
			err = fmt.Errorf("%w: a store has just found a copy", store.ErrUnavailable)
		}
		return best.Remains, err
	}}
}

func (c *Client) LostSegments(ctx context.Context, first, last uint64) (lost []store.LostSegment, _ error) {
	lacked, err := c.lackedByAll(ctx, first, last)
	if err != nil {
		return nil, err
	}
	for _, s := range lacked {
		var best Salvage
		if s.Heading != nil {
			if best, err = c.salvage(ctx, *s.Heading); err != nil {
				return nil, err
			}
		}
		if s.FreesIDs = !best.HasIDs; !best.HasCopy {
			lost = append(lost, s)
		}
	}
	return lost, nil
}

// salvage returns the most that any store has.
func (c *Client) salvage(ctx context.Context, h store.Heading) (Salvage, error) {
	all, err := askEach(ctx, c, SalvageCall, h)
	for err == nil && slices.ContainsFunc(all, func(s Salvage) bool { return s.Pending }) {
		if all, err = askEach(ctx, c, SalvageCall, h); err != nil && ctx.Err() != nil {
			return Salvage{}, fmt.Errorf("%w: %w", store.ErrUnavailable, store.ErrSearching)
		}
	}
	var usage []store.Usage
	for _, s := range all {
		if len(s.Remains.Usage) > 0 {
			usage = s.Remains.Usage
		}
	}
	for _, holds := range []func(Salvage) bool{
		func(s Salvage) bool { return s.HasCopy }, func(s Salvage) bool { return s.Complete },
		func(s Salvage) bool { return s.HasIDs }, func(s Salvage) bool { return s.AskedState },
	} {
		if i := slices.IndexFunc(all, holds); i >= 0 {
			best := all[i]
			best.Remains.Usage, best.Remains.LacksIDs = usage, !best.HasIDs
			return best, err
		}
	}
	return Salvage{}, cmp.Or(err, fmt.Errorf("%w: no store votes", store.ErrUnavailable))
}

func (c *Client) LostPieces(ctx context.Context, pieces []store.Digest) ([]store.Digest, error) {
	lists, err := askEach(ctx, c, LackingPiecesCall, pieces)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(pieces), func(piece store.Digest) bool {
		return slices.ContainsFunc(lists, func(lacking []store.Digest) bool { return !slices.Contains(lacking, piece) })
	}), nil
}

// AwaitLeases waits for a majority of the stores, since every lease comes from one. A store that lacks a lost segment may be unable to answer.
func (c *Client) AwaitLeases(ctx context.Context, lossSerial uint64) error {
	minority := (len(c.credentials.Stores()) - 1) / 2
	if missing := c.awaitConfirmed(ctx, minority, func(told *Confirmation) bool { return told.LossSerial >= lossSerial }); len(missing) > minority {
		return store.Unavailable(fmt.Errorf("%s have yet to hear of the losses", strings.Join(missing, " and ")))
	}
	return nil
}

// Bury leaves the stores to copy a segment that has come back. It first keeps the names of any jobs that only the segment had filed.
func (c *Client) Bury(ctx context.Context, segment store.Heading) error {
	for {
		if err := c.tryBury(ctx, segment); !errors.Is(err, store.ErrUnavailable) || !process.Sleep(ctx, 500*time.Millisecond) {
			return err
		}
	}
}

func (c *Client) tryBury(ctx context.Context, segment store.Heading) error {
	best, err := c.salvage(ctx, segment)
	if err != nil || best.HasCopy {
		return err
	}
	if segment.MayFile() && !best.Complete {
		if _, err := ask(ctx, c, AdoptCall, &segment.Number, bulky); err != nil {
			return err
		}
	}
	_, err = askEach(ctx, c, BuryCall, best.Remains)
	return err
}

func (c *Client) GiveUpJobs(ctx context.Context, lost []store.Digest) error {
	_, err := ask(ctx, c, GiveUpJobsCall, &lost, quick)
	return err
}
