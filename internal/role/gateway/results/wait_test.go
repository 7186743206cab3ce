package results

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

var awaited = store.Key{Tenant: "alice", ID: "a"}

// A scriptedLog has one request, which is open until the log reaches decidedIn, and absent once the log is empty.
type scriptedLog struct {
	store.Store
	decidedIn       uint64
	heads           chan uint64
	head            atomic.Uint64
	reads, segments atomic.Int64
}

func (l *scriptedLog) moveTo(head uint64) {
	synctest.Wait()
	l.head.Store(head)
	l.heads <- head
}

func (l *scriptedLog) Head(context.Context) (uint64, error) { return l.head.Load(), nil }

func (l *scriptedLog) WaitHead(ctx context.Context, _ uint64) (store.News, error) {
	select {
	case head := <-l.heads:
		return store.News{Head: head}, nil
	case <-ctx.Done():
		return store.News{}, ctx.Err()
	}
}

func (l *scriptedLog) Segment(_ context.Context, number uint64) (*store.Segment, error) {
	l.segments.Add(1)
	s := &store.Segment{Number: number}
	if number == l.decidedIn {
		s.Outcomes = []store.Outcome{{Header: store.Header{Key: awaited}}}
	}
	return s, nil
}

func (l *scriptedLog) Read(_ context.Context, key store.Key) (store.Status, error) {
	l.reads.Add(1)
	status := store.Status{State: store.Open, Header: store.Header{Key: key}}
	if head := l.head.Load(); head == 0 {
		status.State = store.Absent
	} else if head >= l.decidedIn {
		status.State = store.Decided
	}
	return status, nil
}

func TestAWaitForOneRequest(t *testing.T) {
	const start, waits = 1000, 10
	for name, c := range map[string]struct {
		heads           []uint64
		decidedIn       uint64
		want            store.State
		reads, segments int64 // for each wait, and for all of them
	}{
		"shares the segments":       {[]uint64{1001, 1002, 1003}, 1003, store.Decided, 1, 3},
		"reads if it is far behind": {[]uint64{9000}, 8000, store.Decided, 2, MaxSearch},
		"runs out of time":          {[]uint64{1001}, 8000, store.Open, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := &scriptedLog{decidedIn: c.decidedIn, heads: make(chan uint64)}
				r := NewReader(Config{Open: inTheClear, Stores: l, Log: slog.New(slog.DiscardHandler)})
				go r.Follow(t.Context())
				l.moveTo(start)
				r.AskHead(t.Context())
				states := make(chan store.State, waits)
				for range waits {
					go func() {
						status, _ := r.Wait(t.Context(), awaited, time.Now().Add(time.Minute))
						states <- status.State
					}()
				}
				for _, head := range c.heads {
					l.moveTo(head)
				}
				for range waits {
					if state := <-states; state != c.want {
						t.Errorf("the state is %d, want %d", state, c.want)
					}
				}
				if l.reads.Load() != waits*c.reads || l.segments.Load() != c.segments {
					t.Errorf("the stores gave %d statuses and %d segments", l.reads.Load(), l.segments.Load())
				}
			})
		})
	}
}
