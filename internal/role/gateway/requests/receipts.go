package requests

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/caller"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/role/gateway/results"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

const (
	maxWantedBytes = 256 * api.MaxWanted
	// maxReceiptBytes is about the most that one answer holds. A card may be large.
	maxReceiptBytes = 4 << 20
)

// Receipts is one wait for many requests. A wait for each would hold a stream
// and a goroutine, and cost the stores a read: this one only searches the segments
// that the gateway reads anyway. It answers with the first that decides any of them, and with later ones if it is asked to.
func (h *Handler) Receipts(c *call.Call) error {
	withCard, err := wants(c, "card")
	if err != nil {
		return err
	}
	withInclusion, err := c.Flag("inclusion")
	if err != nil {
		return err
	}
	wanted, err := readWanted(c)
	if err != nil {
		return err
	}
	a := answer{Wanted: wanted, query: h.Results.Query(c.Tenant, wanted.IDs), withCard: withCard, withInclusion: withInclusion}
	after, statuses, err := a.query.Wait(c.R.Context(), wanted.After, time.Now().Add(c.Wait))
	if err := cmp.Or(err, c.CheckToken()); err != nil {
		return err
	}
	return h.sendReceipts(c, after, statuses, a)
}

// Known says which of some IDs have been accepted.
func (h *Handler) Known(c *call.Call) error {
	wanted, err := readWanted(c)
	if err != nil {
		return err
	}
	ids, err := h.Core.Known(c.Caller, wanted.IDs)
	if err != nil {
		return err
	}
	return c.SendJSON(http.StatusOK, api.Known{IDs: ids})
}

// readWanted charges the tenant for the IDs until the call ends.
func readWanted(c *call.Call) (wanted api.Wanted, _ error) {
	defer c.BodyCharge.Release()
	body, err := c.ReadBody(quota.Brief)
	if err != nil {
		return wanted, err
	}
	// An ID has no comma, and a list of empty strings would take many times its size to parse.
	if len(body) > maxWantedBytes || bytes.Count(body, []byte(",")) > 2*api.MaxWanted {
		return wanted, errTooManyIDs
	}
	if err := c.ParseList(func() error { return call.ParseJSON(body, &wanted) }); err != nil {
		return wanted, err
	}
	if len(wanted.IDs) == 0 || len(wanted.IDs) > api.MaxWanted {
		return wanted, errTooManyIDs
	}
	if n := len(wanted.Reader); n > 0 && n < api.MinReader || n > api.MaxReader {
		return wanted, problem.New(problem.Invalid, "reader: must have from %d to %d bytes", api.MinReader, api.MaxReader)
	}
	slices.Sort(wanted.IDs)
	listed := len(wanted.IDs)
	wanted.IDs = slices.Compact(wanted.IDs)
	for _, id := range wanted.IDs {
		if err := receipt.CheckID(id); err != nil {
			return wanted, problem.Malformed(err)
		}
	}
	// Results are collected at the highest priority, so that a tenant's submissions can't keep it from them.
	if !c.Charge.Grow(len(body)+(32+results.WatchBytes)*listed, quota.Brief) {
		return wanted, caller.ErrCrowded
	}
	return wanted, nil
}

var errTooManyIDs = problem.New(problem.Invalid, "ids: there must be from 1 to %d", api.MaxWanted)

// sendReceipts answers with statuses, all of the given segment. If they are all withheld it searches
// on, so that they hide no others. The answer's cursor stays before any outcome that it leaves out.
func (h *Handler) sendReceipts(c *call.Call, segment uint64, statuses []store.Status, a answer) error {
	ctx, cancel := c.StoreContext()
	defer cancel()
	err := h.gather(ctx, c, &a, statuses)
	after, until := segment, segment+results.MaxSearch
	if len(a.outcomes) < len(statuses) {
		after = min(after, statuses[0].Segment-1)
	} else if len(statuses) > 0 && c.R.Header.Get(api.HeaderSegments) == "all" {
		after = h.catchUp(ctx, c, &a, after)
	}
	for err == nil && len(a.outcomes) == 0 && len(statuses) > 0 && len(a.withheld) < len(a.IDs) {
		segment, statuses, err = a.query.Search(ctx, segment, until)
		if err == nil {
			err = h.gather(ctx, c, &a, statuses)
		}
	}
	if len(a.withheld) == len(a.IDs) {
		return a.why
	} else if err != nil && len(a.outcomes)+len(a.withheld) == 0 {
		return err
	}
	start, end := fmt.Appendf(nil, `{"after":%d,"outcomes":[`, after), []byte("]")
	if len(a.withheld) > 0 {
		h.Warn("results are withheld", "error", a.why)
		end = fmt.Appendf(end, `,"withheld":%s`, bytes.TrimSpace(call.Encode(a.withheld)))
	}
	if hashes := h.logHashes(&a); hashes != nil {
		end = append(base64.StdEncoding.AppendEncode(append(end, `,"log_hashes":"`...), hashes), '"')
	}
	end = append(end, "}\n"...)
	return c.Send(http.StatusOK, "application/json", start, bytes.Join(a.outcomes, []byte(",")), end)
}

