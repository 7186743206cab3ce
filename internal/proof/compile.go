package proof

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/parallel"
	"github.com/sliceproof/sliceproof/internal/proof/slice"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/soundness"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
	"github.com/sliceproof/sliceproof/receipt"
)

// sizeClasses are the sizes of batch. The small ones are far apart because they
// cost little more than an empty batch.
var sizeClasses = []int{16, 128, 512, 1024, 2048, 4096, 8192, 16384}

// maxTaskMemory leaves out the classes whose tasks no ordinary machine could hold.
const maxTaskMemory = 6 << 30

// treeGoal is for every proof but the last two. Its code must stay within the unique
// decoding radius: beyond it a root binds a list, and two slices could open one link
// to different activations.
var treeGoal = whir.Goal{Bits: soundness.Target, First: whir.Code{LogRate: 1}, Hash: 10_000}

// topGoals are for the root's child, which takes the first that lets its verifier fit
// the root's shape.
var topGoals = []whir.Goal{
	treeGoal,
	{Bits: soundness.Target, First: whir.Code{LogRate: 1}, Hash: 50_000},
	{Bits: soundness.Target, First: whir.Code{LogRate: 1}, Hash: 250_000},
	{Bits: soundness.Target, First: whir.Code{LogRate: 2, Johnson: 3}, Hash: 250_000},
	{Bits: soundness.Target, First: whir.Code{LogRate: 3, Johnson: 3}, Hash: 2_000_000},
}

// Compile cuts a model into at most so many slices, and makes every key. The result
// is the same on every machine. progress may be nil.
func Compile(ctx context.Context, m *model.Model, slices int, progress func(done, total int)) (*Manifest, error) {
	return compile(ctx, m, slices, sizeClasses, progress)
}

func compile(ctx context.Context, m *model.Model, count int, sizes []int, progress func(done, total int)) (*Manifest, error) {
	if count < 1 {
		return nil, fmt.Errorf("a model can't be cut into %d slices", count)
	}
	card := receipt.Card{Inputs: Ports(m.Inputs), Outputs: Ports(m.Outputs), Graph: m.Digest(), Parameters: m.Parameters()}
	if width := max(receipt.Width(card.Inputs), receipt.Width(card.Outputs)); width > receipt.MaxWidth {
		return nil, fmt.Errorf("the model takes or gives %d values, and at most %d are allowed", width, receipt.MaxWidth)
	}
	p := newPlan(m, count)
	if err := p.addClasses(sizes); err != nil {
		return nil, err
	}

	// One job for each slice, since its classes share the tables and often the
	// commitment, and one for each circuit of each class.
	var jobs []job
	for node := range p.Slices {
		jobs = append(jobs, job{memory: class{p, p.Classes[0]}.cost(node).Memory, run: func(context.Context) error {
			p.commitSlice(m, node)
			return nil
		}})
	}
	for _, keys := range p.Classes {
		c, base := class{p, keys}, len(jobs)-len(p.Slices)
		for node := len(p.Slices); node < len(p.Tree); node++ {
			j := job{memory: 1 << 29, run: func(context.Context) error { return c.commitCircuit(node) }}
			for _, child := range p.Tree[node].Children {
				if child >= len(p.Slices) {
					child += base
				}
				j.after = append(j.after, child)
			}
			if first := p.firstShared(); p.Tree[node].Shared && node != first {
				j.after, j.run = append(j.after, base+first), func(context.Context) error {
					c.Keys[node] = c.Keys[first]
					return nil
				}
			}
			jobs = append(jobs, j)
		}
	}
	if err := runJobs(ctx, jobs, progress); err != nil {
		return nil, err
	}
	return p.seal(card)
}

// Ports is how a card lists a model's inputs or outputs.
func Ports(from []model.Port) (to []receipt.Port) {
	for _, p := range from {
		port := receipt.Port{
			Name: strings.ToValidUTF8(p.Name, "?"), Datatype: p.Datatype, Shape: p.Shape,
			Scale: p.Scale, Zero: p.Zero, Values: p.Values, Codes: p.Codes, Stages: stages(p.Stages),
		}
		for _, r := range p.Readings {
			port.Readings = append(port.Readings, receipt.Reading{Columns: r.Columns, Stages: stages(r.Stages), Scale: r.Scale, Zero: r.Zero, Rows: r.Rows})
		}
		to = append(to, port)
	}
	return to
}

