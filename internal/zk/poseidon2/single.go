package poseidon2

import "github.com/sliceproof/sliceproof/internal/zk/field"

// permute applies the permutation to the first Width elements of state. The rest are zero.
func (p *Instance) permute(state *[WideWidth]field.Elem) {
	if !p.permuteVector(state) {
		p.permutePlain(state)
	}
}

func (p *Instance) permutePlain(state *[WideWidth]field.Elem) {
	var space [WideWidth]int64
	s := loose(space[:p.Width])
	for i := range s {
		s[i] = int64(state[i])
	}
	s.external()
	for r := range p.Full {
		if r == FullRounds/2 {
			p.partialRounds(&space)
		}
		s.cubeAll(p.Full[r])
		s.external()
	}
	for i := range s {
		x := shrink(s[i])
		state[i] = field.Elem(x + x>>63&field.P)
	}
}

// loose is a state whose elements are congruent to their Montgomery words, and
// below 50·2^31 in size, so that the linear layers need few reductions.
type loose []int64

// shrink returns a number congruent to x. If |x| < 60·2^31, it is in (-P, P);
// in general it is at most 2^30 + |x|/127 in size.
func shrink(x int64) int64 { return x - (x+1<<30)>>31*field.P }

// montgomery returns x/2^32 in (-P, P), for |x| < P².
func montgomery(x int64) int64 {
	const pInverse = -(1<<31 - 1<<24 - 1) // 1/P mod 2^32
	return (x - int64(int32(x)*pInverse)*field.P) >> 32
}

// halve returns x/2^k, for k ≤ 24, using 1/2^k = -(P-1)/2^k.
func halve(x int64, k uint) int64 { return x>>k - x&(1<<k-1)*(int64(field.P-1)>>k) }

// cubeAll takes each step for all elements before the next, so that the
// processor has independent multiplications to overlap.
func (s loose) cubeAll(constants []field.Elem) {
	var squares [WideWidth]int64
	s, constants = s[:min(len(s), WideWidth)], constants[:len(s)]
	for i := range s {
		x := shrink(s[i] + int64(constants[i]))
		s[i], squares[i] = x, montgomery(x*x)
	}
	for i := range s {
		s[i] = montgomery(s[i] * squares[i])
	}
}

// external takes elements below P in size. The matrix's rows sum to 35, or 49.
func (s loose) external() {
	var sum0, sum1, sum2, sum3 int64
	for x := s; len(x) >= 4; x = x[4:] {
		all := x[0] + x[1] + x[2] + x[3]
		y0, y1, y2, y3 := all+x[0]+2*x[1], all+x[1]+2*x[2], all+x[2]+2*x[3], all+x[3]+2*x[0]
		x[0], x[1], x[2], x[3] = y0, y1, y2, y3
		sum0, sum1, sum2, sum3 = sum0+y0, sum1+y1, sum2+y2, sum3+y3
	}
	for x := s; len(x) >= 4; x = x[4:] {
		x[0], x[1], x[2], x[3] = x[0]+sum0, x[1]+sum1, x[2]+sum2, x[3]+sum3
	}
}

// partialRounds is Internal with the diagonal written out. Once shrunk at the
// start, the elements stay below 7·2^31 and their sum shrinks below 2·2^31.
func (p *Instance) partialRounds(s *[WideWidth]int64) {
	for i := range s {
		s[i] = shrink(s[i])
	}
	for _, c := range p.Partial {
		x := shrink(s[0] + int64(c))
		x = montgomery(x * montgomery(x*x))
		rest := (s[1] + s[2] + s[3] + s[4]) + (s[5] + s[6] + s[7] + s[8]) +
			(s[9] + s[10] + s[11] + s[12]) + (s[13] + s[14] + s[15])
		if p.Width == WideWidth {
			rest += (s[16] + s[17] + s[18] + s[19]) + (s[20] + s[21] + s[22] + s[23])
		}
		rest = shrink(rest)
		sum := rest + x
		s[0] = rest - x
		s[1] = shrink(s[1]) + sum
		s[2] = shrink(2*s[2]) + sum
		s[3] = sum + halve(s[3], 1)
		s[4] = sum + shrink(3*s[4])
		s[5] = sum + shrink(4*s[5])
		s[6] = sum - halve(s[6], 1)
		s[7] = sum - shrink(3*s[7])
		s[8] = sum - shrink(4*s[8])
		s[9] = sum + halve(s[9], 8)
		if p.Width == NarrowWidth {
			s[10], s[11], s[12] = sum+halve(s[10], 3), sum+halve(s[11], 24), sum-halve(s[12], 8)
			s[13], s[14], s[15] = sum-halve(s[13], 3), sum-halve(s[14], 4), sum-halve(s[15], 24)
			continue
		}
		s[10], s[11], s[12] = sum+halve(s[10], 2), sum+halve(s[11], 3), sum+halve(s[12], 4)
		s[13], s[14], s[15] = sum+halve(s[13], 5), sum+halve(s[14], 6), sum+halve(s[15], 24)
		s[16], s[17], s[18], s[19] = sum-halve(s[16], 8), sum-halve(s[17], 3), sum-halve(s[18], 4), sum-halve(s[19], 5)
		s[20], s[21], s[22], s[23] = sum-halve(s[20], 6), sum-halve(s[21], 7), sum-halve(s[22], 9), sum-halve(s[23], 24)
	}
}
