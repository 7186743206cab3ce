package audit

import (
	"slices"
	"time"
)

// A chain checks what must hold between the segments of a log, which it is given in order.
type chain struct {
	Log
	promises        promises
	jobs            jobPromises
	incarnation     uint64
	parent          *Head // nil if that segment could not be read
	latest          time.Time
	dated           uint64 // the segment that has the latest time
	repeats         repeats
	deleted         *deletions
	upgraded        bool   // whether there has been a segment of a later release than 0.1.0
	needsCheckpoint bool   // which has been reported
	forIDs          uint64 // the last segment that is read only for its IDs
}

func newChain(l Log) *chain {
	c := &chain{Log: l, parent: &Head{}, incarnation: 1, promises: promises{}, jobs: newJobPromises(l.Jobs)}
	c.deleted = newDeletions()
	for _, a := range l.Acceptances {
		c.promises[keyOf(a)] = append(c.promises[keyOf(a)], &promise{Acceptance: a})
	}
	return c
}

// extend fails only if it has no room for its temporary files.
func (c *chain) extend(report *Report, number uint64, f findings) error {
	parent := c.parent
	c.parent = f.head
	if f.err != nil {
		report.problem("segment %d: %v", number, f.err)
	}
	if f.head == nil {
		return nil
	}
	if parent != nil && f.parent != parent.Hash {
		report.problem("segment %d does not follow segment %d: one of them was altered", number, number-1)
	}
	for _, h := range slices.Concat(c.Heads, c.Ends) {
		if h.Number == number && h != *f.head {
			report.problem("segment %d is not the one in the head %v: it was altered, and perhaps some before it", number, h)
			break
		}
	}
	c.date(report, number, f.time)
	if f.dense && c.upgraded {
		report.problem("segment %d is said to be of release 0.1.0, and comes after later ones", number)
	}
	c.upgraded = c.upgraded || !f.dense
	c.enter(report, number, f.incarnation)
	before, losses := c.deleted.expired, len(c.deleted.givenUp)
	if c.deleted.extend(report, number, f); c.deleted.expired != before {
		c.jobs.expire(c.deleted.expired)
		c.repeats.expire(c.deleted.expired.Segment, number)
	}
	for _, loss := range c.deleted.givenUp[losses:] {
		c.repeats.lose(loss, number)
	}
	if f.unbound && number > c.forIDs && !c.covered(number) && !c.needsCheckpoint && slices.ContainsFunc(c.Heads, func(h Head) bool { return h.Number >= number }) {
		c.needsCheckpoint = true
		report.problem("segment %d is of release 0.1.0 and has lost keys, so no head can show that it is unchanged: add a checkpoint that covers it", number)
	}
	for _, o := range f.outcomes {
		key := o.Header.Key
		if c.promises.meet(report, number, o.Header); key != key.Job() {
			c.jobs.meet(report, number, o)
		}
	}
	return c.repeats.add(number, f.requests)
}

// enter notes a restore if a segment is, or will be, of a later incarnation than those before it.
func (c *chain) enter(report *Report, number, incarnation uint64) {
	if incarnation > c.incarnation && number > c.forIDs {
		report.Restores = append(report.Restores, number)
	}
	c.incarnation = max(c.incarnation, incarnation)
}

func (c *chain) date(report *Report, number uint64, t time.Time) {
	if t.Before(c.latest) {
		report.problem("segment %d is dated before segment %d, by %v", number, c.dated, c.latest.Sub(t))
	} else {
		c.latest, c.dated = t, number
	}
}

// finish checks the whole against the notices and the acceptances.
func (c *chain) finish(report *Report) {
	for _, problem := range c.deleted.unexplained() {
		report.problem("%s", problem)
	}
	c.promises.reportUnmet(report, c.Acceptances, c.deleted)
	c.jobs.reportUnmet(report, c.Jobs, c.deleted)
}
