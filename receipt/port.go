package receipt

import (
	"errors"
	"fmt"
	"math"
	"slices"
)

// A Port is one of a model's inputs or outputs.
//
// What is proved of a value is its code, a byte: a UINT8 as it is, an INT8 plus
// 128, and an FP32 quantized.
type Port struct {
	Name     string `json:"name"`
	Datatype string `json:"datatype"`
	Shape    []int  `json:"shape"`
	// An FP32 code stands for (code - Zero)·Scale, unless there are Values: one
	// table for all of an output's channels, or one for each.
	Scale  float32        `json:"scale,omitempty"`
	Zero   uint8          `json:"zero,omitempty"`
	Values [][256]float32 `json:"values,omitempty"`
}

// Width counts the port's values.
func (p Port) Width() int {
	n := 1
	for _, d := range p.Shape {
		n *= d
	}
	return n
}

// Width counts the values of some ports.
func Width(ports []Port) (n int) {
	for _, p := range ports {
		n += p.Width()
	}
	return n
}

func checkPorts(ports []Port) error {
	if len(ports) == 0 {
		return errors.New("a model needs an input and an output")
	}
	total := 0
	for _, p := range ports {
		width := 1
		for _, d := range p.Shape {
			if d < 1 || d > (MaxWidth-total)/width {
				return fmt.Errorf("%.80q: a shape must be positive, with at most %d values in all", p.Name, MaxWidth)
			}
			width *= d
		}
		total += width
		switch {
		case p.Datatype != "FP32" && p.Datatype != "INT8" && p.Datatype != "UINT8":
			return fmt.Errorf("%.80q: unknown datatype %.20q", p.Name, p.Datatype)
		case len(p.Values) > 1 && len(p.Values) != width:
			return fmt.Errorf("%.80q: %d tables for %d values", p.Name, len(p.Values), width)
		case p.Datatype == "FP32" && len(p.Values) == 0 && !(p.Scale > 0 && p.Scale <= math.MaxFloat32/256):
			return fmt.Errorf("%.80q: bad scale %v", p.Name, p.Scale)
		}
	}
	return nil
}

// offset is what an integer port's values are less than their codes.
func (p Port) offset() float64 {
	if p.Datatype == "INT8" {
		return 128
	}
	return 0
}

// code is ONNX's QuantizeLinear for a float, and a range check for an integer.
func (p Port) code(v float64) (byte, error) {
	if p.Datatype != "FP32" {
		if code := v + p.offset(); v == math.Trunc(v) && code >= 0 && code <= 255 {
			return byte(code), nil
		}
		return 0, fmt.Errorf("%v does not fit %s", v, p.Datatype)
	}
	const overflow = 0x1.ffffffp127 // the least number that rounds to infinity
	if !(math.Abs(v) < overflow) {
		return 0, fmt.Errorf("%v is not a finite FP32", v)
	}
	steps := math.RoundToEven(float64(float32(float32(v) / p.Scale)))
	return byte(min(max(steps+float64(p.Zero), 0), 255)), nil
}

func (p Port) value(channel int, code byte) float64 {
	switch {
	case p.Datatype != "FP32":
		return float64(code) - p.offset()
	case len(p.Values) > 0:
		return float64(p.Values[channel%len(p.Values)][code])
	}
	return float64(float32(float32(int(code)-int(p.Zero)) * p.Scale))
}

// Quantize turns a request into the claim that is proved of it. Its errors say
// which field is wrong, and why.
func (c *Card) Quantize(r *Request) (Claim, error) {
	given := make([]*Tensor, len(c.Inputs))
	for i := range r.Inputs {
		t := &r.Inputs[i]
		port := slices.IndexFunc(c.Inputs, func(p Port) bool { return p.Name == t.Name })
		if port < 0 {
			return Claim{}, fmt.Errorf("inputs: the model has no input %.80q (its first is %q)", t.Name, c.Inputs[0].Name)
		}
		if given[port] != nil {
			return Claim{}, fmt.Errorf("inputs: %q is given twice", t.Name)
		}
		given[port] = t
	}
	claim := Claim{Codes: make([]byte, 0, Width(c.Inputs)), Salt: saltDigest(r.Salt)}
	for i, p := range c.Inputs {
		switch t := given[i]; {
		case t == nil:
			return Claim{}, fmt.Errorf("inputs: %q is missing", p.Name)
		case t.Datatype != p.Datatype:
			return Claim{}, fmt.Errorf("input %q: datatype is %.20q, and the model takes %s", p.Name, t.Datatype, p.Datatype)
		case !slices.Equal(t.Shape, p.Shape):
			return Claim{}, fmt.Errorf("input %q: shape is %v, and the model takes %v", p.Name, t.Shape[:min(len(t.Shape), 8)], p.Shape)
		case len(t.Data) != p.Width():
			return Claim{}, fmt.Errorf("input %q: data has %d values, and shape %v needs %d", p.Name, len(t.Data), p.Shape, p.Width())
		}
		for j, v := range given[i].Data {
			code, err := p.code(v)
			if err != nil {
				return Claim{}, fmt.Errorf("input %q: data[%d]: %w", p.Name, j, err)
			}
			claim.Codes = append(claim.Codes, code)
		}
	}
	return claim, nil
}

// Dequantize turns the codes of all outputs, port after port, into tensors.
func (c *Card) Dequantize(codes []byte) []Tensor {
	tensors := make([]Tensor, len(c.Outputs))
	for i, p := range c.Outputs {
		tensors[i] = Tensor{p.Name, slices.Clone(p.Shape), p.Datatype, make([]float64, p.Width())}
		for j := range tensors[i].Data {
			tensors[i].Data[j] = p.value(j, codes[j])
		}
		codes = codes[p.Width():]
	}
	return tensors
}
