package proof

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
	"github.com/sliceproof/sliceproof/receipt"
)

// skipping is so many layers, the last of which also reads the first one's result.
func skipping(layers int) *model.Model {
	b := programs.NewMaker(0)
	in := b.Input(2)
	first := b.Dense(in, 2)
	x := first
	for range layers - 2 {
		x = b.Dense(x, 2)
	}
	return b.Finish([]model.TensorID{in}, b.Dense(b.Concat(0, x, first), 2))
}

// twoLevels has one leaf more than a join can take.
var twoLevels = sync.OnceValue(func() *Prover { return newProver(skipping(maxArity), maxArity, testRows) })

// mustProve proves n claims, and checks receipts against the model's own outputs.
func mustProve(t *testing.T, p *Prover, n, rows int) {
	b, claims := newBatch(p, n, rows, 1)
	inputs := programs.Inputs(p.model, n, 1)
	for k := range claims {
		claims[k].Codes = inputs[k]
	}
	if err := p.ProveBatch(t.Context(), b, claims, nil); err != nil {
		t.Fatal(err)
	}
	card, outputs := p.manifest.card, p.model.Run(inputs)
	tree, verifier := b.Tree(card), new(receipt.Verifier)
	for k := n - 1; k >= 0; k -= 1 + n/100 {
		input := claims[k].Commitment()
		result, err := verifier.Verify(tree.Receipt(k).Bytes(), receipt.Expect{Model: card.Commitment(), ID: b.Entries[k].ID, InputCommitment: &input})
		if err != nil {
			t.Fatal(k, err)
		}
		if fmt.Sprint(result.Outputs) != fmt.Sprint(card.Dequantize(outputs[k])) || result.SecurityBits < 100 {
			t.Fatalf("claim %d: %+v, and the model gives %v", k, result, outputs[k])
		}
	}
}

// Package lower proves them all in the quick tier too, but for their joins and ends.
func TestAwkwardModels(t *testing.T) {
	for name, m := range programs.Awkward() {
		if !zktest.Thorough() && name != "width one" && name != "many layers" {
			continue
		}
		t.Run(name, func(t *testing.T) { mustProve(t, newProver(m, 1, testRows), testRows, testRows) })
	}
}

func TestTheSmallestAndLargeBatches(t *testing.T) {
	mustProve(t, published(), 1, testRows)
	mustProve(t, newProver(programs.Chain(2, 3), 2, 8192), 8192, 8192)
}

func TestThreeLevelsOfJoins(t *testing.T) {
	if !zktest.Thorough() {
		t.Skip("in the thorough tier")
	}
	const n = maxArity*maxArity + 1
	mustProve(t, newProver(skipping(n), n, testRows), 3, testRows)
}

// Two leaves that share a tensor must have it in the statement of every node up to the
// join where they meet. Otherwise each could commit to another.
func TestEveryTreeCarriesLinksUpToWhereTheyMeet(t *testing.T) {
	for _, n := range []int{2, maxArity - 1, maxArity, 17, 64, maxArity*maxArity - 1, maxArity * maxArity, 100} {
		m := skipping(n)
		p := mustPlan(m, n)
		touches := make([][]int, len(m.Tensors)) // by tensor, the leaves
		for leaf, cut := range p.Slices {
			for _, op := range m.Ops[cut.First:cut.End] {
				for _, tensor := range append(op.In(), op.Out) {
					touches[tensor] = append(touches[tensor], leaf)
				}
			}
		}
		for _, tensor := range p.Fed {
			touches[tensor] = append(touches[tensor], n)
		}
		for i, node := range p.Tree {
			next := node.First
			for _, child := range node.Children {
				if p.Tree[child].First == next && child < i {
					next = p.Tree[child].End
				}
			}
			if len(node.Children) > maxArity || node.Children != nil && next != node.End {
				t.Errorf("%d slices: the children of %+v are not its span", n, node)
			}
			inside := func(leaf int) bool { return node.First <= leaf && leaf < node.End }
			for tensor, leaves := range touches {
				crosses := slices.ContainsFunc(leaves, inside) && slices.ContainsFunc(leaves, func(leaf int) bool { return !inside(leaf) })
				if crosses != slices.Contains(node.Links, model.TensorID(tensor)) {
					t.Errorf("%d slices: tensor %d, of leaves %v, and %+v", n, tensor, leaves, node)
				}
			}
		}
		if last := p.Tree[len(p.Tree)-1]; last.Kind != LastJoin || last.First != 0 || last.End != n+1 {
			t.Errorf("%d slices: the last join is %+v", n, last)
		}
	}
}

