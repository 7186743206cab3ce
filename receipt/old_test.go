package receipt

import (
	"os"
	"testing"
)

// The proofs below the root have changed since this receipt was made. It is never written anew.
func TestAnOldReceiptStillVerifies(t *testing.T) {
	var model Digest
	if err := model.UnmarshalText([]byte("")); err != nil {
		t.Fatal(err)
	}
	if _, err := Verify(must(os.ReadFile("testdata/old.receipt")), Expect{Model: model}); err != nil {
		t.Error(err)
	}
}
