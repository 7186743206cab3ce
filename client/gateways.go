package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/process"
)

const (
	// answerTime is a little more than a gateway waits for the stores.
	answerTime = 15 * time.Second
	// excludeTime is how long a gateway that failed, or asked for it, is tried only after the others.
	excludeTime = 3 * time.Second
	maxAnswer   = 16 << 20

	// maxSubmitting bounds the submissions that one gateway has been sent and has not answered. More would
	// only queue there until they timed out, and be sent again. The next waits for queueTime, and is then busy.
	maxSubmitting = 256
	queueTime     = time.Second
	// maxDials bounds the connections that are opened for submissions at once. Without it net/http
	// dials for each call that finds none, and a TLS handshake costs a gateway more than a request does.
	maxDials = 16
)

var errBacklog = &Error{
	Status: ErrBusy.Status, RetryAfter: time.Second,
	Detail: "busy: the gateway has yet to answer this client's earlier submissions, so this one was not sent",
}

// gateways sends each call to whichever gateway answers it.
type gateways struct {
	all      []*gateway
	seed     maphash.Seed
	patience time.Duration

	sent, received atomic.Int64
}

type gateway struct {
	url string
	// Submissions have a connection of their own, so that no call for a result queues behind their bodies.
	submissions, others *http.Client
	submitting          chan struct{} // holds a token for each submission in progress

	// These are Unix nanoseconds. excludedAt is zero once a probe has been answered with no hint to go elsewhere.
	excludedAt, busyAt atomic.Int64
}

func recent(at int64) bool { return time.Since(time.Unix(0, at)) < excludeTime }

func newGateways(config Config) (*gateways, error) {
	if len(config.Gateways) == 0 {
		return nil, errors.New("no gateway is given")
	}
	gs := &gateways{seed: maphash.MakeSeed(), patience: cmp.Or(config.Patience, time.Minute)}
	for _, address := range config.Gateways {
		u, err := url.Parse(address)
		if err != nil {
			return nil, err
		}
		transport := &http.Transport{
			Proxy:               http.ProxyFromEnvironment,
			DialContext:         (&net.Dialer{Timeout: 3 * time.Second}).DialContext,
			TLSClientConfig:     &tls.Config{RootCAs: config.RootCAs},
			TLSHandshakeTimeout: 5 * time.Second,
			IdleConnTimeout:     time.Minute,
			MaxIdleConnsPerHost: 256,
			DisableCompression:  true,
			Protocols:           new(http.Protocols),
			// Pings tell a gateway that has frozen from one that has nothing to say yet.
			HTTP2: &http.HTTP2Config{SendPingTimeout: 2 * time.Second, PingTimeout: 4 * time.Second},
		}
		ip, _ := netip.ParseAddr(u.Hostname())
		switch {
		case u.Scheme == "https":
			transport.Protocols.SetHTTP1(true)
			transport.Protocols.SetHTTP2(true)
		case u.Scheme == "http" && (ip.IsLoopback() || u.Hostname() == "localhost"):
			transport.Protocols.SetUnencryptedHTTP2(true)
		default:
			return nil, fmt.Errorf("gateway %q: must be an https URL, or http on loopback", address)
		}
		submissions := transport.Clone()
		submissions.MaxConnsPerHost = maxDials
		gs.all = append(gs.all, &gateway{
			url:         strings.TrimSuffix(address, "/"),
			submissions: &http.Client{Transport: submissions},
			others:      &http.Client{Transport: transport},
			submitting:  make(chan struct{}, maxSubmitting),
		})
	}
	return gs, nil
}

func (gs *gateways) close() {
	for _, g := range gs.all {
		g.submissions.CloseIdleConnections()
		g.others.CloseIdleConnections()
	}
}

type call struct {
	method, path, token string
	contentType         string
	body                []byte
	// about is hashed with the path to choose a gateway, so that calls with the same path don't all go to one.
	about string
	// extraTime is how much longer than usual a healthy gateway may take.
	extraTime time.Duration
	// submission says that the call brings new work, which a gateway may be too busy for.
	submission bool
}

type answer struct {
	status int
	header http.Header
	body   []byte
}

