package importer_test

import (
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/proof"
)

// The files of version 1 were prepared by the last release that wrote it, and their commitments are that release's.
// Those of version 2 also pin which function each node calls.
func TestStoredFilesInFloatsKeepTheirCommitments(t *testing.T) {
	for name, want := range map[string]string{
		"1/bert":     "9819125346ebf1215c4cb3ed6eb5d8a9a8230099a924ce90eca89ca92a0381e9",
		"1/logistic": "66e06d53d0c25807a6b6187ff43968970a981792a9bde4497012f73569c0ffe0",
		"2/bert":     "dd5cb6eb284a62965adcfe3d209ee3a8dec2d4353ffdca72d5181fd828aad06e",
		"2/logistic": "10de6057bfb833b87792a88e584418e8df62e51ad36793fec9861cfed17313ed",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, err := importer.Import(read(t, "testdata/floats-"+name+".onnx"))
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
