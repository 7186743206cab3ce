package queue

import (
	"slices"
	"time"
)

// A job's lines are loaded just before they are needed, about one batch ahead for each version, so memory does not grow
// with the lines that wait. Live and standard jobs are loaded by their places in line.
//
// Bulk jobs go by start-time fair queueing (Goyal, Vin and Cheng, 1996): a line's place is the bulk work that its tenant
// has had before it. So tenants get equal time, and a small job passes another tenant's whole night. Only jobs that would
// be late that way go first, by their due times.

// Every load draws on one of these budgets, give or take its last piece. So jobs of one kind can't take all from another.
type purpose int

const (
	forStandard purpose = iota // and live
	forBulk
	forUrgent  // the inputs that urgent bulk jobs may have even if forBulk is spent
	forFailing // lines that are read only to be failed
	forRetry   // reads of jobs whose last read failed
	purposes
)

// A budget is memory for lines, loaded or on their way, and reads that may be in flight.
type budget struct{ bytes, reads int }

// budgets are those of a scheduler with the usual memory.
var budgets = [purposes]budget{
	forStandard: {160 << 20, 128}, forBulk: {160 << 20, 64}, forUrgent: {96 << 20, 16}, forFailing: {64 << 20, 64}, forRetry: {32 << 20, 64},
}

// SetMemory gives the requests so many times the usual memory, and no less than that. A batch's lines stay loaded until the batch is
// stored, so the memory for lines bounds how many provers can be kept at work.
func (t *Table) SetMemory(times float64) { t.moreMemory = max(0, times-1) }

// budgets are this scheduler's. Lines that fail, and reads that are tried again, need no more on a large cluster.
func (t *Table) budgets() [purposes]budget {
	all := budgets
	for _, p := range []purpose{forStandard, forBulk} {
		all[p].bytes += int(t.moreMemory * float64(all[p].bytes))
	}
	all[forBulk].bytes += t.lent
	return all
}

// bytesPerCore keeps one of the provers' cores at work: it proves about 125 small lines a second, and each stays loaded for 10 s.
const bytesPerCore = 1250 * MinRequestBytes

// LendToBulk gives bulk lines more than their budget, if the provers have so many cores that they need it. It lends what the lone
// requests leave of two thirds of their memory. The last third is for the lone requests that come while those lines are being proved.
func (t *Table) LendToBulk(cores int) {
	t.lent = 0
	unused := int(t.MaxLoneBytes() * 2 / 3)
	for _, q := range t.queues {
		unused -= q.LoneBytes()
	}
	t.lent = max(0, min(unused, cores*bytesPerCore-t.budgets()[forBulk].bytes))
}

// MaxLoneBytes bounds the open lone requests, however fast the provers are. They must fit in the scheduler's memory, and in the
// 1 GiB that the stores have for them. Jobs' lines wait in blobs.
func (t *Table) MaxLoneBytes() float64 { return min(1+t.moreMemory, 2) * (480 << 20) }

func (b budget) left() bool { return b.bytes > 0 && b.reads > 0 }

const (
	// maxReads bounds the small jobs that are loaded into one tier at once, and one tenant's reads in each budget.
	maxReads = 16
	// A job draws on forUrgent only while it and the urgent jobs before it hold less than urgentBytes.
	urgentBytes = 32 << 20
	// SlowRead is how long other jobs wait for a read.
	SlowRead = 5 * time.Second
	// A job is unreadable once its reads have failed for unreadableAfter. Unless it is bulk, it must be late too.
	unreadableAfter = 10 * time.Second
	// MinRequestBytes is the memory of a small request: its header, and its share of the proofs that wait to be joined.
	MinRequestBytes = 2 << 10
)

// A Feed asks for about so many of a job's lines.
type Feed struct {
	Job   Key
	Lines int
}

// SetUrgent says which bulk jobs would be late if they waited for their tenants' turns. Their loaded lines move ahead too.
func (t *Table) SetUrgent(urgent func(*OpenJob) bool) {
	moved := map[*Waiting]bool{}
	for _, j := range t.jobs.list {
		was := j.urgent
		if j.urgent = j.Tier == Bulk && urgent(j); was || !j.urgent {
			continue
		}
		place := t.jobs.next(j)
		for _, r := range j.lines {
			if r.Due = place; r.group == nil {
				moved[r.waiting()] = true
			} else if r.group.Due.After(place) {
				r.group.Due = place
			}
		}
	}
	for w := range moved {
		w.sort()
	}
}

