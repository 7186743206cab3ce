package fleet

import "time"

// A Penalty is for something that a prover has certainly done wrong.
type Penalty float64

// A prover is banned when its penalties reach banAt. Each good task takes some away, so it must
// cheat on about one task in five: below that, what it gets right is worth more than the retries.
const (
	BadProof Penalty = 1
	BadSlice Penalty = 1.5
	BadRun   Penalty = 2.5 // it can cost a whole batch

	banAt    Penalty = 3
	goodTask Penalty = 0.25
)

const (
	// FirstBan is the length of a first ban.
	FirstBan = 30 * time.Second
	// A prover rests after restAt tasks in a row that it did not deliver.
	restAt    = 3
	firstRest = 5 * time.Second
	// Bans and rests double up to maxSuspension, and start afresh after so long without one.
	maxSuspension = 15 * time.Minute

	// A prover is trusted after TrustAt slices have verified. Being caught costs it caughtSlices.
	TrustAt      = 4
	caughtSlices = 1000
)

// A Reputation is how a prover has behaved under this scheduler.
type Reputation struct {
	// Proven says that a forward pass of its own has ended in a stack.
	Proven bool
	// Known says that it is no newcomer: a slice of its own has verified, or the last scheduler knew it, or it was
	// there when the first began.
	Known bool

	penalty   Penalty
	misses    int
	verified  int // slices
	ban, rest suspension
	// Until withholdsUntil it is the last choice to hold boundaries, because two provers could
	// not fetch them from it. The first of the two is firstToFail.
	withholdsUntil time.Time
	firstToFail    string
}

// A suspension is a time without work, which doubles each time.
type suspension struct {
	until  time.Time
	length time.Duration
}

func (s *suspension) start(now time.Time, first time.Duration) time.Duration {
	if now.Sub(s.until) > maxSuspension {
		s.length = 0
	}
	s.length = min(max(2*s.length, first), maxSuspension)
	s.until = now.Add(s.length)
	return s.length
}

// Suspension returns how much longer the prover gets no work: for cheating, and for not delivering.
func (r *Reputation) Suspension(now time.Time) (ban, rest time.Duration) {
	return max(0, r.ban.until.Sub(now)), max(0, r.rest.until.Sub(now))
}

// Suspended reports whether the prover is banned or resting.
func (r *Reputation) Suspended(now time.Time) bool {
	return now.Before(r.ban.until) || now.Before(r.rest.until)
}

// SetKnown says that the prover is no newcomer.
func (r *Reputation) SetKnown() { r.Known = true }

// SetProven says whether the prover's forward passes have been shown to be right.
func (r *Reputation) SetProven(proven bool) { r.Proven = proven }

// RecordSuccess records a task that was delivered and seems right.
func (r *Reputation) RecordSuccess() {
	r.penalty, r.misses, r.rest = max(0, r.penalty-goodTask), 0, suspension{}
}

// Penalize returns the length of the ban that the penalty begins, or 0.
func (r *Reputation) Penalize(now time.Time, penalty Penalty) time.Duration {
	r.verified = TrustAt - caughtSlices
	if now.Before(r.ban.until) {
		return 0
	}
	r.penalty += penalty
	if r.penalty < banAt {
		return 0
	}
	r.penalty = banAt - BadProof // it comes back on probation
	return r.ban.start(now, FirstBan)
}

// Miss records a task that was not delivered, which may be no fault of the prover's.
// It returns the length of the rest that this begins, or 0.
func (r *Reputation) Miss(now time.Time) time.Duration {
	if r.Suspended(now) {
		return 0
	}
	r.misses++
	if r.misses < restAt {
		return 0
	}
	r.misses = restAt - 1
	return r.rest.start(now, firstRest)
}

// Doubtful reports whether the prover has been rested, and has delivered nothing since.
func (r *Reputation) Doubtful() bool { return r.rest.length > 0 }

// RecordVerified records that the scheduler has verified one of the prover's slices.
func (r *Reputation) RecordVerified() { r.verified, r.Known = r.verified+1, true }

// Trusted reports whether the prover's slices may be left for their joins to verify.
func (r *Reputation) Trusted() bool { return r.verified >= TrustAt }

// RecordFetchFailure records that another prover could not fetch boundaries from this one. Either may be
// at fault, so there is no penalty.
func (r *Reputation) RecordFetchFailure(now time.Time, from string) {
	if r.firstToFail != "" && r.firstToFail != from {
		r.withholdsUntil, from = now.Add(time.Minute), ""
	}
	r.firstToFail = from
}

// Withholds reports whether two provers have lately failed to fetch boundaries from this one.
func (r *Reputation) Withholds(now time.Time) bool { return now.Before(r.withholdsUntil) }

// lieMemory is how long a prover's lie puts all the others' forward passes in doubt.
const lieMemory = 10 * time.Minute

// RecordLie says that a prover has been caught at a false forward pass, or at proving other activations than it was given.
func (f *Fleet) RecordLie(now time.Time) { f.lied = now }

// LiedLately reports whether any prover has been caught so within lieMemory.
func (f *Fleet) LiedLately(now time.Time) bool { return now.Sub(f.lied) < lieMemory }
