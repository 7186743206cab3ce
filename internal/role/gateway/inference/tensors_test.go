package inference

import (
	"bytes"
	"fmt"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/receipt"
)

func inputs(values string) string {
	return `"inputs": [{"name": "x", "shape": [1, 2], "datatype": "FP32", ` + values + `}]`
}

func TestEveryTypeMeansTheSameInBinaryAndNested(t *testing.T) {
	for _, c := range []struct{ datatype, flat, nested, binary string }{
		{"BOOL", `[true, false]`, `[[true, false]]`, "\x01\x00"},
		{"INT32", `[-2, 1]`, `[[-2], [1]]`, "\xfe\xff\xff\xff\x01\x00\x00\x00"},
		{"FP32", `[null, 2]`, `[[null, 2]]`, "\x00\x00\xc0\x7f\x00\x00\x00\x40"},
		{"FP64", `[0, 0.1]`, `[[-0, 0.1]]`, "\x00\x00\x00\x00\x00\x00\x00\x00\x9a\x99\x99\x99\x99\x99\xb9\x3f"},
		{"BYTES", `["\"[é]", ""]`, `[["\"[é]"], [""]]`, "\x05\x00\x00\x00\"[é]\x00\x00\x00\x00"},
	} {
		head := `{"inputs":[{"name":"x","shape":[1,2],"datatype":"` + c.datatype + `",`
		want, err := receipt.ParseRequest([]byte(head + `"data":` + c.flat + `}]}`))
		if err != nil {
			t.Fatal(err)
		}
		sized := head + fmt.Sprintf(`"parameters":{"binary_data_size":%d}}]}`, len(c.binary))
		for body, length := range map[string]string{
			head + `"data":` + c.flat + `}]}`:   "",
			head + `"data":` + c.nested + `}]}`: "",
			sized + c.binary:                    strconv.Itoa(len(sized)),
		} {
			got, _, err := parseInference([]byte(body), length)
			if err != nil || got.Fingerprint() != want.Fingerprint() {
				t.Errorf("%q is %+v, %v", body, got, err)
			}
		}
		if got := encodeBinary(want.Inputs[0]); string(got) != c.binary {
			t.Errorf("%s is written as %q", c.flat, got)
		}
	}
}

func TestNestingThatIsNotTheShapesIsRefused(t *testing.T) {
	for data, taken := range map[string]bool{
		`[[1,2,3],[4,5,6]]`: true, `[[[1],[2],[3]],[[4],[5],[6]]]`: true, `[[1,2,3,4,5,6]]`: true,
		`[[1,2],[4,5,6,7]]`: false, `[[1,4],[2,5],[3,6]]`: false, `[[1],[2,3,4],[5],[6]]`: false, `[[1,2,3],[],[4,5,6]]`: false,
	} {
		_, _, err := parseInference([]byte(`{"inputs":[{"name":"x","shape":[2,3],"datatype":"FP32","data":`+data+`}]}`), "")
		if (err == nil) != taken {
			t.Errorf("%s: %v", data, err)
		}
	}
}

func TestAnOutputInAFormThatIsNotOfferedIsRefused(t *testing.T) {
	for parameters, taken := range map[string]bool{
		`"binary_data": false`: true, `"classification": 0`: true,
		`"classification": 2`: false, `"classification": "2"`: false, `"shared_memory_region": "out"`: false,
	} {
		_, _, err := parseInference([]byte(`{"outputs": [{"name": "y", "parameters": {`+parameters+`}}], `+inputs(`"data": [1, 1]`)+`}`), "")
		if (err == nil) != taken {
			t.Errorf("%s: %v", parameters, err)
		}
	}
}

func FuzzParseInference(f *testing.F) {
	head := `{"id": "a", "parameters": {"binary_data_output": true}, ` + inputs(`"parameters": {"binary_data_size": 8}`) + `}`
	f.Add(head+"\xcd\xcc\xcc\x3d\x00\x00\x00\x40", strconv.Itoa(len(head)))
	f.Add(`{`+inputs(`"data": [[1], [2]]`)+`}`, "")
	f.Fuzz(func(t *testing.T, body, length string) {
		if request, _, err := parseInference([]byte(body), length); err == nil {
			request.Fingerprint()
		}
	})
}

func TestAWaitHoldsNothingThatItsAnswerDoesNotNeed(t *testing.T) {
	_, in, err := parseInference([]byte(`{"outputs": [{"name": "y"}], "model": "F", "model_name": "F",
		"parameters": {"salt": "00"}, `+inputs(`"data": [1, 1]`)+`}`), "")
	if got := call.Encode(in); err != nil || bytes.ContainsAny(got, "01F") {
		t.Errorf("it holds %s, %v", got, err)
	}
}

func TestParsingTakesNoMoreThanItIsCharged(t *testing.T) {
	list := func(item string) string {
		return "[" + strings.Repeat(item+",", limit.MaxBody/(len(item)+1)) + item + "]"
	}
	tensor := func(datatype, shape, data string) string {
		return fmt.Sprintf(`{"inputs":[{"name":"x","datatype":%q,"shape":%s,"data":%s}]}`, datatype, shape, data)
	}
	markup := strings.Repeat("<", limit.MaxBody) // which package json writes as six bytes each, unless it is told not to
	for name, body := range map[string]string{
		"zeros as values":    tensor("FP32", "[1]", list("0")),
		"nested, after flat": `{"inputs":[{"data":[0]},{"shape":[1],"data":[[0],` + strings.Repeat("0,", limit.MaxBody/2) + `true]}]}`,
		"zeros as inputs":    `{"inputs":` + list("0") + `}`,
		"nulls as outputs":   `{"outputs":` + list("null") + `}`,
		"lists as inputs":    `{"data":"\"[","INPUTS":` + list("[]") + `}`,
		"zeros as a shape":   tensor("FP32", list("0"), "[0]"),
		"empty strings":      tensor("BYTES", "[1]", list(`""`)),
		"zeros as strings":   tensor("BYTES", "[1]", list("0")),
		"markup as a string": tensor("BYTES", "[1]", `["`+markup+`"]`),
		"markup as a name":   `{"inputs":[{"name":"` + markup + `"}]}`,
		"keys within data":   tensor("FP32", "[1]", `[{`+strings.Repeat(`"data":[0],`, limit.MaxBody/11)+`"":0}]`),
	} {
		var before, after runtime.MemStats
		data := []byte(body)
		runtime.ReadMemStats(&before)
		parseInference(data, "")
		runtime.ReadMemStats(&after)
		if times := int(after.TotalAlloc-before.TotalAlloc) / len(body); times >= limit.ParsedPerByte {
			t.Errorf("%s: it took %d times its size", name, times)
		}
	}
}
