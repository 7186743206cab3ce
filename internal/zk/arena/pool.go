package arena

import (
	"slices"
	"sync"
	"time"
)

const (
	pageSize = 2 << 20
	// linger is how long an unused region stays mapped. In a virtual machine,
	// touching a fresh page can cost more than all the work then done in it.
	linger = 3 * time.Minute
)

// A region is one mapping.
type region struct {
	memory []byte
	taken  []bool // by page
	inUse  int    // pages
	idle   *time.Timer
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
type pagePool struct {
	mu      sync.Mutex
	regions []*region
}

var pool pagePool

func (p *pagePool) get(size int) span {
	pages := (size + pageSize - 1) / pageSize
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := 0; ; i++ {
		if i == len(p.regions) {
			n := max(pages, regionSize/pageSize)
			p.regions = append(p.regions, &region{memory: reserve(n * pageSize), taken: make([]bool, n)})
		}
		r, free := p.regions[i], 0
		for page := 0; page < len(r.taken) && r.inUse+pages <= len(r.taken); page++ {
			if free++; r.taken[page] {
				free = 0
			}
			if free == pages {
				s := span{r, page + 1 - pages, pages}
				s.mark(true)
				r.inUse += pages
				return s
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
		unreserve(r.memory)
	}
}
