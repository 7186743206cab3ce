package field

import "github.com/sliceproof/sliceproof/internal/zk/cpu"

// A Row has one element of each of Lanes columns. One load then reads all the columns at an index.
type Row [Lanes]Elem

// Transpose sets rows[i][k] = columns[k][i]. The length is a multiple of Lanes.
func Transpose(rows []Row, columns *[Lanes][]Elem) {
	for _, column := range columns {
		mustFit(len(column) == len(rows) && len(rows)%Lanes == 0)
	}
	if cpu.AVX2 {
		avx2{}.transpose(rows, columns)
	} else {
		plain{}.transpose(rows, columns)
	}
}

// A Wide is an Ext with its limbs widened, ready to be broadcast.
type Wide [4]uint64

// Widen sets dst[i] = src[i].
func Widen(dst []Wide, src []Ext) {
	mustFit(len(src) == len(dst))
	for i, e := range src {
		dst[i] = Wide{uint64(e[0]), uint64(e[1]), uint64(e[2]), uint64(e[3])}
	}
}

// DotRows sets element k of dst[line] to Σ_i weights[i]·rows[index i of that line][k], for at most Lanes lines. An index that is
// out of range reads the last row.
func DotRows(dst Vec, rows []Row, indices []int32, weights []Wide) {
	n := len(weights)
	mustFit(len(indices) == n*len(dst) && len(dst) <= Lanes)
	if cpu.AVX512 && cpu.SlowWideProducts && n >= Lanes && n%4 == 0 {
		floats{}.dotLines(dst, rows, indices, weights)
		return
	}
	for line := range dst {
		switch indices := indices[line*n:][:n]; {
		case wideProducts():
			avx512{}.dotRows(&dst[line], rows, indices, weights)
		case cpu.AVX2:
			avx2{}.dotRows(&dst[line], rows, indices, weights)
		default:
			plain{}.dotRows(&dst[line], rows, indices, weights)
		}
	}
}

func rowAt[T any](rows []T, index int32) *T { return &rows[min(uint(index), uint(len(rows)-1))] }

func (plain) transpose(rows []Row, columns *[Lanes][]Elem) {
	for k, column := range columns {
		for i, x := range column {
			rows[i][k] = x
		}
	}
}

func (plain) dotRows(dst *Pack, rows []Row, indices []int32, weights []Wide) {
	for limb := range dst {
		var sums [Lanes]uint64
		for i, index := range indices {
			for k, x := range rowAt(rows, index) {
				sum := sums[k] + uint64(x)*weights[i][limb]
				sums[k] = min(sum, sum-P<<32)
			}
		}
		for k, sum := range sums {
			dst[limb][k] = reduce(sum)
		}
	}
}
