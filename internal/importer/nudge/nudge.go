// Package nudge guards a card's jumps against the last bits of its functions, on which engines don't agree. For example,
// the floor of log(1000) / log(10) may be 2 or 3.
//
// It promises a reading that saturates wherever a nudge to one function's result moves a jump. It imports only receipt.
package nudge

import (
	"slices"

	"github.com/sliceproof/sliceproof/receipt"
)

const (
	share = 5 * 0x1p-23 // of a result, by which two engines' may differ
	// A larger reading gets no guard. Of so many values, some one is always near a jump.
	mostCodes, mostWork = 1 << 12, 1 << 18
)

// isJump leaves out the tests in doubles, some of which spell a power.
func isJump(s receipt.Stage) bool {
	return !s.Double && slices.Contains([]string{"Floor", "Trunc", "Round", "Less", "Equal", "Find", "ArgMax"}, s.Op)
}

// A program is stages that each name their operands. Vector k is the result of its k-th.
type program struct {
	stages []receipt.Stage
	widths []int // of the reading's own vectors
	moves  []int // vectors that are 1 where a jump has moved, and otherwise 0
	codes  int   // their values
	work   int
}

func (p *program) add(s receipt.Stage, in ...int) int {
	s.In = in
	p.stages = append(p.stages, s)
	return len(p.stages)
}

func (p *program) do(op string, values []float64, in ...int) int {
	return p.add(receipt.Stage{Op: op, Values: values, Double: true}, in...)
}

// Guard returns the guard of a reading of so many values, and how many codes it has. That is 0 if it needs none. The model must ignore them.
func Guard(r receipt.Reading, values int) (_ receipt.Reading, codes int) {
	if !slices.ContainsFunc(r.Stages, isJump) || !slices.ContainsFunc(r.Stages, isInexact) {
		return r, 0
	}
	p := &program{widths: []int{values}}
	for k, s := range r.Stages {
		in := s.In
		if s.Op == "Constant" {
			in = []int{0}
		} else if len(in) == 0 {
			in = []int{k}
		}
		p.add(s, in...)
		p.widths = append(p.widths, len(s.Apply(p.operands(in, nil)...)))
		if p.work += p.widths[k+1]; p.work > mostWork {
			return r, 0
		}
	}
	for k, s := range r.Stages {
		if isInexact(s) && p.work <= mostWork {
			p.nudge(k + 1)
		}
	}
	if p.codes == 0 || p.codes > mostCodes || p.work > mostWork {
		return r, 0
	}
	p.do("Mul", []float64{-1}, p.do("Concat", nil, p.moves...))
	return receipt.Reading{Columns: r.Columns, Stages: p.needed(), Scale: 1}, p.codes
}

func isInexact(s receipt.Stage) bool { return s.Op == "Exp" || s.Op == "Log" }

// nudge moves a function's result each way, and computes again what follows it, as far as each jump. No engine errs at an operand of 0.
func (p *program) nudge(result int) {
	var copies [2]map[int]int
	for side, gain := range []float64{1 - share, 1 + share} {
		copies[side] = map[int]int{result: p.do("Where", nil, p.stages[result-1].In[0], p.do("Mul", []float64{gain}, result), result)}
	}
	names := map[int][]float64{result: p.named(result, func(int) bool { return true })}
	for k := result + 1; k < len(p.widths) && p.work <= mostWork; k++ {
		s, own := p.stages[k-1], p.follow(k, names)
		var places []float64
		for i, name := range own {
			if name != 0 {
				places = append(places, float64(i))
			}
		}
		if p.work += len(own); places == nil {
			continue
		}
		var ends [2]int
		for side, copied := range copies {
			in := slices.Clone(s.In)
			for i, x := range in {
				if y, ok := copied[x]; ok {
					in[i] = y
				}
			}
			ends[side] = p.add(s, in...)
		}
		if !isJump(s) {
			names[k], copies[0][k], copies[1][k] = own, ends[0], ends[1]
			continue
		}
		// An equality may hold only between the ends, so each is compared with the stage itself. A NaN has not moved.
		gap := p.do("Add", nil, p.do("Abs", nil, p.do("Sub", nil, ends[0], k)), p.do("Abs", nil, p.do("Sub", nil, ends[1], k)))
		moved := p.do("Less", []float64{0}, p.do("Mul", []float64{-1}, gap))
		p.moves, p.codes = append(p.moves, p.do("Pick", places, moved)), p.codes+len(places)
	}
}

// follow gives a name to each value of vector k that a nudge reaches, and 0 to the others. One stage may serve many unrelated
// columns, so this goes by values. A name follows its value through rearrangements, which shows a test of whether x equals x.
func (p *program) follow(k int, names map[int][]float64) []float64 {
	s := p.stages[k-1]
	in := p.operands(s.In, names)
	switch s.Op {
	case "Constant":
		return nil
	case "Pick":
		return receipt.Stage{Op: s.Op, Values: s.Values, Double: true}.Apply(in...)
	case "Concat":
		return append(slices.Concat(in...), make([]float64, len(s.Values))...)
	case "Sum", "ArgMax", "Softmax", "LogSoftmax":
		group := s.Group
		if group == 0 {
			group = len(in[0])
		}
		sums := receipt.Stage{Op: "Sum", Group: group, Double: true}.Apply(in[0])
		return p.named(k, func(i int) bool { return sums[i*len(sums)/p.widths[k]] != 0 })
	}
	return p.named(k, func(i int) bool {
		isTestOfNaN := s.Op == "Equal" && len(in) == 2 && in[0][i%len(in[0])] == in[1][i%len(in[1])]
		return !isTestOfNaN && slices.ContainsFunc(in, func(x []float64) bool { return x[i%len(x)] != 0 })
	})
}

func (p *program) named(k int, isReached func(i int) bool) []float64 {
	names := make([]float64, p.widths[k])
	for i := range names {
		if isReached(i) {
			names[i] = float64(k*mostWork + i)
		}
	}
	return names
}

// operands has zeros for a vector that is not known.
func (p *program) operands(in []int, known map[int][]float64) (vectors [][]float64) {
	for _, x := range in {
		if p.work += p.widths[x]; known[x] != nil {
			vectors = append(vectors, known[x])
		} else {
			vectors = append(vectors, make([]float64, p.widths[x]))
		}
	}
	return vectors
}

// needed returns the stages that the last one needs.
func (p *program) needed() []receipt.Stage {
	isNeeded, places, kept := map[int]bool{len(p.stages): true}, map[int]int{}, &program{}
	for k, s := range slices.Backward(p.stages) {
		for _, x := range s.In {
			isNeeded[x] = isNeeded[x] || isNeeded[k+1]
		}
	}
	for k, s := range p.stages {
		if isNeeded[k+1] {
			in := make([]int, len(s.In))
			for i, x := range s.In {
				in[i] = places[x]
			}
			places[k+1] = kept.add(s, in...)
		}
	}
	return kept.stages
}
