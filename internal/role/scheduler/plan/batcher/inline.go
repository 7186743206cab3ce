package batcher

import "time"

// inLineWait is the longest target latency of a name whose callers are taken to wait on the line for their results.
const inLineWait = 2 * time.Second

// InLineWait is the longest wait with which a light version's live requests are in line, and so go before all other work.
//
// Usually only names that ask for less than the cluster's target are in line. Work that goes first has small batches and stacks
// of its own, and a cluster of many versions can't afford those for all of its live work.
//
// But suppose that a zone is lost beside a flood of standard work. The provers that are left come to that work only after
// it is due, and live requests, which are due later, would wait for all of it. So while standard work is behind, the cluster's
// target counts as in line too. The standard work must have the time to give: the target must be far below the deadline,
// and no work may be about to miss that deadline.
func (c *Batcher) InLineWait() time.Duration {
	if c.standardIsBehind && !c.pressed && c.clock.Target <= c.clock.Deadline/10 {
		return c.clock.Target
	}
	return min(inLineWait, c.clock.Target-time.Nanosecond)
}

// noteStandard takes the seconds in which some standard work should be done. It is behind if that is over a target latency after it is due.
func (c *Batcher) noteStandard(due time.Time, done float64) {
	c.standardIsBehind = c.standardIsBehind || done > (due.Sub(c.clock.Now)+c.clock.Target).Seconds()
}
