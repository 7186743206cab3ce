package load

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/sliceproof/sliceproof/receipt"
)

// freshInputs draws a request's inputs. If their length varies, it is as likely to lie in any of the five octaves below the greatest.
func freshInputs(ports []receipt.Port) []receipt.Tensor {
	lengths := receipt.Lengths(ports)
	if lengths == nil {
		return drawInputs(ports)
	}
	length := int(math.Ceil(float64(slices.Max(lengths)) / math.Exp2(5*rand.Float64())))
	tensors := make([]receipt.Tensor, len(ports))
	for i, p := range ports {
		one := p
		one.Shape, one.Lengths = p.ShapeAt(1), nil
		tensors[i] = drawInputs([]receipt.Port{one})[0]
		for position := 1; position < length && p.Varies(); position++ {
			next := drawInputs([]receipt.Port{one})[0]
			tensors[i].Data, tensors[i].Text = append(tensors[i].Data, next.Data...), append(tensors[i].Text, next.Text...)
		}
		tensors[i].Shape = p.ShapeAt(length)
	}
	return tensors
}

// lengthOf takes inputs that freshInputs drew. It returns 0 if none varies.
func lengthOf(ports []receipt.Port, inputs []receipt.Tensor) int {
	i := slices.IndexFunc(ports, receipt.Port.Varies)
	if i < 0 {
		return 0
	}
	return inputs[i].Shape[slices.Index(ports[i].Shape, receipt.Varying)]
}

// drawInputs draws inputs that spread over each port's quantized range, and now and then
// beyond it, over the rows of each embedding table, and over each vocabulary.
func drawInputs(ports []receipt.Port) []receipt.Tensor {
	var tensors []receipt.Tensor
	var known []float64 // the categories that the readings look for
	width := 0
	for i, p := range ports {
		width += p.Width()
		if p.Joined {
			continue
		}
		data := drawValues(p, width)
		for _, joined := range ports[len(tensors) : i+1] {
			t := receipt.Tensor{Name: joined.Name, Shape: joined.Shape, Datatype: joined.Datatype}
			if t.Datatype == "BYTES" {
				t.Text = make([]string, joined.Width())
			} else {
				t.Data = make([]float64, joined.Width())
			}
			for j := range t.Len() {
				set(joined, t, j, data[j])
			}
			tensors, data = append(tensors, t), data[t.Len():]
		}
		for _, r := range p.Readings {
			for _, s := range r.Stages {
				if s.Op == "Find" {
					known = append(known, s.Values...)
				}
			}
		}
		width = 0
	}
	// A column may take only some of the categories, and the card says which by refusing the others.
	card := receipt.PortsCard(ports, nil)
	for tries := 0; len(known) > 0 && tries < 10_000; tries++ {
		_, err := card.Quantize(&receipt.Request{Inputs: tensors})
		refused, ok := errors.AsType[*receipt.ValueError](err)
		if !ok {
			break
		}
		i := slices.IndexFunc(ports, func(p receipt.Port) bool { return p.Name == refused.Input })
		set(ports[i], tensors[i], refused.Index, known[rand.IntN(len(known))])
	}
	return tensors
}

// set gives a tensor a number, or else some string of its vocabulary.
func set(p receipt.Port, t receipt.Tensor, index int, v float64) {
	switch {
	case p.Datatype != "BYTES":
		t.Data[index] = asType(p.Datatype, v)
	case len(p.Vocabulary) > 0:
		t.Text[index] = p.Vocabulary[rand.IntN(len(p.Vocabulary))]
	}
}

// drawValues draws so many values for a port's readings.
func drawValues(p receipt.Port, width int) []float64 {
	readings := slices.Clone(p.Readings)
	switch {
	case readings != nil:
	case p.Datatype == "INT8":
		readings = []receipt.Reading{{Scale: 1, Zero: 128}}
	default:
		readings = []receipt.Reading{{Scale: cmp.Or(p.Scale, 1), Zero: int(p.Zero)}}
	}
	// Where several readings take one value, the one that allows the fewest values draws last, and so decides it.
	choices := func(r receipt.Reading) int {
		if r.Scale > 0 || r.Key > 0 || r.Rows == 0 && r.Stages != nil {
			return math.MaxInt
		}
		return r.Greatest()
	}
	slices.SortFunc(readings, func(a, b receipt.Reading) int { return cmp.Compare(choices(b), choices(a)) })
	data := make([]float64, width)
	for _, r := range readings {
		for j := range cmp.Or(len(r.Columns), width) {
			column := j
			if r.Columns != nil {
				column = r.Columns[j]
			}
			data[column] = draw(r, j)
		}
	}
	return data
}

// draw picks what a reading should make of its j-th value, and undoes the stages if they are a chain.
func draw(r receipt.Reading, j int) float64 {
	levels := float64(r.Greatest() + 1)
	v := rand.NormFloat64()
	switch {
	case r.Scale > 0:
		v = (levels/2 + levels/6.4*v - float64(r.Zero)) * float64(r.Scale)
	case r.Key == 0:
		v = float64(rand.IntN(r.Greatest()+1) - r.Zero)
	}
	if slices.ContainsFunc(r.Stages, func(s receipt.Stage) bool { return s.In != nil }) {
		return v
	}
	for _, s := range slices.Backward(r.Stages) {
		var c float64
		if len(s.Values) > 0 {
			c = s.Values[j/max(1, s.Group)%len(s.Values)]
		}
		switch s.Op {
		case "Add":
			v -= c
		case "Sub":
			v += c
		case "Mul":
			v /= cmp.Or(c, 1)
		case "Div":
			v *= c
		case "Log":
			v = math.Exp(v)
		case "Sqrt":
			v *= v
		}
	}
	return v
}

func asType(datatype string, v float64) float64 {
	switch datatype {
	case "FP32":
		return float64(float32(min(max(v, -math.MaxFloat32), math.MaxFloat32)))
	case "FP64":
		return min(max(v, -math.MaxFloat64), math.MaxFloat64)
	case "BOOL":
		return float64(rand.IntN(2))
	case "INT32":
		return math.Round(min(max(v, math.MinInt32), math.MaxInt32))
	case "INT8":
		return math.Round(min(max(v, -128), 127))
	case "UINT8":
		return math.Round(min(max(v, 0), 255))
	}
	return math.Round(min(max(v, -1e15), 1e15))
}
