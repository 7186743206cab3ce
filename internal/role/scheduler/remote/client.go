// Package remote is the scheduler as a gateway sees it: the calls between them, and the gateway's end of those.
//
// It promises to follow whichever scheduler is elected, and to admit requests without a call while its grant lasts.
// It may import admission, report and proverapi, and never the scheduler itself.
package remote

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/node/telemetry"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/admission"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/report"
)

const (
	renewEvery = 200 * time.Millisecond
	// firstGrant is how long a request may wait for a grant that covers its model.
	firstGrant = 3 * time.Second
	// statusLifetime covers an election, so that the status doesn't flicker.
	statusLifetime = 5 * time.Second
)

// A Client is one gateway's link to the schedulers. It is safe for concurrent use.
type Client struct {
	// Share gives the parts of the process's core-seconds that a GrantRequest has. It may be nil, or be set before Run.
	Share func(process float64) (submitting, serving float64)

	credentials *rpc.Credentials
	schedulers  proverapi.Schedulers
	finder      proverapi.Finder

	admission admission.Controller
	// renewNow asks for a grant ahead of time.
	renewNow chan struct{}

	mu      sync.Mutex
	status  Status
	heard   time.Time
	wanted  map[Asked]int // the models asked for since the last grant, and the refused requests of each
	renewed chan struct{} // closed when the next grant to be asked for is in
}

// New returns a client that has no grant until it is Run.
func New(credentials *rpc.Credentials, schedulers proverapi.Schedulers) *Client {
	return &Client{
		credentials: credentials, schedulers: schedulers,
		renewNow: make(chan struct{}, 1), wanted: map[Asked]int{}, renewed: make(chan struct{}),
	}
}

// Run keeps the grant fresh until ctx ends.
func (c *Client) Run(ctx context.Context) {
	var attending sync.WaitGroup
	defer attending.Wait()
	attending.Go(func() { c.finder.Run(ctx, c.credentials, c.schedulers) })
	c.renewGrants(ctx)
}

// Status does no I/O.
func (c *Client) Status() Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.heard) > statusLifetime {
		return Status{}
	}
	return c.status
}

type permit struct{ permit *admission.Permit }

func (p permit) Expires() time.Duration { return p.permit.Expires }
func (p permit) Lane() service.Lane     { return p.permit.Lane }
func (p permit) Settle(recorded int)    { p.permit.Settle(time.Now(), recorded) }

// Admit returns a permit if the requests could be finished in time. Otherwise the answer is
// busy, and it returns nil. It waits only if the gateway has no grant for
// the model yet, as just after a start or a switch, and then for three seconds at most.
func (c *Client) Admit(ctx context.Context, ask service.Ask) (service.Permit, service.Busy) {
	if ask.Job != "" {
		return c.admitJob(ctx, ask)
	}
	for start := time.Now(); ; {
		renewed := c.want(ask, 0)
		if c.admission.Covers(start, ask.Queue()) || ctx.Err() != nil || time.Since(start) >= firstGrant {
			break
		}
		c.renewSoon()
		select {
		case <-renewed:
		case <-ctx.Done():
		case <-time.After(firstGrant - time.Since(start)):
		}
	}
	given, busy := c.admission.Admit(time.Now(), ask)
	if given == nil {
		c.want(ask, ask.Count)
		// Another gateway's share may be going unspent.
		c.renewSoon()
		return nil, busy
	}
	return permit{given}, busy
}

// want has the next call for a grant name a model, with so many more refused requests. The channel is closed once that call has ended.
func (c *Client) want(ask service.Ask, refused int) <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.wanted[Asked{Model: ask.Model, Length: ask.Length}] += refused
	return c.renewed
}

// A jobPermit is the room that the scheduler keeps for a job.
type jobPermit struct {
	client  *Client
	job     service.Ask
	expires time.Duration
}

func (p jobPermit) Expires() time.Duration { return p.expires }
func (jobPermit) Lane() service.Lane       { return service.Ordinary }

