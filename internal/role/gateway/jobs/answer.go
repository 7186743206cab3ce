package jobs

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/results"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// An answer is many outcomes, each with the evidence that its caller asked for.
type answer struct {
	*Handler
	*call.Stream
	call                              *call.Call
	receipts, card, proofs, inclusion bool

	between string // comes between two outcomes
	count   int    // of those that have been added
	// What a segment's outcomes share is sent once.
	sentProof, sentInclusion map[uint64]bool
}

// A shape is the JSON that an answer has for one outcome.
type shape func(store.Status, api.Line) any

// An item is one outcome of an answer, while that is made.
type item struct {
	status                   store.Status
	withProof, withInclusion bool
	// These are what may have to be waited for. The evidence lacks the leaf of a result that makes its own.
	found    results.Found
	evidence api.Evidence

	encoded []byte
	err     error
}

func (h *Handler) newAnswer(c *call.Call, q *call.Query, contentType string) *answer {
	card, omitted := q.Text("card")
	if omitted && card != "omit" {
		q.Refuse("card", `can only be "omit"`)
	}
	a := &answer{
		Handler: h, Stream: c.Stream(contentType), call: c,
		receipts: q.Flag("receipts"), card: !omitted, proofs: q.Flag("proofs"), inclusion: q.Flag("inclusion"),
		sentProof: map[uint64]bool{}, sentInclusion: map[uint64]bool{},
	}
	if a.proofs && !a.receipts {
		q.Refuse("proofs", "needs receipts=true")
	}
	return a
}

// pause sends what there is, and gives back its memory for the length of a wait.
func (a *answer) pause() error {
	err := a.Flush()
	a.Unsent = nil
	return cmp.Or(err, a.call.Hold(0))
}

// add adds some requests that one segment decides, up to the first that it can't. It makes them in groups, on several cores.
func (a *answer) add(statuses []store.Status, as shape) error {
	var segment results.Hold
	if len(statuses) > api.MaxPage {
		ctx, cancel := a.call.StoreContext()
		segment = a.Results.Hold(ctx, a.call.Tenant, statuses[0].Segment)
		cancel()
	}
	defer segment.Release()
	for len(statuses) > 0 {
		items, err := a.makeGroup(segment, statuses, as)
		if err != nil {
			return err
		}
		for _, it := range items {
			if it.err != nil {
				return it.err
			}
			if a.count++; a.count > 1 {
				a.Unsent = append(a.Unsent, a.between...)
			}
			a.Unsent = append(a.Unsent, it.encoded...)
			if err := a.Spill(); err != nil {
				return err
			}
		}
		statuses = statuses[len(items):]
	}
	return nil
}

// A group takes about groupBytes while it is made. Each status takes statusBytes until its segment has been sent.
const groupBytes, statusBytes = 4 << 20, 256

// hold charges the call for so many statuses, before they are made, and for a group.
func (a *answer) hold(statuses, groupSize int) error {
	return a.call.Hold(call.StreamBytes + statuses*statusBytes + groupSize)
}

// makeGroup makes the first of some outcomes, and as many more as the tenant has room for.
func (a *answer) makeGroup(segment results.Hold, statuses []store.Status, as shape) (items []item, _ error) {
	if err := a.call.CheckToken(); err != nil {
		return nil, err
	}
	ctx, cancel := a.call.StoreContext()
	defer cancel()
	ctx = results.FoundIn(segment.In(ctx), statuses[0].Segment)
	for size := 0; size < groupBytes && len(items) < len(statuses); {
		status := statuses[len(items)]
		it := item{status: status, withInclusion: a.inclusion && !a.sentInclusion[status.Segment]}
		it.withProof = a.proofs && status.Failure == "" && !a.sentProof[status.Segment]
		more, err := a.size(ctx, it)
		if size += more; err == nil {
			err = a.hold(len(statuses), size)
		}
		if err != nil && len(items) == 0 {
			return nil, err
		} else if err != nil {
			break
		}
		a.sentInclusion[status.Segment], a.sentProof[status.Segment] = true, it.withProof || a.sentProof[status.Segment]
		items = append(items, it)
	}
	if a.call.TakeTurn != nil {
		a.call.TakeTurn(time.Duration(len(items)) * limit.OutcomeWork)
	}
	for i := range items {
		if items[i].err = a.find(ctx, &items[i]); items[i].err != nil {
			items = items[:i+1] // the answer ends here
			break
		}
	}
	parallel.Ranges(len(items), 32, func(lo, hi int) { limit.OnBulkCore(func() { a.encode(items[lo:hi], as) }) })
	return items, nil
}

// size estimates the memory that it takes to make and encode an item.
func (a *answer) size(ctx context.Context, it item) (int, error) {
	const pathBytes, sealBytes, copies = 2 << 10, 256 << 10, 4
	if it.status.Failure != "" {
		return copies * pathBytes, nil
	}
	card, err := a.Results.Catalog.Card(ctx, it.status.Header.Model)
	if err != nil {
		return 0, err
	}
	size := pathBytes
	if a.receipts && a.card {
		size += len(card.Bytes())
	}
	if it.withProof {
		size += sealBytes
	}
	return copies*size + results.OutputBytes(card), nil
}

// find does all for an item that may have to wait, so that no core is kept meanwhile.
func (a *answer) find(ctx context.Context, it *item) (err error) {
	if it.found, err = a.Results.Find(ctx, it.status, nil); err != nil || !a.inclusion {
		return err
	}
	segment, key := it.status.Segment, it.status.Header.Key
	if it.evidence.Segment = segment; it.found.HasLeaf() && !it.withInclusion {
		return nil
	}
	if _, _, err := it.found.Describe(); err != nil { // whose refusal says more than the log's would
		return err
	}
	leaf, err := a.Log.LeafOf(ctx, segment, key)
	if it.evidence.Leaf = leaf.Bytes(); err != nil || !it.withInclusion {
		return err
	}
	// An old hash can take some tens of segments to compute.
	return a.hashing.Do(ctx, a.call.Tenant, func() error {
		file, err := a.Log.InclusionOf(ctx, segment, leaf)
		it.evidence.Inclusion = string(file)
		return err
	})
}

// encode lets go of the items' segment, so that a slow reader holds none.
func (a *answer) encode(items []item, as shape) {
	var all bytes.Buffer
	encoder := json.NewEncoder(&all)
	for i := range items {
		it, start := &items[i], all.Len()
		if it.err == nil {
			var line api.Line
			if line, it.err = a.line(it); it.err == nil {
				it.err = encoder.Encode(as(it.status, line))
			}
		}
		it.encoded, it.found = all.Bytes()[start:], results.Found{}
		if i == 1 { // which has no seal, and is about as long as the rest
			all.Grow(len(it.encoded) * (len(items) - 1))
		}
	}
}

func (a *answer) line(it *item) (line api.Line, err error) {
	var result *results.Result
	line.Evidence = it.evidence
	if line.Outcome, result, err = it.found.Describe(); result == nil {
		return line, err
	}
	if a.receipts {
		if line.Receipt, line.ProofHash = result.Head(a.card), &result.ProofHash; it.withProof {
			line.Proof = result.Proof
		}
	}
	if a.inclusion && line.Leaf == nil {
		line.Leaf = result.Leaf().Bytes()
	}
	return line, nil
}