func stages(from []model.Stage) (to []receipt.Stage) {
	for _, s := range from {
		to = append(to, receipt.Stage(s))
	}
	return to
}

// newPlan is a plan without classes.
func newPlan(m *model.Model, count int) *plan {
	p := &plan{Widths: m.Widths, Cuts: m.Cut(count)}
	for _, port := range m.Inputs {
		p.Inputs = append(p.Inputs, port.Tensor)
	}
	for _, port := range m.Outputs {
		p.Outputs = append(p.Outputs, port.Tensor)
	}
	n := len(p.Cuts)
	p.Slices = make([]slice.Shape, n)
	leaves := make([]Node, n+1)
	parallel.For(n, func(i int) {
		p.Slices[i] = slice.NewProgram(m, p.Cuts[i]).Shape
		leaves[i] = Node{Kind: Slice, First: i, End: i + 1}
		leaves[i].Reads, leaves[i].Links = slice.Links(m, p.Cuts[i])
	})
	leaves[n] = Node{Kind: Ends, First: n, End: n + 1, Links: linksOf([]Node{{Links: p.Inputs}, {Links: p.Outputs}})}
	arity, firsts := p.repeats(leaves)
	p.pad(arity, firsts)
	p.Tree = grow(leaves, arity, firsts)
	return p
}

// addClasses adds the sizes of batch, up to the first that could not be proved.
func (p *plan) addClasses(sizes []int) error {
	// A model whose smallest batch is too large already may as well have those that
	// take little more.
	limit := max(maxTaskMemory, p.newClass(sizeClasses[0]).memory()*3/2)
	for _, rows := range sizes {
		c := p.newClass(rows)
		err := c.sound()
		if len(p.Classes) > 0 && (err != nil || c.memory() > limit) {
			break
		}
		if err != nil {
			return err
		}
		p.Classes = append(p.Classes, c.classKeys)
	}
	return nil
}

// newClass tunes the leaves' openings for batches of so many rows. Leaves share
// commitments, so all have one height.
func (p *plan) newClass(rows int) class {
	c := class{p, classKeys{rows, make([]nodeKey, len(p.Tree))}}
	var leaves []func(logRows int) []whir.Layout
	for _, s := range p.Slices {
		leaves = append(leaves, func(logRows int) []whir.Layout { return s.Layouts(rows, logRows) })
	}
	ends := c.endsShape()
	leaves = append(leaves, ends.Layouts)
	logRows := treeGoal.Height(leaves...)
	for node, layouts := range leaves {
		c.Keys[node].Opening, _ = treeGoal.Tune(layouts(logRows)...)
	}
	c.Keys[len(p.Slices)].Hashes, c.Keys[len(p.Slices)].Gates = ends.Hashes, ends.Gates
	return c
}

// spareGates is room for constants that happen to coincide when a circuit is sized
// ahead of its real ones.
const spareGates = 4

// endsShape finds the size of the ends' circuit, which is linear in the rows, without
// recording one that may be too large to hold.
func (c class) endsShape() circuit.Shape {
	size := func(rows int) (hashes, gates int) {
		return class{c.plan, classKeys{rows, make([]nodeKey, len(c.Tree))}}.ends(len(c.Slices)).Size()
	}
	one, gates := size(1)
	two, _ := size(2)
	return circuit.Shape{Hashes: one + (c.Rows-1)*(two-one), Gates: gates + spareGates, Feeds: c.feeds()}
}

// sound says why the class's leaves could not be proved at all, if they could not.
func (c class) sound() error {
	for node := range len(c.Slices) + 1 {
		if _, err := c.profile(node); err != nil {
			return fmt.Errorf("%v %d is too large: %w; cut the model into more slices", c.Tree[node].Kind, node, err)
		}
	}
	return nil
}