// logHashes returns what lets the client extend its checkpoint to those of the answer, without a call for a proof. It may return nil.
func (h *Handler) logHashes(a *answer) []byte {
	if !a.withInclusion || a.LogSize == 0 || a.LogSize >= a.lastSegment || a.lastSegment-a.LogSize > api.MaxLogHashes {
		return nil
	}
	return h.Log.LeafHashes(a.LogSize, a.lastSegment)
}

// catchUp adds the outcomes of the later segments that the log has already, and returns the answer's cursor. It stops at any trouble, which the next call will meet.
//
// Suppose that the log grows by 20 segments a second, and that a tenant with results in all of them is 70 ms away. With one segment in each
// answer, that tenant would fall ever further behind.
func (h *Handler) catchUp(ctx context.Context, c *call.Call, a *answer, after uint64) uint64 {
	for until := min(h.Results.Head(), after+results.MaxSearch); after < until && len(a.outcomes) < len(a.IDs); {
		segment, statuses, err := a.query.Search(ctx, after, until)
		if err != nil || len(statuses) == 0 {
			return segment
		}
		all := len(a.outcomes) + len(statuses)
		if h.gather(ctx, c, a, statuses); len(a.outcomes) < all {
			return segment - 1
		}
		after = segment
	}
	return after
}

// An answer is encoded as it is gathered, so that a slow reader holds no batch.
type answer struct {
	api.Wanted
	query                   results.Query
	withCard, withInclusion bool

	lastSegment uint64 // among the outcomes
	outcomes    [][]byte
	size        int // which the tenant is charged twice, since the outcomes are joined to be sent
	withheld    []string
	why         error
}

// gather adds statuses, all of one segment, or as many as the tenant can be charged for.
func (h *Handler) gather(ctx context.Context, c *call.Call, a *answer, statuses []store.Status) error {
	first, refused := len(a.outcomes), results.Refusals{}
	for _, status := range statuses {
		if a.size >= maxReceiptBytes {
			return caller.ErrCrowded
		}
		ctx := results.FoundIn(ctx, status.Segment)
		d := api.Decision{ID: status.Header.Key.ID, Error: status.Failure}
		paid := 0 // before it is made
		found, err := h.Results.Find(ctx, status, refused)
		var b *results.Result
		if err == nil && status.Failure == "" {
			b, err = found.Result()
		}
		if errors.Is(err, results.ErrUnsound) || errors.Is(err, results.ErrMisplaced) || errors.Is(err, store.ErrGivenUp) {
			a.withheld, a.why = append(a.withheld, d.ID), err
			continue
		} else if err != nil {
			return err
		}
		if b != nil {
			if paid = 2 * b.HeadBytes(a.withCard); !c.Charge.Grow(paid, quota.Brief) {
				return caller.ErrCrowded
			}
			d.Receipt, d.Proof = b.Head(a.withCard), new(b.ProofHash)
			if a.Reader != "" {
				paid += h.sent.offer(c, a.Reader, b, &d)
			}
		}
		if a.withInclusion {
			h.include(ctx, &d, status, b, len(a.outcomes) == first)
		}
		outcome := call.Encode(d)
		if !c.Charge.Grow(2*len(outcome)-paid, quota.Brief) {
			return caller.ErrCrowded
		}
		a.outcomes, a.size, a.lastSegment = append(a.outcomes, outcome), a.size+len(outcome), status.Segment
	}
	return nil
}

// include leaves out what it can't make. The caller then asks for that inclusion file alone, and is told why.
func (h *Handler) include(ctx context.Context, d *api.Decision, status store.Status, result *results.Result, first bool) {
	segment, key := status.Segment, status.Header.Key
	var leaf logproof.Leaf
	var err error
	if result != nil && result.HasLeaf() {
		leaf = result.Leaf()
	} else if leaf, err = h.Log.LeafOf(ctx, segment, key); err != nil {
		return
	}
	if d.Leaf = leaf.Bytes(); !first {
		return
	}
	makeFile := func() error {
		file, err := h.Log.InclusionOf(ctx, segment, leaf)
		d.Inclusion = string(file)
		return err
	}
	if h.Log.Cached(segment) {
		makeFile()
	} else { // an old hash can take some tens of segments to compute
		h.hashing.Do(ctx, key.Tenant, makeFile)
	}
}
