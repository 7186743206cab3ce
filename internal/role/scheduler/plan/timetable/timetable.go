// Package timetable decides which batches share a stack, and when it leaves.
//
// A stack's seal costs about the same time and bytes whatever the stack holds, so members wait for company. They leave
// once they fill a stack, or the most urgent can wait no longer, or nothing more is coming in time. But a stack takes
// longer with each member, so a cluster that can afford more stacks keeps the patient members out of the urgent ones'.
//
// The package promises that no member is in two stacks at once, and that one which has been in a failed stack holds up
// none that has not. It does no I/O, reads no clock, and imports only package shape.
package timetable

import (
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

const (
	// MaxHeadway is the headway of a cluster that can afford no more stacks.
	MaxHeadway = 650 * time.Millisecond
	// MaxWait is the longest that a member waits for company. To wait longer would save less than a seal in that time.
	MaxWait = 4 * time.Second
	// A stack is full once members have fullAt of its units.
	fullAt = 0.85
)

// A Member is a batch that lacks only its last join.
type Member struct {
	Units int
	// Bytes bounds what it adds to its stack's segment.
	Bytes int
	// Ready is when it became a member. If its stack leaves by LeaveBy, it should be on time.
	Ready, LeaveBy time.Time
	// Again says that a stack of its own has failed or is late, and Alone that the fault may well be its own.
	Again, Alone bool
	// Crowded says that it has as many live requests as come in half a headway, so waiting would delay more than it brings.
	Crowded bool
}

// A Stack is some members, as indices into the list that was given to Pack, and the least size that holds them.
type Stack struct {
	Members []int
	Size    shape.StackSize
	units   int
	// patient says that it has no urgent member, and so takes no departure from those.
	patient bool
}

// A Timetable knows when the next stack may leave.
type Timetable struct {
	sizes shape.StackSizes
	// Urgent members wait for company until departure. The sealers and the stores have no time for a stack that leaves before free.
	departure, free time.Time
	headway         time.Duration
}

// New returns the timetable of stacks of the given sizes.
func New(sizes shape.StackSizes) *Timetable { return &Timetable{sizes: sizes, headway: MaxHeadway} }

// Left says that a stack has been given to a prover, and for how long it holds up the next at the sealers and the stores. For the
// next headway even late members wait for company, or a cluster that had fallen behind would send each alone, and fall further behind.
func (t *Timetable) Left(now time.Time, s Stack, headway, holdsUp time.Duration) {
	if t.free, t.headway = now.Add(holdsUp), headway; !s.patient {
		t.departure = now.Add(headway)
	}
}

// Pack returns the stacks that should leave now. The members are listed with the most urgent first, and next is when one
// more is expected, or zero if none is. Members share no stack of more than most units.
//
// A stack that finds no prover is packed again at the next call, so stacks fill by themselves while the provers are busy.
func (t *Timetable) Pack(now time.Time, members []Member, next time.Time, most int) (stacks []Stack) {
	var again, urgent, patient []int
	for i, m := range members {
		switch {
		case m.Alone:
			stacks = append(stacks, t.fill(members, []int{i}, most))
		case m.Again:
			again = append(again, i)
		case !m.leaveBy().After(now.Add(t.headway)) || t.free.After(now.Add(t.headway)):
			urgent = append(urgent, i)
		default:
			patient = append(patient, i)
		}
	}
	for len(again) > 0 {
		s := t.fill(members, again, most)
		stacks, again = append(stacks, s), without(again, s)
	}
	full, urgent := t.full(members, urgent, most)
	more, patient := t.full(members, patient, most)
	for _, s := range more {
		s.patient = true
		full = append(full, s)
	}
	if len(full) > 0 || len(urgent)+len(patient) == 0 || now.Before(t.free) {
		return append(stacks, full...)
	}
	return append(stacks, t.partial(now, members, urgent, patient, next, most)...)
}

// full packs the waiting members for as long as they fill a stack, and returns those that are left.
func (t *Timetable) full(members []Member, waiting []int, most int) (stacks []Stack, left []int) {
	for len(waiting) > 0 {
		s := t.fill(members, waiting, most)
		if len(s.Members) == len(waiting) && !s.fills(most) {
			break
		}
		stacks, waiting = append(stacks, s), without(waiting, s)
	}
	return stacks, waiting
}

// partial returns the stack that should leave though it is not full, if any.
func (t *Timetable) partial(now time.Time, members []Member, urgent, patient []int, next time.Time, most int) []Stack {
	all, leaveBy := slices.Concat(urgent, patient), now.Add(MaxWait)
	for _, i := range all {
		leaveBy = earlier(leaveBy, members[i].leaveBy())
	}
	if !slices.ContainsFunc(urgent, func(i int) bool { return members[i].Crowded }) {
		leaveBy = later(leaveBy, t.departure)
	}
	switch {
	case next.IsZero() || next.After(leaveBy) && len(urgent) == 0:
	case now.Before(leaveBy) && !next.After(leaveBy):
		return nil
	case t.headway < MaxHeadway:
		// Units cost the same whether they are used or not, so the patient take the spare ones.
		most = t.fill(members, urgent, most).Size.Units
	}
	return []Stack{t.fill(members, all, most)}
}

func (m Member) leaveBy() time.Time { return earlier(m.LeaveBy, m.Ready.Add(MaxWait)) }

// fill takes the first of the waiting members, and each of the others in turn that still fits in so many units, and in one segment.
func (t *Timetable) fill(members []Member, waiting []int, units int) (s Stack) {
	bytes := 0
	for _, i := range waiting {
		if m := members[i]; s.units == 0 || s.units+m.Units <= units && bytes+m.Bytes <= shape.MaxStackBytes {
			s.Members, s.units, bytes = append(s.Members, i), s.units+m.Units, bytes+m.Bytes
		}
	}
	s.Size = t.sizes.For(s.units)
	return s
}

func (s Stack) fills(units int) bool { return float64(s.units) >= fullAt*float64(units) }

func without(waiting []int, s Stack) []int {
	return slices.DeleteFunc(waiting, func(i int) bool { return slices.Contains(s.Members, i) })
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
