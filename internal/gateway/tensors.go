package gateway

// This file is the Open Inference Protocol's bodies, with the binary tensor
// extension: JSON, followed by the little-endian values of each tensor that gives
// a binary_data_size in place of its data.

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/strictjson"
	"github.com/sliceproof/sliceproof/receipt"
)

// headerLength gives the length of the JSON in a body that has binary tensors.
const headerLength = "Inference-Header-Content-Length"

type wireTensor struct {
	Name       string          `json:"name"`
	Shape      []int           `json:"shape"`
	Datatype   string          `json:"datatype"`
	Parameters wireParameters  `json:"parameters,omitzero"`
	Data       json.RawMessage `json:"data,omitempty"`
}

type wireParameters struct {
	Salt             *string `json:"salt,omitempty"`
	BinaryDataSize   *int    `json:"binary_data_size,omitempty"`
	BinaryData       *bool   `json:"binary_data,omitempty"`
	BinaryDataOutput bool    `json:"binary_data_output,omitempty"`
}

// An inference is the JSON of an infer call.
type inference struct {
	ID         string         `json:"id,omitempty"`
	Inputs     []wireTensor   `json:"inputs"`
	Outputs    []wireTensor   `json:"outputs,omitempty"`
	Parameters wireParameters `json:"parameters,omitzero"`
}

var inferenceFields = []string{
	"id", "inputs", "outputs", "parameters", "name", "shape", "datatype", "data",
	"salt", "binary_data_size", "binary_data", "binary_data_output",
}

// parseInference rewrites the body as a request file and parses that, so that
// both APIs have one idea of a valid request. It also returns what was asked of
// the answer.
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
			return nil, nil, fmt.Errorf("%s: must be the length of the JSON that begins the body", headerLength)
		}
	}
	if err := checkObjects(body); err != nil {
		return nil, nil, err
	}
	var in inference
	if err := strictjson.Unmarshal(body, &in, inferenceFields); err != nil {
		return nil, nil, err
	}
	file := inference{ID: in.ID, Parameters: wireParameters{Salt: in.Parameters.Salt}}
	for i, t := range in.Inputs {
		if size := t.Parameters.BinaryDataSize; size != nil {
			if t.Data != nil || *size < 0 || *size > len(tail) {
				return nil, nil, fmt.Errorf("inputs[%d].parameters.binary_data_size: must replace data, and be within the body", i)
			}
			values, err := decodeBinary(t.Datatype, tail[:*size])
			if err != nil {
				return nil, nil, fmt.Errorf("inputs[%d]: %w", i, err)
			}
			t.Data, tail = encode(values), tail[*size:]
		} else if bytes.Count(t.Data, []byte("[")) > 1 {
			t.Data = flatten(t.Data)
		}
		t.Parameters = wireParameters{}
		file.Inputs = append(file.Inputs, t)
	}
	if len(tail) > 0 {
		return nil, nil, fmt.Errorf("body: %d bytes follow the last binary tensor", len(tail))
	}
	flat, err := json.Marshal(file)
	if err != nil {
		return nil, nil, fmt.Errorf("inputs: data must be numbers, flat or nested evenly")
	}
	request, err := receipt.ParseRequest(flat)
	// The rest is not to be held through the wait.
	in.Inputs, in.Parameters.Salt = nil, nil
	for i, t := range in.Outputs {
		in.Outputs[i] = wireTensor{Name: t.Name, Parameters: wireParameters{BinaryData: t.Parameters.BinaryData}}
	}
	return request, &in, err
}

// size estimates the memory that a parsed inference takes.
func (in *inference) size() int {
	size := 128 * cap(in.Outputs)
	for _, t := range in.Outputs {
		size += len(t.Name)
	}
	return size
}

// flatten drops the inner brackets of nested data, which the protocol allows.
func flatten(data []byte) []byte {
	inner := slices.DeleteFunc(data, func(b byte) bool { return b == '[' || b == ']' })
	return slices.Concat([]byte("["), inner, []byte("]"))
}

var valueSize = map[string]int{"FP32": 4, "INT8": 1, "UINT8": 1, "INT64": 8}

func decodeBinary(datatype string, data []byte) ([]float64, error) {
	size := valueSize[datatype]
	if size == 0 {
		return nil, fmt.Errorf("datatype: %q is none of FP32, INT8, UINT8 and INT64", datatype)
	}
	if len(data)%size != 0 {
		return nil, fmt.Errorf("%d bytes are not a whole number of %s values", len(data), datatype)
	}
	values := make([]float64, 0, len(data)/size)
	for b := range slices.Chunk(data, size) {
		var v float64
		switch datatype {
		case "FP32":
			v = float64(math.Float32frombits(binary.LittleEndian.Uint32(b)))
		case "INT8":
			v = float64(int8(b[0]))
		case "UINT8":
			v = float64(b[0])
		case "INT64":
			v = float64(int64(binary.LittleEndian.Uint64(b)))
		}
		if math.IsNaN(v) || math.IsInf(v, 0) {
			return nil, fmt.Errorf("data[%d]: is %v, and must be finite", len(values), v)
		}
		values = append(values, v)
	}
	return values, nil
}

func encodeBinary(t receipt.Tensor) (data []byte) {
	for _, v := range t.Data {
		switch t.Datatype {
		case "FP32":
			data = binary.LittleEndian.AppendUint32(data, math.Float32bits(float32(v)))
		case "INT64":
			data = binary.LittleEndian.AppendUint64(data, uint64(int64(v)))
		default:
			data = append(data, byte(int(v)))
		}
	}
	return data
}

// answer sends the outputs that were asked for, or all if none were named.
func (in *inference) answer(c *call, modelName string, o api.Outcome) {
	outputs, parts := []any{}, [][]byte{nil}
	for _, t := range o.Outputs {
		asked := slices.IndexFunc(in.Outputs, func(w wireTensor) bool { return w.Name == t.Name })
		asBinary := in.Parameters.BinaryDataOutput
		if asked >= 0 && in.Outputs[asked].Parameters.BinaryData != nil {
			asBinary = *in.Outputs[asked].Parameters.BinaryData
		}
		switch {
		case asked < 0 && len(in.Outputs) > 0:
		case asBinary:
			data := encodeBinary(t)
			parts = append(parts, data)
			outputs = append(outputs, wireTensor{
				Name: t.Name, Shape: t.Shape, Datatype: t.Datatype, Parameters: wireParameters{BinaryDataSize: new(len(data))},
			})
		default:
			outputs = append(outputs, t)
		}
	}
	parts[0] = encode(map[string]any{
		"id": o.ID, "model_name": modelName, "model_version": o.ModelCommitment, "outputs": outputs,
		"parameters": map[string]any{
			"model_commitment": o.ModelCommitment, "input_commitment": o.InputCommitment,
			"receipt": "/v1/requests/" + o.ID + "/receipt",
		},
	})
	if len(parts) == 1 {
		c.send(http.StatusOK, "application/json", parts[0])
		return
	}
	c.w.Header().Set(headerLength, strconv.Itoa(len(parts[0])))
	c.send(http.StatusOK, "application/octet-stream", parts...)
}
