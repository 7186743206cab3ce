package results

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// OutcomeBytes estimates the memory that it takes to make and encode a request's Outcome, beyond what any call has.
func (r *Reader) OutcomeBytes(ctx context.Context, status store.Status) (bytes int, _ error) {
	if status.State == store.Open || status.Failure != "" {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime)
	defer cancel()
	card, err := r.Catalog.Card(ctx, status.Header.Model)
	if err != nil {
		return 0, err
	}
	return OutputBytes(card), nil
}

// OutputBytes is OutcomeBytes for any result of a version.
func OutputBytes(card *receipt.Card) (bytes int) {
	for _, p := range card.Outputs {
		bytes += len(p.Name) + p.Width()*limit.OutputBytes
	}
	return bytes + limit.ReasonValues(card.Reasons())*limit.OutputBytes
}

// Outcome describes an accepted request. For a decided one it depends on nothing
// but the committed log, so every gateway gives the same bytes for good.
func (r *Reader) Outcome(ctx context.Context, status store.Status) (api.Outcome, error) {
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime)
	defer cancel()
	f, err := r.Find(ctx, status, nil)
	if err != nil {
		return api.Outcome{}, err
	}
	o, _, err := f.Describe()
	return o, err
}

// Describe is the rest of Outcome. It also returns the result, if there is one.
func (f Found) Describe() (_ api.Outcome, b *Result, err error) {
	status, h := f.status, f.status.Header
	o := api.Outcome{ID: h.Key.ID, ModelCommitment: h.Model, InputCommitment: h.InputCommitment}
	switch {
	case status.State == store.Open:
		o.Status = api.Pending
	case status.Failure != "":
		o.Status, o.Error = api.Failed, status.Failure
	default:
		if b, err = f.Result(); err != nil {
			return api.Outcome{}, nil, err
		}
		codes := b.row.Output
		o.Status, o.Outputs, o.Saturated = api.Done, b.Card.Dequantize(codes), b.Card.Saturated(codes)
		o.TopReasons = b.Card.TopReasons(o.Outputs)
	}
	return o, b, nil
}
