package circuit

import (
	"reflect"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/logup"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

// hide makes the test's proofs zero-knowledge.
func hide(t *testing.T) {
	hiding = true
	t.Cleanup(func() { hiding = false })
}

// Each of these forgeries breaks one assertion alone, so it would pass if the tape lost that one.
func TestHidingKeepsEveryAssertion(t *testing.T) {
	hide(t)
	t.Run("hints", TestTrap7DishonestHints)
	t.Run("results", TestEveryLimbOfAResultIsConstrained)
	t.Run("swap", TestTrap7ASwapIsABit)
	t.Run("challenges", TestTrap10TheKeyAndTheTracePrecedeTheChallenges)
	t.Run("padding", TestTrap6PaddingRowsSendNothing)
	t.Run("bus", TestTheBusCarriesTheTablesCells)
	t.Run("live", TestAHashCannotPassForPadding)
	if zktest.Thorough() {
		t.Run("cells", TestNoCellIsUnconstrained)
		t.Run("S-boxes", TestEverySBoxIsConstrained)
	}
}

func hiddenSample(t *testing.T) (*attempt, masks) {
	hide(t)
	c := Shape{}.Record(sample)
	values, _ := c.Run(nil, sampleInput())
	a := newAttempt(t, c, fit(c), values)
	return a, deriveMasks(a.key, nil, [32]byte{1})
}

// padding proves with the masks' commitment, but adds these pads to the extension elements that it sends.
func (a *attempt) padding(t *testing.T, m masks, pads []field.Ext) []field.Ext {
	defer func() { proveSums = logup.Prove }()
	proveSums = func(t *transcript.Prover, alpha field.Ext, lists []logup.List) [][]field.Ext {
		t.Pad(pads)
		return logup.Prove(t, alpha, lists)
	}
	proof, err := a.commitWiring(a.memory, a.key.Shape).proveHidden(t.Context(), a.memory, a.key.Shape, a.witness, a.public, m)
	if err != nil {
		t.Fatal(err)
	}
	return proof
}

// padClaim runs the verifier as far as its claim about the pads.
func (a *attempt) padClaim(b *zktest.ProgrammedBackend) (weights []field.Ext, sum field.Ext) {
	m := machine.New(b)
	v := a.key.reduceHidden(m, m.ConstDigest(a.key.Wiring), m.ConstDigest(a.public))
	claim := v.tape.Settle(v.t)
	for _, w := range claim.Weights {
		weights = append(weights, b.Values[w])
	}
	return weights, b.Values[claim.Value]
}

// To add another pad than the committed one is to lie about that extension element, and settle as if it
// were true.
func TestHidingChecksEveryPaddedElement(t *testing.T) {
	a, m := hiddenSample(t)
	zktest.Verdict(t, nil, a.padding(t, m, m.PadExts()), a.verify)
	weights, _ := a.padClaim(zktest.NewProgrammedBackend(nil))
	for i := len(weights) - 1; i >= 0; i -= zktest.Stride(47) {
		if machine.Check(a.padding(t, m, zktest.Bump(m.PadExts(), i)), a.verify) == nil {
			t.Errorf("a lie about secret %d of %d was accepted", i, len(weights))
		}
	}
}

// The simulator has the key, a statement and the right to program the hash, and no witness. It runs
// the prover on zeros, sees by how much the claim about the pads is missed, and commits to a last
// pad that makes up for it. That pad was uniform, so the proof is distributed as a true one is.
func TestASimulatorNeedsNoWitness(t *testing.T) {
	a, m := hiddenSample(t)
	a.witness = a.Circuit.witness(a.memory, a.key.Shape, make([]field.Ext, a.wires))
	a.public = hash.Text("a statement that nobody has a witness for")
	newTranscript = transcript.Oracle(zktest.Programmed).NewProver
	defer func() { newTranscript = transcript.NewProver }()

	pads := m.PadExts()
	first := a.padding(t, m, pads)
	if zktest.CheckProgrammed(first, a.verify) == nil {
		t.Fatal("the programmed verifier accepts anything")
	}
	weights, miss := a.padClaim(zktest.NewProgrammedBackend(first))
	for i, w := range weights {
		miss = miss.Sub(w.Mul(pads[i]))
	}
	last := len(weights) - 1
	for limb, e := range pads[last].Add(miss.Mul(weights[last].Inv())) {
		m.Pads[limb][last] = e
	}
	simulated := a.padding(t, m, pads)
	if err := zktest.CheckProgrammed(simulated, a.verify); err != nil {
		t.Error("with the programmed hash:", err)
	}
	if machine.Check(simulated, a.verify) == nil {
		t.Error("it is accepted with the true hash")
	}
}

// Two proofs with the same pads and different challenges would show their difference.
func TestMasksDependOnAllThatAProofDoes(t *testing.T) {
	a, _ := hiddenSample(t)
	input, secret := sampleInput(), [32]byte{1}
	otherShape, otherWiring := a.key, a.key
	otherShape.Opening.PadGrind++
	otherWiring.Wiring[0] = otherWiring.Wiring[0].Add(field.One)
	m := deriveMasks(a.key, input, secret)
	if !reflect.DeepEqual(m, deriveMasks(a.key, input, secret)) {
		t.Error("the same arguments give other masks")
	}
	for name, other := range map[string]masks{
		"shape":  deriveMasks(otherShape, input, secret),
		"wiring": deriveMasks(otherWiring, input, secret),
		"input":  deriveMasks(a.key, zktest.Bump(input, 2), secret),
		"secret": deriveMasks(a.key, input, [32]byte{2}),
	} {
		if other.PadExts()[0] == m.PadExts()[0] {
			t.Error("the masks don't depend on the", name)
		}
	}
	// No part is left out, or is a copy of another.
	seen := map[field.Ext]bool{m.dummies[0]: true, m.dummies[1]: true, {}: true}
	columns := slices.Concat(m.Mask, m.Pads, m.Top)
	for _, column := range columns {
		seen[field.Ext(column)], seen[field.Ext(column[len(column)-4:])] = true, true
	}
	if len(seen) != 3+2*len(columns) {
		t.Error("some of the masks are zero, or alike")
	}
}
