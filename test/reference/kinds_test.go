package reference

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/zk/seal"
	"github.com/sliceproof/sliceproof/receipt"
)

// A stacker fills stacks with batches of one request.
type stacker struct {
	prover *proof.Prover
	card   *receipt.Card
	id     string
	claim  receipt.Claim
	// members and batches have one for each number of rows so far.
	members []proof.Member
	batches []receipt.Batch
}

// receipt seals batches of so many rows each, and returns the last one's receipt.
func (s *stacker) receipt(t *testing.T, classes ...int) []byte {
	var stack []proof.Member
	var copies []*receipt.Batch
	for _, rows := range classes {
		i := slices.IndexFunc(s.members, func(m proof.Member) bool { return m.Rows == rows })
		if i < 0 {
			b := receipt.Batch{Rows: rows, Slices: s.card.Classes[0].Cut(), Entries: []receipt.Entry{{Tenant: tenant, ID: s.id}}}
			member := must(s.prover.Of(b.Slices).ProveMember(t.Context(), &b, []receipt.Claim{s.claim}, nil))
			i, s.members, s.batches = len(s.members), append(s.members, member), append(s.batches, b)
		}
		stack, copies = append(stack, s.members[i]), append(copies, new(s.batches[i]))
	}
	must(0, proof.SealBatches(t.Context(), stack, copies))
	return copies[len(copies)-1].Tree(s.card).Receipt(0).Bytes()
}

// receiptOfKind needs a model whose batches of one row take one unit.
func (s *stacker) receiptOfKind(t *testing.T, kind seal.Kind) []byte {
	classes := slices.Repeat([]int{1}, kind.Stack.Units)
	file := s.receipt(t, classes...)
	if got := must(receipt.ParseUnverified(file)).Place.Kind; got != kind.Number {
		t.Fatalf("batches of %v rows make a stack of kind %d, and not %d", classes, got, kind.Number)
	}
	return file
}

func TestAJobsLineMatchesItsRequestOnlyUnderItsWholeID(t *testing.T) {
	t.Parallel()
	p, card := compile(t, synth.Generate(synth.Demo), 2)
	in := card.Inputs[0]
	request := receipt.Request{ID: "7", Inputs: []receipt.Tensor{{Name: in.Name, Shape: in.Shape, Datatype: in.Datatype, Data: make([]float64, in.Width())}}}
	s := stacker{prover: p, card: card, id: "night/7", claim: must(card.Quantize(&request))}
	c := trial{receipt: s.receipt(t, 1), request: must(json.Marshal(&request)), model: card.Commitment()}
	for _, c.id = range []string{s.id, "", "7", "day/7"} {
		if reason := c.agree(t); (reason == "") != (c.id == s.id) {
			t.Errorf("expecting the ID %q: %q", c.id, reason)
		}
	}
}

func TestEveryKindOfSeal(t *testing.T) {
	t.Parallel()
	p, card := compile(t, synth.Generate(synth.Demo), 1)
	s := stacker{prover: p, card: card, id: "claim-1", claim: receipt.Claim{Codes: make([]byte, receipt.Width(card.Inputs))}}
	for _, kind := range seal.Made() {
		file := s.receiptOfKind(t, kind)
		t.Run(fmt.Sprint(kind.Stack.Units, " units"), func(t *testing.T) {
			t.Parallel()
			if reason := (trial{receipt: file, model: card.Commitment()}).agree(t); reason != "" {
				t.Error("both reject it:", reason)
			}
		})
	}
}
