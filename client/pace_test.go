package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/receipt"
)

func TestAClientKeepsUpWithTheSealsOfADistantGateway(t *testing.T) {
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
			calling.Go(func() { c.call(inLine(t), call{method: http.MethodGet, path: fmt.Sprint("/v1/requests/", i)}) })
		}
		if calling.Wait(); starved.Load() > calls/10 {
			t.Errorf("%d of %d calls took two seconds, beside a gateway that takes 50 ms", starved.Load(), calls)
		}
	})
}

func inLine(t *testing.T) context.Context { return service.WithLane(t.Context(), service.InLine) }

// A counted is a gateway that counts its calls, apart from probes, and leaves those to answer.
type counted struct {
	roundTrip time.Duration
	answer    http.HandlerFunc
	starved   atomic.Bool
	calls     atomic.Int32
}

func (g *counted) remote() *remote {
	return &remote{bitsPerSecond: 1e9, handler: func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(g.roundTrip)
		switch {
		case r.URL.Path == "/v1/pulse":
			w.Header().Set(api.HeaderStarved, fmt.Sprint(g.starved.Load()))
		case r.URL.Path == "/held":
			<-r.Context().Done()
		case g.calls.Add(1) > 0 && g.answer != nil:
			g.answer(w, r)
		}
	}}
}

// probing returns a client that knows which gateway is near, and that goes on probing both.
func probing(t *testing.T, near, far *counted) *Client {
	near.roundTrip, far.roundTrip = time.Millisecond, 51*time.Millisecond
	c := reach(t, near.remote(), far.remote())
	for _, g := range c.gateways.all {
		go c.gateways.try(t.Context(), g, call{method: http.MethodGet, path: "/held", extraTime: time.Hour})
	}
	time.Sleep(time.Second)
	return c
}

func after(d time.Duration, answer string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		process.Sleep(r.Context(), d)
		fmt.Fprint(w, answer)
	}
}

func TestAGatewayIsAskedLaterOnlyWhileItSaysThatItIsStarved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var near, far counted
		c := probing(t, &near, &far)
		for _, step := range []struct{ near, far, asksNear bool }{{true, false, false}, {true, true, true}, {false, false, true}} {
			near.starved.Store(step.near)
			far.starved.Store(step.far)
			time.Sleep(time.Second)
			c.call(t.Context(), call{method: http.MethodGet, path: "/v1/models"})
			if asked := near.calls.Swap(0) == 1; asked != step.asksNear {
				t.Errorf("it was not so: %+v", step)
			}
		}
	})
}

// The stores stall, so every gateway takes as long.
func TestASlowClusterGetsFewCopiesAndKeepsItsNearGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := &counted{answer: after(2*time.Second, "")}, &counted{answer: after(2*time.Second, "")}
		c := probing(t, near, far)
		var calling sync.WaitGroup
		for range 100 {
			time.Sleep(37 * time.Millisecond)
			calling.Go(func() { c.call(inLine(t), call{method: http.MethodGet, path: "/v1/models"}) })
		}
		if calling.Wait(); near.calls.Load() != 100 || far.calls.Load() == 0 || far.calls.Load() > 5 {
			t.Errorf("the near gateway had %d calls, and the far one %d", near.calls.Load(), far.calls.Load())
		}
	})
}

func TestAnOverdueWaitIsLeftOnlyForNews(t *testing.T) {
	const news = `{"outcomes":[{"id":"a"}]}`
	for rivals, left := range map[string]bool{news: true, `{"outcomes":[]}`: false} {
		synctest.Test(t, func(t *testing.T) {
			c := probing(t, &counted{answer: after(2*time.Second, news)}, &counted{answer: after(0, rivals)})
			reply, err := c.askTogether(inLine(t), api.Wanted{IDs: []string{"a"}}, 0, time.Now().Add(inLineTime))
			if outrun := c.gateways.all[0].outrunAt.Load() != 0; err != nil || len(reply.Outcomes) != 1 || outrun != left {
				t.Errorf("beside %s the near gateway is outrun: %t, and the client has %v, %v", rivals, outrun, reply.Outcomes, err)
			}
		})
	}
}

func refusing(status int) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		fmt.Fprint(w, `{"detail":"no"}`)
	}
}

func TestAnIDThatARivalMayHaveRecordedIsNeverBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		far := &counted{}
		far.answer = func(w http.ResponseWriter, r *http.Request) {
			refusing(map[bool]int{true: 503, false: 429}[far.calls.Load() == 1])(w, r)
		}
		c := probing(t, &counted{answer: func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(time.Second)
			refusing(429)(w, r)
		}}, far)
		if err := c.send(inLine(t), call{path: "/v1/requests/a"}); !errors.Is(err, ErrTryLater) {
			t.Errorf("got %v", err)
		}
	})
}

func TestARefusalOfStandardWorkSendsNoLiveRequestAbroad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		far := &counted{}
		c := probing(t, &counted{answer: func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get(api.HeaderClass) != "live" {
				refusing(429)(w, r)
			}
		}}, far)
		standard, live := c.send(t.Context(), call{path: "/v1/requests/a"}), c.send(inLine(t), call{path: "/v1/requests/b"})
		if err := errors.Join(standard, live); err != nil || far.calls.Load() != 1 {
			t.Errorf("the far gateway had %d calls: %v", far.calls.Load(), err)
		}
	})
}

