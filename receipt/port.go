package receipt

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"unicode/utf8"
)

// A Port is one of a model's inputs or outputs.
//
// What is proved of a value is its codes, which are bytes. Unless the port says otherwise there is
// one: a UINT8 or BOOL as it is, an INT8 plus 128, and an FP32 quantized.
type Port struct {
	Name     string `json:"name"`
	Datatype string `json:"datatype"`
	Shape    []int  `json:"shape"`
	// Lengths are the classes of length of an input whose Shape has the Varying axis. The last is the greatest length. The
	// fields below, and the Width, are then those of one position along that axis.
	Lengths []int `json:"lengths,omitempty"`
	// Columns name an input's values, so that a table's can be matched to them. They decide no code.
	Columns []string `json:"columns,omitempty"`
	// Reasons name an output's values, each of which is a share of the raw score. They decide no code.
	Reasons []string `json:"reasons,omitempty"`
	// Vocabulary turns the strings of a BYTES port into numbers: their places in it. An input's vocabulary is
	// sorted, and a string that is not in it gets the number len(Vocabulary).
	Vocabulary []string `json:"vocabulary,omitempty"`
	// An FP32 code stands for (code - Zero)·Scale, unless there are Values: one
	// table for all of an output's channels, or one for each.
	Scale  float32        `json:"scale,omitempty"`
	Zero   uint8          `json:"zero,omitempty"`
	Values [][256]float32 `json:"tables,omitempty"`
	// Readings replace that rule for an input: its codes are theirs, one after another.
	Readings []Reading `json:"readings,omitempty"`
	// A Joined input has no codes. Its values go before those of the next input, whose readings take from both.
	Joined bool `json:"joined,omitempty"`
	// Stages replace the rule for an output: its values are what they make of so many Codes. A
	// Joined output has none of its own, and takes those of the output before it.
	Codes  int     `json:"codes,omitempty"`
	Stages []Stage `json:"stages,omitempty"`
	// With a Flag, one more code follows the last output's. Unless it is 0, an activation has saturated.
	Flag bool `json:"flag,omitempty"`
}

// Width counts the port's values.
func (p Port) Width() int {
	n := 1
	for _, d := range p.Shape {
		n *= max(d, 1)
	}
	return n
}

// Width counts the codes of some ports: all of a model's inputs, or all of its outputs. If some vary, that is at the greatest length.
func Width(ports []Port) int { return WidthAt(ports, longest(ports)) }

// widths counts the codes of the ports that don't vary, and those of each position, which is 0 if there are no others.
func widths(ports []Port) (fixed, each int) {
	values := 0
	for _, p := range ports {
		n := &fixed
		if p.Varies() {
			n, each = &each, max(each, 1)
		}
		values += p.Width()
		if p.Flag {
			*n++
		}
		if p.Joined {
			continue
		}
		if len(p.Readings) == 0 {
			*n += cmp.Or(p.Codes, p.Width())
		}
		for _, r := range p.Readings {
			codes, _, _ := r.check(values)
			*n += codes
		}
		values = 0
	}
	return fixed, each
}

// CheckPorts returns an error unless a card may have these inputs and outputs.
func CheckPorts(inputs, outputs []Port) error {
	if err := errors.Join(checkPorts(inputs, false), checkPorts(outputs, true)); err != nil {
		return err
	}
	return cmp.Or(checkVarying(inputs, outputs), checkColumns(inputs), checkReasons(inputs, outputs))
}

func checkPorts(ports []Port, outputs bool) error {
	if len(ports) == 0 {
		return errors.New("a model needs an input and an output")
	}
	sum := portSum{mostCodes: MaxInputCodes}
	if outputs {
		sum.mostCodes = MaxWidth
	}
	for i, p := range ports {
		if p.Flag {
			if !outputs || i < len(ports)-1 {
				return fmt.Errorf("%.80q: only the last output has a flag", p.Name)
			}
			sum.codes++
		}
		width := 1
		for _, d := range p.Shape {
			if d == Varying && p.Varies() {
				continue
			}
			if d < 1 || d > (MaxWidth-sum.values)/width {
				return fmt.Errorf("%.80q: a shape must be positive, with at most %d values in all", p.Name, MaxWidth)
			}
			width *= d
		}
		sum.values += width
		add := sum.addInput
		if outputs {
			add = sum.addOutput
		}
		if err := cmp.Or(p.check(outputs), add(p)); err != nil {
			return fmt.Errorf("%.80q: %w", p.Name, err)
		}
	}
	if !outputs && ports[len(ports)-1].Joined {
		return errors.New("the last input is joined to nothing")
	}
	return nil
}

