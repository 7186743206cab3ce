package lower

// This file is how the prover finds the run of each input of a step function.

import (
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// A placer finds the runs of inputs, a line at a time, and counts their remainders.
type placer struct {
	// For each input of the line: its step's Value, how far it is from the step's start, the step's width, and its row of the table.
	codes, offsets, widths, rows [tensor.LineLen]int32

	*runs
	counts []int32
	// logs has a bit for each length, so the lower ones count the table's rows before those of a length.
	logs, spacing int32
	// guesses has, by a value's low bits, the step that last had such a value. A monotone function has
	// one step for each value, and mostly the same one in every channel, so it seldom needs a search.
	guesses []int32
	channel int
}

func (r *runs) newPlacer(counts []int32) *placer {
	return &placer{
		runs: r, counts: counts, channel: -1, guesses: make([]int32, r.guesses),
		logs: int32(r.lengths.rows(len(r.lengths.logs))), spacing: int32(r.lengths.spacing),
	}
}

// place takes some inputs of one channel, and the function's values. remainders may be the inputs' own memory.
func (p *placer) place(channel int, inputs, values, indices, remainders []int32) {
	p.findSteps(channel, inputs, values)
	indices, remainders = indices[:len(inputs)], remainders[:len(inputs)]
	for i := p.findRuns(indices, remainders); i < len(indices); i++ { // which is the plain twin
		code, offset := p.codes[i], p.offsets[i]
		log := code & logMask
		run := offset >> log
		d := offset - min(run<<log, p.widths[i]-1<<log)
		indices[i], remainders[i], p.rows[i] = code>>(2*logBits)+run, d+code>>logBits&logMask*p.spacing, d+p.logs&(1<<log-1)
	}
	// Counting has a loop of its own, where no load has to wait for the address of a count.
	counts := p.counts
	for _, row := range p.rows[:len(inputs)] {
		counts[row]++
	}
}

func (p *placer) findSteps(channel int, inputs, values []int32) {
	steps, least, guesses := p.steps[channel], p.least[channel], p.guesses
	if channel != p.channel && 8*len(inputs) >= len(steps) {
		// Loads in order overlap, where those at the inputs' steps would wait for memory in turn.
		for i := 0; i < len(steps); i += 8 {
			p.rows[0] = steps[i].From
		}
	}
	p.channel = channel
	for i := p.follow(0, steps, least, inputs, values); i < len(inputs); i = p.follow(i+1, steps, least, inputs, values) {
		at := model.FindStep(steps[:len(steps)-1], inputs[i]-least)
		guesses[int(values[i])&(len(guesses)-1)] = int32(at)
		p.codes[i], p.offsets[i], p.widths[i] = steps[at].Value, inputs[i]-least-steps[at].From, steps[at+1].From-steps[at].From
	}
}

// follow notes the steps of the inputs from the i-th on, up to the first whose guess is wrong.
func (p *placer) follow(i int, steps []model.Step, least int32, inputs, values []int32) int {
	guesses, ends := p.guesses, steps[1:]
	values, steps = values[:len(inputs)], steps[:len(ends)]
	for ; uint(i) < uint(len(inputs)); i++ {
		at := uint(guesses[int(values[i])&(len(guesses)-1)])
		if at >= uint(len(ends)) {
			break
		}
		offset, width := inputs[i]-least-steps[at].From, ends[at].From-steps[at].From
		if uint32(offset) >= uint32(width) {
			break
		}
		j := uint(i) % tensor.LineLen
		p.codes[j], p.offsets[j], p.widths[j] = steps[at].Value, offset, width
	}
	return i
}
