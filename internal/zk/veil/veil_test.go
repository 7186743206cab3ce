package veil

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/poseidon2"
	"github.com/sliceproof/sliceproof/internal/zk/sumcheck"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

// These tests run a protocol that has every step of a seal, and is small enough for linear algebra
// on whole proofs. It shows that the third of four committed lines is the sum of the first two. For
// their values x and y at a point, it also has the prover send x·x·y and x/y.
const logRows, length = 7, 128

var (
	params = whir.Params{LogRows: logRows, Hiding: true, Oracles: []whir.Oracle{{Code: whir.Code{LogRate: 1}, Queries: 4, Strata: 2}}}
	layout = whir.Layout{LogRows: logRows}
	block  = whir.Ref{Block: layout.Add(length, 4)}
	lines  = [3][]field.Ext{{{}, {}}, {field.ExtOne, {}}, {{}, field.ExtOne}}

	errToy = errors.New("one of the small protocol's own checks")
)

type witness [4][]field.Elem

func newWitness(seed int) witness {
	w := witness{zktest.Elems(seed, length), zktest.Elems(-seed, length), nil, zktest.Elems(1000+seed, length)}
	for i := range length {
		w[2] = append(w[2], w[0][i].Add(w[1][i]))
	}
	return w
}

type randomness struct {
	whir.Masks
	dummies [2]field.Ext
}

func draw(r *rand.Rand) randomness {
	random := func(n int) []field.Elem { return zktest.Elems(r.Int(), n) }
	return randomness{whir.NewMasks(layout, params, random), [2]field.Ext{field.Ext(random(4)), field.Ext(random(4))}}
}

// prove returns a proof. The prover adds pads to its extension elements, and settles with those that it
// committed to.
func prove(oracle transcript.Oracle, w witness, r randomness, pads []field.Ext) []field.Ext {
	var memory arena.Arena
	defer memory.Release()
	matrix := whir.NewMatrix(&memory, layout)
	matrix.Fill(block.Block, func(dst []field.Elem, line, offset int) { copy(dst, w[line][offset:]) })
	matrix.Hide(r.Masks)
	t := oracle.NewProver()
	t.SendDigest(matrix.Commit(params, nil))
	t.Pad(pads)

	opening, point := whir.NewProver(t, &memory, matrix), t.Challenges(logRows)
	for _, line := range lines {
		opening.Evaluate(block, point, line)
	}
	x, y := field.DotBase(poly.EqVec(point), w[0]), field.DotBase(poly.EqVec(point), w[1])
	t.Send(x.Mul(x).Mul(y), x.Mul(y.Inv()))
	fold := opening.Fold(params)

	p := Prover{Transcript: t, Follower: t.Follow(), Pads: r.PadExts(), Dummies: r.dummies}
	p.Verifier, p.Tape, _, _ = record(machine.New(p.Follower))
	opening.OpenHidden(params, fold, p.Settle())
	return t.Proof
}

func record(m *machine.Machine) (*transcript.Verifier, *Tape, *whir.Verifier, whir.VerifierFold) {
	t := transcript.NewVerifier(m)
	opening := whir.NewVerifier(t, []machine.Digest{t.ReadDigest()}, []whir.Layout{layout})
	tape := Start(t)
	point := t.Challenges(logRows)
	var v [3]machine.Wire
	for i, line := range lines {
		v[i] = opening.Evaluate(block, point, zktest.Consts(m, line...))
	}
	sent := t.Read(2)
	t.AssertEqual(t.Add(v[0], v[1]), v[2], errToy)
	t.AssertEqual(t.Mul(t.Mul(v[1], v[0]), v[0]), sent[0], errToy)
	t.AssertEqual(t.Div(v[0], v[1]), sent[1], errToy)
	return t, tape, opening, opening.Fold(params)
}

func verify(m *machine.Machine) {
	t, tape, opening, fold := record(m)
	claim := tape.Settle(t)
	opening.OpenHidden(params, fold, claim.Weights, claim.Value)
}

func someRandomness() randomness { return draw(rand.New(rand.NewPCG(1, 2))) }

func TestATrueStatementIsAcceptedAndAFalseOneRefused(t *testing.T) {
	w, r := newWitness(1), someRandomness()
	zktest.Verdict(t, nil, prove(poseidon2.Compress, w, r, r.PadExts()), verify)
	w[2][5] = w[2][5].Add(field.One)
	zktest.Verdict(t, whir.ErrFinal, prove(poseidon2.Compress, w, r, r.PadExts()), verify)
}

