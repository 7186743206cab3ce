package store

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/sparse"
)

// MaxOutcomes bounds those of one segment.
const MaxOutcomes = sparse.Size

// Finish asks for a new segment. Package body makes one.
type Finish struct {
	// Batches are the IDs of the recorded batches to drop in the same step.
	Batches  []string
	Outcomes []Outcome
	// JobsAccepted has the Accepted of each job with a line among those. It tells a job from a later one that has its name, after an expiry.
	JobsAccepted []time.Time `cbor:",omitempty"`
	// Time is by the scheduler's clock. The segment has this time, or its parent's if that is later.
	Time time.Time
	// By, unless it is zero, is when Time is too stale to be stored, by this process's clock. See ErrStale.
	By time.Time `cbor:"-"`
	// These are copied to the segment.
	Incarnation Incarnation
	Seal, Seed  Digest
	Notices     [][]byte
	Expiry      Position
	Filed       []JobStatus `cbor:",omitempty"`
	Payload     []byte
	Sections    [][]byte
	Period      Period
}

// ErrPeriod is the ErrSwitched of a Finish whose segment would be dated after its Period. Retention would destroy its keys early.
var ErrPeriod = fmt.Errorf("%w: the log's time has passed the period of the segment's keys", ErrSwitched)

// ErrStale means that a Finish was held up past its By, as by an outage, and that the storage answers again. It may have taken effect.
// Otherwise its outcomes would now enter a period that tenants and auditors have read as over.
var ErrStale = errors.New("the segment must be dated again")

// Stale reports whether By has passed.
func (f *Finish) Stale() bool { return !f.By.IsZero() && time.Now().After(f.By) }

// unplaced returns a segment with the fields that don't depend on its place in the log.
func (f *Finish) unplaced() *Segment {
	return &Segment{
		Time: f.Time.UTC(), Incarnation: f.Incarnation, Seal: f.Seal, Seed: f.Seed, Outcomes: f.Outcomes,
		Notices: f.Notices, Expiry: f.Expiry, Filed: f.Filed, Payload: f.Payload, Sections: f.Sections, Period: f.Period,
	}
}

// Body returns that of the segment, which is the same wherever in the log it comes. It returns ErrInvalid if that is too large.
func (f *Finish) Body() ([]byte, error) {
	const maxHeader = 1<<10 + 5*MaxOutcomes
	body := f.unplaced().parts().append(nil)
	if len(f.Outcomes)+len(f.Notices) > MaxOutcomes || len(body) > MaxSegment-maxHeader {
		return nil, fmt.Errorf("%w: a segment can't have %d outcomes in %d bytes", ErrInvalid, len(f.Outcomes), len(body))
	}
	return body, nil
}

// Segment returns the segment that f adds to a log, or nil if it adds none. The log ends in parent, which
// has the time notBefore, and statuses are those of f's outcomes' requests at that point. Body must have succeeded.
func (f *Finish) Segment(parent Head, notBefore time.Time, statuses []Status) (*Segment, error) {
	s, err := f.Decide(statuses, nil)
	if s == nil {
		return nil, err
	}
	return s.Placed(parent, notBefore)
}

// Decide is the part of Segment that takes long, and that needs no place in the log. The segment decides the open requests, each once.
// earlier may be what an earlier call returned, which spares the hashing if the same requests are still open.
func (f *Finish) Decide(statuses []Status, earlier *Segment) (*Segment, error) {
	s := f.unplaced()
	s.Outcomes, s.Overtaken = make([]Outcome, 0, len(f.Outcomes)), map[int]Outcome{}
	seen, jobs := make(map[Subject]bool, len(f.Outcomes)), map[int64]bool{}
	for _, t := range f.JobsAccepted {
		jobs[t.UnixNano()] = true
	}
	for i, o := range f.Outcomes {
		if statuses[i].State == Decided || seen[o.Subject()] {
			s.Overtaken[i] = o
			continue
		}
		accepted, open := statuses[i].Header, statuses[i].State == Open
		if o.Line > 0 { // a line's digests are in a piece, which no store can read
			open = open && jobs[statuses[i].Accepted.UnixNano()]
			accepted.InputCommitment, accepted.Fingerprint = o.Header.InputCommitment, o.Header.Fingerprint
		}
		if !open || accepted != o.Header {
			return nil, fmt.Errorf("%w: a request of %s was not accepted as its outcome has it", ErrInvalid, o.Header.Key.Tenant)
		}
		s.Outcomes, seen[o.Subject()] = append(s.Outcomes, o), true
	}
	if len(s.Outcomes)+len(s.Notices)+len(s.Filed) == 0 {
		return nil, nil
	}
	if earlier != nil && maps.Equal(earlier.Overtaken, s.Overtaken) {
		return earlier, nil
	}
	s.Root = s.Leaves().Root()
	return s, nil
}

// Placed returns a copy of what Finish.Decide has made, as the child of parent, which has the time notBefore.
//
// An audit refuses a time that goes back, since that could hide a result in a period that was already audited. So such a time is raised,
// and the segment keeps the clock's own, by which an audit finds what was made after clocks that had been ahead.
func (s Segment) Placed(parent Head, notBefore time.Time) (*Segment, error) {
	if s.Expiry.Segment > parent.Number {
		return nil, fmt.Errorf("%w: segment %d can't expire before it exists", ErrInvalid, s.Expiry.Segment)
	}
	s.Number, s.Parent = parent.Number+1, parent.Hash
	if s.Time.Before(notBefore) {
		s.Time, s.Clock = notBefore.UTC(), new(s.Time)
	}
	if len(s.Sections)+len(s.Filed) > 0 && PositionAt(s.Time, 0).Time > s.Period.Time {
		return nil, ErrPeriod
	}
	return &s, nil
}

// Keys lists the keys of the lone requests among some outcomes.
func Keys(outcomes []Outcome) []Key {
	keys := make([]Key, 0, len(outcomes))
	for _, o := range outcomes {
		if o.lone() {
			keys = append(keys, o.Header.Key)
		}
	}
	return keys
}
