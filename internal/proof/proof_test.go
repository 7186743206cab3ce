package proof

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/proof/lower"
	"github.com/sliceproof/sliceproof/receipt"
)

// testRows is the size of most tests' batches.
const testRows = 16

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func generate(spec synth.Spec) *model.Model { return must(importer.Import(synth.Generate(spec))) }

// loadProver keeps on the disk all the constants that may go there.
func loadProver(manifest *Manifest, compiled []byte) (*Prover, error) {
	return LoadProver(manifest, io.NewSectionReader(bytes.NewReader(compiled), 0, int64(len(compiled))), model.NewShelf(0))
}

func mustPlan(m *model.Model, slices int) *plan {
	p := newPlan(m, m, slices)
	must(p.addLowering(lower.NewCompiler(m), 1))
	return p
}

func newProver(m *model.Model, slices int, classes ...int) *Prover {
	return must(NewProver(must(compile(context.Background(), m, []int{slices}, classes, nil)), m))
}

// newBatch is n random claims in a batch of so many rows.
func newBatch(p *Prover, n, rows int, seed uint64) (*receipt.Batch, []receipt.Claim) {
	r := rand.New(rand.NewPCG(seed, 0))
	b := &receipt.Batch{Rows: rows, Slices: p.manifest.card.Slices, Seed: [32]byte{byte(seed)}}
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

func TestEveryCutAndClassProvesUnderOneCommitment(t *testing.T) {
	m := generate(synth.Demo)
	p := must(NewProver(must(compile(t.Context(), m, Cuts(64), []int{1, 4, 128}, nil)), m))
	card := p.manifest.card
	if cuts := p.manifest.Cuts(); len(cuts) < 2 || cuts[0] != 1 || cuts[len(cuts)-1] != card.Slices {
		t.Fatal("the cuts are", cuts)
	}
	for _, class := range card.Classes {
		b, claims := newBatch(p, max(1, class.Rows-3), class.Rows, 1)
		b.Slices = class.Slices
		if err := p.ProveBatch(t.Context(), b, claims, nil); err != nil {
			t.Fatal(class, err)
		}
		r, expect := b.Tree(card).Receipt(0), receipt.Expect{Model: card.Commitment()}
		if _, err := receipt.Verify(r.Bytes(), expect); err != nil || len(r.Bytes()) > 200<<10 {
			t.Errorf("a receipt of %d bytes: %v", len(r.Bytes()), err)
		}
		r.Slices = 1 + card.Slices - r.Slices
		if _, err := receipt.Verify(r.Bytes(), expect); !errors.Is(err, receipt.ErrProof) {
			t.Errorf("a proof in %d slices passed for one in %d: %v", b.Slices, r.Slices, err)
		}
		// A shorter path would make a leaf of an inner node, under the very same batch root.
		tree := b.Tree(card)
		for _, other := range card.Classes {
			b.Rows, b.Slices = other.Rows, other.Slices
			err := tree.Verify()
			if (err == nil) != (other == class) {
				t.Errorf("a seal of %v, taken for one of %v: %v", class, other, err)
			}
		}
	}
}

func TestClassesWithDifferentStatements(t *testing.T) {
	p := newProver(generate(synth.Spec{Inputs: 8, Width: 968, Layers: 5, Outputs: 1}), 2, 4, 2048)
	if n := len(p.manifest.plans[0].Lowerings); n != 2 {
		t.Fatalf("there are %d lowerings", n)
	}
	for _, rows := range p.manifest.Classes(2) {
		b, claims := newBatch(p, 3, rows, 1)
		err := p.ProveBatch(t.Context(), b, claims, nil)
		if err != nil {
			t.Errorf("%d rows: %v", rows, err)
		}
	}
}

// join proves any join, and the last in a stack of its own.
func (p *Prover) join(ctx context.Context, t Task, children [][]byte) ([]byte, error) {
	if t.Node != len(p.manifest.Tree(t.Slices))-1 {
		return p.ProveJoin(ctx, t, children)
	}
	stack, failed, err := ProveStack(ctx, []Member{{p.manifest, t.Rows, t.Slices, t.BatchRoot, children}})
	return stack, errors.Join(err, failed[0])
}