// next is the place of the next line of a job to be loaded.
func (s *jobs) next(j *OpenJob) time.Time {
	switch {
	case j.Tier != Bulk:
		return j.Place
	case j.urgent:
		return j.Due.AddDate(100, 0, 0)
	}
	return never.Add(seconds(s.served[j.Key.Tenant]))
}

// load gives a line its place. The time that a bulk line has waited so far says nothing of the cluster's health, so its age starts now.
func (s *jobs) load(now time.Time, r *request) {
	j := r.job
	r.tier, r.Due, r.Expires, j.lines = j.Tier, s.next(j), min(r.Expires, j.Expires), append(j.lines, r)
	if j.loaded++; j.Tier == Bulk {
		r.Accepted = now
		s.served[j.Key.Tenant] += r.price
	}
}

func (j *OpenJob) lineBytes() int { return max(j.queue.bytes, j.InputBytes, MinRequestBytes) }

func (l Tier) purpose() purpose {
	if l == Bulk {
		return forBulk
	}
	return forStandard
}

// A read is some of a job's lines that are being loaded.
type read struct {
	lines   int
	purpose purpose
	began   time.Time
}

// A supply is what is left of the budgets, and what is on its way.
type supply struct {
	left   [purposes]budget
	urgent int // the bytes of urgent jobs' lines
	// loading counts the lines that should soon join each tier. starved says that a job has gone without for lack of memory.
	loading map[*Waiting]int
	starved bool
	// reads counts each tenant's. The slow tenants have a read that hangs, and their next may too, so they go last.
	reads map[string][purposes]int
	slow  map[string]bool
}

// countLoaded charges a job's loaded lines. It must be given the jobs by due time.
func (s *supply) countLoaded(j *OpenJob) {
	failing := 0
	if j.failing {
		failing = j.loaded - j.started() // those go on, for as long as the provers take
	}
	s.left[forFailing].bytes -= failing * j.lineBytes()
	lines := j.loaded - failing
	if s.left[j.Tier.purpose()].bytes -= lines * j.lineBytes(); j.urgent {
		// One job's lines, which forBulk may have paid for, must not take all of it.
		s.left[forUrgent].bytes -= min(lines*max(j.InputBytes, MinRequestBytes), urgentBytes)
		s.urgent += lines * j.lineBytes()
		j.ahead = s.urgent
	}
}

// countRead charges a job's read. Its version should have so many rows ahead.
func (s *supply) countRead(now time.Time, j *OpenJob, rows int) {
	p, reads := j.read.purpose, s.reads[j.Key.Tenant]
	reads[p]++
	s.left[p], s.reads[j.Key.Tenant] = budget{s.left[p].bytes - j.read.lines*j.lineBytes(), s.left[p].reads - 1}, reads
	switch {
	case p >= forFailing:
	case now.Sub(j.read.began) < SlowRead:
		s.loading[&j.queue.tiers[j.Tier]] += max(j.Unloaded, rows/maxReads)
	default:
		s.slow[j.Key.Tenant] = true
	}
}

// purposeOf returns the budget of a job's next read, and whether that may begin.
func (s *supply) purposeOf(j *OpenJob) (p purpose, ok bool) {
	switch p = j.Tier.purpose(); {
	case j.failing:
		p = forFailing
	case j.urgent && j.ahead < urgentBytes && !s.left[p].left():
		p = forUrgent
	}
	if s.left[p].bytes <= 0 {
		s.starved = s.starved || !j.failing
		return p, false
	}
	if j.stuck {
		p = forRetry
	}
	return p, s.left[p].left() && s.reads[j.Key.Tenant][p] < maxReads
}

