package plan

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/admission"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// This file simulates the rest of a cluster around a Planner: clients, two gateways with their
// controllers, the stores, and elections. It uses only what the driver may. Time is simulated, so
// a run takes a second or so and always comes out the same.

const (
	step     = 25 * time.Millisecond
	deadline = 90 * time.Second
	tenants  = 40
)

var (
	epoch = time.Unix(1_700_000_000, 0)
	// thrifty asks for the lowest cost, and prompt is the default.
	thrifty = Config{Deadline: deadline, Target: deadline * 3 / 4}
	prompt  = Config{Deadline: deadline, Target: 5 * time.Second}
)

type sim struct {
	testing.TB
	rand        *rand.Rand
	now         time.Time
	config      Config
	models      []*simModel
	bias        float64 // how many times slower than usual everything is
	provers     []*simProver
	byName      map[string]*simProver
	planner     *Planner // nil during an election
	controllers [2]admission.Controller
	wanted      map[shape.Digest]bool
	forged      map[*byte]bool // the proofs that would not verify

	// wiring is the core-seconds that each unit adds to a prover's first stack with a member of its class.
	wiring float64
	// The least seal takes sealTime, on whichever of the sealers' slots is free first. Those are busy until the times in sealers.
	sealTime time.Duration
	sealers  []time.Time
	sealing  []commit
	noSealer bool
	// A stack takes commitTime to store, and rowTime for each row. The commitTimes of Config.StoringOverlap stacks overlap.
	commitTime, rowTime time.Duration
	committing          []commit
	// recordTime is how old a lone request is when the scheduler hears of it.
	recordTime time.Duration
	// The scheduler arbitrates one batch at a time too.
	arbitrating []command.Arbitrate
	verdictAt   time.Time
	// hugeLinks says that a gateway has the memory for one tensor at a time, and so runs a batch once for each.
	hugeLinks bool

	// What the stores hold.
	open     map[queue.Key]*simRequest
	recorded map[string]*command.Batch
	record   capacity.Record
	served   time.Duration
	jobs     []*simJob
	// feeds are the pieces of jobs that are being read.
	feeds []feed
	// piecesAtOnce is the most that one read takes. Zero counts as 1.
	piecesAtOnce int

	tally
}

type simRequest struct {
	queue.Request
	batched bool
}

type commit struct {
	*command.Stack
	done time.Time
}

type kind struct {
	tenant string
	model  byte
	class  service.Class
}

// A tally is what has happened since it was last reset.
type tally struct {
	since            time.Time
	offered, refused [tenants]int
	whyRefused       [tenants]string // the first time
	latencies        []float64
	byKind           map[kind][]float64
	failed, padding  int
	// Members have taken so many of the stacks' units.
	stacks, units, taken int
	coreSeconds          float64
	classes, cuts        map[int]int
	incidents            map[command.Event]map[string]int
	thinking             time.Duration // real time spent in the planner
}

func (s *sim) reset() {
	s.tally = tally{since: s.now, byKind: map[kind][]float64{}, classes: map[int]int{}, cuts: map[int]int{}, incidents: map[command.Event]map[string]int{}}
}

func (s *sim) timed(start time.Time) { s.thinking += time.Since(start) }

// newCluster starts a cluster with no models.
func newCluster(tb testing.TB, seed uint64, config Config, provers []*simProver) *sim {
	s := &sim{
		TB: tb, rand: rand.New(rand.NewPCG(seed, 2)), now: epoch, config: config, bias: 1, commitTime: 100 * time.Millisecond, rowTime: 20 * time.Microsecond, sealers: make([]time.Time, 1),
		byName: map[string]*simProver{}, wanted: map[shape.Digest]bool{}, forged: map[*byte]bool{},
		open: map[queue.Key]*simRequest{}, recorded: map[string]*command.Batch{},
	}
	s.join(provers...)
	s.reset()
	s.elect()
	return s
}

// newSim starts a cluster that aims for the lowest cost, and publishes a model of 64 slices.
func newSim(tb testing.TB, c costs, bias float64, provers []*simProver) *sim {
	s := newCluster(tb, 1, thrifty, provers)
	s.bias = bias
	s.mustPublish(newSimModel(1, chain(64, 5, c, allSizes[2:]...)))
	return s
}

func (s *sim) join(provers ...*simProver) {
	for _, p := range provers {
		if s.byName[p.name] == nil {
			s.provers, s.byName[p.name] = append(s.provers, p), p
		}
		p.dead, p.session, p.loaded, p.kept, p.worked = false, p.session+1, nil, map[duty.TaskID]bool{}, s.now
		p.hashed = map[simKey]bool{}
	}
}

func (s *sim) kill(provers ...*simProver) {
	for _, p := range provers {
		p.dead, p.jobs = true, nil
	}
}