// memory is the most that a leaf, or a join of leaves, would take. Higher joins open only
// two matrices of each child.
func (c class) memory() (most int64) {
	for node, n := range c.Tree {
		if n.Children == nil {
			most = max(most, c.cost(node).Memory)
		} else if slices.Max(n.Children) <= len(c.Slices) {
			most = max(most, c.joinMemory(node))
		}
	}
	return most
}

func (c class) profile(node int) (soundness.Profile, error) {
	if c.Tree[node].Kind == Slice {
		return c.sliceKey(node).Profile()
	}
	return c.circuitKey(node).Profile()
}

// commitSlice completes a slice's key in every class.
func (p *plan) commitSlice(m *model.Model, node int) {
	program := p.program(m, node)
	roots := map[int]receipt.Digest{} // by height
	for _, c := range p.Classes {
		k := &c.Keys[node]
		if _, ok := roots[k.Opening.LogRows]; !ok {
			var memory arena.Arena
			roots[k.Opening.LogRows] = hash.Bytes(program.Commit(&memory, k.Opening, nil).Root())
			memory.Release()
		}
		k.Root = roots[k.Opening.LogRows]
	}
}

// shapeCircuit records a node's circuit, and gives its key all but the root.
func (c class) shapeCircuit(node int) *circuit.Circuit {
	recorded := c.circuit(node)
	switch c.Tree[node].Kind {
	case Root:
		shape := receipt.RootShape()
		c.Keys[node] = nodeKey{Hashes: shape.Hashes, Gates: shape.Gates, Opening: shape.Opening}
	case Join:
		c.tuneJoin(node, recorded)
	}
	return recorded
}

// commitCircuit completes the key of a node whose children's keys are complete.
func (c class) commitCircuit(node int) error {
	recorded := c.shapeCircuit(node)
	shape := c.circuitKey(node).Shape
	if !recorded.Fits(shape) {
		return fmt.Errorf("the %v's circuit is too large; cut the model into more slices", c.Tree[node].Kind)
	}
	c.Keys[node].Root = hash.Bytes(recorded.Key(shape).Wiring)
	return nil
}

func (c class) tuneJoin(node int, recorded *circuit.Circuit) {
	k := &c.Keys[node]
	k.Hashes, k.Gates = recorded.Size()
	layouts := c.circuitKey(node).Layouts
	tune := func(goal whir.Goal) { k.Opening, _ = goal.Tune(layouts(goal.Height(layouts))...) }
	root := len(c.Tree) - 1
	if node != root-1 {
		tune(treeGoal)
		return
	}
	room := receipt.RootShape()
	room.Gates -= spareGates
	for _, goal := range topGoals {
		if tune(goal); c.join(root).Fits(room) {
			return
		}
	}
}

// seal finishes the card, which refuses parameters that are too weak.
func (p *plan) seal(card receipt.Card) (*Manifest, error) {
	card.Slices, card.Levels = len(p.Slices), make([]receipt.Level, Root+1)
	for _, keys := range p.Classes {
		card.Classes = append(card.Classes, receipt.Class{Rows: keys.Rows, RootKey: keys.Keys[len(p.Tree)-1].Root})
		for node, n := range p.Tree {
			profile, err := class{p, keys}.profile(node)
			if err != nil {
				return nil, fmt.Errorf("%v %d: %w", n.Kind, node, err)
			}
			// With a margin, so that no machine's last bit of a logarithm breaks a tie.
			if weakest := &card.Levels[n.Kind]; weakest.Name == "" || profile.Bits() < weakest.Bits()-1e-6 {
				*weakest = receipt.Level{Name: n.Kind.String(), Profile: profile}
			}
		}
	}
	encoded, err := json.Marshal(p)
	if err != nil {
		return nil, err
	}
	card.Manifest = sha256.Sum256(encoded)
	sealed, err := receipt.NewCard(card)
	if err != nil {
		return nil, err
	}
	return ParseManifest(slices.Concat(sealed.Bytes(), []byte{'\n'}, encoded))
}
