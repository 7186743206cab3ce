// Package keyaudit reads nothing but the columns of a circuit's key, and finds what they leave to the
// prover. It shares no logic with the recorder, so a constraint that got lost on the way to the key shows here.
//
// It shows that every wire is bound, and not that each gate is the right one. Only tests may import it.
package keyaudit

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
)

// A Report is what a key has. In a sound one, all of Faults are zero.
type Report struct {
	Faults
	Counts
	Constants map[field.Ext]bool
}

// Faults counts the ways in which a key leaves a prover free.
type Faults struct {
	FreeWires  int // neither absorbed, public, fed nor computed, nor hashed into one that is
	BadWeights int // addresses whose weights on the bus don't cancel
	BadSwaps   int // Merkle steps whose bit is not a canonical bit of a challenge
	LateRoots  int // Merkle steps whose bit was drawn before their root was absorbed
	DeadHashes int // rows of hashes that are used, and have no round constants
}

// Counts are to be compared with what the children's parameters call for. WideHashes leaves out the transcripts'.
type Counts struct{ Transcripts, MerkleSteps, GrindBits, WideHashes int }

// The addresses of the public wires.
const (
	zero = iota
	one
	ones
	publicDigest
	publicWires = publicDigest + 2
)

// A row is the address of each of its cells.
type row []int

type gate struct {
	a, b, c, out int
	k            field.Ext
}

// A moment is a step of one of the transcripts.
type moment struct{ transcript, step int }

type audit struct {
	Report
	hashes, wides []row // of a hash: four extension elements in, two out, and the swap. Of a wide one: six in, and two out
	gates         []gate
	addresses     map[int]bool
	cells         map[int]int // how many have each address

	constants map[int]field.Ext
	bound     map[int]bool
	isStep    []bool         // by hash
	states    map[int]moment // the extension elements of the transcripts' states
	absorbed  map[[2]int]int // by transcript and address: the first step that absorbs it
	bits      map[int]moment // the bits of challenges
	roots     map[int]int    // the bound extension element that an opened one hangs from
}

// Audit reads the key that a circuit has in a shape.
func Audit(c *circuit.Circuit, s circuit.Shape) Report {
	a := &audit{
		Report: Report{Constants: map[field.Ext]bool{}}, addresses: map[int]bool{}, constants: map[int]field.Ext{}, bound: map[int]bool{},
		cells: map[int]int{}, states: map[int]moment{}, absorbed: map[[2]int]int{}, bits: map[int]moment{}, roots: map[int]int{},
	}
	exposed := publicWires
	for _, f := range s.Feeds {
		exposed += len(circuit.Pack(make([]byte, f.Width))) * f.Rows
	}
	c.ShowKey(s, func(tables [][][]field.Elem) { a.read(tables, exposed) })
	for address := range exposed {
		a.bound[address] = true
	}
	a.findConstants()
	a.findTranscripts()
	for i := range a.gates {
		a.findBits(a.gates[i:])
	}
	for a.spread() {
	}
	for address := range a.addresses {
		if !a.bound[address] {
			a.FreeWires++
		}
	}
	a.checkPaths()
	return a.Report
}

// read takes the rows out of the columns, and adds up the weights of each address.
func (a *audit) read(tables [][][]field.Elem, exposed int) {
	sums, heads := map[int]field.Elem{}, map[int]int{}
	for address := range exposed {
		sums[address] = field.One
	}
	for t, columns := range tables {
		cells := []int{7, 4, 8}[t]
		for i := range columns[0] {
			if !slices.ContainsFunc(columns, func(column []field.Elem) bool { return column[i] != 0 }) {
				continue // padding, which weighs nothing
			}
			r := make(row, cells)
			for cell := range r {
				r[cell] = int(columns[cell][i].Uint32())
				a.cells[r[cell]]++
				weight := columns[cells+cell][i]
				sums[r[cell]] = sums[r[cell]].Add(weight)
				if weight != field.One {
					heads[r[cell]]++
				}
			}
			rest := columns[2*cells:]
			switch {
			case t == 1:
				a.gates = append(a.gates, gate{r[0], r[1], r[2], r[3], field.Ext{rest[0][i], rest[1][i], rest[2][i], rest[3][i]}})
			case rest[0][i] != field.One:
				a.DeadHashes++
			case t == 0:
				a.hashes = append(a.hashes, r)
			default:
				a.wides = append(a.wides, r)
			}
		}
	}
	for address, sum := range sums {
		a.addresses[address] = true
		if sum != 0 || heads[address] != 1 {
			a.BadWeights++
		}
	}
	a.WideHashes = len(a.wides)
}

func (a *audit) findConstants() {
	for address, v := range machine.Constants {
		a.constants[address] = v
	}
	for _, g := range a.gates {
		if g.a == ones && g.b == one && g.c == zero {
			a.constants[g.out], a.Constants[g.k], a.bound[g.out] = g.k, true, true
		}
	}
}

