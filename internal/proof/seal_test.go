package proof

import (
	"bytes"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/importer/synth"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/seal"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

func TestASealDependsOnTheSeedAndIsRepeatable(t *testing.T) {
	f := honestForger(t)
	f.complete(len(f.Tree))
	sealWith := func(seed byte) *Sealed {
		return must((&SealTask{Stack: f.proofs[f.last()], Seed: [32]byte{seed}}).Seal(t.Context()))
	}
	first, second := sealWith(1), sealWith(2)
	f.batch.Place, f.batch.Proof = second.Places[0], second.Seal
	if err := f.batch.Tree(f.card).Verify(); err != nil {
		t.Error(err)
	}
	if !reflect.DeepEqual(first, sealWith(1)) || bytes.Equal(first.Seal[:hash.ExtSize], second.Seal[:hash.ExtSize]) {
		t.Error("one seed gives two seals, or two seeds one commitment")
	}

	// A change to the checked-in list is a change to the protocol, and needs an argument. Above all,
	// P's values precede ε, and the top coefficients precede the queries.
	b := zktest.Bind(must(hash.Decode(first.Seal)), func(m *machine.Machine) {
		seal.Kinds()[first.Places[0].Kind-1].Key.Verify(m, m.ConstDigest(hash.Digest{1}))
	})
	if b.Loose > 0 {
		t.Errorf("%d elements of a seal are neither absorbed nor under a root", b.Loose)
	}
	list := strings.ReplaceAll(b.String(), "circuit.Verify > circuit.VerifyWiring > circuit.verifyHidden > ", "")
	zktest.Golden(t, "testdata/fiat-shamir-seal.txt", []byte(list))
}

// Whoever guesses a model's weights can compile them, and look for any digest of that card in the true one.
func TestASaltBlindsEveryDigestOfTheCard(t *testing.T) {
	seen := map[string]bool{}
	for _, salt := range []string{"", "one secret", "another"} {
		m := generate(synth.Spec{Inputs: 4, Width: 8, Layers: 2, Outputs: 1})
		m.Salt = []byte(salt)
		p := newProver(m, 2, 1, 4)
		for _, digest := range regexp.MustCompile("[0-9a-f]{64}").FindAllString(string(p.manifest.card.Bytes()), -1) {
			if seen[digest] {
				t.Errorf("with the salt %q, the card still has %s", salt, digest)
			}
			seen[digest] = true
		}
		if salt == "another" {
			b, claims := newBatch(p, 1, 1, 1)
			must(0, p.ProveBatch(t.Context(), b, claims, nil))
		}
	}
}
