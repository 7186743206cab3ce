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

// A Standing is how a prover has behaved under this scheduler.
type Standing struct {
	// Proven says that a forward pass of its own has ended in a root proof.
	Proven bool
	// Known says that it is no newcomer: it was there when the term began, or a slice of its own has verified.
	Known bool

	penalty   Penalty
	misses    int
	verified  int // slices
	ban, rest suspension
	// Until withholdsUntil it is the last choice to hold boundaries, because two provers could
	// not fetch them from it. The first of the two is complainer.
	withholdsUntil time.Time
	complainer     string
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
func (s *Standing) Suspension(now time.Time) (ban, rest time.Duration) {
	return max(0, s.ban.until.Sub(now)), max(0, s.rest.until.Sub(now))
}

// Suspended reports whether the prover is banned or resting.
func (s *Standing) Suspended(now time.Time) bool {
	return now.Before(s.ban.until) || now.Before(s.rest.until)
}

// SetKnown says that the prover is no newcomer.
func (s *Standing) SetKnown() { s.Known = true }

// SetProven says whether the prover's forward passes have been shown to be right.
func (s *Standing) SetProven(proven bool) { s.Proven = proven }

// Commend notes a task that was delivered and seems right.
func (s *Standing) Commend() {
	s.penalty, s.misses, s.rest = max(0, s.penalty-goodTask), 0, suspension{}
}

// Penalize returns the length of the ban that the penalty begins, or 0.
func (s *Standing) Penalize(now time.Time, penalty Penalty) time.Duration {
	s.verified = TrustAt - caughtSlices
	if now.Before(s.ban.until) {
		return 0
	}
	s.penalty += penalty
	if s.penalty < banAt {
		return 0
	}
	s.penalty = banAt - BadProof // it comes back on probation
	return s.ban.start(now, FirstBan)
}

// Miss notes a task that was not delivered, which may be no fault of the prover's.
// It returns the length of the rest that this begins, or 0.
func (s *Standing) Miss(now time.Time) time.Duration {
	if s.Suspended(now) {
		return 0
	}
	s.misses++
	if s.misses < restAt {
		return 0
	}
	s.misses = restAt - 1
	return s.rest.start(now, firstRest)
}

// Doubtful reports whether the prover has been rested, and has delivered nothing since.
func (s *Standing) Doubtful() bool { return s.rest.length > 0 }

// NoteVerified notes that the scheduler has verified one of the prover's slices.
func (s *Standing) NoteVerified() { s.verified, s.Known = s.verified+1, true }

// Trusted reports whether the prover's slices may be left for their joins to verify.
func (s *Standing) Trusted() bool { return s.verified >= TrustAt }

// Complain notes that another prover could not fetch boundaries from this one. Either may be
// at fault, so there is no penalty.
func (s *Standing) Complain(now time.Time, from string) {
	if s.complainer != "" && s.complainer != from {
		s.withholdsUntil, from = now.Add(time.Minute), ""
	}
	s.complainer = from
}

// Withholds reports whether two provers have lately failed to fetch boundaries from this one.
func (s *Standing) Withholds(now time.Time) bool { return now.Before(s.withholdsUntil) }

// lieMemory is how long a prover's lie puts all the others' forward passes in doubt.
const lieMemory = 10 * time.Minute

// RecordLie says that a prover has been caught at a false forward pass, or at proving other activations than it was given.
func (f *Fleet) RecordLie(now time.Time) { f.lied = now }

// LiedLately reports whether any prover has been caught so within lieMemory.
func (f *Fleet) LiedLately(now time.Time) bool { return now.Sub(f.lied) < lieMemory }
