package client

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/cache"
	"github.com/sliceproof/sliceproof/receipt"
)

// sentSealTime is how long a result waits for the other answer, in which its gateway has put its seal, to begin. That one may have been cut off.
const sentSealTime = 250 * time.Millisecond

// seals keeps the latest seals by their hashes. It is safe for concurrent use.
type seals struct {
	*cache.Cache[receipt.Digest, *receipt.Shared]

	mu sync.Mutex
	// received is closed and replaced whenever an answer has brought a seal.
	received chan struct{}
	// arriving has the times at which the unfinished answers to polls began.
	arriving map[*time.Time]bool
}

func newSeals() *seals {
	return &seals{Cache: cache.New[receipt.Digest, *receipt.Shared](32<<20, 0), received: make(chan struct{}), arriving: map[*time.Time]bool{}}
}

// expect notes that an answer has begun, which may have a seal.
func (s *seals) expect() (done func()) {
	began := new(time.Now())
	s.mu.Lock()
	defer s.mu.Unlock()
	s.arriving[began] = true
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.arriving, began)
	}
}

// expectsFrom reports whether an answer that had begun by some time is unfinished.
func (s *seals) expectsFrom(by time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for began := range s.arriving {
		if began.Before(by) {
			return true
		}
	}
	return false
}

// receive keeps a seal that came in an answer.
func (s *seals) receive(proof []byte) {
	seal := receipt.Share(proof)
	ended, end := context.WithCancel(context.Background())
	end() // so as not to wait for a download of the same seal
	s.GetAtOnce(ended, seal.Sum(), func(context.Context) (*receipt.Shared, int, error) { return seal, len(proof), nil })
	s.mu.Lock()
	defer s.mu.Unlock()
	close(s.received)
	s.received = make(chan struct{})
}

// await waits for a seal that is on its way in another answer. On a full link that takes long, and a second download would make it longer.
func (s *seals) await(ctx context.Context, hash receipt.Digest) {
	begunBy := time.Now().Add(sentSealTime)
	for overdue := time.After(sentSealTime); ; {
		s.mu.Lock()
		received := s.received
		s.mu.Unlock()
		if s.Has(hash) {
			return
		}
		select {
		case <-received:
		case <-overdue:
			if !s.expectsFrom(begunBy) {
				return
			}
			overdue = time.After(sentSealTime)
		case <-ctx.Done():
			return
		}
	}
}

// seal returns a request's seal. If no answer has brought the seal, it is fetched, once for all that share it.
func (c *Client) seal(ctx context.Context, id string, hash receipt.Digest) (*receipt.Shared, error) {
	return load(ctx, c.seals.Cache, hash, asker{c.token, id, c.nested}, func(ctx context.Context) (seal *receipt.Shared, _ int, _ error) {
		a, err := c.call(ctx, call{method: http.MethodGet, path: "/v1/requests/" + id + "/proof", about: id, owed: true, decided: true, check: func(a *answer) error {
			if seal = receipt.Share(a.body); seal.Sum() != hash {
				return fmt.Errorf("%w: the gateway sent another proof than was named", ErrUnverified)
			}
			return nil
		}})
		if err != nil {
			return nil, 0, err
		}
		return seal, len(a.body), nil
	})
}
