package model

// A tile is the accumulators that fit in the vector registers at once, or with
// AVX2 in two turns.
const (
	tileChannels = 4
	tileRows     = 32
)

// A pairRow interleaves two input channels' codes for one tile's requests,
// which is what the processor's multiply-and-add-pairs instruction wants.
type pairRow [2 * tileRows]int16

// kernels are the inner loops of a dense layer. Every set gives the same
// results as the plain one.
type kernels struct {
	name string

	// pack interleaves the first tileRows codes of even and odd. If they are
	// shorter, the rest of dst is unspecified.
	pack func(dst *pairRow, even, odd []uint8)

	// tile adds to acc[c][at+r] the inner product of request r's codes with the
	// 2·len(x) weights from c·stride on. x is not empty.
	tile func(acc *[tileChannels][taskRows]int32, at int, weights []int16, stride int, x []pairRow)

	// dot returns the inner product of equally long vectors.
	dot func(w, x []int16) int32

	// requantize sets out[i] to table[requantize(acc[i], multiplier, zero)].
	requantize func(out []uint8, acc []int32, multiplier float32, zero uint8, table *[256]uint8)
}

var plainKernels = kernels{"plain", packPlain, tilePlain, dotPlain, requantizePlain}

// kernel is the fastest set that this build has for this processor.
var kernel = append(vectorKernels(), plainKernels)[0]

func packPlain(dst *pairRow, even, odd []uint8) {
	for r := range min(tileRows, len(even)) {
		dst[2*r], dst[2*r+1] = int16(even[r]), int16(odd[r])
	}
}

func tilePlain(acc *[tileChannels][taskRows]int32, at int, weights []int16, stride int, x []pairRow) {
	for c := range acc {
		w := weights[c*stride:][:2*len(x)]
		for r := 0; r < tileRows; r += 4 {
			sums := (*[4]int32)(acc[c][at+r:])
			s0, s1, s2, s3 := sums[0], sums[1], sums[2], sums[3]
			for k := range x {
				even, odd, v := int32(w[2*k]), int32(w[2*k+1]), (*[8]int16)(x[k][2*r:])
				s0 += even*int32(v[0]) + odd*int32(v[1])
				s1 += even*int32(v[2]) + odd*int32(v[3])
				s2 += even*int32(v[4]) + odd*int32(v[5])
				s3 += even*int32(v[6]) + odd*int32(v[7])
			}
			*sums = [4]int32{s0, s1, s2, s3}
		}
	}
}

func dotPlain(w, x []int16) (sum int32) {
	for k, code := range x[:len(w)] {
		sum += int32(w[k]) * int32(code)
	}
	return sum
}

func requantizePlain(out []uint8, acc []int32, multiplier float32, zero uint8, table *[256]uint8) {
	for i, a := range acc {
		out[i] = table[requantize(a, multiplier, zero)]
	}
}
