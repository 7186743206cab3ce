package archive

import (
	"fmt"
	"log/slog"
	"os"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func TestLostSegmentsShareOnePassInSeveralCalls(t *testing.T) {
	defer func(usual int) { gatherStep = usual }(gatherStep)
	gatherStep = 1
	a, err := Open(t.TempDir(), nil, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	var last store.Head
	var headings []store.Heading
	var keys [][]store.Key
	for i := range 3 {
		s := store.Segment{Number: last.Number + 1, Parent: last.Hash}
		for id := range gatherSteps {
			s.Outcomes = append(s.Outcomes, store.Outcome{Header: store.Header{Key: store.Key{Tenant: "insurer-01", ID: fmt.Sprintf("%04d-%d", id, i)}}})
		}
		var data []byte
		data, last = s.Encode()
		h, _ := store.ParseHeading(data)
		headings, keys = append(headings, h), append(keys, store.Keys(s.Outcomes))
		if err := a.Put(last.Number, data); err != nil {
			t.Fatal(err)
		}
		if advanced, err := a.Advance(); !advanced {
			t.Fatal(err)
		}
	}
	os.Remove(a.dir.segment(1))
	os.Remove(a.dir.segment(3))
	var calls []int
	for _, i := range []int{0, 2} {
		for call := 1; ; call++ {
			s, err := a.Salvage(t.Context(), headings[i])
			if err != nil || call > 10 {
				t.Fatalf("call %d ends with %v", call, err)
			}
			if s.Pending && !s.Complete {
				continue
			}
			if calls = append(calls, call); !s.Complete || !slices.Equal(s.Remains.Keys, keys[i]) {
				t.Errorf("segment %d has %d of its %d IDs", i+1, len(s.Remains.Keys), len(keys[i]))
			}
			break
		}
	}
	if calls[0] < 3 || calls[1] != 1 {
		t.Errorf("the two segments take %v calls", calls)
	}
}

// BenchmarkGather reports the time for each ID of the index.
func BenchmarkGather(b *testing.B) {
	x, _, err := openIndex(b.TempDir(), false, slog.New(slog.DiscardHandler))
	if err != nil {
		b.Fatal(err)
	}
	defer x.db.Close()
	const segments, each = 100, 10_000
	for number := range uint64(segments) {
		var e entries
		for id := range each {
			e.Keys = append(e.Keys, store.Key{Tenant: "insurer-01", ID: fmt.Sprint(id, "-", number)})
		}
		if err := x.add(store.Heading{SegmentHeader: store.SegmentHeader{Number: number + 1}}, e, progress{}); err != nil {
			b.Fatal(err)
		}
	}
	x.db.Flush()
	for b.Loop() {
		for p := (indexPass{index: x, next: []byte("r")}); p.next != nil; {
			if err := p.step(x); err != nil {
				b.Fatal(err)
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*segments*each), "ns/ID")
}
