//go:build linux

package histories

// This file sends the tenants' requests, and has the model of what they may expect.

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// A request may be a job of one line.
type request struct {
	tenant, id string
	isJob      bool
}

// idPrefix begins every ID, so that a search finds any that is stored in the clear.
const idPrefix = "private-id-"

// An outcome is what the cluster has confirmed of a request.
type outcome struct {
	// step is the one that sent it, and also its claim's first value.
	step int
	// result has the answer and the receipt's hash. It is empty while the request is only accepted.
	result string
	// perhaps says that the request was sent while a backup was being taken, which has since been restored. The next check settles it.
	perhaps bool
	// lost says that the operator has given up its segment, of which an old disk or a backup may still bring a copy.
	// If it has no result, then it is a job whose piece was given up.
	lost bool
}

// A state is the part of the model that a restore takes back.
type state struct {
	kept    map[request]outcome // any other ID must be free
	deleted map[string]bool     // by the name of each segment that has expired, and of each version that is retired
	losses  int                 // how many notices of one the log has, at least
}

func (s state) clone() state { return state{maps.Clone(s.kept), maps.Clone(s.deleted), s.losses} }

type expectations struct {
	state
	sent   []request         // each once
	loaded map[int][]request // those that were sent during a step
}

func newExpectations() expectations {
	return expectations{state: state{kept: map[request]outcome{}, deleted: map[string]bool{}}, loaded: map[int][]request{}}
}

// A caller is a token at one gateway, or at whichever is the newest.
type caller struct {
	*world
	token, gateway string
}

// call asks again while the gateway is away, or its code is among those that pass.
func (c caller) call(method, path, body string, passing ...int) (int, string) {
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		gateway := c.gateway
		if all := c.published.Load().Gateways; gateway == "" {
			gateway = all[len(all)-1]
		}
		code, answer := c.Call(c.token, method, gateway+path, body)
		if !slices.Contains(append(passing, 0, 503), code) || time.Since(start) > *patience || c.t.Failed() {
			return code, string(answer)
		}
	}
}

func (c caller) send(r request, value int, passing ...int) (int, string) {
	inputs := fmt.Sprintf(`"inputs": [{"name": "claim", "shape": [1, 4], "datatype": "FP32", "data": [%d, 0, -1, 0.5]}]`, value)
	if c.hasLengths.Load() && value%2 == 0 {
		inputs += `, "parameters": {"least_length": 9}`
	}
	if r.isJob {
		return c.call("PUT", "/v1/jobs/"+r.id+"?model=fraud&service_class=bulk", `{"id": "`+idPrefix+`line", `+inputs+`}`, passing...)
	}
	return c.call("PUT", "/v1/requests/"+r.id, `{"model": "fraud", `+inputs+`}`, passing...)
}

// read returns an outcome's result with the code 200, 202 if there is none after so many seconds, or else the refusal.
func (c caller) read(r request, wait int) (int, string) {
	if r.isJob {
		code, line := c.call("GET", fmt.Sprintf("/v1/jobs/%s/results?receipts=true&wait=%d", r.id, wait), "")
		if code != 200 {
			return code, line
		} else if line == "" {
			return 202, ""
		}
		return code, fmt.Sprintf("%.300s %x", line, sha256.Sum256([]byte(line)))
	}
	code, answer := c.call("GET", fmt.Sprintf("/v1/requests/%s?wait=%d", r.id, wait), "")
	if code != 200 {
		return code, answer
	}
	if strings.Contains(answer, `"status":"failed"`) {
		return code, answer
	}
	code, file := c.call("GET", "/v1/requests/"+r.id+"/receipt", "")
	return code, fmt.Sprintf("%s %x", answer, sha256.Sum256([]byte(file)))
}

// isDone also takes the failure of a request whose version an upgrade has left behind.
func isDone(code int, result string) bool {
	leftBehind := hasNewProtocol() && strings.Contains(result, "the cluster was upgraded")
	return code == 200 && (leftBehind || strings.Contains(result, `"status":"done"`))
}

// score sends a request until it has a result, as a client does, since a database may lose both open work and the active version.
func (c caller) score(r request, step int) outcome {
	for start := time.Now(); !c.t.Failed(); {
		code, result := c.send(r, step, 429, 404)
		if code == 200 || code == 202 {
			code, result = c.read(r, 5)
		}
		if isDone(code, result) {
			return outcome{step: step, result: result}
		}
		if code != 202 && (code != 404 || !c.losingDatabase.Load()) || time.Since(start) > *patience {
			c.t.Errorf("%v gets no result: %d %s", r, code, result)
		}
	}
	return outcome{}
}

// draw returns a request whose ID is free. It may have been used before.
func (w *world) draw(tenant string) request {
	reuse, isJob := w.random.IntN(4) == 0, w.random.IntN(6) == 0
	for _, r := range w.sent {
		if _, spent := w.kept[r]; reuse && !spent && r.tenant == tenant {
			return r
		}
	}
	isJob = isJob && w.hasJobs()
	r := request{tenant, fmt.Sprint(idPrefix, len(w.sent)), isJob}
	w.sent = append(w.sent, r)
	return r
}

// hasJobs is false for release 0.1.0, which had none, and for 0.2.0 on a database, which left too little of one in the bucket for a go-on.
func (w *world) hasJobs() bool {
	return w.release == "" || w.release == thirdRelease || w.release == secondRelease && w.database == ""
}

