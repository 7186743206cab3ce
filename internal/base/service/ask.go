package service

import (
	"crypto/sha256"
	"encoding/binary"
	"time"
)

// InLineWait is the longest target latency of a name whose callers are taken to wait on the line for their results.
const InLineWait = 2 * time.Second

// LeastTarget is the shortest target latency that a name may have.
const LeastTarget = 500 * time.Millisecond

// An Ask is for room for some of one tenant's requests, all or none.
type Ask struct {
	Tenant string
	Model  [32]byte
	// Length is their class of length, as QueueOf takes it. For a job that is the class of its mean line, and Longest that of its longest.
	Length, Longest int
	Class           Class
	Count           int
	// Within is how soon they are due.
	Within time.Duration
	// Job is the name of the job whose lines they are, or empty.
	Job string
	// Excused, from 0 to 1, is how far what a job's tenant has lately asked for excuses the work that it holds.
	Excused float64
}

// Queue is QueueOf the ask.
func (a Ask) Queue() [32]byte { return QueueOf(a.Model, a.Length) }

// QueueOf names the queue of one of a version's classes of length. The length is 0 for its longest class, or if it has none. That
// queue is named by the model commitment. The planner takes each queue for a version of its own.
func QueueOf(model [32]byte, length int) [32]byte {
	if length == 0 {
		return model
	}
	return sha256.Sum256(binary.AppendUvarint(model[:], uint64(length)))
}

// A Permit is the room that was asked for.
type Permit interface {
	// Expires is the served time at which the requests are to fail.
	Expires() time.Duration
	// Lane is the lane in which the requests were admitted.
	Lane() Lane
	// Settle says how many of them were recorded, or may have been, and gives back the room of the rest.
	// Only the first call counts, so one for all of them may be deferred.
	Settle(recorded int)
}

// Busy is the answer to an Ask for which there is no room.
type Busy struct {
	// Fit is how many of the requests there was room for.
	Fit        int
	RetryAfter time.Duration
	// TooSlow says that the version could not be proved in time even by an idle cluster.
	TooSlow bool
}
