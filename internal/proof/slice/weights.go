package slice

import (
	"math/bits"

	"github.com/sliceproof/sliceproof/internal/tensor"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
)

// weightAt is the extension of a claim's weights, at a point of its tensor's elements (docs/protocol.md, section 8.2).
// No variable is in two indices, so it is a product over them.
func weightAt(m *machine.Machine, c claim, shape tensor.Shape, at point) wire {
	weight, axes := machine.One, variablesAt(shape, at)
	for i, group := range c.view.Groups(shape) {
		index := c.view.Indices[i]
		e := equation{Machine: m, known: map[state]wire{}}
		for _, step := range index.Steps {
			e.add(c.vars[step.Var], step.Stride)
		}
		for axis := range group {
			e.add(axes[axis], -group[axis+1:].Len())
		}
		weight, axes = m.Mul(weight, e.sum(index.Offset)), axes[len(group):]
	}
	return weight
}

// An equation is offset + Σ stride·unknown = 0. The total weight of its solutions is found
// by an automaton that reads the unknowns' bits from the lowest, as in long addition.
type equation struct {
	*machine.Machine
	unknowns []unknown
	tape     []digit
	// rest[i] is what the tape from i on can add to the carry, in units of one.
	rest  []tensor.Range
	known map[state]wire
}

// An unknown's stride is odd·2^shift. So its bit j enters at the place j + shift.
type unknown struct {
	variable
	odd, shift int
}

// A digit is one bit of one unknown.
type digit struct{ unknown, bit, place int }

// A state is where the automaton is before it reads a digit.
type state struct {
	digit int
	total int    // of the offset and the bits so far
	less  uint64 // the unknowns whose bits so far are less than their length's
}

func (e *equation) add(v variable, stride int) {
	if v.length > 1 {
		shift := bits.TrailingZeros(uint(stride))
		e.unknowns = append(e.unknowns, unknown{v, stride >> shift, shift})
	}
}

// sum is the total weight of the solutions.
func (e *equation) sum(offset int) wire {
	for place := range bits.UintSize {
		for i, u := range e.unknowns {
			if bit := place - u.shift; bit >= 0 && bit < poly.Vars(u.length) {
				e.tape = append(e.tape, digit{i, bit, place})
			}
		}
	}
	e.rest = make([]tensor.Range, len(e.tape)+1)
	for i := len(e.tape) - 1; i >= 0; i-- {
		worth := int64(e.unknowns[e.tape[i].unknown].odd) << e.tape[i].place
		e.rest[i] = tensor.Range{Lo: e.rest[i+1].Lo + min(worth, 0), Hi: e.rest[i+1].Hi + max(worth, 0)}
	}
	return e.from(state{total: offset})
}

// from is the total weight of the ways to finish from a state. It is the wire Zero if there are none.
func (e *equation) from(s state) wire {
	if rest := e.rest[s.digit]; -int64(s.total) < rest.Lo || -int64(s.total) > rest.Hi {
		return machine.Zero
	}
	if s.digit == len(e.tape) {
		return machine.One
	}
	d := e.tape[s.digit]
	if s.total&(1<<d.place-1) != 0 { // no later digit can clear a lower place
		return machine.Zero
	}
	if w, ok := e.known[s]; ok {
		return w
	}
	u := e.unknowns[d.unknown]
	zero, one := e.after(s, d, 0), e.after(s, d, 1)
	var w wire
	switch {
	case zero == machine.Zero && one == machine.Zero:
		w = machine.Zero
	case u.summed:
		w = e.Add(zero, one)
	case one == machine.Zero:
		w = e.SubMul(zero, zero, u.at[d.bit])
	case zero == machine.Zero:
		w = e.Mul(one, u.at[d.bit])
	default:
		w = e.Lerp(zero, one, u.at[d.bit])
	}
	e.known[s] = w
	return w
}

// after is from, once a digit has been read as the given bit.
func (e *equation) after(s state, d digit, bit int) wire {
	u, flag := e.unknowns[d.unknown], uint64(1)<<d.unknown
	next := state{s.digit + 1, s.total + bit*u.odd<<d.place, s.less}
	if u.length&(u.length-1) == 0 { // every value is below a power of two
		return e.from(next)
	}
	if limit := u.length >> d.bit & 1; bit < limit {
		next.less |= flag
	} else if bit > limit {
		next.less &^= flag
	}
	if d.bit == poly.Vars(u.length)-1 {
		if next.less&flag == 0 {
			return machine.Zero
		}
		next.less &^= flag
	}
	return e.from(next)
}
