package client

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// answerTime is a little more than a gateway waits for the stores. It starts again whenever another
	// progressBytes have been sent, or receivedBytes have come, so that a slow link makes a call slow, and not impossible.
	answerTime    = 15 * time.Second
	progressBytes = 64 << 10
	receivedBytes = 4 << 10 // which is less, because all gateways' answers share the link

	// longTime bounds the wait for an answer while bytes keep coming, since the gateway may be the cause and not
	// the link. It doubles each time that a call overruns it, so that any link is fast enough in the end.
	longTime = 5 * time.Minute
)

var (
	errStalled = errors.New("the gateway did not answer in time")
	errOverrun = errors.New("the gateway's answer was still on its way after minutes")
)

// A downlink measures all of one gateway's answers together.
type downlink struct {
	bytes  atomic.Int64
	waited atomic.Int64 // for the next bytes of answers that had begun, in nanoseconds
}

// A watchdog ends an attempt that has stalled. Answers share a link, and queue behind each other in its buffers. So an
// attempt has not stalled while it makes progress itself, nor while the link is busy bringing the gateway's other answers.
type watchdog struct {
	link   *downlink
	cancel context.CancelCauseFunc
	long   time.Duration

	mu            sync.Mutex
	timer         *time.Timer
	overrun       time.Time
	bytes, waited int64 // the link's, when the timer was set
}

// watch returns a context for one attempt at c. The caller must stop the watchdog.
func (g *gateway) watch(ctx context.Context, c call) (context.Context, *watchdog) {
	ctx, cancel := context.WithCancelCause(ctx)
	w := &watchdog{link: &g.downlink, cancel: cancel, long: longTime << c.overruns}
	w.mu.Lock()
	w.timer = time.AfterFunc(answerTime, w.expire)
	w.mu.Unlock()
	w.await(c.extraTime)
	return ctx, w
}

func (w *watchdog) stop() {
	w.cancel(nil)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer.Stop()
}

// await starts the wait for an answer afresh.
func (w *watchdog) await(extraTime time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.overrun = time.Now().Add(w.long + extraTime)
	w.set(answerTime + extraTime)
}

// set needs the lock.
func (w *watchdog) set(d time.Duration) {
	if time.Now().After(w.overrun) {
		w.cancel(errOverrun)
		return
	}
	w.bytes, w.waited = w.link.bytes.Load(), w.link.waited.Load()
	w.timer.Reset(d)
}

func (w *watchdog) expire() {
	w.mu.Lock()
	defer w.mu.Unlock()
	// On a link with room to spare, other answers come at once, and are no excuse for this one.
	if w.link.bytes.Load()-w.bytes < receivedBytes || time.Duration(w.link.waited.Load()-w.waited) < answerTime/2 {
		w.cancel(errStalled)
		return
	}
	w.set(answerTime)
}

// sending watches a call's body.
func (w *watchdog) sending(body io.Reader, extraTime time.Duration) io.Reader {
	return &progress{Reader: body, step: progressBytes, made: func() { w.await(extraTime) }}
}

// receiving watches an answer's body. A gateway that has begun to answer has no more need of extra time.
func (w *watchdog) receiving(body io.Reader) io.Reader {
	w.await(0)
	return &progress{Reader: metered{body, w.link}, step: receivedBytes, made: func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.set(answerTime)
	}}
}

// metered adds an answer to its link's measures.
type metered struct {
	io.Reader
	link *downlink
}

func (m metered) Read(b []byte) (int, error) {
	start := time.Now()
	n, err := m.Reader.Read(b)
	if n > 0 {
		m.link.bytes.Add(int64(n))
		m.link.waited.Add(int64(time.Since(start)))
	}
	return n, err
}

// progress calls made each time that another step of bytes has been read.
type progress struct {
	io.Reader
	made  func()
	step  int
	bytes int
}

func (p *progress) Read(b []byte) (int, error) {
	n, err := p.Reader.Read(b)
	if p.bytes += n; p.bytes >= p.step {
		p.bytes = 0
		p.made()
	}
	return n, err
}
