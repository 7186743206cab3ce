package client

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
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
