package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/receipt"
)

// A link carries a call's body, and then an answer of some size. It pauses before each 64 KiB.
type link struct {
	pause  time.Duration
	answer int64
}

func (l link) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Body != nil {
		if _, err := io.Copy(io.Discard, &paced{r.Context(), r.Body, l.pause, 0}); err != nil {
			return nil, err
		}
	}
	body := &paced{r.Context(), io.LimitReader(blank{}, l.answer), l.pause, 0}
	return &http.Response{StatusCode: http.StatusOK, ContentLength: -1, Body: io.NopCloser(body)}, nil
}

type blank struct{}

func (blank) Read(b []byte) (int, error) { return len(b), nil }

type paced struct {
	ctx    context.Context
	source io.Reader
	pause  time.Duration
	left   int
}

func (p *paced) Read(b []byte) (int, error) {
	if p.left == 0 {
		select {
		case <-time.After(p.pause):
			p.left = 64 << 10
		case <-p.ctx.Done():
			return 0, p.ctx.Err()
		}
	}
	n, err := p.source.Read(b[:min(len(b), p.left)])
	p.left -= n
	return n, err
}

func (l link) gateways(t *testing.T) *gateways {
	gs, err := newGateways(Config{Gateways: []string{"https://gateway.example"}})
	if err != nil {
		t.Fatal(err)
	}
	gs.all[0].others[service.Ordinary].Transport = l
	return gs
}

func TestACallTimesOutOnlyIfItMakesNoProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for pause, succeeds := range map[time.Duration]bool{5 * time.Second: true, time.Minute: false} {
			gs := link{pause, 1 << 20}.gateways(t)
			if _, err := gs.do(t.Context(), call{method: http.MethodPost, body: make([]byte, 1<<20)}); (err == nil) != succeeds {
				t.Errorf("with pauses of %v: %v", pause, err)
			}
		}
	})
}

func TestAnAnswerThatFindsNoRoomIsAskedForAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 100 << 10
		gs := link{time.Millisecond, size}.gateways(t)
		var calls sync.WaitGroup
		for range 100 {
			calls.Go(func() {
				if a, err := gs.try(t.Context(), gs.all[0], call{method: http.MethodGet}); err != nil || len(a.body) != size {
					t.Errorf("the answer is cut short, or %v", err)
				}
			})
		}
		calls.Wait()
	})
}

// An uplink is shared by all bodies, a kilobyte at a time. Its gateway waits 20 s for each, and answers 409 to one that arrives.
type uplink struct {
	bitsPerSecond int
	inUse         chan struct{}
}

func (u uplink) RoundTrip(r *http.Request) (*http.Response, error) {
	for start := time.Now(); time.Since(start) < 20*time.Second; {
		u.inUse <- struct{}{}
		n, err := io.CopyN(io.Discard, r.Body, 1<<10)
		time.Sleep(time.Duration(8*n) * time.Second / time.Duration(u.bitsPerSecond))
		<-u.inUse
		if r.Context().Err() != nil {
			return nil, r.Context().Err()
		}
		if err != nil {
			return conflict(), nil
		}
	}
	return &http.Response{StatusCode: http.StatusRequestTimeout, Body: http.NoBody}, nil
}

// upload submits 64 claims of 400 kB. Each alone would arrive in time.
func (u uplink) upload(t *testing.T) {
	u.inUse = make(chan struct{}, 1)
	c, err := New(Config{Gateways: []string{"https://gateway.example"}, Pinned: Pins{"fraud": {{1}}}, Unsalted: true})
	if err != nil {
		t.Fatal(err)
	}
	c.gateways.all[0].submissions[service.InLine].Transport = u
	inputs := []receipt.Tensor{{Name: "x", Shape: []int{1, 200_000}, Datatype: "FP32", Data: make([]float64, 200_000)}}
	var all sync.WaitGroup
	var first sync.Once
	for i := range 64 {
		all.Go(func() {
			if _, err := c.Submit(t.Context(), &receipt.Request{ID: fmt.Sprint(i), Model: "fraud", Inputs: inputs}); !errors.Is(err, ErrConflict) {
				first.Do(func() { t.Errorf("claim %d did not arrive: %v", i, err) })
			}
		})
	}
	all.Wait()
}

func TestClaimsGetThroughAnUplinkOfAMegabit(t *testing.T) {
	synctest.Test(t, uplink{bitsPerSecond: 1_000_000}.upload)
}

func TestClaimsGetThroughASlowerUplink(t *testing.T) {
	synctest.Test(t, uplink{bitsPerSecond: 400_000}.upload)
}

// A buffer takes a body at once, as a connection does with the last part of one, and is answered when that has drained.
type buffer struct{ drainTime time.Duration }

func (b buffer) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Body == nil { // a probe
		return nil, errors.ErrUnsupported
	}
	io.Copy(io.Discard, r.Body)
	if !process.Sleep(r.Context(), b.drainTime) {
		return nil, r.Context().Err()
	}
	return conflict(), nil
}

func TestAClaimHasTimeToLeaveTheBuffersButNotForEver(t *testing.T) {
	for drainTime, want := range map[time.Duration]error{40 * time.Second: ErrConflict, time.Hour: ErrUnreachable} {
		synctest.Test(t, func(t *testing.T) {
			c, err := New(Config{Gateways: []string{"https://gateway.example"}, Pinned: Pins{"fraud": {{1}}}, Unsalted: true})
			if err != nil {
				t.Fatal(err)
			}
			c.gateways.all[0].submissions[service.InLine].Transport = buffer{drainTime}
			inputs := []receipt.Tensor{{Name: "x", Shape: []int{1, 200_000}, Datatype: "FP32", Data: make([]float64, 200_000)}}
			start := time.Now()
			if _, err := c.Submit(t.Context(), &receipt.Request{ID: "a", Model: "fraud", Inputs: inputs}); !errors.Is(err, want) || time.Since(start) > 5*time.Minute {
				t.Errorf("with %v to drain, after %v: %v", drainTime, time.Since(start), err)
			}
		})
	}
}

func TestOneGatewayThatHangsDoesNotPassForASlowUplink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := New(Config{Gateways: []string{"https://a.example", "https://b.example"}, Pinned: Pins{"fraud": {{1}}}, Unsalted: true})
		if err != nil {
			t.Fatal(err)
		}
		c.gateways.all[0].submissions[service.InLine].Transport, c.gateways.all[1].submissions[service.InLine].Transport = buffer{time.Hour}, buffer{time.Second}
		for _, g := range c.gateways.all {
			g.others[service.InLine].Transport, g.others[service.Ordinary].Transport = buffer{}, buffer{} // or the probes would look these names up
		}
		start := time.Now()
		var all sync.WaitGroup
		for i := range 64 {
			all.Go(func() { c.Submit(t.Context(), &receipt.Request{ID: fmt.Sprint(i), Model: "fraud"}) })
		}
		all.Wait()
		if took := time.Since(start); took > answerTime+time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

func conflict() *http.Response {
	return &http.Response{StatusCode: http.StatusConflict, Body: io.NopCloser(strings.NewReader(`{"detail":"the ID is taken"}`))}
}
