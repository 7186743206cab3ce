package importer_test

import (
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/proof"
)

// The files of version 1 were prepared by the last release that wrote it, and their graphs are that release's, with the large tables in shards.
// Those of version 2 also pin which function each node calls. The commitments change only with the protocol.
func TestStoredFilesInFloatsKeepTheirCommitments(t *testing.T) {
	for name, want := range map[string]struct{ graph, commitment string }{
		"1/bert":     {"ca894324750ed4d5d4a983d6ad46e2eb08bb080c6ecdd1ff6a480ad1798dbc96", "26938ce6c73c54dcd32156e064b6dd29b320f7a4dc956ecbe177eb3ca760421e"},
		"1/logistic": {"7d5fcd61abcacc69fd27e7f1d7d9690fc53270c483e91b2ee113ab913904a9da", "2c86cab3f891414a8e51d5e5ed178f732865414dd292cf9d4b9bb288250a317e"},
		"2/bert":     {"65cb33e431201161ee6a34cf60806b2a49527ce9c5afd2ca1adb2d7d1ac3f9d3", "b59b156fcebd5d468ec10eb3f99e000c0960227e5a6f8187db779485b6598b53"},
		"2/logistic": {"12abd0c9ce079c44438543af2ed5a7cfc22f03ab9013c091976d16ef10576f18", "030d17e3af0990ad14ade9b3d26e86fbcf182fc6ec824431efc3938a9d9cfb76"},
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
