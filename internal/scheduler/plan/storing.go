package plan

import (
	"math"
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/plan/capacity"
)

// storing is the batches between their root proofs and their commits. Each seal takes all the
// scheduler's cores, and the stores commit them one at a time, in a few syncs whatever their size. So on a small
// scheduler or on slow disks batches must be fewer and larger, however idle the provers are.
type storing struct {
	meter   *capacity.Meter
	waiting []*Batch
	since   time.Time // when work could begin on the first of them

	// bytes is what has been stored since first, each batch counting for less as it ages.
	bytes       float64
	first, last time.Time
}

// growthMemory is the time over which the archive's growth is averaged.
const growthMemory = 10 * time.Minute

func (s *storing) begin(now time.Time, b *Batch) {
	if len(s.waiting) == 0 {
		s.since = now
	}
	s.waiting = append(s.waiting, b)
}

// Stored answers the command Finish: the batch is in the stores, where it takes so many bytes,
// or else it has been given up or is a trial.
func (p *Planner) Stored(now time.Time, b *Batch, bytes int) {
	p.now = now
	p.storing.end(now, b, bytes)
}

func (s *storing) end(now time.Time, b *Batch, bytes int) {
	s.meter.Stored(b.Rows, now.Sub(s.since).Seconds())
	s.waiting, s.since = remove(s.waiting, b), now
	if bytes == 0 {
		return
	}
	if s.first.IsZero() {
		s.first = now
	}
	s.bytes, s.last = s.bytes*fade(now.Sub(s.last))+float64(bytes), now
}

func fade(age time.Duration) float64 { return math.Exp(-float64(age) / float64(growthMemory)) }

// BytesPerDay is how much each store's archive would grow in a day of the recent traffic.
func (p *Planner) BytesPerDay() int64 { return p.storing.bytesPerDay(p.now) }

func (s *storing) bytesPerDay(now time.Time) int64 {
	observed := growthMemory.Hours() * (1 - fade(max(now.Sub(s.first), time.Minute)))
	return int64(24 * s.bytes * fade(now.Sub(s.last)) / observed)
}

// backlog is how many seconds it will take to seal and store the batches that wait, and those that are being proved.
func (s *storing) backlog(now time.Time, proving []*batch) (seconds float64) {
	for i, b := range s.waiting {
		// One that is overdue may well take as long again.
		if usual := s.meter.Storing(b.Rows); i == 0 {
			seconds += math.Abs(usual - now.Sub(s.since).Seconds())
		} else {
			seconds += usual
		}
	}
	for _, b := range proving {
		seconds += s.meter.Storing(b.Rows)
	}
	return seconds
}
