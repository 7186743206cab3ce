package scheduler

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/pki"
	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/proverapi"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/scheduler/admission"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/report"
)

const (
	renewEvery = 200 * time.Millisecond
	// firstGrant is how long a request may wait for a grant that covers its model.
	firstGrant = 3 * time.Second
	// statusLifetime covers an election, so that the status doesn't flicker.
	statusLifetime = 5 * time.Second
)

type grantRequest struct {
	// Models are those that clients have asked for since the last request.
	Models [][32]byte
	// Sought says that provers have looked for the scheduler at this gateway since then.
	Sought bool
}

type grantReply struct {
	// Grant is nil while a new scheduler is still learning what there is to do, or if it has long not heard the stores.
	Grant  *admission.Grant
	Status Status
}

var grantCall = rpc.Method[grantRequest, grantReply]{
	Path: "/scheduler/grant", Callers: []cluster.Role{cluster.Gateway},
}

// Status is what every gateway knows of the scheduler.
type Status struct {
	// Scheduler is a gateway's name, or empty if none has been heard from lately.
	Scheduler string
	report.Summary
}

// Status does no I/O.
func (c *Candidate) Status() Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.heard) > statusLifetime {
		return Status{}
	}
	return c.status
}

// A Permit allows one request to be accepted. Its holder must call Spend or Refund. Only the first call counts, so
// Spend may be deferred.
type Permit struct{ permit *admission.Permit }

// Expires is the served time at which the request is to fail.
func (p *Permit) Expires() time.Duration { return p.permit.Expires }

// Spend says that the request has been recorded, or may have been.
func (p *Permit) Spend() { p.permit.Spend(time.Now()) }

// Refund says that this submission certainly recorded nothing.
func (p *Permit) Refund() { p.permit.Refund() }

// Admit returns a permit if one more request for the model could be finished in time. Otherwise the answer is
// busy, and it returns nil and the time after which to try again. It waits only if the gateway has no grant for
// the model yet, as just after a start or a switch, and then for three seconds at most.
func (c *Candidate) Admit(ctx context.Context, tenant string, model [32]byte) (*Permit, time.Duration) {
	for start := time.Now(); ; {
		c.mu.Lock()
		c.wanted[model] = true
		renewed := c.renewed
		c.mu.Unlock()
		if c.admission.Covers(start, model) || ctx.Err() != nil || time.Since(start) >= firstGrant {
			break
		}
		c.renewSoon()
		select {
		case <-renewed:
		case <-ctx.Done():
		case <-time.After(firstGrant - time.Since(start)):
		}
	}
	permit, wait := c.admission.Admit(time.Now(), tenant, model)
	if permit == nil {
		// Another gateway's share may be going unspent.
		c.renewSoon()
		return nil, wait
	}
	return &Permit{permit}, 0
}

func (c *Candidate) renewSoon() {
	select {
	case c.renewNow <- struct{}{}:
	default:
	}
}

func (c *Candidate) renewGrants(ctx context.Context) {
	for {
		scheduler, err := proverapi.Find(ctx, c.Credentials, c.Node.Gateways)
		if err != nil {
			return
		}
		for ok := true; ok; {
			ok = c.renew(ctx, scheduler) == nil
			soonest := time.Now().Add(renewEvery / 4)
			select {
			case <-c.renewNow:
				process.Sleep(ctx, time.Until(soonest))
			case <-time.After(renewEvery):
			case <-ctx.Done():
				return
			}
		}
	}
}

func (c *Candidate) renew(ctx context.Context, scheduler cluster.Peer) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	c.mu.Lock()
	request := grantRequest{Models: slices.Collect(maps.Keys(c.wanted)), Sought: c.sought.Swap(false)}
	clear(c.wanted)
	defer close(c.renewed)
	c.renewed = make(chan struct{})
	c.mu.Unlock()

	asked := time.Now()
	reply, err := c.askGrant(ctx, scheduler, &request)
	if err != nil {
		return err
	}
	if reply.Grant != nil {
		c.admission.Renew(asked, *reply.Grant)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.status, c.heard = reply.Status, time.Now()
	return nil
}

// askGrant spares the scheduler's own gateway a call to itself.
func (c *Candidate) askGrant(ctx context.Context, scheduler cluster.Peer, request *grantRequest) (*grantReply, error) {
	if t := c.serving.Load(); t != nil && scheduler.Name == c.Node.Name {
		return t.grant(ctx, pki.Identity{Name: c.Node.Name, Role: cluster.Gateway}, request)
	}
	return grantCall.Call(ctx, c.Credentials, scheduler, request)
}

// grant is the scheduler's end of grantCall.
func (t *term) grant(_ context.Context, from pki.Identity, request *grantRequest) (*grantReply, error) {
	var reply grantReply
	t.step(func(p *plan.Planner, now time.Time) {
		for _, model := range request.Models {
			t.version(model)
			p.Want(now, model)
		}
		t.gateways[from.Name] = now
		if request.Sought && from.Name != t.Node.Name {
			t.soughtElsewhere = now
		}
		maps.DeleteFunc(t.gateways, func(_ string, heard time.Time) bool { return now.Sub(heard) > 2*time.Second })
		reply.Status = Status{t.Node.Name, p.Summary()}
		// A gateway goes on counting the requests of which the scheduler can't have heard, but not across its own restart.
		if behind := now.Sub(t.followed); p.Warm() && behind < admission.Lifetime {
			reply.Grant = new(p.Grant(len(t.gateways)))
			reply.Grant.Behind = behind
		}
	})
	return &reply, nil
}
