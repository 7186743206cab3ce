package body

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	mathrand "math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/base/sparse"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

var ring = keyring.New(false)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func random(n int) []byte {
	data := make([]byte, n)
	rand.Read(data)
	return data
}

func request(tenant, id string, line int) *store.Request {
	return &store.Request{Line: line, Class: service.Class(len(id) % 2), Header: store.Header{
		Key: store.Key{Tenant: tenant, ID: id}, ModelName: "fraud",
		InputCommitment: receipt.Claim{Codes: random(16)}.Commitment(), Fingerprint: store.Digest(random(32)),
	}}
}

// member makes up a batch, of a model that has so many outputs.
func member(rows, outputs int, seal []byte, requests ...*store.Request) Member {
	port := func(width int) []receipt.Port {
		return []receipt.Port{{Name: "x", Datatype: "INT8", Shape: []int{1, width}}}
	}
	card := must(receipt.NewCard(receipt.Card{Inputs: port(4), Outputs: port(outputs), Classes: []receipt.Class{{Rows: rows}},
		Levels: []receipt.Level{receipt.RootLevel()}}))
	b := &receipt.Batch{
		Rows: rows, Seed: [32]byte(random(32)), PaddingOutput: random(outputs), Place: receipt.Place{Kind: 1, Path: make([]receipt.Digest, 1)}, Proof: seal,
	}
	for _, r := range requests {
		h := &r.Header
		h.Model = card.Commitment()
		b.Entries = append(b.Entries, receipt.Entry{Tenant: h.Key.Tenant, ID: h.Key.ID, InputCommitment: h.InputCommitment, Output: random(outputs)})
	}
	return Member{Card: card, Batch: b, Requests: requests}
}

// stored returns a draft's segment, as a vault and a store make it, if the outcomes with some indexes have been overtaken.
func stored(d Draft, overtaken ...int) []byte {
	f := must(d.Encode(ring, time.Now()))
	statuses := make([]store.Status, len(f.Outcomes))
	for i := range statuses {
		h := &f.Outcomes[i].Header
		hash := keyring.NoMaster.Derive("id", []byte(h.Key.ID))
		h.Key.ID = string(hash[:12])
		if statuses[i] = (store.Status{State: store.Open, Header: *h}); slices.Contains(overtaken, i) {
			statuses[i].State = store.Decided
		}
	}
	data, _ := must(f.Segment(store.Head{}, time.Time{}, statuses)).Encode()
	return data
}

// stack has nine outcomes, of which acme has six.
func stack() Draft {
	seal := random(100)
	return Draft{
		Members: []Member{
			member(8, 16, seal, request("rival", "claim-a", 0), request("acme", "night/line-b", 2), request("acme", "claim-a", 0)),
			member(4, 24, seal, request("acme", "night/line-a", 1), request("acme", "noon/line-a", 1), request("zenith", "night/line-c", 7), request("acme", "claim-bb", 0)),
		},
		Failures: []Failure{{request("acme", "night/line-z", 3), "cancelled"}, {request("rival", "claim-z", 0), "too late"}},
	}
}

// count checks each of a draft's outcomes that a body has, and counts them.
func count(t *testing.T, d Draft, b *Body) (found int) {
	t.Helper()
	check := func(r *store.Request, card *receipt.Card, want *receipt.Receipt, reason string) {
		row, err := b.Find(r.Header.Key)
		if row == nil {
			if err != nil && !errors.Is(err, keyring.ErrErased) && !errors.Is(err, store.ErrExpired) {
				t.Fatal(err)
			}
			return
		}
		if found++; row.Header != r.Header || row.Line != r.Line || row.Class != r.Class || row.Failure != reason {
			t.Errorf("%v is read as %+v", r.Header.Key, row)
		}
		if want != nil && !bytes.Equal(row.Receipt(must(b.Tree(row, card))).Bytes(), want.Bytes()) {
			t.Errorf("%v has another receipt", r.Header.Key)
		}
		leaf := must(b.Leaf(row, card))
		if err := tlog.CheckRecord(leaf.Path, 2*sparse.Size, b.Root, int64(leaf.Position), tlog.RecordHash(leaf.Record)); err != nil {
			t.Errorf("%v: %v", r.Header.Key, err)
		}
	}
	for _, m := range d.Members {
		for slot, r := range m.Requests {
			check(r, m.Card, m.Batch.Tree(m.Card).Receipt(slot), "")
		}
	}
	for _, f := range d.Failures {
		check(f.Request, nil, nil, f.Reason)
	}
	return found
}

