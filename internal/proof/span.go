package proof

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/proof/slice"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/receipt"
)

// A span is the one statement that every proof makes: for this model and this
// batch, the node's leaves hold of the tensors with these commitments. Several
// nodes can take their statements from one span, which then makes them agree.
type span struct {
	model, batch machine.Digest
	links        map[model.TensorID]machine.Digest
	clear        map[model.TensorID]slice.Packed // empty for each link that is not in the clear
}

// A spanValues is a span outside any machine.
type spanValues struct {
	model, batch hash.Digest
	links        map[model.TensorID]hash.Digest
	clear        map[model.TensorID][]field.Ext
}

// newSpan is a span that has no links yet.
func newSpan(modelCommitment, batchRoot receipt.Digest) spanValues {
	return spanValues{hash.Reduce(modelCommitment), hash.Reduce(batchRoot), map[model.TensorID]hash.Digest{}, map[model.TensorID][]field.Ext{}}
}

// readSpan takes a span with the given links from the machine's input (protocol.md, section 9).
func (c class) readSpan(m *machine.Machine, links []model.TensorID) span {
	s := readDigests(m, links)
	for _, t := range links {
		s.clear[t] = c.readClear(m, t)
	}
	return s
}

// readDigests takes all of a span that its statements depend on (protocol.md, section 9).
func readDigests(m *machine.Machine, links []model.TensorID) span {
	s := span{m.InputDigest(), m.InputDigest(), map[model.TensorID]machine.Digest{}, map[model.TensorID]slice.Packed{}}
	for _, t := range links {
		s.links[t] = m.InputDigest()
	}
	return s
}

// input is what readSpan reads.
func (s spanValues) input(links []model.TensorID) []field.Ext {
	return append(hash.Exts(s.model, s.batch), s.linkExts(links)...)
}

// linkExts is some links' digests, and then those links that are in the clear.
func (s spanValues) linkExts(links []model.TensorID) []field.Ext {
	return append(hash.Exts(pick(s.links, links)...), slices.Concat(pick(s.clear, links)...)...)
}

// pick lists the values of some tensors.
func pick[V any](values map[model.TensorID]V, tensors []model.TensorID) []V {
	picked := make([]V, len(tensors))
	for i, t := range tensors {
		picked[i] = values[t]
	}
	return picked
}

// statement is the public input of a node's proof (protocol.md, section 9).
func (s span) statement(m *machine.Machine, n Node, rows int) machine.Digest {
	if n.Kind == LastJoin {
		return receipt.BatchStatement(m, s.model, s.batch)
	}
	place := m.Const(field.Ext{field.New(uint32(n.First)), field.New(uint32(n.End)), field.New(uint32(rows))})
	exts := append(machine.Exts(append([]machine.Digest{s.model, s.batch}, pick(s.links, n.Links)...)...), place)
	return m.Sum(hash.IV(hash.Span, len(exts)), exts...)
}

func (s spanValues) statement(n Node, rows int) hash.Digest {
	native := machine.NewNative(s.input(n.Links), 0)
	m := machine.New(native)
	return native.Digest(readDigests(m, n.Links).statement(m, n, rows))
}
