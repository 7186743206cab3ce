package circuit

import (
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
	cells       [][]int
	constraints func() *air.Table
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
		constraints: sync.OnceValue(hashConstraints),
	},
	gates: {
		witness: gateWitness, key: gateK + 4 - gateWitness,
		cells:       [][]int{word(gateA), word(gateB), word(gateC), word(gateOut)},
		constraints: sync.OnceValue(gateConstraints),
	},
}

func word(first int) []int { return []int{first, first + 1, first + 2, first + 3} }

// gateConstraints says that out = (k ⊙ a)·b + c, limb by limb, with X^4 = 3.
func gateConstraints() *air.Table {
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
		t.AssertEqual(t.Product(gateOut+limb), sum)
	}
	return t
}

// hashConstraints says that out is poseidon2.Compress of the two halves of in,
// exchanged if swap is one. It runs the permutation on polynomials, and names
// each S-box's input with a column to keep the degree at three.
func hashConstraints() *air.Table {
	t := air.NewTable(hashLive + 1)
	t.AssertEqual(t.Product(hashSwap, hashSwap), t.Product(hashSwap))
	var state [poseidon2.Width]air.Poly
	for i := range 8 {
		left, right := hashIn+i, hashIn+8+i
		exchange := t.Product(hashSwap, right).Sub(t.Product(hashSwap, left))
		state[i], state[8+i] = t.Product(left).Add(exchange), t.Product(right).Sub(exchange)
	}
	input := state

	column := hashSBox
	sbox := func(i int, constant field.Elem) {
		t.AssertEqual(t.Product(column), state[i].AddScaled(constant, t.Product(hashLive)))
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
		t.AssertEqual(t.Product(hashOut+i), state[i].Add(input[i]))
	}
	return t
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
