package strictjson

import (
	"bytes"
	"strconv"
)

// Arrays are the arrays of numbers that Lift took out of some JSON.
type Arrays [][]float64

// A stub holds a string that begins with an escape. Lift leaves alone any text that has an escape, so a caller
// can't forge a stub. It is an array, so that package json's limit on depth refuses the same texts.
const stubPrefix, stubSuffix = `["\/`, `"]`

// Lift reads the flat arrays of finite numbers that are values of the key, and returns b with a stub in place of
// each. They are nearly all of a request, and package json takes six times as long over them. The rest is valid
// JSON if and only if b is.
func Lift(b []byte, key string) (rest []byte, arrays Arrays) {
	if bytes.IndexByte(b, '\\') >= 0 {
		return b, nil
	}
	copied := 0
	// With no escapes, quotes open and close strings in turn.
	for at := 0; ; {
		_, inside, _ := bytes.Cut(b[at:], []byte{'"'})
		text, after, closed := bytes.Cut(inside, []byte{'"'})
		if !closed {
			return append(rest, b[copied:]...), arrays
		}
		at = len(b) - len(after)
		colon := skipSpace(b, at)
		if string(text) != key || byteAt(b, colon) != ':' {
			continue
		}
		if values, end := numbers(b, skipSpace(b, colon+1)); values != nil {
			rest = append(append(rest, b[copied:colon+1]...), stubPrefix...)
			rest = append(strconv.AppendInt(rest, int64(len(arrays)), 10), stubSuffix...)
			arrays, copied, at = append(arrays, values), end, end
		}
	}
}

// Get returns the array for which a JSON value is the stub, or nil.
func (a Arrays) Get(value []byte) []float64 {
	digits, isStub := bytes.CutPrefix(value, []byte(stubPrefix))
	if !isStub || len(a) == 0 {
		return nil
	}
	i, _ := strconv.Atoi(string(digits[:len(digits)-len(stubSuffix)]))
	return a[i]
}

// numbers reads an array of one or more numbers at b[i], or returns nil.
func numbers(b []byte, i int) (values []float64, end int) {
	if byteAt(b, i) != '[' || byteAt(b, skipSpace(b, i+1)) == '[' {
		return nil, 0
	}
	// Count commas only up to the next key. Counting to the end would take quadratic time on a body with many
	// keys.
	text, _, _ := bytes.Cut(b[i:], []byte{'"'})
	values = make([]float64, 0, bytes.Count(text, []byte{','})+1)
	for {
		v, end, ok := number(b, skipSpace(b, i+1))
		if !ok {
			return nil, 0
		}
		values = append(values, v)
		if i = skipSpace(b, end); byteAt(b, i) == ']' {
			return values, i + 1
		} else if byteAt(b, i) != ',' {
			return nil, 0
		}
	}
}

func skipSpace(b []byte, i int) int {
	for i < len(b) && (b[i] == ' ' || b[i] == '\n' || b[i] == '\r' || b[i] == '\t') {
		i++
	}
	return i
}

func byteAt(b []byte, i int) byte {
	if i < len(b) {
		return b[i]
	}
	return 0
}
