package load

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/sliceproof/sliceproof/receipt"
)

// freshInputs draws inputs that spread over each port's quantized range, and now
// and then beyond it, and over the rows of each embedding table.
func freshInputs(ports []receipt.Port) []receipt.Tensor {
	tensors := make([]receipt.Tensor, len(ports))
	for i, p := range ports {
		size := 1
		for _, n := range p.Shape {
			size *= n
		}
		readings := slices.Clone(p.Readings)
		switch {
		case p.Datatype == "INT8":
			readings = []receipt.Reading{{Scale: 1, Zero: 128}}
		case readings == nil:
			readings = []receipt.Reading{{Scale: cmp.Or(p.Scale, 1), Zero: int(p.Zero)}}
		}
		// Of those that share a value, the shortest table is the hardest to please.
		slices.SortFunc(readings, func(a, b receipt.Reading) int {
			return cmp.Compare(cmp.Or(b.Rows, math.MaxInt), cmp.Or(a.Rows, math.MaxInt))
		})
		data := make([]float64, size)
		for _, r := range readings {
			for j := range cmp.Or(len(r.Columns), size) {
				column := j
				if r.Columns != nil {
					column = r.Columns[j]
				}
				data[column] = asType(p.Datatype, draw(r, j))
			}
		}
		tensors[i] = receipt.Tensor{Name: p.Name, Shape: p.Shape, Datatype: p.Datatype, Data: data}
	}
	return tensors
}

// draw picks what a reading should make of its j-th value, and undoes the stages.
func draw(r receipt.Reading, j int) float64 {
	v := (128 + 40*rand.NormFloat64() - float64(r.Zero)) * float64(r.Scale)
	if r.Rows > 0 {
		v = float64(rand.IntN(r.Rows))
	}
	for _, s := range slices.Backward(r.Stages) {
		var c float64
		if len(s.Values) > 0 {
			c = s.Values[j%len(s.Values)]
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
	case "INT8":
		return math.Round(min(max(v, -128), 127))
	case "UINT8":
		return math.Round(min(max(v, 0), 255))
	}
	return math.Round(min(max(v, -1e15), 1e15))
}
