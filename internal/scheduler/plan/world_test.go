package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// This file simulates provers. They do no proving: a tensor's commitment is a
// number that is 0 if the tensor is true, and a task is an amount of core-seconds.

var epoch = time.Unix(1_700_000_000, 0)

// costs are a model's core-seconds.
type costs struct{ slice, sliceRow, endsRow, join, runRow float64 }

// large has a fixed cost of 27 core-seconds, and 0.0148 a row, in 64 slices.
var large = costs{slice: 0.15, sliceRow: 0.0002, endsRow: 0.001, join: 1, runRow: 0.001}

// chain is the shape of a model in which slice i reads tensor i and writes i+1.
func chain(n, arity int, c costs, classes ...int) Shape {
	s := Shape{RowBytes: 1000, Nodes: []Node{{Kind: Ends, Links: []int{0, n}}}}
	level := []int{0}
	for i := range n {
		level = append(level, len(s.Nodes))
		s.Nodes = append(s.Nodes, Node{Kind: Slice, Reads: []int{i}, Links: []int{i, i + 1}})
	}
	for len(level) > 1 {
		var next []int
		for children := range slices.Chunk(level, arity) {
			join := Node{Kind: Join, Children: children}
			for _, child := range children {
				for _, tensor := range s.Nodes[child].Links {
					if i := slices.Index(join.Links, tensor); i >= 0 {
						join.Links = slices.Delete(join.Links, i, i+1)
					} else {
						join.Links = append(join.Links, tensor)
					}
				}
			}
			next, s.Nodes = append(next, len(s.Nodes)), append(s.Nodes, join)
		}
		level = next
	}
	s.Nodes = append(s.Nodes, Node{Kind: Root, Children: level})
	for _, rows := range classes {
		r := float64(rows)
		class := Class{Rows: rows, Run: Cost{c.runRow * r, int64(rows) * 70_000}}
		for _, node := range s.Nodes {
			seconds := [kinds]float64{Slice: c.slice + c.sliceRow*r, Ends: c.slice + c.endsRow*r, Join: c.join, Root: c.join}
			class.Nodes = append(class.Nodes, Cost{seconds[node.Kind], 100<<20 + int64(rows)*150_000})
		}
		s.Classes = append(s.Classes, class)
	}
	return s
}

func taint(x uint64) Digest { return Digest{byte(x), byte(x >> 8), byte(x >> 16), byte(x >> 24)} }

// pretend answers an attempt. A lie other than 0 taints the activations: a run's
// from some tensor on, and all of a slice's.
func pretend(s Shape, a *Attempt, lie uint64) *Answer {
	answer := &Answer{Links: map[int]Digest{}}
	last := s.Nodes[0].Links[1]
	if a.Kind == Run {
		for tensor := range last + 1 {
			answer.Links[tensor] = Digest{}
			if tensor >= int(lie%uint64(last+1)) {
				answer.Links[tensor] = taint(lie)
			}
		}
		return answer
	}
	given := func(tensor int) (d Digest) {
		for _, chunk := range a.Pass.Chunks {
			if x := chunk.Links[tensor]; x != (Digest{}) {
				d = x
			}
		}
		return d
	}
	node := s.Nodes[a.Index]
	for _, tensor := range node.Links {
		switch {
		case a.Kind == Slice && lie != 0:
			answer.Links[tensor] = taint(lie)
		case a.Kind == Slice:
			answer.Links[tensor] = given(node.Reads[0])
		case a.Kind == Ends && tensor == 0:
			answer.Links[tensor] = Digest{}
		case a.Kind == Ends:
			answer.Links[tensor] = given(last)
		}
	}
	// A proof's bytes are its links, so that a join can read its children's.
	for _, child := range a.Children {
		for entry := range slices.Chunk(child, 5) {
			if slices.Contains(node.Links, int(entry[0])) {
				answer.Links[int(entry[0])] = Digest{entry[1], entry[2], entry[3], entry[4]}
			}
		}
	}
	for _, tensor := range node.Links {
		d := answer.Links[tensor]
		answer.Data = append(append(answer.Data, byte(tensor)), d[:4]...)
	}
	return answer
}

type faults struct{ stall, corrupt, lie float64 }

type simProver struct {
	name   string
	cores  float64
	host   *simHost
	faults faults
	dead   bool
	jobs   []*job // the attempts that it was last ordered, and any orphans
	kept   map[Part]bool
	// A hostile prover may forge its offers, and choose when each answer is due.
	forge func(*Offer)
	delay func(*Attempt) time.Time
	askew float64 // its chance of spoiling what a leaf writes
}

type simHost struct {
	name  string
	cores float64
	asked float64
}

type job struct {
	*Attempt
	machine *Machine // that ordered it
	left    float64  // core-seconds
	due     time.Time
	sent    bool
}

func (a *Attempt) part() Part { return Part{a.Batch.ID, a.Kind == Run, a.Index} }

func (p *simProver) offer(loads []Digest) (o Offer) {
	if p.forge != nil {
		defer p.forge(&o)
	}
	return Offer{
		Slots: min(max(int(p.cores)/4, 2), int(p.cores), 8), Memory: max(5<<30, int64(p.cores)*3<<29), VersionMemory: 2 << 30, Loaded: loads,
		Host: p.host.name, HostMemory: int64(p.host.cores) * 2 << 30, Share: p.cores / p.host.cores,
	}
}

