package proof

// An experiment: a small batch has no proof of its ends. Its last join hashes the rows itself, from links that are sent whole.
// It is not sound as it stands: the slice must also show that its input is bytes.

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/merkle"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/seal"
	"github.com/sliceproof/sliceproof/internal/zk/soundness"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

func (c class) wholeSize(f circuit.Feed) int {
	l, _ := whir.Alone(c.Keys[0].Opening.LogRows, f.Rows, f.Width)
	return l.Whole
}

func (c class) inlineJoin() *circuit.Circuit {
	return circuit.Shape{}.Record(func(m *machine.Machine, _ [][][]machine.Wire) machine.Digest {
		s := readSpan(m, c.childLinks(c.last()))
		for node := range c.Slices {
			c.verify(m, node, s)
		}
		var packed [2][][]machine.Wire
		for i, f := range c.feeds() {
			words := make([]machine.Wire, c.wholeSize(f)/4)
			for j := range words {
				words[j] = m.Input()
			}
			m.AssertDigests(m.Sum(hash.IV(hash.Whole, 4*len(words)), words...), s.links[c.Fed[i]], ErrLink)
			for k := range f.Rows {
				row := make([]machine.Wire, (f.Width+11)/12)
				for j := range f.Width {
					at := j*f.Rows + k
					factor := poly.Basis(j % 12 / 3).Mul(poly.Basis(at % 4).Inv()).Scale(field.New(1 << (8 * (j % 3))))
					row[j/12] = m.Gate(poly.Basis(at%4), words[at/4], m.Const(factor), row[j/12])
				}
				packed[i] = append(packed[i], row)
			}
		}
		leaves := make([]machine.Digest, c.Rows)
		for k := range leaves {
			raw, header := m.InputDigest(), m.InputDigest()
			input := m.Sum(hash.IV(hash.Input, c.feeds()[0].Width), append(raw[:], packed[0][k]...)...)
			leaves[k] = m.Sum(hash.IV(hash.BatchLeaf, c.feeds()[1].Width), append(machine.Exts(header, input), packed[1][k]...)...)
		}
		m.AssertDigests(merkle.Root(m, leaves), s.batch, ErrBatch)
		return s.statement(m, c.Tree[c.last()], c.Rows)
	})
}

func TestInlineEnds(t *testing.T) {
	KeepKeys(4 << 30)
	small := smallModels()
	kinds := map[int]seal.Kind{1: seal.Tune(seal.Form(), 1, seal.Prices{Stack: 8_000, Seal: 200_000})}
	for _, k := range seal.Kinds() {
		kinds[k.Stack.Units] = k
	}
	for class := range strings.SplitSeq(*stepClasses, ",") {
		var name string
		var cut, rows int
		fmt.Sscan(strings.ReplaceAll(class, "/", " "), &name, &cut, &rows)
		p := newProver(small[slices.Index([]string{"demo", "100K", "2M", "forest"}, name)], cut, slices.Compact([]int{1, rows})...)
		c := must(p.manifest.class(rows, cut))
		if c.wholeSize(c.feeds()[0]) == 0 {
			fmt.Println(class, "has an input that is not sent whole:", c.feeds(), c.Keys[0].Opening.LogRows)
			continue
		}
		var memory arena.Arena
		member, recorded := seal.Form().Member(&memory, c.inlineJoin(), nil), c.inlineJoin()
		sealer := seal.NewSealer(kinds[member.Units()])
		var shape circuit.Shape
		shape.Hashes, shape.Gates, shape.Wides = recorded.Size()
		goal, logRows := whir.Goal{Bits: soundness.Target, Hash: 200_000}.Choose([]whir.Code{{LogRate: 3, Johnson: 3}}, shape.Layouts)
		shape.Opening = goal.TuneHiding(shape.Layouts(max(logRows, 13))...)
		shape.Opening.Outer = true
		key, kept := recorded.Key(shape), recorded.Keep(&memory, shape)

		w := &stopwatch{wall: map[string][]float64{}, core: map[string][]float64{}}
		var stack, sealed, direct []field.Ext
		for w.batch = -3; w.batch < 21; w.batch++ {
			batch, claims := newBatch(p, rows, rows, uint64(w.batch+100))
			tensors, filled := p.fill(batch, claims)
			root := batch.Tree(p.manifest.card).Root()
			_, s, _ := p.manifest.start(Task{rows, cut, root, c.last()})
			var input []field.Ext
			for node := range cut {
				w.time("slice", func() {
					exts, _, _ := s.decode(c.Tree[node], must(p.ProveSlice(t.Context(), Task{rows, cut, root, node}, tensors)))
					input = append(input, exts...)
				})
			}
			input = append(s.input(c.childLinks(c.last())), input...)
			for i, fed := range endsFeeds(c.feeds(), filled) {
				tile := make([]field.Elem, c.wholeSize(c.feeds()[i]))
				fed.Read(tile[:fed.Inner*fed.Outer], 0)
				for word := range slices.Chunk(tile, 4) {
					input = append(input, field.Ext(word))
				}
			}
			for _, r := range filled {
				input = append(input, hash.Exts(hash.Reduce(r.Claim.Raw), hash.Reduce(r.Header))...)
			}
			w.time("stack", func() {
				stack = must(sealer.Stack.Prove(t.Context(), []circuit.Run{{Member: member, Values: must(member.Run(nil, input))}}))
			})
			w.time("seal", func() { sealed, _, _ = sealer.Seal(t.Context(), stack, batch.Seed) })
			w.time("or-direct-seal", func() { direct = must(kept.ProveHidden(context.Background(), shape, input, batch.Seed)) })
			w.time("verify", func() {
				must(0, machine.Check(direct, func(m *machine.Machine) { key.Verify(m, m.ConstDigest(s.statement(c.Tree[c.last()], rows))) }))
			})
		}
		fmt.Printf("%s: %d+%d+%d in %d units: %v; seal %d KB, direct %d KB at %.1f bits\n", class, shape.Hashes, shape.Gates, shape.Wides, member.Units(), w,
			16*len(sealed)/1000, 16*len(direct)/1000, must(shape.Profile()).Bits())
		memory.Release()
	}
}
