package tensor

import "github.com/sliceproof/sliceproof/internal/base/parallel"

const (
	// LineLen is the most values in a line: few enough for several lines to stay in the first-level cache.
	LineLen = 1 << 10
	// valuesPerTask is enough work to pay for waking a core.
	valuesPerTask = 1 << 16
)

// A Line is Len consecutive values of an array, all in one channel.
type Line struct{ Channel, Offset, Len int }

// Lines cuts n values into so many equal channels, and those into lines. It shares the lines
// among the cores. Each task calls start once, and then the function that it returns for
// each of its lines, in order.
func Lines(n, channels int, start func() func(Line)) {
	parallel.Ranges(n, valuesPerTask, func(lo, hi int) { EachLine(n/channels, lo, hi, start()) })
}

// EachLine calls body on the lines from the offset lo up to hi, where a channel has so many values.
func EachLine(channelLen, lo, hi int, body func(Line)) {
	for lo < hi {
		c := lo / channelLen
		n := min(LineLen, hi-lo, (c+1)*channelLen-lo)
		body(Line{c, lo, n})
		lo += n
	}
}

// Map computes out element by element from arrays of its shape. f gets a line of each.
func Map(out *Array, channels int, in []*Array, f func(channel int, out []int32, in [][]int32)) {
	Lines(out.Len(), channels, func() func(Line) {
		buffers, lines := make([]int32, (len(in)+1)*LineLen), make([][]int32, len(in))
		return func(l Line) {
			for i, a := range in {
				lines[i] = a.Line(buffers[(i+1)*LineLen:][:l.Len], l.Offset)
			}
			f(l.Channel, buffers[:l.Len], lines)
			out.Write(buffers[:l.Len], l.Offset)
		}
	})
}
