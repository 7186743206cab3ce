package plan

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/dispute"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// This file simulates provers.

// maxTaskCores is the most cores that one task can keep busy.
const maxTaskCores = 12

// sendTime is how long an answer takes to reach the scheduler.
const sendTime = 40 * time.Millisecond

type faults struct {
	stall, corrupt, lie float64
	hold                time.Duration // of a stall, or 0 for two minutes
	// reports says that the prover reports its stalls, as a real one does unless it is frozen or lies.
	reports bool
}

type simProver struct {
	name, zone string
	cores      float64
	memory     int64 // for tasks; it has two fifths as much for versions
	host       *simHost
	faults     faults
	// taskCores, unless it is 0, replaces maxTaskCores. The prover then offers as many slots as a real one.
	taskCores float64
	// distance is its round trip to the scheduler, of which each task takes two. spent is its core-seconds, on in-line work and on the rest.
	distance time.Duration
	spent    struct{ inLine, other float64 }

	dead    bool
	session uint64
	loaded  []shape.Digest
	jobs    []*job // the attempts that it was last ordered, and any orphans
	kept    map[duty.TaskID]bool
	hashed  map[simKey]bool
	touched int64     // the most memory that any of its tasks has used
	worked  time.Time // when it last had a job

	// A hostile prover may forge its offers and answers, and choose when each answer is due.
	forge   func(*fleet.Offer)
	boasted []duty.TaskID
	delay   func(*workload.Attempt) time.Time
	fails   func(*workload.Attempt) bool
	spoil   func(*workload.Attempt) *dispute.Answer
}

type simHost struct {
	name  string
	cores float64
	// speed is that of one core. hidden says that its provers each seem to have a host of their own.
	speed  float64
	hidden bool
	asked  float64
	// paging is the core-seconds that it takes to touch a GiB for the first time.
	paging float64
}

// touch returns what an attempt takes beyond its load, because its prover has not used so much memory before.
func (p *simProver) touch(a *command.Attempt) float64 {
	fresh := max(0, a.Memory-p.touched)
	p.touched += fresh
	return p.host.paging * float64(fresh) / (1 << 30)
}

// newUnits counts those of a stack whose wirings the prover has not hashed before.
func (p *simProver) newUnits(a *command.Attempt) (units float64) {
	for _, m := range a.Members {
		if key := (simKey{model: m.Batch.Model, slices: m.Batch.Slices, node: -m.Batch.Rows}); !p.hashed[key] {
			units, p.hashed[key] = units+float64(m.Units), true
		}
	}
	return units
}

// witnessSaves returns what a slice is spared if its prover ran the whole batch, or the slice's leg.
func (p *simProver) witnessSaves(m *simModel, a *command.Attempt) float64 {
	if a.Kind == shape.Slice && p.kept[duty.TaskID{Batch: a.Batch.ID, Run: true, Index: len(a.Batch.Chunks) + a.Index}] {
		leg, _ := m.class(a.Batch).Leg(a.Index)
		return m.trueCost(shape.Load{Rows: min(leg.Rows, m.load(a).Rows/2)})
	}
	if a.Kind != shape.Slice || !a.Batch.Whole || !p.kept[duty.TaskID{Batch: a.Batch.ID, Run: true}] {
		return 0
	}
	return m.trueCost(shape.Load{Rows: min(m.class(a.Batch).Run.CoreSeconds/float64(a.Batch.Slices), m.load(a).Rows/2)})
}

type job struct {
	*command.Attempt
	// state is what the planner knows of the attempt, which a hostile prover may use against it.
	state   *workload.Attempt
	planner *Planner // that ordered it
	left    float64  // core-seconds
	due     time.Time
	// reportAt is when its stall is reported, or zero.
	reportAt time.Time
	sent     bool
	cores    float64 // that it has in this step
}

func idOf(a *command.Attempt) duty.TaskID {
	return duty.TaskID{Batch: a.Batch.ID, Run: a.Kind == shape.Run, Index: a.Index}
}

