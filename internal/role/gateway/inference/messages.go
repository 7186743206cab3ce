package inference

// This file reads gRPC's infer request. It rewrites that as an HTTP body with binary tensors, so that the two have one idea of a valid request.

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/sliceproof/sliceproof/internal/role/gateway/inference/pb"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
)

func parseMessage(body []byte) (p parsed, err error) {
	var m pb.ModelInferRequest
	if err := unmarshal(body, &m); err != nil {
		return p, err
	}
	if n := len(m.RawInputContents); n > 0 && n != len(m.Inputs) {
		return p, fmt.Errorf("raw_input_contents: has %d items for %d inputs", n, len(m.Inputs))
	}
	inputs, outputs := []map[string]any{}, []map[string]any{} // and not null
	var tail []byte
	for i, t := range m.Inputs {
		before := len(tail)
		switch {
		case len(m.RawInputContents) == 0:
			tail, err = appendContents(tail, t.Datatype, t.Contents)
		case proto.Size(t.Contents) > 0:
			err = errors.New("can't be given together with raw_input_contents")
		default:
			tail = append(tail, m.RawInputContents[i]...)
		}
		if err != nil {
			return p, fmt.Errorf("inputs[%d].contents: %w", i, err)
		}
		parameters := plainParameters(t.Parameters)
		parameters["binary_data_size"] = len(tail) - before
		inputs = append(inputs, map[string]any{"name": t.Name, "datatype": t.Datatype, "shape": append([]int64{}, t.Shape...), "parameters": parameters})
	}
	for _, t := range m.Outputs {
		outputs = append(outputs, map[string]any{"name": t.Name, "parameters": plainParameters(t.Parameters)})
	}
	text, err := json.Marshal(map[string]any{"id": m.Id, "parameters": plainParameters(m.Parameters), "inputs": inputs, "outputs": outputs})
	if err != nil {
		return p, errors.New("parameters: a number must be finite")
	}
	p.name, p.version = m.ModelName, m.ModelVersion
	p.request, p.asked, err = parseLifted(text, nil, tail)
	return p, err
}

func plainParameters(parameters map[string]*pb.InferParameter) map[string]any {
	plain := map[string]any{}
	for name, parameter := range parameters {
		plain[name] = nil
		for _, value := range parameter.ProtoReflect().Range { // it has one field at most
			plain[name] = value.Interface()
		}
	}
	return plain
}

// appendContents appends typed values in their raw form.
func appendContents(raw []byte, datatype string, c *pb.InferTensorContents) ([]byte, error) {
	want := map[string]protoreflect.Name{
		"BOOL": "bool", "INT8": "int", "INT32": "int", "INT64": "int64", "UINT8": "uint", "FP32": "fp32", "FP64": "fp64", "BYTES": "bytes",
	}[datatype]
	for field := range c.ProtoReflect().Range {
		if field.Name() != want+"_contents" {
			return nil, fmt.Errorf("%s is not taken for the datatype %.20q", field.Name(), datatype)
		}
	}
	switch datatype {
	case "BOOL":
		return binary.Append(raw, binary.LittleEndian, c.GetBoolContents())
	case "INT8":
		return appendNarrow[int8](raw, c.GetIntContents())
	case "UINT8":
		return appendNarrow[uint8](raw, c.GetUintContents())
	case "INT32":
		return binary.Append(raw, binary.LittleEndian, c.GetIntContents())
	case "INT64":
		return binary.Append(raw, binary.LittleEndian, c.GetInt64Contents())
	case "FP32":
		return binary.Append(raw, binary.LittleEndian, c.GetFp32Contents())
	case "FP64":
		return binary.Append(raw, binary.LittleEndian, c.GetFp64Contents())
	}
	for _, s := range c.GetBytesContents() {
		raw = append(binary.LittleEndian.AppendUint32(raw, uint32(len(s))), s...)
	}
	return raw, nil
}

func appendNarrow[Narrow int8 | uint8, Wide int32 | uint32](raw []byte, values []Wide) ([]byte, error) {
	for i, v := range values {
		if Wide(Narrow(v)) != v {
			return nil, fmt.Errorf("value %d is %d, which does not fit the datatype", i, v)
		}
		raw = append(raw, byte(v))
	}
	return raw, nil
}

// unmarshal first weighs the message, since two bytes can stand for an empty tensor, which takes a hundred times that to hold.
func unmarshal(body []byte, m proto.Message) error {
	if weigh(body, m.ProtoReflect().Descriptor()) > limit.MaxBody {
		return problem.New(problem.Invalid, "body: has too many tensors or typed values; send many values as raw_input_contents")
	}
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(body, m); err != nil {
		return problem.New(problem.Invalid, "body: %v", err)
	}
	return nil
}

// weigh returns a message's length without its raw contents, plus a charge for each field. It leaves bad bytes for the parser to refuse.
func weigh(data []byte, message protoreflect.MessageDescriptor) (weight int) {
	const perField, perMessage = 8, 256
	for len(data) > 0 {
		number, kind, length := protowire.ConsumeField(data)
		if length < 0 {
			break
		}
		switch field := message.Fields().ByNumber(number); {
		case field != nil && field.Name() == "raw_input_contents":
			weight += perMessage
		case field != nil && field.Message() != nil && kind == protowire.BytesType:
			_, _, tag := protowire.ConsumeTag(data)
			inner, _ := protowire.ConsumeBytes(data[tag:])
			weight += perMessage + weigh(inner, field.Message())
		default:
			weight += perField + length
		}
		data = data[length:]
	}
	return weight
}
