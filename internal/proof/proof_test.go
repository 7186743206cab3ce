package proof

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/model/synth"
	"github.com/sliceproof/sliceproof/receipt"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func generate(spec synth.Spec) *model.Model { return must(model.Import(synth.Generate(spec))) }

func newProver(m *model.Model, slices int, classes ...int) *Prover {
	return must(NewProver(must(compile(context.Background(), m, slices, classes, nil)), m))
}

// newBatch is n random claims in a batch of so many rows.
func newBatch(p *Prover, n, rows int, seed uint64) (*receipt.Batch, []receipt.Claim) {
	r := rand.New(rand.NewPCG(seed, 0))
	b := &receipt.Batch{Rows: rows, Seed: [32]byte{byte(seed)}}
	claims := make([]receipt.Claim, n)
	for k := range claims {
		b.Entries = append(b.Entries, receipt.Entry{Tenant: "insurer-01", ID: fmt.Sprint("claim-", k)})
		claims[k].Codes = make([]byte, receipt.Width(p.manifest.card.Inputs))
		for i := range claims[k].Codes {
			claims[k].Codes[i] = byte(128 + min(max(30*r.NormFloat64(), -128), 127))
		}
	}
	return b, claims
}

func TestDemo(t *testing.T) {
	p := newProver(generate(synth.Demo), 4, 16, 128)
	for _, rows := range p.manifest.Classes() {
		b, claims := newBatch(p, rows-3, rows, 1)
		if err := p.ProveBatch(t.Context(), b, claims, nil); err != nil {
			t.Fatal(err)
		}
		file := b.Tree(p.manifest.card).Receipt(2).Bytes()
		if _, err := receipt.Verify(file, receipt.Expect{Model: p.manifest.card.Commitment()}); err != nil || len(file) > 200<<10 {
			t.Errorf("a receipt of %d bytes: %v", len(file), err)
		}
	}
}
