package client

// A gateway that is frozen or cut off holds its calls without an answer, and the connection's pings take six seconds to tell.
// So while calls are open, the client probes every gateway. If one gateway falls silent while another answers, the client ends the
// calls at the silent gateway, and those calls go on to the others. A gateway that has lost its lease fails the probe too.
// The probes also show which gateways are in other regions, and which are short of processor time.

import (
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/pulse"
	"github.com/sliceproof/sliceproof/internal/base/service"
)

var errSilent = errors.New("the gateway has fallen silent or lost its stores, though another gateway answers")

// settleTime is how long the gateways are probed before their distances count. The first probe may include a handshake.
const settleTime = 4 * pulse.Every

// surveyTime bounds a survey, and how long its one probe of each gateway then counts. Any wait brings the regular probes' verdict before then.
const surveyTime = time.Second

// silence ends the attempts at silent gateways. It is safe for concurrent use.
type silence struct {
	all  []*gateway
	link *linkGauge

	// surveyed begins the survey, once, and returns a channel that is closed at its end.
	surveyed func() <-chan struct{}
	// inLineAt is when the last attempt in that lane began, in Unix nanoseconds.
	inLineAt atomic.Int64

	mu   sync.Mutex
	open map[*watchdog]guarded
	// stop ends the probes. Those run only while an attempt is open, so an idle client sends nothing and has no goroutine.
	stop context.CancelFunc
}

type guarded struct {
	at      *gateway
	mayRace bool
}

func newSilence(all []*gateway, link *linkGauge) *silence {
	s := &silence{all: all, link: link, open: map[*watchdog]guarded{}}
	s.surveyed = sync.OnceValue(func() <-chan struct{} {
		done := make(chan struct{})
		go s.survey(done)
		return done
	})
	return s
}

// probePulse takes any refusal but a server's error as an answer, since a proxy may bar the path.
func (g *gateway) probePulse(ctx context.Context, via *http.Client) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, g.url+"/v1/pulse", nil)
	if err != nil {
		return err
	}
	asked := time.Now()
	response, err := via.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	io.CopyN(io.Discard, response.Body, shortAnswer) // so that the connection can be used again
	if response.StatusCode >= http.StatusInternalServerError {
		return errSilent
	}
	starved := response.Header.Get(api.HeaderStarved) == "true"
	if g.starved.Store(starved); !starved && time.Since(asked) < overdueTime {
		g.promptAt.Store(time.Now().UnixNano())
	}
	return nil
}

// guard has an attempt ended if its gateway falls silent, until done is called. A suspicion may be wrong, so the calls that
// would be costly to begin again are left to the connection's pings.
func (s *silence) guard(g *gateway, c call, attempt *watchdog) (done func()) {
	costly := c.upload || c.stream != nil || strings.HasPrefix(c.path, "/v1/admin/")
	if costly || len(s.all) == 1 {
		return func() {}
	}
	if c.lane == service.InLine {
		s.inLineAt.Store(time.Now().UnixNano())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.open) == 0 {
		var ctx context.Context
		ctx, s.stop = context.WithCancel(context.Background())
		go s.watch(ctx)
	}
	s.open[attempt] = guarded{g, c.mayRace()}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if delete(s.open, attempt); len(s.open) == 0 {
			s.stop()
		}
	}
}

// watch begins with a pause, so that a quick call costs no probe.
func (s *silence) watch(ctx context.Context) {
	// A probe has no token, and a gateway keeps few connections that have shown none. So the probes go on a connection that calls use.
	probe := func(ctx context.Context, g *gateway) error {
		if recent(s.inLineAt.Load()) {
			return g.probePulse(ctx, g.others[service.InLine])
		}
		return g.probePulse(ctx, g.others[service.Ordinary])
	}
	watcher := pulse.Watcher[*gateway]{Probe: probe, Linger: time.Minute, Life: ctx}
	pulses, received, receivedAt := make([]*pulse.Pulse, len(s.all)), make([]int64, len(s.all)), make([]time.Time, len(s.all))
	for began := time.Now(); process.Sleep(ctx, pulse.Every/2); {
		for i, g := range s.all {
			pulses[i] = watcher.Of(g)
			if bytes := g.downlink.bytes.Load(); bytes-received[i] >= receivedBytes {
				received[i], receivedAt[i] = bytes, time.Now()
			}
		}
		if time.Since(began) > settleTime {
			s.markFar(pulse.Near(pulses), math.MaxInt64)
		}
		for i, suspect := range pulse.Suspects(pulses) {
			// A probe waits behind the long answers on its connection, and on a thin link behind all answers.
			if sending := time.Since(receivedAt[i]) < pulse.MinLimit; suspect && !sending && !s.link.thin() {
				s.endAttemptsAt(s.all[i], errSilent)
			}
		}
	}
}

// survey finds the near gateways before a client's first live submission. A process that makes one call would otherwise choose by
// chance, and pay a far gateway's round trip eight times or so, for its handshakes and its seal. The probes open the submissions' own
// connections, so they cost only one round trip to the nearest gateway, and pulse.FarBy.
func (s *silence) survey(done chan<- struct{}) {
	defer close(done)
	ctx, stop := context.WithTimeout(context.Background(), surveyTime)
	defer stop()
	near := make([]bool, len(s.all))
	var probing sync.WaitGroup
	for i, g := range s.all {
		probing.Go(func() {
			if near[i] = g.probePulse(ctx, g.submissions[service.InLine]) == nil; near[i] {
				time.AfterFunc(pulse.FarBy, stop)
			}
		})
	}
	probing.Wait()
	s.markFar(near, time.Now().Add(surveyTime).UnixNano())
}

// markFar marks the gateways that are not near, provided that some gateway is.
func (s *silence) markFar(near []bool, until int64) {
	for i, g := range s.all {
		if !near[i] && slices.Contains(near, true) {
			g.farUntil.Store(until)
		} else {
			g.farUntil.Store(0)
		}
	}
}

// endAttemptsAt takes errSilent or errOutrun.
func (s *silence) endAttemptsAt(g *gateway, cause error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for attempt, open := range s.open {
		if open.at == g && (cause == errSilent || open.mayRace) {
			attempt.cancel(cause)
		}
	}
}