func TestAClientThatIsBehindSendsOnlyLiveRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caughtUp := make(chan struct{})
		c := reach(t, &remote{bitsPerSecond: 1e9, handler: func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodPut {
				<-caughtUp
			}
			refusing(http.StatusConflict)(w, r)
		}})
		c.pinned["fraud"] = []receipt.Digest{{1}}
		for range behindResults {
			go c.verify(t.Context(), Submission{ID: "a", version: &version{card: new(receipt.Card), start: receipt.Share(nil)}}, nil, receipt.Digest{}, news{})
		}
		time.Sleep(behindTime + time.Second)
		live := &receipt.Request{ID: "b", Model: "fraud", Salt: []byte("salt")}
		standard := &receipt.Request{ID: "c", Model: "fraud", Salt: live.Salt, ServiceClass: "standard"}
		_, ofLive := c.TrySubmit(t.Context(), live)
		_, ofStandard := c.TrySubmit(t.Context(), standard)
		_, ofJob := c.TrySubmitJob(t.Context(), Job{ID: "d", Model: "fraud", Requests: []*receipt.Request{standard}})
		if !errors.Is(ofLive, ErrConflict) || ofStandard != errBehind || ofJob != errBehind {
			t.Errorf("a live request gets %v, a standard one %v, and a job %v", ofLive, ofStandard, ofJob)
		}
		sent := make(chan error, 1)
		go func() { _, err := c.Submit(t.Context(), standard); sent <- err }()
		if time.Sleep(time.Second); len(sent) > 0 {
			t.Error("Submit did not wait")
		}
		if close(caughtUp); !errors.Is(<-sent, ErrConflict) {
			t.Error("Submit did not go on")
		}
	})
}

func TestJobsLeaveSomeCoresWhileThereAreInLineCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, release := newCores(), make(chan struct{})
		c.keepForInLine()
		var begun atomic.Int32
		for range 2 {
			go c.each(1000, func(int) { begun.Add(1); <-release })
		}
		if synctest.Wait(); int(begun.Load()) != cap(c.forJobs) {
			t.Errorf("%d lines have begun, on %d cores", begun.Load(), cap(c.forJobs))
		}
		close(release)
		if synctest.Wait(); begun.Load() != 2000 {
			t.Errorf("%d lines were done", begun.Load())
		}
	})
}

func TestANewClientsFirstLiveRequestGoesToTheNearGateway(t *testing.T) {
	for i := range 20 {
		synctest.Test(t, func(t *testing.T) {
			near, far := &counted{roundTrip: 5 * time.Millisecond}, &counted{roundTrip: 35 * time.Millisecond}
			if err := reach(t, far.remote(), near.remote()).send(inLine(t), call{path: fmt.Sprint("/v1/requests/", i)}); err != nil || far.calls.Load() > 0 {
				t.Errorf("the far gateway had %d calls: %v", far.calls.Load(), err)
			}
		})
	}
}

func TestAClientWithNoLiveWorkOpensNoConnectionForItsProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := reach(t, (&counted{answer: after(time.Second, "")}).remote(), (&counted{answer: after(time.Second, "")}).remote())
		for _, g := range c.gateways.all {
			g.others[service.InLine].Transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) {
				t.Error("it opened one")
				return nil, net.ErrClosed
			}
		}
		if c.call(t.Context(), call{method: http.MethodGet, path: "/v1/models"}); c.gateways.all[0].promptAt.Load() == 0 {
			t.Error("it made no probe")
		}
	})
}

func TestASealThatIsOnItsWayOverAThinLinkIsNotAskedForAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		seal := make([]byte, 180<<10)
		hash := receipt.Share(seal).Sum()
		var calls atomic.Int32
		c := reach(t, &remote{bitsPerSecond: 100_000, handler: func(w http.ResponseWriter, _ *http.Request) {
			calls.Add(1)
			json.NewEncoder(w).Encode(api.Decisions{Outcomes: []api.Decision{{ID: "a", Proof: &hash, Seal: seal}}})
		}})
		carrier := c.joinInLine(Submission{ID: "a"})
		time.Sleep(2 * time.Second)
		c.verify(t.Context(), Submission{ID: "b", version: &version{card: new(receipt.Card), start: receipt.Share(nil)}}, nil, hash, news{decision: &api.Decision{SealSent: true}})
		if n := <-carrier; n.decision == nil || calls.Load() != 1 {
			t.Errorf("it took %d calls, and the first brought %v", calls.Load(), n.err)
		}
	})
}

// What a gateway can send before the client has read any of it, is what the client can get in one round trip.
func TestFortySealsMayBeOnTheirWayAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var written atomic.Int32
		c := reach(t, &remote{bitsPerSecond: 1e9, handler: func(w http.ResponseWriter, r *http.Request) {
			answerOf(240<<10)(w, r)
			written.Add(1)
		}})
		for range 40 {
			go func() {
				if response, err := c.gateways.all[0].others[service.InLine].Get(c.gateways.all[0].url); err == nil {
					<-t.Context().Done()
					response.Body.Close()
				}
			}()
			time.Sleep(10 * time.Millisecond)
		}
		if time.Sleep(time.Second); written.Load() != 40 {
			t.Errorf("only %d were sent", written.Load())
		}
	})
}

// The far gateway lies at once, and so wins the race against an honest one that is slow.
func TestNoLieStandsBecauseItWonARace(t *testing.T) {
	for _, verdict := range []error{ErrUnverified, ErrOtherVersion} {
		synctest.Test(t, func(t *testing.T) {
			c := probing(t, &counted{answer: after(2*time.Second, "true")}, &counted{answer: after(0, "false")})
			var calling sync.WaitGroup
			for range 3 { // the first of which is raced, while the others are only moved
				calling.Go(func() {
					if _, err := c.call(inLine(t), call{method: http.MethodGet, path: "/v1/models", check: func(a *answer) error {
						return map[string]error{"false": verdict}[string(a.body)]
					}}); err != nil {
						t.Error(err)
					}
				})
				time.Sleep(70 * time.Millisecond)
			}
			calling.Wait()
		})
	}
}