func TestEachOutcomeComesBackUnlessItWasOvertaken(t *testing.T) {
	d := stack()
	for set := range 1<<9 - 1 {
		var overtaken []int
		for i := range 9 {
			if set>>i&1 == 1 {
				overtaken = append(overtaken, i)
			}
		}
		data := stored(d, overtaken...)
		s := must(store.ParseSegment(data))
		if again, head := s.Encode(); !bytes.Equal(again, data) || head.Hash != store.SegmentHash(data) {
			t.Fatal("the segment is encoded again as another")
		}
		if got := count(t, d, must(Open(s, ring))); got != 9-len(overtaken) {
			t.Fatalf("with %v overtaken it has %d outcomes", overtaken, got)
		}
	}
}

func TestAnErasureChangesNothingOfTheOthers(t *testing.T) {
	d := stack()
	b := must(Open(must(store.ParseSegment(stored(d))), ring.WithoutTenant("acme")))
	if _, err := b.Rows("acme"); !errors.Is(err, keyring.ErrErased) || count(t, d, b) != 3 {
		t.Errorf("it has %d outcomes, and of acme's says %v", count(t, d, b), err)
	}
}

func TestThinningFreesSpaceAndChangesNoHash(t *testing.T) {
	d := stack()
	data := stored(d, 7)
	whole := must(store.ParseSegment(data))
	for _, step := range []struct {
		store.Disposal
		left int
	}{{store.Disposal{Erased: []string{"acme"}, Before: whole.Period.Time}, 2}, {store.Disposal{Before: whole.Period.Time + 1}, 0}} {
		thinner, _ := step.Thin(data)
		s := must(store.ParseSegment(thinner))
		again, head := s.Encode()
		if _, more := step.Thin(thinner); more || len(thinner) >= len(data) || !bytes.Equal(again, thinner) {
			t.Fatalf("%+v leaves %d of %d bytes, or they don't stay so", step, len(thinner), len(data))
		}
		if head.Hash != store.SegmentHash(data) || s.Leaves().Root() != whole.Root || !slices.Equal(s.Usage(), whole.Usage()) {
			t.Errorf("%+v changes the hash, the leaves or the usage", step)
		}
		if left := count(t, d, must(Open(s, ring))); left != step.left || s.Expired() != (len(store.Keys(s.Outcomes)) == 0) {
			t.Errorf("after %+v, even the old ring must read no more, and it reads %d", step, left)
		}
		data = thinner
	}
}

// With a nonce, or what it comes from, a guess could be tested against a leaf.
func TestASegmentHasItsSealOnceAndNoSecret(t *testing.T) {
	d := stack()
	data := stored(d)
	b := must(Open(must(store.ParseSegment(data)), ring))
	for _, m := range d.Members {
		for _, r := range m.Requests {
			row := must(b.Find(r.Header.Key))
			nonce := row.Receipt(must(b.Tree(row, m.Card))).Nonce
			for i, secret := range [][]byte{
				[]byte("claim-"), []byte("line-"), []byte("night"), r.Header.InputCommitment[:], r.Header.Fingerprint[:], row.Output,
				m.Batch.Seed[:], row.secret[:], row.nonce[:], nonce[:],
			} {
				if bytes.Contains(data, secret) {
					t.Errorf("it has secret %d of %v", i, r.Header.Key)
				}
			}
		}
	}
	if n := bytes.Count(data, d.Members[0].Batch.Proof); n != 1 {
		t.Errorf("it has its seal %d times", n)
	}
}

