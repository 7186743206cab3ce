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
		"1/bert":     {"29e4d8a5bbad5a46b5be6ad87d673230ae8e8d444eb6cdc3c530f814a9d0897f", "590bda0618716717f3acf70370bb8237323461e9399bc2bceb68c1cc88f601aa"},
		"1/logistic": {"8579fd89e1ca37140b8f6ae80a501d560dbac36c8ec2c362be61e8da3b27372b", "3b6e18c3f27b99643a0bcd60bd5711f9407f038d1ff2ebfd42b2cec739db814d"},
		"2/bert":     {"83587ce8e8d729bb3c4a08010221ef910febc88f1ff05100d5f830e0537fe67d", "9df4be4c289b8edf15318822e8f9d8957fc3264fe829860ae3914f37085b4955"},
		"2/logistic": {"7b0ec34e817567906bba5e3eff73e519b7d48fbe82067c86d1f14a4b0c11c132", "49cc424bb5a6855299637a66bd418984403ecf9d2f5c9f1c2348876d75864a2b"},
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
