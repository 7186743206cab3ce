package seal

import (
	_ "embed"
	"encoding/hex"
	"encoding/json"
	"math"
	"slices"
	"sync"

	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
)

// table has every kind. TestTheTableOfKinds writes it, and computes each wiring root and length.
//
//go:embed kinds.json
var table []byte

// A row is a kind, as the table spells it.
type row struct {
	Stack  circuit.Stack `json:"stack"`
	Seal   circuit.Shape `json:"seal"`
	Wiring string        `json:"wiring"` // in hex
	Bytes  int           `json:"bytes"`
}

// Kinds is the verifier's table. A receipt names an entry by its number, counted from 1, so the
// table may only grow. The caller must not change it.
var Kinds = sync.OnceValue(func() (kinds []Kind) {
	var rows []row
	if err := json.Unmarshal(table, &rows); err != nil {
		panic(err)
	}
	for _, r := range rows {
		wiring, _ := hex.DecodeString(r.Wiring)
		kinds = append(kinds, Kind{r.Stack, circuit.Key{Shape: r.Seal, Wiring: hash.Reduce([32]byte(wiring))}, r.Bytes, len(kinds) + 1})
	}
	return kinds
})

// Made is the kinds that this release makes, ascending by units: the table's last of each size. The caller must not change it.
var Made = sync.OnceValue(func() (made []Kind) {
	for _, k := range Kinds() {
		if i := slices.IndexFunc(made, func(other Kind) bool { return other.Stack.Units == k.Stack.Units }); i >= 0 {
			made[i] = k
		} else {
			made = append(made, k)
		}
	}
	return made
})

// Form is that of every kind's units.
func Form() circuit.Form { return Kinds()[0].Stack.Form }

// Bits is the level of the weakest kind, which is the one that a forger would choose.
var Bits = sync.OnceValue(func() float64 {
	bits := math.Inf(1)
	for _, k := range Kinds() {
		bits = min(bits, k.Bits())
	}
	return bits
})
