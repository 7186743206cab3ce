package machine_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

// randomProgram is mostly hashes, of any earlier wires. Now and then a swap is no bit, or an assertion is false.
func randomProgram(seed uint64, reasons []error) func(*machine.Machine) []machine.Digest {
	return func(m *machine.Machine) (digests []machine.Digest) {
		random, known := rand.New(rand.NewPCG(seed, 1)), wires{m.Input(), m.Input()}
		pick := func() machine.Wire { return known[random.IntN(len(known))] }
		for _, reason := range reasons {
			d, swap := machine.Digest{pick(), pick()}, machine.Wire(random.IntN(2))
			switch n := random.IntN(1000); {
			case n < 1:
				m.AssertEqual(pick(), pick(), reason)
			case n < 2:
				d = m.Compress(d, d, pick())
			case n < 5:
				d = machine.Digest{m.MulAdd(pick(), pick(), pick()), m.Hint(machine.Inverse, pick())}
			case n < 6:
				d = m.Outer(d[:], swap)
			case n < 50:
				m.AssertDigests(m.Compress(d, d, machine.Zero), m.Compress(d, d, machine.One), reason)
			case n < 300:
				d = m.Absorb(d, machine.Block{pick(), pick(), pick(), pick()})
			default:
				d = m.Compress(d, machine.Digest{pick(), pick()}, swap)
			}
			known, digests = append(known, d[:]...), append(digests, d)
		}
		return digests
	}
}

func TestStagesGiveTheSameDigestsAndTheSameFirstFailure(t *testing.T) {
	var reasons, verdicts []error
	for i := range 800 {
		reasons = append(reasons, fmt.Errorf("step %d", i))
	}
	for seed := range 100 {
		program, input := randomProgram(uint64(seed), reasons), zktest.Exts(seed, 2)
		native := machine.NewNative(input, 0)
		var want []hash.Digest
		for _, d := range program(machine.New(native)) {
			want = append(want, native.Digest(d))
		}
		got, err := machine.CheckInStages(input, program)
		if err != native.Err() || !slices.Equal(got, want) {
			t.Fatalf("seed %d: %v in stages, and %v in order; equal digests: %t", seed, err, native.Err(), slices.Equal(got, want))
		}
		verdicts = append(verdicts, err)
	}
	isAssertion := func(err error) bool { return err != nil && !errors.Is(err, machine.ErrBit) }
	if !slices.Contains(verdicts, nil) || !slices.Contains(verdicts, machine.ErrBit) || !slices.ContainsFunc(verdicts, isAssertion) {
		t.Error("the programs lack a kind of verdict")
	}
}
