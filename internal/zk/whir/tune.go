package whir

import (
	"math"
	"sync"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
)

// Costs are in nanoseconds of one core, roughly. They are integers and part of
// the format, since every machine must arrive at the same parameters.
const (
	costCompress = 80
	costEncoded  = 2 + costCompress/8 // an element of a codeword
)

// Limbs is the degree that the tuner prices later oracles at. Only counting may change it, with FieldBits.
var Limbs = 4

// A Goal is what parameters are tuned for.
type Goal struct {
	Bits int
	// First is the code of the committed matrices.
	First Code
	// Hash is what each hash made by the verifier costs. A gate costs a sixth.
	Hash int64
}

// Limits of the search.
const (
	// MinLogRows keeps a column at least two packs long.
	MinLogRows   = 5
	maxLogRows   = 20
	maxGrind     = 20
	maxFinalVars = 9
)

// A schedule is some oracles, and their cost.
type schedule struct {
	oracles []Oracle
	cost    int64
}

var impossible = schedule{cost: math.MaxInt64 / 4}

// Tune returns the cheapest parameters that meet the goal for matrices of the
// given layouts, and their cost to prover and verifier, commitments included.
// At a height from Height, there are some.
func (g Goal) Tune(layouts ...Layout) (Params, int64) {
	logRows := layouts[0].LogRows
	var columns, words, rowHashes int
	for _, l := range layouts {
		columns, words, rowHashes = columns+l.Columns, words+l.Words(), rowHashes+(l.Words()+1)/2
	}
	first := g.test(Oracle{Code: g.First}, logRows, poly.Vars(words), len(layouts), rowHashes)
	if first.oracles == nil {
		return Params{}, impossible.cost
	}
	rest := g.schedule(logRows)
	// Besides the commitment, each column is read a few times, and its value is absorbed.
	commit := int64(2*columns+costCompress*(rowHashes+len(layouts)))<<(logRows+g.First.LogRate) +
		int64(columns)*(2<<logRows+3*g.Hash/2)
	return Params{logRows, append(first.oracles, rest.oracles...)}, commit + first.cost + rest.cost
}

// test chooses the queries and the grinding for an oracle of so many trees, whose
// columns have 2^logRows coefficients.
func (g Goal) test(o Oracle, logRows, folds, trees, rowHashes int) schedule {
	o.FoldGrind = max(0, int(math.Ceil(float64(g.Bits)-o.foldBits(logRows, folds))))
	if o.FoldGrind > maxGrind {
		return impossible
	}
	height := logRows + o.LogRate
	best := impossible
	for o.Strata = 0; o.Strata <= min(height, 7); o.Strata++ {
		low := height - o.Strata
		each := o.queryBits(low)
		for o.QueryGrind = 8; o.QueryGrind <= maxGrind; o.QueryGrind++ {
			needed := int(math.Ceil((float64(g.Bits-o.QueryGrind) + bias) / each))
			o.Queries = ((needed-1)>>o.Strata + 1) << o.Strata
			hashes := o.Queries*(rowHashes+trees*low) + trees<<o.Strata
			gates := o.Queries * (2*rowHashes + 3*logRows + 4*low)
			cost := g.Hash*int64(6*hashes+gates)/6 + int64(o.Queries)<<logRows/3 +
				costCompress*(1<<o.QueryGrind+int64(max(1, o.Fold))<<o.FoldGrind)
			if cost < best.cost {
				best = schedule{[]Oracle{o}, cost}
			}
		}
	}
	return best
}

var schedules sync.Map // by goal and number of variables

// schedule is the cheapest way to deal with a polynomial in so many variables.
func (g Goal) schedule(vars int) schedule {
	type key struct {
		goal  Goal
		vars  int
		limbs int
	}
	if s, ok := schedules.Load(key{g, vars, Limbs}); ok {
		return s.(schedule)
	}
	best := impossible
	if vars <= maxFinalVars {
		best = schedule{cost: g.Hash << vars}
	}
	for fold := 2; fold <= 6 && vars-fold >= 3; fold++ {
		rest := g.schedule(vars - fold)
		for logRate := 1; logRate <= min(8, field.TwoAdicity-vars+fold); logRate++ {
			commit := (costEncoded*int64(Limbs)<<fold + int64(costCompress)) << (vars - fold + logRate)
			for _, m := range []int{0, 3, 4, 6, 8, 12, 16, 32, 64, 128} {
				o := Oracle{Code: Code{logRate, m}, Fold: fold}
				if o.outsideBits(vars) < float64(g.Bits) {
					continue
				}
				s := g.test(o, vars-fold, 1, 1, Limbs<<fold/8)
				if cost := commit + s.cost + rest.cost + g.Hash*int64(vars+14*fold); cost < best.cost {
					best = schedule{append(s.oracles, rest.oracles...), cost}
				}
			}
		}
	}
	schedules.Store(key{g, vars, Limbs}, best)
	return best
}

// Height is the number of rows, as a logarithm, at which some proofs that must
// share one cost least in all. Each gives its layouts for a height.
func (g Goal) Height(proofs ...func(logRows int) []Layout) int {
	best, least := MinLogRows, int64(math.MaxInt64)
	for logRows := MinLogRows; logRows <= min(maxLogRows, field.TwoAdicity-g.First.LogRate); logRows++ {
		var total int64
		for _, layouts := range proofs {
			_, cost := g.Tune(layouts(logRows)...)
			total += min(cost, impossible.cost/int64(len(proofs)))
		}
		if total < least {
			best, least = logRows, total
		}
	}
	return best
}
