package client_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/client"
)

// holding keeps every call waiting, but answers probes with a status unless that is 0. It counts the submissions that it holds.
func holding(pulse int, held *atomic.Int32) func(http.ResponseWriter, *http.Request) bool {
	return func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/pulse" && pulse != 0 {
			return answering(pulse)(w, r)
		}
		if r.Method == http.MethodPut {
			held.Add(1)
		}
		<-r.Context().Done()
		return true
	}
}

// These gateways answer the connection's pings, so without probes a call would wait for 15 s, and fail.
func TestASilentGatewayIsPassedOver(t *testing.T) {
	for name, pulse := range map[string]int{"it answers nothing": 0, "it has no lease": http.StatusServiceUnavailable} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var held atomic.Int32
			var surveyed atomic.Bool // a gateway that misses a client's first probe would not be asked at all
			probed := func(w http.ResponseWriter, r *http.Request) bool {
				return surveyed.Swap(true) && holding(pulse, &held)(w, r)
			}
			urls := []string{(&gateway{before: holding(pulse, &held), probed: probed}).start(t), new(gateway).start(t)}
			for held.Load() == 0 { // each client begins at a gateway of its own choice
				ctx, cancel := context.WithTimeout(t.Context(), 14*time.Second)
				defer cancel()
				surveyed.Store(false)
				if _, err := connect(urls...).Submit(ctx, proved().requests[0]); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

func TestGatewaysThatAreAllSlowKeepTheirCalls(t *testing.T) {
	t.Parallel()
	var submissions atomic.Int32
	slow := func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut {
			submissions.Add(1)
		}
		if r.Method == http.MethodPut || strings.HasSuffix(r.URL.Path, "/pulse") {
			time.Sleep(4 * time.Second)
		}
		return false
	}
	c := connect((&gateway{before: slow, probed: slow}).start(t), (&gateway{before: slow, probed: slow}).start(t))
	if _, err := c.Submit(t.Context(), proved().requests[0]); err != nil || submissions.Load() != 1 {
		t.Errorf("after %d submissions: %v", submissions.Load(), err)
	}
}

func TestAFarGatewayIsUsedOnlyOnceTheNearOneFails(t *testing.T) {
	t.Parallel()
	var held, toFar atomic.Int32
	var nearFails atomic.Bool
	holds := func(w http.ResponseWriter, r *http.Request) bool {
		return strings.Contains(r.URL.Path, "held") && holding(0, &held)(w, r)
	}
	near := &gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		return holds(w, r) || nearFails.Load() && answering(http.StatusServiceUnavailable)(w, r)
	}}
	var probes atomic.Int32
	far := &gateway{
		probed: func(http.ResponseWriter, *http.Request) bool {
			time.Sleep(200 * time.Millisecond)
			probes.Add(1)
			return false
		},
		before: func(w http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodPut {
				toFar.Add(1)
			}
			return holds(w, r)
		},
	}
	c := connect(far.start(t), near.start(t))
	go c.Wait(t.Context(), client.Submission{ID: "held", ModelName: "fraud", Model: proved().card.Commitment()}) // which has the gateways probed
	for probes.Load() < 10 {
		time.Sleep(10 * time.Millisecond)
	}
	for _, request := range proved().requests {
		must(c.Submit(t.Context(), request))
	}
	if toFar.Load() != 0 {
		t.Errorf("%d submissions went to the far gateway", toFar.Load())
	}
	nearFails.Store(true)
	if _, err := c.Submit(t.Context(), proved().requests[0]); err != nil {
		t.Error(err)
	}
}
