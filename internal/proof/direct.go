package proof

// A batch that would have a stack to itself needs none. Its sealer proves the last join itself, in zero knowledge.
// Tenants then see the last join's wiring, and so the model's shapes and the roots of its slices' keys.

import (
	"context"
	"errors"
	"sync"

	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/soundness"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
	"github.com/sliceproof/sliceproof/receipt"
)

func (c class) directShape() circuit.Shape {
	shape := c.circuitKey(c.last()).Shape
	price := int64(200_000) // of 32 bytes, in nanoseconds
	if shape.Hashes < 16_000 {
		price = 40_000
	}
	goal, logRows := whir.Goal{Bits: soundness.Target, Hash: price}.Choose([]whir.Code{{LogRate: 3, Johnson: 3}}, shape.Layouts)
	shape.Opening = goal.TuneHiding(shape.Layouts(max(logRows, 13))...)
	shape.Opening.Outer = true
	return shape
}

// A DirectTask is a Member, as a sealer gets it.
type DirectTask struct {
	Model        receipt.Digest
	Manifest     []byte // only if the sealer has asked for it
	Rows, Slices int
	BatchRoot    receipt.Digest
	Children     [][]byte
}

// The prototype keeps these for ever.
var directManifests, directCircuits sync.Map

func (t *DirectTask) seal(ctx context.Context, secret [32]byte) (*Sealed, error) {
	if t.Manifest != nil {
		m, err := ParseManifest(t.Manifest)
		if err != nil {
			return nil, err
		}
		directManifests.Store(m.card.Commitment(), m)
	}
	m, ok := directManifests.Load(t.Model)
	if !ok {
		return &Sealed{}, nil
	}
	c, s, err := Member{m.(*Manifest), t.Rows, t.Slices, t.BatchRoot, t.Children}.start()
	if err != nil {
		return nil, err
	}
	input, err := c.metInput(c.last(), s, t.Children)
	if err != nil || c.Keys[c.last()].Direct == "" {
		return nil, errors.Join(err, errors.New("the batch can't have a direct seal"))
	}
	kept, _ := directCircuits.LoadOrStore(c.Keys[c.last()].Direct, sync.OnceValues(func() (*circuit.Circuit, circuit.Shape) {
		shape := c.directShape()
		return c.join(c.last()).Keep(new(arena.Arena), shape), shape
	}))
	recorded, shape := kept.(func() (*circuit.Circuit, circuit.Shape))()
	exts, err := recorded.ProveHidden(ctx, shape, input, secret)
	if err != nil {
		return nil, err
	}
	return &Sealed{hash.Encode(nil, exts...), []receipt.Place{{Kind: receipt.Direct}}}, nil
}
