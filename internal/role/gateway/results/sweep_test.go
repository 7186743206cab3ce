package results

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// announceAll tells a reader of a log's first segments, which are large.
func announceAll(r *Reader, head uint64) {
	news := store.News{Head: head, Announcements: make([]store.Announcement, head)}
	for i := range news.Announcements {
		news.Announcements[i].Heading.Number, news.Announcements[i].Bytes = uint64(i+1), quickBytes+1
	}
	r.hear(news)
}

// The cache holds fewer than eight segments. In the order of their coming, the reads would be about 2,000.
func TestReadersThatAreSpreadOverTheLogCatchUpTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const head = 100
		l := &heavyLog{readTime: 50 * time.Millisecond}
		r := NewReader(Config{Open: inTheClear, Stores: l})
		announceAll(r, head)
		var readers sync.WaitGroup
		for i := range uint64(200) {
			readers.Go(func() {
				for number := 1 + i*37%head; number <= head; number += 1 + i%3 {
					time.Sleep(time.Duration(1 + i*head + number)) // so that no two ask at one instant
					if _, err := r.Body(t.Context(), fmt.Sprint(i), number); err != nil {
						t.Error(err)
					}
				}
			})
		}
		if readers.Wait(); l.reads.Load() > 6*head {
			t.Errorf("%d segments took %d reads", head, l.reads.Load())
		}
	})
}

func TestASweepServesEveryReaderInItsRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s sweep
		for range maxWorkers {
			s.take(t.Context(), 0)
		}
		s.at.number = 5
		served := make(chan uint64, 10)
		gone, leave := context.WithCancel(t.Context())
		go s.take(gone, 6)
		for _, number := range []uint64{9, 3, 0, 7, 5} {
			go func() { s.take(t.Context(), number); served <- number }()
		}
		synctest.Wait()
		leave()
		var order []uint64
		for synctest.Wait(); len(order) < 5; order = append(order, <-served) {
			s.done()
		}
		if !slices.Equal(order, []uint64{7, 9, 0, 3, 5}) || s.reading != maxWorkers {
			t.Errorf("they are served in the order %v, and %d have turns", order, s.reading)
		}
	})
}

func TestNoSegmentIsReadWhileOthersWaitToBeVerified(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := new(heavyLog)
		r := l.readerAt(1)
		for range cap(r.verifiers) {
			r.verifiers <- struct{}{}
		}
		go r.Body(t.Context(), "a", 1)
		synctest.Wait()
		early := l.reads.Load()
		<-r.verifiers
		if synctest.Wait(); early > 0 || l.reads.Load() != 1 {
			t.Errorf("the segment was read %d times before a verifier was free, and %d in all", early, l.reads.Load())
		}
	})
}
