package proof

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/seal"
	"github.com/sliceproof/sliceproof/receipt"
)

// A Member is a batch whose last join is ready to be proved, in a stack with those of any other models.
type Member struct {
	Manifest     *Manifest
	Rows, Slices int
	BatchRoot    receipt.Digest
	// Children has the proofs of the last join's children, in order.
	Children [][]byte
}

// Units is how much of a stack a batch of some class takes, or zero if there is no such class. It is never more than
// the largest stack has.
func (m *Manifest) Units(rows, cut int) int {
	c, err := m.class(rows, cut)
	if err != nil {
		return 0
	}
	return c.units()
}

// Lowering numbers the keys of a class's slices. The classes of a cut that have one number share those keys.
func (m *Manifest) Lowering(rows, cut int) int {
	c, err := m.class(rows, cut)
	if err != nil {
		return 0
	}
	return slices.IndexFunc(c.Classes, func(k classKeys) bool { return k.Lowering == c.Lowering && k.Keys[0].Root == c.Keys[0].Root })
}

func (c class) last() int { return len(c.Tree) - 1 }

func (c class) units() int { return seal.Form().Units(c.circuitKey(c.last()).Shape) }

func (m Member) start() (class, spanValues, error) {
	return m.Manifest.start(Task{m.Rows, m.Slices, m.BatchRoot, len(m.Manifest.Tree(m.Slices)) - 1}, LastJoin)
}

// memberDigest is what a stack's verifier returns for the batch (protocol.md, section 3).
func (c class) memberDigest(m *machine.Machine, s spanValues) machine.Digest {
	key, statement := hash.Reduce(c.Keys[c.last()].Root), s.statement(c.Tree[c.last()], c.Rows)
	return circuit.MemberDigest(m, m.ConstDigest(key), m.ConstDigest(statement))
}

var errOtherKey = errors.New("the last join's circuit is not the one that the card's key names")

// run runs the member's circuit. A run that it returns without an error can't spoil a stack. It lasts until the caller has
// released both memory and whole, and the caller must release those whatever the error.
func (m Member) run(ctx context.Context, memory *arena.Arena) (run circuit.Run, whole *wholeKey, err error) {
	defer func() {
		// The children come from other provers, and must cost the stack no more than this member.
		if p := recover(); p != nil {
			err = fmt.Errorf("the last join panicked: %v", p)
		}
	}()
	c, s, err := m.start()
	if err != nil {
		return run, nil, err
	}
	input, err := c.metInput(c.last(), s, m.Children)
	if err != nil {
		return run, nil, err
	}
	name := c.key(s.model, c.last())
	memos, whole := kept.hold(ctx, name, seal.Form().MemberBytes(c.circuitKey(c.last()).Shape))
	build := func(memory *arena.Arena) any {
		return seal.Form().Member(memory, c.join(c.last()), memos)
	}
	var ok bool
	if run.Member, ok = whole.build(build).(*circuit.Member); !ok {
		run.Member = build(memory).(*circuit.Member)
	}
	if hash.Bytes(run.Key()) != name.root {
		return run, whole, errOtherKey
	}
	run.Values, err = run.Run(nil, input)
	return run, whole, err
}
