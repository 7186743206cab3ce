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
	// ErrDigest says that a proof names a link by another digest than that of the values which it has in the clear.
	ErrDigest = errors.New("a link's digest is not that of its values")
	// ErrLink says that two children of a join hold different activations.
	ErrLink = errors.New("two proofs do not meet")
)

// A Task is one node of one batch. With the model commitment, it names a proof.
type Task struct {
	Rows, Slices int // Slices is its cut's number, as receipt.CutOf gives it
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
	return c, newSpan(m.card.Commitment(), t.BatchRoot), err
}

// encode writes a node's proof: the commitments to its links, those links that are in the clear, and then its extension elements.
func (s spanValues) encode(n Node, exts []field.Ext) []byte {
	links := s.linkExts(n.Links)
	return hash.Encode(hash.Encode(make([]byte, 0, (len(links)+len(exts))*hash.ExtSize), links...), exts...)
}

// decode inverts encode, and adds the proof's links to s. A link that s has already
// stays as it is, and meets says whether all of those were the proof's too.
func (c class) decode(node int, s spanValues, proof []byte) (exts []field.Ext, meets bool, err error) {
	n, own := c.Tree[node], newSpan(receipt.Digest{}, receipt.Digest{})
	if exts, err = own.decodeDigests(n, proof); err != nil {
		return nil, false, err
	}
	meets = true
	for _, t := range n.Links {
		if c.clear() {
			if len(exts) < c.clearLen(t) {
				return nil, false, machine.ErrLength
			}
			if own.clear[t], exts = exts[:c.clearLen(t)], exts[c.clearLen(t):]; clearDigest(own.clear[t]) != own.links[t] {
				return nil, false, ErrDigest
			}
		}
		if _, ok := s.links[t]; !ok {
			s.links[t], s.clear[t] = own.links[t], own.clear[t]
		}
		meets = meets && s.links[t] == own.links[t]
	}
	return exts, meets, nil
}

// decodeDigests adds to s the digests with which a proof begins, and returns the rest of the proof.
func (s spanValues) decodeDigests(n Node, proof []byte) (exts []field.Ext, err error) {
	if exts, err = hash.Decode(proof); err != nil {
		return nil, err
	}
	if len(exts) < 2*len(n.Links) {
		return nil, machine.ErrLength
	}
	for _, t := range n.Links {
		s.links[t], exts = hash.FromExts(exts[0], exts[1]), exts[2:]
	}
	return exts, nil
}

// Verify checks the proof of any node but the last by itself, with the verifier that its parent's circuit is a
// recording of (protocol.md, section 9).
func (m *Manifest) Verify(t Task, proof []byte) (Links, error) {
	c, s, err := m.start(t, Slice, Ends, Join)
	if err != nil {
		return nil, err
	}
	n := c.Tree[t.Node]
	exts, _, err := c.decode(t.Node, s, proof)
	if err == nil {
		err = c.check(t.Node, s, exts)
	}
	if err != nil {
		return nil, fmt.Errorf("%v %d: %w", n.Kind, t.Node, err)
	}
	return s.exposed(), nil
}

// check runs a node's verifier on a span, and on what follows the links in its proof.
func (c class) check(node int, s spanValues, exts []field.Ext) error {
	links := c.Tree[node].Links
	_, err := machine.CheckInStages(append(s.input(links), exts...), func(m *machine.Machine) []machine.Digest {
		c.verify(m, node, c.readSpan(m, links))
		return nil
	})
	return err
}

// ReadLinks returns the links that a proof claims, without verifying it.
func (m *Manifest) ReadLinks(t Task, proof []byte) (Links, error) {
	c, s, err := m.start(t)
	if err == nil {
		n := c.Tree[t.Node]
		_, err = s.decodeDigests(n, proof[:min(len(proof), 2*len(n.Links)*hash.ExtSize)])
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
