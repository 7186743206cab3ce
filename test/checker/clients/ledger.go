package clients

import (
	"cmp"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// A ledger is what the clients remember, to decide what to ask next. The judge
// never sees it.
type ledger struct {
	mu       sync.Mutex
	entries  map[history.Key]*entry
	done     []history.Key // in the order in which they were first seen done
	recent   [4]string     // the IDs that were last accepted
	loss     history.Span  // the last, if any
	lost     []history.Key // what it may have freed
	progress Progress
}

type entry struct {
	sent                  history.Submission // the first
	maybe, accepted, done bool
	acceptedAt, doneAt    time.Duration // when those were first seen
}

// Progress counts the requests that are known to be accepted, and done.
type Progress struct{ Accepted, Done int }

func (l *ledger) note(call *history.Call) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := l.entries[call.Key]
	if e == nil {
		if l.entries == nil {
			l.entries = map[history.Key]*entry{}
		}
		e = &entry{}
		l.entries[call.Key] = e
	}
	e.sent = cmp.Or(e.sent, call.Sent)
	refused := call.Status == http.StatusTooManyRequests || call.Status == http.StatusNotFound || call.Status == http.StatusPreconditionFailed
	failedRead := unknown(*call) && call.Sent == history.Submission{}
	e.maybe = e.maybe || !refused && !failedRead
	if call.From <= l.loss.To && call.To >= l.loss.From { // the answer may no longer hold
		return
	}
	if !e.accepted && (call.Status == http.StatusAccepted || call.Status == http.StatusOK) {
		e.accepted, l.recent[l.progress.Accepted%len(l.recent)] = true, call.ID
		e.acceptedAt = call.To
		l.progress.Accepted++
	}
	if !e.done && call.Answer.Status == "done" {
		e.done, e.doneAt, l.done = true, call.To, append(l.done, call.Key)
		l.progress.Done++
	}
}

// Progress is how far the clients have come.
func (c *Clients) Progress() Progress {
	c.ledger.mu.Lock()
	defer c.ledger.mu.Unlock()
	return c.ledger.progress
}

func (l *ledger) latest() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.recent[:min(l.progress.Accepted, len(l.recent))])
}

// anyDone picks a request that is done: as often one of the latest, which have had
// the least time to be copied, as one of any age.
func (l *ledger) anyDone(rng *rand.Rand) (history.Key, history.Submission, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	among := l.done
	if len(among) == 0 {
		return history.Key{}, history.Submission{}, false
	} else if rng.IntN(2) == 0 {
		among = among[max(0, len(among)-100):]
	}
	key := among[rng.IntN(len(among))]
	return key, l.entries[key].sent, true
}

// toSweep lists every key that may have been accepted, and up to so many that were refused.
func (l *ledger) toSweep(refused int) (keys []history.Key) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for key, e := range l.entries {
		if e.maybe {
			keys = append(keys, key)
		} else if refused > 0 {
			keys, refused = append(keys, key), refused-1
		}
	}
	// Neighbours in time share a batch, which a gateway then reads once.
	slices.SortFunc(keys, func(a, b history.Key) int { return cmp.Compare(a.ID, b.ID) })
	return keys
}

// mayExist reports whether any answer so far leaves it open that key was accepted.
func (l *ledger) mayExist(key history.Key) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.entries[key].maybe
}

// forget takes back what the clients learned within a loss.
func (l *ledger) forget(loss history.Span) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.loss, l.lost = loss, nil
	for key, e := range l.entries {
		e.done = e.done && e.doneAt < loss.From
		if e.accepted && e.acceptedAt >= loss.From {
			e.accepted, l.lost = false, append(l.lost, key)
		}
	}
	l.done = slices.DeleteFunc(l.done, func(key history.Key) bool { return !l.entries[key].done })
	l.progress.Done = len(l.done)
}

// lastLost lists up to 200 of the IDs that the last loss may have freed.
func (l *ledger) lastLost() []history.Key {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lost[:min(len(l.lost), 200)]
}

func (l *ledger) lostSince(t time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.loss.To >= t
}
