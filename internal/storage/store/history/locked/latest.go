package locked

// This file finds the latest of one signer's manifests.
//
// Suppose that two runs overlap. The first reads the ledger and stalls. The cluster confirms a result, and the second run backs that up and
// exits 0. Then the first writes its manifest, which has the bucket's last date, and lacks the result. A bucket's clock that is set back does
// the same to one Writer. So the latest manifest is the one with the latest ledger.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
)

// A position orders one cluster's ledgers. Head and Promises come first, since a Writer refuses a ledger in which either has fallen. The
// others may fall with nothing lost, as when the storage goes back to a copy from an idle hour.
type position struct {
	Head, Promises, Incarnation, Term, Index uint64
}

func positionOf(c *store.Contents) position {
	return position{c.Head.Number, c.Promises, c.Incarnation.Counter, c.Term, c.Index}
}

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.Head, q.Head), cmp.Compare(p.Promises, q.Promises), cmp.Compare(p.Incarnation, q.Incarnation),
		cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// byLedger prefers, of two manifests of one ledger, the one that may have mended the other.
func byLedger(a, b *candidate) int {
	m, n := a.manifest, b.manifest
	return cmp.Or(m.Ledger.compare(n.Ledger), cmp.Compare(m.Serial, n.Serial), m.Taken.Compare(n.Taken))
}

// rivalsOfAKind is how many manifests are read in each of two orders. A follower keeps 150,000, so not all can be.
const rivalsOfAKind = 16

// latest returns the one with the latest ledger of the manifests that two functions accept, or nil.
//
// A Writer's ledgers only grow, and each of its manifests has the next serial number. So the latest is one that no Writer has gone on from.
// The names show those whatever the clock did, and the dates show them whatever the Writers did.
func (l *listing) latest(ctx context.Context, worthReading func(*candidate) bool, fits func(*manifest) bool) (*candidate, error) {
	dated := slices.DeleteFunc(slices.Clone(l.candidates), func(c *candidate) bool { return !worthReading(c) })
	var rivals []*candidate
	for _, order := range [][]*candidate{dated, lineEnds(dated)} {
		enough := len(rivals) + rivalsOfAKind
		for i := len(order) - 1; i >= 0 && len(rivals) < enough; i-- {
			switch m, err := l.read(ctx, order[i]); {
			case err != nil && (len(rivals) == 0 || bucket.IsOutage(err)):
				return nil, err
			case err != nil: // the bucket refuses it for good, and has a later one
				l.noteMeddling(order[i].Written)
			case m != nil && fits(m) && !slices.Contains(rivals, order[i]):
				rivals = append(rivals, order[i])
			}
		}
	}
	if len(rivals) == 0 {
		return nil, nil
	}
	// A manifest of format 1 does not give its position. Each of a later format includes all of those.
	if !slices.ContainsFunc(rivals, func(c *candidate) bool { return c.manifest.Format > 1 }) {
		for i, c := range rivals {
			if err := l.readPosition(ctx, c.manifest); errors.Is(err, errGone) && i == 0 {
				return c, nil // so that its loss is named
			} else if err != nil && !errors.Is(err, errGone) {
				return nil, err
			}
		}
	}
	return slices.MaxFunc(rivals, byLedger), nil
}

// lineEnds returns, in the order of their serial numbers, the candidates whose number more manifests have than the next one.
func lineEnds(dated []*candidate) []*candidate {
	count := map[uint64]int{}
	for _, c := range dated {
		count[c.serial]++
	}
	ends := slices.DeleteFunc(slices.Clone(dated), func(c *candidate) bool { return count[c.serial] <= count[c.serial+1] })
	slices.SortStableFunc(ends, func(a, b *candidate) int { return cmp.Compare(a.serial, b.serial) })
	return ends
}

func (r reader) readPosition(ctx context.Context, m *manifest) error {
	var snapshot bytes.Buffer
	if err := r.copyFile(ctx, &snapshot, m.State); err != nil {
		return err
	}
	c, err := state.ReadContents(&snapshot, false)
	c.Incarnation = m.Incarnation
	m.Ledger = positionOf(c)
	return err
}
