package model

// A selector is a Dense that the importer makes, to look up a table or to pick
// channels. Models have them by the dozen, and each tensor that crosses a cut is a
// commitment to open, so this file gathers them.

import (
	"errors"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/importer/onnx"
)

// newSelector leaves the weights and the steps to its caller.
func newSelector(fanIn, width int) (*Dense, error) {
	if onnx.Count([]int{fanIn, width}) > maxCells {
		return nil, errors.New("it rearranges too many values: do that before sending the request, or fold it into the weights")
	}
	return &Dense{FanIn: fanIn, Weights: make([]int16, fanIn*width), Bias: make([]int32, width), listed: make([][]Step, width), selector: true}, nil
}

// newPicker returns the selector that copies some channels.
func newPicker(fanIn int, channels []int) (*Dense, error) {
	d, err := newSelector(fanIn, len(channels))
	if err != nil {
		return nil, err
	}
	steps := make([]Step, 256)
	for code := range steps {
		steps[code] = Step{int32(code), int32(code), uint8(code)}
	}
	for c, from := range channels {
		d.row(c)[from], d.listed[c] = 1, steps
	}
	return d, nil
}

// A place is where a tensor's channels start within a wider one.
type place struct {
	tensor TensorID
	first  int
}

// rewire makes a Dense read the tensors that have moved from their new places.
func (m *Model) rewire(op *Op, moved map[TensorID]place) {
	if !slices.ContainsFunc(op.In, func(t TensorID) bool { return moved[t] != place{} }) {
		return
	}
	var in []TensorID
	starts, offsets, fanIn := map[TensorID]int{}, make([]int, len(op.In)), 0
	for i, t := range op.In {
		to, ok := moved[t]
		if !ok {
			to.tensor = t
		}
		if _, seen := starts[to.tensor]; !seen {
			in, starts[to.tensor] = append(in, to.tensor), fanIn
			fanIn += m.Widths[to.tensor]
		}
		offsets[i] = starts[to.tensor] + to.first
	}
	d := op.Dense
	weights := make([]int16, len(d.Bias)*fanIn)
	for c := range d.Bias {
		row := d.row(c)
		for i, t := range op.In {
			row = row[copy(weights[c*fanIn+offsets[i]:], row[:m.Widths[t]]):]
		}
	}
	op.In, d.FanIn, d.Weights = in, fanIn, weights
}

// placeReadings gives each input one tensor, with the codes of all its readings.
func (im *importer) placeReadings() error {
	m := &im.model
	moved := map[TensorID]place{}
	var pickers []Op // for readers that need a tensor to themselves; the rest are dropped
	for i := range m.Inputs {
		port, tensors := &m.Inputs[i], im.readings[TensorID(i)]
		if len(tensors) == 1 {
			port.Tensor = tensors[0]
			if r := port.Readings[0]; port.Datatype == "FP32" && r.Columns == nil && r.Stages == nil {
				port.Scale, port.Zero, port.Readings = r.Scale, r.Zero, nil
			}
		} else if len(tensors) > 1 {
			port.Tensor = im.newTensor(0)
			for _, t := range tensors {
				moved[t] = place{port.Tensor, m.Widths[port.Tensor]}
				m.Widths[port.Tensor] += m.Widths[t]
			}
			for _, t := range tensors {
				d, err := newPicker(m.Widths[port.Tensor], count(moved[t].first + m.Widths[t])[moved[t].first:])
				if err != nil {
					return fmt.Errorf("input %.80q: %w", port.Name, err)
				}
				pickers = append(pickers, Op{Name: port.Name, In: []TensorID{port.Tensor}, Out: t, Dense: d})
			}
		}
	}
	for i := range m.Ops {
		if m.Ops[i].Dense != nil {
			m.rewire(&m.Ops[i], moved)
		}
	}
	m.Ops = append(pickers, m.Ops...)
	return nil
}

// mergeSelectors makes one op, the first, of the selectors that read only inputs and
// that only products read.
func (m *Model) mergeSelectors() {
	isInput, needed := map[TensorID]bool{}, map[TensorID]bool{}
	for _, p := range m.Inputs {
		isInput[p.Tensor] = true
	}
	for _, p := range m.Outputs {
		needed[p.Tensor] = true
	}
	for _, op := range m.Ops {
		for _, t := range op.In {
			needed[t] = needed[t] || op.Dense == nil
		}
	}

	merged := Op{Name: "embeddings", Out: TensorID(len(m.Widths))}
	var members []Op
	moved, starts := map[TensorID]place{}, map[TensorID]int{}
	fanIn, width := 0, 0
	for _, op := range m.Ops {
		if op.Dense == nil || !op.Dense.selector || needed[op.Out] || !isInput[op.In[0]] {
			continue
		}
		if _, seen := starts[op.In[0]]; !seen {
			merged.In, starts[op.In[0]] = append(merged.In, op.In[0]), fanIn
			fanIn += op.Dense.FanIn
		}
		members, moved[op.Out] = append(members, op), place{merged.Out, width}
		width += m.Widths[op.Out]
	}
	d, err := newSelector(fanIn, width)
	if len(members) < 2 || err != nil {
		return
	}
	for _, op := range members {
		for c, steps := range op.Dense.listed {
			copy(d.row(moved[op.Out].first + c)[starts[op.In[0]]:], op.Dense.row(c))
			d.listed[moved[op.Out].first+c] = steps
		}
	}
	merged.Dense, m.Widths = d, append(m.Widths, width)
	for i := range m.Ops {
		if m.Ops[i].Dense != nil {
			m.rewire(&m.Ops[i], moved)
		}
	}
	m.Ops = slices.Insert(m.Ops, 0, merged)
	m.dropUnused()
}
