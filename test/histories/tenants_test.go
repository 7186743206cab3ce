//go:build linux

package histories

// This file is the tenants, and the model of what they may expect.

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/deploy"
	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// A result is one that a gateway has confirmed. If it is gone, it has expired or been undone.
type result struct {
	number, step int
	tenant, body string
	gone         bool
}

// call asks again while the request is pending, or the gateway busy or away.
func (w *world) call(r result, method string, value int) (code int, body string) {
	layout := e2e.Must(deploy.Load(w.Path("cluster"))) // since a step may be changing the world's
	url := fmt.Sprintf("%s/v1/requests/claim-%d?wait=5", layout.Gateways[0], r.number)
	claim := fmt.Sprintf(`{"model": "fraud", "inputs": [{"name": "claim", "shape": [1, 4], "datatype": "FP32", "data": [%d, 0, -1, 0.5]}]}`, value)
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		code, answer := w.Call(w.tokens[r.tenant], method, url, map[string]string{"PUT": claim}[method])
		if !slices.Contains([]int{0, 202, 429, 503}, code) || time.Since(start) > *patience || w.t.Failed() {
			return code, string(answer)
		}
	}
}

func (w *world) score(tenant string) {
	w.sent++
	r := result{number: w.sent, step: w.steps, tenant: tenant}
	if code, body := w.call(r, "PUT", 1); code == 200 && strings.Contains(body, `"status":"done"`) {
		r.body = body
		w.results = append(w.results, r)
	} else {
		w.t.Errorf("claim-%d gets no result: %d %s", r.number, code, body)
	}
}

// underLoad has the first tenant send requests while f runs, which must leave the results alone. It then waits for the last one's.
func (w *world) underLoad(f func()) {
	ctx, stop := context.WithCancel(w.t.Context())
	tenant := w.tenants[0]
	var sending sync.WaitGroup
	defer sending.Wait()
	defer stop()
	sending.Go(func() {
		for ok := true; ok; ok = process.Sleep(ctx, 200*time.Millisecond) && !w.t.Failed() {
			w.score(tenant)
		}
	})
	f()
}

// check restarts the gateway, whose memory could hide a loss, and holds it to the model.
func (w *world) check() {
	w.restart(w.Nodes(cluster.Gateway)...)
	for _, r := range w.results {
		switch code, body := w.call(r, "GET", 0); {
		case !slices.Contains(w.tenants, r.tenant):
			if code != 401 {
				w.t.Fatalf("the erased tenant %s gets %d %s", r.tenant, code, body)
			}
		case r.gone:
			if code != 404 {
				w.t.Fatalf("claim-%d is back: %d %s", r.number, code, body)
			}
		case body != r.body:
			w.t.Fatalf("claim-%d is lost: %d %s", r.number, code, body)
		default:
			if code, body := w.call(r, "PUT", 0); code != 409 {
				w.t.Fatalf("the ID claim-%d is not spent: %d %s", r.number, code, body)
			}
		}
	}
	if w.t.Failed() {
		w.t.FailNow()
	}
	w.checked = slices.Clone(w.results)
}