// Feeds returns the lines that should be loaded now. rows are how many each version should have ahead, unless it can't use any lines.
// Fed must answer each.
func (t *Table) Feeds(now time.Time, rows map[*Queue]int) (feeds []Feed) {
	s := supply{left: t.budgets(), loading: map[*Waiting]int{}, reads: map[string][purposes]int{}, slow: map[string]bool{}}
	for _, j := range t.jobs.list {
		if s.countLoaded(j); j.read != nil {
			s.countRead(now, j, rows[j.queue])
		}
	}
	for _, j := range t.jobs.hungry(rows, s.slow) {
		wanted := j.Unloaded
		if j.unreadable {
			wanted = 1
		} else if !j.failing {
			wanted = min(wanted, j.lacks-s.loading[&j.queue.tiers[j.Tier]])
		}
		if wanted <= 0 {
			continue
		}
		p, ok := s.purposeOf(j.OpenJob)
		if !ok {
			continue
		}
		if p == forBulk && !j.urgent {
			t.jobs.turn = t.jobs.served[j.Key.Tenant]
		}
		j.read = &read{min(wanted, 1+s.left[p].bytes/j.lineBytes()), p, now}
		s.countRead(now, j.OpenJob, rows[j.queue])
		feeds = append(feeds, Feed{j.Key, j.read.lines})
	}
	t.jobs.supply = s
	return feeds
}

// A hungryJob has lines to fail, or its tier lacks so many of a full batch.
type hungryJob struct {
	*OpenJob
	lacks int
	place time.Time
}

// hungry lists those in the order in which they are loaded. The ones whose last reads failed take turns.
func (s *jobs) hungry(rows map[*Queue]int, slow map[string]bool) (list []hungryJob) {
	for _, j := range s.list {
		if j.Unloaded == 0 || j.read != nil || !j.reserved.IsZero() {
			continue
		}
		h, tier := hungryJob{OpenJob: j}, &j.queue.tiers[j.Tier]
		if !j.failing {
			if h.lacks = rows[j.queue] - tier.Len(); j.Tier != Bulk || j.urgent {
				h.lacks = rows[j.queue] - tier.dueBy(s.next(j))
			}
			if h.lacks <= 0 && !j.unreadable { // whose version may be loaded only once a read has succeeded
				continue
			}
			if h.place = s.next(j); slow[j.Key.Tenant] {
				h.place = h.place.AddDate(1000, 0, 0)
			}
		}
		if j.stuck {
			h.place = j.lastRead
		}
		list = append(list, h)
	}
	slices.SortStableFunc(list, func(a, b hungryJob) int { return a.place.Compare(b.place) })
	return list
}

// Loading reports whether lines are on their way to a tier, as of the last call of Feeds.
func (t *Table) Loading(tier *Waiting) bool { return t.jobs.supply.loading[tier] > 0 }

// Roomy reports whether a third of the memory for a tier's lines is free, as of the last call of Feeds.
func (t *Table) Roomy(tier Tier) bool {
	return len(t.jobs.list) == 0 || t.jobs.supply.left[tier.purpose()].bytes > t.budgets()[tier.purpose()].bytes/3
}

// Starved reports whether a job's lines were not loaded for lack of memory, at the last call of Feeds.
func (t *Table) Starved() bool { return t.jobs.supply.starved }

// Fed says that a job's lines have been added, or could not be. SetJob must follow.
func (t *Table) Fed(now time.Time, job Job) {
	j := t.jobs.byKey[job.Key]
	if j == nil || j.read == nil {
		return
	}
	if !j.stuck {
		j.stuckSince = j.read.began
	}
	j.read, j.lastRead, j.stuck = nil, j.read.began, job.Unloaded >= j.Unloaded
	if j.stuck {
		t.jobs.setUnreadable(j, now.Sub(j.stuckSince) >= unreadableAfter && (j.Tier == Bulk || now.After(j.Due)))
	} else if j.unreadable {
		// An outage may have ended, and the other jobs must have their room back before it is given away.
		for _, other := range t.jobs.list {
			other.stuckSince = now
			t.jobs.setUnreadable(other, false)
		}
	}
}

// Unload gives the lines that wait in a queue back to their jobs, and returns them.
func (t *Table) Unload(q *Queue) (keys []Key) {
	for l := range Tiers {
		for _, r := range q.tiers[l].requests {
			if r.job != nil {
				keys = append(keys, r.Key)
				t.jobs.addUnloaded(r.job, 1)
			}
		}
	}
	t.Decide(keys)
	return keys
}
