package body

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/seal"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
	"github.com/sliceproof/sliceproof/receipt"
)

// sealedMember has a real seal for a stack of four units. Its model is a circuit that accepts any batch.
var sealedMember = sync.OnceValue(func() Member {
	kind := seal.Made()[slices.IndexFunc(seal.Made(), func(k seal.Kind) bool { return k.Stack.Units >= 4 })]
	anything := seal.Form().Member(new(arena.Arena), circuit.Shape{}.Record(func(m *machine.Machine, _ [][][]machine.Wire) machine.Digest {
		return receipt.BatchStatement(m, m.InputDigest(), m.InputDigest())
	}), nil)
	m := member(2, 1, nil, request("acme", "a", 0))
	card := *m.Card
	card.Classes = []receipt.Class{{Rows: 2, Key: hash.Bytes(anything.Key())}}
	m.Card = must(receipt.NewCard(card))
	m.Requests[0].Header.Model = m.Card.Commitment()

	values := must(anything.Run(nil, hash.Exts(hash.Reduce(m.Card.Commitment()), hash.Reduce(m.Batch.Tree(m.Card).Root()))))
	stack := must(kind.Stack.Prove(context.Background(), []circuit.Run{{Member: anything, Values: values}}))
	proof, paths, err := seal.NewSealer(kind).Seal(context.Background(), stack, [32]byte{1})
	must(0, err)
	m.Batch.Proof, m.Batch.Place = hash.Encode(nil, proof...), receipt.Place{Kind: kind.Number, Index: paths[0].Place, Nonce: hash.Bytes(paths[0].Nonce)}
	for _, sibling := range paths[0].Siblings {
		m.Batch.Place.Path = append(m.Batch.Place.Path, hash.Bytes(sibling))
	}
	return m
})

func TestAThinSealGivesTheSameReceipt(t *testing.T) {
	m := sealedMember()
	data := stored(Draft{Members: []Member{m}})
	if 4*len(data) > 3*len(m.Batch.Proof) {
		t.Errorf("the segment has %d bytes, and its seal %d", len(data), len(m.Batch.Proof))
	}
	b := must(Open(must(store.ParseSegment(data)), ring))
	row := &must(b.Rows("acme"))[0]
	file := row.Receipt(must(b.Tree(row, m.Card))).Bytes()
	if !bytes.Equal(file, m.Batch.Tree(m.Card).Receipt(0).Bytes()) || !bytes.Equal(must(b.Proof()), m.Batch.Proof) {
		t.Error("other bytes come back")
	}
	must(receipt.Verify(file, receipt.Expect{Model: m.Card.Commitment()}))
}

func TestASealThatDoesNotVerifyIsStoredWhole(t *testing.T) {
	m := sealedMember()
	for at := 0; at < len(m.Batch.Proof); at += len(m.Batch.Proof) / 40 {
		spoiled, b := m, *m.Batch
		spoiled.Batch, b.Proof = &b, bytes.Clone(b.Proof)
		b.Proof[at] ^= 1
		if !bytes.Contains(stored(Draft{Members: []Member{spoiled}}), b.Proof) {
			t.Errorf("a change of byte %d would be lost", at)
		}
	}
}

func TestAChangedThinSealGivesNoReceipt(t *testing.T) {
	m := sealedMember()
	for name, spoil := range map[string]func(*thinSeal){
		"an element": func(s *thinSeal) { s.Rest[500] ^= 1 },
		"a row":      func(s *thinSeal) { s.Rows[5] ^= 1 },
		"the start":  func(s *thinSeal) { s.Start++ },
		"the kind":   func(s *thinSeal) { s.Kind-- },
		"all of it":  func(s *thinSeal) { *s = thinSeal{} },
	} {
		s := must(store.ParseSegment(stored(Draft{Members: []Member{m}})))
		var p payload
		must(0, codec.Unmarshal(s.Payload, &p))
		spoil(p.Thin)
		s.Payload = codec.Marshal(p)
		b := must(Open(s, ring))
		if _, err := b.Tree(&must(b.Rows("acme"))[0], m.Card); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheEncodingOfAThinSeal(t *testing.T) {
	rest := []field.Ext{{field.New(1), field.New(3), 0, field.New(field.P - 1)}}
	got := fmt.Sprintf("%x", codec.Marshal(payload{Thin: &thinSeal{Kind: 17, Start: 2, Rows: []int{3, 300}, Rest: pack(rest)}}))
	if got != "a3645365616cf6645468696e841102820319012c500100008001000000000000000000e00f6742617463686573f6" {
		t.Error(got)
	}
	for n := range 70 {
		if exts := zktest.Exts(n, n); !slices.Equal(unpack(pack(exts)), exts) {
			t.Errorf("%d elements don't come back", n)
		}
	}
}

func BenchmarkThinSeal(b *testing.B) {
	d := Draft{Members: []Member{sealedMember()}}
	s := must(store.ParseSegment(stored(d)))
	must(must(Open(s, ring)).Proof())
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			must(d.Encode(ring, time.Now()))
		}
	})
	b.Run("restore", func(b *testing.B) {
		for b.Loop() {
			must(must(Open(s, ring)).Proof())
		}
	})
}
