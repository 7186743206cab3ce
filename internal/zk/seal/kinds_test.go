package seal

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/soundness"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

var grow = flag.Bool("grow", false, "tune and add the kinds that the table lacks")

// What the kinds that this release makes were tuned for. They follow those of release 0.2.0. journal/one-unit.md has the alternatives.
var (
	tableForm  = circuit.Form{Hashes: 4096, Gates: 32768, Wides: 2048, LogRows: 14, LogRate: 3}
	tableUnits = []int{1, 2, 3, 4, 5, 6, 7, 8, 10, 12, 14, 16, 20, 24, 28, 32, 40}
)

const earlierKinds = 16

// A live request waits for a small stack's seal. So that grinds and hashes less, and is longer.
func tablePrices(units int) Prices {
	p := Prices{Stack: 8_000, Seal: 40_000, Code: whir.Code{LogRate: 3, Johnson: 3}}
	switch {
	case units <= 3:
		p.Code = whir.Code{LogRate: 2, Johnson: 4}
	case units <= 5:
		p.Code = whir.Code{LogRate: 2, Johnson: 5}
	case units > 12:
		p.Seal = 200_000
	}
	return p
}

// A counter counts the elements that a verifier reads.
type counter struct {
	machine.Backend
	n int
}

func (c *counter) Input() machine.Wire {
	c.n++
	return c.Backend.Input()
}

// Verifiers take the seals' keys on trust.
func TestTheTableOfKinds(t *testing.T) {
	kinds := Kinds()
	if *grow {
		for _, units := range tableUnits[len(kinds)-earlierKinds:] {
			kinds = append(kinds, Tune(tableForm, units, tablePrices(units)))
		}
	}
	var lines []string
	for _, k := range kinds {
		if k.Bits() < soundness.Target {
			t.Errorf("%d units: %.2f bits", k.Stack.Units, k.Bits())
		}
		wiring := hash.Bytes(k.Key.Wiring) // only the release that made an earlier kind has its circuit, and frozen receipts pin its key
		if k.Stack.Form == tableForm {
			wiring = hash.Bytes(Record(k.Stack).Key(k.Key.Shape).Wiring)
		}
		inputs := &counter{Backend: machine.NewNative(nil, 0)}
		k.Key.Verify(machine.New(inputs), machine.Digest{})
		lines = append(lines, string(must(json.Marshal(row{k.Stack, k.Key.Shape, fmt.Sprintf("%x", wiring), hash.ExtSize * inputs.n}))))
	}
	text := strings.NewReplacer(`"wirings"`, "\n \"wirings\"", `"witness"`, "\n \"witness\"", `"seal"`, "\n \"seal\"", `"wiring"`, "\n \"wiring\"",
		`{"log_rate"`, "\n  {\"log_rate\"").Replace(strings.Join(lines, ",\n"))
	zktest.Golden(t, "kinds.json", []byte("[\n"+text+"\n]\n"))
}

func TestEachTermOfAHidingOpeningIsCharged(t *testing.T) {
	level := must(Kinds()[0].Key.Profile())
	level.Opening.PadGrind--
	if level.Bits() >= soundness.Target {
		t.Error("the fold of the pads has more grinding than it needs, or is not charged")
	}
	hiding := level.Opening
	hiding.Oracles, hiding.PadGrind = slices.Clone(hiding.Oracles[:1]), 30
	hiding.Oracles[0].FoldGrind = 30 // so that the queries are the weakest round
	plain := hiding
	plain.Hiding = false
	if hiding.Bits(level.Exts) >= plain.Bits(level.Exts) {
		t.Error("the top coefficients are not charged")
	}
}

func TestTheSpecificationAndThePythonVerifierHaveTheTable(t *testing.T) {
	var lines []byte
	for i, k := range Kinds() {
		o := k.Key.Opening
		lines = fmt.Appendf(lines, "%2d %2d %6d %6d %d %d %d %x", i+1, k.Stack.Units, k.Key.Hashes, k.Key.Gates, o.LogRows, o.PadGrind,
			must(k.Key.Profile()).LookupGrind, hash.Bytes(k.Key.Wiring))
		for _, o := range o.Oracles {
			lines = fmt.Appendf(lines, " %d,%d,%d,%d,%d,%d,%d", o.LogRate, o.Johnson, o.Fold, o.FoldGrind, o.Queries, o.Strata, o.QueryGrind)
		}
		lines = append(lines, '\n')
	}
	old := regexp.MustCompile(`(?m)^ 1  .*\n([ \d]\d .*\n)*`)
	for _, path := range []string{"../../../docs/reference/protocol.md", "../../../reference/verify.py"} {
		text := old.ReplaceAllLiteral(must(os.ReadFile(path)), lines)
		if !bytes.Contains(text, lines) {
			t.Fatal(path, "has no place for the table")
		}
		zktest.Golden(t, path, text)
	}
}

// Anyone can commit to a wiring, and an opening that took it for a codeword would need half the queries.
func TestNoKindTrustsAMatrixOrShowsItsStack(t *testing.T) {
	for _, k := range Kinds() {
		oracles := slices.Concat(k.Stack.Wirings.Oracles, k.Stack.Witness.Oracles, k.Key.Opening.Oracles)
		if slices.ContainsFunc(oracles, func(o whir.Oracle) bool { return o.Honest }) || !k.Key.Opening.Hiding {
			t.Errorf("%+v", k)
		}
	}
}
