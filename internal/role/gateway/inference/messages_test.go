package inference

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/sliceproof/sliceproof/internal/role/gateway/inference/pb"
)

func message(t testing.TB, text string) []byte {
	var m pb.ModelInferRequest
	if err := prototext.Unmarshal([]byte(text), &m); err != nil {
		t.Fatal(err)
	}
	body, _ := proto.Marshal(&m)
	return body
}

func input(datatype, contents string) string {
	return `inputs {name: "x" shape: [1, 2] datatype: "` + datatype + `" contents {` + contents + `}}`
}

func TestAMessageIsTheSameRequestAsItsJSON(t *testing.T) {
	for _, c := range []struct{ datatype, field, values string }{
		{"BOOL", "bool", "[true, false]"}, {"INT8", "int", "[-128, 127]"}, {"UINT8", "uint", "[0, 255]"}, {"INT32", "int", "[-70000, 1]"},
		{"INT64", "int64", "[-5000000000, 1]"}, {"FP32", "fp32", "[0.5, -3]"}, {"FP64", "fp64", "[0.1, 1e300]"}, {"BYTES", "bytes", `["Škoda", ""]`},
	} {
		got, err := parseMessage(message(t, `id: "a" `+input(c.datatype, c.field+"_contents: "+c.values)))
		want, _, _ := parseInference([]byte(`{"id": "a", "inputs": [{"name": "x", "shape": [1, 2], "datatype": "`+c.datatype+`", "data": `+c.values+`}]}`), "")
		if err != nil || !reflect.DeepEqual(got.request, want) {
			t.Errorf("%s: got %+v and %v, want %+v", c.datatype, got.request, err, want)
		}
	}
}

func TestBadMessagesAreRefused(t *testing.T) {
	good := input("INT8", "int_contents: [1, 2]")
	for want, body := range map[string][]byte{
		"is 128, which does not fit":  message(t, input("INT8", "int_contents: [1, 128]")),
		"is 256, which does not fit":  message(t, input("UINT8", "uint_contents: [256, 1]")),
		"fp64_contents is not taken":  message(t, input("FP32", "fp32_contents: [1, 2] fp64_contents: [3, 4]")),
		"must be finite":              message(t, input("FP32", "fp32_contents: [1, inf]")),
		"is not UTF-8":                message(t, input("BYTES", `bytes_contents: ["\xff", ""]`)),
		"can't be given together":     message(t, good+`raw_input_contents: "ab"`),
		"has 2 items for 1 inputs":    message(t, input("INT8", "")+`raw_input_contents: ["a", "b"]`),
		`"parameters.slat": is an un`: message(t, good+`parameters {key: "slat" value {string_param: "00"}}`),
		"too many tensors":            bytes.Repeat(message(t, "inputs {}"), 100_000),
		"cannot parse":                message(t, good)[:9],
	} {
		if _, err := parseMessage(body); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzParseMessage(f *testing.F) {
	f.Add(message(f, input("INT8", "int_contents: [1, 2]")+`outputs {name: "y"} parameters {key: "priority" value {int64_param: 0}}`))
	f.Add(message(f, input("FP32", "")+`raw_input_contents: "12345678"`))
	f.Fuzz(func(t *testing.T, body []byte) {
		if p, err := parseMessage(body); err == nil && (p.request == nil || p.asked == nil) {
			t.Error("neither a request nor an error")
		}
	})
}
