package client

import (
	"slices"
	"strconv"

	"github.com/sliceproof/sliceproof/receipt"
)

// encode is MarshalJSON, but spells a long tensor's float32s in the digits that they need, which are half of a float64's.
// MarshalJSON itself can't change, since the IDs of a table's rows are derived from it.
func encode(r receipt.Request) ([]byte, error) {
	const long = 1 << 12
	r.Inputs = slices.Clone(r.Inputs)
	for i, t := range r.Inputs {
		if t.Datatype != "FP32" || len(t.Data) < long {
			continue
		}
		r.Inputs[i].Data = slices.Clone(t.Data)
		for j, v := range t.Data {
			if short, _ := strconv.ParseFloat(strconv.FormatFloat(v, 'g', -1, 32), 64); float64(float32(short)) == v {
				r.Inputs[i].Data[j] = short
			}
		}
	}
	return r.MarshalJSON()
}
