package proof

import (
	"errors"
	"math"
	"slices"
	"sync"
	"testing"

	"github.com/sliceproof/sliceproof/internal/importer/synth"
	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/model/programs"
	"github.com/sliceproof/sliceproof/internal/proof/slice"
	"github.com/sliceproof/sliceproof/internal/tensor"
	"github.com/sliceproof/sliceproof/internal/zk/air"
	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/seal"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
	"github.com/sliceproof/sliceproof/receipt"
)

// A layer is the weights of two channels.
type layer [2][]int16

// These have tables of one size, so a proof of one has the length of a proof of any.
var layerA, layerB, layerC = layer{{3, -1}, {-1, 3}}, layer{{-1, 3}, {3, -1}}, layer{{3, -1}, {3, -1}}

// stack is a model of such layers. Nothing but the ends reads its first two inputs.
func stack(layers ...layer) *model.Model {
	b, two := programs.NewMaker(0), tensor.Shape{2}
	inputs := []model.TensorID{b.Input(2), b.Input(2)}
	x := b.Linear(inputs[1], 1, -128)
	for _, l := range layers {
		weights := tensor.At(b.Constant(tensor.Shorts(tensor.Shape{2, 2}, slices.Concat(l[:]...))), 0, 1)
		acc := b.Sum(two, tensor.Term{Coef: 1, Summed: two, Factors: []tensor.View{weights, tensor.At(x, 1)}})
		x = b.Requantize(acc, []float32{0.25, 0.25}, programs.Signed)
	}
	return b.Finish(inputs, x)
}

// published is the model that the forgers pretend to run, with a slice for each layer.
var published = sync.OnceValue(func() *Prover { return newProver(stack(layerA, layerB, layerC), 3, testRows) })

func honestForger(t *testing.T) *forger { return newForger(t, published(), published().model) }

// nudge changes the first claim's value in the first channel of a tensor.
func nudge(x *model.Matrix) *model.Matrix {
	y := &model.Matrix{Width: x.Width, Rows: x.Rows, Codes: slices.Clone(x.Codes)}
	y.Codes[0] ^= 1
	return y
}

func TestAForgerWhoTellsTheTruthIsBelieved(t *testing.T) {
	f := honestForger(t)
	f.rerun(1, nil)
	if failures := f.complete(len(f.Tree)); len(failures) > 0 {
		t.Fatal(failures)
	}
	if err := f.present(); err != nil {
		t.Fatal(err)
	}
}

// The forger runs another model from end to end, so every link holds.
func TestAnotherModelUnderTheSameKeys(t *testing.T) {
	for name, m := range map[string]*model.Model{
		"slices swapped":   stack(layerB, layerA, layerC),
		"slices reordered": stack(layerC, layerA, layerB),
		"a slice repeated": stack(layerA, layerB, layerB),
	} {
		t.Run(name, func(t *testing.T) { newForger(t, published(), m).mustFail(whir.ErrCap) })
	}
}

func TestASliceOfAVersionOneWeightApart(t *testing.T) {
	m := stack(layerA, layer{{-1, 3}, {3, 0}}, layerC)
	version := newProver(m, 3, testRows)
	t.Run("that has that weight", func(t *testing.T) {
		other, f := newForger(t, version, m), newForger(t, published(), m)
		other.card = f.card
		other.slice(1, nil)
		f.proofs[1] = other.proofs[1]
		f.mustFail(errAny)
	})
	t.Run("that differs only in naming it", func(t *testing.T) {
		other, f := honestForger(t), honestForger(t)
		other.card = version.manifest.card
		other.slice(0, nil)
		f.proofs[0] = other.proofs[0]
		f.mustFail(errAny)
	})
}

func TestTrueProofsInTheWrongPlace(t *testing.T) {
	for name, order := range map[string][]int{"swapped": {1, 0, 2}, "repeated": {0, 1, 1}} {
		t.Run(name, func(t *testing.T) {
			f := honestForger(t)
			f.complete(f.endsNode())
			proofs := slices.Clone(f.proofs)
			for node, from := range order {
				f.proofs[node] = proofs[from]
			}
			f.mustFail(errAny)
		})
	}
}

