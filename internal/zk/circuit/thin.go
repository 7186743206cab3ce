package circuit

// An experiment. A quarter of a seal is openings of its wiring, which is public. An archive can leave those out, and put the very
// same bytes back, since no challenge depends on them.

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
)

// A spy notes where a proof's first tree begins, and which way each step of a path turns.
type spy struct {
	*machine.Native
	read, firstTree int
	turns           []int
}

func (s *spy) Input() machine.Wire {
	s.read++
	return s.Native.Input()
}

func (s *spy) Outer(exts []machine.Wire, swap machine.Wire) machine.Digest {
	if s.turns == nil {
		s.firstTree = s.read
	}
	s.turns = append(s.turns, int(s.Values[swap][0].Uint32()))
	return machine.Digest{machine.Zero, machine.Zero}
}

func (k Key) spyOn(proof []field.Ext, public [2]field.Ext) *spy {
	s := &spy{Native: machine.NewNative(slices.Concat(public[:], proof), 4*len(proof))}
	m := machine.New(s)
	digest := m.InputDigest()
	s.read = 0
	k.Verify(m, digest)
	return s
}

// public lists the stretches of a proof that are of the wiring: the cap, and then each query's.
func (k Key) public() (stretches [][2]int) {
	layouts, cap := k.Layouts(k.Opening.LogRows), 2<<k.Opening.Oracles[0].Strata
	at := k.spyOn(nil, [2]field.Ext{}).firstTree
	stretches, at = [][2]int{{at - cap, at}}, at+cap
	for _, width := range k.Opening.Widths() {
		end := at + layouts[keyMatrix].Exts() + 2*width
		stretches, at = append(stretches, [2]int{at, end}), end+layouts[witnessMatrix].Exts()+2+2*width
	}
	return stretches
}

// Thinner returns the functions that take the wiring out of a kept circuit's hiding proofs, and put it back.
func (c *Circuit) Thinner(k Key) (thin func([]field.Ext) []field.Ext, restore func([]field.Ext, [2]field.Ext) []field.Ext) {
	stretches := k.public()
	thin = func(proof []field.Ext) []field.Ext {
		proof = slices.Clone(proof)
		for _, s := range slices.Backward(stretches) {
			proof = slices.Delete(proof, s[0], s[1])
		}
		return proof
	}
	return thin, func(proof []field.Ext, public [2]field.Ext) []field.Ext {
		proof = slices.Clone(proof)
		for _, s := range stretches {
			proof = slices.Insert(proof, s[0], make([]field.Ext, s[1]-s[0])...)
		}
		turns, low := k.spyOn(proof, public).turns[2*(1<<k.Opening.Oracles[0].Strata-1):], []int{}
		for _, width := range k.Opening.Widths() {
			row := 0
			for i, turn := range turns[1:][:width] {
				row |= turn << i
			}
			low, turns = append(low, row), turns[2+2*width:]
		}
		cap, queries := c.kept.Opening(k.Opening, low)
		for i, part := range append([][]field.Ext{cap}, queries...) {
			copy(proof[stretches[i][0]:], part)
		}
		return proof
	}
}
