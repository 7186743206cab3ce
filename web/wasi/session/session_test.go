package session

import (
	"bytes"
	"encoding/json"
	"math"
	"reflect"
	"testing"

	"github.com/sliceproof/sliceproof/internal/tool/verdict"
	"github.com/sliceproof/sliceproof/receipt"
)

func TestATerseVerdictIsWhatTheLibraryWouldWrite(t *testing.T) {
	result := receipt.Result{
		Model: receipt.Digest{1}, Tenant: "a\"\\<\n\u2028é", ID: "job/7", InputCommitment: receipt.Digest{2}, SecurityBits: 100, Row: 3, Rows: 8, Length: 64,
		TopReasons: []receipt.Reason{{Name: "\"amount\"", Share: 0.1}, {Name: "age", Share: 1e-9}},
		Outputs: []receipt.Tensor{
			{Name: "p\t", Shape: []int{1, 5}, Datatype: "FP32", Data: []float64{0.1, math.NaN(), -math.MaxFloat32, 1e-45, 7}},
			{Name: "flag", Shape: []int{3}, Datatype: "BOOL", Data: []float64{0, 1, math.NaN()}},
			{Name: "label", Shape: []int{}, Datatype: "BYTES", Text: []string{"\"fraud\""}},
		},
	}
	for field, value := range reflect.ValueOf(result).Fields() {
		if value.IsZero() && field.Name != "Saturated" { // which gets a verdict with words
			t.Errorf("this test must try the field %s", field.Name)
		}
	}
	var got, want any
	whole, _ := json.Marshal(map[string]any{"kind": verdict.Verified, "result": result})
	json.Unmarshal(whole, &want)
	if err := json.Unmarshal(terse(&result), &got); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("%s is not %s: %v", terse(&result), whole, err)
	}
}

func TestAQuestionThatWouldTurnACheckOffIsRefused(t *testing.T) {
	for _, asked := range []string{`{"tenat":"a"}`, `{"Tenant":"a"}`, `{"id":"a","id":null}`, `{"log_key":"k"}`, `{"request":"?"}`, ``} {
		if got := new(Session).judge([]byte(asked), nil); got.Kind != BadQuestion {
			t.Errorf("%s gets %+v", asked, got)
		}
	}
}

func TestOnlyAnEqualPartIsShared(t *testing.T) {
	var recent recentParts
	part := make([]byte, 100)
	known := recent.share(part)
	for i := range part {
		part[i] = 0x80
		if got := recent.share(part); !bytes.Equal(got.Bytes(), part) {
			t.Fatalf("a part that differs in byte %d was taken for another", i)
		}
		part[i] = 0
	}
	if recent.share(part) != known {
		t.Error("an equal part would be hashed again")
	}
}

func TestTheRecentPartsAreBounded(t *testing.T) {
	var recent recentParts
	for i := range 2 * keptParts {
		recent.share(make([]byte, i))
	}
	if len(recent.parts) != keptParts {
		t.Errorf("%d small parts are kept", len(recent.parts))
	}
	for i := range 5 {
		recent.share(make([]byte, keptBytes/3+i))
	}
	if len(recent.parts) != 2 {
		t.Errorf("%d large parts are kept", len(recent.parts))
	}
}
