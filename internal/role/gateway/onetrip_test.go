package gateway

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// countedReads note which segments are read, and how many calls are made for headings.
type countedReads struct {
	store.Store
	mu       sync.Mutex
	segments []uint64
	headings int
}

func (s *countedReads) Segment(ctx context.Context, number uint64) (*store.Segment, error) {
	s.mu.Lock()
	s.segments = append(s.segments, number)
	s.mu.Unlock()
	return s.Store.Segment(ctx, number)
}

func (s *countedReads) Headings(ctx context.Context, first uint64, count int) ([]store.Heading, error) {
	s.mu.Lock()
	s.headings++
	s.mu.Unlock()
	return s.Store.Headings(ctx, first, count)
}

// followedLog gives each of some requests of Alice's a segment of its own, but for the last two, which share one. The gateway has heard of each.
func followedLog(t *testing.T, ids ...string) (*front, *countedReads) {
	h, reads := newHarness(t), new(countedReads)
	h.wrapStores = func(s store.Store) store.Store { reads.Store = s; return reads }
	g, card := h.start(), h.activate(1)
	for _, id := range ids {
		g.call(alice, "PUT /v1/requests/"+id, claim("1")).is(202)
	}
	for i := range ids[1:] {
		if i < len(ids)-2 {
			h.finish(card, nil, ids[i])
		} else {
			h.finish(card, nil, ids[i:]...)
		}
		until(func() bool { return g.results.Head() > uint64(i) })
	}
	return g, reads
}

func TestAWaitTakesOneReadOfTheStores(t *testing.T) {
	g, reads := followedLog(t, "a", "b", "c", "d", "e")
	d := g.call(alice, "POST /v1/receipts?inclusion=true&wait=60", `{"ids": ["c"]}`).decisions()
	reads.mu.Lock()
	defer reads.mu.Unlock()
	if len(d.Outcomes) != 1 || d.Outcomes[0].Inclusion == "" || !slices.Equal(reads.segments, []uint64{3}) || reads.headings > 0 {
		t.Errorf("the answer is %+v, for which segments %v were read, and headings %d times", d, reads.segments, reads.headings)
	}
}

func TestAReaderIsSentEachSealOnce(t *testing.T) {
	g, _ := followedLog(t, "a", "b", "c")
	const one, other = "0123456789abcdef", "fedcba9876543210"
	for i, step := range []struct{ reader, ids, want string }{
		{"", `"b"`, "-"}, {one, `"b", "c"`, "seal sent"}, {one, `"c"`, "sent"}, {one, `"a"`, "seal"}, {other, `"c"`, "seal"},
	} {
		var got []byte
		for _, d := range g.call(alice, "POST /v1/receipts", wantedBy(step.reader, step.ids)).decisions().Outcomes {
			seal := g.call(alice, "GET /v1/requests/"+d.ID+"/proof", "").is(200).body
			got = append(got, map[[2]bool]string{{false, false}: " -", {true, false}: " seal", {false, true}: " sent"}[[2]bool{string(d.Seal) == seal, d.SealSent}]...)
		}
		if string(bytes.TrimSpace(got)) != step.want {
			t.Errorf("answer %d has%s, and not %s", i, got, step.want)
		}
	}
	g.call(alice, "POST /v1/receipts", wantedBy("guessable", `"a"`)).is(400)
}

func wantedBy(reader, ids string) string {
	if reader == "" {
		return fmt.Sprintf(`{"ids": [%s]}`, ids)
	}
	return fmt.Sprintf(`{"ids": [%s], "reader": %q}`, ids, reader)
}

func TestAnAnswerHasTheLogsHashesSinceTheClientsCheckpoint(t *testing.T) {
	g, _ := followedLog(t, "a", "b", "c", "d", "e")
	var want []byte
	for _, id := range []string{"b", "c"} {
		file, err := logproof.ParseInclusion([]byte(g.call(alice, "GET /v1/requests/"+id+"/inclusion", "").is(200).body))
		g.h.must(err)
		hash := tlog.RecordHash(file.Entry.Record())
		want = append(want, hash[:]...)
	}
	for size, want := range map[int][]byte{0: nil, 1: want, 2: want[tlog.HashSize:], 3: nil, 1 << 40: nil} {
		d := g.call(alice, "POST /v1/receipts?inclusion=true", fmt.Sprintf(`{"ids": ["c"], "log_size": %d}`, size)).decisions()
		if len(d.Outcomes) != 1 || !bytes.Equal(d.LogHashes, want) {
			t.Errorf("after size %d the hashes are %x, and not %x", size, d.LogHashes, want)
		}
	}
}

// Other tests' jobs wait too while this one has the cores, which is for some milliseconds.
func TestAJobsAnswerWaitsForABulkCoreAndALoneResultDoesNot(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	g.call(alice, putNight, jobFile(1)).is(202)
	g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(202)
	h.finishRequests(card, nil, h.lines("night", 1))
	h.finish(card, nil, "a")
	g.call(alice, "GET /v1/jobs/night/results", "").is(200, "night/l1")
	var taken, freed sync.WaitGroup
	free := make(chan struct{})
	for range runtime.GOMAXPROCS(0) - runtime.GOMAXPROCS(0)/4 {
		taken.Add(1)
		freed.Go(func() { limit.OnBulkCore(func() { taken.Done(); <-free }) })
	}
	taken.Wait()
	lines := make(chan reply, 1)
	go func() { lines <- g.call(alice, "GET /v1/jobs/night/results", "") }()
	for range 10 {
		g.call(alice, "POST /v1/receipts?wait=60", `{"ids": ["a"]}`)
	}
	select {
	case <-lines:
		t.Error("the job's lines were encoded on another core")
		close(free)
	default:
		close(free)
		(<-lines).is(200, "night/l1")
	}
	freed.Wait()
}