func (s *sim) model(digest shape.Digest) *simModel {
	return s.models[slices.IndexFunc(s.models, func(m *simModel) bool { return m.digest == digest })]
}

// startPublishing starts a model's trial.
func (s *sim) startPublishing(m *simModel) {
	s.models = append(s.models, m)
	m.describe(s)
	s.planner.Try(s.now, m.digest)
}

func (s *sim) mustPublish(models ...*simModel) {
	for _, m := range models {
		s.startPublishing(m)
		for end := s.now.Add(time.Hour); !m.published; s.advance() {
			if s.now.After(end) {
				s.Fatal("the trial failed")
			}
		}
	}
	s.run(0, 2*time.Second)
	s.reset()
}

func (s *sim) elect() {
	config := s.config
	config.Served, config.Stacks = s.served, slices.Clone(simStacks)
	for i := range config.Stacks {
		config.Stacks[i].Wiring = s.wiring
	}
	s.planner, s.sealing, s.committing, s.arbitrating = New(s.now, config, s.record), nil, nil, nil
	for _, m := range s.models {
		m.describe(s)
	}
	s.feeds = nil
	for _, j := range s.jobs {
		if j.ended.IsZero() {
			s.planner.SetJob(s.now, j.Job)
		}
	}
	for _, r := range slices.SortedFunc(maps.Values(s.open), func(a, b *simRequest) int {
		return cmp.Or(a.Accepted.Compare(b.Accepted), strings.Compare(a.Key.ID, b.Key.ID))
	}) {
		s.planner.Accept(s.now, r.Request)
	}
	for _, id := range slices.Sorted(maps.Keys(s.recorded)) {
		record := *s.recorded[id]
		if record.Model = s.model(record.Model).lengthOf(&record).digest; s.planner.Recover(s.now, record) == nil {
			delete(s.recorded, id)
		}
	}
	for _, p := range s.provers {
		kept := slices.Collect(maps.Keys(p.kept))
		for _, j := range p.jobs {
			kept = append(kept, idOf(j.Attempt))
		}
		if !p.dead {
			s.heartbeat(p, kept...)
		}
	}
}

// reconfigure restarts an idle scheduler with another deadline and target.
func (s *sim) reconfigure(deadline time.Duration) {
	s.config = Config{Deadline: deadline, Target: deadline * 3 / 4}
	s.elect()
	s.run(0, 2*time.Second)
}

// failOver kills the scheduler, and goes on offering load during the election.
func (s *sim) failOver(rate float64) {
	s.planner = nil
	s.run(rate, 2500*time.Millisecond)
	s.elect()
}

// run offers requests for the first model at random, at a mean rate. Tenant i sends in proportion
// to about 1/(i+1), and every half minute has a burst of three seconds at twice the rate.
func (s *sim) run(rate float64, d time.Duration) {
	for end := s.now.Add(d); s.now.Before(end); s.advance() {
		mean := rate / 1.1
		if s.now.Sub(epoch)%(30*time.Second) < 3*time.Second {
			mean *= 2
		}
		for range s.arrivals(mean) {
			s.submit(int(math.Pow(tenants+1, s.rand.Float64()))-1, s.models[0])
		}
	}
}

// arrivals is how many requests come in one step, at a mean rate.
func (s *sim) arrivals(rate float64) (n int) {
	for x := s.rand.ExpFloat64(); x < rate*step.Seconds(); x += s.rand.ExpFloat64() {
		n++
	}
	return n
}

// submit returns nil if the answer is busy.
func (s *sim) submit(tenant int, m *simModel) *simRequest {
	return s.submitAs(tenant, m, service.Live, s.config.Target)
}

func (s *sim) submitAs(tenant int, m *simModel, class service.Class, within time.Duration) *simRequest {
	s.offered[tenant%tenants]++
	s.wanted[m.digest] = true
	permit, _ := s.controllers[s.rand.IntN(2)].Admit(s.now, service.Ask{Tenant: strconv.Itoa(tenant), Model: m.digest, Class: class, Count: 1, Within: within})
	if permit == nil {
		if s.refuse(tenant%tenants, m, class, 1); s.planner != nil {
			s.planner.Refused(s.now, m.digest, 1)
		}
		return nil
	}
	permit.Settle(s.now, 1)
	key := queue.Key{Tenant: strconv.Itoa(tenant), ID: strconv.FormatUint(s.rand.Uint64(), 36)}
	accepted := s.now.Add(-s.recordTime)
	r := &simRequest{Request: queue.Request{Key: key, Model: m.digest, Class: class, Lane: permit.Lane, Accepted: accepted, Due: accepted.Add(within), Expires: permit.Expires}}
	s.open[key] = r
	if s.planner != nil {
		s.planner.Accept(s.now, r.Request)
	}
	return r
}

