package scheduler

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/pki"
	"github.com/sliceproof/sliceproof/internal/proverapi"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/command"
)

// A proverLimiter bounds what one prover can cost the
// scheduler, before any message is read. The limits are far above what an honest
// prover needs, and polls have their own, so that bulk never holds up a heartbeat.
type proverLimiter struct {
	polls, bulk callLimiter
	uploading   map[uint64]bool // by attempt
	downloading chan struct{}   // holds a token while it is being sent a piece of a file
	news        chan struct{}   // closed when its orders change
	used        time.Time       // when it last began a call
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

var longBodies = map[string]int64{proverapi.PollCall.Path: proverapi.PollCall.MaxRequest, proverapi.ResultCall.Path: proverapi.ResultCall.MaxRequest}

// limiter needs the term's lock.
func (t *term) limiter(name string) *proverLimiter {
	if t.limiters[name] == nil {
		t.limiters[name] = &proverLimiter{
			polls:     callLimiter{limiter: rate.NewLimiter(tokenRate, tokenBurst), requestBytes: 512},
			bulk:      callLimiter{limiter: rate.NewLimiter(tokenRate, tokenBurst), requestBytes: 64 << 10},
			uploading: map[uint64]bool{}, downloading: make(chan struct{}, 1), news: make(chan struct{}),
		}
	}
	return t.limiters[name]
}

func (p *proverLimiter) wake() {
	close(p.news)
	p.news = make(chan struct{})
}

// A callInfo is what handlers learn of a prover's call besides its message.
type callInfo struct {
	ip string
	// ref is the attempt whose result it brings.
	ref proverapi.Ref
}

type callInfoKey struct{}

func callInfoOf(ctx context.Context) callInfo { return ctx.Value(callInfoKey{}).(callInfo) }

func (t *term) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(t.ctx, cancel)()
	from := rpc.Caller(r)
	if from.Role != cluster.Prover {
		t.mux.ServeHTTP(w, r.WithContext(ctx))
		return
	}

	// A body that waits unread is held in memory, so one that is too long must not wait.
	if r.ContentLength < 0 || r.ContentLength > cmp.Or(longBodies[r.URL.Path], maxShortBody) {
		w.WriteHeader(http.StatusRequestEntityTooLarge)
		return
	}
	var v callInfo
	v.ip, _, _ = net.SplitHostPort(r.RemoteAddr)
	fmt.Sscanf(r.URL.RawQuery, proverapi.RefFormat, &v.ref.Term, &v.ref.Attempt) // if it fails, there is no such attempt
	p, l, leave, refusal := t.enter(from.Name, r.URL.Path, v.ref)
	if refusal != 0 {
		w.WriteHeader(refusal)
		return
	}
	defer leave()
	control, downloading := http.NewResponseController(w), t.downloading
	control.SetReadDeadline(time.Now().Add(callLimit))
	var budgeted *budgetedCall
	if pki.IsReplica(from.Name) {
		size := r.ContentLength
		budgeted = &budgetedCall{ResponseWriter: w, budget: t.replicas.bulk}
		if l == &p.polls {
			budgeted.budget, size = t.replicas.polls, pollSwell*size
		}
		if !budgeted.take(size) {
			w.WriteHeader(http.StatusTooManyRequests)
			return
		}
		defer budgeted.release()
		w, downloading = budgeted, t.replicas.downloading
	}
	var turns []chan struct{}
	switch path := r.URL.Path; {
	case path == proverapi.FileCall.Path:
		turns = []chan struct{}{p.downloading, downloading}
	case budgeted != nil && (path == proverapi.InputCall.Path || path == proverapi.ClaimsCall.Path):
		turns = []chan struct{}{t.replicas.building}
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
	t.mux.ServeHTTP(w, r.WithContext(context.WithValue(ctx, callInfoKey{}, v)))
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
func (t *term) enter(name, path string, ref proverapi.Ref) (p *proverLimiter, l *callLimiter, leave func(), refusal int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.limiters[name] == nil && pki.IsReplica(name) && !t.replicas.names.Allow() {
		return nil, nil, nil, http.StatusTooManyRequests
	}
	p = t.limiter(name)
	p.used = time.Now()
	if l = &p.bulk; path == proverapi.PollCall.Path || path == proverapi.TermCall.Path {
		l = &p.polls
	}
	isResult := path == proverapi.ResultCall.Path
	switch {
	case l.open >= maxOpenCalls || isResult && p.uploading[ref.Attempt]:
		return nil, nil, nil, http.StatusTooManyRequests
	case isResult && t.attempt(name, ref) == nil:
		t.metrics.dropped.Inc()
		return nil, nil, nil, http.StatusGone
	case isResult:
		p.uploading[ref.Attempt] = true
	}
	l.open++
	return p, l, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if l.open--; isResult {
			delete(p.uploading, ref.Attempt)
		}
	}, 0
}

// attempt needs the term's lock.
func (t *term) attempt(name string, ref proverapi.Ref) *command.Attempt {
	if ref.Term != t.number {
		return nil
	}
	return t.planner.Attempt(name, ref.Attempt)
}

// clip makes a prover's text safe to keep, and to show on one line.
func clip(text string) string {
	return strings.Map(func(r rune) rune {
		if !strconv.IsPrint(r) {
			return ' '
		}
		return r
	}, strings.Clone(text[:min(len(text), 300)]))
}
