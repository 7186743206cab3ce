package receipt

// This file turns a request's values into codes, and a result's codes into values.

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// fits returns an error unless v is a value of the port's datatype.
func (p *Port) fits(v float64) error {
	const overflow = 0x1.ffffffp127 // the least number that rounds to infinity
	var lo, hi float64
	switch p.Datatype {
	case "FP32", "FP64":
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
	default:
		lo, hi = -p.offset(), 255-p.offset()
	}
	if v != math.Trunc(v) || v < lo || v > hi {
		return fmt.Errorf("%v does not fit %s", v, p.Datatype)
	}
	return nil
}

// appendNumbers appends an input's values as its readings take them.
func (p Port) appendNumbers(numbers []float64, t *Tensor) ([]float64, error) {
	numbers = slices.Grow(numbers, t.Len())
	for _, s := range t.Text {
		at, found := slices.BinarySearch(p.Vocabulary, s)
		numbers = append(numbers, choose(found, float64(at), float64(len(p.Vocabulary))))
	}
	for i, v := range t.Data {
		if err := p.fits(v); err != nil {
			return nil, fmt.Errorf("input %q: data[%d]: %w", p.Name, i, err)
		}
		if p.Datatype == "FP32" {
			v = float64(float32(v))
		}
		numbers = append(numbers, v)
	}
	return numbers, nil
}

// AllReadings returns an input's readings, or the one that its datatype implies.
func (p Port) AllReadings() []Reading {
	switch {
	case len(p.Readings) > 0:
		return p.Readings
	case p.Datatype == "FP32":
		return []Reading{{Scale: p.Scale, Zero: int(p.Zero)}}
	}
	return []Reading{{Zero: int(p.offset())}}
}

// tensor returns what an output's codes stand for. Its numbers are never infinite or -0, and only a float can be NaN.
func (p Port) tensor(codes []byte) Tensor {
	t := Tensor{Name: p.Name, Shape: slices.Clone(p.Shape), Datatype: p.Datatype, Data: make([]float64, len(codes))}
	if p.Codes == 0 && !p.Joined {
		for i, code := range codes {
			t.Data[i] = p.Value(i, code)
		}
		return t
	}
	for i, code := range codes {
		t.Data[i] = float64(code)
	}
	t.Data = RunStages(p.Stages, t.Data)
	for i, v := range t.Data {
		if p.Datatype == "BYTES" {
			t.Text = append(t.Text, "")
			if 0 <= v && v < float64(len(p.Vocabulary)) {
				t.Text[i] = p.Vocabulary[int(v)]
			}
		}
		v = min(max(v, -math.MaxFloat32), math.MaxFloat32)
		if p.Datatype == "FP32" {
			v = float64(float32(v))
		}
		if math.IsNaN(v) {
			v = choose(isFloat(p.Datatype), math.NaN(), 0) // the same bits on every processor
		}
		t.Data[i] = choose(v == 0, 0, v)
	}
	if p.Datatype == "BYTES" {
		t.Data = nil
	}
	return t
}

// Value returns what a code stands for, in an output that has no stages.
func (p Port) Value(channel int, code byte) float64 {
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
	if i := slices.Index(given, nil); i >= 0 {
		return Claim{}, fmt.Errorf("inputs: %q is missing", c.Inputs[i].Name)
	}
	length, class, err := c.lengthOf(given, r.LeastLength)
	if err != nil {
		return Claim{}, err
	}
	claim := c.Claim(make([]byte, 0, WidthAt(c.Inputs, class)), r.rawDigest())
	var in inputValues
	var varying []inputValues
	for i, p := range c.Inputs {
		if err := p.takes(given[i], length); err != nil {
			return Claim{}, err
		}
		c.noteUnknown(&claim.Saturated, i, given[i])
		in.ports, in.tensors = c.Inputs[i-len(in.tensors):], append(in.tensors, given[i])
		in.data, err = p.appendNumbers(in.data, given[i])
		if err != nil {
			return Claim{}, err
		}
		if p.Joined {
			continue
		}
		if p.Varies() {
			varying = append(varying, in)
		} else if err := claim.read(p, in); err != nil {
			return Claim{}, err
		}
		in = inputValues{}
	}
	for position := range length {
		claim.Codes = append(claim.Codes, 1)
		for _, in := range varying {
			p := in.ports[0]
			in.position, in.data = position, in.data[position*p.Width():][:p.Width()]
			if err := claim.read(p, in); err != nil {
				return Claim{}, err
			}
		}
	}
	claim.Codes = claim.Codes[:cap(claim.Codes)]
	return claim, nil
}

// takes returns an error unless a tensor has the input's type, and its shape in a request of some length.
func (p *Port) takes(t *Tensor, length int) error {
	shape, values := p.Shape, p.Width()
	if p.Varies() {
		shape, values = p.ShapeAt(length), values*length
	}
	switch {
	case t.Datatype != p.Datatype:
		return fmt.Errorf("input %q: datatype is %.20q, and the model takes %s", p.Name, t.Datatype, p.Datatype)
	case !slices.Equal(t.Shape, shape) && p.Varies():
		return fmt.Errorf("input %q: shape is %v, and in a request of length %d the model takes %v", p.Name, t.Shape[:min(len(t.Shape), 8)], length, shape)
	case !slices.Equal(t.Shape, shape):
		return fmt.Errorf("input %q: shape is %v, and the model takes %v", p.Name, t.Shape[:min(len(t.Shape), 8)], shape)
	case t.Len() != values || (len(t.Text) > 0) != (p.Datatype == "BYTES") || len(t.Text) > 0 && len(t.Data) > 0:
		return fmt.Errorf("input %q: data has %d values, and shape %v needs %d", p.Name, t.Len(), shape, values)
	}
	return nil
}

// read appends the codes that an input's readings make of some values.
func (c *Claim) read(p Port, in inputValues) (err error) {
	in.dropSigns()
	for _, reading := range p.AllReadings() {
		if c.Codes, err = reading.appendCodes(c.Codes, &in, &c.Saturated); err != nil {
			return err
		}
		reading.noteSigns(&in, &c.Saturated)
	}
	return nil
}

// Dequantize turns the codes of all outputs, port after port, into tensors.
func (c *Card) Dequantize(codes []byte) []Tensor {
	tensors := make([]Tensor, len(c.Outputs))
	var own []byte
	for i, p := range c.Outputs {
		if !p.Joined {
			n := cmp.Or(p.Codes, p.Width())
			own, codes = codes[:n], codes[n:]
		}
		tensors[i] = p.tensor(own)
	}
	return tensors
}