// These are the checks that a forger skips. They let an honest prover name the culprit.
func TestAnHonestProverRefusesBadChildren(t *testing.T) {
	p, f := published(), honestForger(t)
	f.breakLink(1, f.Tree[1].Reads[0])
	task := func(node int) Task { return Task{f.Rows, len(f.Slices), f.batch.Tree(f.card).Root(), node} }
	join, leaves := task(f.endsNode()+1), f.proofs[:f.endsNode()+1]
	if _, err := p.join(t.Context(), join, leaves); !errors.Is(err, ErrLink) {
		t.Error("a broken link:", err)
	}
	if _, err := p.join(t.Context(), join, leaves[1:]); err == nil {
		t.Error("a child is missing")
	}
	f.rows[0].Header = f.rows[1].Header
	if _, err := p.ProveEnds(t.Context(), task(f.endsNode()), f.rows); !errors.Is(err, ErrBatch) {
		t.Error("another batch's rows:", err)
	}

	tensor := f.Tree[1].Reads[0]
	if must(p.manifest.Verify(task(0), leaves[0]))[tensor] == must(p.manifest.Verify(task(1), leaves[1]))[tensor] {
		t.Error("the broken link does not show")
	}
	for _, proof := range [][]byte{nil, leaves[0][:16], leaves[0][:len(leaves[0])-16], slices.Concat(leaves[0], make([]byte, 16))} {
		if _, err := p.manifest.Verify(task(0), proof); !errors.Is(err, machine.ErrLength) {
			t.Errorf("%d bytes for %d: %v", len(proof), len(leaves[0]), err)
		}
	}
	for _, wrong := range []Task{task(1), task(-1), task(len(f.Tree)), {Rows: 32}, {Rows: f.Rows}} {
		if _, err := p.manifest.Verify(wrong, leaves[0]); err == nil {
			t.Errorf("a proof of slice 0 holds for %+v", wrong)
		}
	}
}

func TestAManifestIsItsCards(t *testing.T) {
	encoded := published().manifest.Bytes()
	if _, err := ParseManifest(bytes.Replace(encoded, []byte(`"widths":{"0":4`), []byte(`"widths":{"0":5`), 1)); err == nil {
		t.Error("a changed manifest was accepted")
	}
	if _, err := NewProver(must(ParseManifest(encoded)), stack(layerA, layerB, layerB)); err == nil {
		t.Error("a manifest was paired with another model")
	}
}

func TestAManifestOfAnotherProtocolIsRefused(t *testing.T) {
	if _, err := ParseManifest(must(os.ReadFile("testdata/protocol-7.manifest"))); err == nil || !strings.Contains(err.Error(), "store migrate") {
		t.Error(err)
	}
	field := func(protocol int) []byte { return fmt.Append(nil, `"protocol":`, protocol) }
	later := bytes.Replace(published().manifest.Bytes(), field(receipt.Protocol), field(receipt.Protocol+1), 1)
	if _, err := ParseManifest(later); err == nil || !strings.Contains(err.Error(), "a later release") {
		t.Error(err)
	}
}

func TestOnlyTheCompiledModelThatTheCardNamesIsLoaded(t *testing.T) {
	p := published()
	var compiled bytes.Buffer
	p.model.Encode(&compiled)
	loaded := must(loadProver(p.manifest, compiled.Bytes()))
	// The loaded model compiles to the same keys, so the file has all that a proof depends on.
	loaded.model.Parameters = p.model.Parameters
	if card := p.manifest.card; !bytes.Equal(must(compile(t.Context(), loaded.model, p.manifest.Cuts(), p.manifest.Classes(card.Slices), nil)).Bytes(), p.manifest.Bytes()) {
		t.Error("the loaded model has another manifest")
	}
	for at := range compiled.Len() {
		file := slices.Clone(compiled.Bytes())
		file[at] ^= 2
		if _, err := loadProver(p.manifest, file); err != model.ErrOtherModel {
			t.Fatalf("with byte %d changed: %v", at, err)
		}
	}
}

// Every link is a tree of its own, so a join over small leaves can be the largest task.
func TestNoClassHasAJoinTooLargeToProve(t *testing.T) {
	estimates := must(EstimateCosts(t.Context(), manyLinks(200), []int{2}))
	for _, e := range estimates {
		if e.Memory > maxTaskMemory {
			t.Errorf("%d rows: a task of %d MiB", e.Rows, e.Memory>>20)
		}
	}
	if len(estimates) < 3 {
		t.Error("only", estimates)
	}
}

// manyLinks has two layers, and so many tensors between them.
func manyLinks(n int) *model.Model {
	b := programs.NewMaker(0)
	in := b.Input(1)
	x := b.Dense(in, 1)
	var between []model.TensorID
	for i := range int32(n) {
		between = append(between, b.Table(x, func(x int32) int32 { return (x + i) & 255 }))
	}
	return b.Finish([]model.TensorID{in}, b.Dense(b.Concat(0, between...), 2))
}

func TestPortsThatShareATensor(t *testing.T) {
	b := programs.NewMaker(0)
	x, unread := b.Input(3), b.Input(2)
	y := b.Dense(b.Concat(0, x, x), 2)
	z := b.Dense(y, 2)
	mustProve(t, newProver(b.Finish([]model.TensorID{x, unread}, z, x, z, unread, y), 2, testRows), 3, testRows)
}

// The links between its slices are of every width and shape.
func TestRandomPrograms(t *testing.T) {
	for seed := 0; seed < 60; seed += zktest.Stride(20) {
		mustProve(t, newProver(programs.Random(uint64(seed), 25), 3, 4), 3, 4)
	}
}
