package intake

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// RowsAtOnce is how many of one call's rows are looked up, or waited for, at once.
const RowsAtOnce = 32

// Accepted is what Submit returns of one row.
type Accepted struct {
	Status    store.Status
	Saturated receipt.Saturations
	Salt      []byte // as AddedSalt returns it
}

// SubmitRows submits the rows of the call with the given ID. The new ones are recorded in one commit, or none is.
// None is if a known row of several conflicts or is refused by checkKnown.
func (in *Intake) SubmitRows(ctx context.Context, id string, rows []*Submission, checkKnown func(store.Header) error) ([]Accepted, error) {
	if len(rows) > 1 {
		if err := in.acceptRows(ctx, id, rows, checkKnown); err != nil {
			in.Observe(ctx, rows[0].header.Key.Tenant, len(rows), store.Status{}, err)
			return nil, err
		}
	}
	accepted := make([]Accepted, len(rows))
	return accepted, EachRow(len(rows), func(i int) (err error) {
		accepted[i].Status, accepted[i].Saturated, err = in.Submit(ctx, rows[i])
		accepted[i].Salt = rows[i].AddedSalt(accepted[i].Status)
		return err
	})
}

// acceptRows leaves every row known, or fails. A refusal rests on a version that was active from before the rows were
// looked up, so no other attempt at this call can have been accepted meanwhile by the version before it.
func (in *Intake) acceptRows(ctx context.Context, id string, rows []*Submission, checkKnown func(store.Header) error) error {
	name, isKnown := rows[0].header.ModelName, func(s *Submission) bool { return s.known.Known() }
	version, start := in.Catalog.Guess(name, rows[0].header.Key.Tenant), time.Now()
	lookUpAll := func() error {
		return EachRow(len(rows), func(i int) error { return in.lookUp(ctx, rows[i], checkKnown) })
	}
	// The stores record the rows only if all are new. So a call that seems new is tried first, and looked up only if that fails.
	for lookFirst := !rows[0].seemsNew; ; lookFirst = true {
		if lookFirst {
			if err := lookUpAll(); err != nil {
				return err
			}
		}
		fresh := slices.DeleteFunc(slices.Clone(rows), isKnown)
		if len(fresh) == 0 {
			return nil
		}
		fresh[0].rival = store.Key{Tenant: fresh[0].header.Key.Tenant, ID: id}
		err := in.checkOutputs(ctx, version, rows)
		if err == nil {
			err = in.record(ctx, version, fresh...)
		}
		if err != nil && !lookFirst && !errors.Is(err, store.ErrUnavailable) {
			if err := lookUpAll(); err != nil {
				return err
			} else if slices.ContainsFunc(rows, isKnown) {
				continue
			}
		}
		if errors.Is(err, store.ErrSwitched) {
			err = cmp.Or(in.refuseIfOne(ctx, fresh[0]), err)
		}
		if err == nil {
			continue // they are all known now, or another call has just taken some
		}
		refusal, refused := errors.AsType[*problem.Problem](err)
		if refused && refusal.Kind != problem.NoRoom || errors.Is(err, store.ErrSwitched) {
			tried := version
			if version, err = in.nextVersion(ctx, name, rows[0].header.Key.Tenant, tried); err == nil {
				switch {
				case refused && version == tried:
					err = refusal
				case time.Since(start) > limit.StoreTime:
					err = problem.Busy(store.ErrBusy.Error(), 0)
				default:
					continue
				}
			}
		}
		if stands := slices.IndexFunc(rows, isKnown); stands >= 0 {
			return partly(id, stands, problem.Explain(err))
		}
		return err
	}
}

// refuseIfOne refuses a new row if one request has the ID of the row's call.
func (in *Intake) refuseIfOne(ctx context.Context, row *Submission) error {
	ctx, cancel := in.patiently(ctx)
	defer cancel()
	whole, err := in.Stores.Read(ctx, row.rival)
	if err == nil && whole.Known() {
		_, err = in.refuseIfNew(ctx, row.header.Key, errConflict)
	}
	return err
}

// checkOutputs refuses a version whose outputs could not be joined with those of the known rows.
func (in *Intake) checkOutputs(ctx context.Context, version store.Version, rows []*Submission) error {
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime)
	defer cancel()
	alike := func(a, b receipt.Port) bool {
		return a.Name == b.Name && a.Datatype == b.Datatype && slices.Equal(a.Shape, b.Shape)
	}
	for _, s := range rows {
		if !s.known.Known() || version.Since == 0 || s.known.Header.Model == version.Model {
			continue
		}
		known, unread := in.Catalog.Card(ctx, s.known.Header.Model)
		next, err := in.Catalog.Card(ctx, version.Model)
		if err := cmp.Or(unread, err); err != nil {
			return err
		}
		if !slices.EqualFunc(known.Outputs, next.Outputs, alike) {
			return problem.New(problem.Conflict, "the active version has other outputs")
		}
	}
	return nil
}

func (in *Intake) nextVersion(ctx context.Context, name, tenant string, tried store.Version) (store.Version, error) {
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime)
	defer cancel()
	return in.Catalog.Next(ctx, name, tenant, tried)
}

// partly answers a call whose new rows were refused, and one of whose IDs another call has used, as a PUT or a shorter
// infer can. The refusal's own status would say that none of its rows is recorded.
func partly(id string, stands int, refusal *problem.Problem) *problem.Problem {
	if refusal.Kind == problem.NoRoom || refusal.Kind == problem.Unavailable {
		p := problem.New(problem.Unavailable, "only some rows were accepted, by another call; send the call again with the id %s (%v)", id, refusal)
		p.RetryAfter = refusal.RetryAfter
		return p
	}
	return problem.New(problem.Conflict,
		"another call has used some of these rows' IDs, and the rest can't be added; fetch each by its ID, such as %s (%v)", rowID(id, stands), refusal)
}

// lookUp sets s.known, unless it is set, and checks it.
func (in *Intake) lookUp(ctx context.Context, s *Submission, checkKnown func(store.Header) error) (err error) {
	if !s.known.Known() {
		ctx, cancel := in.patiently(ctx)
		defer cancel()
		var released bool
		if s.known, released = in.Released(s.header.Key); !released {
			s.known, err = in.Stores.Read(ctx, s.header.Key)
		}
	}
	switch {
	case err != nil || !s.known.Known():
		return err
	case !s.matches(s.known):
		return errConflict
	}
	return checkKnown(s.known.Header)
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
				return problem.New(p.Kind, "row %d: %v", i, p).WithCode(p.Code)
			}
			return err
		})
	}
	return group.Wait()
}
