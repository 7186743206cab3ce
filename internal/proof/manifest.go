package proof

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/proof/slice"
	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
	"github.com/sliceproof/sliceproof/receipt"
)

// A Manifest is a compiled model: its card, and the shape and key of every node.
// It is enough to verify any proof of the tree, and holds no weights. The card has
// its digest, so the model commitment vouches for all of it.
type Manifest struct {
	card *receipt.Card
	plan plan
	// encoded is the card, a newline, and the plan.
	encoded []byte
}

// A plan is a manifest without its card.
type plan struct {
	Widths  []int            `json:"widths"`
	Rooms   []int            `json:"rooms"` // the widths that tensors are committed with
	Live    [][]int          `json:"live"`  // each slice's sizes before padding
	Inputs  []model.TensorID `json:"inputs"`
	Outputs []model.TensorID `json:"outputs"`
	Cuts    []model.Slice    `json:"cuts"`
	Slices  []slice.Shape    `json:"slices"`
	Tree    []Node           `json:"tree"`
	Classes []classKeys      `json:"classes"`
}

type classKeys struct {
	Rows int       `json:"rows"`
	Keys []nodeKey `json:"keys"` // by node
}

// A nodeKey is what a node's key has besides the plan.
type nodeKey struct {
	Hashes  int            `json:"hashes,omitempty"`
	Gates   int            `json:"gates,omitempty"`
	Opening whir.Params    `json:"opening"`
	Root    receipt.Digest `json:"root"`
}

// A class is the plan for batches of one size.
type class struct {
	*plan
	classKeys
}

func (c class) sliceKey(node int) slice.Key {
	k := c.Keys[node]
	return slice.Key{Shape: c.Slices[node], Live: c.Live[node], Rows: c.Rows, Opening: k.Opening, Weights: hash.Reduce(k.Root)}
}

func (c class) circuitKey(node int) circuit.Key {
	k := c.Keys[node]
	key := circuit.Key{Shape: circuit.Shape{Hashes: k.Hashes, Gates: k.Gates, Opening: k.Opening}, Wiring: hash.Reduce(k.Root)}
	if c.Tree[node].Kind == Ends {
		key.Feeds = c.feeds()
	}
	return key
}

// ParseManifest inverts Bytes.
func ParseManifest(b []byte) (*Manifest, error) {
	card, rest, _ := bytes.Cut(b, []byte{'\n'})
	m := &Manifest{encoded: b}
	var err error
	if m.card, err = receipt.ParseCard(card); err != nil {
		return nil, err
	}
	if sha256.Sum256(rest) != m.card.Manifest {
		return nil, errors.New("the manifest is not the one that its card names")
	}
	if err := json.Unmarshal(rest, &m.plan); err != nil {
		return nil, fmt.Errorf("manifest: %w", err)
	}
	if len(m.plan.Tree) < 4 || !slices.EqualFunc(m.plan.Classes, m.card.Classes, func(k classKeys, c receipt.Class) bool {
		return k.Rows == c.Rows && len(k.Keys) == len(m.plan.Tree) && k.Keys[len(k.Keys)-1].Root == c.RootKey
	}) {
		return nil, errors.New("the manifest's keys are not its card's")
	}
	return m, nil
}

// Bytes encodes the manifest. The caller must not change it.
func (m *Manifest) Bytes() []byte { return m.encoded }

// Card is the model card.
func (m *Manifest) Card() *receipt.Card { return m.card }

// Tree is the nodes, which are the same for every class. Children come before
// their parents, and the last is the root.
func (m *Manifest) Tree() []Node { return m.plan.Tree }

// Width counts a tensor's channels.
func (m *Manifest) Width(t model.TensorID) int { return m.plan.Widths[t] }

// Classes lists the sizes that a batch can have, in ascending order.
func (m *Manifest) Classes() []int {
	var rows []int
	for _, c := range m.plan.Classes {
		rows = append(rows, c.Rows)
	}
	return rows
}

func (m *Manifest) class(rows int) (class, error) {
	i := slices.Index(m.Classes(), rows)
	if i < 0 {
		return class{}, fmt.Errorf("the model has no batches of %d", rows)
	}
	return class{&m.plan, m.plan.Classes[i]}, nil
}
