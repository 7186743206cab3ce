package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/base/process"
)

// A remote is a gateway that speaks real HTTP/2, behind a downlink of some rate. It runs on the test's fake clock.
type remote struct {
	bitsPerSecond int
	handler       http.HandlerFunc

	changedTo atomic.Int64 // another rate, unless zero
	closed    chan struct{}
	conns     chan net.Conn
	sent      atomic.Int64
}

func (r *remote) Addr() net.Addr { return new(net.TCPAddr) }
func (r *remote) Close() error   { close(r.closed); return nil }

func (r *remote) Accept() (net.Conn, error) {
	select {
	case conn := <-r.conns:
		return thin{conn, r}, nil
	case <-r.closed:
		return nil, net.ErrClosed
	}
}

type thin struct {
	net.Conn
	*remote
}

func (c thin) Close() error { return c.Conn.Close() }

func (c thin) Write(b []byte) (int, error) {
	time.Sleep(time.Duration(8*len(b)) * time.Second / time.Duration(cmp.Or(c.changedTo.Load(), int64(c.bitsPerSecond))))
	c.sent.Add(int64(len(b)))
	return c.Conn.Write(b)
}

// reach returns a client of the remotes, with one connection of each kind to each.
func reach(t *testing.T, remotes ...*remote) *Client {
	var config Config
	for i := range remotes {
		config.Gateways = append(config.Gateways, fmt.Sprint("http://localhost:", i+1))
	}
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	for i, r := range remotes {
		r.conns, r.closed = make(chan net.Conn), make(chan struct{})
		g := c.gateways.all[i]
		var transport *http.Transport
		for _, via := range slices.Concat(g.submissions[:], g.others[:]) {
			transport = via.Transport.(*http.Transport)
			transport.MaxConnsPerHost = 1
			transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
				near, far := net.Pipe()
				select {
				case r.conns <- far:
					return near, nil
				case <-r.closed: // net/http may still dial for a call that has ended
					return nil, net.ErrClosed
				}
			}
		}
		server := &http.Server{Handler: r.handler, Protocols: transport.Protocols}
		go server.Serve(r)
		t.Cleanup(func() { server.Close(); time.Sleep(time.Hour) })
	}
	return c
}

func answerOf(size int) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", strconv.Itoa(size))
		w.Write(make([]byte, size))
	}
}

func TestAnswersThatShareAThinDownlinkAreEachDownloadedOnce(t *testing.T) {
	for calls, size := range map[int]int{1: 4 << 20, 64: 256 << 10} {
		synctest.Test(t, func(t *testing.T) {
			r := &remote{bitsPerSecond: 1_000_000, handler: answerOf(size)}
			c := reach(t, r)
			var failed atomic.Int32
			var all sync.WaitGroup
			for range calls {
				all.Go(func() {
					if _, err := c.call(t.Context(), call{method: http.MethodGet}); err != nil {
						failed.Add(1)
					}
				})
			}
			if all.Wait(); failed.Load() > 0 || r.sent.Load() > int64(calls*size*101/100) {
				t.Errorf("%d of %d calls failed, and %d bytes came for answers of %d", failed.Load(), calls, r.sent.Load(), calls*size)
			}
		})
	}
}

func TestOtherAnswersExcuseACallThatHangsOnlyOnABusyLinkAndNotForEver(t *testing.T) {
	for rate, limit := range map[int]time.Duration{1_000_000_000: answerTime, 100_000: longTime + answerTime} {
		synctest.Test(t, func(t *testing.T) {
			c := reach(t, &remote{bitsPerSecond: rate, handler: func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/hang" {
					<-r.Context().Done()
				}
				answerOf(128<<10)(w, r)
			}})
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			go func() {
				for process.Sleep(ctx, time.Second) {
					c.call(ctx, call{method: http.MethodGet})
				}
			}()
			start := time.Now()
			if _, err := c.gateways.try(ctx, c.gateways.all[0], call{method: http.MethodGet, path: "/hang"}); time.Since(start) > limit+time.Second {
				t.Errorf("at %d bits a second, after %v: %v", rate, time.Since(start), err)
			}
		})
	}
}

func TestAGatewayThatDripsHoldsACallForMinutesAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := reach(t, &remote{bitsPerSecond: 40_000, handler: answerOf(maxAnswer)}, &remote{bitsPerSecond: 1_000_000, handler: answerOf(1)})
		for turn := range 2 { // one of which begins at the gateway that drips
			start := time.Now()
			if _, err := c.call(t.Context(), call{method: http.MethodGet, turn: turn, extraTime: pollTime}); err != nil || time.Since(start) > 6*time.Minute {
				t.Errorf("after %v: %v", time.Since(start), err)
			}
			c.gateways.all[0].failedAt.Store(0)
			c.gateways.all[0].excludedAt.Store(0)
		}
	})
}

func TestALongAnswerGetsThroughALinkThatIsNoFasterThanADrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 8 << 20
		r := &remote{bitsPerSecond: 40_000, handler: answerOf(size)}
		if _, err := reach(t, r).call(t.Context(), call{method: http.MethodGet}); err != nil || r.sent.Load() > 3*size {
			t.Errorf("after %d bytes: %v", r.sent.Load(), err)
		}
	})
}

func TestASharedPollEndsOnlyOnceItHasHadNoNewsForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The outcome of "a" takes longer than a poll to arrive, that of "b" follows, and "c" has none.
		due := []string{"a", "b"}
		c := reach(t, &remote{bitsPerSecond: 100_000, handler: func(w http.ResponseWriter, r *http.Request) {
			var reply api.Decisions
			if len(due) > 0 {
				reply.Outcomes, due = []api.Decision{{ID: due[0], Receipt: bytes.Repeat([]byte{1}, 1500_000)}}, due[1:]
			}
			json.NewEncoder(w).Encode(reply)
		}})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		var all sync.WaitGroup
		for id, decided := range map[string]bool{"a": true, "b": true, "c": false} {
			all.Go(func() {
				if n := c.waitTogether(ctx, Submission{ID: id}); (n.decision != nil) != decided || errors.Is(n.err, context.DeadlineExceeded) {
					t.Errorf("%s: decided is %v, and the error %v", id, n.decision != nil, n.err)
				}
			})
		}
		all.Wait()
	})
}
