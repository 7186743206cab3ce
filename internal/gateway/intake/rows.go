package intake

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/sliceproof/sliceproof/internal/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// Rows returns a submission for each row of s, with the IDs "ID.0", "ID.1" and so on, once all are
// known to be well formed. They are paid for by s's charge, which the caller must release. If s is one
// request, Rows returns just s. outputs is how many values each row's result will have.
func (in *Intake) Rows(ctx context.Context, s *Submission) (rows []*Submission, outputs int, _ error) {
	n := leadingDimension(s.request)
	if n < 2 {
		return []*Submission{s}, 0, nil
	}
	if s.Crowded {
		return nil, 0, in.RefuseCall(ctx, s)
	}
	card, err := in.cardOfRows(ctx, s)
	if err != nil {
		return nil, 0, err
	}
	// A graph whose first dimension is not a batch takes its whole tensors as one request.
	unbatched := func(p receipt.Port) bool { return len(p.Shape) == 0 || p.Shape[0] != 1 }
	if card == nil || slices.ContainsFunc(card.Inputs, unbatched) {
		return []*Submission{s}, 0, nil
	}
	for _, p := range card.Outputs {
		outputs += p.Width()
	}
	if most := min(limit.MaxRows, max(1, limit.MaxOutputs/max(outputs, 1))); n > most {
		return nil, 0, problem.New(http.StatusRequestEntityTooLarge, "inputs: %d rows, and one call takes at most %d", n, most)
	}
	const perRow, perTensor = 1024, 128
	if !s.charge.Grow(n*(perRow+perTensor*len(s.request.Inputs)), quota.Submission) {
		return nil, 0, in.RefuseCall(ctx, s)
	}
	for i := range n {
		r := row(s.request, i, n)
		err := receipt.CheckID(r.ID)
		if err == nil {
			_, err = card.Quantize(r)
		}
		if err != nil {
			return nil, 0, problem.Malformed(fmt.Errorf("row %d: %w", i, err))
		}
		rows = append(rows, &Submission{Check: s.Check, header: newHeader(s.header.Key.Tenant, r), request: r, charge: new(quota.Charge)})
	}
	s.request = nil
	return rows, outputs, nil
}

// RefuseCall is for an infer call that there is no room for, and that may be one request or several. It returns busy only
// if it is new either way. The first row speaks for all, since no call records another before it.
func (in *Intake) RefuseCall(ctx context.Context, s *Submission) error {
	s.dropValues()
	status, err := in.Stores.Read(ctx, rowKey(s.header.Key, 0))
	if err == nil && status.State == store.Absent {
		return in.RefuseUnread(ctx, s.header.Key, errKnown)
	}
	err = cmp.Or(err, error(errKnown))
	in.Observe(ctx, s.header.Key.Tenant, store.Status{}, err)
	return err
}

// cardOfRows returns the card of the first row's version if the call is being sent again, and otherwise the active
// one. It returns nil if the tenant has no such model, or if the call was accepted as one request, by a version with no
// batch dimension. It asks the stores, since a refusal must not rest on a version that is gone.
func (in *Intake) cardOfRows(ctx context.Context, s *Submission) (*receipt.Card, error) {
	first, err := in.Stores.Read(ctx, rowKey(s.header.Key, 0))
	switch {
	case err != nil:
		return nil, err
	case first.State != store.Absent && first.Header.ModelName != s.header.ModelName:
		return nil, errConflict
	case first.State != store.Absent:
		return in.Catalog.Card(ctx, first.Header.Model)
	}
	if whole, err := in.Stores.Read(ctx, s.header.Key); err != nil || whole.State != store.Absent && s.matches(whole) {
		return nil, err
	}
	catalog, err := in.Catalog.Fresh(ctx)
	if err != nil {
		return nil, err
	}
	version := catalog.Active[s.header.ModelName]
	if version == (store.Version{}) || !in.Limits(s.header.Key.Tenant).Allow(s.header.ModelName) {
		return nil, nil
	}
	return in.Catalog.Card(ctx, version.Model)
}

// leadingDimension returns the one that all of r's tensors have, and into which their values divide, or else 0.
func leadingDimension(r *receipt.Request) (n int) {
	for i, t := range r.Inputs {
		if len(t.Shape) == 0 || t.Shape[0] < 1 || t.Len()%t.Shape[0] != 0 || i > 0 && t.Shape[0] != n {
			return 0
		}
		n = t.Shape[0]
	}
	return n
}

func rowID(id string, i int) string { return fmt.Sprintf("%s.%d", id, i) }

func rowKey(call store.Key, i int) store.Key {
	return store.Key{Tenant: call.Tenant, ID: rowID(call.ID, i)}
}

// row returns the ith of r's n rows, which shares its values.
func row(r *receipt.Request, i, n int) *receipt.Request {
	one := &receipt.Request{ID: rowID(r.ID, i), Model: r.Model, Salt: r.Salt}
	for _, t := range r.Inputs {
		t.Shape = append([]int{1}, t.Shape[1:]...)
		t.Data, t.Text = part(t.Data, i, n), part(t.Text, i, n)
		one.Inputs = append(one.Inputs, t)
	}
	return one
}

func part[T any](values []T, i, n int) []T {
	width := len(values) / n
	return values[i*width : (i+1)*width]
}
