package proof

import (
	"errors"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/receipt"
)

var (
	// ErrBatch says that the rows given to the ends are not the batch's.
	ErrBatch = errors.New("the inputs and outputs are not those of the batch root")
	// ErrLink says that two children of a join hold different activations.
	ErrLink = errors.New("two proofs do not meet")
)

// A Task is one node of one batch. With the model commitment, it names a proof.
type Task struct {
	Rows, Slices int
	BatchRoot    receipt.Digest
	Node         int
}

// Links is the commitments that a proof has for its node's links. Two proofs meet
// if they agree on every tensor that both have.
type Links map[model.TensorID]receipt.Digest

// start checks that a task exists and is of one of the given kinds, if any are
// given. It returns the task's span, so far without links.
func (m *Manifest) start(t Task, kinds ...Kind) (class, spanValues, error) {
	c, err := m.class(t.Rows, t.Slices)
	if err == nil && (t.Node < 0 || t.Node >= len(c.Tree) || kinds != nil && !slices.Contains(kinds, c.Tree[t.Node].Kind)) {
		err = fmt.Errorf("the tree has no node %d of that kind", t.Node)
	}
	return c, spanValues{hash.Reduce(m.card.Commitment()), hash.Reduce(t.BatchRoot), map[model.TensorID]hash.Digest{}}, err
}

// encode writes a node's proof: the commitments to its links, and then its extension elements.
func (s spanValues) encode(n Node, exts []field.Ext) []byte {
	b := make([]byte, 0, (2*len(n.Links)+len(exts))*hash.ExtSize)
	return hash.Encode(hash.Encode(b, hash.Exts(pick(s.links, n.Links)...)...), exts...)
}

// decode inverts encode, and adds the proof's links to s. A link that s has already
// stays as it is, and meets says whether all of those were the proof's too.
func (s spanValues) decode(n Node, proof []byte) (exts []field.Ext, meets bool, err error) {
	if exts, err = hash.Decode(proof); err != nil {
		return nil, false, err
	}
	if len(exts) < 2*len(n.Links) {
		return nil, false, machine.ErrLength
	}
	meets = true
	for _, t := range n.Links {
		link := hash.FromExts(exts[0], exts[1])
		if _, ok := s.links[t]; !ok {
			s.links[t] = link
		}
		meets, exts = meets && s.links[t] == link, exts[2:]
	}
	return exts, meets, nil
}

// Verify checks the proof of any node but the last by itself, with the verifier that its parent's circuit is a
// recording of (protocol.md, section 9).
func (m *Manifest) Verify(t Task, proof []byte) (Links, error) {
	c, s, err := m.start(t, Slice, Ends, Join)
	if err != nil {
		return nil, err
	}
	n := c.Tree[t.Node]
	exts, _, err := s.decode(n, proof)
	if err == nil {
		_, err = machine.CheckInStages(append(s.input(n.Links), exts...), func(m *machine.Machine) []machine.Digest {
			c.verify(m, t.Node, readSpan(m, n.Links))
			return nil
		})
	}
	if err != nil {
		return nil, fmt.Errorf("%v %d: %w", n.Kind, t.Node, err)
	}
	return s.exposed(), nil
}

// ReadLinks returns the links that a proof claims, without verifying it.
func (m *Manifest) ReadLinks(t Task, proof []byte) (Links, error) {
	c, s, err := m.start(t)
	if err == nil {
		n := c.Tree[t.Node]
		_, _, err = s.decode(n, proof[:min(len(proof), 2*len(n.Links)*hash.ExtSize)])
	}
	if err != nil {
		return nil, err
	}
	return s.exposed(), nil
}

func (s spanValues) exposed() Links {
	links := Links{}
	for tensor, root := range s.links {
		links[tensor] = hash.Bytes(root)
	}
	return links
}
