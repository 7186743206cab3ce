package client

// A connection that is silent for seconds usually has a frozen gateway, and is dropped. But on a thin link the client's own
// answers fill the queue, so pings and handshakes take that long. Dropping the connection would only queue those answers again.
// So does an upload, or another program's traffic. No answer shows that, but then every gateway seems frozen.

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"
)

const (
	// A link is thin once answers that had begun have waited for slowRead so many times, one after another.
	// A gateway that pauses holds up all of its answers, but only once.
	slowRead, slowReads = 250 * time.Millisecond, 3
	// thinTime is how long a thin link may be silent.
	thinTime = time.Minute
	dialTime = 3 * time.Second // on any other link
)

// A linkGauge tells whether the client's link is thin. All gateways' answers share that.
type linkGauge struct {
	mu      sync.Mutex
	slow    int
	last    time.Time                     // when the last of those reads ended
	patient map[*http.Client]*http.Client // by the one that it stands in for
}

// noteRead is for a read that has just brought more of an answer.
func (l *linkGauge) noteRead(began time.Time) {
	if time.Since(began) < slowRead {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.last) > thinTime {
		l.slow = 0
	}
	if !began.Before(l.last) {
		l.slow, l.last = l.slow+1, time.Now()
	}
}

// suspect counts the link as thin, because a call has found every gateway silent or down.
func (l *linkGauge) suspect() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.slow, l.last = slowReads, time.Now()
}

// fellSilent reports whether a dial, a handshake or a ping has timed out. Package http exports no error for the last.
func fellSilent(err error) bool {
	timeout, ok := errors.AsType[net.Error](err)
	return ok && timeout.Timeout() || err != nil && strings.HasSuffix(err.Error(), "http2: client connection lost")
}

func (l *linkGauge) thin() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.slow >= slowReads && time.Since(l.last) <= thinTime
}

func (l *linkGauge) dial(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: dialTime}
	if l.thin() {
		dialer.Timeout = thinTime
	}
	return dialer.DialContext(ctx, network, address)
}

// fit returns via or, on a thin link, its twin with more patience.
func (l *linkGauge) fit(via *http.Client) *http.Client {
	transport, ok := via.Transport.(*http.Transport)
	if !ok || !l.thin() {
		return via
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.patient == nil {
		l.patient = map[*http.Client]*http.Client{}
	}
	if l.patient[via] == nil {
		transport = transport.Clone()
		transport.TLSHandshakeTimeout, transport.HTTP2.PingTimeout = thinTime, thinTime
		l.patient[via] = &http.Client{Transport: transport, CheckRedirect: stay}
	}
	return l.patient[via]
}

func (l *linkGauge) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, via := range l.patient {
		via.CloseIdleConnections()
	}
}

// gauged reads an answer that its gateway sends all at once, or a stream that it sends in whole lines. Any other wait is the link's.
type gauged struct {
	io.Reader
	link           *linkGauge
	stream, inLine bool
}

func (g *gauged) Read(b []byte) (int, error) {
	began := time.Now()
	n, err := g.Reader.Read(b)
	if n > 0 {
		if g.inLine || !g.stream {
			g.link.noteRead(began)
		}
		g.inLine = b[n-1] != '\n'
	}
	return n, err
}
