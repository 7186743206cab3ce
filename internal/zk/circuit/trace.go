package circuit

import (
	"runtime"

	"github.com/sliceproof/sliceproof/internal/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/air"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/poseidon2"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

// A trace is the columns of both tables.
type trace [len(tables)][][]field.Elem

const rowsPerTask = 1 << 11

// row lists the wires of one row of a table.
func (c *Circuit) row(table, i int) []machine.Wire {
	if table == hashes {
		return c.hashes[i][:]
	}
	return c.gates[i][:]
}

func (c *Circuit) rows() [len(tables)]int {
	return [...]int{hashes: len(c.hashes), gates: len(c.gates)}
}

// allocate makes columns for a table, with zeros after the circuit's rows.
func (c *Circuit) allocate(memory *arena.Arena, s Shape, table, n int) [][]field.Elem {
	length := (s.rows()[table] + air.BlockRows - 1) / air.BlockRows * air.BlockRows
	columns := make([][]field.Elem, n)
	for i := range columns {
		columns[i] = arena.Make[field.Elem](memory, length)
		clear(columns[i][c.rows()[table]:])
	}
	return columns
}

// witness lays the wires' values out in the tables.
func (c *Circuit) witness(memory *arena.Arena, s Shape, values []field.Ext) (tr trace) {
	for t, rows := range c.rows() {
		tr[t] = c.allocate(memory, s, t, tables[t].witness)
		parallel.Ranges(rows, rowsPerTask, func(lo, hi int) {
			for cell, columns := range tables[t].cells {
				for i := lo; i < hi; i++ {
					value := &values[c.row(t, i)[cell]]
					for limb, column := range columns {
						tr[t][column][i] = value[limb]
					}
				}
			}
			if t == hashes {
				traceHashes(tr[t], lo, hi)
			}
		})
	}
	return tr
}

// traceHashes fills in the S-boxes of some rows.
func traceHashes(columns [][]field.Elem, lo, hi int) {
	var in [poseidon2.Width][]field.Elem
	var sboxes [poseidon2.SBoxes][]field.Elem
	n := field.Packs(hi-lo) * field.Lanes
	swap, exchange := columns[hashSwap][lo:lo+n], make([]field.Elem, n)
	for i := range 8 {
		left, right := columns[hashIn+i][lo:lo+n], columns[hashIn+8+i][lo:lo+n]
		in[i], in[8+i] = make([]field.Elem, n), make([]field.Elem, n)
		field.SubBase(exchange, right, left)
		field.MulBase(exchange, exchange, swap)
		field.AddBase(in[i], left, exchange)
		field.SubBase(in[8+i], right, exchange)
	}
	for i := range sboxes {
		sboxes[i] = columns[hashSBox+i][lo : lo+n]
	}
	poseidon2.Trace(&sboxes, &in)
	for _, column := range sboxes {
		clear(column[hi-lo:])
	}
}

// addresses gives one address to each class of wires that are asserted equal.
func (c *Circuit) addresses() []int32 {
	// A union-find forest, in which a class's root is its exposed wire, if it has one.
	parent := make([]int32, c.wires)
	address := make([]int32, c.wires)
	for w := range parent {
		parent[w], address[w] = int32(w), int32(len(c.exposed)+w)
	}
	for i, w := range c.exposed {
		address[w] = int32(i)
	}
	find := func(w int32) int32 {
		for parent[w] != w {
			parent[w] = parent[parent[w]]
			w = parent[w]
		}
		return w
	}
	for _, a := range c.assertions {
		x, y := find(int32(a.a)), find(int32(a.b))
		if address[x] > address[y] {
			x, y = y, x
		}
		if x != y && int(address[y]) < len(c.exposed) {
			panic("circuit: two exposed wires are asserted equal")
		}
		parent[y] = x
	}
	for w := range address {
		address[w] = address[find(int32(w))]
	}
	return address
}

// wiring is the key's columns. On the bus, the first cell with an address weighs
// minus the number of its other uses, and they weigh one each. So the fractions
// cancel if all hold the same word, and otherwise can't.
func (c *Circuit) wiring(memory *arena.Arena, s Shape) (tr trace) {
	address := c.addresses()
	uses := make([]int32, len(c.exposed)+c.wires)
	for t, rows := range c.rows() {
		for i := range rows {
			for _, w := range c.row(t, i) {
				uses[address[w]]++
			}
		}
	}
	for a := range c.exposed {
		if uses[a] == 0 {
			panic("circuit: an exposed wire is never used")
		}
		uses[a]++
	}

	for t, rows := range c.rows() {
		table := tables[t]
		tr[t] = c.allocate(memory, s, t, table.key)
		column := func(i int) []field.Elem { return tr[t][i-table.witness] }
		for i := range rows {
			for cell, w := range c.row(t, i) {
				a, weight := address[w], field.One
				if uses[a] > 0 {
					weight, uses[a] = field.New(uint32(uses[a]-1)).Neg(), 0
				}
				column(table.address(cell))[i], column(table.weight(cell))[i] = field.New(uint32(a)), weight
			}
			if t == hashes {
				column(hashLive)[i] = field.One
				continue
			}
			for limb, k := range c.gateKs[i] {
				column(gateK + limb)[i] = k
			}
		}
	}
	return tr
}

// matrix copies the trace into a matrix, each table to its block.
func (tr trace) matrix(memory *arena.Arena, l whir.Layout, blocks [len(tables)]whir.Ref) *whir.Matrix {
	m := whir.NewMatrix(memory, l)
	for t, ref := range blocks {
		m.Fill(ref.Block, func(dst []field.Elem, line, offset int) { copy(dst, tr[t][line][offset:]) })
	}
	return m
}

// commitWiring returns the key's columns, and the commitment to them.
func (c *Circuit) commitWiring(memory *arena.Arena, s Shape) (trace, *whir.Matrix) {
	if c.kept != nil {
		return c.kept.wiring, c.kept.matrix
	}
	if !c.Fits(s) {
		panic("circuit: larger than its shape")
	}
	l := s.layout(s.Opening.LogRows)
	wiring := c.wiring(memory, s)
	m := wiring.matrix(memory, l.matrices[keyMatrix], l.key)
	m.Recommit(s.Opening.Oracles[0].LogRate, c.Memo)
	return wiring, m
}

type kept struct {
	wiring trace
	matrix *whir.Matrix
}

// Keep commits to the wiring once for all proofs, which must be in the given shape.
func (c *Circuit) Keep(s Shape) *Circuit {
	memory := new(arena.Arena)
	wiring, matrix := c.commitWiring(memory, s)
	c.kept = &kept{wiring, matrix}
	runtime.AddCleanup(c, (*arena.Arena).Release, memory)
	return c
}

// Key commits to the circuit's wiring. The circuit must fit the shape.
func (c *Circuit) Key(s Shape) Key {
	var memory arena.Arena
	defer memory.Release()
	_, m := c.commitWiring(&memory, s)
	return Key{s, m.Root()}
}
