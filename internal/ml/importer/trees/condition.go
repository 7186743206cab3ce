package trees

import (
	"math"
	"math/bits"
	"slices"

	"github.com/sliceproof/sliceproof/receipt"
)

// A mode is how a split compares a feature with its threshold. They are numbered as in TreeEnsemble.
type mode int

const (
	atMost mode = iota
	less
	atLeast
	greater
	equal
	unequal
	member
	isLeaf
	// turning is no mode of a file. It holds below its first value, and changes its answer at each of them.
	turning
)

// A test is what a split asks of a feature.
type test struct {
	feature *scalar
	double  bool // if not, the feature is rounded to float32
	mode    mode
	values  []float64 // the threshold or, for member and turning, all of them in ascending order. None is NaN.
	missing bool      // the answer for NaN
}

// holds is the test as ONNX Runtime makes it.
func (t *test) holds(v float64) bool {
	if !t.double {
		v = float64(float32(v))
	}
	switch {
	case math.IsNaN(v):
		return t.missing
	case t.mode == member:
		_, found := slices.BinarySearch(t.values, v)
		return found
	case t.mode == turning:
		below, found := slices.BinarySearch(t.values, v)
		return (below%2 == 0) != found
	}
	threshold := t.values[0]
	return [...]bool{v <= threshold, v < threshold, v >= threshold, v > threshold, v == threshold, v != threshold}[t.mode]
}

// keysOf returns the keys for which a test holds. tables keeps the features that it has tabulated.
func (im *importer) keysOf(t *test, tables map[*scalar][]float64) keySet {
	var set keySet
	from := func(key uint64, holds bool) {
		if inside := len(set.edges)%2 == 1; inside != holds {
			set.edges = append(set.edges, key)
		}
	}
	// Any function of one category, such as all the columns that a one-hot encoder makes of it, is a test of that category.
	if choice := t.feature.choice; choice != nil {
		if tables[t.feature] == nil {
			tables[t.feature] = im.tabulate(t.feature)
		}
		im.spend(choice.choices / 4)
		set.feature = feature{choice, encoding{bytes: max(1, (bits.Len(uint(choice.choices-1))+7)/8)}}
		for i, v := range tables[t.feature] {
			from(uint64(i), t.holds(v))
		}
		return set
	}

	set.feature = feature{t.feature, encoding{bytes: 4, float: true}}
	after := func(v float64) float64 { return float64(math.Nextafter32(float32(v), float32(math.Inf(1)))) }
	if t.double {
		set.feature.bytes = 8
		after = func(v float64) float64 { return math.Nextafter(v, math.Inf(1)) }
	}
	// The answer can change only at a threshold, or just after it.
	lowest := t.holds(math.Inf(-1))
	set.missingHigh = t.missing != lowest && t.missing == t.holds(math.Inf(1))
	if set.missingHigh {
		from(0, lowest)
	} else {
		from(0, t.missing)
		from(1, lowest)
	}
	for _, threshold := range t.values {
		for _, v := range []float64{threshold, after(threshold)} {
			from(receipt.OrderKey(v, set.feature.bytes), t.holds(v))
		}
	}
	return set
}
