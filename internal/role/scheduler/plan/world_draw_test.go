package plan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// A world is a cluster, its models and its tenants, all drawn from a seed.
type world struct {
	*sim
	// spares are provers that may join later, and catalog the models to publish.
	spares  []*simProver
	catalog []*simModel
	// uses is each tenant's model.
	uses []*simModel
	// habits are the tenants'. If nightly, there is always bulk work, in the jobs of bulk.
	habits  [tenants]habit
	nightly bool
	bulk    []*simJob
	// rough says that provers are lost or slowed, and schedulers killed.
	rough bool

	// waiting has each model's requests that may be in no batch yet, oldest first.
	waiting map[*simModel][]*simRequest
	// commits are when the stores were seen at work in the last ten seconds.
	commits []time.Time
	// neglected describes the first request that waited beside an idle prover.
	neglected string
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// between draws evenly on a logarithmic scale.
func between(r *rand.Rand, lo, hi float64) float64 { return lo * math.Pow(hi/lo, r.Float64()) }

// drawHost returns the provers of one machine. Several may each use all its cores, and may not say so.
func drawHost(r *rand.Rand, id int) (provers []*simProver) {
	host := &simHost{name: fmt.Sprint("host-", id), cores: pick(r, 1.0, 1, 2, 4, 4, 8, 16), speed: between(r, 0.6, 1.5), hidden: r.IntN(2) == 0}
	memory := pick[int64](r, 2, 5, 5, 10) << 30
	for i := range pick(r, 1, 1, 1, 1, 2, 4) {
		provers = append(provers, &simProver{name: fmt.Sprint("prover-", id, "-", i), cores: host.cores, memory: memory, host: host})
	}
	return provers
}

func drawWorld(tb testing.TB, seed uint64) *world {
	r := rand.New(rand.NewPCG(seed, 1))
	config := Config{Deadline: pick(r, 40*time.Second, deadline), Target: pick[time.Duration](r, 2, 5, 5, 20) * time.Second}
	w := &world{rough: r.IntN(2) == 0, waiting: map[*simModel][]*simRequest{}}
	var provers []*simProver
	hosts, spares := int(between(r, 1, 12)), r.IntN(5)
	for id := range hosts + spares {
		if id < hosts {
			provers = append(provers, drawHost(r, id)...)
		} else {
			w.spares = append(w.spares, drawHost(r, id)...)
		}
	}
	all := with(faults{stall: pick(r, 0, 0.005)}, slices.Concat(provers, w.spares))
	w.sim = newCluster(tb, seed, config, provers)
	w.commitTime = time.Duration(between(r, 0.03, 0.3) * float64(time.Second))

	// The dearest model's smallest batch would take the slowest prover, alone, up to half of the deadline.
	slowest := math.Inf(1)
	for _, p := range all {
		slowest = min(slowest, w.speed(p, all))
	}
	fixed := slowest * config.Deadline.Seconds() / between(r, 2, 20)
	row := min(fixed/8, w.capacity()/between(r, 2, 10))
	for i := range int(between(r, 1, 51)) {
		scale := between(r, 0.01, 1)
		m := inCuts(byte(i), fixed*math.Sqrt(scale), row*scale, pick(r, []int{2}, []int{2, 8}, []int{2, 8, 32}, []int{8})...)
		m.bias, m.surcharge, m.Resident = between(r, 0.5, 1), pick(r, 0, 0, 0.5), int64(between(r, 1<<20, 200<<20))
		w.catalog = append(w.catalog, m)
	}
	for range 1 + r.IntN(tenants) {
		w.uses = append(w.uses, pick(r, w.catalog...))
	}
	return w
}

// speed is the core-seconds that a prover does in a second when all the given provers are busy.
func (w *world) speed(p *simProver, provers []*simProver) float64 {
	sharing := 0.0
	for _, other := range provers {
		if other.host == p.host && !other.dead {
			sharing++
		}
	}
	return p.host.speed * p.cores / sharing / w.bias
}

func (w *world) live() []*simProver {
	return slices.DeleteFunc(slices.Clone(w.provers), func(p *simProver) bool { return p.dead })
}

// capacity is the core-seconds that the live provers do in a second.
func (w *world) capacity() (total float64) {
	for _, p := range w.live() {
		total += w.speed(p, w.provers)
	}
	return total
}

// price is the seconds of the whole cluster's time that each request for a model takes, and each batch,
// as the simulator knows them. It goes by the classes that fit every prover, and that the slowest could
// do any task of in a sixth of the deadline. It is infinite if there are none.
func (w *world) price(m *simModel) (request, batch float64) {
	slowest, memory := math.Inf(1), int64(math.MaxInt64)
	for _, p := range w.live() {
		slowest, memory = min(slowest, w.speed(p, w.provers)), min(memory, p.memory)
	}
	request, batch = math.Inf(1), math.Inf(1)
	for _, c := range m.Classes {
		var work, longest float64
		for _, stage := range c.Stages {
			total, one := m.trueCost(stage.Total), m.trueCost(stage.Longest)
			if stage.Kind == shape.Stack {
				total = simStacks.For(c.Units).Stack.CoreSeconds
				one = total
			}
			work, longest = work+total, max(longest, one)
		}
		seconds, limit := max(work/w.capacity(), w.commitTime.Seconds()), w.config.Deadline.Seconds()/6
		if c.Memory <= memory && max(longest/slowest, seconds) <= limit {
			// A scheduler holds only so many open requests, however cheap they are.
			request, batch = min(request, max(seconds/float64(c.Rows), 1.0/2000)), min(batch, seconds)
		}
	}
	return request, batch
}

// A traffic is each tenant's requests a second.
type traffic []float64

// within draws traffic that takes so much of the capacity, and in which no tenant takes more than
// most. A model in use takes a batch every half deadline, besides its requests. Tenants send
// nothing if their models would not fit in every prover's memory, or in half of the load.
func (w *world) within(load, most float64) traffic {
	room, fixed := int64(math.MaxInt64), 0.0
	for _, p := range w.live() {
		room = min(room, p.offer().VersionMemory)
	}
	rates, weights, total := make(traffic, len(w.uses)), make([]float64, len(w.uses)), 0.0
	inUse := map[*simModel]bool{}
	var batches []float64
	for tenant, m := range w.uses {
		_, batch := w.price(m)
		batch /= w.config.Deadline.Seconds() / 2
		batches = append(batches, batch)
		if !m.published || batch > most/2 || !inUse[m] && (fixed+batch > load/2 || m.Resident > room) {
			continue
		}
		if !inUse[m] {
			inUse[m], fixed, room = true, fixed+batch, room-m.Resident
		}
		weights[tenant] = between(w.rand, 1, 30)
		total += weights[tenant]
	}
	for tenant, weight := range weights {
		if request, _ := w.price(w.uses[tenant]); weight > 0 {
			rates[tenant] = min((load-fixed)*weight/total, most-batches[tenant]) / request
		}
	}
	return rates
}

// reckless draws traffic for any of the models, whether or not they fit.
func (w *world) reckless() traffic {
	rates, load := make(traffic, len(w.uses)), between(w.rand, 0.05, 5)
	for tenant, m := range w.uses {
		if request, _ := w.price(m); m.published {
			rates[tenant] = max(0.05, load/float64(len(w.uses))*between(w.rand, 0.2, 3)/request)
		}
	}
	return rates
}

func (w *world) describe() string {
	var speeds []string
	for _, p := range w.provers {
		speeds = append(speeds, fmt.Sprintf("%s:%.2g", p.name[len("prover-"):], w.speed(p, w.provers)))
	}
	return fmt.Sprintf("%+v, rough %v, %d models, %d tenants, provers %v", w.config, w.rough, len(w.catalog), len(w.uses), speeds)
}