// fleet returns n provers of so many cores, each on a machine of its own.
func fleet(n int, cores float64) (provers []*simProver) {
	for i := range n {
		name := fmt.Sprintf("prover-%04d", i)
		provers = append(provers, &simProver{name: name, cores: cores, host: &simHost{name: name, cores: cores}})
	}
	return provers
}

// crowd returns n provers that each use all the cores of the same machine.
func crowd(n int, cores float64) []*simProver {
	provers := fleet(n, cores)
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

// obey brings a prover's jobs into line with its orders.
func (s *sim) obey(p *simProver) {
	orders := s.m.Orders(p.name).Attempts
	p.jobs = slices.DeleteFunc(p.jobs, func(j *job) bool { return j.machine == s.m && !slices.Contains(orders, j.Attempt) })
	for _, a := range orders {
		if slices.ContainsFunc(p.jobs, func(j *job) bool { return j.Attempt == a }) {
			continue
		}
		j := &job{Attempt: a, machine: s.m, left: s.trueCost(a) * (0.85 + 0.3*s.rand.Float64())}
		orphan := slices.IndexFunc(p.jobs, func(j *job) bool { return j.machine != s.m && j.part() == a.part() })
		if a.Resume && orphan >= 0 {
			j.left = p.jobs[orphan].left
			p.jobs = slices.Delete(p.jobs, orphan, orphan+1)
		} else if a.Resume && p.kept[a.part()] {
			j.left = 1e-9
		}
		p.jobs = append(p.jobs, j)
	}
}

func (s *sim) trueCost(a *Attempt) float64 {
	cost := a.task.cost.CoreSeconds
	if a.Kind != Run {
		cost += s.surcharge * s.shape.Classes[0].Nodes[a.Index].CoreSeconds
	}
	return cost * s.bias
}

// compute lets the provers work for one step, and delivers what they finish.
func (s *sim) compute() {
	working := func(p *simProver) (n float64) {
		for _, j := range p.jobs {
			if j.left > 0 {
				n++
			}
		}
		return n
	}
	// No task can keep more than 12 cores busy.
	asks := func(p *simProver) float64 { return min(p.cores, 12*working(p)) }
	var busy []*simProver
	for _, p := range s.provers {
		if len(p.jobs) > 0 {
			busy, p.host.asked = append(busy, p), 0
		}
	}
	for _, p := range busy {
		p.host.asked += asks(p)
	}
	for _, p := range busy {
		each := asks(p) / max(1, working(p)) / max(1, p.host.asked/p.host.cores) * step.Seconds()
		for _, j := range slices.Clone(p.jobs) {
			if j.left > 0 {
				s.coreSeconds += min(each, j.left)
				if j.left -= each; j.left <= 0 {
					s.noteNeighbours(p, j.Attempt)
					p.kept[j.part()], j.due = true, s.now.Add(40*time.Millisecond)
					if s.rand.Float64() < p.faults.stall {
						j.due = s.now.Add(120 * time.Second)
					} else if p.delay != nil {
						j.due = p.delay(j.Attempt)
					}
				}
			} else if j.machine != s.m {
				p.jobs = remove(p.jobs, j)
			} else if !j.sent && !s.now.Before(j.due) {
				j.sent = true
				s.deliver(p, j.Attempt, s.rand)
			}
		}
	}
}

func (s *sim) noteNeighbours(p *simProver, a *Attempt) {
	if a.Kind == Slice && !p.kept[a.part()] {
		s.slices++
		for _, i := range []int{a.Index - 1, a.Index + 1} {
			if s.shape.Nodes[i].Kind == Slice && p.kept[Part{a.Batch.ID, false, i}] {
				s.besides++
			}
		}
	}
}

func (s *sim) deliver(p *simProver, a *Attempt, r *rand.Rand) {
	defer s.timed(time.Now())
	answer := func(answer *Answer) {
		answer.Unchecked = s.m.Trusts(a)
		s.m.Answered(s.now, a, answer)
	}
	for i, child := range a.Children {
		if len(child) == 0 && len(s.shape.Nodes[s.shape.Nodes[a.Index].Children[i]].Links) > 0 {
			s.Fatal("a join was given a proof that had been dropped")
		}
	}
	switch {
	case s.m.Deliver(s.now, p.name, a.ID) == nil:
	case p.askew > 0 && r.Float64() < p.askew:
		answer(askew(s.shape, a))
	case r.Float64() < p.faults.corrupt:
		if !s.m.Trusts(a) {
			s.m.Rejected(s.now, a, "corrupt")
			break
		}
		forged := pretend(s.shape, a, 0)
		s.forged[&forged.Data[0]] = true
		answer(forged)
	case slices.ContainsFunc(a.Children, func(child []byte) bool { return len(child) > 0 && s.forged[&child[0]] }):
		s.m.Failed(s.now, a, "a child does not verify")
	case r.Float64() < p.faults.lie:
		answer(pretend(s.shape, a, 1+r.Uint64N(1<<31)))
	default:
		answer(pretend(s.shape, a, 0))
	}
}
