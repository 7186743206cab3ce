package demand

import (
	"maps"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// window is the time over which requests are counted, unless they may wait for longer.
const window = 30 * time.Second

// offered is what clients have lately asked for.
type offered struct {
	// accepted has each version's live and standard requests, and refused the lone ones that were answered busy for want of room.
	accepted map[shape.Digest][]*stream
	refused  map[shape.Digest]*counter
	// refusedJobs has each tenant's most pressing one. A client repeats a refused job, often under a new name, and it must count once.
	refusedJobs map[string]refusedJob
}

func newOffered() offered {
	return offered{map[shape.Digest][]*stream{}, map[shape.Digest]*counter{}, map[string]refusedJob{}}
}

// A stream is one version's requests of one class that may all wait equally long.
type stream struct {
	class service.Class
	wait  time.Duration
	counter
}

// span is the time over which a stream's requests are counted.
func (s *stream) span() time.Duration { return max(window, s.wait) }

// A rate is sustained if riseSeconds of the last riseWindow seconds have reached it. So neither a few jobs nor a short burst buy a prover.
const riseSeconds, riseWindow = 6, 9

// comingRate is the requests a second that a prover should be ordered for now. Suppose that the traffic grows tenfold in a minute.
// Its mean over the span is then twenty seconds old, and a prover comes later still, so work would be refused throughout the rise.
// A rate that has risen above its mean is therefore taken to rise by as much again.
func (s *stream) comingRate(now time.Time) float64 {
	var latest [riseWindow]float64
	for _, second := range s.counter {
		// The second that is still being counted is left out.
		if age := now.Add(s.span()).Sub(second.until) / time.Second; age >= 1 && age <= riseWindow {
			latest[age-1] += float64(second.requests)
		}
	}
	slices.Sort(latest[:])
	mean, sustained := s.total()/s.span().Seconds(), latest[riseWindow-riseSeconds]
	return max(mean, sustained+(sustained-mean))
}

type refusedJob struct {
	provers float64
	until   time.Time
}

// A counter has the requests of each second that still counts.
type counter []struct {
	requests int
	until    time.Time
}

func (c *counter) add(requests int, until time.Time) {
	if n := len(*c); n > 0 && until.Sub((*c)[n-1].until) < time.Second {
		(*c)[n-1].requests += requests
		return
	}
	*c = append(*c, counter{{requests, until}}...)
}

// forget reports whether nothing is left.
func (c *counter) forget(now time.Time) (empty bool) {
	for len(*c) > 0 && (*c)[0].until.Before(now) {
		*c = (*c)[1:]
	}
	return len(*c) == 0
}

func (c counter) total() (requests float64) {
	for _, second := range c {
		requests += float64(second.requests)
	}
	return requests
}

func (o *offered) forget(now time.Time) {
	for model, streams := range o.accepted {
		if o.accepted[model] = slices.DeleteFunc(streams, func(s *stream) bool { return s.forget(now) }); len(o.accepted[model]) == 0 {
			delete(o.accepted, model)
		}
	}
	maps.DeleteFunc(o.refused, func(_ shape.Digest, c *counter) bool { return c.forget(now) })
	maps.DeleteFunc(o.refusedJobs, func(_ string, j refusedJob) bool { return j.until.Before(now) })
}

// standardWait is how long standard work waits for its batches to fill.
func (d *Demand) standardWait() time.Duration {
	return max(d.clock.Target, clock.Duration(d.clock.Mark(clock.StandardMark)))
}

// Accepted counts a request, unless it is a job's line.
func (d *Demand) Accepted(r queue.Request) {
	if r.Job == "" {
		d.count(r.Model, r.Class, r.Due.Sub(r.Accepted), 1)
	}
}

// AcceptedJob counts all of a job's lines at once. They are loaded as fast as the provers take them, which is not the client's rate.
func (d *Demand) AcceptedJob(j queue.Job) {
	d.count(j.Model, j.Class, j.Due.Sub(j.Accepted), j.Unloaded)
}

// count passes over bulk work, which is not counted as it comes, but by what is left of it.
func (d *Demand) count(model shape.Digest, class service.Class, within time.Duration, requests int) {
	if class == service.Bulk || requests == 0 {
		return
	}
	wait := d.standardWait()
	if asked := within.Round(waitStep); class == service.Live && asked > 0 {
		wait = min(wait, asked)
	} else if class == service.Live {
		wait = d.clock.Target
	}
	streams := d.accepted[model]
	i := slices.IndexFunc(streams, func(s *stream) bool { return s.class == class && s.wait == wait })
	if i < 0 {
		i, d.accepted[model] = len(streams), append(streams, &stream{class: class, wait: wait})
	}
	s := d.accepted[model][i]
	s.add(requests, d.clock.Now.Add(s.span()))
}

// waitStep keeps the streams few.
const waitStep = 250 * time.Millisecond

// Refused counts lone requests that a gateway had no room for.
func (d *Demand) Refused(v *catalog.Version, requests int) {
	if d.refused[v.Model] == nil {
		d.refused[v.Model] = new(counter)
	}
	d.refused[v.Model].add(requests, d.clock.Now.Add(window))
}

// RefusedJob counts a job that there was no room for, by the provers on which admission would have found the room.
func (d *Demand) RefusedJob(ask service.Ask) {
	v := d.catalog.Version(ask.Queue())
	if !d.curable(v) {
		return
	}
	seconds := standardShare * d.standardWait().Seconds()
	if ask.Class == service.Bulk {
		seconds = BulkShare * max(ask.Within, time.Second).Seconds()
	}
	provers := max(d.price(v).of(float64(ask.Count))/seconds, leastLoad)
	if old := d.refusedJobs[ask.Tenant]; provers >= old.provers {
		d.refusedJobs[ask.Tenant] = refusedJob{provers, d.clock.Now.Add(window)}
	}
}

// curable reports whether more provers could make room for a version.
func (d *Demand) curable(v *catalog.Version) bool {
	return v.Shape != nil && (v.Refusal == "" || v.Displaced)
}

// refusedPace is the provers that the refused work would need, in large batches.
func (d *Demand) refusedPace() (provers float64) {
	for _, v := range d.catalog.Versions {
		if c := d.refused[v.Model]; c != nil && d.curable(v) {
			provers += max(d.price(v).row*c.total()/window.Seconds()/standardShare, leastLoad)
		}
	}
	for _, tenant := range slices.Sorted(maps.Keys(d.refusedJobs)) { // the sum must not depend on the map's order
		provers += d.refusedJobs[tenant].provers
	}
	return provers
}

// leastLoad stands for work whose cost is unknown, because no prover has ever been timed.
const leastLoad = 1e-6