func TestADraftWhoseReceiptsWouldNotVerifyIsRefused(t *testing.T) {
	if err := stack().Check(); err != nil {
		t.Fatal(err)
	}
	for i, spoil := range []func(Draft){
		func(d Draft) { d.Members[1].Batch.Proof = nil },
		func(d Draft) { d.Members[1].Card = d.Members[0].Card },
		func(d Draft) { slices.Reverse(d.Members[0].Requests) },
		func(d Draft) { d.Members[0].Requests = d.Members[0].Requests[:2] },
		func(d Draft) { d.Members[0].Requests[0].Header.InputCommitment[0]++ },
		func(d Draft) { d.Failures[0].Reason = "" },
	} {
		d := stack()
		if spoil(d); !errors.Is(d.Check(), store.ErrInvalid) {
			t.Errorf("draft %d was taken", i)
		}
	}
}

// An audit reads segments that it does not trust.
func TestNoDamageKeepsTheHashOrCausesAPanic(t *testing.T) {
	d := stack()
	good := stored(d, 1)
	for i := range 4 * len(good) {
		data := bytes.Clone(good)
		if at, how := i/4, i%4; how == 0 {
			data = data[:at]
		} else {
			data[at] ^= 1 << (2*how - 2)
		}
		if store.SegmentHash(data) == store.SegmentHash(good) {
			t.Fatalf("damage at byte %d goes unnoticed", i/4)
		}
		s, err := store.ParseSegment(data)
		if err != nil {
			continue
		}
		if b, err := Open(s, ring); err == nil {
			rows, _ := b.Rows("acme")
			for _, row := range rows {
				b.Leaf(&row, d.Members[row.Batch].Card)
			}
		}
	}
}

// fullBatch has IDs of 16 bytes, and the largest seal that a receipt may have. Its tenants' shares follow Zipf's law.
func fullBatch(tenants uint64) Draft {
	uneven, requests := mathrand.NewZipf(mathrand.New(mathrand.NewPCG(1, 2)), 1.01, 1, tenants-1), make([]*store.Request, 4096)
	for i := range requests {
		requests[i] = request(fmt.Sprintf("insurer-%02d", uneven.Uint64()), fmt.Sprintf("%x", random(8)), 0)
	}
	return Draft{Members: []Member{member(len(requests), 4, random(200<<10), requests...)}}
}

func TestAResultInAFullBatchTakesAtMost250Bytes(t *testing.T) {
	for _, tenants := range []uint64{1, 40, 2000} {
		data := stored(fullBatch(tenants))
		erased, _ := store.Disposal{Erased: []string{"insurer-00"}}.Thin(data)
		expired, _ := store.Disposal{Before: math.MaxInt64}.Thin(data)
		size := len(data) / 4096
		if t.Logf("%d tenants: %d bytes, %d without the largest, and %d once expired", tenants, size, len(erased)/4096, len(expired)/4096); size > 250 {
			t.Fail()
		}
	}
}

func BenchmarkFullBatch(b *testing.B) {
	d := fullBatch(2000)
	data, m := stored(d), d.Members[0]
	read := func(requests []*store.Request) {
		body := must(Open(must(store.ParseSegment(data)), ring))
		for _, r := range requests {
			row := must(body.Find(r.Header.Key))
			row.In(must(body.Tree(row, m.Card)))
		}
	}
	for name, f := range map[string]func(){
		"encode":   func() { must(d.Encode(ring, time.Now())) },
		"read one": func() { read(m.Requests[:1]) },
		"read all": func() { read(m.Requests) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				f()
			}
		})
	}
}

func TestAShortRequestPaysForItsOwnClassOfLength(t *testing.T) {
	inputs := []receipt.Port{{Name: "x", Datatype: "UINT8", Shape: []int{1, receipt.Varying}, Lengths: []int{2, 8}}}
	m := Member{Card: receipt.PortsCard(inputs, nil), Cost: 18 * time.Second}
	for _, length := range []int{8, 1, 3} {
		m.Requests = append(m.Requests, &store.Request{Codes: make([]byte, receipt.WidthAt(inputs, length))})
	}
	if got := m.costs(); !slices.Equal(got, []time.Duration{8 * time.Second, 2 * time.Second, 8 * time.Second}) {
		t.Errorf("they pay %v", got)
	}
}