// findTranscripts follows each chain of hashes that starts from a transcript's initial state.
func (a *audit) findTranscripts() {
	a.isStep = make([]bool, len(a.hashes))
	wideFrom := map[[2]int]row{}
	for _, h := range a.wides {
		wideFrom[[2]int(h)] = h
	}
	absorb := func(addresses row, step int) {
		for _, address := range addresses {
			a.bound[address] = true
			if _, ok := a.absorbed[[2]int{a.Transcripts, address}]; !ok {
				a.absorbed[[2]int{a.Transcripts, address}] = step
			}
		}
	}
	var state, waiting row // waiting is what wide hashes have taken in since the last step
	for i, h := range a.hashes {
		iv := a.constants[h[0]]
		starts := h[1] == zero && iv[0] == field.New(uint32(hash.Transcript)) && iv[1] != 0 && iv[1].Uint32() < 1<<16 && iv[2] == 0 && iv[3] == 0
		if h[6] != zero || !starts && !slices.Equal(h[:2], state) {
			continue
		}
		if starts {
			a.Transcripts, waiting = a.Transcripts+1, nil
		}
		a.isStep[i], state = true, h[4:6]
		absorb(slices.Concat(waiting, h[2:4]), i)
		for _, address := range state {
			a.bound[address], a.states[address] = true, moment{a.Transcripts, i}
		}
		for waiting = nil; wideFrom[[2]int(state)] != nil; a.WideHashes-- {
			wide := wideFrom[[2]int(state)]
			waiting, state = append(waiting, wide[2:]...), wide[6:]
		}
	}
}

// findBits notes the bits, if the gates begin with the canonical decomposition of one limb of a transcript's state.
func (a *audit) findBits(gates []gate) {
	const length = 1 + 2*31 + 6 + 1
	limb, uniform := gates[0], func(e field.Elem) field.Ext { return field.Ext{e, e, e, e} }
	drawn, ok := a.states[limb.a]
	oneLimb := slices.Contains([]field.Ext{{0: field.One}, {1: field.One}, {2: field.One}, {3: field.One}}, limb.k)
	if !ok || len(gates) < length || !oneLimb || limb.c != zero || a.constants[limb.b].Mul(limb.k) != field.ExtOne {
		return
	}
	gates = gates[1:]
	// expect takes the next gate, which must be k·x·y + z, and returns its result.
	expect := func(k field.Elem, x, y, z int) int {
		g := gates[0]
		ok, gates = ok && g == gate{x, y, z, g.out, uniform(k)}, gates[1:]
		return g.out
	}
	var bits []int
	sum, low, top := zero, zero, one
	for i := range 31 {
		bit := gates[0].a
		square := expect(field.One, bit, bit, zero)
		sum, bits, ok = expect(field.New(1<<i), bit, one, sum), append(bits, bit), ok && square == bit
		if i < field.TwoAdicity {
			low = sum
		} else if top == one {
			top = bit
		} else {
			top = expect(field.One, top, bit, zero)
		}
	}
	if beyond := expect(field.One, top, low, zero); !ok || beyond != zero || sum != limb.out {
		return
	}
	for _, bit := range bits {
		if bit == zero {
			a.GrindBits++
		} else {
			a.bound[bit], a.bits[bit] = true, drawn
		}
	}
}

// spread binds what is hashed into bound extension elements or computed from them, and reports whether
// that was anything new.
func (a *audit) spread() bool {
	before := len(a.bound)
	all := func(addresses ...int) bool {
		return !slices.ContainsFunc(addresses, func(address int) bool { return !a.bound[address] })
	}
	down := func(in, out row) {
		for _, address := range in {
			if all(out...) && !a.bound[address] {
				a.bound[address], a.roots[address] = true, a.root(out[0])
			}
		}
	}
	for i, h := range slices.Backward(a.hashes) {
		if !a.isStep[i] && a.bound[h[6]] {
			down(h[:4], h[4:6])
		}
	}
	for _, h := range slices.Backward(a.wides) {
		down(h[:6], h[6:])
	}
	for _, h := range a.hashes {
		// A result that nothing reads stays free, since that is how a lost comparison shows.
		if all(h[:4]...) && all(h[6]) && a.cells[h[4]] > 1 && a.cells[h[5]] > 1 {
			a.bound[h[4]], a.bound[h[5]] = true, true
		}
	}
	for _, g := range a.gates {
		product := g.k == machine.Constants[ones] && g.c == zero
		switch {
		case all(g.a, g.b, g.c):
			a.bound[g.out] = true
		case product && g.out == one && a.bound[g.a]: // an inverse
			a.bound[g.b] = true
		case product && g.b == one && g.out >= publicDigest && g.out < publicWires:
			a.bound[g.a] = true
		}
	}
	return len(a.bound) > before
}

func (a *audit) root(address int) int {
	if root, ok := a.roots[address]; ok {
		return root
	}
	return address
}

func (a *audit) checkPaths() {
	for i, h := range a.hashes {
		if a.isStep[i] || h[6] == zero {
			continue
		}
		a.MerkleSteps++
		drawn, ok := a.bits[h[6]]
		root := a.root(h[4])
		_, constant := a.constants[root]
		step, absorbed := a.absorbed[[2]int{drawn.transcript, root}]
		switch {
		case !ok:
			a.BadSwaps++
		case !constant && (!absorbed || step > drawn.step):
			a.LateRoots++
		}
	}
}
