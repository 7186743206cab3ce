package submit

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/client"
)

// ErrGaveUp means that the network was busy for longer than the BusyLimit.
var ErrGaveUp = errors.New("gave up")

// A busyWatch tells the user when the network takes no request at all, and in the end gives up. While the network
// accepts some requests, a busy answer is only backpressure.
type busyWatch struct {
	limit  time.Duration
	note   func(string)
	advice string

	mu           sync.Mutex
	since, noted time.Time // since is zero unless the last answer was busy
}

func (w *busyWatch) accepted() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.since = time.Time{}
}

func (w *busyWatch) refused(refusal *client.Error) error {
	const quietFor, noteEvery = 2 * time.Second, 30 * time.Second
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.since.IsZero() {
		w.since = time.Now()
	}
	busyFor := time.Since(w.since)
	story := fmt.Sprintf("no gateway has had room for %v (%s)", busyFor.Round(time.Second), refusal.Detail)
	story += w.advice
	if w.limit > 0 && busyFor >= w.limit {
		return fmt.Errorf("%w: %s; run it again to resume", ErrGaveUp, story)
	}
	if w.note != nil && busyFor >= quietFor && time.Since(w.noted) >= noteEvery {
		w.noted = time.Now()
		w.note(story + "; still trying")
	}
	return nil
}
