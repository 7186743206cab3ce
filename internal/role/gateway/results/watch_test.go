package results

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/test/seeded"
)

// An announcingLog has the segments that a test adds. It counts their readings.
type announcingLog struct {
	store.Store
	news chan store.News
	// stall, if it is not nil, holds up the reading of each ordinary segment until it is closed.
	stall chan struct{}

	mu       sync.Mutex
	segments []*store.Segment
	read     []uint64
}

func following(t *testing.T) (*announcingLog, *Reader) {
	l := &announcingLog{news: make(chan store.News)}
	r := NewReader(Config{Open: inTheClear, Stores: l, StoredKeys: keysOf})
	go r.Follow(t.Context())
	return l, r
}

func keysOf(tenant string, ids []string) (keys []store.Key) {
	for _, id := range ids {
		keys = append(keys, store.Key{Tenant: tenant, ID: id})
	}
	return keys
}

// commit adds a segment that decides some of Alice's requests, and returns its News.
func (l *announcingLog) commit(lane service.Lane, ids ...string) store.News {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := &store.Segment{Number: uint64(len(l.segments) + 1)}
	a := store.Announcement{Requests: keysOf("alice", ids)}
	if a.Heading.Number = s.Number; lane == service.Ordinary {
		a.Bytes = quickBytes + 1
	}
	for _, key := range a.Requests {
		s.Outcomes = append(s.Outcomes, store.Outcome{Header: store.Header{Key: key}})
	}
	l.segments = append(l.segments, s)
	return store.News{Head: s.Number, Announcements: []store.Announcement{a}}
}

func (l *announcingLog) Head(context.Context) (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return uint64(len(l.segments)), nil
}

func (l *announcingLog) WaitHead(ctx context.Context, _ uint64) (store.News, error) {
	select {
	case news := <-l.news:
		return news, nil
	case <-ctx.Done():
		return store.News{}, ctx.Err()
	}
}

func (l *announcingLog) Segment(ctx context.Context, number uint64) (*store.Segment, error) {
	l.mu.Lock()
	s := *l.segments[number-1]
	l.read = append(l.read, number)
	l.mu.Unlock()
	if l.stall != nil && service.LaneOf(ctx) == service.Ordinary {
		<-l.stall
	}
	return &s, nil
}

// await returns the segment that decides one of Alice's requests, or zero if the wait ends without one.
func await(ctx context.Context, r *Reader, id string, after uint64) uint64 {
	if _, found, _ := r.Query("alice", []string{id}).Wait(ctx, after, time.Now().Add(time.Minute)); len(found) > 0 {
		return found[0].Segment
	}
	return 0
}

// countedContext counts how often a wait has gone to sleep or searched, since it must look at its context to do either.
type countedContext struct {
	context.Context
	looks *atomic.Int64
}

func (c countedContext) Done() <-chan struct{} { c.looks.Add(1); return c.Context.Done() }

func TestAWaitIsWokenOnlyByItsOwnSegmentAndReadsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, r := following(t)
		var looks atomic.Int64
		found := make(chan uint64, 1)
		go func() { found <- await(countedContext{t.Context(), &looks}, r, "mine", 0) }()
		synctest.Wait()
		asleep := looks.Load()
		for i := range 3 * len(r.announced.slots) { // which is more than any search, or the gateway's memory, covers
			l.news <- l.commit(service.Ordinary, fmt.Sprint("another of hers ", i))
		}
		if synctest.Wait(); looks.Load() != asleep {
			t.Error("others' segments have woken the wait")
		}
		news := l.commit(service.Ordinary, "mine")
		l.news <- news
		if in := <-found; in != news.Head || !slices.Equal(l.read, []uint64{news.Head}) {
			t.Errorf("the wait found segment %d of %d, and read %d", in, news.Head, len(l.read))
		}
		if synctest.Wait(); len(r.watches.first) > 0 {
			t.Error("the wait has left its watch behind")
		}
	})
}

