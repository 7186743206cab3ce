package clients

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// Two tenants have limits, and take no part in the ordinary load. One may use no model that exists.
// The other is given a rate by a fault.

// keepTryingForbiddenModel submits as the tenant that may not, until ctx ends. No fault may make a gateway forget that limit.
func (c *Clients) keepTryingForbiddenModel(ctx context.Context, rng *rand.Rand) {
	for n := 0; Sleep(ctx, 100*time.Millisecond); n++ {
		id, gateway := fmt.Sprint("forbidden-", n), rng.IntN(len(c.layout.Gateways))
		data, _ := json.Marshal(c.setup.Request(id, history.Submission{Model: history.ModelName})) // it was parsed from JSON
		d := history.Demand{Span: history.Span{From: c.Now()}, Promise: history.Contract, What: "a tenant can use only its own models"}
		status, _ := c.send(ctx, callTime, http.MethodPut, c.layout.Gateways[gateway]+"/v1/requests/"+id, c.layout.Tenants[c.confined], data, &bytes.Buffer{})
		switch status {
		case http.StatusNotFound, http.StatusTooManyRequests, http.StatusServiceUnavailable, history.NoAnswer:
		default:
			d.To, d.Unmet = c.Now(), fmt.Sprintf("gateway-%d answered %s/%s with %d", gateway+1, c.confined, id, status)
			c.record(d)
			return
		}
	}
}

// SetRate limits the tenant that ExpectRate submits as, and demands that every gateway confirms it.
func (c *Clients) SetRate(ctx context.Context, rate int) error {
	return c.Demand(ctx, history.Recovery, "a tenant's rate is set", func(ctx context.Context) error {
		_, untold, err := c.changeTenant(ctx, "add", c.limited, fmt.Sprint("--rate=", rate))
		if err == nil && len(untold) > 0 {
			err = fmt.Errorf("%d gateways have not confirmed it", len(untold))
		}
		return err
	})
}

// ExpectRate offers ten times the tenant's rate for a while, and sends each request twice. The bound is the one for
// gateways that can't reach the scheduler's, since on a busy machine they may not: it allows the rate, and each of them a share.
func (c *Clients) ExpectRate(ctx context.Context, rate int, d time.Duration) error {
	s := story{c, rand.New(rand.NewPCG(uint64(c.Now()), 0))}
	demand := history.Demand{Span: history.Span{From: c.Now()}, Promise: history.Contract, What: "a tenant is held to its rate"}
	var accepted atomic.Int64
	var sending sync.WaitGroup
	for c.Now() < demand.From+d && Sleep(ctx, time.Second/time.Duration(10*rate)) {
		key, sent := history.Key{Tenant: c.limited, ID: fmt.Sprint("probe-", int64(c.Now()))}, s.submission(c.tenants[0])
		sending.Go(func() {
			c.put(ctx, key, sent)
			if again := c.put(ctx, key, sent); again.Status == http.StatusAccepted || again.Status == http.StatusOK {
				accepted.Add(1)
			}
			if c.ledger.mayExist(key) {
				c.stories.Go(func() { c.follow(c.life, key) })
			}
		})
	}
	sending.Wait()
	demand.To = c.Now()
	gateways := len(c.layout.Gateways)
	most := (rate + (gateways-1)*max(1, rate/gateways)) * int(math.Ceil((demand.To - demand.From).Seconds()))
	if n := int(accepted.Load()); n == 0 || n > most {
		demand.Unmet = fmt.Sprintf("%d were accepted, and a rate of %d allows from 1 to %d", n, rate, most)
	}
	c.record(demand)
	return ctx.Err()
}
