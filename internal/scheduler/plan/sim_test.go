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

	"github.com/sliceproof/sliceproof/internal/scheduler/credit"
)

// This file simulates the rest of a cluster around a Machine: clients, two
// gateways with their wallets, the stores, and elections. Time is simulated, so
// a run takes a second or so and always comes out the same.

const (
	step     = 10 * time.Millisecond
	deadline = 90 * time.Second
	tenants  = 40
)

var theModel = Digest{1}

type sim struct {
	testing.TB
	rand  *rand.Rand
	now   time.Time
	shape Shape
	limit time.Duration // the deadline
	bias  float64       // true cost over predicted cost
	// surcharge is how many times more the fixed costs are than that.
	surcharge float64
	provers   []*simProver
	byName    map[string]*simProver
	m         *Machine // nil during an election
	wallets   [2]credit.Wallet
	forged    map[*byte]bool // the proofs that would not verify

	// What the stores hold.
	open     map[Key]Request
	recorded map[string]*Batch
	times    Times
	tried    bool

	tally
}

// A tally is what has happened since it was last reset.
type tally struct {
	since            time.Time
	offered, refused [tenants]int
	latencies        []float64
	failed, padding  int
	coreSeconds      float64
	slices, besides  float64 // proved, and of those how many by the prover of the one before
	classes          map[int]int
	incidents        map[Event]map[string]int
	thinking         time.Duration // real time spent in the machine
}

func (s *sim) reset() {
	s.tally = tally{since: s.now, classes: map[int]int{}, incidents: map[Event]map[string]int{}}
}

func (s *sim) timed(start time.Time) { s.thinking += time.Since(start) }

// newSim starts a cluster and publishes a model of 64 slices.
func newSim(tb testing.TB, c costs, bias float64, provers []*simProver) *sim {
	return newSkewedSim(tb, c, bias, 0, provers)
}

func newSkewedSim(tb testing.TB, c costs, bias, surcharge float64, provers []*simProver) *sim {
	s := &sim{
		surcharge: surcharge, forged: map[*byte]bool{},
		TB: tb, rand: rand.New(rand.NewPCG(1, 2)), now: epoch, limit: deadline, bias: bias, provers: provers, byName: map[string]*simProver{},
		shape: chain(64, 5, c, 16, 128, 512, 1024, 2048, 4096, 8192, 16384), open: map[Key]Request{}, recorded: map[string]*Batch{},
	}
	for _, p := range provers {
		s.byName[p.name], p.kept = p, map[Part]bool{}
	}
	s.reset()
	s.elect()
	s.m.Try(s.now, theModel)
	for !s.tried {
		s.run(0, time.Second)
	}
	s.run(0, 2*time.Second)
	s.reset()
	return s
}

func (s *sim) elect() {
	s.m = New(s.now, s.limit)
	s.m.Describe(s.now, theModel, s.shape, slices.Clone(s.times))
	s.m.Accept(s.now, slices.SortedFunc(maps.Values(s.open), func(a, b Request) int {
		return cmp.Or(a.Accepted.Compare(b.Accepted), strings.Compare(a.Key.ID, b.Key.ID))
	})...)
	for _, id := range slices.Sorted(maps.Keys(s.recorded)) {
		if b := s.recorded[id]; s.m.Recover(s.now, id, b.Model, b.Rows, b.Members) == nil {
			delete(s.recorded, id)
		}
	}
	for _, p := range s.provers {
		offer := p.offer([]Digest{theModel})
		offer.Kept = slices.Collect(maps.Keys(p.kept))
		for _, j := range p.jobs {
			offer.Kept = append(offer.Kept, j.part())
		}
		if !p.dead {
			s.m.Hear(s.now, p.name, offer)
		}
	}
}

// failOver kills the scheduler, and goes on offering load during the election.
func (s *sim) failOver(rate float64) {
	s.m = nil
	s.run(rate, 2500*time.Millisecond)
	s.elect()
}

func (s *sim) kill(provers ...*simProver) {
	for _, p := range provers {
		p.dead, p.jobs = true, nil
	}
}

// run offers requests at random at a mean rate. Tenant i sends in proportion to
// about 1/(i+1), and every half minute has a burst of three seconds at twice the rate.
func (s *sim) run(rate float64, d time.Duration) {
	for end := s.now.Add(d); s.now.Before(end); {
		s.now = s.now.Add(step)
		elapsed := s.now.Sub(epoch)
		mean := rate * step.Seconds() / 1.1
		if elapsed%(30*time.Second) < 3*time.Second {
			mean *= 2
		}
		for x := s.rand.ExpFloat64(); x < mean; x += s.rand.ExpFloat64() {
			s.submit(int(math.Pow(tenants+1, s.rand.Float64())) - 1)
		}
		s.compute()
		if s.m != nil {
			s.drive(elapsed)
		}
	}
}