// refuse counts some of a tenant's requests as refused, and notes the terms on which the first was.
func (s *sim) refuse(tenant int, m *simModel, class service.Class, requests int) {
	if s.refused[tenant] += requests; s.whyRefused[tenant] != "" || s.planner == nil {
		return
	}
	g, name := s.planner.Grant(2), strconv.Itoa(tenant)
	s.whyRefused[tenant] = fmt.Sprintf("%v at %v, holding %.3g, overflowing %v, on the terms %.3v, behind %.3g",
		class, s.now.Sub(epoch), g.Held[name], g.Overflowing[name], g.Terms[m.digest], s.planner.batcher.Outstanding())
}

// advance lets one step pass, and does what package scheduler does.
func (s *sim) advance() {
	s.now = s.now.Add(step)
	s.compute()
	if s.planner == nil {
		return
	}
	start, steps := time.Now(), int(s.now.Sub(epoch)/step)
	const perSecond = int(time.Second / step)
	for i := steps % perSecond; i < len(s.provers); i += perSecond {
		if !s.provers[i].dead {
			s.heartbeat(s.provers[i])
		}
	}
	if s.planner.SetSealers(float64(len(s.sealers))); s.noSealer {
		s.planner.SetSealers(0)
	}
	s.planner.Tick(s.now)
	if steps%4 == 0 && s.planner.Warm() {
		for _, m := range s.models {
			if s.wanted[m.digest] {
				m.describe(s)
				s.planner.Want(s.now, m.digest)
			}
		}
		clear(s.wanted)
		s.controllers[steps/4%2].Renew(s.now, s.planner.Grant(2))
	}
	s.served = s.planner.Served()
	s.timed(start)
	s.feed()
	s.takeSeals()
	for len(s.committing) > 0 && !s.now.Before(s.committing[0].done) {
		s.commit(s.committing[0].Stack)
		s.committing = s.committing[1:]
	}
	s.arbitrate()
	for _, c := range s.planner.Commands() {
		s.execute(c)
	}
}

// arbitrationTime is about what the 60M model takes on one core, its import included.
func (s *sim) arbitrationTime(c command.Arbitrate) time.Duration {
	runs := 1
	if s.hugeLinks {
		runs = len(c.Tensors)
	}
	return 2*time.Second + time.Duration(runs*c.Batch.Rows)*4*time.Millisecond + time.Duration(len(c.Tensors))*300*time.Millisecond
}

func (s *sim) arbitrate() {
	if len(s.arbitrating) == 0 || s.now.Before(s.verdictAt) {
		return
	}
	s.planner.Arbitrated(s.now, s.arbitrating[0], pretendVerdict(s.arbitrating[0]))
	s.arbitrating = s.arbitrating[1:]
	for len(s.arbitrating) > 1 && s.planner.work.InFlight(s.arbitrating[0].Batch) == nil {
		s.arbitrating = s.arbitrating[1:]
	}
	if len(s.arbitrating) > 0 {
		s.verdictAt = s.now.Add(s.arbitrationTime(s.arbitrating[0]))
	}
}

func (s *sim) execute(c command.Command) {
	switch c := c.(type) {
	case command.Wake:
		if p := s.byName[c.Prover]; !p.dead {
			s.obey(p)
		}
	case command.Open:
		for _, key := range c.Batch.Members {
			s.open[key].batched = true
		}
		if c.Record {
			s.recorded[c.Batch.ID] = c.Batch
		}
	case command.Drop:
		delete(s.recorded, c.Batch.ID)
	case command.Referee:
		s.planner.Refereed(s.now, c, pretendRun(c.Batch, 0))
	case command.Arbitrate:
		if s.arbitrating = append(s.arbitrating, c); len(s.arbitrating) == 1 {
			s.verdictAt = s.now.Add(s.arbitrationTime(c))
		}
	case command.Check:
		s.planner.Checked(s.now, c, map[bool]string{true: "corrupt"}[s.forged[&c.Answer.Data[0]]])
	case command.Finish:
		s.seal(c.Stack)
	case command.Feed:
		s.startFeeding(c)
	case command.Unload:
		for _, key := range c.Keys {
			s.job(s.open[key].Job).Unloaded++
			delete(s.open, key)
		}
	case command.Expire:
		s.failed += len(c.Keys)
		s.decide(c.Keys)
	case command.Measured:
		s.model(c.Model).costs, s.record = c.Costs, s.planner.Record()
	case command.Tried:
		if m := s.model(c.Model); c.Failure == "" {
			m.costs, m.published, s.record = c.Costs, true, s.planner.Record()
		}
	case command.Incident:
		if s.incidents[c.What] == nil {
			s.incidents[c.What] = map[string]int{}
		}
		s.incidents[c.What][c.Prover]++
	}
}

func (s *sim) sealingTime(c *command.Stack) time.Duration {
	return time.Duration(float64(s.sealTime) * simStacks.For(c.Units).Seal.CoreSeconds)
}

