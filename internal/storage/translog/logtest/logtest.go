// Package logtest is a history of segments in memory, for the tests of the transparency log and
// of those who check it. Only tests may import it.
package logtest

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/mod/sumdb/note"

	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/translog"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// SigningKey and PublicKey are those of every History's log, and Key is PublicKey parsed.
var (
	SigningKey, PublicKey, _ = note.GenerateKey(rand.Reader, "sliceproof/test")
	Key, _                   = logproof.ParseKey(PublicKey)
)

// Ring has the keys of every History.
var Ring = keyring.New(true)

// A History is what the stores hold. An operator may write whatever it likes in one.
type History struct {
	Segments []*store.Segment
	Current  store.Incarnation
	// Ring is what the stores have kept of the package's.
	Ring *keyring.Ring
	// Card is that of every result.
	Card *receipt.Card
	// Reads counts the calls of Segment and Headings.
	Reads atomic.Int64

	cached *sync.Map
}

// New returns an empty history.
func New() *History {
	return &History{Current: store.Incarnation{Counter: 1}, Ring: Ring, cached: new(sync.Map)}
}

// Fork returns a history that has h's first segments, and shares its cached values.
func (h *History) Fork(segments int) *History {
	return &History{Segments: slices.Clone(h.Segments[:segments]), Current: h.Current, Ring: h.Ring, Card: h.Card, cached: h.cached}
}

// Log returns a log that remembers nothing, as that of a gateway that has just started.
func (h *History) Log() *translog.Log {
	cards := func(context.Context, receipt.Digest) (*receipt.Card, error) { return h.Card, nil }
	signer, _ := note.NewSigner(SigningKey)
	log := translog.New(h, h.Body, cards, func() []note.Signer { return []note.Signer{signer} })
	return log
}

// Size counts the segments.
func (h *History) Size() uint64 { return uint64(len(h.Segments)) }

// Add appends a segment as release 0.1.0 made them. Its payload is a receipt.Batch.
func (h *History) Add(when time.Time, payload []byte, outcomes ...store.Outcome) *History {
	s := &store.Segment{Number: h.Size() + 1, Time: when, Incarnation: h.Current, Outcomes: outcomes, Payload: payload, Format1: true}
	rand.Read(s.Seed[:])
	return h.chain(s)
}

// Decide appends a segment.
func (h *History) Decide(when time.Time, d body.Draft) *History {
	f, err := d.Encode(Ring, when)
	if err != nil {
		panic(err)
	}
	s := &store.Segment{
		Number: h.Size() + 1, Time: when, Incarnation: h.Current,
		Seal: f.Seal, Seed: f.Seed, Outcomes: f.Outcomes, Notices: f.Notices, Payload: f.Payload,
		Sections: f.Sections, Period: f.Period, Expiry: f.Expiry,
	}
	s.Root = s.Leaves().Root()
	return h.chain(s)
}

// Prove appends the result in one row of a batch of the Card's model, whose other rows are overtaken.
func (h *History) Prove(when time.Time, b *receipt.Batch, header func(row int) store.Header, row int) *History {
	m := body.Member{Card: h.Card, Batch: b}
	for i := range b.Entries {
		m.Requests = append(m.Requests, &store.Request{Header: header(i)})
	}
	h.Decide(when, body.Draft{Members: []body.Member{m}})
	s := h.Segments[h.Size()-1]
	s.Overtaken = maps.Collect(slices.All(s.Outcomes))
	delete(s.Overtaken, row)
	s.Outcomes = s.Outcomes[row:][:1]
	s.Root = s.Leaves().Root()
	return h
}

func (h *History) chain(s *store.Segment) *History {
	if len(h.Segments) > 0 {
		_, parent := h.Segments[len(h.Segments)-1].Encode()
		s.Parent = parent.Hash
	}
	h.Segments = append(h.Segments, s)
	return h
}

// Fail appends the failures of some of a tenant's requests.
func (h *History) Fail(when time.Time, tenant string, ids ...string) *History {
	var d body.Draft
	for _, id := range ids {
		d.Failures = append(d.Failures, body.Failure{Request: &store.Request{Header: store.Header{Key: store.Key{Tenant: tenant, ID: id}}}, Reason: "too late"})
	}
	return h.Decide(when, d)
}

// Thin deletes what a store would.
func (h *History) Thin(d store.Disposal) {
	for i, s := range h.Segments {
		data, _ := s.Encode()
		data, _ = d.Thin(data)
		h.Segments[i], _ = store.ParseSegment(data)
	}
}

// Body is a translog.Bodies.
func (h *History) Body(ctx context.Context, _ string, number uint64) (*body.Body, error) {
	s, err := h.Segment(ctx, number)
	if err != nil {
		return nil, err
	}
	return body.Open(s, Ring)
}

// Segment is as in store.Store, and so are the rest.
func (h *History) Segment(_ context.Context, number uint64) (*store.Segment, error) {
	h.Reads.Add(1)
	if number < 1 || number > h.Size() {
		return nil, store.ErrNotFound
	}
	return h.Segments[number-1], nil
}

func (h *History) Headings(ctx context.Context, first uint64, count int) (headings []store.Heading, _ error) {
	h.Reads.Add(1 - int64(count))
	for i := range uint64(count) {
		s, err := h.Segment(ctx, first+i)
		if err != nil {
			return nil, err
		}
		data, _ := s.Encode()
		heading, _ := store.ParseHeading(data)
		headings = append(headings, heading)
	}
	return headings, nil
}

func (h *History) Keyring(context.Context, store.Keyring) (store.Keyring, error) {
	return h.Ring.Wrap(keyring.NoMaster), nil
}

func (h *History) Incarnation(context.Context) (store.Incarnation, error) { return h.Current, nil }

func (h *History) File(context.Context, store.Digest, string) ([]byte, error) {
	if h.Card == nil {
		return nil, store.ErrNotFound
	}
	return h.Card.Bytes(), nil
}

func (h *History) Cached(_ context.Context, _ store.Digest, name string) ([]byte, error) {
	if data, ok := h.cached.Load(name); ok {
		return data.([]byte), nil
	}
	return nil, store.ErrNotFound
}

func (h *History) PutCached(_ context.Context, _ store.Digest, name string, data []byte) error {
	h.cached.Store(name, data)
	return nil
}
