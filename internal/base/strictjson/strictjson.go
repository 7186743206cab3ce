// Package strictjson reads a request's JSON. It promises that what it accepts has one meaning.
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
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// Unmarshal is json.Unmarshal of a request, with errors worded for whoever wrote b.
//
// It refuses a field that is unknown, given twice or in another case, or that asks for what is not offered,
// since its sender would count on it. It also refuses a string that is not valid Unicode.
func Unmarshal(b []byte, v any) error { return unmarshal(b, v, scan{fields: requestFields}) }

// UnmarshalClaim is Unmarshal for a verifier. It checks only the fields of the claim, and passes over the others unless one is a salt.
func UnmarshalClaim(b []byte, v any) error {
	return unmarshal(b, v, scan{fields: claimFields, passOthers: true})
}

// A scan holds valid JSON to some fields.
type scan struct {
	fields     []field
	passOthers bool
}

func unmarshal(b []byte, v any, s scan) error {
	if err := json.Unmarshal(b, v); err != nil {
		return explain(b, err)
	}
	if !utf8.Valid(b) {
		return errors.New("not valid JSON: it is not UTF-8")
	}
	return s.check(b)
}

// An object is one that the scan is inside.
type object struct {
	prefix string // of its fields' paths
	latest string // the path of its latest key, or unknown
	seen   uint64 // a set of fields
}

// unknown is the path of whatever is not a field, so that paths stay short.
const unknown = "?"

func (s scan) check(b []byte) error {
	var open []object
	var last []byte // the latest string, with its quotes
	for i := 0; i < len(b); i++ {
		var err error
		switch b[i] {
		case '{':
			var o object
			if len(open) > 0 {
				o.prefix = open[len(open)-1].latest + "."
			}
			open = append(open, o)
		case '}':
			open = open[:len(open)-1]
		case '"':
			start := i
			i, err = endOfString(b, start)
			last = b[start : i+1]
		case ':':
			err = s.addKey(&open[len(open)-1], last, b[i+1:])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s scan) addKey(o *object, quoted, rest []byte) error {
	key := string(quoted[1 : len(quoted)-1])
	if strings.Contains(key, `\`) {
		var unescaped string
		if err := json.Unmarshal(quoted, &unescaped); err != nil {
			return err
		}
		key = unescaped
	}
	path := o.prefix + key
	f := slices.IndexFunc(s.fields, func(f field) bool { return strings.EqualFold(f.path, path) })
	switch {
	case f < 0 || strings.Contains(key, "."):
		o.latest = unknown
		if strings.EqualFold(key, "salt") || strings.EqualFold(key, "parameters.salt") {
			return errors.New(`salt: belongs in the request's own "parameters"`)
		}
		if !s.passOthers {
			return errUnknown(o.prefix, key)
		}
	case o.seen>>f&1 != 0:
		return fmt.Errorf("%s: is given twice", s.fields[f].path)
	case path != s.fields[f].path:
		return fmt.Errorf("%s: is misspelled as %+q", s.fields[f].path, key)
	case !s.passOthers && s.fields[f].why == "" && rest[skipSpace(rest, 0)] == 'n': // which package json would take for no salt, or no ID
		return fmt.Errorf("%s: must not be null; leave it out if there is none", path)
	default:
		o.latest = path
		o.seen |= 1 << f
		return s.fields[f].checkValue(rest)
	}
	return nil
}

// endOfString finds the quote that closes the string at b[start]. Package json would read
// every lone surrogate as U+FFFD, and so take different strings for the same.
func endOfString(b []byte, start int) (int, error) {
	i := start + 1
	for b[i] != '"' {
		switch first := escaped(b[i:]); {
		case utf16.IsSurrogate(first):
			if utf16.DecodeRune(first, escaped(b[i+6:])) == utf8.RuneError {
				return i, fmt.Errorf("not valid JSON: a lone surrogate at byte %d", i+1)
			}
			i += 12
		case b[i] == '\\':
			i += 2
		default:
			i++
		}
	}
	return i, nil
}

// escaped returns the code unit of the \u escape that begins b, or 0 if none does.
func escaped(b []byte) rune {
	if b[0] != '\\' || b[1] != 'u' {
		return 0
	}
	unit, _ := strconv.ParseUint(string(b[2:6]), 16, 16)
	return rune(unit)
}

// explain puts an error of package json in the user's terms.
func explain(b []byte, err error) error {
	if e, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		if e.Field == "" {
			return errors.New("a request must be a JSON object")
		}
		names := slices.DeleteFunc(strings.Split(e.Field, "."), func(s string) bool { return strings.Trim(s, "0123456789") == "" })
		return fmt.Errorf("%s: a JSON %.40s does not belong here", strings.Join(names, "."), e.Value)
	}
	if e, ok := errors.AsType[*json.SyntaxError](err); ok && e.Offset > 0 {
		if rest := b[e.Offset-1:]; bytes.HasPrefix(rest, []byte("NaN")) || bytes.HasPrefix(rest, []byte("Inf")) {
			return fmt.Errorf("data: NaN or Infinity at byte %d: a number must be finite, and a missing one is null", e.Offset)
		}
	}
	return fmt.Errorf("not valid JSON: %w", err)
}
