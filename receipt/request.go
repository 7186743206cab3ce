package receipt

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// A Tensor is one of the Open Inference Protocol, with flat data.
type Tensor struct {
	Name     string    `json:"name"`
	Shape    []int     `json:"shape"`
	Datatype string    `json:"datatype"`
	Data     []float64 `json:"data"`
}

// A Request is an inference request of the Open Inference Protocol, for one claim.
type Request struct {
	ID     string // empty if the request names none
	Model  string
	Inputs []Tensor
	// Salt keeps someone who can guess the input from confirming it by its
	// commitment. It is optional.
	Salt []byte
}

// MaxSalt is the length of the longest salt.
const MaxSalt = 1024

type requestJSON[T any] struct {
	ID         string `json:"id,omitempty"`
	Model      string `json:"model,omitempty"`
	Inputs     []T    `json:"inputs"`
	Parameters struct {
		Salt string `json:"salt,omitempty"`
	} `json:"parameters,omitzero"`
}

// MarshalJSON writes a request file.
func (r *Request) MarshalJSON() ([]byte, error) {
	j := requestJSON[Tensor]{ID: r.ID, Model: r.Model, Inputs: r.Inputs}
	j.Parameters.Salt = hex.EncodeToString(r.Salt)
	return json.Marshal(j)
}

// ParseRequest reads a request file. Its errors say which field is wrong, and why.
func ParseRequest(b []byte) (*Request, error) {
	var j requestJSON[struct {
		Tensor
		Data json.RawMessage `json:"data"`
	}]
	if err := json.Unmarshal(b, &j); err != nil {
		return nil, explain(b, err)
	}
	if err := checkFieldsOnce(b); err != nil {
		return nil, err
	}
	r := &Request{ID: j.ID, Model: j.Model}
	var err error
	if r.ID != "" {
		if err = CheckID(r.ID); err != nil {
			return nil, err
		}
	}
	if r.Salt, err = hex.DecodeString(j.Parameters.Salt); err != nil || len(r.Salt) > MaxSalt {
		return nil, fmt.Errorf("parameters.salt: must be at most %d bytes, in hex", MaxSalt)
	}
	if len(j.Inputs) == 0 {
		return nil, errors.New("inputs: there are none")
	}
	for _, t := range j.Inputs {
		if t.Tensor.Data, err = parseData(t.Data); err != nil {
			return nil, fmt.Errorf("input %.80q: %w", t.Name, err)
		}
		r.Inputs = append(r.Inputs, t.Tensor)
	}
	return r, nil
}

var requestFields = []string{"id", "model", "inputs", "parameters", "salt", "name", "shape", "datatype", "data"}

// checkFieldsOnce takes valid JSON. Package json ignores a field's case and lets a
// later one replace an earlier, so a file with "data" and "DATA" would show one claim
// to whoever reads it, and match the receipt of another.
func checkFieldsOnce(b []byte) error {
	var seen []uint // a set of requestFields for each open object
	var last []byte // string, with its quotes
	for i := 0; i < len(b); i++ {
		switch b[i] {
		case '{':
			seen = append(seen, 0)
		case '}':
			seen = seen[:len(seen)-1]
		case '"':
			start := i
			for i++; b[i] != '"'; i++ {
				if b[i] == '\\' {
					i++
				}
			}
			last = b[start : i+1]
		case ':':
			var key string
			if err := json.Unmarshal(last, &key); err != nil {
				return err
			}
			if f := slices.IndexFunc(requestFields, func(name string) bool { return strings.EqualFold(name, key) }); f >= 0 {
				if seen[len(seen)-1]>>f&1 != 0 {
					return fmt.Errorf("%s: is given twice", requestFields[f])
				}
				seen[len(seen)-1] |= 1 << f
			}
		}
	}
	return nil
}

// explain puts an error of package json in the user's terms.
func explain(b []byte, err error) error {
	if e, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		if e.Field == "" {
			return errors.New("a request must be a JSON object")
		}
		return fmt.Errorf("%s: a JSON %.40s does not belong here", bytes.ReplaceAll([]byte(e.Field), []byte("Tensor."), nil), e.Value)
	}
	if e, ok := errors.AsType[*json.SyntaxError](err); ok && e.Offset > 0 {
		if rest := b[e.Offset-1:]; bytes.HasPrefix(rest, []byte("NaN")) || bytes.HasPrefix(rest, []byte("Inf")) {
			return fmt.Errorf("data: NaN or Infinity at byte %d: every value must be finite", e.Offset)
		}
	}
	return fmt.Errorf("not valid JSON: %w", err)
}

// parseData reads valid JSON as a flat array of numbers. Package json would take
// null for zero.
func parseData(raw []byte) ([]float64, error) {
	if len(raw) == 0 || raw[0] != '[' {
		return nil, errors.New("data must be an array of numbers")
	}
	if raw = bytes.TrimSpace(raw[1 : len(raw)-1]); len(raw) == 0 {
		return nil, nil
	}
	data := make([]float64, 0, bytes.Count(raw, []byte{','})+1)
	for item := range bytes.SplitSeq(raw, []byte{','}) {
		item = bytes.TrimSpace(item)
		v, err := strconv.ParseFloat(string(item), 64)
		if err != nil {
			return nil, fmt.Errorf("data[%d]: %.30q is not a finite number (data must be flat)", len(data), item)
		}
		data = append(data, v)
	}
	return data, nil
}

var idPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._:-]*$`)

// CheckID says whether a request may have this ID.
func CheckID(id string) error {
	if len(id) > 128 || !idPattern.MatchString(id) {
		return errors.New("id: must be 1 to 128 characters of A-Z a-z 0-9 . _ : -, the first a letter or digit")
	}
	return nil
}

// CheckTenant says whether a receipt may name this tenant. No circuit sees the name,
// so only this keeps out characters that don't show, or that reorder others.
func CheckTenant(name string) error {
	hidden := func(r rune) bool { return !strconv.IsPrint(r) }
	if name == "" || len(name) > 128 || !utf8.ValidString(name) || strings.ContainsFunc(name, hidden) || name != strings.TrimSpace(name) {
		return errors.New("tenant: must be 1 to 128 bytes of printable text, with no space at either end")
	}
	return nil
}
