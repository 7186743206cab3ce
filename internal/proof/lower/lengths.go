package lower

import (
	"math/bits"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// lengths is the lengths that a step function's runs may have, with their marks.
type lengths struct {
	logs    []int // ascending
	spacing int64
}

const (
	maxRunBits = 18
	// fullSpacing leaves room for a mark for every length. Most functions can use it, and then share one table.
	fullSpacing = field.P / (maxRunBits + 2)
	// What a batch pays for a run of one channel, and for a row of the table, which a few functions share.
	costRun, costRow = 25, 25
)

// mark is that of the i-th length. None is zero, and the last is a whole spacing below p.
func (l lengths) mark(i int) int64 { return int64(i+1) * l.spacing }

// rows counts the table's rows before those of the i-th length.
func (l lengths) rows(i int) (n int) {
	for _, log := range l.logs[:i] {
		n += 1 << log
	}
	return n
}

// cover returns the longest length that fits in a step, and how many such runs cover it.
func (l lengths) cover(width int32) (i, runs int) {
	i, _ = slices.BinarySearch(l.logs, bits.Len32(uint32(width)))
	return i - 1, int(width-1)>>l.logs[i-1] + 1
}

// chooseLengths picks the lengths that make the tables small, and no more of them than can have their
// marks far enough apart. Soundness depends only on the latter.
func chooseLengths(channels [][]model.Step) lengths {
	var count, total [32]int64 // of the steps, by the longest power of two that fits
	var spread int64
	shortest := maxRunBits
	for _, steps := range channels {
		spread = max(spread, int64(steps[len(steps)-1].From))
		for i := range steps[:len(steps)-1] {
			width := steps[i+1].From - steps[i].From
			log := bits.Len32(uint32(width)) - 1
			count[log], total[log], shortest = count[log]+1, total[log]+int64(width), min(shortest, log)
		}
	}
	cost := func(logs []int) int64 {
		sum := costRow * int64(lengths{logs: logs}.rows(len(logs)))
		for log := shortest; log < len(count); log++ {
			i, _ := slices.BinarySearch(logs, log+1)
			sum += costRun * (total[log]>>logs[i-1] + count[log]/2)
		}
		return sum
	}
	// An input and a run's lo + d are both from 0 to spread, and d is below the longest run.
	apart := spread + 2<<maxRunBits

	logs := tensor.Count(0, maxRunBits+1)
	for len(logs) > 1 && cost(logs[:len(logs)-1]) <= cost(logs) {
		logs = logs[:len(logs)-1]
	}
	if apart < fullSpacing {
		return lengths{logs, fullSpacing}
	}
	for field.P/int64(len(logs)+1) <= apart {
		var best []int
		for i := range logs {
			fewer := slices.Delete(slices.Clone(logs), i, i+1)
			if fewer[0] <= shortest && (best == nil || cost(fewer) < cost(best)) {
				best = fewer
			}
		}
		logs = best
	}
	return lengths{logs, field.P / int64(len(logs)+1)}
}

// A markedTable has d + mark(n) for each length n, and each d below it.
type markedTable struct {
	*table
	lengths
	column ID
}

// markedTable returns the table for some lengths. With the full spacing it may have longer ones too, which do
// no harm: each has its own mark. Its rows are made by finishTables.
func (b *builder) markedTable(l lengths) *markedTable {
	for _, t := range b.marked {
		if t.spacing == l.spacing && (l.spacing == fullSpacing || slices.Equal(t.logs, l.logs)) {
			if len(l.logs) > len(t.logs) {
				t.logs = l.logs
			}
			return t
		}
	}
	column := b.constant(tensor.Ints(tensor.Shape{1}, nil))
	b.marked = append(b.marked, &markedTable{b.newTable(column), l, column})
	return b.marked[len(b.marked)-1]
}

func (b *builder) finishTables() {
	for _, t := range b.marked {
		var rows []int32
		for i, log := range t.logs {
			for d := range int64(1) << log {
				rows = append(rows, int32(d+t.mark(i)))
			}
		}
		shape := tensor.Shape{len(rows)}
		b.Tensors[t.column].Shape, b.Tensors[t.counts].Shape, b.own[t.column] = shape, shape, tensor.Ints(shape, rows)
	}
}
