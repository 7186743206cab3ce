package model

import (
	"math"
	"math/bits"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// MaxSpread bounds the distance between the least and the greatest value that a step function
// can be given. Beyond it, a proof could confuse two values that are equal in its field.
const MaxSpread = 1 << 28

// A Step says that every input from From up to the next step's From gives Value.
type Step struct {
	From, Value int32
}

// A StepFunc is a function of one wide value that changes at few places. Each channel may
// have its own, but a batch then pays for every channel's steps.
type StepFunc interface {
	Func
	// Channels is 1 if all channels have the same function.
	Channels() int
	// List returns a channel's steps over the given inputs. The first begins at the least
	// of them, and neighbours differ in Value.
	List(channel int, inputs tensor.Range) []Step
}

// Steps is a StepFunc that is given by its lists. A list's first step has no lower end.
type Steps struct {
	In    TensorID
	Lists [][]Step
}

// Steps adds a step function, with one ascending list for all channels or one for each.
func (b *Builder) Steps(x TensorID, lists ...[]Step) TensorID {
	x = b.activation(x)
	for _, list := range lists {
		b.bytes += 8 * len(list)
	}
	lists, ok := perChannel(b, x, lists)
	if !ok {
		return b.failSteps(x, len(lists))
	}
	s := &Steps{x, lists}
	values := slices.Repeat([]tensor.Range{{Lo: math.MaxInt32, Hi: math.MinInt32}}, len(lists))
	for c, list := range lists {
		for i := range list {
			if i > 0 && list[i].From <= list[i-1].From {
				list = nil
				break
			}
		}
		if len(list) == 0 {
			return b.fail(b.Shape(x), "a step function's steps don't ascend")
		}
		for _, step := range s.List(c, b.Tensor(x).RangeOf(c, len(lists))) {
			values[c] = values[c].Hull(exactly(int64(step.Value)))
		}
	}
	return b.emit(s, b.Shape(x), values...)
}

// perChannel returns the functions to use for x's channels. A shared function is repeated for each channel if the
// range of all channels together exceeds MaxSpread, since each channel's own range may still fit.
func perChannel[F any](b *Builder, x TensorID, functions []F) (_ []F, ok bool) {
	t := b.Tensor(x)
	if len(functions) == 1 && t.Range().Len()-1 > MaxSpread {
		functions = slices.Repeat(functions, t.Shape[0])
	}
	tooWide := slices.ContainsFunc(t.Ranges, func(r tensor.Range) bool { return r.Len()-1 > MaxSpread })
	return functions, !tooWide && (len(functions) == 1 || len(functions) == t.Shape[0])
}

func (b *Builder) failSteps(x TensorID, functions int) TensorID {
	for c, r := range b.Tensor(x).Ranges {
		if r.Len()-1 > MaxSpread {
			return b.fail(b.Shape(x), "channel %d can accumulate from %d to %d, which could overflow: the limit is 2^28 apart", c, r.Lo, r.Hi)
		}
	}
	return b.fail(b.Shape(x), "there are %d step functions for %d channels", functions, b.Shape(x)[0])
}

// Channels implements StepFunc.
func (s *Steps) Channels() int { return len(s.Lists) }

// List implements StepFunc.
func (s *Steps) List(channel int, inputs tensor.Range) []Step {
	all := s.Lists[channel]
	first := FindStep(all, int32(inputs.Lo))
	list := []Step{{int32(inputs.Lo), all[first].Value}}
	for _, step := range all[first+1 : FindStep(all, int32(inputs.Hi))+1] {
		list = appendStep(list, step)
	}
	return list
}

// FindStep returns the place of the step that an input is in.
func FindStep(list []Step, x int32) int {
	at := 0
	for n := len(list); n > 1; n -= n / 2 {
		// Without a branch, which would be mispredicted half the time.
		at += n / 2 &^ int((int64(x)-int64(list[at+n/2].From))>>63)
	}
	return at
}

// appendStep adds the step that follows the last one, unless it changes nothing.
func appendStep(list []Step, s Step) []Step {
	if len(list) > 0 && list[len(list)-1].Value == s.Value {
		return list
	}
	return append(list, s)
}

func (s *Steps) inputs() []*TensorID { return []*TensorID{&s.In} }

func (s *Steps) run(out *tensor.Array, array func(TensorID) *tensor.Array) {
	var shared *stepIndex
	if len(s.Lists) == 1 && out.Len() > len(s.Lists[0])/2 {
		shared = newStepIndex(s.Lists[0])
	}
	tensor.Map(out, len(s.Lists), []*tensor.Array{array(s.In)}, func(c int, y []int32, in [][]int32) {
		list, inputs, n := s.Lists[c], in[0][:len(y)], len(s.Lists[c])
		if shared == nil {
			clear(y)
		} else {
			n = shared.narrow(y, inputs)
		}
		// This is FindStep for a whole line, a step of every search at a time, so that no load waits for the last.
		for ; n > 1; n -= n / 2 {
			half, upper := int32(n/2), list[n/2:]
			for i, at := range y {
				y[i] = at + half&^int32((int64(inputs[i])-int64(upper[at].From))>>63)
			}
		}
		for i, at := range y {
			y[i] = list[at].Value
		}
	})
}

// A stepIndex shortens the search of a list. It cuts the inputs between the list's outer steps into equal buckets.
type stepIndex struct {
	least  int64
	shift  int     // a bucket has 2^shift inputs. The first and the last also have all that lie beyond them
	firsts []int32 // by bucket: its inputs are in the span steps from this one on
	span   int
}

func newStepIndex(list []Step) *stepIndex {
	x := &stepIndex{least: int64(list[min(1, len(list)-1)].From) - 1}
	spread := int64(list[len(list)-1].From) - x.least
	x.shift = bits.Len64(uint64(spread) / uint64(len(list)))
	x.firsts = make([]int32, spread>>x.shift+1)
	for _, step := range list[1:] {
		x.firsts[(int64(step.From)-x.least)>>x.shift]++
	}
	x.span = 1 + int(slices.Max(x.firsts))
	before := int32(0)
	for i, count := range x.firsts {
		x.firsts[i], before = min(before, int32(len(list)-x.span)), before+count
	}
	return x
}

// narrow sets each firsts[i] to the first step that inputs[i] may be in, and returns how many it may be in.
func (x *stepIndex) narrow(firsts, inputs []int32) int {
	for i, input := range inputs {
		at := (int64(input) - x.least) >> (x.shift & 63)
		firsts[i] = int32(min(max(at, 0), int64(len(x.firsts)-1)))
	}
	// In one loop the compiler would clamp with branches.
	for i, at := range firsts {
		firsts[i] = x.firsts[at]
	}
	return x.span
}

func (s *Steps) then(t *Table) Func {
	lists := make([][]Step, max(len(s.Lists), len(t.Values)))
	for c := range lists {
		for _, step := range s.Lists[c%len(s.Lists)] {
			lists[c] = appendStep(lists[c], Step{step.From, t.of(c, step.Value)})
		}
	}
	return &Steps{s.In, lists}
}

func (s *Steps) code(c *coder) {
	number(c, &s.In)
	list(c, &s.Lists, func(c *coder, steps *[]Step) {
		list(c, steps, func(c *coder, step *Step) {
			number(c, &step.From)
			number(c, &step.Value)
		})
	})
}

func (s *Steps) cost(_ *Model, out *Tensor) Cost {
	c := Cost{PerRequest: costStep * int64(out.Shape.Len())}
	for _, list := range s.Lists {
		c.PerBatch += costListedStep * int64(len(list))
	}
	return c
}