func TestASliceDropped(t *testing.T) {
	t.Run("and its input passed on", func(t *testing.T) {
		f := honestForger(t)
		w := f.rerun(1, func(written map[model.TensorID]*tensor.Array) {
			for _, y := range written {
				for c := range 2 {
					for k, slot := range f.batch.Order() {
						if slot < len(f.batch.Entries) {
							y.Bytes[c*f.Rows+k] = f.tensors[f.Tree[1].Reads[0]].Channel(c)[k]
						}
					}
				}
			}
		})
		f.slice(1, w)
		f.mustFail(slice.ErrRead)
	})
	t.Run("and no proof given", func(t *testing.T) {
		f := honestForger(t)
		f.slice(1, nil)
		f.proofs[1] = f.proofs[1][:len(f.Tree[1].Links)*2*hash.ExtSize]
		f.mustFail(machine.ErrLength)
	})
}

func TestASliceReplayedFromAnotherBatch(t *testing.T) {
	// The same claims under other nonces, so even the links hold.
	earlier, f := honestForger(t), honestForger(t)
	earlier.batch.Seed[0]++
	earlier.slice(1, nil)
	f.proofs[1] = earlier.proofs[1]
	f.mustFail(errAny)
}

// breakLink proves the leaves before a slice honestly, and goes on from an activation
// that is off by one. Every leaf's proof is valid.
func (f *forger) breakLink(node int, link model.TensorID) {
	honest, broken := f.tensors[link], nudge(f.tensors[link])
	f.tensors[link] = broken
	f.rerun(node, nil) // first, since every proof names the batch root
	f.tensors[link] = honest
	f.complete(node)
	f.tensors[link] = broken
	f.complete(f.endsNode() + 1)
	for leaf := range f.endsNode() + 1 {
		proof, verify := f.verifier(leaf)
		zktest.Verdict(f, nil, proof, verify)
	}
}

func TestABrokenLink(t *testing.T) {
	for node, name := range []string{"from the input", "between slices"} {
		t.Run(name, func(t *testing.T) {
			f := honestForger(t)
			f.breakLink(node, f.Tree[node].Reads[0])
			f.mustFail(errAny)
		})
	}
	t.Run("to the output", func(t *testing.T) {
		f := honestForger(t)
		f.rows[0].Output[0] ^= 1 // which the batch's entry shares
		f.mustFail(errAny)
	})
	t.Run("between joins", func(t *testing.T) {
		f := newForger(t, twoLevels(), twoLevels().model)
		last := len(f.Slices) - 1
		f.breakLink(last, f.Tree[last].Reads[0]) // written by the first slice, and passing all the others
		if failures := f.complete(f.last()); len(failures) > 0 {
			t.Fatal("the lower joins should hold:", failures)
		}
		f.mustFail(errAny)
	})
}

// Package lower's tests try every run that the forger could name instead.
func TestAWrongActivation(t *testing.T) {
	f := honestForger(t)
	w := f.rerun(1, func(written map[model.TensorID]*tensor.Array) {
		for _, y := range written {
			y.Bytes[0] ^= 1
		}
	})
	f.slice(1, w)
	f.mustFail(slice.ErrRead)
}

// 256 more in one channel and 1 less in the next leave the input commitment as it was.
func TestAnInputOutOfRange(t *testing.T) {
	f := honestForger(t)
	_, w := f.runSlice(0)
	link := &w.Arrays[f.statements(0).Links[0]]
	wide := tensor.NewArray(tensor.Heap, (*link).Shape, f.Rows, tensor.Int32)
	(*link).Read(wide.Ints, 0)
	wide.Ints[0] += 256
	wide.Ints[f.Rows]--
	*link = wide
	f.slice(0, w)

	feeds := endsFeeds(f.feeds(), f.rows)
	feeds[0].Read = slice.Column(wide)
	if err := f.ends(feeds); err != nil {
		t.Fatal("the batch root should be the same:", err)
	}
	f.mustFail(circuit.ErrByte)
}

// The slices and the ends get the true rows, and the batch root is of other entries.
func TestAnotherEntry(t *testing.T) {
	for name, change := range map[string]func(*receipt.Entry){
		"tenant": func(e *receipt.Entry) { e.Tenant = "insurer-02" },
		"ID":     func(e *receipt.Entry) { e.ID = "claim-9" },
		"input":  func(e *receipt.Entry) { e.InputCommitment = receipt.Claim{Codes: []byte{1, 2, 3, 4}}.Commitment() },
		"output": func(e *receipt.Entry) { e.Output = []byte{e.Output[0] ^ 1, e.Output[1]} },
	} {
		t.Run(name, func(t *testing.T) {
			f := honestForger(t)
			change(&f.batch.Entries[0])
			f.mustFail(ErrBatch)
		})
	}
}

