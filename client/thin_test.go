package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
)

// At this rate a frame takes over seven seconds, and nothing passes it, not even the answer to a ping.
const crawl = 18_000

func TestAThinLinkMayFallSilentForSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &remote{bitsPerSecond: 100_000, handler: answerOf(200 << 10)}
		c := reach(t, r)
		for _, rate := range []int64{100_000, crawl} {
			synctest.Wait()
			r.changedTo.Store(rate)
			if _, err := c.call(t.Context(), call{method: http.MethodGet}); err != nil {
				t.Errorf("at %d bits a second: %v", rate, err)
			}
		}
	})
}

func TestOnAFastLinkASilentGatewayIsLeftInSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &remote{bitsPerSecond: 1_000_000_000, handler: func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/paused" {
				http.NewResponseController(w).Flush()
				time.Sleep(time.Second)
			}
			w.Write(make([]byte, 200<<10))
		}}
		c := reach(t, r)
		c.call(t.Context(), call{method: http.MethodGet}) // so that no later call leaves a dial behind
		for range 10 {                                    // which one pause holds up together
			go c.call(t.Context(), call{method: http.MethodGet, path: "/paused"})
		}
		time.Sleep(1500 * time.Millisecond)
		synctest.Wait()
		r.changedTo.Store(100)
		start := time.Now()
		if _, err := c.gateways.try(t.Context(), c.gateways.all[0], call{method: http.MethodGet}); err == nil || time.Since(start) > 7*time.Second {
			t.Errorf("after %v: %v", time.Since(start), err)
		}
	})
}

func discard(body io.Reader) error {
	_, err := io.Copy(io.Discard, body)
	return err
}

func TestAStreamShowsAThinLinkOnlyByWaitsWithinItsLines(t *testing.T) {
	for rate, thin := range map[int]bool{100_000: true, 1_000_000_000: false} {
		synctest.Test(t, func(t *testing.T) {
			c := reach(t, &remote{bitsPerSecond: rate, handler: func(w http.ResponseWriter, _ *http.Request) {
				for range 5 {
					w.Write(append(make([]byte, 100<<10), '\n'))
					http.NewResponseController(w).Flush()
					time.Sleep(time.Second)
				}
			}})
			if _, err := c.call(t.Context(), call{method: http.MethodGet, stream: discard}); err != nil || c.gateways.link.thin() != thin {
				t.Errorf("at %d bits a second, thin is %t: %v", rate, !thin, err)
			}
		})
	}
}

// A queue is an uplink that takes all that is written at once, and passes it on at a crawl.
type queue struct {
	net.Conn
	waiting chan []byte
}

func (q queue) Write(b []byte) (int, error) {
	q.waiting <- bytes.Clone(b)
	return len(b), nil
}

func TestAnUploadMayKeepItsPingsWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := reach(t, &remote{bitsPerSecond: 1_000_000_000, handler: func(_ http.ResponseWriter, r *http.Request) { discard(r.Body) }})
		transport := c.gateways.all[0].others[service.Ordinary].Transport.(*http.Transport)
		dial := transport.DialContext
		transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			q := queue{conn, make(chan []byte, 1000)}
			go func() {
				for err == nil {
					select {
					case b := <-q.waiting:
						time.Sleep(time.Duration(8*len(b)) * time.Second / crawl)
						conn.Write(b)
					case <-t.Context().Done():
						return
					}
				}
			}()
			return q, err
		}
		if _, err := c.call(t.Context(), call{method: http.MethodPut, body: make([]byte, 48<<10), upload: true, extraTime: recordTime}); err != nil {
			t.Error(err)
		}
	})
}

func TestSilenceIsNoThinLinkWhileAGatewayAnswersAndIsNotWaitedOutForEver(t *testing.T) {
	for _, answers := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			remotes := []*remote{{bitsPerSecond: 1, handler: answerOf(1)}}
			if answers {
				remotes = append(remotes, &remote{bitsPerSecond: 1_000_000_000, handler: func(w http.ResponseWriter, _ *http.Request) {
					w.WriteHeader(http.StatusServiceUnavailable)
				}})
			}
			c, start := reach(t, remotes...), time.Now()
			_, err := c.call(t.Context(), call{method: http.MethodGet})
			if !errors.Is(err, ErrUnreachable) || time.Since(start) > 90*time.Second || answers && c.gateways.link.thin() {
				t.Errorf("beside one that answers is %t, after %v: %v", answers, time.Since(start), err)
			}
		})
	}
}
