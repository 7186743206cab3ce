package receipt_test

import (
	"testing"

	"github.com/sliceproof/sliceproof/receipt"
)

func TestANullIsRefusedUnlessItWasScored(t *testing.T) {
	for _, field := range []string{`"parameters": {"salt": null}`, `"parameters": null`, `"id": null`, `"outputs": null`} {
		file := []byte(`{` + field + `, "inputs": [{"name": "x", "shape": [1], "datatype": "FP32", "data": [null]}]}`)
		if _, err := receipt.ParseRequest(file); err == nil {
			t.Errorf("%s was taken", field)
		}
		if _, err := receipt.ParseScoredRequest(file); err != nil {
			t.Errorf("%s can't be checked: %v", field, err)
		}
	}
}
