package scheduler

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/node/telemetry"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
)

// A node can't say which batch it spent its processor time on: tasks share a prover, and collecting garbage, copying stalled tasks
// and serving calls belong to no task. So every node reports its time, which goes into one pool. Each batch that is sealed
// takes from the pool its share of the work that has been done and not yet billed. The bills then add up to the processes' own time.
// Gateways leave out their refusals, and sealers their imports, since the wrong tenant would pay for those.

const (
	// While nothing is being worked for, the pool fades over idleFades. So the first request of the morning does not pay for the night.
	idleFades = time.Minute
	// A result is served after its batch has been billed, and the next tenant must not pay for that. So each result pays servingSeconds
	// in advance, and the pool owes that until the gateways report it. Any serving beyond that is nobody's.
	servingSeconds = 100e-6
	// A prover may report at once what its cores could have spent in reportSpan.
	reportSpan = 10 * time.Second
)

// A bill is the processor time that one term has heard of, and has charged to no batch yet. It is safe for concurrent use.
type bill struct {
	mu      sync.Mutex
	seconds float64
	// prepaid is what recent results have paid for serving that the gateways have yet to report.
	prepaid float64
	// settled says that a tenant's batch has been charged since the last trial, or the term's start. Until then idle time is spent on warming up.
	settled bool
	// totals is what each trusted node last said that its process has used.
	totals  map[string]float64
	provers map[string]allowance
}

// An allowance is the core-seconds that a prover could yet have spent, as of one time.
type allowance struct {
	seconds float64
	at      time.Time
}

func newBill() *bill { return &bill{totals: map[string]float64{}, provers: map[string]allowance{}} }

// hearTotal takes the core-seconds that a trusted node's process has used. What it used before the term began is not billed.
// Its calls may overtake each other, so only a total that has fallen by half means that it has restarted.
func (b *bill) hearTotal(node string, total float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.seconds += b.growth(node, total)
}

// hearServing is hearTotal for the time that a gateway has spent on serving.
func (b *bill) hearServing(node string, total float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	covered := min(b.growth(node+" serving", total), b.prepaid)
	b.seconds, b.prepaid = b.seconds+covered, b.prepaid-covered
}

func (b *bill) growth(counter string, total float64) (seconds float64) {
	last, known := b.totals[counter]
	if known && total >= last {
		seconds = total - last
	}
	if total >= last || total < last/2 {
		b.totals[counter] = total
	}
	return seconds
}

// hearProver takes what a prover says that it has spent since it last said so. It is believed only as far as so many cores could have.
func (b *bill) hearProver(now time.Time, name string, spent time.Duration, cores int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	a := b.provers[name]
	a.seconds = min(a.seconds+float64(cores)*now.Sub(a.at).Seconds(), float64(cores)*reportSpan.Seconds())
	believed := min(max(0, spent.Seconds()), a.seconds)
	b.seconds, b.provers[name] = b.seconds+believed, allowance{a.seconds - believed, now}
}

// charge takes some fractions of the pool, which add up to at most 1, for batches with so many results to serve.
func (b *bill) charge(shares []float64, results []int) (costs []time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	pool := b.seconds
	for i, share := range shares {
		cost := max(0, share*pool+servingSeconds*float64(results[i]))
		costs, b.seconds = append(costs, time.Duration(cost*float64(time.Second))), b.seconds-cost
		b.prepaid += servingSeconds * float64(results[i])
	}
	b.settled = !slices.Contains(results, 0)
	return costs
}

// passSecond is called once a second.
func (b *bill) passSecond(now time.Time, idle bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	fading := math.Exp(-1 / idleFades.Seconds())
	if b.prepaid *= fading; idle && !b.settled {
		b.seconds = 0
	} else if idle {
		b.seconds *= fading
	}
	maps.DeleteFunc(b.provers, func(_ string, a allowance) bool { return now.Sub(a.at) > reportSpan })
}

func (t *term) billOwnTime() { t.bill.hearTotal(t.Node.Name, telemetry.CoreSeconds()) }

// spentCall is builtin.SpentCall for a scheduler.
var spentCall = rpc.Method[builtin.None, float64]{Path: "/scheduler/spent", Callers: []cluster.Role{cluster.Scheduler}}

// billOthers asks the built-in stores and the standby schedulers for their time until the term ends. The other roles report theirs unasked.
func (t *term) billOthers() {
	ask := func(call rpc.Method[builtin.None, float64], peer cluster.Peer) {
		ctx, cancel := context.WithTimeout(t.ctx, time.Second)
		defer cancel()
		if total, err := call.Call(ctx, t.Credentials, peer, &builtin.None{}); err == nil {
			t.bill.hearTotal(peer.Name, *total)
		}
	}
	for ok := true; ok; ok = process.Sleep(t.ctx, time.Second) {
		for _, peer := range t.Credentials.Stores() {
			go ask(builtin.SpentCall, peer)
		}
		for _, peer := range t.Credentials.Schedulers() {
			if peer.Name != t.Node.Name {
				go ask(spentCall, peer)
			}
		}
	}
}
