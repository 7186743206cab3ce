package onnx

import (
	"reflect"
	"strings"
	"testing"
)

func TestDecodeInvertsEncode(t *testing.T) {
	weights := NewTensor(Int8, []int{2, 3}, func(i int) float64 { return float64(50*i - 128) })
	weights.Name = "w"
	g := &Graph{
		Opset:        20,
		Inputs:       []Value{{"x", Float, []int{Symbolic, 2}}},
		Outputs:      []Value{{"y", Uint8, nil}},
		Initializers: []*Tensor{weights},
		Nodes: []*Node{{Name: "n", Op: "QGemm", Domain: Microsoft, In: []string{"x", "", "w"}, Out: []string{"y"}, Attributes: map[string]any{
			"f": float32(0.5), "i": -1, "s": "tanh", "t": weights, "fs": []float32{1, 2}, "is": []int{-3, 4},
		}}},
	}
	if got, err := Decode(g.Encode()); err != nil || !reflect.DeepEqual(got, g) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestTensorsMustHoldTheirOwnData(t *testing.T) {
	head := func() message { return message{}.int(tensorDims, 2).int(tensorType, int(Int8)) }
	for want, tensor := range map[string]message{
		"":                       head().int(tensorInt32s, -5).bytes(tensorInt32s, []byte{7}),
		"don't fit its shape":    head().bytes(tensorRaw, []byte{1, 2, 3}),
		"stored in another file": head().int(tensorLocation, 1),
	} {
		var d decoder
		got := d.tensor(tensor)
		if want == "" && (d.err != nil || got.At(0) != -5 || got.At(1) != 7) || want != "" && (d.err == nil || !strings.Contains(d.err.Error(), want)) {
			t.Errorf("got %+v and %v, want %q", got, d.err, want)
		}
	}
}
