// Package pulse is the failure detector: it tells when a peer has probably stopped. A peer that is frozen, cut off or
// without power closes no connection, so the only sign is that an answer is overdue.
//
// A fixed limit is either slow on a quiet network or jumpy on a distant or busy one. So the limit follows the slowest
// recent answer, and the observer's own delays. An observer that was itself paused has read no answers meanwhile, so it
// counts its own beats and not the clock's time.
//
// It promises nothing but speed: a suspicion may be wrong, so it may only start a copy of some work, or an election that
// a second observer must agree to. docs/design/failures.md has the reasoning. It imports nothing of the project.
package pulse

import (
	"cmp"
	"math"
	"time"
)

const (
	// Every is how often an observer beats.
	Every = 100 * time.Millisecond
	// A peer is silent once an answer has been awaited for MinLimit, plus margin times the slowest recent delay. MinLimit
	// outlasts one retransmission of a lost packet.
	MinLimit, margin = 400 * time.Millisecond, 3
	// MaxLimit bounds the limit, and is the limit for a peer that has never answered. A longer delay was an outage, which says
	// nothing about the usual delays.
	MaxLimit = 3 * time.Second
	// A delay counts for half as much after each halfLife.
	halfLife = 20 * time.Second
	// The quickest answer counts as a millisecond slower after each second, so that a longer route becomes the usual one.
	driftDivisor = 1000
	// A peer is far if its round trip is FarBy longer than another's. The zones of one region differ by less.
	FarBy = 10 * time.Millisecond
	// An observer was paused if a beat came pausedAfter late.
	pausedAfter = 2 * Every
)

// A Pulse is what one observer knows of one peer. It reads no clock, and is not safe for concurrent use. The zero value
// awaits no answer.
type Pulse struct {
	beat, asked time.Time // asked is zero while no answer is awaited
	// waited is the time for which the observer has been running since asked, or since its last pause.
	waited time.Duration
	// slowest is the longest recent delay of an answer or of a beat.
	slowest  time.Duration
	answered bool // ever
	starved  bool // by the peer's own word, in its last answer
	// quickest is the shortest recent delay of an answer, or zero if none has been timed.
	quickest time.Duration
}

// Ask says that an answer is awaited from now on, unless one is awaited already.
func (p *Pulse) Ask(now time.Time) {
	if p.asked.IsZero() {
		p.asked, p.waited = now, 0
	}
}

// Answer says that the peer has been heard.
func (p *Pulse) Answer(now time.Time) {
	if !p.asked.IsZero() {
		p.note(now.Sub(p.asked))
		delay := max(now.Sub(p.asked), time.Nanosecond)
		p.quickest = min(cmp.Or(p.quickest, delay), delay)
	}
	p.answered = true
	p.Withdraw()
}

// Withdraw says that no answer is awaited any more.
func (p *Pulse) Withdraw() { p.asked, p.waited = time.Time{}, 0 }

// Beat must be called about once in Every, or more often.
func (p *Pulse) Beat(now time.Time) {
	last := p.beat
	if p.beat = now; last.IsZero() {
		return
	}
	gap := now.Sub(last)
	p.slowest = time.Duration(float64(p.slowest) * math.Exp2(-gap.Seconds()/halfLife.Seconds()))
	p.note(gap - Every)
	if p.quickest > 0 {
		p.quickest += gap / driftDivisor
	}
	switch {
	case gap-Every > pausedAfter:
		p.waited = 0
	case !p.asked.IsZero():
		p.waited += min(gap, now.Sub(p.asked))
	}
}

func (p *Pulse) note(delay time.Duration) {
	if delay < MaxLimit {
		p.slowest = max(p.slowest, delay)
	}
}

// Limit is how long an answer may be awaited before the peer is silent.
func (p *Pulse) Limit() time.Duration {
	if !p.answered {
		return MaxLimit
	}
	return min(MinLimit+margin*p.slowest, MaxLimit)
}

// Distance is the round trip to a peer that is far from the observer, and otherwise zero. It goes by the quickest answers, so that a
// busy peer does not seem far.
func (p *Pulse) Distance() time.Duration {
	if p.quickest < FarBy {
		return 0
	}
	return p.quickest
}

// Silent reports whether an answer is overdue.
func (p *Pulse) Silent() bool { return p.waited >= p.Limit() }

// Prompt reports whether the peer has answered, and no answer has been awaited for half of the limit. Peers that fall silent
// together, as when the observer's own link fails, stop being prompt before any of them is silent.
func (p *Pulse) Prompt() bool { return p.answered && 2*p.waited < p.Limit() }

// Suspects marks the silent peers among some that can stand in for each other, provided that one of them is prompt. If none is,
// the fault may be the observer's own, and there is nobody to turn to. A peer that has never answered is held to the limit of the
// prompt peers. A peer that says it is starved is suspect too, provided that a prompt peer is not starved.
func Suspects(peers []*Pulse) []bool {
	var promptLimit time.Duration
	var anyFit bool
	for _, p := range peers {
		if p.Prompt() {
			promptLimit, anyFit = max(promptLimit, p.Limit()), anyFit || !p.starved
		}
	}
	suspects := make([]bool, len(peers))
	for i, p := range peers {
		silent := promptLimit > 0 && (p.Silent() || !p.answered && p.waited >= promptLimit)
		suspects[i] = silent || p.starved && anyFit
	}
	return suspects
}

// Near marks the peers that are not far, beside the nearest. It marks none unless some are far, so on one site nothing goes by distance.
// A starved peer is slower than a far one, so it is never marked.
func Near(peers []*Pulse) []bool {
	var nearest, farthest time.Duration
	for _, p := range peers {
		if p.quickest > 0 {
			nearest, farthest = min(cmp.Or(nearest, p.quickest), p.quickest), max(farthest, p.quickest)
		}
	}
	near := make([]bool, len(peers))
	for i, p := range peers {
		near[i] = !p.starved && p.quickest > 0 && p.quickest < nearest+FarBy && farthest >= nearest+FarBy
	}
	return near
}
