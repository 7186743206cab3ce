package receipt

import (
	"bytes"
	"encoding/json"
	"math"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
)

const sampleRequest = `{"id": "claim-17", "parameters": {"salt": "9f"}, "inputs": [
	{"name": "x", "shape": [1, 3], "datatype": "FP32", "data": [0.5, -1, 2]},
	{"name": "n", "shape": [1, 1], "datatype": "INT8", "data": [-128]}]}`

var sampleCard = &Card{Inputs: []Port{
	{Name: "n", Datatype: "INT8", Shape: []int{1, 1}},
	{Name: "x", Datatype: "FP32", Shape: []int{1, 3}, Scale: 0.5, Zero: 10},
}}

func quantize(request []byte) (Claim, error) {
	r, err := ParseRequest(request)
	if err != nil {
		return Claim{}, err
	}
	return sampleCard.Quantize(r)
}

func TestCodesAreInTheCardsOrder(t *testing.T) {
	if claim := must(quantize([]byte(sampleRequest))); !bytes.Equal(claim.Codes, []byte{0, 11, 8, 14}) || claim.Raw == (Digest{}) {
		t.Error(claim)
	}
}

func TestBadRequestsGetOneClearLine(t *testing.T) {
	for _, c := range []struct{ from, to, want string }{
		{sampleRequest, ``, "not valid JSON"},
		{sampleRequest, `[]`, "must be a JSON object"},
		{sampleRequest, `{}`, "inputs: there are none"},
		{`]}]}`, `]}`, "not valid JSON"},
		{`"claim-17"`, `17`, "id: a JSON number"},
		{`claim-17`, `-17`, "id: must be"},
		{`claim-17`, `claim\n`, "id: must be"},
		{`claim-17`, strings.Repeat("a", 129), "id: must be"},
		{`9f`, `9`, "parameters.salt"},
		{`9f`, strings.Repeat("9f", MaxSalt+1), "parameters.salt"},
		{`0.5`, `NaN`, "must be finite"},
		{`0.5`, `-Infinity`, "must be finite"},
		{`0.5`, `"NaN"`, "data[0]"},
		{`0.5`, `1e999`, "data[0]"},
		{`0.5`, `1e39`, "data[0]: 1e+39 is not a finite FP32"},
		{`-1,`, `null,`, "data[1]"},
		{`[0.5, -1, 2]`, `[[0.5, -1, 2]]`, "must be flat"},
		{`[0.5, -1, 2]`, `"0.5, -1, 2"`, "must be an array"},
		{`, "data": [-128]`, ``, "must be an array"},
		{`[0.5, -1, 2]`, `[ ]`, "data has 0 values"},
		{`-1, 2`, `-1, 2, 3`, "data has 4 values"},
		{`[1, 3]`, `[3]`, "shape is [3], and the model takes [1 3]"},
		{`[1, 3]`, `[1, 3.5]`, "inputs.shape"},
		{`"FP32"`, `"FP64"`, `datatype is "FP64"`},
		{`"x"`, `"y\n"`, `no input "y\n"`},
		{`"x"`, `"n"`, `"n" is given twice`},
		// Each of these shows another program one claim, and package json another.
		{`"data"`, `"data": [9, 9, 9], "DATA"`, "data: is given twice"},
		{`"data"`, `"d\u0061ta": ["\"}", {}], "data" `, "data: is given twice"},
		{`]}]}`, `]}], "inputſ": [{"data": [9, 9, 9]}, {}]}`, "inputs: is given twice"},
		{`"claim-17"`, `"claim-18", "Id": ""`, "id: is given twice"},
		{`{"name": "x", "shape": [1, 3], "datatype": "FP32", "data": [0.5, -1, 2]},`, ``, `"x" is missing`},
		{`"data"`, `"DATA"`, `inputs.data: is misspelled as "DATA"`},
		{`"inputs"`, `"inputſ"`, "inputs: is misspelled"},
		{`"parameters": {"salt": "9f"}`, `"salt": "9f"`, "salt: belongs in"},
		{`"parameters"`, `"parameter"`, `"parameter": is an unknown field`},
		{`"salt"`, `"sallt"`, `"parameters.sallt": is an unknown field`},
		{`"name"`, `"parameters": {"salt": "00"}, "name"`, "salt: belongs in"},
		{`-128`, `null`, "only a float can be null"},
		{`-128`, `true`, "data[0]"},
		{`"INT8"`, `"BYTES"`, "array of strings"},
		{`"INT8", "data": [-128]`, `"BYTES", "data": [null]`, "only a float can be null"},
		{`"INT8", "data": [-128]`, `"BYTES", "data": ["\ud800"]`, "lone surrogate"},
		{`"INT8", "data": [-128]`, `"BYTES", "data": ["\udc00\ud800"]`, "lone surrogate"},
		{`"INT8", "data": [-128]`, `"BYTES", "data": ["` + "\xff" + `"]`, "not UTF-8"},
		{`-128`, `-129`, "-129 does not fit INT8"},
		{`-128`, `128`, "128 does not fit INT8"},
		{`-128`, `0.5`, "0.5 does not fit INT8"},
	} {
		_, err := quantize([]byte(strings.Replace(sampleRequest, c.from, c.to, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) || strings.Contains(err.Error(), "\n") {
			t.Errorf("with %.40s: %v; want %q", c.to, err, c.want)
		}
	}
}

func TestQuantizingRoundsAsONNXDoes(t *testing.T) {
	for v, want := range map[float64]byte{
		0.25: 10, 0.75: 12, -0.25: 10, -0.75: 8, // ties go to even
		0.25 + 1e-12: 10, // and this is one, as a float32
		-5.3:         0, 122.5: 255, math.MaxFloat32: 255, -math.MaxFloat32: 0, 1e-50: 10,
	} {
		if got, err := code(sampleCard.Inputs[1], v); got != want || err != nil {
			t.Errorf("%v became %d, %v; want %d", v, got, err, want)
		}
	}
	for _, p := range sampleCard.Inputs {
		if _, err := code(p, math.NaN()); err == nil {
			t.Errorf("NaN is an %s", p.Datatype)
		}
	}
}

func TestDequantize(t *testing.T) {
	c := &Card{Outputs: slices.Concat(sampleCard.Inputs, []Port{
		{Datatype: "UINT8", Shape: []int{1, 1}},
		{Datatype: "FP32", Shape: []int{1, 2}, Values: [][256]float32{{7: 0.75}}},
		{Datatype: "FP32", Shape: []int{1, 2}, Values: [][256]float32{{7: 1}, {7: 2}}},
	})}
	var got []float64
	for _, tensor := range c.Dequantize([]byte{255, 0, 10, 255, 255, 7, 7, 7, 7}) {
		got = append(got, tensor.Data...)
	}
	if want := []float64{127, -5, 0, 122.5, 255, 0.75, 0.75, 1, 2}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func FuzzParseRequest(f *testing.F) {
	f.Add([]byte(sampleRequest))
	f.Fuzz(func(t *testing.T, b []byte) {
		claim, err := quantize(b)
		if err != nil {
			if strings.Contains(err.Error(), "\n") {
				t.Errorf("%q is not one line", err)
			}
			return
		}
		if again, err := quantize(must(json.Marshal(must(ParseRequest(b))))); err != nil || !reflect.DeepEqual(again, claim) {
			t.Error("written out, the request is another:", err)
		}
	})
}

// code quantizes one value.
func code(p Port, v float64) (byte, error) {
	p.Shape = []int{1}
	x := Tensor{Name: p.Name, Shape: p.Shape, Datatype: p.Datatype, Data: []float64{v}}
	claim, err := (&Card{Inputs: []Port{p}}).Quantize(&Request{Inputs: []Tensor{x}})
	if err != nil {
		return 0, err
	}
	return claim.Codes[0], nil
}

func TestOnlyAVerifierPassesOverUnknownFields(t *testing.T) {
	for _, extra := range []string{`"a": 1, "A": 2`, `"note": "salt", "tags": ["salt", "salt"]`, `"x": {"id": 1, "id": 2}, "ID": "\\ud800\ud83d\ude00"`} {
		file := []byte(strings.Replace(sampleRequest, `"salt"`, extra+`, "salt"`, 1))
		if _, err := ParseScoredRequest(file); err != nil {
			t.Errorf("with %s: %v", extra, err)
		}
		if _, err := ParseRequest(file); err == nil {
			t.Errorf("with %s it would be scored", extra)
		}
	}
	if _, err := ParseScoredRequest([]byte(strings.Replace(sampleRequest, `"parameters"`, `"parameter"`, 1))); err == nil {
		t.Error("a verifier passes over a misplaced salt")
	}
}

func TestAListOfZerosIsNotParsedAsTensors(t *testing.T) {
	for _, item := range []string{"0,", "{},", "null,"} {
		file := []byte(`{"inputs":[` + strings.Repeat(item, 1<<19) + `0]}`)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := ParseScoredRequest(file)
		runtime.ReadMemStats(&after)
		if taken := after.TotalAlloc - before.TotalAlloc; err == nil || taken > 16*uint64(len(file)) {
			t.Errorf("%d bytes of %q took %d, and gave %v", len(file), item, taken, err)
		}
	}
}
