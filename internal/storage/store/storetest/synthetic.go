package storetest

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// A segment of the peak: a fifth are lone requests, and the rest are lines of a standard job and of a bulk one.
const loneRows, segmentRows = 820, 4096

var jobShapes = []struct{ rows, segments int }{{1228, 4}, {2048, 48}}

// A Synthetic is a history.Storage that makes up its segments. The hot ones have their real size. The cold ones lack
// their seals, their tenants' sections and all but one line of each job, none of which a stub has,
// so that the bucket and the backup fit on a small disk.
type Synthetic struct {
	Ledger store.Contents
	// Cold is the last segment that is a year old.
	Cold uint64

	roots  []store.Digest // by the segments' numbers
	hashes []store.Digest
}

// NewSynthetic gives a ledger a log of so many results, of which the last are hot.
func NewSynthetic(ledger store.Contents, results, hot int) *Synthetic {
	count := results / segmentRows
	h := &Synthetic{Ledger: ledger, Cold: uint64(count - hot/segmentRows), roots: make([]store.Digest, count+1), hashes: make([]store.Digest, count+1)}
	h.Ledger.Time = time.Now().UTC()
	bodies := make([]store.Digest, count+1)
	parallel.For(count, func(i int) {
		s := h.segment(uint64(i + 1))
		data, _ := s.Encode()
		heading, _ := store.ParseHeading(data)
		h.roots[i+1], bodies[i+1] = s.Leaves().Root(), heading.Body
	})
	for i := range count {
		_, h.Ledger.Head = h.bare(uint64(i + 1)).Header(bodies[i+1])
		h.hashes[i+1] = h.Ledger.Head.Hash
		for kind, shape := range jobShapes {
			if i%shape.segments == 0 {
				j := store.JobStatus{Job: store.Job{Key: jobKey(kind, i), ModelName: "fraud", Details: make([]byte, 150)}}
				for n := i; n < min(i+shape.segments, count); n++ {
					j.Runs = append(j.Runs, store.Run{Span: store.Span{First: j.Lines + 1, Count: shape.rows}, Segment: uint64(n + 1)})
					j.Lines += shape.rows
				}
				j.Done = j.Lines
				h.Ledger.Jobs = append(h.Ledger.Jobs, j)
			}
		}
	}
	return h
}

func jobKey(kind, segment int) store.Key {
	job := segment / jobShapes[kind].segments
	sum := sha256.Sum256(fmt.Append(nil, kind, job))
	return store.Key{Tenant: fmt.Sprintf("insurer-%04d", job%2000), ID: string(sum[:12])}
}

func (h *Synthetic) bare(number uint64) *store.Segment {
	s := &store.Segment{Number: number, Parent: h.hashes[number-1], Root: h.roots[number], Time: h.Ledger.Time}
	if number <= h.Cold {
		s.Time = s.Time.AddDate(-1, 0, 0).Add(time.Duration(number) * 400 * time.Millisecond)
	}
	return s
}

func (h *Synthetic) segment(number uint64) *store.Segment {
	s, random := h.bare(number), rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, number)))
	tenants, id := rand.NewZipf(rand.New(random), 1.1, 1, 1999), make([]byte, 12)
	for range loneRows {
		random.Read(id)
		s.Outcomes = append(s.Outcomes, store.Outcome{Header: store.Header{Key: store.Key{Tenant: fmt.Sprintf("insurer-%04d", tenants.Uint64()), ID: string(id)}}})
	}
	slices.SortFunc(s.Outcomes, func(a, b store.Outcome) int { return strings.Compare(a.Header.Key.Tenant, b.Header.Key.Tenant) })
	for kind, shape := range jobShapes {
		key := jobKey(kind, int(number-1))
		for row := 0; row < shape.rows && (row == 0 || number > h.Cold); row++ {
			s.Outcomes = append(s.Outcomes, store.Outcome{Header: store.Header{Key: key}, Line: 1 + row + int(number-1)%shape.segments*shape.rows})
		}
	}
	for i := range s.Outcomes {
		s.Outcomes[i].Header.ModelName = "fraud"
		random.Read(s.Outcomes[i].Leaf[:])
	}
	if number > h.Cold {
		s.Payload = make([]byte, 210*segmentRows)
		random.Read(s.Payload)
	}
	return s
}

func (h *Synthetic) Contents(context.Context) (*store.Contents, error) { return &h.Ledger, nil }

func (*Synthetic) StopIfLacking(context.Context, *store.Contents) error { return nil }

func (h *Synthetic) Get(_ context.Context, blob store.Blob) ([]byte, error) {
	data, _ := h.segment(blob.Number).Encode()
	return data, nil
}
