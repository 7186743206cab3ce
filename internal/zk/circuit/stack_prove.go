package circuit

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/logup"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

// A Run is a member, and its wires' values from Circuit.Run.
type Run struct {
	*Member
	Values []field.Ext
}

// wiringOf is a variable so that a test can put another wiring in the tables than it opens.
var wiringOf = func(m *Member) trace { return m.columns }

var fillers sync.Map // by form

// A filler takes up a unit that no member needs.
type filler struct {
	Run
	digest hash.Digest
}

func (f Form) filler() filler {
	build, _ := fillers.LoadOrStore(f, sync.OnceValue(func() filler {
		c := Shape{}.Record(func(*machine.Machine, [][][]machine.Wire) machine.Digest {
			return machine.Digest{machine.Zero, machine.Zero}
		})
		values, _ := c.Run(nil, nil)
		run := Run{f.Member(arena.Sized(f.times(1).wiringBytes()), c, nil), values}
		native := machine.NewNative(nil, 0)
		m := machine.New(native)
		return filler{run, native.Digest(MemberDigest(m, m.ConstDigest(run.Key()), m.ConstDigest(c.public(values))))}
	}))
	return build.(func() filler)()
}

// Filler is the MemberDigest of the circuit with which Prove fills the units that no member needs.
func (f Form) Filler() hash.Digest { return f.filler().digest }

// Prove proves some runs, which take the stack's units in their order. It does not check them, and a single run that has
// failed spoils the proof of all. So the caller leaves out any whose Run returned an error, and tests use it to make false proofs.
func (s Stack) Prove(ctx context.Context, runs []Run) ([]field.Ext, error) {
	free := s.Units
	for _, r := range runs {
		if free -= r.Units(); free < 0 || r.form != s.Form {
			return nil, errors.New("the members do not fit the stack")
		}
	}
	runs = slices.Concat(runs, slices.Repeat([]Run{s.Form.filler().Run}, free))

	var memory arena.Arena
	defer memory.Release()
	all, tags, matrices := s.layOut(&memory, runs)
	units, bound := s.announce(runs)
	l := s.whole().layout(s.Witness.LogRows)
	committed := s.whole().commitments(all).matrix(&memory, l.matrices[witnessMatrix], l.witness)
	t := newTranscript(bound...)
	t.Pause = parallel.PauseOf(ctx)
	t.SendDigest(committed.Commit(s.Witness, nil))
	witness, wirings := whir.NewProver(t, &memory, committed), whir.NewProver(t, &memory, matrices...)
	if err := ctx.Err(); err != nil {
		return nil, err
	}

	alpha, coefs := drawBus(t, s.busGrind())
	lists := s.whole().cellLists(all, coefs)
	rest := lists
	for i, table := range tables {
		for cell := range table.cells {
			list := &rest[cell]
			list.Columns, list.Coefs = append(list.Columns, logup.Elems(tags[i])), append(slices.Clip(list.Coefs), coefs[0].Mul(tagBasis))
		}
		rest = rest[len(table.cells):]
	}
	points := proveSums(t, alpha, lists)
	for i, table := range tables {
		point, own, key := table.prove(t, points[0], all[i], coefs), s.witnessBlock(i), s.keyBlock(i)
		witness.Evaluate(whir.Ref{Block: own}, point, t.Challenges(poly.Vars(own.Outer)))
		which := t.Challenges(poly.Vars(key.Outer))
		for u := range s.Units {
			wirings.Evaluate(whir.Ref{Matrix: u, Block: key}, point[:poly.Vars(key.Inner)], which)
		}
		points = points[len(table.cells):]
	}
	wirings.Open(s.Wirings)
	witness.Open(s.Witness)
	return append(units, t.Proof...), ctx.Err()
}

// announce returns what readUnits takes, and the digests that the transcript is bound to.
func (s Stack) announce(runs []Run) (units []field.Ext, bound []hash.Digest) {
	bound = []hash.Digest{s.digest()}
	for _, r := range runs {
		public, first := r.public(r.Values), field.ExtOne
		for _, root := range r.roots {
			if units = append(units, hash.Exts(root, public)...); len(bound) > 1 {
				units = append(units, first)
			}
			bound, first = append(bound, root, public, hash.FromExts(first, field.Ext{})), field.Ext{}
		}
	}
	return units, bound
}

// layOut makes the stack's tables, with the witness's columns and then the key's; each row's tag; and each unit's wiring.
func (s Stack) layOut(memory *arena.Arena, runs []Run) (all trace, tags [len(tables)][]field.Elem, wirings []*whir.Matrix) {
	for t, rows := range s.whole().rows() {
		for range tables[t].witness + tables[t].key {
			all[t] = append(all[t], arena.Make[field.Elem](memory, rows))
		}
		tags[t] = arena.Make[field.Elem](memory, rows)
	}
	starts := make([]int, len(runs)+1)
	for i, r := range runs {
		starts[i+1] = starts[i] + r.Units()
	}
	wirings = make([]*whir.Matrix, s.Units)
	parallel.For(len(runs), func(i int) {
		r, start := runs[i], starts[i]
		parallel.For(r.Units(), func(u int) {
			own, wiring := all.from(s.Form, start+u), wiringOf(r.Member).from(s.Form, u)
			for t, rows := range s.Form.rows() {
				for _, column := range own[t][:tables[t].witness] {
					clear(column[min(max(r.rows()[t]-u*rows, 0), rows):rows])
				}
				for j, column := range wiring[t] {
					copy(own[t][tables[t].witness+j], column[:rows])
				}
				tag, part := field.New(uint32(start)), tags[t][rows*(start+u):][:rows]
				for j := range part {
					part[j] = tag
				}
			}
			wirings[start+u] = r.matrix(memory, u)
		})
		witness := all.from(s.Form, start)
		for t := range witness {
			witness[t] = witness[t][:tables[t].witness]
		}
		r.fill(witness, r.Values)
	})
	return all, tags, wirings
}
