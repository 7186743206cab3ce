package store

// An expired segment no longer says whose lines it decided, and a job's name is free once all of its lines have expired. So a go-on
// from an older ledger could not tell a job that has outlasted an expiry from a later one of its name. The blobs therefore get a
// copy of such jobs' records before any segment is thinned. Nor does the segment say which lone requests it decided, so the copy
// names the old ones that are still open.

import (
	"slices"
	"time"
)

// Survivors are the jobs that were older than the last expiry, and had not expired, when the log had some head. The zero value has none.
type Survivors struct {
	Head Head
	Jobs []JobStatus // without their pieces
	// Requests are the lone requests of that age that were open, with the times of their acceptance in nanoseconds.
	Requests map[Key]int64 `cbor:",omitempty"`
}

// Offer adds one of a ledger's jobs, if it is a survivor.
func (s *Survivors) Offer(j JobStatus, expired Position, d Disposal) {
	if !j.Lost && survives(j.Key, j.Accepted, expired, d) {
		j.Pieces = nil
		s.Jobs = append(s.Jobs, j)
	}
}

// OfferRequest adds one of a ledger's open requests, if it is a survivor.
func (s *Survivors) OfferRequest(r Request, expired Position, d Disposal) {
	if !survives(r.Header.Key, r.Accepted, expired, d) {
		return
	}
	if s.Requests == nil {
		s.Requests = map[Key]int64{}
	}
	s.Requests[r.Header.Key] = r.Accepted.UnixNano()
}

func survives(key Key, accepted time.Time, expired Position, d Disposal) bool {
	const slack = 10 * time.Minute // since work may be accepted between a segment's time and its commit
	return PositionAt(accepted.Add(-slack), 0).Time <= expired.Time && !slices.Contains(d.Erased, key.Tenant)
}

// IsEmpty reports whether there is no survivor.
func (s Survivors) IsEmpty() bool { return len(s.Jobs)+len(s.Requests) == 0 }

// Split parts some open requests into the survivors, which no segment up to Head has decided, and the others.
func (s Survivors) Split(open []Request) (spared, others []Request) {
	for _, r := range open {
		if accepted, listed := s.Requests[r.Header.Key]; listed && accepted == r.Accepted.UnixNano() {
			spared = append(spared, r)
		} else {
			others = append(others, r)
		}
	}
	return spared, others
}

// Cover reports whether they say what some segment did to a job.
func (s Survivors) Cover(segment uint64, j *JobStatus) bool {
	return segment <= s.Head.Number && slices.ContainsFunc(s.Jobs, j.isSame)
}

func (j *JobStatus) isSame(other JobStatus) bool {
	return j != nil && j.Key == other.Key && j.Accepted.Equal(other.Accepted)
}

// In returns those that have lines in a segment.
func (s Survivors) In(segment uint64) (in Survivors) {
	in.Head = s.Head
	for _, j := range s.Jobs {
		if slices.ContainsFunc(j.Runs, func(r Run) bool { return r.Segment == segment }) {
			in.Jobs = append(in.Jobs, j)
		}
	}
	return in
}

// Keys lists those of the jobs.
func (s Survivors) Keys() (keys []Key) {
	for _, j := range s.Jobs {
		keys = append(keys, j.Key)
	}
	return keys
}

// Begun returns those whose first lines are in a segment, as they were before it.
func (s Survivors) Begun(segment uint64) (begun []JobStatus) {
	for _, j := range s.In(segment).Jobs {
		if !slices.ContainsFunc(j.Runs, func(r Run) bool { return r.Segment < segment }) {
			begun = append(begun, JobStatus{Job: j.Job, Number: j.Number, Cancelled: j.Cancelled})
		}
	}
	return begun
}

// Amend returns all the decisions of a segment, given those that it names, and the records that it is to be applied to.
// A record does not say which of its lines have failed, so a survivor's last segment makes up its count.
func (s Survivors) Amend(segment uint64, named []Decision, known map[Key]*JobStatus) []Decision {
	for _, j := range s.In(segment).Jobs {
		own := known[j.Key]
		if !own.isSame(j) || own.Done+own.Failed >= own.Lines {
			continue
		}
		d := Decision{Job: j.Key, Failed: j.Failed - own.Failed}
		for _, run := range j.Runs {
			if run.Segment == segment {
				d.Spans = append(d.Spans, run.Span)
			} else if run.Segment > segment {
				d.Failed = 0
			}
		}
		named = append(slices.DeleteFunc(slices.Clone(named), func(other Decision) bool { return other.Job == j.Key }), d)
	}
	return named
}
