package prover

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/turns"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
)

const (
	// silentFor is how long a holder that timed out is passed over.
	silentFor = 5 * time.Second
	// maxCallsPerPeer is enough for all the slices that one prover gathers at once.
	maxCallsPerPeer = 8 * fetchWidth
)

// boundaries are the tensors that a prover has in memory. All can be recomputed.
type boundaries struct {
	// held are of the chunks that this prover ran. borrowed were fetched for a slice,
	// and its neighbour may read them too.
	held, borrowed cache
	// recomputing has a token for each lost chunk that is being run. Tasks that yield have recomputingSlowly, since one
	// that is paused runs its chunk on one thread, and the task that paused it must not wait for that.
	recomputing, recomputingSlowly *turns.Tokens
	timedOut                       sync.Map // a holder's name to a time.Time
}

func (b *boundaries) init(taskMemory int64) {
	b.held.limit, b.borrowed.limit = int(boundaryShare(taskMemory)), 64<<20
	b.recomputing, b.recomputingSlowly = turns.NewTokens(1, 1), turns.NewTokens(1, 0)
}

func (b *boundaries) get(ref proverapi.BoundaryRef) []byte {
	if codes := b.held.get(ref); codes != nil {
		return codes
	}
	return b.borrowed.get(ref)
}

func (b *boundaries) forgetAllBut(batches []string) {
	b.held.forgetAllBut(batches)
	b.borrowed.forgetAllBut(batches)
}

func (b *boundaries) serve(_ context.Context, _ pki.Identity, ref *proverapi.BoundaryRef) (*[]byte, error) {
	if codes := b.get(*ref); codes != nil {
		return &codes, nil
	}
	return nil, errors.New("no such boundary here")
}

func (b *boundaries) recordSilent(holder string) { b.timedOut.Store(holder, time.Now()) }

func (b *boundaries) silent(holder string) bool {
	when, ok := b.timedOut.Load(holder)
	return ok && time.Since(when.(time.Time)) < silentFor
}

// fetchLimit is how long a holder has to send so many bytes.
func fetchLimit(size int) time.Duration { return fetchTime + time.Duration(size)*time.Second/fetchRate }

// A timedReply is given up when an honest caller would have stopped waiting for it.
type timedReply struct{ http.ResponseWriter }

func (w timedReply) WriteHeader(status int) {
	size, _ := strconv.Atoi(w.Header().Get("Content-Length"))
	http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(fetchLimit(size)))
	w.ResponseWriter.WriteHeader(status)
}

// limitCallers bounds the calls that any one peer can keep open, and for how long. Their replies are sent from
// the caches, and are not copied.
func limitCallers(h http.Handler) http.Handler {
	var mu sync.Mutex
	open := map[string]int{}
	add := func(name string, n int) int {
		mu.Lock()
		defer mu.Unlock()
		if open[name] += n; open[name] == 0 {
			delete(open, name)
		}
		return open[name]
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := rpc.Caller(r).Name
		defer add(name, -1)
		if add(name, 1) > maxCallsPerPeer {
			w.WriteHeader(http.StatusTooManyRequests)
			return
		}
		http.NewResponseController(w).SetReadDeadline(time.Now().Add(fetchTime))
		h.ServeHTTP(timedReply{w}, r)
	})
}

// A cache holds up to limit bytes, and drops the oldest first.
type cache struct {
	mu          sync.Mutex
	limit, size int
	codes       map[proverapi.BoundaryRef][]byte
	order       []proverapi.BoundaryRef
}

func (c *cache) get(ref proverapi.BoundaryRef) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.codes[ref]
}

func (c *cache) put(ref proverapi.BoundaryRef, codes []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.codes == nil {
		c.codes = map[proverapi.BoundaryRef][]byte{}
	}
	if _, ok := c.codes[ref]; ok {
		return
	}
	c.codes[ref], c.order = codes, append(c.order, ref)
	c.size += len(codes)
	c.trim()
}

func (c *cache) bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return int64(c.size)
}

func (c *cache) setLimit(limit int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.limit = limit
	c.trim()
}

func (c *cache) trim() {
	for ; c.size > c.limit; c.order = c.order[1:] {
		c.drop(c.order[0])
	}
}

func (c *cache) drop(ref proverapi.BoundaryRef) {
	c.size -= len(c.codes[ref])
	delete(c.codes, ref)
}

func (c *cache) forgetAllBut(batches []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.order = slices.DeleteFunc(c.order, func(ref proverapi.BoundaryRef) bool {
		over := !slices.Contains(batches, ref.Batch)
		if over {
			c.drop(ref)
		}
		return over
	})
}