// The waits begin while the segments come, and some news is of several segments, or leaves some unannounced.
func TestNoWaitMissesItsSegment(t *testing.T) {
	random := seeded.New(t, "the waits and the news")
	synctest.Test(t, func(t *testing.T) {
		l, r := following(t)
		var waits sync.WaitGroup
		var pending store.News
		const segments = 200
		for number := uint64(1); number <= segments; number++ {
			for range 3 {
				wanted := number + random.Uint64N(segments-number+1)
				waits.Go(func() {
					if in := await(t.Context(), r, fmt.Sprint(wanted), number-1); in != wanted {
						t.Errorf("a wait after segment %d found %d, and not %d", number-1, in, wanted)
					}
				})
			}
			news := l.commit(service.Lane(random.IntN(2)), fmt.Sprint(number))
			if pending.Head = news.Head; random.IntN(20) > 0 {
				pending.Announcements = append(pending.Announcements, news.Announcements...)
			}
			if random.IntN(3) > 0 || number == segments {
				l.news <- pending
				pending = store.News{}
			}
		}
		waits.Wait()
	})
}

func TestAnInLineSegmentWaitsForNoOrdinaryWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, r := following(t)
		l.stall = make(chan struct{})
		var ordinary sync.WaitGroup
		defer ordinary.Wait()
		defer close(l.stall)
		for i := range uint64(10) { // which fill the queue, and Alice's place in it
			l.news <- l.commit(service.Ordinary, "large")
			ordinary.Go(func() { r.Body(t.Context(), tenants[i%8], i+1) })
			ordinary.Go(func() { r.Body(t.Context(), "alice", i+1) })
		}
		ordinary.Go(func() { r.searching.Do(t.Context(), "alice", func() error { <-l.stall; return nil }) })
		synctest.Wait()
		for range cap(r.verifiers) {
			r.verifiers <- struct{}{}
			defer func() { <-r.verifiers }()
		}
		news := l.commit(service.InLine, "small")
		l.news <- news
		began := time.Now()
		if in := await(t.Context(), r, "small", 0); in != news.Head || time.Since(began) > 0 {
			t.Fatalf("the wait found segment %d after %v", in, time.Since(began))
		}
		row := new(body.Row)
		if _, err := r.verified(t.Context(), r.segments.Held(news.Head), row, nil); err == nil || r.Withheld() != 1 {
			t.Errorf("a row that the segment lacks gives %v", err)
		}
	})
}

func TestTheAnnouncementsStayWithinTheirMemory(t *testing.T) {
	var as announcements
	large := make([]subject, maxSubjects/4)
	for number := uint64(1); number <= 10; number++ {
		a := &announcement{subjects: large}
		a.heading.Number = number
		as.add(a)
	}
	if as.of(6) != nil || as.of(7) == nil || as.of(10) == nil || as.subjects != maxSubjects {
		t.Errorf("segments %v are kept, with %d subjects", as.numbers, as.subjects)
	}
}

// A jobsLog has one open job, and counts the readings of its status.
type jobsLog struct {
	*announcingLog
	reads atomic.Int64
}

func (l *jobsLog) Job(_ context.Context, key store.Key) (*store.JobStatus, error) {
	l.reads.Add(1)
	return &store.JobStatus{Job: store.Job{Key: key, Lines: 2}}, nil
}

func TestAJobIsReadAgainOnlyAfterASegmentWithItsLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &jobsLog{announcingLog: &announcingLog{news: make(chan store.News)}}
		r := NewReader(Config{Open: inTheClear, Stores: l, StoredKeys: keysOf})
		go r.Follow(t.Context())
		job := &store.JobStatus{Job: store.Job{Key: store.Key{Tenant: "alice", ID: "night"}}}
		r.AskHead(t.Context())
		go r.AwaitLine(t.Context(), job, 1, time.Now().Add(time.Minute))
		for i, c := range []struct {
			job   string
			reads int64
		}{{"day", 1}, {"night", 2}, {"day", 2}} {
			synctest.Wait()
			news := l.commit(service.Ordinary, "a lone request")
			news.Announcements[0].Jobs = keysOf("alice", []string{c.job})
			l.news <- news
			if synctest.Wait(); l.reads.Load() != c.reads || len(l.read) > 0 {
				t.Errorf("after segment %d the job has been read %d times, and segments %v", i+1, l.reads.Load(), l.read)
			}
		}
	})
}