func (p *simProver) offer() fleet.Offer {
	o := fleet.Offer{
		Session: p.session, Cores: int(p.cores), Slots: min(max(int(p.cores)/4, 2), int(p.cores), 8), Loaded: p.loaded,
		Memory: p.memory, VersionMemory: p.memory / 5 * 2,
		Zone: p.zone, Host: p.host.name, HostMemory: max(4*p.memory, int64(p.host.cores)<<31), Share: p.cores / p.host.cores,
	}
	if p.taskCores > 0 {
		o.Slots = duty.SlotsFor(int(p.cores))
	}
	if p.host.hidden {
		o.Host, o.Share = p.name, 1
	}
	if p.forge != nil {
		p.forge(&o)
	}
	return o
}

// separate returns n provers of so many cores, each on a machine of its own.
func separate(n int, cores float64) (provers []*simProver) {
	for i := range n {
		name := fmt.Sprintf("prover-%v-%04d", cores, i)
		host := &simHost{name: name, cores: cores, speed: 1}
		provers = append(provers, &simProver{name: name, cores: cores, memory: int64(max(4, cores)) * 5 << 28, host: host})
	}
	return provers
}

// crowd returns n provers that each use all the cores of the same machine.
func crowd(n int, cores float64) []*simProver {
	provers := separate(n, cores)
	for _, p := range provers {
		p.host = provers[0].host
	}
	return provers
}

func with(f faults, provers []*simProver) []*simProver {
	for _, p := range provers {
		p.faults = f
	}
	return provers
}

// heartbeat loads what the prover has been told to since its last, and then polls.
func (s *sim) heartbeat(p *simProver, kept ...duty.TaskID) {
	if len(kept) == 0 && s.planner.Warm() {
		load := s.planner.Orders(p.name).Load
		if len(p.loaded) == 0 {
			p.worked = s.now // it can take no work until it has loaded something
		}
		p.loaded = load
	}
	s.planner.Hear(s.now, p.name, p.offer(), append(kept, p.boasted...)...)
	s.planner.SetDistance(p.name, p.distance)
}

// obey brings a prover's jobs into line with its orders.
func (s *sim) obey(p *simProver) {
	orders := s.planner.Orders(p.name).Attempts
	p.jobs = slices.DeleteFunc(p.jobs, func(j *job) bool { return j.planner == s.planner && !slices.Contains(orders, j.Attempt) })
	for _, a := range orders {
		if slices.ContainsFunc(p.jobs, func(j *job) bool { return j.Attempt == a }) {
			continue
		}
		m := s.model(a.Batch.Model)
		j := &job{
			Attempt: a, state: s.planner.work.Attempts[a.ID], planner: s.planner,
			left: s.bias * (m.cost(a) - p.witnessSaves(m, a) + m.hashKey(p, a) + s.wiring*p.newUnits(a) + p.touch(a)) * (0.85 + 0.3*s.rand.Float64()),
		}
		orphan := slices.IndexFunc(p.jobs, func(j *job) bool { return j.planner != s.planner && idOf(j.Attempt) == idOf(a) })
		if a.Resume && orphan >= 0 {
			j.left = max(p.jobs[orphan].left, 1e-9)
			p.jobs = slices.Delete(p.jobs, orphan, orphan+1)
		} else if a.Resume && p.kept[idOf(a)] {
			j.left = 1e-9
		}
		p.jobs = append(p.jobs, j)
	}
}

// divide gives each job its cores for one step, and returns their sum. In-line jobs take what they can use, and the others share what is left, with at least a thread each.
func (p *simProver) divide() (sum float64) {
	var lanes [service.Lanes][]*job
	var uses []duty.Use
	for _, j := range p.jobs {
		if j.cores = 0; j.left <= 0 {
			continue
		}
		if lanes[j.Batch.Lane] = append(lanes[j.Batch.Lane], j); j.Batch.Lane == service.Ordinary {
			uses = append(uses, duty.Use{Takes: duty.Takes(j.Memory, j.Narrow), Yields: j.state.Job.Yields})
		}
	}
	var unpaused []*job
	for i, j := range lanes[service.Ordinary] {
		if !duty.Paused(uses, i, duty.Width(p.offer().Slots)) {
			unpaused = append(unpaused, j)
		}
	}
	for _, jobs := range [][]*job{lanes[service.InLine], unpaused} {
		left := max(p.cores-sum, min(p.cores, float64(len(jobs))))
		for _, j := range jobs {
			j.cores = min(cmp.Or(p.taskCores, maxTaskCores), left/float64(len(jobs)))
			sum += j.cores
		}
	}
	for _, j := range p.jobs {
		j.cores /= max(1, sum/p.cores)
	}
	return min(sum, p.cores)
}

