package edge

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
)

// From RFC 9113, sections 3.4, 4.1, 6.1 and 6.2.
const (
	http2Preface    = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	frameHeaderSize = 9
	dataFrame       = 0
	headersFrame    = 1
	endHeaders      = 4
)

// greetingFrames is more than a client sends before its first call.
const greetingFrames = 8

// net/http reads HTTP/1 through a buffer of httpBuffer bytes. Only a body is read in larger pieces.
const httpBuffer, maxReadAhead = 4 << 10, 1 << 10

var (
	errUnpaid   = errors.New("too many streams that no tenant pays for")
	errLongHead = errors.New("too many lines in a request's head")
)

// A gate reads a connection for net/http, and bounds what a caller can make it hold before any
// handler runs. In HTTP/1 that is the lines of a head. In HTTP/2 it is streams: the gate holds
// back the next one while limit.MaxUnpaid others are open and charged to no tenant.
//
// Handlers can't do this counting. net/http answers some malformed requests by itself, and a
// caller who never reads those answers could hold a thousand streams, for 15 bytes each. Such
// a stream is never settled, so after a few of them the connection is closed.
type gate struct {
	r io.Reader
	// greeted is called once, before the frame that follows the first call's head or the greeting. Until then HTTP/2
	// holds no more than HTTP/1. So a tenant's connection can become its own before it takes that room from the strangers.
	greeted func(wholeHead bool)
	unpaid  chan struct{} // holds a token for each stream that has not been settled
	backlog backlog
	life    context.Context
	close   func()

	// headLines counts those of the HTTP/1 head that is being read. It is -1 once the head is whole.
	headLines atomic.Int32

	// Only Read uses these.
	tail    uint32 // the last bytes of an HTTP/1 head
	begun   bool   // whether that head has any text yet
	http1   bool
	preface int // how much of the preface has been read
	buffer  [frameHeaderSize]byte
	header  []byte // what net/http has yet to get of the current frame's header
	payload int    // and how much of its payload
	frames  int    // that have yet to be charged to a turn

	greeting  int  // how many more frames may pass before greeted is called, or -1 once it has been
	wholeHead bool // whether the last of them was one
}

func newGate(r io.Reader, greeted func(wholeHead bool)) *gate {
	life, end := context.WithCancel(context.Background())
	g := &gate{r: r, greeted: greeted, greeting: greetingFrames, unpaid: make(chan struct{}, limit.MaxUnpaid), life: life}
	g.close = func() { end(); g.backlog.close() }
	return g
}

func (g *gate) Read(p []byte) (int, error) {
	if g.http1 {
		// What net/http buffers along with one request may be the next one's head, whose lines go uncounted.
		if len(p) <= httpBuffer {
			p = p[:min(len(p), maxReadAhead)]
		}
		n, err := g.r.Read(p)
		return g.countLines(p[:n], err)
	}
	if g.preface < len(http2Preface) {
		return g.readPreface(p)
	}
	if len(g.header) == 0 && g.payload == 0 {
		if err := g.nextFrame(); err != nil {
			return 0, err
		}
	}
	if len(g.header) > 0 {
		n := copy(p, g.header)
		g.header = g.header[n:]
		return n, nil
	}
	n, err := g.r.Read(p[:min(len(p), g.payload)])
	g.payload -= n
	return n, err
}

func (g *gate) readPreface(p []byte) (int, error) {
	rest := http2Preface[g.preface:]
	n, err := g.r.Read(p[:min(len(p), len(rest))])
	g.preface += n
	g.http1 = string(p[:n]) != rest[:n]
	if g.http1 {
		return g.countLines(p[:n], err)
	}
	return n, err
}

// countLines passes on the result of a read, unless it takes a head beyond limit.MaxHeadLines.
func (g *gate) countLines(read []byte, err error) (int, error) {
	for _, b := range read {
		lines := g.headLines.Load()
		if lines < 0 {
			break
		}
		if lines > limit.MaxHeadLines {
			return 0, errLongHead
		}
		g.tail = g.tail<<8 | uint32(b)
		// The empty lines that may come before a request don't end its head.
		ended := g.tail&0xffff == '\n'<<8|'\n' || g.tail&0xffffff == '\n'<<16|'\r'<<8|'\n'
		switch {
		case ended && g.begun:
			g.headLines.Store(-1)
			g.begun = false
		case b == '\n':
			g.headLines.Add(1)
		case b != '\r':
			g.begun = true
		}
	}
	return len(read), err
}

// nextFrame reads a frame's header and, if the frame may open a stream, waits until another stream is allowed.
func (g *gate) nextFrame() error {
	h := g.buffer[:]
	if _, err := io.ReadFull(g.r, h); err != nil {
		return err
	}
	// Every HEADERS frame counts, a trailer's too. The stream's number can't tell whether net/http will take it
	// for a new one, since net/http forgets the number of a malformed frame.
	length, kind := binary.BigEndian.Uint32(h)>>8, h[3]
	if g.greeting == 0 {
		g.greeted(g.wholeHead)
	}
	g.greeting = max(g.greeting-1, -1)
	if kind == headersFrame {
		g.greeting, g.wholeHead = min(g.greeting, 0), h[4]&endHeaders != 0
		select {
		case g.unpaid <- struct{}{}:
		case <-time.After(limit.UnpaidTime):
			return errUnpaid
		case <-g.life.Done():
			return net.ErrClosed
		}
	}
	if kind == headersFrame && g.backlog.admit(g.life, 1, 0) != nil || kind == dataFrame && g.backlog.admit(g.life, 0, int(length)) != nil {
		return net.ErrClosed
	}
	g.header, g.payload = h, int(length)
	g.frames++
	return nil
}

type settleKey struct{}

// settling settles each stream that reaches h when its answer has been sent, unless h calls Settle sooner.
func settling(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := connOf(r)
		if c != nil { // a pipelined call's head was read early, so the gate has not seen it end
			c.gate.headLines.Store(-1)
		}
		if c == nil || len(c.gate.unpaid) == 0 { // as it always is in HTTP/1
			h.ServeHTTP(w, r)
			return
		}
		settled := sync.OnceFunc(func() { <-c.gate.unpaid; c.gate.backlog.settle() })
		defer settled()
		r = r.WithContext(context.WithValue(r.Context(), settleKey{}, settled))
		r.Body = &countedBody{ReadCloser: r.Body, backlog: &c.gate.backlog, left: r.ContentLength}
		defer r.Body.Close()
		h.ServeHTTP(w, r)
		http.NewResponseController(w).Flush() // or the mux's own redirects would be sent after they were settled
	})
}

// Settle says that a tenant is now paying for r's stream.
func Settle(r *http.Request) {
	if settled, ok := r.Context().Value(settleKey{}).(func()); ok {
		settled()
	}
}
