// Package scheduler turns accepted requests into verified results. Each scheduler node runs a Candidate. The one that is
// elected drives the state machine of package plan: it follows the open requests, hands tasks to provers and sealers,
// verifies what they return, and stores the results.
//
// It promises to hand the stores no result whose seal it has not verified. It holds nothing that must last, and
// two schedulers at once only waste work. docs/design/scheduling.md has the reasoning. It never imports the
// gateway, the sealer or the prover.
package scheduler

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/starvation"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/node/telemetry"
	"github.com/sliceproof/sliceproof/internal/node/wallclock"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/sealers"
	"github.com/sliceproof/sliceproof/internal/role/sealerapi"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
)

// Config is what a Candidate needs of its node.
type Config struct {
	Node        *cluster.Config
	Credentials *rpc.Credentials
	Store       *vault.Vault
	Clock       *wallclock.Clock
	Log         *slog.Logger
	// Database is nil on the built-in stores.
	Database wallclock.Source
	// CutOff reports whether the node has lost a majority of the stores. It may be nil.
	CutOff func() bool
	// NearDatabase reports whether PostgreSQL's primary is in the node's region. It is nil on the built-in stores.
	NearDatabase func() bool
	// Memory is the limit of the heap, as a multiple of the usual limit. Under 1 counts as 1.
	Memory float64
	// CoreSeconds is the processor time that the scheduler has used. It is nil if the scheduler has no process of its own.
	CoreSeconds func() float64
	// Metrics may be nil.
	Metrics prometheus.Registerer
}

// A Candidate is one scheduler, elected or not. It is safe for concurrent use.
type Candidate struct {
	Config
	metrics *metrics
	// serving is the current term, once it has rebuilt its state.
	serving    atomic.Pointer[term]
	notice     notice
	callers    callers
	starvation starvation.Meter
	outdone    atomic.Bool // in the number of provers that it hears
	// busyUntil is when the scheduler's last spell of hard work stops excusing its lateness. It is nil before the first.
	busyUntil atomic.Pointer[time.Time]
	// vacated gets a signal when another scheduler says that it has vacated its office, or wants to.
	vacated chan struct{}
	// The sealers make several seals at once, and beside those settle one dispute.
	seals, disputes sealers.Pool
	unanswered      rate.Sometimes
}

// NewCandidate returns a candidate that does nothing until it is Run.
func NewCandidate(config Config) *Candidate {
	return &Candidate{
		seals:  sealers.Pool{Suspects: config.Credentials.Suspects, RoundTrip: config.Credentials.Distance},
		Config: config, metrics: newMetrics(config.Metrics), vacated: make(chan struct{}, 1), unanswered: rate.Sometimes{Interval: 10 * time.Second},
		callers: callers{since: time.Now(), heard: map[pki.Identity]time.Time{}},
	}
}

// Run stands for election, and schedules whenever it is elected, until ctx ends. It then hands over, and has until life
// ends to store the results that it is sealing.
func (c *Candidate) Run(ctx, life context.Context) {
	go c.watchStarvation(ctx)
	go c.watchLink(ctx)
	go c.watchRivals(ctx)
	for ok := true; ok; ok = process.Sleep(ctx, 100*time.Millisecond) {
		if _, err := c.Clock.Now(ctx); err == nil && !c.revoked() && errors.Is(c.stand(ctx, life), errStuck) {
			process.Sleep(ctx, 4*time.Second) // for another to be elected
		}
	}
}

// Leads reports whether the candidate is serving a term.
func (c *Candidate) Leads() bool {
	t := c.serving.Load()
	return t != nil && t.ctx.Err() == nil
}

func (c *Candidate) revoked() bool { return c.Credentials.Roster().Bars(c.Node.Name, c.Node.Role) }

// finishTime bounds the wait for the last seals of a scheduler that has handed over or been deposed. Its successor makes them too.
const finishTime = 5 * time.Second

// vacatedCall spares a rival the wait for its next reading of the leader's record, and for ten readings that show less reach.
var vacatedCall = rpc.Method[proverapi.None, proverapi.None]{Path: "/scheduler/vacated", Callers: []cluster.Role{cluster.Scheduler}, MaxRequest: 16}

