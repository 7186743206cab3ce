package plan

import (
	"fmt"
	"time"
)

const (
	// A prover is banned when its guilt reaches banAt. Each good task takes away
	// some, so it must cheat on about one task in five: below that, what it gets
	// right is worth more than the retries.
	banAt    = 3.0
	goodTask = 0.25
	badProof = 1.0
	badSlice = 1.5
	badRun   = 2.5 // it can cost a whole batch
	firstBan = 30 * time.Second
	// A prover rests after so many tasks in a row that it did not deliver.
	restAt    = 3
	firstRest = 5 * time.Second
	// Bans and rests double up to maxBench, and start afresh after so long without one.
	maxBench = 15 * time.Minute
	// wariness is how long every forward pass is checked after any lie.
	wariness = 10 * time.Minute
)

// A standing is a prover's record with this scheduler.
type standing struct {
	guilt     float64
	misses    int
	record    int // of slices that have verified
	ban, rest bench
	// proven says that a forward pass of its own has ended in a root proof.
	proven bool
	// Until stingyUntil it is the last choice to hold boundaries, because two
	// provers could not fetch them from it. The first of them is complainer.
	stingyUntil time.Time
	complainer  *prover
}

// A bench is a time without work, which doubles each time.
type bench struct {
	until  time.Time
	length time.Duration
}

func (b *bench) start(now time.Time, first time.Duration) {
	if now.Sub(b.until) > maxBench {
		b.length = 0
	}
	b.length = min(max(2*b.length, first), maxBench)
	b.until = now.Add(b.length)
}

func (m *Machine) benched(p *prover) bool {
	return m.now.Before(p.ban.until) || m.now.Before(p.rest.until)
}

// commend notes a task that was delivered and seems right.
func (p *prover) commend() {
	p.guilt, p.misses, p.rest = max(0, p.guilt-goodTask), 0, bench{}
}

// blame is for what a prover has certainly done wrong.
func (m *Machine) blame(p *prover, guilt float64, detail string) {
	m.emit(Incident{p.name, Cheated, detail})
	m.distrust(p)
	if m.now.Before(p.ban.until) {
		return
	}
	if p.guilt += guilt; p.guilt >= banAt {
		p.guilt = banAt - badProof // it comes back on probation
		p.ban.start(m.now, firstBan)
		m.abandonAll(p)
		m.emit(Incident{p.name, Banned, fmt.Sprint("for ", p.ban.length)})
	}
}

// miss is for a task that a prover did not deliver, which may be no fault of its own.
func (m *Machine) miss(p *prover) {
	if m.benched(p) {
		return
	}
	if p.misses++; p.misses >= restAt {
		p.misses = restAt - 1
		p.rest.start(m.now, firstRest)
		m.emit(Incident{p.name, Rested, fmt.Sprint("for ", p.rest.length)})
	}
}

// complain notes that one prover could not fetch boundaries from another. Either
// may be at fault, so nobody is blamed.
func (m *Machine) complain(from, of *prover) {
	if of.complainer != nil && of.complainer != from {
		of.stingyUntil, from = m.now.Add(time.Minute), nil
	}
	of.complainer = from
}
