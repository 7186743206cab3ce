package client

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

// Each test in this file shows a bug that is still open.

func TestAClientKeepsUpWithTheSealsOfADistantGateway(t *testing.T) {
	knownbug.Expect(t, "LIM2")
	synctest.Test(t, func(t *testing.T) {
		const callTime, sealEvery = 400 * time.Millisecond, 50 * time.Millisecond
		c := reach(t, &remote{bitsPerSecond: 1e9, handler: func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(callTime)
			fmt.Fprint(w, strings.Split(r.URL.Path, "/")[3]) // each seal is its request's ID
		}})
		var fetching sync.WaitGroup
		for i := range 200 {
			time.Sleep(sealEvery)
			fetching.Go(func() { c.seal(t.Context(), fmt.Sprint(i), receipt.Share(fmt.Append(nil, i)).Sum()) })
		}
		last := time.Now()
		if fetching.Wait(); time.Since(last) > 2*callTime {
			t.Errorf("after ten seconds the client is %v behind", time.Since(last))
		}
	})
}

func TestAClientLeavesAStarvedGateway(t *testing.T) {
	knownbug.Expect(t, "LIM1")
	synctest.Test(t, func(t *testing.T) {
		var starved atomic.Int32
		gateway := func(roundTrip, work time.Duration) *remote {
			return &remote{bitsPerSecond: 1e9, handler: func(_ http.ResponseWriter, r *http.Request) {
				if time.Sleep(roundTrip); r.URL.Path != "/v1/pulse" && work > 0 {
					starved.Add(1)
					time.Sleep(work)
				}
			}}
		}
		c := reach(t, gateway(time.Millisecond, 2*time.Second), gateway(50*time.Millisecond, 0))
		const calls = 300
		var calling sync.WaitGroup
		for i := range calls {
			time.Sleep(100 * time.Millisecond)
			calling.Go(func() { c.call(t.Context(), call{method: http.MethodGet, path: fmt.Sprint("/v1/requests/", i)}) })
		}
		if calling.Wait(); starved.Load() > calls/2 {
			t.Errorf("%d of %d calls took two seconds, beside a gateway that takes 50 ms", starved.Load(), calls)
		}
	})
}
