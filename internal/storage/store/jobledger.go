package store

// This file is what either kind of ledger does to a job's record.

import (
	"cmp"
	"fmt"
	"slices"
)

// An UploadRecord is what a ledger keeps of an Upload.
type UploadRecord struct {
	Upload
	Pieces map[Digest]int // their sizes
	// Refused says that an AcceptJob of this upload has got ErrTooMuch.
	Refused bool `cbor:",omitempty"`
}

// Bytes is the size of the upload's pieces.
func (u *UploadRecord) Bytes() (bytes int64) {
	for _, size := range u.Pieces {
		bytes += int64(size)
	}
	return bytes
}

// Accept returns the status of a job that is made of the upload, or nil if the upload lacks one of its pieces, or their period has expired.
func (u *UploadRecord) Accept(j Job, expired Position) *JobStatus {
	j.Pieces = slices.Clone(j.Pieces)
	for i, p := range j.Pieces {
		size, put := u.Pieces[p.Hash]
		if !put || u.Tenant != j.Key.Tenant || j.Period.Time < expired.Time {
			return nil
		}
		j.Pieces[i].Bytes = size
	}
	return &JobStatus{Job: j}
}

// ErrUploadGone is the ErrNotFound of an upload.
var ErrUploadGone = fmt.Errorf("%w: the upload has been dropped, or lacks a piece", ErrNotFound)

// CheckJob returns ErrInvalid unless the job is for v, and its pieces have each of its lines once.
func CheckJob(j Job, v Version) error {
	next := 1
	for _, p := range j.Pieces {
		if p.First != next || p.Count < 1 {
			return fmt.Errorf("%w: no piece of the job begins at line %d", ErrInvalid, next)
		}
		next = p.End()
	}
	if j.Model != v.Model || j.Lines < 1 || j.Lines > MaxLines || next != j.Lines+1 {
		return fmt.Errorf("%w: the job is for another version, or has the wrong number of lines", ErrInvalid)
	}
	return nil
}

// line is the status of one of the job's lines, with the job's key. j may be nil, for a job that is not known.
func (j *JobStatus) line(number int) Status {
	if j == nil || number > j.Lines || j.Lost && !j.GivenUp {
		return Status{}
	}
	status := Status{State: Open, Header: Header{Key: j.Key, ModelName: j.ModelName, Model: j.Model}, Accepted: j.Accepted}
	if run, decided := j.Run(number); decided || j.GivenUp { // a scheduler may have read a piece before it was lost
		status.State, status.Segment = Decided, run.Segment
	}
	return status
}

// A Subject is what an outcome decides: a lone request, or one line of a job.
type Subject struct {
	Key  Key
	Line int
}

// Subject returns what o decides.
func (o Outcome) Subject() Subject { return Subject{o.Header.Key, o.Line} }

func (o Outcome) lone() bool { return o.Line == 0 && o.Header.Key.ID != "" }

// Lone returns the outcomes that are of no job's line, and have not lost their IDs by expiring.
func Lone(outcomes []Outcome) (lone []Outcome) {
	for _, o := range outcomes {
		if o.lone() {
			lone = append(lone, o)
		}
	}
	return lone
}

// JobKeys lists the jobs that have lines among some outcomes, each once.
func JobKeys(outcomes []Outcome) (keys []Key) {
	seen := map[Key]bool{}
	for _, o := range outcomes {
		if o.Line > 0 && !seen[o.Header.Key] {
			keys, seen[o.Header.Key] = append(keys, o.Header.Key), true
		}
	}
	return keys
}

// Statuses returns what Finish.Segment needs of some outcomes, given the statuses of their Keys, and those of their JobKeys that are known.
func Statuses(outcomes []Outcome, lone []Status, jobs map[Key]*JobStatus) []Status {
	statuses := make([]Status, len(outcomes))
	for i, o := range outcomes {
		if o.Line > 0 {
			statuses[i] = jobs[o.Header.Key].line(o.Line)
		} else {
			statuses[i], lone = lone[0], lone[1:]
		}
	}
	return statuses
}

// A Decision is what one segment says of one job's lines.
type Decision struct {
	Job    Key
	Spans  []Span
	Failed int
}

// Decisions gathers the lines among some outcomes, by job. No line may be there twice.
func Decisions(outcomes []Outcome) (decisions []Decision) {
	index, lines := map[Key]int{}, [][]int{}
	for _, o := range outcomes {
		if o.Line == 0 {
			continue
		}
		i, seen := index[o.Header.Key]
		if !seen {
			i, index[o.Header.Key] = len(decisions), len(decisions)
			decisions, lines = append(decisions, Decision{Job: o.Header.Key}), append(lines, nil)
		}
		if lines[i] = append(lines[i], o.Line); o.Failure != "" {
			decisions[i].Failed++
		}
	}
	for i := range decisions {
		decisions[i].Spans = spans(lines[i])
	}
	return decisions
}

func spans(lines []int) (spans []Span) {
	slices.Sort(lines)
	for _, line := range lines {
		if last := len(spans) - 1; last >= 0 && spans[last].End() == line {
			spans[last].Count++
		} else {
			spans = append(spans, Span{line, 1})
		}
	}
	return spans
}

// Apply records the decision in j, whose lines were open, and lets go of the pieces that have no more such lines. j is nil
// if an operator has gone on from a ledger that is behind the segments, and lacks the job. Apply returns the job's record.
func (d Decision) Apply(segment uint64, j *JobStatus) *JobStatus {
	if j == nil {
		j = &JobStatus{Job: Job{Key: d.Job}, Lost: true}
	}
	j.Done, j.Failed = j.Done-d.Failed, j.Failed+d.Failed
	for _, s := range d.Spans {
		j.Runs, j.Done = append(j.Runs, Run{Span: s, Segment: segment}), j.Done+s.Count
	}
	slices.SortFunc(j.Runs, func(a, b Run) int { return cmp.Compare(a.First, b.First) })
	j.Pieces = slices.DeleteFunc(j.Pieces, func(p Piece) bool { return j.Undecided(p.Span) == 0 })
	return j
}

// Lose is for a new incarnation that goes on from a segment, and without some pieces. It gives the job up if that had
// outcomes in later segments, or needs such a piece, and reports whether it did.
func (j *JobStatus) Lose(head uint64, pieces []Digest) bool {
	had := len(j.Runs)
	j.Runs = slices.DeleteFunc(j.Runs, func(r Run) bool { return r.Segment > head })
	if len(j.Runs) == had && !slices.ContainsFunc(j.Pieces, func(p Piece) bool { return slices.Contains(pieces, p.Hash) }) {
		return false
	}
	j.Lost, j.LostIn, j.Pieces = true, head+1, nil
	return true
}

// PiecesOf lists the pieces of some jobs, about in the order in which they will be decided and deleted.
func PiecesOf(jobs []JobStatus) (pieces []Digest) {
	open := slices.DeleteFunc(slices.Clone(jobs), func(j JobStatus) bool { return !j.Open() })
	slices.SortStableFunc(open, func(a, b JobStatus) int { return cmp.Or(cmp.Compare(a.Class, b.Class), a.Due.Compare(b.Due)) })
	for _, j := range open {
		for _, p := range j.Pieces {
			pieces = append(pieces, p.Hash)
		}
	}
	return pieces
}
