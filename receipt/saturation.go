package receipt

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// A Saturation names a value that the model was not made for: a number outside its range, which it saw as the nearest
// one inside, or a value that is none of its categories. The result is proved, but may be a poor answer to the request.
type Saturation struct {
	Input string `json:"input"`
	Index int    `json:"index"` // in the input's flat data
	// Column is the value's name, if the input has Columns.
	Column string `json:"column,omitempty"`
	// Unknown marks the latter. Near is a category that differs from a string only in case, accents or spaces, if there is one.
	Unknown bool   `json:"unknown,omitempty"`
	Near    string `json:"near,omitempty"`
}

// Activation stands for any value inside the model. Only a result can say that one has saturated.
var Activation = Saturation{Index: -1}

// SomeInput stands for the values of a request that is known only to have been marked.
var SomeInput = Saturation{Index: -2}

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

// String lists the values on one line of ASCII, such as "amount"[0], "x"[4] ("age"), "make"[0] (unknown, near "Audi").
func (list Saturations) String() string {
	names := make([]string, len(list))
	for i, s := range list {
		names[i] = s.describe()
	}
	return strings.Join(names, ", ")
}

func (s Saturation) describe() string {
	switch s {
	case Activation:
		return "an activation"
	case SomeInput:
		return "an input"
	}
	var notes []string
	if s.Column != "" {
		notes = append(notes, fmt.Sprintf("%+.40q", s.Column))
	}
	if s.Unknown {
		notes = append(notes, "unknown")
	}
	if s.Near != "" {
		notes = append(notes, fmt.Sprintf("near %+.40q", s.Near))
	}
	text := fmt.Sprintf("%+.40q[%d]", s.Input, s.Index)
	if notes != nil {
		text += " (" + strings.Join(notes, ", ") + ")"
	}
	return text
}

// add notes a value once, though several readings may take it.
func (list *Saturations) add(s Saturation) {
	same := func(noted Saturation) bool { return noted.Input == s.Input && noted.Index == s.Index }
	if len(*list) < MaxSaturations && !slices.ContainsFunc(*list, same) {
		*list = append(*list, s)
	}
}
