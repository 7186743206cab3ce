package machine

import "math/bits"

// An Unknown runs from 0 up to Length. Its value x weighs eq(At, x), or one if it is Summed.
type Unknown struct {
	Length, Stride int
	At             []Wire
	Summed         bool
}

// Solutions is the total weight of the solutions of offset + Σ stride·unknown = 0, where a solution
// weighs the product of its unknowns' weights. At most 64 unknowns may have a Length above one.
func (m *Machine) Solutions(offset int, unknowns ...Unknown) Wire {
	e := equation{Machine: m, known: map[state]Wire{}}
	for _, u := range unknowns {
		if u.Length > 1 {
			shift := bits.TrailingZeros(uint(u.Stride))
			e.unknowns = append(e.unknowns, unknown{u, u.Stride >> shift, shift, bits.Len(uint(u.Length - 1))})
		}
	}
	return e.sum(offset)
}

// An equation is solved by an automaton that reads the unknowns' bits from the lowest, as in long
// addition. Its states are few unless the strides have large odd parts.
type equation struct {
	*Machine
	unknowns []unknown
	tape     []digit
	// rest[i] is what the tape from i on can add to the total.
	rest  []interval
	known map[state]Wire
}

type interval struct{ lo, hi int }

// An unknown's stride is odd·2^shift. So its bit j enters at the place j + shift.
type unknown struct {
	Unknown
	odd, shift, bits int
}

// A digit is one bit of one unknown.
type digit struct{ unknown, bit, place int }

// A state is where the automaton is before it reads a digit.
type state struct {
	digit int
	total int    // of the offset and the bits so far
	less  uint64 // the unknowns whose bits so far are less than their length's
}

// sum is the total weight of the solutions.
func (e *equation) sum(offset int) Wire {
	for place := range bits.UintSize {
		for i, u := range e.unknowns {
			if bit := place - u.shift; bit >= 0 && bit < u.bits {
				e.tape = append(e.tape, digit{i, bit, place})
			}
		}
	}
	e.rest = make([]interval, len(e.tape)+1)
	for i := len(e.tape) - 1; i >= 0; i-- {
		worth := e.unknowns[e.tape[i].unknown].odd << e.tape[i].place
		e.rest[i] = interval{e.rest[i+1].lo + min(worth, 0), e.rest[i+1].hi + max(worth, 0)}
	}
	return e.from(state{total: offset})
}

// from is the total weight of the ways to finish from a state. It is the wire Zero if there are none.
func (e *equation) from(s state) Wire {
	if rest := e.rest[s.digit]; -s.total < rest.lo || -s.total > rest.hi {
		return Zero
	}
	if s.digit == len(e.tape) {
		return One
	}
	d := e.tape[s.digit]
	if s.total&(1<<d.place-1) != 0 { // no later digit can clear a lower place
		return Zero
	}
	if w, ok := e.known[s]; ok {
		return w
	}
	u := e.unknowns[d.unknown]
	zero, one := e.after(s, d, 0), e.after(s, d, 1)
	var w Wire
	switch {
	case zero == Zero && one == Zero:
		w = Zero
	case u.Summed:
		w = e.Add(zero, one)
	case one == Zero:
		w = e.SubMul(zero, zero, u.At[d.bit])
	case zero == Zero:
		w = e.Mul(one, u.At[d.bit])
	default:
		w = e.Lerp(zero, one, u.At[d.bit])
	}
	e.known[s] = w
	return w
}

// after is the total weight of the ways to finish, if the digit d is read as the given bit.
func (e *equation) after(s state, d digit, bit int) Wire {
	u, flag := e.unknowns[d.unknown], uint64(1)<<d.unknown
	next := state{s.digit + 1, s.total + bit*u.odd<<d.place, s.less}
	if u.Length&(u.Length-1) == 0 { // every value is below a power of two
		return e.from(next)
	}
	if limit := u.Length >> d.bit & 1; bit < limit {
		next.less |= flag
	} else if bit > limit {
		next.less &^= flag
	}
	if d.bit == u.bits-1 {
		if next.less&flag == 0 {
			return Zero
		}
		next.less &^= flag
	}
	return e.from(next)
}
