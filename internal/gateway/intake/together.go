package intake

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime/debug"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// RowsAtOnce is how many of one call's rows go to the stores together.
const RowsAtOnce = 32

// Accepted is what Submit returns of one row.
type Accepted struct {
	Status    store.Status
	Saturated receipt.Saturations
}

// SubmitRows submits the rows of the call with the given ID. It records none until it has found that no known row
// conflicts or is refused by checkKnown, and that the new ones are all well formed and have room. So only a fault, a switch
// or another call can then leave some unrecorded.
func (in *Intake) SubmitRows(ctx context.Context, id string, rows []*Submission, checkKnown func(store.Header) error) ([]Accepted, error) {
	tenant, accepted := rows[0].header.Key.Tenant, make([]Accepted, len(rows))
	if err := EachRow(len(rows), func(i int) error { return in.lookUp(ctx, rows[i], checkKnown) }); err != nil {
		in.Observe(ctx, tenant, store.Status{}, err)
		return nil, err
	}
	submit := func(i int) (err error) {
		accepted[i].Status, accepted[i].Saturated, err = in.Submit(ctx, rows[i])
		return err
	}
	isKnown := func(s *Submission) bool { return s.known.State != store.Absent }
	fresh := slices.DeleteFunc(slices.Clone(rows), isKnown)
	if len(fresh) == 0 {
		return accepted, EachRow(len(rows), submit)
	}

	defer in.giveBack(ctx, fresh...)
	err := in.reserveRows(ctx, rows, fresh)
	if err != nil {
		in.Observe(ctx, tenant, store.Status{}, err)
	} else {
		err = submit(0) // alone, so that its ID tells whether the call was ever taken
	}
	stands := 0
	if err == nil {
		err = EachRow(len(rows), func(i int) error {
			if i == 0 {
				return nil
			}
			return submit(i)
		})
	} else if stands = slices.IndexFunc(rows, isKnown); stands < 0 {
		return nil, err
	}
	if err != nil {
		return nil, partly(id, stands, problem.Explain(err))
	}
	return accepted, nil
}

// partly answers a call of which one row stands, and another was refused. The refusal's own status would say that nothing was recorded.
func partly(id string, stands int, refusal *problem.Problem) *problem.Problem {
	if refusal.Status == http.StatusTooManyRequests || refusal.Status == http.StatusServiceUnavailable {
		p := problem.New(http.StatusServiceUnavailable, "only some rows were accepted; send the call again with the id %s (%v)", id, refusal)
		p.RetryAfter = refusal.RetryAfter
		return p
	}
	return problem.New(http.StatusConflict,
		"only some rows were accepted, and the rest can't be; fetch each by its ID, such as %s (%v)", rowID(id, stands), refusal)
}

// lookUp sets s.known.
func (in *Intake) lookUp(ctx context.Context, s *Submission, checkKnown func(store.Header) error) (err error) {
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime)
	defer cancel()
	var released bool
	if s.known, released = in.Released(s.header.Key); !released {
		s.known, err = in.Stores.Read(ctx, s.header.Key)
	}
	switch {
	case err != nil || s.known.State == store.Absent:
		return err
	case !s.matches(s.known):
		return errConflict
	}
	return checkKnown(s.known.Header)
}

// reserveRows finds room for the fresh ones of the rows, if the active version takes them all. The known ones are not checked against it.
func (in *Intake) reserveRows(ctx context.Context, rows, fresh []*Submission) error {
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime)
	defer cancel()
	catalog, err := in.Catalog.Fresh(ctx)
	if err != nil {
		return err
	}
	version := catalog.Active[fresh[0].header.ModelName]
	for _, s := range fresh {
		_, err := in.quantize(ctx, s, version)
		if p, ok := errors.AsType[*problem.Problem](err); ok && p.Status == http.StatusBadRequest {
			return problem.Malformed(fmt.Errorf("row %d: %w", slices.Index(rows, s), p))
		} else if err != nil {
			return err
		}
	}
	return in.reserve(ctx, version.Model, fresh...)
}

// EachRow calls f for each of n rows, several at once, and starts no more after an error.
func EachRow(n int, f func(i int) error) error {
	if n == 1 {
		return f(0)
	}
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(RowsAtOnce)
	for i := 0; i < n && failed.Err() == nil; i++ {
		group.Go(func() (err error) {
			defer func() { // net/http recovers only in the call's own goroutine
				if cause := recover(); cause != nil {
					err = fmt.Errorf("row %d: panic: %v\n%s", i, cause, debug.Stack())
				}
			}()
			err = f(i)
			if p, ok := errors.AsType[*problem.Problem](err); ok {
				return problem.New(p.Status, "row %d: %v", i, p)
			}
			return err
		})
	}
	return group.Wait()
}