// A portSum adds up some ports, and holds them to the format's limits.
type portSum struct {
	values, codes, work int
	mostCodes           int
	text                int // the most bytes that the outputs' strings could come to
	shared              int // the values of the joined inputs just before, or the codes of the output before
}

func (s *portSum) add(codes, work int) error {
	s.codes, s.work = s.codes+codes, s.work+work
	if s.codes > s.mostCodes || s.work > maxStageValues {
		return fmt.Errorf("more than %d codes in all, or stages that compute more than %d values", s.mostCodes, maxStageValues)
	}
	return nil
}

func (s *portSum) addInput(p Port) error {
	values := s.shared + p.Width()
	switch {
	case p.Joined:
		s.shared = values
		return nil
	case len(p.Readings) == 0 && s.shared > 0:
		return errors.New("an input that is joined to others needs readings")
	case len(p.Readings) == 0:
		return s.add(values, 0)
	}
	s.shared = 0
	for _, r := range p.Readings {
		codes, work, err := r.check(values)
		if err = cmp.Or(err, s.add(codes, work)); err != nil {
			return err
		}
	}
	return nil
}

func (s *portSum) addOutput(p Port) error {
	longest := 0
	for _, text := range p.Vocabulary {
		longest = max(longest, len(text))
	}
	if longest > (MaxCardSize-s.text)/p.Width() {
		return fmt.Errorf("the outputs' strings could come to more than %d bytes", MaxCardSize)
	}
	s.text += longest * p.Width()
	if p.Codes == 0 && len(p.Stages) == 0 && !p.Joined {
		s.shared = p.Width()
		return s.add(p.Width(), 0)
	}
	if !p.Joined {
		s.shared = p.Codes
	}
	if s.shared < 1 || s.shared > MaxWidth || p.Joined && p.Codes != 0 {
		return fmt.Errorf("stages of %d codes", p.Codes)
	}
	width, work, err := checkStages(p.Stages, s.shared)
	if err != nil || width != p.Width() {
		return cmp.Or(err, errors.New("its stages don't give its shape"))
	}
	return s.add(p.Codes, work)
}

func (p Port) check(output bool) error {
	read, staged := len(p.Readings) > 0, p.Codes != 0 || len(p.Stages) > 0
	switch {
	case !slices.Contains([]string{"FP32", "INT8", "UINT8", "INT64", "INT32", "FP64", "BOOL", "BYTES"}, p.Datatype):
		return fmt.Errorf("unknown datatype %.20q", p.Datatype)
	case read && (output || p.Joined) || (staged || len(p.Values) > 0) && !output:
		return errors.New("only an input has readings, unless it is joined, and only an output has stages or tables")
	case output && hasColumns(p):
		return errors.New("only an input has columns")
	case len(p.Vocabulary) > 0 && p.Datatype != "BYTES" || !output && !slices.IsSorted(p.Vocabulary):
		return errors.New("only a BYTES port has a vocabulary, and an input's must ascend")
	case slices.ContainsFunc(p.Vocabulary, func(s string) bool { return !utf8.ValidString(s) }):
		return errors.New("its vocabulary is not UTF-8")
	case read || staged || p.Joined:
	case slices.Contains([]string{"INT64", "INT32", "FP64", "BYTES"}, p.Datatype):
		return fmt.Errorf("a port of %s needs readings or stages", p.Datatype)
	case len(p.Values) > 1 && len(p.Values) != p.Width():
		return fmt.Errorf("%d tables for %d values", len(p.Values), p.Width())
	case p.Datatype == "FP32" && len(p.Values) == 0 && !goodScale(p.Scale):
		return fmt.Errorf("bad scale %v", p.Scale)
	}
	return nil
}

func goodScale(s float32) bool { return s > 0 && s <= math.MaxFloat32/256 }

// offset is added to an integer port's value to give its code.
func (p Port) offset() float64 {
	if p.Datatype == "INT8" {
		return 128
	}
	return 0
}