func (s *sim) submit(tenant int) {
	s.offered[tenant]++
	key := Key{strconv.Itoa(tenant), strconv.FormatUint(s.rand.Uint64(), 36)}
	ticket, _ := s.wallets[s.rand.IntN(2)].Admit(s.now, key.Tenant, theModel)
	if ticket == nil {
		s.refused[tenant]++
		return
	}
	ticket.Spend(s.now)
	if s.open[key] = (Request{key, theModel, s.now}); s.m != nil {
		defer s.timed(time.Now())
		s.m.Accept(s.now, s.open[key])
	}
}

// drive does what package scheduler does.
func (s *sim) drive(elapsed time.Duration) {
	start := time.Now()
	for i := int(elapsed / step % 100); i < len(s.provers); i += 100 {
		if p := s.provers[i]; !p.dead {
			s.m.Hear(s.now, p.name, p.offer([]Digest{theModel}))
		}
	}
	if elapsed%TickEvery == 0 {
		s.m.Tick(s.now)
	}
	if elapsed%(100*time.Millisecond) == 0 && s.m.Warm() {
		s.wallets[elapsed/(100*time.Millisecond)%2].Renew(s.now, s.m.Grant(2))
	}
	s.timed(start)
	for _, command := range s.m.Commands() {
		switch c := command.(type) {
		case Wake:
			if p := s.byName[c.Prover]; !p.dead {
				s.obey(p)
			}
		case Open:
			if !c.Batch.Trial() {
				s.recorded[c.Batch.ID] = c.Batch
			}
		case Drop:
			delete(s.recorded, c.Batch.ID)
		case Referee:
			s.m.Refereed(s.now, c.Batch, c.Chunk, pretend(s.shape, &Attempt{Kind: Run}, 0))
		case Check:
			s.m.Checked(s.now, c, map[bool]string{true: "corrupt"}[s.forged[&c.Answer.Data[0]]])
		case Finish:
			s.finish(c)
		case Expire:
			s.failed += len(c.Keys)
			s.decide(c.Keys)
		case Measured:
			s.times = c.Times
		case Tried:
			if s.times, s.tried = c.Times, true; c.Failure != "" {
				s.Fatal("the trial failed:", c.Failure)
			}
		case Incident:
			if s.incidents[c.What] == nil {
				s.incidents[c.What] = map[string]int{}
			}
			s.incidents[c.What][c.Prover]++
		}
	}
}

func (s *sim) finish(c Finish) {
	for _, chunk := range c.Pass.Chunks {
		if chunk.Links[64] != (Digest{}) {
			s.Fatal("a batch with false outputs reached its root")
		}
	}
	for _, key := range c.Batch.Members {
		if r, ok := s.open[key]; ok {
			s.latencies = append(s.latencies, s.now.Sub(r.Accepted).Seconds())
		}
	}
	s.classes[c.Batch.Rows]++
	s.padding += c.Batch.Rows - c.Batch.Requests
	delete(s.recorded, c.Batch.ID)
	s.decide(c.Batch.Members)
}

func (s *sim) decide(keys []Key) {
	for _, key := range keys {
		delete(s.open, key)
	}
	s.m.Decide(s.now, keys...)
}

// drain waits for every open request's outcome.
func (s *sim) drain() {
	for end := s.now.Add(failMark*deadline + time.Second); len(s.open) > 0; s.run(0, time.Second) {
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
	slices.Sort(t.latencies)
	return t.latencies[int(q*float64(len(t.latencies)-1))]
}

func (t *tally) cost() float64 { return t.coreSeconds / float64(len(t.latencies)) }

func (s *sim) String() string {
	counts := map[Event]int{}
	for what, who := range s.incidents {
		for _, n := range who {
			counts[what] += n
		}
	}
	return fmt.Sprintf("%d results in %v, %.0f refused, %d failed; p50 %.1f s, p99 %.1f s, worst %.1f s; %.4f core-s each; classes %v, %d rows of padding; %.0f%% of slices beside a neighbour; %v",
		len(s.latencies), s.now.Sub(s.since), sum(s.refused), s.failed, s.quantile(0.5), s.quantile(0.99), s.quantile(1), s.cost(), s.classes, s.padding, 100*s.besides/s.slices, counts)
}

// keptPromises drains the cluster, and checks that nothing was refused, failed or late.
func (s *sim) keptPromises() {
	s.Helper()
	s.drain()
	s.Log(s)
	if sum(s.refused) > 0 || s.failed > 0 || s.quantile(0.99) >= s.limit.Seconds() {
		s.Error("work was refused, failed or late")
	}
}
