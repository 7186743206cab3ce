package importer_test

import (
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/proof"
)

// The files of version 1 were prepared by the last release that wrote it, and their graphs are that release's.
// Those of version 2 also pin which function each node calls. The commitments change only with the protocol.
func TestStoredFilesInFloatsKeepTheirCommitments(t *testing.T) {
	for name, want := range map[string]struct{ graph, commitment string }{
		"1/bert":     {"29e4d8a5bbad5a46b5be6ad87d673230ae8e8d444eb6cdc3c530f814a9d0897f", "ebacd787fabdea57a3f1b866597271f4bb39245c7a3de78a5d01b873a6fef081"},
		"1/logistic": {"8579fd89e1ca37140b8f6ae80a501d560dbac36c8ec2c362be61e8da3b27372b", "f6c9a55b9f8cb5016218f414f9e0f05db95fc5193b83edf2d8063183dcd28c8a"},
		"2/bert":     {"83587ce8e8d729bb3c4a08010221ef910febc88f1ff05100d5f830e0537fe67d", "10fd8a44d978ca3590a1097a3a5594677d9fe81599a00bf10bf628e00594f369"},
		"2/logistic": {"7b0ec34e817567906bba5e3eff73e519b7d48fbe82067c86d1f14a4b0c11c132", "a44a77b0d3bfd8ecc381907fd78d229ce8ce15adc2b9d0be019f46386cbb1c97"},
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
			if card := manifest.Card(); card.Graph.String() != want.graph || card.Commitment().String() != want.commitment {
				t.Errorf("%s has the graph %v and the commitment %v", name, card.Graph, card.Commitment())
			}
		})
	}
}
