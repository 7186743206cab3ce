package proof

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/receipt"
)

// varying is loaded from its files, as a cluster's prover is. Its classes have 13, 23, 48 and 203 codes. So the next position
// begins in the same limb as the last code, in either half of a pair of packed elements, or in a new pair.
var varying = sync.OnceValue(func() *Prover { return loadVarying(2) })

// varyingInTheClear has the same model in one slice.
var varyingInTheClear = sync.OnceValue(func() *Prover { return loadVarying(1) })

func loadVarying(slices int) *Prover {
	m := programs.Lines(1, 2, 4, 9, 40)
	var file bytes.Buffer
	m.Encode(&file)
	return must(loadProver(must(ParseManifest(must(compile(context.Background(), m, []int{slices}, []int{2}, nil)).Bytes())), file.Bytes()))
}

func withEitherEnds(t *testing.T, test func(*testing.T, *Prover)) {
	t.Run("proved", func(t *testing.T) { test(t, varying()) })
	t.Run("in the clear", func(t *testing.T) { test(t, varyingInTheClear()) })
}

func batchOfOne(p *Prover, length int) *receipt.Batch {
	return &receipt.Batch{Rows: 2, Slices: p.manifest.At(length).Cheapest(2).Cut(), Entries: []receipt.Entry{{Tenant: "insurer-01", ID: "claim-1"}}}
}

func TestARequestHasOneReceiptedResultInEveryClassOfLength(t *testing.T) {
	withEitherEnds(t, testARequestHasOneReceiptedResultInEveryClassOfLength)
}

func testARequestHasOneReceiptedResultInEveryClassOfLength(t *testing.T, p *Prover) {
	card, request := p.manifest.card, programs.LinesRequest(rand.New(rand.NewPCG(1, 1)), 2)
	claim := must(card.Quantize(request))
	var members []Member
	var batches []*receipt.Batch
	for _, length := range p.manifest.Lengths() {
		b := batchOfOne(p, length)
		members, batches = append(members, must(p.ProveMember(t.Context(), b, []receipt.Claim{claim}, nil))), append(batches, b)
	}
	if err := SealBatches(t.Context(), members, batches); err != nil || len(batches) != 4 {
		t.Fatal(len(batches), err)
	}
	want := fmt.Sprint(card.Dequantize(p.model.Run([][]byte{claim.Codes})[0]))
	expect := receipt.Expect{Model: card.Commitment(), Request: request}
	for i, b := range batches {
		r := b.Tree(card).Receipt(0)
		result, err := receipt.Verify(r.Bytes(), expect)
		if err != nil || fmt.Sprint(result.Outputs) != want || result.InputCommitment != claim.Commitment() || result.Length != p.manifest.Lengths()[i] {
			t.Fatalf("the class %d gives %+v and %v, and the model %s", p.manifest.Lengths()[i], result, err, want)
		}
		r.Slices = batches[(i+1)%len(batches)].Slices
		if _, err := receipt.Verify(r.Bytes(), expect); !errors.Is(err, receipt.ErrProof) {
			t.Errorf("a receipt that names another class of length: %v", err)
		}
	}
}

// The forger proves the first lines of a longer request, whose other lines have only zeros for their values.
func TestAShortClassHasNoProofOfALongerRequest(t *testing.T) {
	withEitherEnds(t, testAShortClassHasNoProofOfALongerRequest)
}

func testAShortClassHasNoProofOfALongerRequest(t *testing.T, p *Prover) {
	card := p.manifest.card
	for _, length := range p.manifest.Lengths()[:3] {
		t.Run(fmt.Sprint(length), func(t *testing.T) {
			request := programs.LinesRequest(rand.New(rand.NewPCG(2, 2)), length+1)
			clear(request.Inputs[0].Data[length:])
			clear(request.Inputs[2].Data[2*length:])
			claim, b := must(card.Quantize(request)), batchOfOne(p, length)
			if _, err := p.ProveMember(t.Context(), b, []receipt.Claim{claim}, nil); err == nil {
				t.Error("an honest prover takes it")
			}
			f := &forger{T: t, class: must(p.manifest.class(b.Rows, b.Slices)), card: card, model: p.Of(b.Slices).model, batch: b, memory: new(arena.Arena)}
			t.Cleanup(f.memory.Release)
			f.tensors, f.rows = p.fill(b, []receipt.Claim{card.Claim(claim.Codes[:receipt.WidthAt(card.Inputs, length)], claim.Raw)})
			f.proofs, b.Entries[0].InputCommitment = make([][]byte, len(f.Tree)), claim.Commitment()
			f.mustFail(ErrBatch)
		})
	}
}

// The forger puts a line of its own in the padding, and proves the true result of that longer request.
func TestNoLineCanBeAddedInThePadding(t *testing.T) {
	withEitherEnds(t, testNoLineCanBeAddedInThePadding)
}

func testNoLineCanBeAddedInThePadding(t *testing.T, p *Prover) {
	card, b := p.manifest.card, batchOfOne(p, 4)
	longer := must(card.Quantize(programs.LinesRequest(rand.New(rand.NewPCG(3, 3)), 4)))
	f := &forger{T: t, class: must(p.manifest.class(b.Rows, b.Slices)), card: card, model: p.Of(b.Slices).model, batch: b, memory: new(arena.Arena)}
	t.Cleanup(f.memory.Release)
	f.tensors, f.rows = p.fill(b, []receipt.Claim{longer})
	f.proofs, b.Entries[0].InputCommitment = make([][]byte, len(f.Tree)), card.Claim(longer.Codes[:receipt.WidthAt(card.Inputs, 3)], longer.Raw).Commitment()
	f.mustFail(ErrBatch)
}