func (c *Candidate) hurryRivals(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var telling sync.WaitGroup
	defer telling.Wait()
	for _, rival := range c.Credentials.Schedulers() {
		if rival.Name != c.Node.Name {
			telling.Go(func() { vacatedCall.Call(ctx, c.Credentials, rival, &proverapi.None{}) })
		}
	}
}

var errHandedOver = errors.New("it has handed over, or another has been elected")

// stand waits to be elected, serves one term, and returns why it ended.
// Heartbeats go on for only as long as the term lasts.
func (c *Candidate) stand(ctx, life context.Context) error {
	campaign, stopHeartbeats := context.WithCancel(ctx)
	defer stopHeartbeats()
	var served atomic.Int64
	c.notice.doubt(false)
	select {
	case <-c.vacated: // from the scheduler before this one's last term
	default:
	}
	watch := &holderWatch{Candidate: c}
	standingBy, elected := context.WithCancel(campaign)
	go watch.run(standingBy)
	office, leader, err := store.Campaign(campaign, c.Store, c.Node.Name, func() store.Standing {
		return store.Standing{Served: time.Duration(served.Load()), Reach: c.reach()}
	}, store.Watch{Hurry: c.vacated, Silent: watch.silent, Seconded: watch.seconded, Doubt: c.notice.doubt})
	if elected(); err != nil {
		return err
	}
	served.Store(int64(leader.Served))
	vacate := sync.OnceFunc(func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		store.Vacate(ctx, c.Store, leader, time.Duration(served.Load()))
		c.hurryRivals(ctx)
	})
	defer vacate()
	t := newTerm(life, c, leader.Term.Number, &served)
	t.office = office
	context.AfterFunc(t.ctx, stopHeartbeats)
	context.AfterFunc(office, func() {
		if t.ctx.Err() != nil || c.serving.Load() != t {
			t.resign(context.Cause(office))
			return
		}
		// The stores take a verified seal from any scheduler, so a term that is over still stores the stacks that it was sealing.
		defer t.resign(errHandedOver)
		defer t.watch("storing the last results", finishTime)()
		vacate()
		t.step(func(*plan.Planner, time.Time) {}) // after which no more are begun
		t.finishing.Wait()
	})
	why := t.run()
	if c.givesWay() {
		c.starvation.GaveWay(time.Now())
	}
	c.Log.Info("no longer the scheduler", "term", leader.Term.Number, "why", why)
	return why
}

// Handler answers the paths under /scheduler/. Serve it on the node's own port, with Credentials.Serve.
func (c *Candidate) Handler() http.Handler {
	mux := http.NewServeMux()
	proverapi.OfficeCall.Handle(mux, c.tellOffice)
	sealerapi.OfferCall.Handle(mux, c.offer)
	spentCall.Handle(mux, func(context.Context, pki.Identity, *builtin.None) (*float64, error) {
		return new(telemetry.CoreSeconds()), nil
	})
	proversCall.Handle(mux, func(context.Context, pki.Identity, *proverapi.None) (*int, error) {
		_, provers := c.callers.count()
		return &provers, nil
	})
	silentCall.Handle(mux, func(_ context.Context, _ pki.Identity, holder *string) (*bool, error) {
		return new(c.pulseOf(*holder).Silent()), nil
	})
	vacatedCall.Handle(mux, func(context.Context, pki.Identity, *proverapi.None) (*proverapi.None, error) {
		select {
		case c.vacated <- struct{}{}:
		default:
		}
		return &proverapi.None{}, nil
	})
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		c.callers.hear(rpc.Caller(r))
		shown, _ := c.notice.shownTo(rpc.Caller(r).Role)
		if t := c.serving.Load(); t != nil && shown.Term == t.number && t.ctx.Err() == nil && t.office.Err() == nil {
			t.ServeHTTP(w, r)
		} else {
			http.Error(w, "this scheduler is not the elected one", http.StatusMisdirectedRequest)
		}
	})
	return mux
}
