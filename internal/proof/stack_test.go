package proof

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/seal"
	"github.com/sliceproof/sliceproof/receipt"
)

// A party is some batches that are ready for a stack.
type party struct {
	members []Member
	batches []*receipt.Batch
	seed    uint64 // of the last
}

func (all *party) add(p *Prover, rows int) {
	all.seed++
	b, claims := newBatch(p, rows, rows, all.seed)
	all.members, all.batches = append(all.members, must(p.ProveMember(context.Background(), b, claims, nil))), append(all.batches, b)
}

// neighbours is two batches of one class, with one of another model between them, sealed together.
var neighbours = sync.OnceValue(func() (all party) {
	all.add(published(), testRows)
	all.add(newProver(generate(synth.Demo), 2, 1), 1)
	all.add(published(), testRows)
	must(0, SealBatches(context.Background(), all.members, all.batches))
	return all
})

func (all party) receipt(i int) *receipt.Receipt {
	return all.batches[i].Tree(all.members[i].Manifest.card).Receipt(0)
}

func TestBatchesOfSeveralModelsShareASeal(t *testing.T) {
	all := neighbours()
	for i, member := range all.members {
		r := all.receipt(i)
		if _, err := receipt.Verify(r.Bytes(), receipt.Expect{Model: r.Card.Commitment()}); err != nil {
			t.Error(i, err)
		}
		if must(all.batches[i].Tree(member.Manifest.card).Statement()) != must(all.batches[0].Tree(all.members[0].Manifest.card).Statement()) {
			t.Error("member", i, "has a statement of its own")
		}
	}
}

// The Verifier has accepted the seal, so it is the statement alone that must tell the places apart.
func TestABatchInAnotherMembersPlace(t *testing.T) {
	all, verifier := neighbours(), new(receipt.Verifier)
	for i := range all.members {
		for j, other := range all.batches {
			r := all.receipt(i)
			r.Place = other.Place
			_, err := verifier.Verify(r.Bytes(), receipt.Expect{Model: r.Card.Commitment()})
			if i == j && err != nil || i != j && !errors.Is(err, receipt.ErrProof) {
				t.Errorf("member %d in the place of %d: %v", i, j, err)
			}
		}
	}
}

// A publisher can copy any key into a card of its own. The statement still names the model.
func TestAReceiptUnderAnotherCardWithTheSameKeys(t *testing.T) {
	r := neighbours().receipt(0)
	copied := *r.Card
	copied.Parameters++
	r.Card = must(receipt.NewCard(copied))
	if _, err := receipt.Verify(r.Bytes(), receipt.Expect{Model: r.Card.Commitment()}); !errors.Is(err, receipt.ErrProof) {
		t.Error(err)
	}
}

func TestAMemberThatFailsIsLeftOutAndNamed(t *testing.T) {
	all := neighbours()
	rest, _, _ := ProveStack(t.Context(), all.members[1:])
	for name, spoil := range map[string]func(m *Member){
		"a flipped bit":         func(m *Member) { m.Children[1] = slices.Clone(m.Children[1]); m.Children[1][1024] ^= 1 },
		"a short child":         func(m *Member) { m.Children[1] = m.Children[1][:1024] },
		"a missing child":       func(m *Member) { m.Children = m.Children[1:] },
		"swapped children":      func(m *Member) { m.Children[1], m.Children[2] = m.Children[2], m.Children[1] },
		"another batch's child": func(m *Member) { m.Children[0] = all.members[2].Children[0] },
		"another batch's root":  func(m *Member) { m.BatchRoot = all.members[2].BatchRoot; m.BatchRoot[0] ^= 1 },
		"no such class":         func(m *Member) { m.Slices = 99 },
		"a false key": func(m *Member) {
			m.Manifest = must(ParseManifest(m.Manifest.Bytes()))
			keys := m.Manifest.plans[0].Classes[0].Keys
			keys[len(keys)-1].Root[0] ^= 1
		},
	} {
		members := slices.Clone(all.members)
		members[0].Children = slices.Clone(members[0].Children)
		spoil(&members[0])
		stack, failed, err := ProveStack(t.Context(), members)
		if err != nil || failed[0] == nil || strings.Contains(failed[0].Error(), "panicked") || errors.Join(failed[1:]...) != nil || !bytes.Equal(stack, rest) {
			t.Fatalf("%s: %v, %v", name, failed, err)
		}
		if held, err := VerifyStack(members, stack); !slices.Equal(held, []bool{false, true, true}) {
			t.Errorf("%s: the stack holds %v: %v", name, held, err)
		}
		if stack, failed, err := ProveStack(t.Context(), members[:1]); stack != nil || failed[0] == nil || err != nil {
			t.Errorf("%s, alone: %v, %v", name, failed, err)
		}
	}
}

