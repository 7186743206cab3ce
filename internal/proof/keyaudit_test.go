package proof

import (
	"math/bits"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/circuit/keyaudit"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
	"github.com/sliceproof/sliceproof/receipt"
)

// calledFor is what verifying a node's children takes, by their parameters alone.
func (c class) calledFor(node int) (want keyaudit.Counts) {
	for _, child := range c.Tree[node].Children {
		if c.isRows(child) {
			continue
		}
		p := must(c.profile(child))
		alphas := 1
		if c.Tree[child].Kind == Slice {
			s := c.statements(child)
			alphas = min(len(s.Members), 1) + min(s.TableEntries(), 1)
		}
		want.Transcripts++
		want.GrindBits += alphas * p.LookupGrind
		for _, opening := range c.openings(child) {
			opening.addCalledFor(&want)
		}
	}
	return want
}

func (p opening) addCalledFor(want *keyaudit.Counts) {
	vars := p.LogRows
	for i, o := range p.Oracles {
		exts := []int{1 << o.Fold} // of each tree's rows
		if i == 0 {
			exts = nil
			for _, l := range p.trees {
				exts = append(exts, l.Exts())
			}
		}
		vars -= o.Fold
		want.GrindBits += max(1, o.Fold)*o.FoldGrind + o.QueryGrind
		for d := range bits.Len(uint(o.Queries)) {
			want.MerkleSteps += len(exts) * (o.Queries & (1 << d)) * (vars + o.LogRate - min(d, o.Strata))
		}
		for _, n := range exts {
			if p.Wide {
				want.WideHashes += o.Queries * ((n + 3) / 4)
			}
		}
	}
}

func TestNoKeyLeavesAWireFree(t *testing.T) {
	// The first has a committed pushforward and lookups enough to need grinding, and the second every kind of op.
	for _, p := range []*Prover{newProver(programs.Perceptron(1, 600, 4), 2, 8192), newProver(programs.Random(1, 40), 3, 4), twoLevels(), uncut()} {
		c := class{p.manifest.plans[0], p.manifest.plans[0].Classes[0]}
		for node := len(c.Slices); node < len(c.Tree); node++ {
			if c.isRows(node) {
				continue
			}
			r := keyaudit.Audit(c.circuit(node), c.circuitKey(node).Shape)
			if r.Faults != (keyaudit.Faults{}) || r.Counts != c.calledFor(node) {
				t.Errorf("%v %d has %+v and %+v; want %+v", c.Tree[node].Kind, node, r.Faults, r.Counts, c.calledFor(node))
			}
			for _, child := range c.Tree[node].Children {
				for _, ext := range hash.Exts(hash.Reduce(c.Keys[child].Root)) {
					if !r.Constants[ext] && !c.isRows(child) {
						t.Errorf("node %d lacks the key of node %d", node, child)
					}
				}
			}
		}
	}
}

// A forgetful backend drops the assertions that have one reason.
type forgetful struct {
	machine.Backend
	reason error
}

func (f forgetful) AssertEqual(a, b machine.Wire, reason error) {
	if reason != f.reason {
		f.Backend.AssertEqual(a, b, reason)
	}
}

func TestTheAuditNoticesAMissingAssertion(t *testing.T) {
	c := must(published().manifest.class(testRows, 3))
	node := len(c.Slices) + 1
	for _, reason := range []error{whir.ErrPath, whir.ErrCap, machine.ErrBits, machine.ErrBit, machine.ErrDivision, transcript.ErrWork} {
		weak := circuit.Shape{}.Record(func(m *machine.Machine, _ [][][]machine.Wire) machine.Digest {
			m.Backend = forgetful{m.Backend, reason}
			return c.verifyChildren(m, node)
		})
		if r := keyaudit.Audit(weak, c.circuitKey(node).Shape); r.Faults == (keyaudit.Faults{}) && r.Counts == c.calledFor(node) {
			t.Errorf("nothing is amiss without %q", reason)
		}
	}
}

// Such a hash is all that is left when its comparison is lost, and no wire that goes into it is free.
func TestTheAuditNoticesAHashThatNothingReads(t *testing.T) {
	c := must(published().manifest.class(testRows, 3))
	node := len(c.Slices) + 1
	weak := circuit.Shape{}.Record(func(m *machine.Machine, _ [][][]machine.Wire) machine.Digest {
		statement := c.verifyChildren(m, node)
		m.Compress(statement, statement, machine.Zero)
		return statement
	})
	if r := keyaudit.Audit(weak, c.circuitKey(node).Shape); r.FreeWires == 0 {
		t.Errorf("nothing is amiss: %+v", r.Faults)
	}
}

func TestTheCardsKeyPinsTheModel(t *testing.T) {
	keyOf := func(change string) receipt.Digest {
		is := func(name string) int32 {
			if name == change {
				return 1
			}
			return 0
		}
		b := programs.NewMaker(0)
		x := b.Input(2)
		weights := b.Constant(tensor.Shorts(tensor.Shape{2}, []int16{3, 4 + int16(is("a weight"))}))
		read := tensor.At(x, 0)
		read.Indices[0].Offset = int(is("a view"))
		acc := b.Sum(tensor.Shape{2}, tensor.Times(1+int64(is("a coefficient")), tensor.At(weights, 0), read))
		y := b.Steps(acc, []model.Step{{From: 0, Value: 0}, {From: 500 + is("a threshold"), Value: 1}})
		z := b.Table2(x, y, func(x, y int32) int32 { return x ^ y ^ x/255*is("an entry") })
		return newProver(b.Finish([]model.TensorID{x}, z), 2, 1).manifest.card.Classes[0].Key
	}
	key := keyOf("")
	for _, change := range []string{"nothing", "a weight", "a view", "a coefficient", "a threshold", "an entry"} {
		if same := keyOf(change) == key; same != (change == "nothing") {
			t.Errorf("with %s changed, the key is the same: %v", change, same)
		}
	}
}
