package translog_test

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	formats "github.com/transparency-dev/formats/log"
	tlogproof "github.com/transparency-dev/formats/proof"
	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"
	"golang.org/x/mod/sumdb/note"

	"github.com/sliceproof/sliceproof/internal/base/sparse"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/translog"
	"github.com/sliceproof/sliceproof/internal/storage/translog/logtest"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var noon = time.Date(2027, 1, 5, 12, 0, 0, 1, time.UTC)

const origin = "sliceproof/test/1-0000000000000000"

func key(id any) store.Key { return store.Key{Tenant: "acme", ID: fmt.Sprint(id)} }

// grow adds segments up to a size. Each fails the request that is named by its number.
func grow(h *logtest.History, size uint64) *logtest.History {
	for h.Size() < size {
		h.Fail(noon, "acme", fmt.Sprint(h.Size()+1), fmt.Sprint("other-", h.Size()))
	}
	return h
}

// The files are read here by the transparency-dev libraries, which share no code with ours.
func TestOtherLibrariesAcceptTheLog(t *testing.T) {
	h, verifier := grow(logtest.New(), 70), must(note.NewVerifier(logtest.PublicKey))
	log, ctx := h.Log(), t.Context()
	open := func(signed []byte) *formats.Checkpoint {
		c, _, _, err := formats.ParseCheckpoint(signed, origin, verifier)
		return must(c, err)
	}
	if empty := open(must(log.Checkpoint(ctx, 0))); !bytes.Equal(empty.Hash, rfc6962.DefaultHasher.EmptyRoot()) {
		t.Errorf("the empty log's root is %x", empty.Hash)
	}
	for to := uint64(1); to <= h.Size(); to++ {
		newer := open(must(log.Checkpoint(ctx, to)))
		for from := uint64(1); from <= to; from++ {
			var hashes [][]byte
			for line := range strings.FieldsSeq(string(must(log.Consistency(ctx, from, to)))) {
				hashes = append(hashes, must(base64.StdEncoding.DecodeString(line)))
			}
			older := open(must(log.Checkpoint(ctx, from)))
			if err := proof.VerifyConsistency(rfc6962.DefaultHasher, from, to, hashes, older.Hash, newer.Hash); err != nil {
				t.Fatalf("from %d to %d: %v", from, to, err)
			}
		}

		var p tlogproof.TLogProof
		must(0, p.Unmarshal(must(log.Inclusion(ctx, to, key(to)))))
		var hashes [][]byte
		for _, h := range p.Hashes {
			hashes = append(hashes, h[:])
		}
		const entrySize = 104 // as in docs/design/log.md
		c, entry := open(p.Checkpoint), rfc6962.DefaultHasher.HashLeaf(p.ExtraData[:entrySize])
		if err := proof.VerifyInclusion(rfc6962.DefaultHasher, p.Index, c.Size, entry, hashes, c.Hash); err != nil {
			t.Fatalf("segment %d: %v", to, err)
		}
	}
}

func TestAnAcceptanceIsNoCheckpoint(t *testing.T) {
	log := grow(logtest.New(), 1).Log()
	open := store.Status{Header: store.Header{Key: key(999999), Model: store.Digest{1}, InputCommitment: store.Digest{2}}, Accepted: noon}
	signed := must(log.Acceptance(t.Context(), open))
	want := logproof.Acceptance{Origin: origin, Time: noon, Tenant: "acme", ID: "999999", Model: receipt.Digest{1}, InputCommitment: receipt.Digest{2}}
	if got := must(logtest.Key.OpenAcceptance(signed)); got != want {
		t.Errorf("got %+v", got)
	}
	if _, err := logtest.Key.OpenCheckpoint(signed); err == nil {
		t.Error("it passes for a checkpoint")
	}
	if _, _, _, err := formats.ParseCheckpoint(signed, origin, must(note.NewVerifier(logtest.PublicKey))); err == nil {
		t.Error("it passes for a checkpoint in another library")
	}
	if _, err := logtest.Key.OpenAcceptance(must(log.Checkpoint(t.Context(), 1))); err == nil {
		t.Error("a checkpoint passes for an acceptance")
	}
	if _, err := logtest.Key.OpenAcceptance(bytes.Replace(signed, []byte("acme"), []byte("acne"), 1)); !errors.Is(err, logproof.ErrSignature) {
		t.Error("an altered one:", err)
	}
}

func TestANewGatewayReadsFewSegmentsAndSignsTheSameRoot(t *testing.T) {
	h := grow(logtest.New(), 1000)
	first := must(h.Log().Checkpoint(t.Context(), 1000))
	h.Reads.Store(0)
	if second := must(h.Log().Checkpoint(t.Context(), 1000)); !bytes.Equal(first, second) || h.Reads.Load() > 42 {
		t.Errorf("after %d reads it signed\n%s\nand not\n%s", h.Reads.Load(), second, first)
	}

	// After a restore, the cached hashes of the abandoned history are not used.
	restored := grow(h.Fork(500), 1000)
	var tree sparse.Dense
	for _, s := range restored.Segments {
		tree.Append(must(translog.NewBlock(t.Context(), s, nil)).Hash())
	}
	if c := must(logtest.Key.OpenCheckpoint(must(restored.Log().Checkpoint(t.Context(), 1000)))); c.Root != tree.Root(1000) {
		t.Error("the restored log has another root than its segments give")
	}
}

