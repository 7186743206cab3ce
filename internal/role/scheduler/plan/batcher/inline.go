package batcher

import "time"

// inLineWait is the longest target latency of a name whose callers are taken to wait on the line for their results.
const inLineWait = 2 * time.Second

// InLineWait is the longest wait with which a light version's live requests are in line, and so go before all other work.
//
// Only names that ask for less than the cluster's target are in line. Work that goes first has small batches and stacks
// of its own, and a cluster of many versions can't afford those for all of its live work.
func (c *Batcher) InLineWait() time.Duration { return min(inLineWait, c.clock.Target-time.Nanosecond) }
