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
		"2/bert":     "52e75f61f4012617a5f753cf8eafb17d99c77a2c45db2b811d15dc75e08336f8",
		"2/logistic": "e0bd55a13b998fa3461e6776d25f764c6980747339f51a36c2c30e5a7b8a62f2",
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
