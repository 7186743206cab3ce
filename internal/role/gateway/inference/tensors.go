package inference

// This file is the Open Inference Protocol's bodies, with the binary tensor
// extension: JSON, followed by the little-endian values of each tensor that gives
// a binary_data_size in place of its data.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"

	"github.com/sliceproof/sliceproof/internal/base/strictjson"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/core"
	"github.com/sliceproof/sliceproof/receipt"
)

// HeaderLength gives the length of the JSON in a body that has binary tensors.
const HeaderLength = "Inference-Header-Content-Length"

type wireTensor struct {
	Name       string          `json:"name"`
	Shape      []int           `json:"shape"`
	Datatype   string          `json:"datatype"`
	Parameters wireParameters  `json:"parameters,omitzero"`
	Data       json.RawMessage `json:"data,omitempty"`
}

type wireParameters struct {
	Salt             string          `json:"salt,omitempty"`
	Commitments      json.RawMessage `json:"commitments,omitempty"`
	ServiceClass     json.RawMessage `json:"service_class,omitempty"`
	LeastLength      json.RawMessage `json:"least_length,omitempty"`
	BinaryDataSize   *int            `json:"binary_data_size,omitempty"`
	BinaryData       *bool           `json:"binary_data,omitempty"`
	BinaryDataOutput bool            `json:"binary_data_output,omitempty"`
}

// An inference is the JSON of an infer call.
type inference struct {
	ID          string          `json:"id,omitempty"`
	Model       string          `json:"model,omitempty"`
	ModelName   string          `json:"model_name,omitempty"`
	Commitments json.RawMessage `json:"commitments,omitempty"`
	Inputs      []wireTensor    `json:"inputs"`
	Outputs     []wireTensor    `json:"outputs,omitempty"`
	Parameters  wireParameters  `json:"parameters,omitzero"`
}

// parseInference splits the body into a request file's fields and has package receipt read those,
// so that both APIs have one idea of a valid request. It also returns what was asked of the answer.
func parseInference(body []byte, jsonLength string) (*receipt.Request, *inference, error) {
	var tail []byte
	if jsonLength != "" {
		n, err := strconv.Atoi(jsonLength)
		switch {
		case err == nil && n >= 0 && n <= len(body) && json.Valid(body[:n]):
			body, tail = body[:n], body[n:]
		case json.Valid(body):
			// tritonclient writes the header into its caller's dictionary, where it
			// stays for a later call that has no binary tensors.
		default:
			return nil, nil, fmt.Errorf("%s: must be the length of the JSON that begins the body", HeaderLength)
		}
	}
	if err := call.CheckObjects(body); err != nil {
		return nil, nil, err
	}
	rest, lifted := strictjson.Lift(body, "data")
	request, in, err := parseLifted(rest, lifted, tail)
	if err != nil && lifted != nil {
		return parseLifted(body, nil, tail) // so that the error speaks of the body as it is
	}
	return request, in, err
}

func parseLifted(text []byte, lifted strictjson.Arrays, tail []byte) (*receipt.Request, *inference, error) {
	var in inference
	if err := strictjson.Unmarshal(text, &in); err != nil {
		return nil, nil, err
	}
	fields := receipt.RequestFields{
		ID: in.ID, Model: in.Model, ModelName: in.ModelName, Commitments: in.Commitments,
		Salt: in.Parameters.Salt, JoinedCommitments: in.Parameters.Commitments, ServiceClass: in.Parameters.ServiceClass,
		LeastLength: in.Parameters.LeastLength,
	}
	binary, valid := map[int][]byte{}, true // by input
	for i, t := range in.Inputs {
		if size := t.Parameters.BinaryDataSize; size != nil {
			if t.Data != nil || *size < 0 || *size > len(tail) {
				return nil, nil, fmt.Errorf("inputs[%d].parameters.binary_data_size: must replace data, and be within the body", i)
			}
			t.Data, binary[i], tail = json.RawMessage("[]"), tail[:*size], tail[*size:]
		} else if bytes.Count(t.Data, []byte("[")) > 1 {
			var even bool
			if t.Data, even = flatten(t.Data, t.Shape); !even {
				return nil, nil, fmt.Errorf("inputs[%d].data: must be flat, or nested as its shape is", i)
			}
			valid = valid && json.Valid(t.Data) // an empty inner list leaves a stray comma
		} else if t.Data != nil {
			var compact bytes.Buffer
			json.Compact(&compact, t.Data) // it has been parsed already
			t.Data = compact.Bytes()
		}
		fields.Inputs = append(fields.Inputs, receipt.InputFields{
			Name: t.Name, Shape: t.Shape, Datatype: t.Datatype, Data: t.Data, Numbers: lifted.Get(t.Data),
		})
	}
	if len(tail) > 0 {
		return nil, nil, fmt.Errorf("body: %d bytes follow the last binary tensor", len(tail))
	}
	if !valid {
		return nil, nil, fmt.Errorf("inputs: data must be flat or nested evenly")
	}
	request, err := fields.Request()
	if err != nil {
		return nil, nil, err
	}
	for _, i := range slices.Sorted(maps.Keys(binary)) {
		if err := decodeBinary(&request.Inputs[i], binary[i]); err != nil {
			return nil, nil, fmt.Errorf("inputs[%d]: %w", i, err)
		}
	}
	// The rest is not to be held through the wait.
	return request, &inference{Outputs: in.Outputs, Parameters: wireParameters{BinaryDataOutput: in.Parameters.BinaryDataOutput}}, nil
}

