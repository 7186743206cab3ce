package sumcheck

// If both factors of a Pair are in the base field, their product is cheap, and a table of extension elements is dear: it
// takes four times their memory. So the first rounds come from one pass in the base field (Bagad, Dao, Domb and
// Thaler, ePrint 2025/1117), and the first tables are an eighth as long as the factors.

import (
	"slices"
	"sync"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
)

const (
	gridRounds, gridPoints = 3, 3 * 3 * 3
	// A hand is the entries of a block that agree in the first gridRounds variables.
	gridHands, handLen = 1 << gridRounds, blockPacks * field.Lanes
	gridBlock          = gridHands * handLen
)

// A grid is a·b as a polynomial in a Pair's first variables, summed under the weights of the others. It has a value
// for each of 0, 1 and ∞ in each variable, where that at ∞ is the leading coefficient. The first variable's are neighbours.
type grid []field.Ext

type gridScratch struct {
	values, spare [2][gridBlock]field.Elem
	slopes        [2][gridHands][handLen]field.Elem
	product       [handLen]field.Elem
	sums          [2]field.Pack // of the block, by point
}

var gridScratches = sync.Pool{New: func() any { return new(gridScratch) }}

// newGrid takes factors in the base field, of at least gridBlock entries.
func newGrid(weights []Weight, factors [2]Factor) grid {
	within, across := splitWeights(weights[gridRounds:], blockPacks)
	var mu sync.Mutex
	var total [2]field.Pack
	parallel.Ranges(len(across), 16, func(lo, hi int) {
		s := gridScratches.Get().(*gridScratch)
		defer gridScratches.Put(s)
		var sums [2]field.Pack
		for block := lo; block < hi; block++ {
			var hands [2][gridHands][]field.Elem
			for i, f := range factors {
				f.Read(s.values[i][:], block*gridBlock)
				field.Deal(hands[i][:], s.values[i][:], s.spare[i][:])
			}
			s.weigh([2][][]field.Elem{hands[0][:], hands[1][:]}, within, 0)
			field.AddScaled(sums[:], sums[:], s.sums[:], across[block])
		}
		mu.Lock()
		defer mu.Unlock()
		field.Add(total[:], total[:], sums[:])
	})
	g := make(grid, len(total)*field.Lanes)
	field.Unpack(g, total[:])
	return g[:gridPoints]
}

// weigh sets the sums at the points that have some values in their last variables. place is those values as a number, and
// hands has each factor there.
func (s *gridScratch) weigh(hands [2][][]field.Elem, weights field.Vec, place int) {
	half := len(hands[0]) / 2
	if half == 0 {
		field.MulBase(s.product[:], hands[0][0], hands[1][0])
		field.Vec(s.sums[:]).Set(place, field.DotBase(weights, s.product[:]))
		return
	}
	var slopes [2][gridHands / 2][]field.Elem
	for i, own := range hands {
		for j := range half {
			slopes[i][j] = s.slopes[i][half+j][:]
			field.SubBase(slopes[i][j], own[half+j], own[j])
		}
	}
	s.weigh([2][][]field.Elem{hands[0][:half], hands[1][:half]}, weights, 3*place)
	s.weigh([2][][]field.Elem{hands[0][half:], hands[1][half:]}, weights, 3*place+1)
	s.weigh([2][][]field.Elem{slopes[0][:half], slopes[1][:half]}, weights, 3*place+2)
}

// quadratic is the coefficients in the first variable, once the grid's others are summed under the given weights.
func (g grid) quadratic(others []Weight) [3]field.Ext {
	for _, w := range slices.Backward(others) {
		summed := make(grid, len(g)/3)
		for i := range summed {
			summed[i] = g[i].Mul(w[0]).Add(g[len(summed)+i].Mul(w[1]))
		}
		g = summed
	}
	return fromValues(g)
}

// fold fixes the first variable.
func (g grid) fold(r field.Ext) grid {
	for i := range len(g) / 3 {
		q := fromValues(g[3*i:])
		g[i] = poly.Horner(q[:], r)
	}
	return g[:len(g)/3]
}

// fromValues is the coefficients of the quadratic that has some values at 0, 1 and ∞.
func fromValues(v []field.Ext) [3]field.Ext {
	return [3]field.Ext{v[0], v[1].Sub(v[0]).Sub(v[2]), v[2]}
}
