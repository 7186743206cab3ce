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

// sentSealTime is how long a result waits for a seal that its gateway has put in another answer. That answer may have been cut off.
const sentSealTime = 250 * time.Millisecond

// seals keeps the latest seals by their hashes. It is safe for concurrent use.
type seals struct {
	*cache.Cache[receipt.Digest, *receipt.Shared]

	mu sync.Mutex
	// received is closed and replaced whenever an answer has brought a seal.
	received chan struct{}
}

func newSeals() *seals {
	return &seals{Cache: cache.New[receipt.Digest, *receipt.Shared](32<<20, 0), received: make(chan struct{})}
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

// await waits for a seal that is on its way in another answer, but only for sentSealTime.
func (s *seals) await(ctx context.Context, hash receipt.Digest) {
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
			return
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