func (s *sim) seal(c *command.Stack) {
	slices.SortFunc(s.sealers, time.Time.Compare)
	s.sealers[0] = s.now.Add(max(s.sealers[0].Sub(s.now), 0) + s.sealingTime(c))
	s.sealing = append(s.sealing, commit{c, s.sealers[0]})
	slices.SortStableFunc(s.sealing, func(a, b commit) int { return a.done.Compare(b.done) })
	s.takeSeals()
}

func (s *sim) takeSeals() {
	for ; !s.noSealer && len(s.sealing) > 0 && !s.now.Before(s.sealing[0].done); s.sealing = s.sealing[1:] {
		c := s.sealing[0].Stack
		s.planner.Sealed(s.now, c, s.sealingTime(c))
		done := s.now.Add(s.commitTime)
		if n := len(s.committing); n > 0 {
			if next := s.committing[n-1].done.Add(s.commitTime / time.Duration(max(1, s.config.StoringOverlap))); next.After(done) || s.config.StoringOverlap == 0 {
				done = next
			}
		}
		for _, b := range c.Batches {
			done = done.Add(time.Duration(b.Batch.Rows) * s.rowTime)
		}
		s.committing = append(s.committing, commit{c, done})
	}
}

func (s *sim) commit(c *command.Stack) {
	s.planner.Stored(s.now, c, 160_000+200*c.Requests())
	s.stacks, s.units, s.taken = s.stacks+1, s.units+c.Units, s.taken+c.Taken
	for _, b := range c.Batches {
		s.release(b)
	}
}

func (s *sim) release(c command.Proved) {
	b := c.Batch
	for _, chunk := range c.Pass.Chunks {
		if chunk.Links[b.Slices] != (shape.Digest{}) {
			s.Fatal("a batch with false outputs was sealed")
		}
	}
	if b.Trial() {
		return
	}
	for _, key := range b.Members {
		if r, ok := s.open[key]; ok {
			s.latencies = append(s.latencies, s.now.Sub(r.Accepted).Seconds())
			k := kind{key.Tenant, r.Model[0], r.Class}
			s.byKind[k] = append(s.byKind[k], s.now.Sub(r.Accepted).Seconds())
		}
	}
	s.classes[b.Rows]++
	s.cuts[b.Slices]++
	s.padding += b.Rows - b.Requests
	delete(s.recorded, b.ID)
	s.decide(b.Members)
}

func (s *sim) decide(keys []queue.Key) {
	for _, key := range keys {
		if r := s.open[key]; r != nil {
			if r.batched = true; r.Job != "" {
				s.decideLine(r)
			}
		}
		delete(s.open, key)
	}
	s.planner.Decide(s.now, keys...)
}

// drain waits for every live and standard request's outcome.
func (s *sim) drain() {
	busy := func() bool {
		open := len(s.open)
		for _, j := range s.jobs {
			if open += j.Unloaded; j.Class == service.Bulk {
				open -= j.lines - j.decided
			}
		}
		return open > 0
	}
	for end := s.now.Add(2*s.config.Deadline + time.Second); busy(); s.run(0, time.Second) {
		if s.now.After(end) {
			s.Fatal(len(s.open), "requests have no outcome")
		}
	}
}

func sum(counts [tenants]int) (total float64) {
	for _, n := range counts {
		total += float64(n)
	}
	return total
}

func (t *tally) quantile(q float64) float64 {
	if len(t.latencies) == 0 {
		return 0
	}
	slices.Sort(t.latencies)
	return t.latencies[int(q*float64(len(t.latencies)-1))]
}

func (t *tally) cost() float64 { return t.coreSeconds / float64(len(t.latencies)) }

func (s *sim) String() string {
	counts := map[command.Event]int{}
	for what, who := range s.incidents {
		for _, n := range who {
			counts[what] += n
		}
	}
	return fmt.Sprintf("%d results in %v, %.0f refused, %d failed; p50 %.1f s, p99 %.1f s, worst %.1f s; "+
		"%.4f core-s each; classes %v, cuts %v, %d rows of padding; %d stacks, %d of %d units taken; %v",
		len(s.latencies), s.now.Sub(s.since), sum(s.refused), s.failed, s.quantile(0.5), s.quantile(0.99), s.quantile(1),
		s.cost(), s.classes, s.cuts, s.padding, s.stacks, s.taken, s.units, counts)
}

// keptPromises drains the cluster, and checks that nothing was refused, failed or late.
func (s *sim) keptPromises() {
	s.Helper()
	s.drain()
	s.Log(s)
	if sum(s.refused) > 0 || s.failed > 0 || s.quantile(0.99) >= s.config.Deadline.Seconds() {
		s.Error("work was refused, failed or late")
	}
}
