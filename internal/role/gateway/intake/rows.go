package intake

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// Rows returns a submission for each row of s, with the IDs "ID.0", "ID.1" and so on.
// They are paid for by s's charge, which the caller must release. If s is one
// request, Rows returns just s. outputs is how many values each row's result will have.
func (in *Intake) Rows(ctx context.Context, s *Submission) (rows []*Submission, outputs int, _ error) {
	n := leadingDimension(s.request)
	if n < 2 {
		return s.asOneRequest(), 0, nil
	}
	s.rows = n
	if s.Crowded {
		return nil, 0, in.RefuseCall(ctx, s)
	}
	card, resent, err := in.cardOfRows(ctx, s)
	if err != nil {
		return nil, 0, err
	}
	if card == nil || !TakesRows(card) {
		return s.asOneRequest(), 0, nil
	}
	outputs = limit.ReasonValues(card.Reasons())
	for _, p := range card.Outputs {
		outputs += p.Width()
	}
	if most := min(limit.MaxRows, store.MaxTogether, max(1, limit.MaxOutputs/max(outputs, 1))); n > most {
		refusal := problem.New(problem.TooLarge, "inputs: %d rows, and one call takes at most %d", n, most)
		if resent {
			refusal = partly(s.header.Key.ID, 0, refusal)
		}
		return nil, 0, refusal
	}
	const perRow, perTensor = 1024, 128
	codes := min(n*receipt.Width(card.Inputs), store.MaxCodesTogether) // which are all held at once
	if !s.charge.Grow(codes+n*(perRow+perTensor*len(s.request.Inputs)), quota.Submission) {
		return nil, 0, in.RefuseCall(ctx, s)
	}
	for i := range n {
		r, err := in.rowOf(ctx, s, i)
		if err != nil {
			return nil, 0, err
		}
		if err := receipt.CheckID(r.request.ID); err != nil {
			return nil, 0, problem.Malformed(fmt.Errorf("row %d: %w", i, err))
		}
		r.seemsNew, rows = s.seemsNew, append(rows, r)
	}
	s.request = nil
	return rows, outputs, nil
}

func (in *Intake) rowOf(ctx context.Context, s *Submission, i int) (*Submission, error) {
	r := row(s.request, i, s.rows)
	one := &Submission{
		Check: s.Check, OwnSalts: s.OwnSalts, TakeTurn: s.TakeTurn, header: newHeader(s.header.Key.Tenant, r), request: r, charge: new(quota.Charge), label: fmt.Sprint("row ", i),
	}
	return one, in.salt(ctx, one)
}

// TakesRows reports whether a graph's first dimension is a batch. If not, it takes its whole tensors as one request.
func TakesRows(card *receipt.Card) bool {
	return !slices.ContainsFunc(card.Inputs, func(p receipt.Port) bool { return len(p.Shape) == 0 || p.Shape[0] != 1 })
}

// asOneRequest has the stores record s only if no call of several rows has taken its ID. So the usual call needs no read first.
func (s *Submission) asOneRequest() []*Submission {
	if !s.Drawn {
		s.rival = rowKey(s.header.Key, 0)
	}
	return []*Submission{s}
}

// refuseIfRows refuses a new call of one request if its ID was that of a call of several rows. Otherwise it leaves the
// request's rival at a row that is free, since a PUT may have taken the first.
func (in *Intake) refuseIfRows(ctx context.Context, s *Submission) error {
	if _, released := in.Released(s.header.Key); released || s.Crowded {
		return nil
	}
	// A known ID is answered first, since only a quorum can say that a row is absent.
	s.rival = rowKey(s.header.Key, 0)
	whole, err := in.Stores.Read(ctx, s.header.Key)
	if err != nil || whole.Known() {
		return err
	}
	for i := range 2 {
		s.rival = rowKey(s.header.Key, i)
		if row, err := in.Stores.Read(ctx, s.rival); err != nil || !row.Known() {
			return err
		}
	}
	_, err = in.refuseIfNew(ctx, s.header.Key, errConflict)
	return err
}

// RefuseCall is for an infer call that there is no room for, and that may be one request or several. It returns busy only
// if it is new either way. Any of its rows may be known without the others, since a PUT can name it.
func (in *Intake) RefuseCall(ctx context.Context, s *Submission) error {
	s.dropValues()
	defer s.charge.Release()
	check := func(i int) error {
		status, err := in.Stores.Read(ctx, rowKey(s.header.Key, i))
		if err == nil && status.State != store.Absent {
			return errKnown
		}
		return err
	}
	var err error
	if n := min(s.rows, limit.MaxRows); s.charge.Grow(min(n, RowsAtOnce)*limit.CallBytes, quota.Submission) {
		err = EachRow(n, check)
	} else { // there is no room for more goroutines
		for i := 0; i < n && err == nil; i++ {
			err = check(i)
		}
	}
	if err == nil {
		return in.RefuseUnread(ctx, s.header.Key, errKnown)
	}
	in.Observe(ctx, s.header.Key.Tenant, max(1, min(s.rows, limit.MaxRows)), store.Status{}, err)
	return err
}

// cardOfRows returns the card of the first row's version if the call is being sent again, and otherwise the active
// one. It returns nil if the tenant has no such model, or if the call was accepted as one request, by a version with no
// batch dimension. It asks the stores, since a refusal must not rest on a version that is gone.
func (in *Intake) cardOfRows(ctx context.Context, s *Submission) (_ *receipt.Card, resent bool, _ error) {
	name := s.header.ModelName
	firstRow, err := in.rowOf(ctx, s, 0)
	if err == nil {
		err = in.salt(ctx, s)
	}
	if err != nil {
		return nil, false, err
	}
	version := in.Catalog.Guess(name, s.header.Key.Tenant)
	for {
		readWhole := in.beginRead(ctx, s.header.Key)
		first, err := in.Stores.Read(ctx, firstRow.header.Key)
		if err != nil {
			return nil, false, err
		}
		known := first.State != store.Absent
		s.seemsNew = !known
		if resent = known && firstRow.matches(first); !resent {
			whole, err := readWhole()
			if err == nil && whole.Known() && !s.matches(whole) {
				err = errConflict
			}
			if err != nil || whole.Known() {
				return nil, false, err
			}
		}
		if known && first.Header.ModelName != name {
			return nil, false, errConflict
		} else if known {
			card, err := in.Catalog.Card(ctx, first.Header.Model)
			return card, resent, err
		}
		catalog, err := in.Catalog.Fresh(ctx)
		if err != nil {
			return nil, false, err
		}
		// The version must have been active since before those reads. The one before it might have taken
		// another attempt at this call after them, and divided it otherwise.
		if catalog.Active.For(name, s.header.Key.Tenant) == version {
			break
		}
		version = catalog.Active.For(name, s.header.Key.Tenant)
	}
	if version == (store.Version{}) || !in.Limits(s.header.Key.Tenant).Allow(name) {
		return nil, false, nil
	}
	card, err := in.Catalog.Card(ctx, version.Model)
	return card, false, err
}

// beginRead reads a status beside the caller's other work, and returns a function that waits for the status.
func (in *Intake) beginRead(ctx context.Context, key store.Key) func() (store.Status, error) {
	read := sync.OnceValues(func() (store.Status, error) { return in.Stores.Read(ctx, key) })
	go func() {
		defer func() { recover() }() // the function then panics in the call's own goroutine
		read()
	}()
	return read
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
	one := &receipt.Request{ID: rowID(r.ID, i), Model: r.Model, Commitments: r.Commitments, Salt: r.Salt, ServiceClass: r.ServiceClass, LeastLength: r.LeastLength}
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
