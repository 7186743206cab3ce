package poseidon2

import "github.com/sliceproof/sliceproof/internal/zk/field"

// newInstance derives the round constants for a width, which is the diagonal's length.
func newInstance(partialRounds int, diagonal ...field.Elem) *Instance {
	p := &Instance{Width: len(diagonal), Partial: make([]field.Elem, partialRounds), diagonal: diagonal}
	g := newGrain(p.Width, partialRounds)
	for r := range p.Full {
		if r == FullRounds/2 {
			g.fill(p.Partial)
		}
		p.Full[r] = make([]field.Elem, p.Width)
		g.fill(p.Full[r])
	}
	return p
}

const fieldBits = 31

// grain is the 80-bit shift register with which the Poseidon paper (ePrint
// 2019/458, appendix E) derives constants from an instance's parameters.
type grain struct {
	bits [80]uint8
	head int
}

func newGrain(width, partialRounds int) *grain {
	const primeField, powerSBox = 1, 0
	g, n := new(grain), 0
	for _, seed := range []struct{ value, bits int }{
		{primeField, 2}, {powerSBox, 4}, {fieldBits, 12}, {width, 12},
		{FullRounds, 10}, {partialRounds, 10}, {1<<30 - 1, 30},
	} {
		for i := seed.bits - 1; i >= 0; i-- {
			g.bits[n] = uint8(seed.value >> i & 1)
			n++
		}
	}
	for range 160 {
		g.clock()
	}
	return g
}

func (g *grain) clock() uint8 {
	var bit uint8
	for _, tap := range [...]int{0, 13, 23, 38, 51, 62} {
		bit ^= g.bits[(g.head+tap)%len(g.bits)]
	}
	g.bits[g.head] = bit
	g.head = (g.head + 1) % len(g.bits)
	return bit
}

// bit is the self-shrinking output: the second of each pair that starts with 1.
func (g *grain) bit() uint32 {
	for {
		if keep, bit := g.clock(), g.clock(); keep == 1 {
			return uint32(bit)
		}
	}
}

// fill draws field elements by rejection sampling.
func (g *grain) fill(dst []field.Elem) {
	for len(dst) > 0 {
		var n uint32
		for range fieldBits {
			n = n<<1 | g.bit()
		}
		if n < field.P {
			dst[0], dst = field.New(n), dst[1:]
		}
	}
}
