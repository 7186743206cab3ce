package scheduler

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
)

// A gate bounds what provers' calls can cost a term, before any message is read. It knows nothing of the plan but whether an attempt is wanted, and its lane.
type gate struct {
	next        http.Handler
	wanted      func(prover string, ref proverapi.Ref) (service.Lane, bool)
	dropped     prometheus.Counter // of the results that are not wanted
	downloading chan struct{}      // holds a token for each piece of a file that is being sent
	replicas    replicaLimits

	mu       sync.Mutex
	limiters map[string]*proverLimiter
}

// newGate returns a gate before next, for a cluster that allows so many replicas. It calls wanted, with no lock held, before it reads a result or sends an input.
func newGate(next http.Handler, replicas int, dropped prometheus.Counter, wanted func(prover string, ref proverapi.Ref) (service.Lane, bool)) *gate {
	return &gate{
		next: next, wanted: wanted, dropped: dropped, downloading: make(chan struct{}, maxDownloads),
		replicas: newReplicaLimits(replicas), limiters: map[string]*proverLimiter{},
	}
}

// A proverLimiter bounds what one prover can cost. The limits are far above what an honest
// prover needs. Polls have their own, and so have the inputs and results of in-line tasks, so that bulk never holds up either.
type proverLimiter struct {
	polls, inLine, bulk callLimiter
	uploading           map[uint64]bool // by attempt
	downloading         chan struct{}   // holds a token while it is being sent a piece of a file
	news                chan struct{}   // closed when its orders change
	used                time.Time       // when it last began a call
}

type callLimiter struct {
	open    int
	limiter *rate.Limiter
	// A call's request costs a token for every so many bytes: fewer where they are
	// many small items to decode.
	requestBytes int64
}

const (
	maxOpenCalls = 2 * proverapi.MaxBulkCalls
	// A call costs one token, and one more for every so many bytes of its reply.
	bytesPerToken = 256 << 10
	tokenRate     = 500
	tokenBurst    = 2000
	// maxDownloads bounds the pieces in memory when a thousand provers load a version.
	maxDownloads = 128
	callLimit    = 2 * time.Minute
	// maxShortBody bounds the requests of all calls but those in longBodies.
	maxShortBody = 256
)

var longBodies = map[string]int64{
	proverapi.PollCall.Path:   proverapi.PollCall.MaxRequest,
	proverapi.MemoCall.Path:   proverapi.MemoCall.MaxRequest,
	proverapi.ResultCall.Path: proverapi.ResultCall.MaxRequest,
}

// limiter needs the gate's lock.
func (g *gate) limiter(name string) *proverLimiter {
	if g.limiters[name] == nil {
		g.limiters[name] = &proverLimiter{
			polls:     callLimiter{limiter: rate.NewLimiter(tokenRate, tokenBurst), requestBytes: 512},
			inLine:    callLimiter{limiter: rate.NewLimiter(tokenRate, tokenBurst), requestBytes: 64 << 10},
			bulk:      callLimiter{limiter: rate.NewLimiter(tokenRate, tokenBurst), requestBytes: 64 << 10},
			uploading: map[uint64]bool{}, downloading: make(chan struct{}, 1), news: make(chan struct{}),
		}
	}
	return g.limiters[name]
}

// news returns a channel that the prover's next wake closes.
func (g *gate) news(prover string) <-chan struct{} {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.limiter(prover).news
}

// wake ends a prover's wait for new orders.
func (g *gate) wake(prover string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	p := g.limiter(prover)
	close(p.news)
	p.news = make(chan struct{})
}

// forgetIdle drops what is kept of the provers that have made no call for a minute.
func (g *gate) forgetIdle(now time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.limiters, func(_ string, p *proverLimiter) bool {
		return p.polls.open+p.inLine.open+p.bulk.open == 0 && now.Sub(p.used) > time.Minute
	})
}

// A callInfo is what handlers learn of a prover's call besides its message.
type callInfo struct {
	ip string
	// ref is the attempt whose result it brings, or whose input it fetches. lane is that attempt's lane, and so no prover's choice.
	ref  proverapi.Ref
	lane service.Lane
}

type callInfoKey struct{}

func callInfoOf(ctx context.Context) callInfo { return ctx.Value(callInfoKey{}).(callInfo) }

