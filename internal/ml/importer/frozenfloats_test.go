package importer_test

import (
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/proof"
)

// The files were prepared by the last release that wrote version 1, and the commitments are that release's.
func TestFilesInVersion1OfFloatsKeepTheirCommitments(t *testing.T) {
	for name, want := range map[string]string{
		"bert":     "9819125346ebf1215c4cb3ed6eb5d8a9a8230099a924ce90eca89ca92a0381e9",
		"logistic": "66e06d53d0c25807a6b6187ff43968970a981792a9bde4497012f73569c0ffe0",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, err := importer.Import(read(t, "testdata/floats-1/"+name+".onnx"))
			if err != nil {
				t.Fatal(err)
			}
			manifest, err := proof.Compile(t.Context(), m, proof.Cuts(1), nil)
			if err != nil {
				t.Fatal(err)
			}
			if got := manifest.Card().Commitment().String(); got != want {
				t.Errorf("got %s", got)
			}
		})
	}
}
