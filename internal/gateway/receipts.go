package gateway

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/receipt"
)

const (
	maxWantedBytes = 256 * api.MaxWanted
	// maxSearch is how many segments one call searches without waiting.
	maxSearch = 256
	// maxReceiptBytes is about the most that one answer holds. A card may be large.
	maxReceiptBytes = 4 << 20
)

// postReceipts is one wait for many requests. A wait for each would hold a stream
// and a goroutine, and cost the stores a read: this one only searches the segments
// that the gateway reads anyway. It answers with the first that decides any of them.
func (g *gateway) postReceipts(c *call) error {
	keys, after, err := c.readWanted()
	if err != nil {
		return err
	}
	timer := time.NewTimer(c.wait)
	defer timer.Stop()
	for more := true; ; {
		w := g.waiters.join(anyKey)
		var statuses []store.Status
		head := g.head.Load() // a segment that comes later will wake w
		after, statuses, err = g.search(c, keys, after)
		if more = more && err == nil && len(statuses) == 0 && after >= head; more {
			select {
			case <-w.woken:
				if w.status.State != store.Decided {
					err = g.askHead(c)
				}
			case <-timer.C:
				more = false
			case <-g.stopping:
				more = false
			case <-c.r.Context().Done():
				more = false
			}
		}
		if g.waiters.leave(anyKey, w); err != nil {
			return err
		} else if !more {
			return g.sendReceipts(c, after, statuses)
		}
	}
}

// readWanted charges the tenant for the keys until the call ends.
func (c *call) readWanted() (keys []hashedKey, after uint64, err error) {
	err = c.withBody(func(body []byte) error {
		var wanted api.Wanted
		if len(body) > maxWantedBytes {
			return errTooManyIDs
		} else if err := c.limits.parsing.do(c.r.Context(), c.tenant, func() error { return json.Unmarshal(body, &wanted) }); err != nil {
			return malformed(fmt.Errorf("body: %w", err))
		} else if len(wanted.IDs) == 0 || len(wanted.IDs) > api.MaxWanted {
			return errTooManyIDs
		}
		slices.Sort(wanted.IDs)
		for _, id := range slices.Compact(wanted.IDs) {
			if err := receipt.CheckID(id); err != nil {
				return malformed(err)
			}
			keys = append(keys, hashedKey{id, hashKey(store.Key{Tenant: c.tenant, ID: id})})
		}
		if after = wanted.After; !c.take(c.limits.bodies, len(body)+32*len(keys)) {
			return errCrowded
		}
		return nil
	})
	return keys, after, err
}

var errTooManyIDs = problemf(http.StatusBadRequest, "ids: there must be from 1 to %d", api.MaxWanted)

// search goes through the log until a segment decides any of the keys, and returns how far it got.
// That can take a core many milliseconds, so a tenant has one search at a time.
func (g *gateway) search(c *call, keys []hashedKey, after uint64) (_ uint64, statuses []store.Status, err error) {
	ctx, cancel := c.storeContext()
	defer cancel()
	if after >= g.head.Load() {
		return after, nil, nil
	}
	err = g.limits.searching.do(ctx, c.tenant, func() (err error) {
		for n := 0; n < maxSearch && after < g.head.Load() && len(statuses) == 0 && err == nil; n++ {
			after++
			statuses, err = g.decisions(ctx, c.tenant, after, keys)
		}
		return err
	})
	return after, statuses, err
}

// askHead stands in for a follower that has lost track of the log, or has yet to find it.
// If the gateway is cut off it fails too, and sends the caller to another.
func (g *gateway) askHead(c *call) error {
	ctx, cancel := c.storeContext()
	defer cancel()
	head, err := g.stores.Head(ctx)
	if err == nil {
		g.noteHead(head)
		g.asked.Store(true)
	}
	return err
}

// sendReceipts answers with statuses, all of the given segment, or with as many as the
// tenant can be charged for. It encodes them first, so that a slow reader holds no batch.
func (g *gateway) sendReceipts(c *call, segment uint64, statuses []store.Status) error {
	ctx, cancel := c.storeContext()
	defer cancel()
	var outcomes [][]byte
	size := 0
	defer func() { c.limits.bodies.give(c.tenant, size) }()
	for _, status := range statuses {
		d := api.Decision{ID: status.Header.Key.ID, Error: status.Failure}
		if status.Failure == "" {
			b, err := g.batch(ctx, status)
			if err != nil {
				return err
			}
			d.Receipt, d.Proof = b.head(status.Row), new(b.proofHash)
		}
		outcome := encode(d)
		if size >= maxReceiptBytes || !c.limits.bodies.take(c.tenant, len(outcome)) {
			if size == 0 {
				return errCrowded
			}
			segment-- // the caller asks it again for the rest
			break
		}
		outcomes, size = append(outcomes, outcome), size+len(outcome)
	}
	start := fmt.Appendf(nil, `{"after":%d,"outcomes":[`, segment)
	c.send(http.StatusOK, "application/json", start, bytes.Join(outcomes, []byte(",")), []byte("]}\n"))
	return nil
}
