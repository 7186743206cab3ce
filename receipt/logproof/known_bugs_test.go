package logproof

import (
	"os"
	"testing"

	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

func TestNoFunctionTakesANewFailureWithNoOwner(t *testing.T) {
	knownbug.Expect(t, "Q8")
	model := must(receipt.NamedModel(must(os.ReadFile("../testdata/example.receipt"))))
	_, _, err := key.VerifyFailure(include(Failure{Model: model, ID: "a"}.Record(Nonce{}), receipt.Digest{}, signer).Bytes())
	expect(t, "a failure with no owner", err, ErrNotIncluded)
}
