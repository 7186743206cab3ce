package receipt

import (
	"os"
	"testing"
)

// The proofs below the root have changed since this receipt was made. It is never written anew.
func TestAnOldReceiptStillVerifies(t *testing.T) {
	var model Digest
	if err := model.UnmarshalText([]byte("ccc094759bf32c4d24f0fa346126b18b5166ac03d9b4a0760c0de53713121fba")); err != nil {
		t.Fatal(err)
	}
	if _, err := Verify(must(os.ReadFile("testdata/old.receipt")), Expect{Model: model}); err != nil {
		t.Error(err)
	}
}
