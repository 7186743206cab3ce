package receipt

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// A Saturation names a value that lies outside the range for which the model was
// quantized. The model saw the nearest value inside that range, so the result is
// proved, but may be a poor answer to the request.
type Saturation struct {
	Input string `json:"input"`
	Index int    `json:"index"` // in the input's flat data
}

// Activation stands for any value inside the model. Only a result can say that one has saturated.
var Activation = Saturation{Index: -1}

// Saturated returns what the output codes of a result add to its request's list: Activation, or nothing.
// An output that stands for an infinity counts as one.
func (c *Card) Saturated(codes []byte) Saturations {
	if len(c.Outputs) > 0 && c.Outputs[len(c.Outputs)-1].Flag && codes[len(codes)-1] != 0 {
		return Saturations{Activation}
	}
	if !slices.ContainsFunc(c.Outputs, func(p Port) bool { return len(p.Stages) > 0 }) {
		return nil
	}
	for _, t := range c.Dequantize(codes) {
		if slices.ContainsFunc(t.Data, func(v float64) bool { return math.Abs(v) == math.MaxFloat32 }) {
			return Saturations{Activation}
		}
	}
	return nil
}

// Saturations lists a request's first MaxSaturations saturated values, and then perhaps Activation.
type Saturations []Saturation

// MaxSaturations keeps the list short enough for a header or a warning.
const MaxSaturations = 16

// String lists the values on one line of ASCII, such as "amount"[0], "x"[4].
func (list Saturations) String() string {
	names := make([]string, len(list))
	for i, s := range list {
		names[i] = fmt.Sprintf("%+.40q[%d]", s.Input, s.Index)
		if s == Activation {
			names[i] = "an activation"
		}
	}
	return strings.Join(names, ", ")
}

// add notes a value once, though several readings may take it.
func (list *Saturations) add(s Saturation) {
	if len(*list) < MaxSaturations && !slices.Contains(*list, s) {
		*list = append(*list, s)
	}
}
