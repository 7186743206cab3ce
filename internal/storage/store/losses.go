package store

// A blob that has no copy left would be a fault for ever: the status could warn of no later one, no outcome would age, and every check
// and backup would fail. Nothing can tell for itself that the blob won't come back, as from a backup. So an operator gives it up, once:
//
//  1. Only a blob is given up of which every store, and any bucket, has just said that it has no sound copy.
//  2. A notice in the log names the loss before anything else is done. So an auditor sees each loss, and no ID is freed in silence.
//  3. The keyring then lists the segment. The keyring goes wherever the log does, so whatever reads the log can ask GivenUp.Has.
//  4. Every lease that does not tell of the loss ends. So no gateway still answers for a freed ID from its cache.
//  5. Last, the storage buries the segment: it keeps the segment's Remains in its place. So the chain and the transparency log stay whole,
//     and the IDs stay spent unless every copy of those is lost too.
//
// A piece needs no entry in the keyring, since no job names it once it has been given up.

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
)

// ErrGivenUp comes with the error of a read, if the operator has given up the segment.
var ErrGivenUp = errors.New("the operator has recorded that it is lost")

// ErrSearching comes with the error of a Burier's call whose time ran out while the storage was making progress. The next call goes on from there.
var ErrSearching = errors.New("the stores are still searching their indexes")

// A Loss is some consecutive segments that have been given up.
type Loss struct {
	First, Last uint64
	// FreesIDs says that nothing was left to say which lone requests the segments had decided, or which jobs they had filed.
	FreesIDs bool `cbor:",omitempty"`
}

// GivenUp lists all the segments that have been.
type GivenUp struct {
	Losses []Loss // in order
	// Notice is a segment with the notices of all the Losses. If a go-on undoes that segment, the list no longer holds.
	Notice Head
	// Serial is that of the keyring in which the list last changed.
	Serial uint64 `cbor:",omitempty"`
}

// Has reports whether a segment has been given up.
func (g GivenUp) Has(segment uint64) bool {
	_, found := g.find(segment)
	return found
}

// Frees reports whether a segment has been given up with its IDs. If it comes back, some of those may have later outcomes too.
func (g GivenUp) Frees(segment uint64) bool {
	i, found := g.find(segment)
	return found && g.Losses[i].FreesIDs
}

// All yields each segment that has been given up.
func (g GivenUp) All() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for _, l := range g.Losses {
			for segment := l.First; segment <= l.Last; segment++ {
				if !yield(segment) {
					return
				}
			}
		}
	}
}

// Next returns the first segment from one on that has not been given up.
func (g GivenUp) Next(segment uint64) uint64 {
	for i, found := g.find(segment); found; i, found = g.find(segment) {
		segment = g.Losses[i].Last + 1
	}
	return segment
}

func (g GivenUp) find(segment uint64) (int, bool) {
	return slices.BinarySearchFunc(g.Losses, segment, func(l Loss, segment uint64) int {
		return Span{First: int(l.First), Count: int(l.Last - l.First + 1)}.Compare(int(segment))
	})
}

// With returns the Losses, and those of some segments that they lack. The segments must be in order.
func (g GivenUp) With(segments []LostSegment) (all []Loss) {
	losses := slices.Clone(g.Losses)
	for _, s := range segments {
		if !g.Has(s.Number) {
			losses = append(losses, Loss{s.Number, s.Number, s.FreesIDs})
		}
	}
	slices.SortFunc(losses, func(a, b Loss) int { return cmp.Compare(a.First, b.First) })
	for _, l := range losses {
		if last := len(all) - 1; last >= 0 && all[last].Last+1 == l.First && all[last].FreesIDs == l.FreesIDs {
			all[last].Last = l.Last
		} else {
			all = append(all, l)
		}
	}
	return all
}

// A LostSegment has no copy.
type LostSegment struct {
	Number uint64
	// Heading is nil if that is lost too. The segment can't be given up then, since every later root of the transparency log needs it.
	Heading *Heading
	// FreesIDs is that of a Loss. Buried says that the storage has the segment's Remains in its place already.
	FreesIDs, Buried bool
}

// LossPage is how many segments one search for losses covers. They share their numbers but for the last two digits.
const LossPage = 100

// A Burier is storage that an operator can give blobs up in. Each search fails unless all that may have a copy have answered.
type Burier interface {
	// LostSegments searches the committed segments from first to last, which are in one LossPage.
	LostSegments(ctx context.Context, first, last uint64) ([]LostSegment, error)
	// LostPieces searches for some pieces. One whose lines have been decided meanwhile may seem lost.
	LostPieces(ctx context.Context, pieces []Digest) ([]Digest, error)
	// AwaitLeases returns once every lease that is granted from then on has at least some LossSerial, which the keyring has.
	AwaitLeases(ctx context.Context, lossSerial uint64) error
	// Bury takes a segment that the keyring lists, and all before which have copies or have been buried. It may be repeated.
	Bury(ctx context.Context, segment Heading) error
	// GiveUpJobs applies JobStatus.GiveUp to every open job.
	GiveUpJobs(ctx context.Context, lost []Digest) error
}

// GiveUp ends an open job that waits only for lost pieces, and reports whether it did. A job with any other piece goes on, since
// those lines can still get their outcomes. The log has the notice of the loss, and ends at head.
func (j *JobStatus) GiveUp(head uint64, lost []Digest) bool {
	if !j.Open() || slices.ContainsFunc(j.Pieces, func(p Piece) bool { return !slices.Contains(lost, p.Hash) }) {
		return false
	}
	j.Lost, j.GivenUp, j.LostIn, j.Pieces = true, true, head, nil
	return true
}