func TestTrap9APartialSpan(t *testing.T) {
	// The first two layers are a model of their own, with keys that the forger makes. It
	// proves that one, in the name of the whole.
	short := newProver(stack(layerA, layerB), 2, testRows)
	partial := newForger(t, short, short.model)
	partial.card = published().manifest.card
	if failures := partial.complete(len(partial.Tree)); len(failures) > 0 {
		t.Fatal(failures)
	}
	t.Run("under a last join of its own", func(t *testing.T) {
		proof, verify := partial.verifier(partial.last())
		zktest.Verdict(t, nil, proof, verify)
		if err := partial.present(); !errors.Is(err, receipt.ErrProof) {
			t.Error(err)
		}
	})
	t.Run("its leaves under the true last join", func(t *testing.T) {
		f := honestForger(t)
		f.batch = partial.batch
		copy(f.proofs, [][]byte{partial.proofs[0], partial.proofs[1], partial.proofs[1], partial.proofs[2]})
		f.mustFail(errAny)
	})
	t.Run("one lower join twice under the true last join", func(t *testing.T) {
		f := newForger(t, twoLevels(), twoLevels().model)
		lower := f.Tree[f.last()].Children
		f.complete(lower[0] + 1)
		f.proofs[lower[1]] = f.proofs[lower[0]]
		f.mustFail(errAny)
	})
}

// The forger has true proofs of all the leaves, and wants a receipt for another batch.
func TestAMemberForAnotherStatement(t *testing.T) {
	honest := honestForger(t)
	last := honest.last()
	honest.complete(last)
	start := func(t *testing.T) (*forger, hash.Digest) {
		f := honestForger(t)
		f.batch.Entries[0].Output[0] ^= 1
		copy(f.proofs, honest.proofs)
		return f, f.span().statement(f.Tree[last], f.Rows)
	}
	trueRun := func() circuit.Run {
		member := seal.Form().Member(honest.memory, honest.circuit(last), nil)
		return circuit.Run{Member: member, Values: must(member.Run(nil, honest.inputOf(last, honest.span())))}
	}
	t.Run("with the children verified for it", func(t *testing.T) {
		f, _ := start(t)
		f.mustFail(errAny)
	})
	t.Run("with the children verified for their own", func(t *testing.T) {
		f, statement := start(t)
		run := trueRun()
		copy(run.Values[len(run.Values)-2:], hash.Exts(statement)) // the public wires come last
		f.stack(run)
		proof, verify := f.verifier(last)
		zktest.Verdict(t, air.ErrConstraint, proof, verify)
		if err := f.present(); !errors.Is(err, air.ErrConstraint) {
			t.Error(err)
		}
	})
	// A stack takes any circuit, so this one and its seal are flawless. One member has the statement, and the other the key.
	t.Run("with a circuit that verifies nothing, beside the true one", func(t *testing.T) {
		f, statement := start(t)
		idle := circuit.Shape{}.Record(func(m *machine.Machine, _ [][][]machine.Wire) machine.Digest { return m.InputDigest() })
		f.stack(circuit.Run{Member: seal.Form().Member(f.memory, idle, nil), Values: must(idle.Run(nil, hash.Exts(statement)))}, trueRun())
		sealed := must((&SealTask{Stack: f.proofs[last], Seed: f.batch.Seed}).Seal(t.Context()))
		for i := range 2 {
			f.batch.Place, f.batch.Proof = sealed.Places[i], sealed.Seal
			if err := f.batch.Tree(f.card).Verify(); !errors.Is(err, receipt.ErrProof) {
				t.Errorf("in the place of member %d: %v", i, err)
			}
		}
	})
}

// A word can agree with each of two codewords on a share (1 + ρ)/2 of its rows. The
// queries must catch even that, or two leaves could open one link differently. Package
// whir's test of this trap carries the attack out.
func TestTrap1ALinkCannotBeOpenedTwoWays(t *testing.T) {
	p := mustPlan(generate(synth.Demo), 4)
	for _, rows := range sizeClasses {
		leaves := p.newClass(rows).Keys[:len(p.Slices)+1]
		for node, k := range leaves {
			o := k.Opening.Oracles[0]
			agreement := (1 + math.Exp2(-float64(o.LogRate))) / 2
			if bits := -float64(o.Queries)*math.Log2(agreement) + float64(o.QueryGrind); bits < 100 {
				t.Errorf("%d rows: leaf %d opens a spliced link after 2^%.0f tries", rows, node, bits)
			}
		}
	}
}
