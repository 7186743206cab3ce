package reference

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/zk/seal"
	"github.com/sliceproof/sliceproof/receipt"
)

var (
	freeze      = flag.Bool("freeze", false, "have TestFreeze write the receipts that receipt/testdata/format-2 lacks")
	defaultCuts = proof.Cuts(64)
)

// TestFreeze gives each model that has no receipt one, with its card and its result. Then it adds a receipt for each kind
// that has none. It also writes the cards of a new protocol. It never replaces a file.
func TestFreeze(t *testing.T) {
	if !*freeze {
		t.Skip("needs -freeze")
	}
	write := func(path string, data []byte) { must(0, os.WriteFile(path, data, 0o666)) }
	keep := func(s *stacker, model, suffix string, file []byte) {
		c := trial{receipt: file, request: must(os.ReadFile(model + ".request.json")), model: s.card.Commitment(), id: s.id}
		write(model+suffix+".result.json", append(must(json.Marshal(must(c.inGo()))), '\n'))
		write(model+suffix+".receipt", file)
	}
	for _, model := range stems(t, format2+"*", ".onnx") {
		if _, err := os.Stat(presentCard(model)); err != nil {
			write(presentCard(model), frozenStacker(t, model).card.Bytes())
		}
		if _, err := os.Stat(model + ".receipt"); err == nil {
			continue
		}
		s, rows := frozenStacker(t, model), 1
		if filepath.Base(model) == "forest" { // as a job's line
			s.id, rows = "night/"+s.id, 16
		}
		write(model+".card.json", s.card.Bytes())
		keep(s, model, "", s.receipt(t, rows))
	}
	s, kinds := frozenStacker(t, format2+"perceptron"), frozenKinds(t)
	for _, kind := range seal.Made() {
		if !kinds[kind.Number] {
			keep(s, format2+"perceptron", fmt.Sprint(".kind-", kind.Number), s.receiptOfKind(t, kind))
		}
	}
}

func frozenStacker(t *testing.T, model string) *stacker {
	p, card := compile(t, must(os.ReadFile(model+".onnx")), defaultCuts...)
	request := must(receipt.ParseRequest(must(os.ReadFile(model + ".request.json"))))
	return &stacker{prover: p, card: card, id: request.ID, claim: must(card.Quantize(request))}
}