func TestOnlyTheStackThatWasOrderedVerifies(t *testing.T) {
	members := neighbours().members
	a, b, c := members[0], members[1], members[2]
	stack, _, _ := ProveStack(t.Context(), []Member{a, b})
	for name, ordered := range map[string][]Member{"another order": {b, a}, "one more first": {b}, "one more last": {a}, "another batch": {c, b}, "none": nil} {
		if _, err := VerifyStack(ordered, stack); err != ErrOtherStack {
			t.Errorf("%s: %v", name, err)
		}
	}

	var memory arena.Arena
	defer memory.Release()
	run, whole, _ := b.run(t.Context(), &memory)
	defer whole.release()
	prove := func(kind int, runs ...circuit.Run) []byte {
		return encodeStack(kind, must(seal.Made()[kind].Stack.Prove(t.Context(), runs)))
	}
	for name, stack := range map[string][]byte{
		"a larger size": prove(kindFor(run.Units())+1, run), "twice": prove(kindFor(2*run.Units()), run, run), "only fillers": prove(0),
	} {
		if _, err := VerifyStack([]Member{b}, stack); err != ErrOtherStack {
			t.Errorf("%s: %v", name, err)
		}
	}

	// A stranger in the room that fillers should have leaves the size as it was.
	n := 1
	for SizeFor(n*run.Units()).Units == n*run.Units() {
		n++
	}
	idle := circuit.Shape{}.Record(func(m *machine.Machine, _ [][][]machine.Wire) machine.Digest { return m.InputDigest() })
	stranger := circuit.Run{Member: seal.Form().Member(&memory, idle, nil), Values: must(idle.Run(nil, hash.Exts(hash.Digest{})))}
	crowded := prove(kindFor(n*run.Units()), append(slices.Repeat([]circuit.Run{run}, n), stranger)...)
	if _, err := VerifyStack(slices.Repeat([]Member{b}, n), crowded); err != ErrOtherStack {
		t.Error("a stranger in place of a filler:", err)
	}

	overstated := b
	overstated.Manifest = must(ParseManifest(b.Manifest.Bytes()))
	keys := overstated.Manifest.plans[0].Classes[0].Keys
	keys[len(keys)-1].Gates = math.MaxInt32
	if _, err := VerifyStack([]Member{overstated}, prove(len(StackSizes())-1, run)); err != ErrOtherStack {
		t.Error("a manifest that has more units than its key:", err)
	}
	if _, err := VerifyStack(members, stack[:len(stack)-1]); !errors.Is(err, hash.ErrEncoding) {
		t.Error("a part of an element:", err)
	}

	flipped := slices.Clone(stack)
	flipped[len(flipped)-16] ^= 1
	for name, junk := range map[string][]byte{"nothing": nil, "no size": {255}, "no proof": stack[:1], "cut": stack[:len(stack)-1], "flipped": flipped} {
		if _, err := VerifyStack(members, junk); err == nil {
			t.Error(name, "verifies")
		}
		if _, err := (&SealTask{Stack: junk}).Seal(t.Context()); err == nil {
			t.Error(name, "was sealed")
		}
	}
}

