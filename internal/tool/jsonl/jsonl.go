// Package jsonl reads the JSON objects that follow each other in a file, such as one a line, on all cores.
//
// It promises to pass them on in order, and to skip nothing but white space. It may import parallel.
package jsonl

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
)

const pageBytes = 4 << 20

// Read yields what parse makes of each object, with the line on which that begins. parse must not keep the text.
func Read[T any](file io.Reader, parse func(text []byte) (T, error), yield func(line int, value T) error) error {
	var data []byte
	for line, more := 1, true; more; {
		buffer := bytes.NewBuffer(data)
		_, err := io.CopyN(buffer, file, int64(max(pageBytes, len(data))))
		if more = err != io.EOF; more && err != nil {
			return err
		}
		texts, end := cutObjects(buffer.Bytes())
		rest := buffer.Bytes()[end:]
		if len(bytes.TrimSpace(rest)) > 0 && (!more || end == 0 && !mayGoOn(rest)) {
			texts = append(texts, rest) // for parse to refuse
		}
		values, errs := make([]T, len(texts)), make([]error, len(texts))
		parallel.For(len(texts), func(i int) { values[i], errs[i] = parse(texts[i]) })
		for i, text := range texts {
			line += bytes.Count(text, []byte("\n"))
			text = bytes.TrimLeft(text, " \t\r\n")
			first := line - bytes.Count(text, []byte("\n"))
			if errs[i] != nil && text[0] == '[' {
				errs[i] = errors.New("it begins a JSON array: give one object a line, as jq -c '.[]' writes them")
			}
			if errs[i] != nil {
				return fmt.Errorf("line %d: %w", first, errs[i])
			}
			if err := yield(first, values[i]); err != nil {
				return err
			}
		}
		data = append(buffer.Bytes()[:0], rest...)
	}
	return nil
}

// mayGoOn reports whether some text is the start of a value. Otherwise one brace too few would have the whole file read into memory.
func mayGoOn(text []byte) bool {
	return json.NewDecoder(bytes.NewReader(text)).Decode(new(json.RawMessage)) == io.ErrUnexpectedEOF
}

// cutObjects cuts after each brace that closes an outermost object. Package json would check each byte, on one core.
func cutObjects(data []byte) (texts [][]byte, end int) {
	depth, quoted := 0, false
	for i := 0; i < len(data); i++ {
		switch c := data[i]; {
		case c == '"':
			quoted = !quoted
		case c < '\\':
		case c == '\\':
			i++
		case quoted:
		case c == '{':
			depth++
		case c == '}':
			if depth = max(0, depth-1); depth == 0 {
				texts, end = append(texts, data[end:i+1]), i+1
			}
		}
	}
	return texts, end
}
