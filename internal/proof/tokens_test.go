package proof

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/receipt"
)

var tokenClasses = flag.String("tokens", "64/4/32", "the batches of BenchmarkTokens, such as 64/4/32,128/8/1: the length, the slices and the rows")

// fullNotes is a batch of random notes that fill their class of length.
func fullNotes(p *Prover, rows int) (*receipt.Batch, []receipt.Claim) {
	batch, claims := newBatch(p, rows, rows, 1)
	card, random := p.manifest.card, rand.New(rand.NewPCG(1, 0))
	batch.Slices = receipt.CutOf(card.Slices, p.model.Length)
	for k := range claims {
		r := &receipt.Request{}
		for _, port := range card.Inputs {
			x := receipt.Tensor{Name: port.Name, Datatype: port.Datatype, Shape: port.ShapeAt(p.model.Length)}
			for greatest := port.Readings[0].Greatest(); len(x.Data) < p.model.Length; {
				x.Data = append(x.Data, float64(1+random.IntN(greatest))) // so a mask hides nothing
			}
			r.Inputs = append(r.Inputs, x)
		}
		claims[k] = must(card.Quantize(r))
	}
	return batch, claims
}

// oneClass is a model that has only the program for one length.
func oneClass(m *model.Model, length int) *model.Model {
	only := *m.Program(length)
	only.Shorter, only.Inputs = nil, append([]receipt.Port{}, m.Inputs...)
	for i := range only.Inputs {
		only.Inputs[i].Lengths = []int{length}
	}
	return &only
}

func TestATransformersReceiptsVerify(t *testing.T) {
	m := must(importer.Import(synth.Encoder{Vocabulary: 50, Width: 24, Hidden: 40, Heads: 3, Layers: 2, Lengths: []int{5}}.Generate()))
	p := newProver(m, 3, 4)
	batch, claims := fullNotes(p, 4)
	if err := p.ProveBatch(t.Context(), batch, claims, nil); err != nil {
		t.Fatal(err)
	}
	if err := batch.Tree(p.manifest.card).Verify(); err != nil {
		t.Fatal(err)
	}
}

// BenchmarkTokens proves whole batches of a transformer that was prepared with max_length: that of -model, or one of MiniLM's shape, or with
// -model bert one of BERT-base's. A batch's cost has its forward pass, its joins and its seal.
func BenchmarkTokens(b *testing.B) {
	KeepKeys(4 << 30)
	defer KeepKeys(0)
	var m *model.Model
	if shape, ok := map[string]synth.Encoder{"": synth.MiniLM, "bert": synth.BERT}[*modelFile]; ok {
		m = must(importer.Import(shape.Generate()))
	} else {
		m = must(importer.Import(must(onnx.Load(*modelFile))))
	}
	for class := range strings.SplitSeq(*tokenClasses, ",") {
		var length, slices, rows int
		fmt.Sscan(strings.ReplaceAll(class, "/", " "), &length, &slices, &rows)
		p := newProver(oneClass(m, length), slices, rows)
		batch, claims := fullNotes(p, rows)
		prove := func() {
			batch.Seed[0]++
			must(0, p.ProveBatch(b.Context(), batch, claims, nil))
		}
		prove()
		b.Run(class, func(b *testing.B) { b.ReportMetric(1e3*measure(b, prove)/float64(rows*length), "core-ms/token") })
		p.DropKeys()
	}
}

// The prover is loaded from its files, as a cluster's is.
func TestALoadedTransformerProvesEachClassOfLength(t *testing.T) {
	m := must(importer.Import(synth.Encoder{Vocabulary: 50, Width: 24, Hidden: 40, Heads: 3, Layers: 2, Lengths: []int{2, 5}}.Generate()))
	var file bytes.Buffer
	m.Encode(&file)
	p := must(loadProver(must(compile(t.Context(), m, []int{2}, []int{2}, nil)), file.Bytes()))
	if p.model.Digest() != m.Digest() {
		t.Fatal("the prover has loaded another model")
	}
	for _, class := range p.manifest.card.Classes {
		batch, claims := fullNotes(p.Of(class.Cut()), 2)
		must(0, p.ProveBatch(t.Context(), batch, claims, nil))
		must(0, batch.Tree(p.manifest.card).Verify())
	}
}