// Settle gives back the room of a job that was not recorded. If that call fails, the room soon lapses.
func (p jobPermit) Settle(recorded int) {
	if recorded > 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	ask(ctx, p.client, ReleaseCall, &p.job)
}

// admitJob asks the scheduler, since a job may need more than this gateway's share. It waits out an election, because
// a job that is refused must be uploaded again.
func (c *Client) admitJob(ctx context.Context, job service.Ask) (service.Permit, service.Busy) {
	ctx, cancel := context.WithTimeout(ctx, statusLifetime)
	defer cancel()
	job.Excused = c.admission.Excuse(job)
	for {
		switch reply, err := ask(ctx, c, JobCall, &job); {
		case err != nil:
			return nil, service.Busy{RetryAfter: statusLifetime}
		case reply.Verdict == nil:
			process.Sleep(ctx, renewEvery)
		case reply.Verdict.Admitted:
			return jobPermit{c, job, reply.Verdict.Expires}, service.Busy{}
		default:
			return nil, reply.Verdict.Busy
		}
	}
}

func (c *Client) renewSoon() {
	select {
	case c.renewNow <- struct{}{}:
	default:
	}
}

func (c *Client) renewGrants(ctx context.Context) {
	for {
		scheduler, elected, err := c.finder.Find(ctx)
		if err != nil {
			return
		}
		following, stop := process.Until(ctx, elected)
		for following.Err() == nil {
			c.renew(following, scheduler)
			soonest := time.Now().Add(renewEvery / 4)
			select {
			case <-c.renewNow:
				process.Sleep(following, time.Until(soonest))
			case <-time.After(renewEvery):
			case <-following.Done():
			}
		}
		stop()
	}
}

func (c *Client) renew(ctx context.Context, scheduler cluster.Peer) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var request GrantRequest
	if c.Share != nil {
		request.CoreSeconds, request.ServingSeconds = c.Share(telemetry.CoreSeconds())
	}
	c.mu.Lock()
	for asked, refused := range c.wanted {
		request.Models = append(request.Models, Asked{asked.Model, asked.Length, refused})
	}
	clear(c.wanted)
	defer close(c.renewed)
	c.renewed = make(chan struct{})
	c.mu.Unlock()

	asked := time.Now()
	reply, err := GrantCall.Call(ctx, c.credentials, scheduler, &request)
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

// Trial has the provers prove a batch of made-up claims against a version whose
// files are in the stores. It returns nil once its stack has verified and
// the version's costs are on record, and ErrTrial if the version can't be proved.
// Any other error means that no scheduler answered before ctx ended.
func (c *Client) Trial(ctx context.Context, model [32]byte) error {
	_, err := ask(ctx, c, TrialCall, &model)
	return err
}

// WhyNoRoom says why the provers could not hold the versions that would be active after a switch. It returns "" if they could,
// or if no scheduler says soon: an operator must be able to roll back during an outage.
func (c *Client) WhyNoRoom(ctx context.Context, before, after [][32]byte) string {
	if c.Status().Provers == 0 {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, firstGrant)
	defer cancel()
	why, err := ask(ctx, c, RoomCall, &RoomRequest{before, after})
	if err != nil {
		return ""
	}
	return *why
}

// Snapshot asks the scheduler what it is doing.
func (c *Client) Snapshot(ctx context.Context) (*report.Snapshot, error) {
	return ask(ctx, c, SnapshotCall, &proverapi.None{})
}

// ask calls the scheduler, and its successor if it dies first.
func ask[Request, Reply any](ctx context.Context, c *Client, m rpc.Method[Request, Reply], request *Request) (*Reply, error) {
	for {
		scheduler, elected, err := c.finder.Find(ctx)
		if err != nil {
			return nil, fmt.Errorf("no scheduler answered: %w", err)
		}
		following, stop := process.Until(ctx, elected)
		reply, err := m.Call(following, c.credentials, scheduler, request)
		stop()
		if err == nil || errors.Is(err, ErrTrial) {
			return reply, err
		}
		process.Sleep(ctx, 200*time.Millisecond)
	}
}