// compute lets the provers work for one step, and delivers what they finish.
func (s *sim) compute() {
	var busy []*simProver
	for _, p := range s.provers {
		if len(p.jobs) > 0 {
			busy, p.host.asked, p.worked = append(busy, p), 0, s.now
		}
	}
	for _, p := range busy {
		p.host.asked += p.divide()
	}
	for _, p := range busy {
		for _, j := range slices.Clone(p.jobs) {
			switch each := p.host.speed * j.cores / max(1, p.host.asked/p.host.cores) * step.Seconds(); {
			case j.left > 0:
				s.coreSeconds += min(each, j.left)
				if j.Batch.Lane == service.InLine {
					p.spent.inLine += min(each, j.left)
				} else {
					p.spent.other += min(each, j.left)
				}
				j.left -= each
				if j.left <= 0 {
					s.computed(p, j)
				}
			case j.planner != s.planner:
				p.jobs = slices.DeleteFunc(p.jobs, func(other *job) bool { return other == j })
			case !j.reportAt.IsZero() && !s.now.Before(j.reportAt):
				j.reportAt = time.Time{}
				s.planner.HearStalled(s.now, p.name, []uint64{j.ID})
			case !j.sent && !s.now.Before(j.due):
				j.sent = true
				s.deliver(p, j)
			}
		}
	}
}

func (s *sim) computed(p *simProver, j *job) {
	p.kept[idOf(j.Attempt)], j.due = true, s.now.Add(sendTime+2*p.distance)
	stalls := s.rand.Float64() < p.faults.stall
	if stalls && p.faults.reports && j.MaxGap > 0 {
		j.reportAt = j.due.Add(50 * time.Millisecond)
	}
	switch {
	case stalls && p.faults.hold > 0:
		j.due = s.now.Add(p.faults.hold)
	case stalls:
		j.due = s.now.Add(2 * time.Minute)
	case p.delay != nil:
		j.due = p.delay(j.state)
	}
}

func (s *sim) deliver(p *simProver, j *job) {
	defer s.timed(time.Now())
	a := j.Attempt
	m := s.model(a.Batch.Model)
	joins := a.Kind != shape.Join || s.canJoin(a.Batch, a.Index, a.Children)
	delivered, trusted := s.planner.Deliver(s.now, p.name, a.ID)
	if delivered == nil {
		return
	}
	var answer *dispute.Answer
	if p.spoil != nil {
		answer = p.spoil(j.state)
	}
	switch {
	case answer != nil:
	case p.fails != nil && p.fails(j.state):
		s.planner.Conclude(s.now, a, command.Result{Failure: "it can't be done"})
		return
	case s.rand.Float64() < p.faults.corrupt:
		if !trusted {
			s.planner.Conclude(s.now, a, command.Result{Invalid: "corrupt"})
			return
		}
		answer = m.pretend(a, 0)
		s.forged[&answer.Data[0]] = true
	case !joins:
		s.planner.Conclude(s.now, a, command.Result{Failure: "a child does not verify"})
		return
	case s.rand.Float64() < p.faults.lie:
		answer = m.pretend(a, 1+s.rand.Uint64N(1<<31))
	default:
		answer = m.pretend(a, 0)
	}
	if answer.Unchecked = trusted; a.Kind == shape.Run && a.Batch.Whole {
		answer.Witnesses = a.Batch.Slices
	}
	result := answering(a, answer)
	for i, member := range a.Members {
		result.Held[i] = s.canJoin(member.Batch, len(s.model(member.Batch.Model).class(member.Batch).Nodes)-1, member.Children)
	}
	s.planner.Conclude(s.now, a, result)
}

// canJoin reports whether a node's children verify.
func (s *sim) canJoin(b *command.Batch, node int, children [][]byte) bool {
	nodes := s.model(b.Model).class(b).Cut.Nodes
	for i, child := range children {
		if len(child) == 0 && len(nodes[nodes[node].Children[i]].Links) > 0 {
			s.Fatal("a join was given a proof that had been dropped")
		}
	}
	return !slices.ContainsFunc(children, func(child []byte) bool { return len(child) > 0 && s.forged[&child[0]] })
}