// batchOfThree is a segment of release 0.1.0 with results for a and b. Its third row is for a request that had an outcome already.
func batchOfThree() (*logtest.History, *receipt.Tree) {
	h := logtest.New().Fail(noon, "acme", "late")
	h.Card = must(receipt.ParseCard(must(os.ReadFile("../../../receipt/testdata/format-1/perceptron.card.json"))))
	b := &receipt.Batch{Rows: 4, PaddingOutput: []byte{0}, Proof: []byte("seal")}
	var outcomes []store.Outcome
	for i, id := range []string{"a", "b", "late"} {
		b.Entries = append(b.Entries, receipt.Entry{Tenant: "acme", ID: id, Output: []byte{byte(i)}})
		header := store.Header{Key: key(id), Model: h.Card.Commitment(), Fingerprint: store.Digest{byte(i)}}
		outcomes = append(outcomes, store.Outcome{Header: header, Row: i})
	}
	return h.Add(noon, b.Bytes(), outcomes[:2]...), must(receipt.ParseBatch(b.Bytes())).Tree(h.Card)
}

func TestAnInclusionFileIsForOneReceiptAndOneRequest(t *testing.T) {
	h, tree := batchOfThree()
	log, file := h.Log(), tree.Receipt(1).Bytes()
	inclusion := must(log.Inclusion(t.Context(), 2, key("b")))
	if logged := must(logtest.Key.VerifyReceipt(inclusion, file, &receipt.Digest{1})); logged.Segment != 2 || logged.Time != noon {
		t.Errorf("it proves %+v", logged)
	}
	if _, err := logtest.Key.VerifyReceipt(inclusion, file, &receipt.Digest{2}); !errors.Is(err, logproof.ErrNotIncluded) {
		t.Error("with another request:", err)
	}
	if _, err := logtest.Key.VerifyReceipt(must(log.Inclusion(t.Context(), 1, key("late"))), tree.Receipt(2).Bytes(), nil); err == nil {
		t.Error("a failure's file passes for a result's")
	}
	if _, err := log.Inclusion(t.Context(), 2, key("late")); !errors.Is(err, translog.ErrNoLeaf) {
		t.Error("a row that decides nothing is in the log:", err)
	}

	flip := func(b []byte, i int) []byte {
		b = slices.Clone(b)
		b[i] ^= 1
		return b
	}
	for i := len("sliceproof receipt\n"); i < len(file); i++ {
		if _, err := logtest.Key.VerifyReceipt(inclusion, flip(file, i), nil); err == nil {
			t.Errorf("byte %d of the receipt can be changed", i)
		}
	}
	// The last character of the signature's base64 has bits to spare.
	for i := range len(inclusion) - len("x=\n") {
		for _, changed := range [][]byte{flip(inclusion, i), inclusion[:i]} {
			if _, err := logtest.Key.VerifyReceipt(changed, file, nil); err == nil {
				t.Errorf("the inclusion file can be changed or cut at byte %d", i)
			}
		}
	}
}

// A tenant sees its neighbours' leaves. With another seed, every one of them is another.
func TestEveryLeafIsBlinded(t *testing.T) {
	h, _ := batchOfThree()
	seen := map[string]bool{}
	for range 2 {
		h.Segments[1].Seed[0]++
		h = h.Fork(2).Fail(noon, "acme", "c", "d") // which draws its own seed
		for _, at := range []struct {
			segment uint64
			id      string
		}{{2, "a"}, {3, "c"}} {
			for _, sibling := range must(logproof.ParseInclusion(must(h.Log().Inclusion(t.Context(), at.segment, key(at.id))))).Path {
				if sibling == sparse.Owner("acme") { // which is no neighbour
					continue
				}
				if seen[sibling.String()] {
					t.Errorf("a sibling of %s does not depend on the seed", at.id)
				}
				seen[sibling.String()] = true
			}
		}
	}
}

func FuzzParseInclusion(f *testing.F) {
	h, tree := batchOfThree()
	good, file := must(h.Log().Inclusion(f.Context(), 2, key("b"))), tree.Receipt(1).Bytes()
	f.Add(good)
	f.Fuzz(func(t *testing.T, b []byte) {
		const signed = len("x=\n") + 100
		if _, err := logtest.Key.VerifyReceipt(b, file, nil); err == nil && !bytes.HasPrefix(b, good[:len(good)-signed]) {
			t.Error("another file verifies")
		}
	})
}
