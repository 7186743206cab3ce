package arena

import (
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
)

const (
	pageSize = 2 << 20
	// linger is how long an unused region stays mapped. In a virtual machine,
	// touching a fresh page can cost more than all the work then done in it.
	linger = 3 * time.Minute
	// A page that has not been taken for staleAfter is the first to be trimmed.
	staleAfter = 10 * time.Second
)

// A region is one mapping.
type region struct {
	memory   []byte
	taken    []bool      // by page
	resident []bool      // by page: from when it is taken until it is trimmed
	takenAt  []time.Time // by page
	inUse    int         // pages
	idle     *time.Timer
	patient  bool // whether it is for the work that parallel.Patient names, or for all other
}

// A span is some pages of a region.
type span struct {
	region       *region
	first, pages int
}

func (s span) bytes() []byte { return s.region.memory[s.first*pageSize:][:s.pages*pageSize] }

func (s span) mark(taken bool) {
	for i := range s.pages {
		s.region.taken[s.first+i] = taken
	}
}

// A pagePool always hands out the first pages that fit, so the pages ever touched
// are little more than the most that were in use at once.
//
// Suppose that bulk proofs take every page that has been touched, and then more, as they do for half a minute when a backlog
// comes. Each small proof beside them would be handed fresh pages, and take twice as long. So patient work has regions of its own.
type pagePool struct {
	mu              sync.Mutex
	regions         []*region
	inUse, resident int // pages
	beforeGrowth    func()
}

var pool pagePool

// Trim returns idle pages to the system, until the pool holds at most keep bytes or no page
// is idle. It reports the bytes that arenas have, and those that the pool holds in all.
func Trim(keep int64) (inUse, resident int64) { return pool.trim(keep) }

// BeforeGrowth has f, which may be nil, called whenever the pool comes to hold more. Trim
// then counts the new pages, but nothing has touched them yet. f must use no arena.
func BeforeGrowth(f func()) {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	pool.beforeGrowth = f
}

func (p *pagePool) get(size int) span {
	patient := parallel.Patient()
	p.mu.Lock()
	s, before, hook := p.find((size+pageSize-1)/pageSize, patient), p.resident, p.beforeGrowth
	s.mark(true)
	s.region.inUse += s.pages
	p.inUse += s.pages
	for page, now := s.first, time.Now(); page < s.first+s.pages; page++ {
		if s.region.takenAt[page] = now; !s.region.resident[page] {
			s.region.resident[page] = true
			p.resident++
		}
	}
	grown := p.resident > before
	p.mu.Unlock()
	if grown && hook != nil {
		hook()
	}
	return s
}

func (p *pagePool) find(pages int, patient bool) span {
	for i := 0; ; i++ {
		if i == len(p.regions) {
			n := max(pages, regionSize/pageSize)
			p.regions = append(p.regions, &region{
				memory: reserve(n * pageSize), taken: make([]bool, n), resident: make([]bool, n), takenAt: make([]time.Time, n), patient: patient,
			})
		}
		r, free := p.regions[i], 0
		for page := 0; r.patient == patient && page < len(r.taken) && r.inUse+pages <= len(r.taken); page++ {
			if free++; r.taken[page] {
				free = 0
			}
			if free == pages {
				return span{r, page + 1 - pages, pages}
			}
		}
	}
}

func (p *pagePool) put(spans []span) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range spans {
		r := s.region
		s.mark(false)
		p.inUse -= s.pages
		switch r.inUse -= s.pages; {
		case r.inUse > 0:
		case r.idle == nil:
			r.idle = time.AfterFunc(linger, func() { p.drop(r) })
		default:
			r.idle.Reset(linger)
		}
	}
}

// drop unmaps a region, unless it has come into use again.
func (p *pagePool) drop(r *region) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if i := slices.Index(p.regions, r); i >= 0 && r.inUse == 0 {
		p.regions = slices.Delete(p.regions, i, i+1)
		for _, resident := range r.resident {
			if resident {
				p.resident--
			}
		}
		unreserve(r.memory)
	}
}

// trim begins with the stale pages, or one kind of work would keep them while the other kind touched its own again and again.
// It goes on with the pages that would be handed out last.
func (p *pagePool) trim(keep int64) (inUse, resident int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	over := func() bool { return p.resident > p.inUse && int64(p.resident)*pageSize > keep }
	for _, onlyStale := range []bool{true, false} {
		for _, r := range slices.Backward(p.regions) {
			for page := len(r.taken) - 1; page >= 0 && over(); page-- {
				if r.resident[page] && !r.taken[page] && (!onlyStale || time.Since(r.takenAt[page]) >= staleAfter) {
					discard(span{r, page, 1}.bytes())
					r.resident[page] = false
					p.resident--
				}
			}
		}
	}
	return int64(p.inUse) * pageSize, int64(p.resident) * pageSize
}