// do tries the gateways in turn until one gives a final answer. Each gateway admits its own share of the network's
// capacity, so what one refuses is passed to the others. It is not passed to any that has itself been busy lately, or
// an overload would be multiplied by their number, nor to one that is excluded, as the scheduler's is.
// do gives up when all have been failing for the client's patience.
func (gs *gateways) do(ctx context.Context, c call) (*answer, error) {
	var giveUp time.Time
	for delay := 100 * time.Millisecond; ; delay = min(2*delay, 2*time.Second) {
		var last, busy error
		probed, probedAt := gs.probe(c)
		for _, g := range gs.order(c.path+c.about, probed) {
			if busy != nil && (recent(g.busyAt.Load()) || recent(g.excludedAt.Load())) {
				continue
			}
			a, err := gs.try(ctx, g, c)
			if g == probed && (final(err) || errors.Is(err, ErrBusy)) {
				g.excludedAt.CompareAndSwap(probedAt, 0) // unless it has been excluded again
			}
			if final(err) {
				return a, err
			}
			if ctx.Err() != nil {
				return nil, fmt.Errorf("%w: %w", ErrUnreachable, ctx.Err())
			}
			if errors.Is(err, ErrBusy) {
				g.busyAt.Store(time.Now().UnixNano())
				busy = err
				continue
			}
			g.excludedAt.Store(time.Now().UnixNano())
			last = err
		}
		if busy != nil {
			return nil, busy
		}
		if giveUp.IsZero() {
			giveUp = time.Now().Add(gs.patience)
		}
		if time.Until(giveUp) < delay || !process.Sleep(ctx, jitter(delay)) {
			return nil, fmt.Errorf("%w: %v", ErrUnreachable, last)
		}
	}
}

// betterTime is how long race waits for a good answer once it has a poor one.
const betterTime = 2 * time.Second

// race makes the call once at every gateway, and returns the first good answer or final refusal.
// Failing that, it returns the first answer.
func (gs *gateways) race(ctx context.Context, c call, good func(*answer) bool) (*answer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type attempt struct {
		answer *answer
		err    error
	}
	attempts := make(chan attempt, len(gs.all))
	for _, g := range gs.all {
		go func() {
			a, err := gs.try(ctx, g, c)
			attempts <- attempt{a, err}
		}()
	}
	var last attempt
	var poor *answer
	for range gs.all {
		switch last = <-attempts; {
		case !final(last.err):
		case last.err != nil || good(last.answer):
			return last.answer, last.err
		case poor == nil:
			poor = last.answer
			defer time.AfterFunc(betterTime, cancel).Stop()
		}
	}
	if poor != nil {
		return poor, nil
	}
	return nil, fmt.Errorf("%w: %v", ErrUnreachable, last.err)
}

// final reports whether a call succeeded, or was refused as any gateway would.
func final(err error) bool {
	refusal, ok := errors.AsType[*Error](err)
	return err == nil || ok && refusal.Status < 500 && !refusal.Is(ErrBusy)
}

// probe picks a gateway whose exclusion has run out, if c is a submission, and renews that for all other calls.
// So one submission finds out whether the gateway is still down, or still the scheduler's, and not a full share of them.
func (gs *gateways) probe(c call) (_ *gateway, at int64) {
	now := time.Now().UnixNano()
	for _, g := range gs.all {
		if at := g.excludedAt.Load(); c.submission && at != 0 && !recent(at) && g.excludedAt.CompareAndSwap(at, now) {
			return g, now
		}
	}
	return nil, 0
}

// order spreads paths over the gateways. It puts first the one that is probed, if any, and last those that are excluded.
func (gs *gateways) order(path string, probed *gateway) []*gateway {
	var first, healthy, excluded []*gateway
	for _, g := range gs.all {
		switch {
		case g == probed:
			first = append(first, g)
		case recent(g.excludedAt.Load()):
			excluded = append(excluded, g)
		default:
			healthy = append(healthy, g)
		}
	}
	hash := maphash.String(gs.seed, path)
	rotate := func(s []*gateway) []*gateway {
		start := hash % uint64(max(len(s), 1))
		return slices.Concat(s[start:], s[:start])
	}
	return slices.Concat(first, rotate(healthy), rotate(excluded))
}

func (gs *gateways) try(ctx context.Context, g *gateway, c call) (*answer, error) {
	via := g.others
	if c.submission {
		select {
		case g.submitting <- struct{}{}:
			defer func() { <-g.submitting }()
		case <-time.After(queueTime):
			return nil, errBacklog
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		via = g.submissions
	}
	ctx, cancel := context.WithTimeout(ctx, answerTime+c.extraTime)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, c.method, g.url+c.path, bytes.NewReader(c.body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	if c.body != nil {
		request.Header.Set("Content-Type", cmp.Or(c.contentType, "application/json"))
	}
	response, err := via.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer))
	gs.sent.Add(int64(len(c.body)))
	gs.received.Add(int64(len(body)))
	if err != nil {
		return nil, err
	}
	if response.Header.Get(api.HeaderElsewhere) != "" {
		g.excludedAt.Store(time.Now().UnixNano())
	}
	if response.StatusCode < 300 {
		return &answer{response.StatusCode, response.Header, body}, nil
	}
	var problem api.Problem
	json.Unmarshal(body, &problem) // a proxy's page has no detail
	seconds, _ := strconv.Atoi(response.Header.Get("Retry-After"))
	return nil, &Error{
		Status:     response.StatusCode,
		Detail:     cmp.Or(problem.Detail, http.StatusText(response.StatusCode)),
		RetryAfter: time.Duration(seconds) * time.Second,
	}
}

// jitter keeps callers that failed together from coming back together.
func jitter(d time.Duration) time.Duration { return d + rand.N(d/2+1) }