func (g *gate) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx, from := r.Context(), rpc.Caller(r)
	// A body that waits unread is held in memory, so one that is too long must not wait.
	if r.ContentLength < 0 || r.ContentLength > cmp.Or(longBodies[r.URL.Path], maxShortBody) {
		w.WriteHeader(http.StatusRequestEntityTooLarge)
		return
	}
	var v callInfo
	v.ip, _, _ = net.SplitHostPort(r.RemoteAddr)
	fmt.Sscanf(r.URL.RawQuery, proverapi.RefFormat, &v.ref.Term, &v.ref.Attempt) // if it fails, there is no such attempt
	var wanted bool
	if r.URL.Path == proverapi.ResultCall.Path || r.URL.Path == proverapi.InputCall.Path {
		v.lane, wanted = g.wanted(from.Name, v.ref)
	}
	p, l, leave, refusal := g.enter(from.Name, r.URL.Path, v, wanted)
	if refusal != 0 {
		w.WriteHeader(refusal)
		return
	}
	defer leave()
	control, downloading := http.NewResponseController(w), g.downloading
	control.SetReadDeadline(time.Now().Add(callLimit))
	var budgeted *budgetedCall
	if pki.IsReplica(from.Name) {
		size := r.ContentLength
		budgeted = &budgetedCall{ResponseWriter: w, budget: g.replicas.bulk}
		if l == &p.polls {
			budgeted.budget, size = g.replicas.polls, pollSwell*size
		}
		if !budgeted.take(size) {
			w.WriteHeader(http.StatusTooManyRequests)
			return
		}
		defer budgeted.release()
		w, downloading = budgeted, g.replicas.downloading
	}
	var turns []chan struct{}
	switch path := r.URL.Path; {
	case path == proverapi.FileCall.Path:
		turns = []chan struct{}{p.downloading, downloading}
	case budgeted != nil && (path == proverapi.InputCall.Path || path == proverapi.ClaimsCall.Path):
		turns = []chan struct{}{g.replicas.building[v.lane]}
	}
	if l.limiter.WaitN(ctx, 1+int(min(r.ContentLength/l.requestBytes, tokenBurst/2))) != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	endTurns, ok := awaitTurns(ctx, r, turns)
	defer endTurns()
	if !ok {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	if budgeted != nil {
		budgeted.built = endTurns // from then on the budget bounds the reply
	}
	control.SetWriteDeadline(time.Now().Add(callLimit))
	g.next.ServeHTTP(w, r.WithContext(context.WithValue(ctx, callInfoKey{}, v)))
	sent, _ := strconv.Atoi(w.Header().Get("Content-Length"))
	l.limiter.ReserveN(time.Now(), min(sent/bytesPerToken, tokenBurst))
}

// awaitTurns takes a token of each kind. It first reads the call's body, or a prover could keep a turn by sending none.
func awaitTurns(ctx context.Context, r *http.Request, turns []chan struct{}) (end func(), ok bool) {
	taken := 0
	end = func() {
		for ; taken > 0; taken-- {
			<-turns[taken-1]
		}
	}
	if len(turns) > 0 {
		body, err := io.ReadAll(r.Body)
		if err != nil {
			return end, false
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
	}
	for ; taken < len(turns); taken++ {
		select {
		case turns[taken] <- struct{}{}:
		case <-ctx.Done():
			return end, false
		}
	}
	return end, true
}

// enter counts a call in, or returns the status with which to refuse it. A result
// is read only if it is wanted, and only one at a time for each attempt, so that
// results in memory are bounded by the tasks that the scheduler has handed out.
func (g *gate) enter(name, path string, call callInfo, wanted bool) (p *proverLimiter, l *callLimiter, leave func(), refusal int) {
	isResult, ref := path == proverapi.ResultCall.Path, call.ref
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.limiters[name] == nil && pki.IsReplica(name) && !g.replicas.names.Allow() {
		return nil, nil, nil, http.StatusTooManyRequests
	}
	p = g.limiter(name)
	p.used = time.Now()
	if l = &p.bulk; path == proverapi.PollCall.Path {
		l = &p.polls
	} else if call.lane == service.InLine {
		l = &p.inLine
	}
	switch {
	case l.open >= maxOpenCalls || isResult && p.uploading[ref.Attempt]:
		return nil, nil, nil, http.StatusTooManyRequests
	case isResult && !wanted:
		g.dropped.Inc()
		return nil, nil, nil, http.StatusGone
	case isResult:
		p.uploading[ref.Attempt] = true
	}
	l.open++
	return p, l, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if l.open--; isResult {
			delete(p.uploading, ref.Attempt)
		}
	}, 0
}
