package proof

// Verifying a proof of the ends takes a join about 4,000 hashes and 20,000 gates, which is more than a small batch's rows take.
// So a small batch in one slice has its ends in the clear (docs/reference/protocol.md, section 9): their proof is the rows
// themselves, the last join hashes those to the batch root, and the slice's verifier is given the same wires.
//
// The two leaves still name their links by digests, so that a scheduler can tell who lied if they don't meet. No circuit
// checks those digests. The batch root binds the rows, and every transcript starts from the batch root.

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/proof/lower"
	"github.com/sliceproof/sliceproof/internal/proof/slice"
	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/soundness"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

// maxClearHashes bounds the hashes of the rows of a batch whose ends are in the clear. Its last join then still fits in two units.
const maxClearHashes = 5000

// clearRows is the most rows of a batch whose ends are in the clear. It is zero unless one slice has the ends' links and no others.
func (p *plan) clearRows() int {
	if len(p.Slices) > 1 || !slices.Equal(p.Tree[0].Links, p.Tree[1].Links) {
		return 0
	}
	one, _, _ := p.endsSize(1)
	two, _, _ := p.endsSize(2)
	return maxClearHashes / (two - one)
}

// clear reports whether the class has its ends in the clear.
func (c class) clear() bool { return c.statements(0).Clear }

// isRows reports whether a node is such ends, which have no key and no opening.
func (c class) isRows(node int) bool { return c.Tree[node].Kind == Ends && c.clear() }

// program compiles one of the plan's slices for batches of so many rows.
func (p *plan) program(compiler *lower.Compiler, node, rows int) (*lower.Program, error) {
	most := p.clearRows()
	if rows > most {
		return compiler.Slice(p.Slices[node], rows)
	}
	program, err := compiler.ClearSlice(rows)
	if err == nil {
		program.MaxRows = min(program.MaxRows, most)
	}
	return program, err
}

// clearLen counts the extension elements with which one of a node's links is sent in the clear.
func (c class) clearLen(t model.TensorID) int {
	if !c.clear() {
		return 0
	}
	return c.Rows * circuit.PackedLen(c.Widths[t])
}

// readClear takes a link from the machine's input, if the class has it in the clear (protocol.md, section 9).
func (c class) readClear(m *machine.Machine, t model.TensorID) slice.Packed {
	exts := make([]machine.Wire, c.clearLen(t))
	for i := range exts {
		exts[i] = m.Input()
	}
	return slices.Collect(slices.Chunk(exts, circuit.PackedLen(c.Widths[t])))
}

// bytesOf is a tensor of bytes as a matrix.
func bytesOf(a *tensor.Array) *model.Matrix {
	x, values := model.NewMatrix(a.Shape.Len(), a.Rows), make([]int32, a.Len())
	a.Read(values, 0)
	for i, v := range values {
		x.Codes[i] = byte(v)
	}
	return x
}

// pack is a link in the clear: its rows, packed, one after another.
func pack(x *model.Matrix) (exts []field.Ext) {
	for _, row := range x.Requests() {
		exts = append(exts, circuit.Pack(row)...)
	}
	return exts
}

func clearDigest(exts []field.Ext) hash.Digest {
	return hash.Text("clear link", hash.Encode(nil, exts...))
}

// setClear adds a link to the span.
func (s spanValues) setClear(t model.TensorID, x *model.Matrix) {
	s.clear[t] = pack(x)
	s.links[t] = clearDigest(s.clear[t])
}

// clearEnds adds the rows' links to the span, and returns the proof of the ends.
func (c class) clearEnds(node int, s spanValues, rows []Row) []byte {
	for i, x := range rowMatrices(c.feeds(), rows) {
		s.setClear(c.Fed[i], x)
	}
	return s.encode(c.Tree[node], rowInput(rows))
}

// proveClearEnds is clearEnds for rows that must have the batch root.
func (c class) proveClearEnds(node int, s spanValues, rows []Row) ([]byte, error) {
	proof := c.clearEnds(node, s, rows)
	if err := c.check(node, s, rowInput(rows)); err != nil {
		return nil, fmt.Errorf("%v %d: %w", Ends, node, err)
	}
	return proof, nil
}

