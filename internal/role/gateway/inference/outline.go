package inference

// This file reads what an infer call asks for, and passes over its values. That is enough to refuse it.

import (
	"bytes"
	"encoding/json"
	"strconv"

	"github.com/sliceproof/sliceproof/internal/role/gateway/core"
	"github.com/sliceproof/sliceproof/internal/role/gateway/inference/pb"
)

// maxOutline bounds the JSON that is left of a body without its numbers. A longer one is parsed as usual.
const maxOutline = 16 << 10

// outlineInference agrees with parseInference on the ID and the rows of any body that that accepts.
func outlineInference(name string, body []byte, jsonLength string) (_ core.Outline, ok bool) {
	if n, err := strconv.Atoi(jsonLength); err == nil && n >= 0 && n <= len(body) {
		body = body[:n]
	}
	var in struct {
		ID         string
		Inputs     []struct{ Shape [1]int }
		Parameters struct {
			Class string `json:"service_class"`
		}
	}
	if json.Unmarshal(withoutNumbers(body), &in) != nil || len(in.Inputs) == 0 {
		return core.Outline{}, false
	}
	return core.Outline{Model: name, Class: in.Parameters.Class, ID: in.ID, Rows: in.Inputs[0].Shape[0]}, true
}

// withoutNumbers empties each list that is called "data" and has no string or object. It returns nil if too much is left.
func withoutNumbers(text []byte) (rest []byte) {
	kept := 0
	for i := 0; i < len(text); i++ {
		if len(rest)+i-kept > maxOutline {
			return nil
		}
		if text[i] != '"' {
			continue
		}
		if !bytes.HasPrefix(text[i:], []byte(`"data"`)) {
			for i++; i < len(text) && text[i] != '"'; i++ {
				if text[i] == '\\' {
					i++
				}
			}
			continue
		}
		i += len(`"data"`)
		plain, _, _ := bytes.Cut(text[i:], []byte(`"`))
		plain, _, _ = bytes.Cut(plain, []byte("}"))
		first, last := bytes.IndexByte(plain, '['), bytes.LastIndexByte(plain, ']')
		if 0 <= first && first < last && bytes.Count(plain, []byte("[")) == bytes.Count(plain, []byte("]")) {
			rest = append(rest, text[kept:i+first+1]...)
			i += last
			kept = i
		}
		i--
	}
	if len(rest)+len(text)-kept > maxOutline {
		return nil
	}
	return append(rest, text[kept:]...)
}

func outlineMessage(body []byte) (_ core.Outline, ok bool) {
	var m pb.ModelInferRequest
	if unmarshal(body, &m) != nil || len(m.Inputs) == 0 {
		return core.Outline{}, false
	}
	o := core.Outline{Model: m.ModelName, Class: m.Parameters["service_class"].GetStringParam(), ID: m.Id}
	if shape := m.Inputs[0].Shape; len(shape) > 0 {
		o.Rows = int(shape[0])
	}
	return o, true
}