// scoreRound has one tenant send a request, or all at once, so that they share a segment.
func (w *world) scoreRound() {
	tenants := w.tenants
	if w.steps > 1 && w.random.IntN(4) > 0 {
		tenants = []string{pick(w, tenants)}
	}
	var requests []request
	for _, tenant := range tenants {
		requests = append(requests, w.draw(tenant))
	}
	w.scoreAll(requests)
}

func (w *world) scoreAll(requests []request) {
	outcomes := make([]outcome, len(requests))
	var scoring sync.WaitGroup
	for i, r := range requests {
		scoring.Go(func() { outcomes[i] = w.as(r.tenant, "").score(r, w.steps) })
	}
	if scoring.Wait(); w.t.Failed() {
		w.t.FailNow()
	}
	for i, r := range requests {
		w.kept[r] = outcomes[i]
	}
}

// underLoad has the first tenant send requests while f runs, which must undo no result. The pauses grow, since proofs are most of a history's cost.
func (w *world) underLoad(f func()) {
	ctx, stop := context.WithCancel(w.t.Context())
	tenant, step, scored := w.tenants[0], w.steps, map[request]outcome{}
	var sent []request
	var sending sync.WaitGroup
	defer func() {
		stop()
		sending.Wait()
		maps.Copy(w.kept, scored)
		w.sent, w.loaded[step] = append(w.sent, sent...), sent
	}()
	client := w.as(tenant, "")
	sending.Go(func() {
		for pause := time.Duration(0); process.Sleep(ctx, pause) && !w.t.Failed(); pause = 4*pause + 700*time.Millisecond {
			r := request{tenant: tenant, id: fmt.Sprint(idPrefix, step, "-", len(sent))}
			sent, scored[r] = append(sent, r), client.score(r, step)
		}
	})
	f()
}

// leaveWorkOpen takes some steps while accepted requests wait for a prover.
func (w *world) leaveWorkOpen() {
	provers := w.Nodes(cluster.Prover)
	for _, prover := range provers {
		e2e.Must(w.Freeze(prover.Name)) // which takes the scheduler some seconds to notice
	}
	for _, tenant := range slices.Repeat(w.tenants, 2) {
		r := w.draw(tenant)
		if code, answer := w.as(tenant, "").send(r, w.steps); code == 202 {
			w.kept[r] = outcome{step: w.steps}
		} else if code != 429 {
			w.t.Fatalf("%v is not accepted: %d %s", r, code, answer)
		}
	}
	w.kill(provers...)
	w.leaveDown(provers, func() { w.meanwhile(withNoProver) })
}

// check restarts a gateway, whose memory could hide a loss, and holds them all to the model.
func (w *world) check() {
	if w.losingDatabase.Store(false); w.t.Failed() {
		w.t.FailNow()
	}
	fresh := pick(w, w.Nodes(cluster.Gateway))
	w.kill(fresh)
	w.start(fresh)
	for _, gateway := range w.Layout.Gateways {
		w.checkAccess(gateway)
		for _, r := range w.sent {
			if slices.Contains(w.tenants, r.tenant) {
				w.as(r.tenant, gateway).checkRequest(r)
			}
		}
		for _, tenant := range w.tenants {
			if w.release == "" {
				w.as(tenant, gateway).checkJobList(tenant)
			}
		}
	}
}

// checkNothingFalse asks once for each request, and with each revoked token.
func (w *world) checkNothingFalse(gateway string) {
	ask := func(token, path string, isTrue func(code int, answer string) bool) {
		if code, answer := w.Call(token, "GET", gateway+path, ""); code != 0 && code != 503 && !isTrue(code, string(answer)) {
			w.t.Errorf("%s gets a false answer: %d %s", path, code, answer)
		}
	}
	var asking sync.WaitGroup // since a refusal may take seconds
	defer asking.Wait()
	for _, secret := range w.revoked {
		asking.Go(func() { ask(secret, "/v2/models/fraud", func(code int, _ string) bool { return code == 401 }) })
	}
	for _, r := range w.sent {
		if want, isKept := w.kept[r]; !r.isJob && slices.Contains(w.tenants, r.tenant) {
			asking.Go(func() {
				ask(w.tokens[r.tenant].secret, "/v1/requests/"+r.id, func(code int, answer string) bool {
					return isKept && code == 200 && strings.HasPrefix(want.result, answer) || !isKept && code == 404 || want.lost && code == 410
				})
			})
		}
	}
}

func (c caller) checkRequest(r request) {
	want, isKept := c.kept[r]
	code, result := c.read(r, 0)
	for start := time.Now(); code == 202 && isKept && want.result == "" && c.condition&withNoProver == 0 && time.Since(start) < *patience; {
		code, result = c.read(r, 5)
	}
	switch {
	case code == 404 && (!isKept || want.perhaps):
		delete(c.kept, r)
		return
	case !isKept:
		c.t.Fatalf("%v is back: %d %s", r, code, result)
	case want.lost && code == 410:
	case want.result == "" && code == 202 && c.condition&withNoProver != 0:
	case want.result == "" && isDone(code, result):
		c.kept[r] = outcome{step: want.step, result: result}
	case code != 200 || result != want.result:
		c.t.Fatalf("%v, of step %d, is lost: %d %s\nIt was %s", r, want.step, code, result, want.result)
	}
	if code, answer := c.send(r, 0); code != 409 && !(want.lost && code == 410) {
		c.t.Fatalf("the ID of %v, of step %d, is not spent: %d %s", r, want.step, code, answer)
	}
}
