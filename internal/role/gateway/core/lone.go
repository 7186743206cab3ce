package core

import (
	"cmp"
	"errors"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/role/gateway/caller"
	"github.com/sliceproof/sliceproof/internal/role/gateway/intake"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// A Lone request was submitted by itself. Its caller may leave, and fetch its outcome later.
type Lone struct {
	Request
	// After is the place in the log from which a wait for it goes on, once it has been awaited.
	After uint64

	located bool // whether After is known
	until   time.Time
}

// ownKey takes the tenant from the token alone, so no call can name another tenant's request.
func ownKey(c *caller.Caller, id string) (store.Key, error) {
	if err := receipt.CheckID(id); err != nil {
		return store.Key{}, problem.Malformed(err)
	}
	return store.Key{Tenant: c.Tenant, ID: id}, admit(c)
}

// Submit records the request that parse makes of the caller's body under the given ID, or finds that it was recorded
// before. It calls parse itself, since a tenant has one body parsed at a time, and is charged for it.
func (co *Core) Submit(c *caller.Caller, id string, parse func(body []byte) (*receipt.Request, error)) (*Lone, error) {
	key, err := ownKey(c, id)
	if err != nil {
		return nil, err
	}
	r, began := new(Lone), time.Now()
	// The cursor is taken before the request is found to be open, so that no outcome falls in between.
	r.After, r.located = co.results.Cursor()

	err = co.submit(c, &r.Request, id, parse)
	if r.until = began.Add(c.Wait); errors.Is(err, caller.ErrCrowded) {
		err = co.intake.RefuseUnread(c.Context(), key, err)
	}
	return r, err
}

// submit returns ErrCrowded if the gateway has no room to read the body, or no time.
func (co *Core) submit(c *caller.Caller, r *Request, id string, parse func([]byte) (*receipt.Request, error)) error {
	done, err := c.CountPut()
	if err != nil {
		return err
	}
	defer done()
	body, err := c.ReadSubmission()
	if err != nil {
		return err
	}
	outline := intake.Glance(id, body)
	if err := c.NoteClass(outline.Class); err != nil {
		return err
	}
	if co.intake.Flooded() {
		if err := co.intake.RefuseEarly(c.Context(), c.Tenant, outline); err != nil {
			return err
		}
	}
	var s *intake.Submission
	err = c.Parse(body, func(body []byte) error {
		request, err := parse(body)
		if err == nil {
			err = c.NoteClass(request.ServiceClass)
		}
		if err == nil {
			request.ID = id
			s = intake.NewSubmission(c.Tenant, request, &c.BodyCharge)
		}
		return err
	})
	if err == nil {
		s.OwnSalts, s.Sooner, s.TakeTurn = c.OwnSalts, c.Sooner, c.TakeTurn
		r.Status, r.Saturated, err = co.intake.Submit(c.Context(), s)
		r.Salt, r.Lane = s.AddedSalt(r.Status), s.Lane
	}
	return err
}

// Await waits for r's outcome for as long as the caller may. If r is still open then, its outcome has the signed acceptance.
func (co *Core) Await(c *caller.Caller, r *Lone) (err error) {
	// A wait goes on from the cursor, and zero would make it search the whole log.
	// Reading the head needs a quorum, so it is done only for a request that is open.
	if r.Status.State == store.Open && !r.located {
		var later store.Status
		r.After, later, err = co.results.Locate(c.Context(), r.Status.Header.Key)
		err = r.update(later, err)
	}
	if err == nil {
		err = r.update(co.results.Await(c.Context(), r.Status, r.After, r.until))
	}
	if err == nil && c.Wait > 0 {
		err = c.CheckToken()
	}
	if err == nil {
		err = co.readOutcomes(c, 0, &r.Request)
	}
	if err != nil || r.Status.State != store.Open {
		return err
	}
	acceptance, err := co.signer.Acceptance(c.Context(), r.Status)
	r.Outcome.Saturated, r.Outcome.Acceptance = r.Saturated, string(acceptance)
	return err
}

// Find returns the status of one of the caller's requests, once that is decided or the caller may wait no longer.
func (co *Core) Find(c *caller.Caller, id string) (store.Status, error) {
	key, err := ownKey(c, id)
	if err != nil {
		return store.Status{}, err
	}
	if status, ok := co.results.Released(key); ok {
		return status, nil
	}
	status, err := co.results.Wait(c.Context(), key, time.Now().Add(c.Wait))
	if err == nil && status.State == store.Absent {
		err = problem.New(problem.NotFound, "you have no request with that ID").WithCode(problem.NoRequest)
	}
	return status, cmp.Or(err, c.CheckToken())
}

// Known returns those of some IDs that the caller has spent, even if their outcomes are lost.
func (co *Core) Known(c *caller.Caller, ids []string) ([]string, error) {
	if err := admit(c); err != nil {
		return nil, err
	}
	// Reads that are made at once share a call to the stores.
	atOnce := min(len(ids), 256)
	for atOnce > 1 && c.Hold(atOnce*limit.CallBytes) != nil {
		atOnce /= 2
	}
	ctx, cancel := c.StoreContext()
	defer cancel()
	places, err := co.results.Index.Places(ctx, c.Tenant, ids, atOnce)
	if err != nil {
		return nil, err
	}
	known := []string{}
	for i, id := range ids {
		if places[i].Known() {
			known = append(known, id)
		}
	}
	return known, nil
}

// Outcome describes a request that has been found.
func (co *Core) Outcome(c *caller.Caller, status store.Status) (api.Outcome, error) {
	r := Request{Status: status}
	err := co.readOutcomes(c, 0, &r)
	return r.Outcome, err
}