// size estimates the memory that a parsed inference takes.
func (in *inference) size() int {
	size := 128 * cap(in.Outputs)
	for _, t := range in.Outputs {
		size += len(t.Name)
	}
	return size
}

// flatten drops the white space and the inner brackets of nested data, which the protocol allows. It reports whether each inner list is
// one whole block of the shape, such as a row. Otherwise a value could end up in another row than it was written in.
func flatten(data []byte, shape []int) (_ []byte, even bool) {
	blocks, size := map[int]bool{1: true}, 1
	for _, n := range slices.Backward(shape) {
		size *= n
		blocks[size] = true
	}
	flat, quoted := append(make([]byte, 0, len(data)), '['), false
	var firsts []int // the index of the first value of each list that is open
	for i, index := 0, 0; i < len(data); i++ {
		switch c := data[i]; {
		case c == '\\':
			flat = append(flat, c, data[i+1])
			i++
		case !quoted && c <= ' ':
		case quoted || c != '[' && c != ']':
			if !quoted && c == ',' {
				index++
			}
			flat, quoted = append(flat, c), quoted != (c == '"')
		case c == '[':
			firsts = append(firsts, index)
		default:
			first := firsts[len(firsts)-1]
			firsts = firsts[:len(firsts)-1]
			if n := index + 1 - first; len(firsts) > 0 && (!blocks[n] || first%n != 0) {
				return nil, false
			}
		}
	}
	return append(flat, ']'), true
}

// answer sends the outputs that were asked for, or all if none were named.
func (in *inference) answer(c *call.Call, id string, rows []*core.Request) error {
	joined, err := in.chooseOutputs(rows)
	if err != nil {
		return err
	}
	outputs, parts := []any{}, [][]byte{nil}
	for _, t := range joined {
		asked := in.indexOf(t)
		asBinary := in.Parameters.BinaryDataOutput
		if asked >= 0 && in.Outputs[asked].Parameters.BinaryData != nil {
			asBinary = *in.Outputs[asked].Parameters.BinaryData
		}
		if asBinary {
			data := encodeBinary(t)
			parts = append(parts, data)
			outputs = append(outputs, wireTensor{
				Name: t.Name, Shape: t.Shape, Datatype: t.Datatype, Parameters: wireParameters{BinaryDataSize: new(len(data))},
			})
		} else {
			outputs = append(outputs, t)
		}
	}
	first := rows[0].Status.Header
	answer := map[string]any{"id": id, "model_name": first.ModelName, "outputs": outputs, "parameters": describeRows(rows)}
	if version := commonVersion(rows); version != "" {
		answer["model_version"] = version
	}
	parts[0] = call.Encode(answer)
	contentType := "application/json"
	if len(parts) > 1 {
		contentType = "application/octet-stream"
		c.W.Header().Set(HeaderLength, strconv.Itoa(len(parts[0])))
	}
	if err = c.Send(http.StatusOK, contentType, parts...); err != nil {
		c.W.Header().Del(HeaderLength)
	}
	return err
}
