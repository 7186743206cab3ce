// Package strictjson reads a request's JSON so that it has one meaning.
//
// Package json ignores a field's case and lets a later one replace an earlier, so a
// file with "data" and "DATA" would show one claim to whoever reads it, and match the
// receipt of another. The package imports nothing of the project.
package strictjson

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Unmarshal is json.Unmarshal, but refuses an object that has one of the fields
// twice, and words its errors for whoever wrote b. There are at most 64 fields.
func Unmarshal(b []byte, v any, fields []string) error {
	if err := json.Unmarshal(b, v); err != nil {
		return explain(b, err)
	}
	return checkOnce(b, fields)
}

// checkOnce takes valid JSON.
func checkOnce(b []byte, fields []string) error {
	var seen []uint64 // a set of fields for each open object
	var last []byte   // string, with its quotes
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
			if f := slices.IndexFunc(fields, func(name string) bool { return strings.EqualFold(name, key) }); f >= 0 {
				if seen[len(seen)-1]>>f&1 != 0 {
					return fmt.Errorf("%s: is given twice", fields[f])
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
		// The path names an embedded struct too, which the JSON doesn't show.
		return fmt.Errorf("%s: a JSON %.40s does not belong here", strings.ReplaceAll(e.Field, "Tensor.", ""), e.Value)
	}
	if e, ok := errors.AsType[*json.SyntaxError](err); ok && e.Offset > 0 {
		if rest := b[e.Offset-1:]; bytes.HasPrefix(rest, []byte("NaN")) || bytes.HasPrefix(rest, []byte("Inf")) {
			return fmt.Errorf("data: NaN or Infinity at byte %d: every value must be finite", e.Offset)
		}
	}
	return fmt.Errorf("not valid JSON: %w", err)
}
