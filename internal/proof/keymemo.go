package proof

import (
	"errors"

	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/merkle"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

// A Key is that of a slice, of the ends or of a join. Hashing it takes several times as long as a small batch's proof, so
// a process that has done so can pass the top of its tree, the memo, to others. They check it against the manifest's root.
//
// A last join's memo is never passed on. Only by hashing its own wiring does a stack's prover learn that the manifest's
// root is true, and a false one would spoil the proof of all the members.
type Key struct{ name key }

// Key returns the key of a task, whatever its batch root.
func (m *Manifest) Key(t Task) (Key, error) {
	c, s, err := m.start(t, Slice, Ends, Join)
	if err != nil {
		return Key{}, err
	}
	if c.isRows(t.Node) {
		return Key{}, errors.New("ends that are in the clear have no key")
	}
	return Key{c.key(s.model, t.Node)}, nil
}

func (k Key) own() *whir.Memo { return &kept.memos(k.name)[0] }

// Known reports whether this process has the key's memo.
func (k Key) Known() bool { return k.own().Known() }

// Memo encodes this process's memo of the key. It is empty unless that is known.
func (k Key) Memo() []byte { return k.own().Bytes() }

// Check returns an error unless a memo is the key's.
func (k Key) Check(memo []byte) error {
	_, err := k.parse(memo)
	return err
}

// Learn is Check, and then spares this process from hashing the key.
func (k Key) Learn(memo []byte) error {
	top, err := k.parse(memo)
	if err == nil {
		k.own().Set(top)
	}
	return err
}

func (k Key) parse(memo []byte) (merkle.Tree, error) {
	return whir.ParseMemo(memo, hash.Reduce(k.name.root), k.name.height, k.name.honest)
}
