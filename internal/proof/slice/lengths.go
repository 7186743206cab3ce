package slice

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/zk/field"
)

const (
	maxRunBits = 16
	maxRun     = 1 << maxRunBits
	// What a row of each table costs. Most of it is its count and its fraction.
	costRun, costOffset = 5, 4
)

// chooseLengths picks the lengths of runs that make the two tables small, and no
// more of them than can have their marks far enough apart.
func chooseLengths(steps [][]model.Step) []int {
	var count, total [maxRunBits + 1]int64 // of the steps, by the longest power of two that fits
	inner := make([]int64, maxRun+1)       // the steps but the outermost, by width
	var spread int64
	shortest := maxRunBits
	for _, channel := range steps {
		spread = max(spread, int64(channel[len(channel)-1].Hi)-int64(channel[0].Lo))
		for i, s := range channel {
			width := int64(s.Hi) - int64(s.Lo) + 1
			k := min(maxRunBits, bits.Len64(uint64(width))-1)
			count[k], total[k] = count[k]+1, total[k]+width
			if i > 0 && i < len(channel)-1 {
				shortest = min(shortest, k)
				inner[min(width, maxRun)]++
			}
		}
	}
	if spread > model.MaxSpread {
		panic("slice: accumulators too far apart for the field")
	}
	// acc and lo + d differ by at most the spread and two runs.
	limit := int(field.P / (spread + 2*maxRun + 1))

	// Powers of two cover any step, most in two runs.
	cost := func(powers []int) (sum int64) {
		for _, k := range powers {
			sum += costOffset << k
		}
		for k := range count {
			i, _ := slices.BinarySearch(powers, k+1)
			sum += costRun * (total[k]>>powers[max(0, i-1)] + count[k]/2)
		}
		return sum
	}
	var powers, lengths []int
	for k := range maxRunBits + 1 {
		powers = append(powers, k)
	}
	for len(powers) > 1 {
		var best []int
		for i := range powers {
			fewer := slices.Delete(slices.Clone(powers), i, i+1)
			if fewer[0] <= shortest && (best == nil || cost(fewer) < cost(best)) {
				best = fewer
			}
		}
		if len(powers) <= limit && cost(best) > cost(powers) {
			break
		}
		powers = best
	}
	for _, k := range powers {
		lengths = append(lengths, 1<<k)
	}

	// The marks that are left go to the commonest widths, whose steps then take one run.
	gain := func(width int) int64 { return costRun*inner[width] - costOffset*int64(width) }
	var exact []int
	for width := range maxRun {
		if gain(width) > 0 && !slices.Contains(lengths, width) {
			exact = append(exact, width)
		}
	}
	slices.SortStableFunc(exact, func(a, b int) int { return cmp.Compare(gain(b), gain(a)) })
	return slices.Sorted(slices.Values(append(lengths, exact[:min(len(exact), limit-len(lengths))]...)))
}
