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

const (
	// maxLineBytes bounds the loaded lines of bulk jobs, and again those of the other jobs, give or take one piece of each job that is loading.
	maxLineBytes = 160 << 20
	// maxReads bounds the small jobs that are loaded into one lane at once.
	maxReads = 16
	// failAtOnce is how many lines are loaded at a time only to fail.
	failAtOnce = 8192
)

// A Feed asks for about so many of a job's lines.
type Feed struct {
	Job   Key
	Lines int
}

// SetUrgent says whether a bulk job would be late if it waited for its tenant's turn.
func (j *OpenJob) SetUrgent(urgent bool) { j.urgent = urgent }

// next is the place of the next line of a job to be loaded.
func (s *jobs) next(j *OpenJob) time.Time {
	switch {
	case j.Lane != Bulk:
		return j.Place
	case j.urgent:
		return j.Due.AddDate(100, 0, 0)
	}
	return never.Add(seconds(s.served[j.Key.Tenant]))
}

// load gives a line its place. The time that a bulk line has waited so far says nothing of the cluster's health, so its age starts now.
func (s *jobs) load(now time.Time, r *request) {
	j := r.job
	r.lane, r.Due, r.Expires, j.lines = j.Lane, s.next(j), min(r.Expires, j.Expires), append(j.lines, r)
	if j.loaded++; j.Lane == Bulk {
		r.Accepted = now
		s.served[j.Key.Tenant] += r.price
	}
}

// Feeds returns the lines that should be loaded now. batch returns the rows of a version's batches, or 0 if no prover can
// take it. Fed must answer each.
func (t *Table) Feeds(batch func(model [32]byte) int) (feeds []Feed) {
	room, failing := map[bool]int{false: maxLineBytes, true: maxLineBytes}, 0 // by whether they are bulk
	loading := map[*Waiting]int{}                                             // the lines that are on their way
	lacks := func(j *OpenJob) int {
		if j.Lane == Bulk {
			return batch(j.Model) - j.queue.lanes[Bulk].Len()
		}
		return batch(j.Model) - j.queue.lanes[j.Lane].dueBy(j.Place)
	}
	expected := func(j *OpenJob) int { return max(j.Unloaded, batch(j.Model)/maxReads) }
	var hungry []*OpenJob
	for _, j := range t.jobs.list {
		room[j.Lane == Bulk] -= j.loaded * j.queue.bytes
		switch {
		case j.failing && j.asked && !j.stuck:
			failing += failAtOnce
		case j.failing:
			failing += j.loaded - j.started() // those go on, for as long as the provers take
		case j.asked && !j.stuck:
			room[j.Lane == Bulk] -= min(j.Unloaded, max(0, lacks(j))) * j.queue.bytes
			loading[&j.queue.lanes[j.Lane]] += expected(j)
		}
		if j.Unloaded > 0 && !j.asked && j.reserved.IsZero() && (j.failing || lacks(j) > 0) {
			hungry = append(hungry, j)
		}
	}
	slices.SortStableFunc(hungry, func(a, b *OpenJob) int { return t.jobs.next(a).Compare(t.jobs.next(b)) })
	for _, j := range hungry {
		lane, lines := &j.queue.lanes[j.Lane], 0
		switch {
		case j.failing && failing < failAtOnce:
			lines = min(j.Unloaded, failAtOnce)
			failing += lines
		case !j.failing && loading[lane] < lacks(j) && room[j.Lane == Bulk] > 0:
			if lines = min(j.Unloaded, lacks(j)-loading[lane], 1+maxLineBytes/j.queue.bytes); !j.stuck {
				loading[lane] += expected(j)
			}
			if room[j.Lane == Bulk] -= lines * j.queue.bytes; j.Lane == Bulk && !j.urgent {
				t.jobs.turn = t.jobs.served[j.Key.Tenant]
			}
		default:
			continue
		}
		j.asked, feeds = true, append(feeds, Feed{j.Key, lines})
	}
	t.jobs.loading, t.jobs.room = loading, room
	return feeds
}

// Loading reports whether lines are on their way to a lane, as of the last call of Feeds.
func (t *Table) Loading(lane *Waiting) bool { return t.jobs.loading[lane] > 0 }

// Roomy reports whether a third of the memory for a lane's lines is free, as of the last call of Feeds.
func (t *Table) Roomy(lane Lane) bool {
	return len(t.jobs.list) == 0 || t.jobs.room[lane == Bulk] > maxLineBytes/3
}

// Fed says that a job's lines have been added, or could not be. SetJob must follow.
func (t *Table) Fed(job Job) {
	if j := t.jobs.byKey[job.Key]; j != nil {
		j.asked, j.stuck = false, job.Unloaded >= j.Unloaded
	}
}
