package proof

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/proof/slice"
	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/merkle"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
)

// The joins of slices share one circuit. It reads each child's key from the prover, and
// finds it, with the child's place, under a Merkle root of allowed keys. That root is in
// the join's statement, where its parent has it as a constant.
//
// A circuit can't branch, so the children in one position must have the same ops and
// are padded to one shape. The arity is the one at which the model's slices repeat, and
// a slice that fits no such join goes to the level above.

// ErrKey rejects a child whose key is not the one for its place.
var ErrKey = errors.New("a child's key is not among those allowed")

// pattern is what joins must have in common to share a circuit.
func (p *plan) pattern(leaves []Node, first, end int) string {
	var ids []model.TensorID
	for _, s := range p.Slices[first:end] {
		for _, op := range s.Ops {
			for _, t := range append(slices.Clip(op.In), op.Out) {
				ids = append(ids, t.ID)
			}
		}
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	var b []byte
	for _, s := range p.Slices[first:end] {
		for _, op := range s.Ops {
			b = fmt.Append(b, op.Kind)
			for _, t := range append(slices.Clip(op.In), op.Out) {
				b = fmt.Append(b, slices.Index(ids, t.ID), slices.Contains(s.Links, t))
			}
		}
		b = append(b, ';')
	}
	for _, id := range outsideLinks(leaves, first, end) {
		b = fmt.Append(b, slices.Index(ids, id), ",")
	}
	return string(b)
}

// repeats finds the arity, and the first leaves, of the joins that cover most slices
// with one circuit.
func (p *plan) repeats(leaves []Node) (arity int, firsts []int) {
	for a := maxArity; a >= 2; a-- {
		alike := map[string][]int{}
		for first := 0; first+a <= len(p.Slices); first++ {
			pattern := p.pattern(leaves, first, first+a)
			if list := alike[pattern]; list == nil || list[len(list)-1]+a <= first {
				list = append(list, first)
				// Each join is one more child for the level above.
				if alike[pattern] = list; len(list) > 1 && len(list)*(a-1) > len(firsts)*(arity-1) {
					arity, firsts = a, list
				}
			}
		}
	}
	return arity, firsts
}

// pad widens the slices' shapes until those in one position are equal.
func (p *plan) pad(arity int, firsts []int) {
	p.Rooms = slices.Clone(p.Widths)
	for _, s := range p.Slices {
		p.Live = append(p.Live, s.Sizes())
	}
	// A tensor may be in two positions, and so carry a width from one to another.
	for changed := true; changed; {
		changed = false
		raise := func(a, b *int) { changed, *a, *b = changed || *a != *b, max(*a, *b), max(*a, *b) }
		for _, first := range firsts {
			for i := range arity {
				for j, op := range p.Slices[first+i].Ops {
					other := p.Slices[firsts[0]+i].Ops[j]
					raise(&p.Rooms[op.Out.ID], &p.Rooms[other.Out.ID])
					for k := range op.In {
						raise(&p.Rooms[op.In[k].ID], &p.Rooms[other.In[k].ID])
					}
					for k := range op.Tables {
						raise(&op.Tables[k], &other.Tables[k])
					}
				}
			}
		}
		for _, s := range p.Slices {
			for _, op := range s.Ops {
				for k := 0; op.Kind != slice.Dense && k < len(op.In); k++ {
					raise(&p.Rooms[op.In[k].ID], &p.Rooms[op.Out.ID])
				}
			}
		}
	}
	widen := func(tensors []slice.Tensor) {
		for i, t := range tensors {
			tensors[i].Width = p.Rooms[t.ID]
		}
	}
	for _, s := range p.Slices {
		widen(s.Links)
		for j, op := range s.Ops {
			widen(op.In)
			s.Ops[j].Out.Width = p.Rooms[op.Out.ID]
		}
	}
}

// program is a slice's, in its padded shape.
func (p *plan) program(m *model.Model, node int) *slice.Program {
	program := slice.NewProgram(m, p.Cuts[node])
	program.Room = p.Slices[node]
	return program
}

// firstShared is the node whose circuit the others use.
func (p *plan) firstShared() int {
	return slices.IndexFunc(p.Tree, func(n Node) bool { return n.Shared })
}

func allowedLeaf(m *machine.Machine, id slice.Identity, place machine.Wire) machine.Digest {
	words := append(id.Words(), place)
	return m.Sum(hash.IV(hash.AllowedKey, len(words)), words...)
}

// allowed is the tree of the slices' keys, and the words of each one's identity.
func (c class) allowed() (merkle.Tree, [][]field.Ext) {
	tree, identities := make(merkle.Tree, 2<<poly.Vars(len(c.Slices))), make([][]field.Ext, len(c.Slices))
	native := machine.NewNative(nil, 0)
	m := machine.New(native)
	for node := range c.Slices {
		id := c.sliceKey(node).Identity(m)
		tree.Leaves()[node] = native.Digest(allowedLeaf(m, id, m.Const(place(node, node+1, c.Rows))))
		for _, w := range id.Words() {
			identities[node] = append(identities[node], native.Values[w])
		}
	}
	tree.Build()
	return tree, identities
}

// sharedJoin is the one circuit. Its input is a span, sharedInput, and each child's proof.
func (c class) sharedJoin() *circuit.Circuit {
	node := c.firstShared()
	n := c.Tree[node]
	return c.circuitKey(node).Record(func(m *machine.Machine, _ [][][]machine.Wire) machine.Digest {
		s := readSpan(m, c.childLinks(node))
		allowed, start := m.InputDigest(), m.Input()
		at := func(first, end int) machine.Wire { return m.Add(start, m.Const(place(first, end, 0))) }
		ids := make([]slice.Identity, len(n.Children))
		for i, child := range n.Children {
			ids[i] = c.Slices[child].ReadIdentity(m)
			digest := allowedLeaf(m, ids[i], at(i, i+1))
			for range poly.Vars(len(c.Slices)) {
				digest = m.Compress(digest, m.InputDigest(), m.Input())
			}
			m.AssertDigests(digest, allowed, ErrKey)
		}
		for i, child := range n.Children {
			links := c.Tree[child].Links
			c.sliceKey(child).VerifyAs(m, ids[i], s.statementAt(m, links, at(i, i+1)), pick(s.links, links))
		}
		return s.statementAt(m, n.Links, at(0, len(n.Children)), allowed[:]...)
	})
}

// sharedInput is what the shared circuit must be told of one of its nodes.
func (c class) sharedInput(n Node) []field.Ext {
	tree, identities := c.allowed()
	input := append(hash.Words(tree.Root()), place(n.First, n.First, c.Rows))
	for _, child := range n.Children {
		input = append(input, identities[child]...)
		for level, sibling := range tree.Path(child, 0) {
			input = append(append(input, hash.Words(sibling)...), field.Lift(field.New(uint32(child>>level&1))))
		}
	}
	return input
}

// With one circuit to a class, a process can afford to keep it recorded and encoded.
var keptCircuits, _ = lru.New[key, func() *circuit.Circuit](4)

func (c class) keptJoin(k key) *circuit.Circuit {
	keep := sync.OnceValue(func() *circuit.Circuit { return c.sharedJoin().Keep(c.circuitKey(c.firstShared()).Shape) })
	if earlier, ok, _ := keptCircuits.PeekOrAdd(k, keep); ok {
		keptCircuits.Get(k) // to mark it as used
		keep = earlier
	}
	return keep()
}
