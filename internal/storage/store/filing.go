package store

// A job's record must last as long as its lines do, which with no retention is for ever. In the ledger, the records of ten years would
// be in every snapshot and every backup's state. So the records of jobs that have ended are filed: a segment takes them into the log,
// and the step that appends the segment takes them out of the ledger. Either kind of storage then finds a filed job by an index,
// which it derives from the log as it does the index of IDs.
//
//  1. A segment files only records that equal the storage's own at its parent, and only of jobs that are Whole. Such a record never changes.
//  2. A job that has not expired is in the ledger, or filed, or both. No two such jobs of a tenant have one name or one Number.
//  3. A filed job expires with its last line, as any other does. Its bytes go when the segment that filed it expires, which is no sooner.
//  4. A job whose filing is given up, while its lines stay in the log, gets a record in the ledger again. So its name stays spent.

import (
	"bytes"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/base/codec"
)

const (
	// FileAt is how many ended jobs a ledger gathers before they are filed. So a filing adds little to the log.
	FileAt = 32
	// MaxFiled bounds the records of one segment. So does maxFiledBytes, but for the last record. A store keeps them in the segment's stub too.
	MaxFiled, maxFiledBytes = 2048, 1 << 20
)

// Whole reports whether the job has its own record, and an outcome for every line.
func (j *JobStatus) Whole() bool { return !j.Lost && !j.Open() }

// Begun returns the first segment that has one of the job's lines, or 0.
func (j *JobStatus) Begun() (segment uint64) {
	for _, run := range j.Runs {
		if segment == 0 || run.Segment < segment {
			segment = run.Segment
		}
	}
	return segment
}

// ToFile is how a ledger answers Jobs.EndedJobs, given up to MaxFiled of its Whole jobs.
func ToFile(whole []JobStatus, atLeast int) []JobStatus {
	if len(whole) < atLeast {
		return nil
	}
	size := 0
	for i := range whole {
		if size += len(codec.Marshal(&whole[i])); size >= maxFiledBytes {
			return whole[:i+1]
		}
	}
	return whole
}

// MayFile is false for a segment of results. The header of any other does not say whether it files jobs.
func (h Heading) MayFile() bool { return h.Seal == Digest{} }

// JobCounts are what a ledger knows of all jobs, filed or not.
type JobCounts struct {
	// Last is at least every job's Number.
	Last uint64
	// Reach is the most segments by which a job's first line has come before its filing. It bounds the search for invariant 4.
	Reach uint64
}

// JobKeys lists the jobs that a Finish decides lines of, or files.
func (f *Finish) JobKeys() []Key {
	keys := JobKeys(f.Outcomes)
	for _, j := range f.Filed {
		keys = append(keys, j.Key)
	}
	return keys
}

// CheckFiled returns ErrInvalid unless f keeps invariant 1, given the records of its JobKeys. The caller may have read its records
// before an expiry or a restore.
func (f *Finish) CheckFiled(known map[Key]*JobStatus) error {
	seen := map[Key]bool{}
	for _, j := range f.Filed {
		if own := known[j.Key]; own == nil || !own.Whole() || seen[j.Key] || !bytes.Equal(codec.Marshal(own), codec.Marshal(&j)) {
			return fmt.Errorf("%w: a job of %s has not ended as its filing has it", ErrInvalid, j.Key.Tenant)
		}
		seen[j.Key] = true
	}
	return nil
}
