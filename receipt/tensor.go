package receipt

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"unicode/utf8"
)

// A Tensor is one of the Open Inference Protocol, with flat data.
type Tensor struct {
	Name     string
	Shape    []int
	Datatype string
	// Data holds the values of every type but BYTES. A BOOL is 0 or 1. A float that is missing, or a
	// result that is not a number, is NaN, which is null in JSON.
	Data []float64
	// Text holds the values of a BYTES tensor, which must be UTF-8.
	Text []string
}

// Len counts the tensor's values.
func (t Tensor) Len() int { return len(t.Data) + len(t.Text) }

func isFloat(datatype string) bool { return datatype == "FP32" || datatype == "FP64" }

type tensorJSON[Data any] struct {
	Name     string `json:"name"`
	Shape    []int  `json:"shape"`
	Datatype string `json:"datatype"`
	Data     Data   `json:"data"`
}

// MarshalJSON implements json.Marshaler.
func (t Tensor) MarshalJSON() ([]byte, error) {
	j, err := t.toJSON()
	if err != nil {
		return nil, err
	}
	return json.Marshal(j)
}

func (t Tensor) toJSON() (tensorJSON[any], error) {
	j := tensorJSON[any]{t.Name, t.Shape, t.Datatype, t.Data}
	switch {
	case t.Datatype == "BYTES":
		j.Data = t.Text
		for i, s := range t.Text {
			if !utf8.ValidString(s) { // which package json would silently replace
				return j, fmt.Errorf("input %.80q: data[%d] is not UTF-8", t.Name, i)
			}
		}
	case t.Datatype == "BOOL" || slices.ContainsFunc(t.Data, math.IsNaN):
		values := make([]any, len(t.Data))
		for i, v := range t.Data {
			if t.Datatype == "BOOL" && (v == 0 || v == 1) {
				values[i] = v == 1
			} else if !math.IsNaN(v) {
				values[i] = v
			}
		}
		j.Data = values
	}
	return j, nil
}

// UnmarshalJSON implements json.Unmarshaler. Use ParseRequest for a request, since it
// also refuses JSON that two programs could read differently.
func (t *Tensor) UnmarshalJSON(b []byte) error {
	var j tensorJSON[json.RawMessage]
	if err := json.Unmarshal(b, &j); err != nil {
		return err
	}
	*t = Tensor{Name: j.Name, Shape: j.Shape, Datatype: j.Datatype}
	return t.parseData(j.Data)
}

// parseData reads valid JSON as a flat array of values of the tensor's type. Package
// json would take null for zero, or for the empty string.
func (t *Tensor) parseData(raw []byte) error {
	if len(raw) == 0 || raw[0] != '[' {
		return errors.New("data must be an array")
	}
	if t.Datatype == "BYTES" {
		return t.parseText(raw)
	}
	raw = bytes.TrimSpace(raw[1 : len(raw)-1])
	if len(raw) == 0 {
		return nil
	}
	t.Data = make([]float64, 0, bytes.Count(raw, []byte{','})+1)
	for item := range bytes.SplitSeq(raw, []byte{','}) {
		v, err := parseValue(t.Datatype, string(bytes.TrimSpace(item)))
		if err != nil {
			return fmt.Errorf("data[%d]: %w", len(t.Data), err)
		}
		t.Data = append(t.Data, v)
	}
	return nil
}

func parseValue(datatype, text string) (float64, error) {
	switch {
	case text == "null" && isFloat(datatype):
		return math.NaN(), nil
	case text == "null":
		return 0, errors.New("only a float can be null")
	case text == "false" && datatype == "BOOL":
		return 0, nil
	case text == "true" && datatype == "BOOL":
		return 1, nil
	}
	v, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return 0, fmt.Errorf("%.30q is not a finite number (data must be flat)", text)
	}
	return v, nil
}

// parseText counts the strings first, since a list that grows takes many times its size.
func (t *Tensor) parseText(raw []byte) error {
	errNotText := errors.New("the data of a BYTES tensor must be a flat array of strings")
	count, quoted := 0, false
	for i := 1; i < len(raw)-1; i++ {
		switch c := raw[i]; {
		case c == '"':
			if quoted = !quoted; quoted {
				count++
			}
		case c == '\\':
			i++
		case quoted, c == ',', c <= ' ':
		case c == 'n':
			return fmt.Errorf("data[%d]: only a float can be null", count)
		default:
			return errNotText
		}
	}
	if count == 0 {
		return nil
	}
	t.Text = make([]string, 0, count)
	if json.Unmarshal(raw, &t.Text) != nil {
		return errNotText
	}
	return nil
}
