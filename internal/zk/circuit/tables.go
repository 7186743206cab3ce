package circuit

import (
	"slices"
	"sync"

	"github.com/sliceproof/sliceproof/internal/zk/air"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/poseidon2"
)

// The two tables.
const (
	hashes = iota
	gates
)

// A table's columns are the witness's, then the key's. The key's start with an
// address for each cell, and then a weight for each.
type table struct {
	witness, key int
	// cells lists the columns that hold the limbs of each wire of a row.
	cells      [][]int
	full, lean func() *air.Table
}

// air is a table's constraints. In a lean shape the columns that are polynomials of the
// others are defined, and so not committed.
func (s Shape) air(table int) *air.Table {
	if s.Lean {
		return tables[table].lean()
	}
	return tables[table].full()
}

// committed lists a table's columns that are in the witness's matrix.
func (s Shape) committed(table int) []int { return s.air(table).Committed(0, tables[table].witness) }

// once builds a table's constraints when they are first wanted.
func once(build func(lean bool) *air.Table, lean bool) func() *air.Table {
	return sync.OnceValue(func() *air.Table { return build(lean) })
}

// result makes a column hold p.
func result(t *air.Table, lean bool, column int, p air.Poly) {
	if lean {
		t.Define(column, p)
	} else {
		t.AssertEqual(t.Product(column), p)
	}
}

func (t table) address(cell int) int { return t.witness + cell }
func (t table) weight(cell int) int  { return t.witness + len(t.cells) + cell }

// The columns of the hash table. The S-boxes' are their inputs.
const (
	hashIn      = 0
	hashOut     = hashIn + poseidon2.Width
	hashSwap    = hashOut + 8
	hashSBox    = hashSwap + 1
	hashWitness = hashSBox + poseidon2.SBoxes
	hashLive    = hashWitness + 2*len(hashRow{}) // one, except in padding
)

// The columns of the gate table.
const (
	gateA, gateB, gateC, gateOut = 0, 4, 8, 12
	gateWitness                  = 16
	gateK                        = gateWitness + 2*len(gateRow{})
)

var tables = [...]table{
	hashes: {
		witness: hashWitness, key: hashLive + 1 - hashWitness,
		cells: [][]int{
			word(hashIn), word(hashIn + 4), word(hashIn + 8), word(hashIn + 12), word(hashOut), word(hashOut + 4),
			{hashSwap}, // the bus sees zero in its other limbs
		},
		full: once(hashConstraints, false), lean: once(hashConstraints, true),
	},
	gates: {
		witness: gateWitness, key: gateK + 4 - gateWitness,
		cells: [][]int{word(gateA), word(gateB), word(gateC), word(gateOut)},
		full:  once(gateConstraints, false), lean: once(gateConstraints, true),
	},
}

func word(first int) []int { return []int{first, first + 1, first + 2, first + 3} }

// gateConstraints says that out = (k ⊙ a)·b + c, limb by limb, with X^4 = 3.
func gateConstraints(lean bool) *air.Table {
	t := air.NewTable(gateK + 4)
	for limb := range 4 {
		sum := t.Product(gateC + limb)
		for i := range 4 {
			wrap := field.One
			if i > limb {
				wrap = field.New(3)
			}
			sum = sum.AddScaled(wrap, t.Product(gateK+i, gateA+i, gateB+(limb-i+4)%4))
		}
		result(t, lean, gateOut+limb, sum)
	}
	return t
}

// hashConstraints says that out is poseidon2.Compress of the two halves of in,
// exchanged if swap is one. It runs the permutation on polynomials, and names
// each S-box's input with a column to keep the degree at three.
func hashConstraints(lean bool) *air.Table {
	t := air.NewTable(hashLive + 1)
	t.AssertEqual(t.Product(hashSwap, hashSwap), t.Product(hashSwap))
	exchange := func(in [poseidon2.Width]air.Poly) (out [poseidon2.Width]air.Poly) {
		for i := range 8 {
			difference := t.Times(hashSwap, in[8+i].Sub(in[i]))
			out[i], out[8+i] = in[i].Add(difference), in[8+i].Sub(difference)
		}
		return out
	}
	var state [poseidon2.Width]air.Poly
	if lean {
		// The first S-boxes' inputs determine the permutation's, and an exchange undoes itself.
		for i, constant := range poseidon2.FullConstants[0] {
			state[i] = t.Product(hashSBox+i).AddScaled(constant.Neg(), t.Product(hashLive))
		}
		state = linearLayer(undoExternal, state)
		for i, p := range exchange(state) {
			t.Define(hashIn+i, p)
		}
	} else {
		for i := range state {
			state[i] = t.Product(hashIn + i)
		}
		state = exchange(state)
	}
	input := state

	column := hashSBox
	sbox := func(i int, constant field.Elem) {
		if !lean || column >= hashSBox+poseidon2.Width {
			t.AssertEqual(t.Product(column), state[i].AddScaled(constant, t.Product(hashLive)))
		}
		state[i] = t.Product(column, column, column)
		column++
	}
	fullRounds := func(constants [][poseidon2.Width]field.Elem) {
		for _, round := range constants {
			for i, constant := range round {
				sbox(i, constant)
			}
			state = linearLayer(poseidon2.External, state)
		}
	}
	state = linearLayer(poseidon2.External, state)
	fullRounds(poseidon2.FullConstants[:poseidon2.FullRounds/2])
	for _, constant := range poseidon2.PartialConstants {
		sbox(0, constant)
		state = linearLayer(poseidon2.Internal, state)
	}
	fullRounds(poseidon2.FullConstants[poseidon2.FullRounds/2:])

	for i := range 8 {
		result(t, lean, hashOut+i, state[i].Add(input[i]))
	}
	return t
}

// undoExternal inverts poseidon2.External.
func undoExternal(state *[poseidon2.Width]field.Elem) { unmix(state[:]) }

// unmix inverts the external layer circ(2M, M, …, M) of any width.
func unmix(state []field.Elem) {
	// The layer adds the sum of its n blocks to each, which makes that sum n + 1 times as great.
	var sums [4]field.Elem
	for i, x := range state {
		sums[i%4] = sums[i%4].Add(x)
	}
	share := field.New(uint32(len(state)/4 + 1)).Inv()
	for block := range slices.Chunk(state, 4) {
		var y [4]field.Elem
		for i, x := range block {
			y[i] = x.Sub(sums[i].Mul(share))
		}
		for i := range block {
			block[i] = 0
			for j, k := range [4]int64{-4, 3, -11, 17} { // circ(2, 3, 1, 1) times their circulant is 35
				block[i] = block[i].Add(field.FromInt(k).Mul(y[(i+j)%4]))
			}
			block[i] = block[i].Mul(field.New(35).Inv())
		}
	}
}

// linearLayer applies a linear map to polynomials, monomial by monomial.
func linearLayer(layer func(*[poseidon2.Width]field.Elem), in [poseidon2.Width]air.Poly) (out [poseidon2.Width]air.Poly) {
	monomials := 0
	for _, p := range in {
		monomials = max(monomials, len(p))
	}
	for i := range out {
		out[i] = make(air.Poly, monomials)
	}
	for m := range monomials {
		var coefs [poseidon2.Width]field.Elem
		for i, p := range in {
			if m < len(p) {
				coefs[i] = p[m]
			}
		}
		layer(&coefs)
		for i, c := range coefs {
			out[i][m] = c
		}
	}
	return out
}
