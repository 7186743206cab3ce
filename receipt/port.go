package receipt

import (
	"cmp"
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
	// Readings replace that rule for an input: its codes are theirs, one after another.
	Readings []Reading `json:"readings,omitempty"`
	// Stages replace it for an output: its values are what they make of so many Codes.
	Codes  int     `json:"codes,omitempty"`
	Stages []Stage `json:"stages,omitempty"`
}

// Width counts the port's values.
func (p Port) Width() int {
	n := 1
	for _, d := range p.Shape {
		n *= d
	}
	return n
}

// codes counts the port's codes.
func (p Port) codes() int {
	if len(p.Readings) == 0 {
		return cmp.Or(p.Codes, p.Width())
	}
	n := 0
	for _, r := range p.Readings {
		n += r.width(p.Width()) * r.digits()
	}
	return n
}

// Width counts the codes of some ports.
func Width(ports []Port) (n int) {
	for _, p := range ports {
		n += p.codes()
	}
	return n
}

func checkPorts(ports []Port, outputs bool) error {
	if len(ports) == 0 {
		return errors.New("a model needs an input and an output")
	}
	values, codes := 0, 0
	for _, p := range ports {
		width := 1
		for _, d := range p.Shape {
			if d < 1 || d > (MaxWidth-values)/width {
				return fmt.Errorf("%.80q: a shape must be positive, with at most %d values in all", p.Name, MaxWidth)
			}
			width *= d
		}
		if err := p.check(outputs); err != nil {
			return fmt.Errorf("%.80q: %w", p.Name, err)
		}
		if values, codes = values+width, codes+p.codes(); codes > MaxWidth {
			return fmt.Errorf("%.80q: more than %d codes in all", p.Name, MaxWidth)
		}
	}
	return nil
}

func (p Port) check(output bool) error {
	read, staged := len(p.Readings) > 0, p.Codes != 0 || len(p.Stages) > 0
	switch {
	case !slices.Contains([]string{"FP32", "INT8", "UINT8", "INT64", "INT32", "FP64", "BOOL"}, p.Datatype):
		return fmt.Errorf("unknown datatype %.20q", p.Datatype)
	case read && output || (staged || len(p.Values) > 0) && !output:
		return errors.New("only an input has readings, and only an output has stages or tables")
	case read:
		for _, r := range p.Readings {
			if err := r.check(p.Width()); err != nil {
				return err
			}
		}
	case staged:
		if p.Codes < 1 || p.Codes > MaxWidth {
			return fmt.Errorf("stages of %d codes", p.Codes)
		}
		if width, err := checkStages(p.Stages, p.Codes, true); err != nil || width != p.Width() {
			return cmp.Or(err, errors.New("its stages don't give its shape"))
		}
	case p.Datatype == "INT64" || p.Datatype == "INT32" || p.Datatype == "FP64":
		return fmt.Errorf("an %s port needs readings or stages", p.Datatype)
	case len(p.Values) > 1 && len(p.Values) != p.Width():
		return fmt.Errorf("%d tables for %d values", len(p.Values), p.Width())
	case p.Datatype == "FP32" && len(p.Values) == 0 && !goodScale(p.Scale):
		return fmt.Errorf("bad scale %v", p.Scale)
	}
	return nil
}

func goodScale(s float32) bool { return s > 0 && s <= math.MaxFloat32/256 }

// offset is what an integer port's values are less than their codes.
func (p Port) offset() float64 {
	if p.Datatype == "INT8" {
		return 128
	}
	return 0
}

// fits says why a number is not of the port's type, if it is not.
func (p Port) fits(v float64) error {
	const overflow = 0x1.ffffffp127 // the least number that rounds to infinity
	lo, hi := -p.offset(), 255-p.offset()
	switch p.Datatype {
	case "FP32", "FP64":
		if math.IsNaN(v) {
			return errors.New("it is missing, and the model needs a finite number here")
		}
		if math.IsInf(v, 0) || p.Datatype == "FP32" && math.Abs(v) >= overflow {
			return fmt.Errorf("%v is not a finite %s", v, p.Datatype)
		}
		return nil
	case "BOOL":
		hi = 1
	case "INT32":
		lo, hi = math.MinInt32, math.MaxInt32
	case "INT64":
		if lo, hi = 1-0x1p53, 0x1p53-1; math.Abs(v) > hi {
			return fmt.Errorf("%v is out of range: an INT64 must be within ±2^53", v)
		}
	}
	if v != math.Trunc(v) || v < lo || v > hi {
		return fmt.Errorf("%v does not fit %s", v, p.Datatype)
	}
	return nil
}

// appendCodes is ONNX's QuantizeLinear for floats, and a range check for integers.
func (p Port) appendCodes(codes []byte, data []float64, list *Saturations) (_ []byte, err error) {
	saturated := func(index int) { list.add(Saturation{p.Name, index}) }
	for i, v := range data {
		if err := p.fits(v); err != nil {
			return nil, fmt.Errorf("data[%d]: %w", i, err)
		}
	}
	switch {
	case len(p.Readings) > 0:
		for i := 0; i < len(p.Readings) && err == nil; i++ {
			codes, err = p.Readings[i].appendCodes(codes, data, saturated)
		}
	case p.Datatype == "FP32":
		return Reading{Scale: p.Scale, Zero: p.Zero}.appendCodes(codes, data, saturated)
	default:
		for _, v := range data {
			codes = append(codes, byte(v+p.offset()))
		}
	}
	return codes, err
}

// values returns what an output's codes stand for, which is always finite.
func (p Port) values(codes []byte) []float64 {
	data := make([]float64, p.Width())
	if p.Codes == 0 {
		for i := range data {
			data[i] = p.value(i, codes[i])
		}
		return data
	}
	x := make([]float32, len(codes))
	for i, code := range codes {
		x[i] = float32(code)
	}
	for i, v := range runStages(p.Stages, x) {
		if v != 0 && !math.IsNaN(float64(v)) { // nor is it ever -0
			data[i] = float64(min(max(v, -math.MaxFloat32), math.MaxFloat32))
		}
	}
	return data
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
	claim := Claim{Codes: make([]byte, 0, Width(c.Inputs)), Raw: r.rawDigest()}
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
		var err error
		if claim.Codes, err = p.appendCodes(claim.Codes, given[i].Data, &claim.Saturated); err != nil {
			return Claim{}, fmt.Errorf("input %q: %w", p.Name, err)
		}
	}
	return claim, nil
}

// Dequantize turns the codes of all outputs, port after port, into tensors.
func (c *Card) Dequantize(codes []byte) []Tensor {
	tensors := make([]Tensor, len(c.Outputs))
	for i, p := range c.Outputs {
		tensors[i] = Tensor{Name: p.Name, Shape: slices.Clone(p.Shape), Datatype: p.Datatype, Data: p.values(codes[:p.codes()])}
		codes = codes[p.codes():]
	}
	return tensors
}