// No other proof opens what such a slice commits to, so its codes may go beyond the unique decoding radius. The rates descend.
var clearCodes = [][]whir.Code{
	{{LogRate: 1}},
	{{LogRate: 2, Johnson: 4}, {LogRate: 2, Johnson: 6}},
	{{LogRate: 3, Johnson: 3}, {LogRate: 3, Johnson: 4}, {LogRate: 3, Johnson: 6}},
	{{LogRate: 4, Johnson: 3}, {LogRate: 4, Johnson: 4}},
}

// slackGoal is for a last join that has room to spare in its unit, so that the verifier's hashes cost little.
var slackGoal = whir.Goal{Bits: soundness.Target, Hash: 2_000, Wide: true}

// unitSeconds is what one more unit took a stack and its seal, at the frozen prices.
const unitSeconds = 0.045

// sliceSeconds is the slice's time at the frozen prices, with the grinding and the later oracles, which those take for constant.
func (c class) sliceSeconds() float64 {
	seconds := c.frozenCost(0).CoreSeconds
	for _, o := range c.openings(0) {
		seconds += float64(o.Overhead()) / 1e9
	}
	return seconds
}

// tuneClear chooses the openings at which the slice and its last join cost least together. A unit costs the same however full it is.
func (c class) tuneClear() {
	k, last := &c.Keys[0], &c.Keys[c.last()]
	units := func(openings nodeKey) int {
		*k, *last = openings, nodeKey{}
		c.shapeCircuit(c.last())
		return c.units()
	}
	type choice struct {
		nodeKey
		seconds float64
	}
	var choices []choice
	openings, briefest := c.clearOpenings()
	for _, *k = range openings {
		choices = append(choices, choice{*k, c.sliceSeconds()})
	}
	slices.SortStableFunc(choices, func(a, b choice) int { return cmp.Compare(a.seconds, b.seconds) })

	// Each try records the last join. One of many units will have a proof of its own, whose cost has no steps to look for.
	best, least, fewest := choices[0], math.Inf(1), units(briefest)
	for _, choice := range choices {
		if fewest > manyUnits || choice.seconds+unitSeconds*float64(fewest) >= least {
			break
		}
		if all := choice.seconds + unitSeconds*float64(units(choice.nodeKey)); all < least {
			best, least = choice, all
		}
	}
	*k, *last = best.nodeKey, nodeKey{}
}

// clearOpenings lists some ways to open the slice, at each rate. A small key is best opened together with the witness, since the two
// then share their queries' bits and their later oracles. A greater height takes fewer wide hashes, and more narrow ones.
// briefest is the one whose verifier should be smallest.
func (c class) clearOpenings() (choices []nodeKey, briefest nodeKey) {
	key, others := c.statements(0).ByHeight(c.Rows)
	both := func(logRows int) []whir.Layout { return slices.Concat(key(logRows), others(logRows)) }
	keyOpening := tuneKey(key)
	for _, codes := range clearCodes {
		for _, goal := range []whir.Goal{leafGoal, slackGoal} {
			goal, logRows := goal.Choose(codes, both)
			for _, height := range []int{logRows, logRows + 1} {
				if joint, _ := goal.Tune(both(height)...); joint.Oracles != nil {
					choices = append(choices, nodeKey{Opening: joint, KeyOpening: slice.WithWitness(joint)})
				}
			}
			goal, logRows = goal.Choose(codes, others)
			if own, _ := goal.Tune(others(logRows)...); own.Oracles != nil {
				choices = append(choices, nodeKey{Opening: own, KeyOpening: keyOpening})
			}
		}
	}
	goal := leafGoal
	goal.Hash *= 64
	goal, logRows := goal.Choose(clearCodes[len(clearCodes)-1], both)
	joint, _ := goal.Tune(both(logRows)...)
	return choices, nodeKey{Opening: joint, KeyOpening: slice.WithWitness(joint)}
}