// countSecrets counts the extension elements that are padded.
func countSecrets(proof []field.Ext) int {
	t, tape, _, _ := record(machine.New(machine.NewNative(proof, 0)))
	return len(tape.Settle(t).Weights)
}

// To add another pad than the committed one is to lie about that extension element's secret.
func TestEveryPaddedElementIsChecked(t *testing.T) {
	w, r := newWitness(1), someRandomness()
	secrets := countSecrets(prove(poseidon2.Compress, w, r, r.PadExts()))
	for i := range secrets {
		if machine.Check(prove(poseidon2.Compress, w, r, zktest.Bump(r.PadExts(), i)), verify) == nil {
			t.Errorf("a lie about secret %d of %d was accepted", i, secrets)
		}
	}
}

// A false witness leaves the settling's sum-check with a false claim. Each of these cheats then
// meets two of the three last equations. The honest ends meet the other two.
func TestEachOfTheLastEquationsIsChecked(t *testing.T) {
	w, r := newWitness(1), someRandomness()
	w[2][5] = w[2][5].Add(field.One)
	honest := sendEnds
	defer func() { sendEnds = honest }()
	for name, cheat := range map[string]func(s, y, claim field.Ext) (_, _ field.Ext){
		"s": func(_, y, claim field.Ext) (_, _ field.Ext) { return claim.Mul(y.Inv()), y },
		"y": func(s, _, claim field.Ext) (_, _ field.Ext) { return s, claim.Mul(s.Inv()) },
	} {
		sendEnds = func(t *transcript.Prover, s, y field.Ext) {
			t.SendClear(cheat(s, y, lastClaim(t, r.PadExts())))
		}
		t.Run(name, func(t *testing.T) {
			zktest.Verdict(t, whir.ErrFinal, prove(poseidon2.Compress, w, r, r.PadExts()), verify)
		})
	}
}

// lastClaim is what the verifier's settling sum-check ends in, which only the pads show.
func lastClaim(prover *transcript.Prover, pads []field.Ext) field.Ext {
	follower := prover.Follow()
	t, tape, _, _ := record(machine.New(follower))
	f := tape.combine(t)
	_, rest := sumcheck.VerifyProducts(t, t.Sub(machine.Zero, f.constant), poly.Vars(len(tape.padded)), 0)
	constant, terms := tape.expand(rest)
	claim := follower.Values[constant]
	for _, term := range terms {
		i := term.factors[0]
		claim = claim.Add(follower.Values[term.coef].Mul(follower.Values[tape.padded[i]].Sub(pads[i])))
	}
	return claim
}

func TestWhatATapeCannotCheckIsNotIgnored(t *testing.T) {
	for name, misuse := range map[string]func(t *transcript.Verifier, tape *Tape, s machine.Wire){
		"a hash": func(t *transcript.Verifier, _ *Tape, s machine.Wire) {
			t.Compress(machine.Digest{s, s}, machine.Digest{}, machine.Zero)
		},
		"bits": func(t *transcript.Verifier, _ *Tape, s machine.Wire) { t.LowBits(s, 0) },
		"degree four": func(t *transcript.Verifier, tape *Tape, s machine.Wire) {
			t.Mul(t.Mul(s, s), t.Mul(s, s))
			tape.Settle(t)
		},
		"a product of sums": func(t *transcript.Verifier, tape *Tape, s machine.Wire) { t.Mul(t.Add(s, s), s); tape.Settle(t) },
		"a late assertion": func(t *transcript.Verifier, tape *Tape, s machine.Wire) {
			tape.Settle(t)
			t.AssertEqual(s, machine.Zero, errToy)
		},
		"a late assertion on the tape": func(t *transcript.Verifier, tape *Tape, s machine.Wire) {
			tape.Settle(t)
			tape.AssertEqual(s, machine.Zero, errToy)
		},
		"too many assertions": func(t *transcript.Verifier, tape *Tape, s machine.Wire) {
			for range MaxAssertions {
				t.AssertEqual(s, machine.Zero, errToy)
			}
			tape.Settle(t)
		},
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Error("the verifier went on")
				}
			}()
			v := transcript.NewVerifier(machine.New(machine.NewNative(nil, 0)))
			tape := Start(v)
			misuse(v, tape, v.Read(1)[0])
		})
	}
}

// A seal's first two proofs of work are checked while its tape runs.
func TestATapeStillChecksWhatIsPublic(t *testing.T) {
	zktest.Verdict(t, errToy, nil, func(m *machine.Machine) {
		v := transcript.NewVerifier(m)
		Start(v)
		v.AssertEqual(machine.One, machine.Zero, errToy)
	})
}
