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
		"1/bert":     {"29e4d8a5bbad5a46b5be6ad87d673230ae8e8d444eb6cdc3c530f814a9d0897f", "2b7d2b076283c2d55dace3da69f74c8a378ba28032c05f8fe150c3b325633143"},
		"1/logistic": {"8579fd89e1ca37140b8f6ae80a501d560dbac36c8ec2c362be61e8da3b27372b", "c75e54ad74d7ff5610a4263cff936404aa34fb6350a317d5d0f343280496207f"},
		"2/bert":     {"83587ce8e8d729bb3c4a08010221ef910febc88f1ff05100d5f830e0537fe67d", "45f01e3caff693ccb779ca0efa0070d15b91ce804f947a57042385a7a6b9cc23"},
		"2/logistic": {"7b0ec34e817567906bba5e3eff73e519b7d48fbe82067c86d1f14a4b0c11c132", "02b200c3bec96000bdb63512d4c4827db1e3cd97df71cdaca66364a303e5aa75"},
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
