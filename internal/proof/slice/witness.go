package slice

import (
	"maps"
	"sync"

	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
)

// A Witness is a run of a slice.
type Witness struct {
	Tensors map[model.TensorID]*model.Matrix
	Ops     []OpWitness
}

// An OpWitness is what one op's lookups need besides its tensors.
type OpWitness struct {
	// Counts is how often each row of each table is looked up.
	Counts [][]int32
	// A dense op's accumulators are Starts + Offsets, and also Ends - Rests, laid out
	// like its result.
	Starts, Offsets, Ends, Rests []int32
}

// Run runs the slice on the tensors that it reads, which all have so many rows.
func (p *Program) Run(memory *arena.Arena, rows int, reads map[model.TensorID]*model.Matrix) *Witness {
	w := &Witness{Tensors: maps.Clone(reads), Ops: make([]OpWitness, len(p.ops))}
	for i, o := range p.ops {
		var in []*model.Matrix
		for _, id := range o.In {
			in = append(in, w.Tensors[id])
		}
		width := p.Ops[i].Out.Width
		out := &model.Matrix{Width: width, Rows: rows, Codes: arena.Make[uint8](memory, width*rows)}
		w.Tensors[o.Out] = out

		ow := &w.Ops[i]
		for _, n := range p.Ops[i].Tables {
			ow.Counts = append(ow.Counts, arena.Zeros[int32](memory, n))
		}
		if o.Dense != nil {
			ow.Starts, ow.Offsets = arena.Make[int32](memory, width*rows), arena.Make[int32](memory, width*rows)
			ow.Ends, ow.Rests = arena.Make[int32](memory, width*rows), arena.Make[int32](memory, width*rows)
		}
		o.Run(in, out, ow.Starts)

		switch p.Ops[i].Kind {
		case Dense:
			tally(out, ow.Counts[1], func(c int, counts []int32) {
				o.steps.place(c, rows, ow, counts)
			})
		case Binary:
			tally(out, ow.Counts[0], func(c int, counts []int32) {
				b := in[1].Channel(c)
				for k, a := range in[0].Channel(c) {
					counts[int(a)<<8|int(b[k])]++
				}
			})
		default:
			tally(out, ow.Counts[0], func(c int, counts []int32) {
				counts = counts[c%len(o.Unary.Tables)<<8:]
				for _, x := range in[0].Channel(c) {
					counts[x]++
				}
			})
		}
	}
	return w
}

// tally calls count for each channel of out, on all cores, and adds what it counts
// to total.
func tally(out *model.Matrix, total []int32, count func(channel int, counts []int32)) {
	var mu sync.Mutex
	parallel.Ranges(out.Width, max(1, max(4*len(total), 1<<16)/out.Rows), func(lo, hi int) {
		counts := make([]int32, len(total))
		for c := lo; c < hi; c++ {
			count(c, counts)
		}
		mu.Lock()
		defer mu.Unlock()
		for i, n := range counts {
			total[i] += n
		}
	})
}
