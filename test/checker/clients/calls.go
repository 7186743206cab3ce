package clients

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/checker/history"
)

const (
	// callTime is how long a client waits for an answer. It is short, so that calls
	// are often given up while a paused or cut-off node still holds them.
	callTime = 6 * time.Second
	pollTime = 20 * time.Second
)

// Clients is the tenants and the operator of one cluster.
type Clients struct {
	*Operator
	model             Model
	layout            Layout
	tenants           []string      // that make the load
	confined, limited string        // the tenants of limits.go
	setup             history.Setup // not changed after Prepare
	http              *http.Client
	verifier          receipt.Verifier
	proofs            sync.Map      // of *sharedProof, by name
	likely            atomic.Int64  // the version of the last receipt
	verifying         chan struct{} // bounds the cores that verify, so that answers are timed when they come
	changing          sync.RWMutex  // is shared by the operator's changes
	switching         sync.RWMutex  // is shared by the switches, which use the admin's token
	submitting        sync.RWMutex  // is shared by the calls that may record a request
	witness           witness
	ledger            ledger
	stories           sync.WaitGroup
	life              context.Context // of the stories
}

// New returns the clients of the cluster that o operates. They follow their requests
// until those have outcomes, or ctx ends.
func New(ctx context.Context, o *Operator, model Model) (*Clients, error) {
	layout, err := o.Layout()
	if err != nil {
		return nil, err
	}
	return connect(ctx, o, model, layout)
}

func connect(ctx context.Context, o *Operator, model Model, layout Layout) (_ *Clients, err error) {
	c := &Clients{Operator: o, life: ctx, model: model, layout: layout, tenants: slices.Sorted(maps.Keys(layout.Tenants))}
	c.verifying = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))
	if c.setup.Deadline, err = time.ParseDuration(layout.Deadline); err != nil {
		return nil, err
	}
	ca, err := os.ReadFile(layout.CA)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(ca)
	c.http = &http.Client{Transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: callTime}).DialContext,
		TLSClientConfig:     &tls.Config{RootCAs: roots},
		TLSHandshakeTimeout: callTime,
		ForceAttemptHTTP2:   true,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: callTime, PingTimeout: callTime},
		// Or every call that finds a gateway silent would dial it anew.
		MaxConnsPerHost:     512,
		MaxIdleConnsPerHost: 512,
	}}
	return c, nil
}

// send makes one HTTP request, and reads the answer's body into body.
func (c *Clients) send(ctx context.Context, limit time.Duration, method, url, token string, data []byte, body *bytes.Buffer) (int, http.Header) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(data))
	if err != nil {
		panic(err) // the URL is of our own making
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := c.http.Do(request)
	if err != nil {
		return history.NoAnswer, nil
	}
	defer response.Body.Close()
	body.Grow(int(min(max(response.ContentLength, 0), receipt.MaxSize)) + bytes.MinRead)
	if _, err := body.ReadFrom(response.Body); err != nil {
		return history.NoAnswer, nil
	}
	return response.StatusCode, response.Header
}

// call asks any gateway, and records the call. A get waits for the outcome if wait is set.
func (c *Clients) call(ctx context.Context, call history.Call, wait bool) history.Call {
	return c.callAt(ctx, rand.IntN(len(c.layout.Gateways)), call, wait)
}

func (c *Clients) callAt(ctx context.Context, gateway int, call history.Call, wait bool) history.Call {
	method, path, limit := http.MethodGet, pathOf(call.Key), callTime
	if call.Kind == history.Put && isLine(call.ID) { // a job's line can't be sent alone
		call.Kind, call.Sent = history.Get, history.Submission{}
	}
	var data []byte
	switch call.Kind {
	case history.Put:
		method = http.MethodPut
	case history.Infer:
		method, path, limit = http.MethodPost, "/v2/models/"+call.Sent.Model+"/infer", limit+pollTime
	case history.Receipt:
		// Whole receipts are too large to fetch them all at high rates.
		if path += "/receipt"; rand.IntN(16) > 0 {
			path += omitProof
		}
	}
	if method != http.MethodGet {
		c.submitting.RLock()
		defer c.submitting.RUnlock()
		data, _ = json.Marshal(c.setup.Request(call.ID, call.Sent)) // it was parsed from JSON
	}
	if call.Only != (receipt.Digest{}) {
		data = fmt.Appendf(data[:len(data)-1], `,"commitments":["%v"]}`, call.Only)
	}
	if wait {
		path, limit = fmt.Sprint(path, "?wait=", pollTime.Seconds()), limit+pollTime
	}

	var body bytes.Buffer
	var header http.Header
	call.Gateway, call.From = gateway, c.Now()
	call.Status, header = c.send(ctx, limit, method, c.layout.Gateways[call.Gateway]+path, c.layout.Tenants[call.Tenant], data, &body)
	if call.Status == http.StatusOK && strings.HasSuffix(path, omitProof) {
		call.Proof = header.Get("Sliceproof-Proof-Sha256")
		if !c.appendProof(ctx, call, call.Proof, &body) {
			call.Status = history.NoAnswer
		}
	}
	call.To, call.RetryAfter, call.After = c.Now(), header.Get("Retry-After"), header.Get("Sliceproof-After")
	// An infer owes no answer before the deadline, which may be later than its limit.
	call.Abandoned = call.Status == history.NoAnswer && (ctx.Err() != nil || call.Kind == history.Infer && call.To-call.From >= limit)
	if call.Status == http.StatusOK {
		call.Body = sha256.Sum256(body.Bytes())
	}
	switch {
	case call.Status == history.NoAnswer:
	case call.Kind == history.Receipt && call.Status == http.StatusOK:
		call.Proved, call.Rejected = c.verify(body.Bytes())
	case call.Status >= 400:
		readProblem(body.Bytes(), &call)
	default:
		json.Unmarshal(body.Bytes(), &call.Answer) // the judge will miss the fields
	}
	if call.Kind == history.Put && call.Status == http.StatusAccepted {
		c.keepAcceptance(call, body.Bytes())
	}
	c.keep(call)
	return call
}

// readProblem passes over "status", which in a problem is a number.
func readProblem(body []byte, call *history.Call) {
	json.Unmarshal(body, &struct{ Error, Code *string }{&call.Answer.Error, &call.Answer.Code})
}

func (c *Clients) keep(call history.Call) {
	c.ledger.note(&call)
	c.Edit(func(h *history.History) { h.Calls = append(h.Calls, call) })
}

func (c *Clients) put(ctx context.Context, key history.Key, sent history.Submission) history.Call {
	return c.call(ctx, history.Call{Kind: history.Put, Key: key, Sent: sent}, false)
}

func (c *Clients) get(ctx context.Context, kind history.Kind, key history.Key) history.Call {
	return c.call(ctx, history.Call{Kind: kind, Key: key}, false)
}

// unknown reports whether a call must be made again to learn anything.
func unknown(call history.Call) bool { return call.Status == history.NoAnswer || call.Status >= 500 }

// insist repeats a call until it has an answer, or ctx ends.
func (c *Clients) insist(ctx context.Context, call history.Call) history.Call {
	for pause := 50 * time.Millisecond; ; pause = min(2*pause, 4*time.Second) {
		if answer := c.call(ctx, call, false); !unknown(answer) || !Sleep(ctx, pause/2+rand.N(pause)) {
			return answer
		}
	}
}
