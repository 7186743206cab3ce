package service

import "context"

// A Lane says whose part of a shared resource some work may use.
//
// Suppose that a caller waits on the line for one score, while a job of a million lines is being proved. The job's pieces, proofs
// and segments fill each link, lock and queue on the caller's way. If any one of them served all work in the order of arrival, the
// caller would wait for the job. So every shared resource keeps a part for the in-line lane. In-line work may borrow the rest, and
// ordinary work never takes that part. Where there must be one order, large work is done before it takes its place.
//
// Admission decides a request's lane once, and the request's record keeps it. A batch and a stack have the lane of their
// requests, and never mix lanes. A lane changes only when work is done, and never what its outcome is.
type Lane uint8

const (
	// Ordinary is the lane of all other work, of any class. It is the zero value.
	Ordinary Lane = iota
	// InLine is the lane of the lone live requests that are due soon, usually within InLineWait, as far as admission has room for them.
	InLine
	// Lanes is their number.
	Lanes
)

type laneKey struct{}

// WithLane returns a context for the calls that are made on behalf of a lane's work.
func WithLane(ctx context.Context, lane Lane) context.Context {
	return context.WithValue(ctx, laneKey{}, lane)
}

// LaneOf returns the lane that WithLane gave a context, or else Ordinary.
func LaneOf(ctx context.Context) Lane {
	lane, _ := ctx.Value(laneKey{}).(Lane)
	return lane
}