func TestAClassThatDoesNotExistHasNoUnits(t *testing.T) {
	if n := published().manifest.Units(testRows, 99); n != 0 {
		t.Error(n)
	}
}

func TestALargeLastJoinGetsASmallOneAboveIt(t *testing.T) {
	p := newProver(generate(synth.Sized(1_000_000, 8)), 8, 256)
	tree := p.manifest.Tree(8)
	if children := tree[len(tree)-1].Children; len(children) != 1 || p.manifest.Units(256, 8) > 4 {
		t.Fatalf("the last join has %d children, and takes %d units", len(children), p.manifest.Units(256, 8))
	}
	mustProve(t, p, 3, 256)
}

func TestTooManyMembersAreRefused(t *testing.T) {
	m := neighbours().members[0]
	n := SizeFor(math.MaxInt32).Units/m.Manifest.Units(m.Rows, m.Slices) + 1
	if _, _, err := ProveStack(t.Context(), slices.Repeat([]Member{m}, n)); err == nil {
		t.Error(n, "members were proved")
	}
}

// smallModels are perceptrons of 7K, 100K and 2M parameters, and 500 boosted trees.
func smallModels() []*model.Model {
	forest := must(importer.Import(synth.Forest{Inputs: 43, Trees: 500, Depth: 6}.Generate()))
	return []*model.Model{generate(synth.Demo), generate(synth.Sized(100_000, 4)), generate(synth.Sized(2_000_000, 8)), forest}
}

// BenchmarkStack fills each size with the small models' batches of one request, in turn, and seals it.
func BenchmarkStack(b *testing.B) {
	var small party
	for _, m := range smallModels() {
		small.add(newProver(m, 1, 1), 1)
	}
	KeepKeys(1 << 30)
	defer KeepKeys(0)
	for _, size := range StackSizes() {
		var members []Member
		for i, free := 0, size.Units; i < size.Units; i++ {
			m := small.members[i%len(small.members)]
			if n := m.Manifest.Units(m.Rows, m.Slices); n <= free {
				members, free = append(members, m), free-n
			}
		}
		b.Run(fmt.Sprintf("units=%d", size.Units), func(b *testing.B) { benchmarkStack(b, size, members, *small.batches[0]) })
	}
}

func benchmarkStack(b *testing.B, size StackSize, members []Member, first receipt.Batch) {
	var task SealTask
	prove := func() { task.Stack, _, _ = ProveStack(b.Context(), members) }
	hide := func() {
		task.Seed[0]++ // so that the time is a mean over the nonces' searches
		sealed := must(task.Seal(b.Context()))
		first.Place, first.Proof = sealed.Places[0], sealed.Seal
	}
	if prove(); task.Stack == nil || StackSizes()[task.Stack[0]] != size {
		b.Skip("these members don't need that size")
	}
	hide()
	b.Run("stack", func(b *testing.B) {
		measure(b, prove)
		b.ReportMetric(size.Stack.CoreSeconds, "predicted")
		b.ReportMetric(float64(len(members)), "members")
		b.ReportMetric(float64(peakMemory(prove))/float64(size.Stack.Memory), "memory/predicted")
	})
	b.Run("check", func(b *testing.B) { measure(b, func() { must(VerifyStack(members, task.Stack)) }) })
	b.Run("seal", func(b *testing.B) {
		measure(b, hide)
		b.ReportMetric(size.Seal.CoreSeconds, "predicted")
		b.ReportMetric(float64(len(first.Proof)), "proof-B")
		b.ReportMetric(float64(peakMemory(hide))/float64(size.Seal.Memory), "memory/predicted")
	})
	b.Run("verify", func(b *testing.B) { measure(b, func() { must(0, first.Tree(members[0].Manifest.card).Verify()) }) })
}
