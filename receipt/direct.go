package receipt

import (
	"encoding/json"
	"errors"

	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/soundness"
)

// Direct is the kind of a seal that is a batch's last join itself, with no stack. Its key is in the card.
const Direct = 1 << 16

type directKey struct {
	Shape  circuit.Shape `json:"shape"`
	Wiring Digest        `json:"wiring"`
}

// DirectKey spells a key as a Class has it.
func DirectKey(shape circuit.Shape, wiring Digest) string {
	text, _ := json.Marshal(directKey{shape, wiring})
	return string(text)
}

var errDirect = errors.New("the class has no sound key for a direct seal")

// parseDirect is a prototype: it does not bound the counts of a hostile card.
func parseDirect(text string) (circuit.Key, error) {
	var k directKey
	if json.Unmarshal([]byte(text), &k) != nil || !k.Shape.Opening.Hiding || len(k.Shape.Feeds) > 0 || len(k.Shape.Opening.Oracles) == 0 || k.Shape.Opening.Oracles[0].Honest {
		return circuit.Key{}, errDirect
	}
	if profile, err := k.Shape.Profile(); err != nil || !(profile.Bits() >= soundness.Target) {
		return circuit.Key{}, errDirect
	}
	return circuit.Key{Shape: k.Shape, Wiring: hash.Reduce(k.Wiring)}, nil
}
