package core

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/gateway/caller"
	"github.com/sliceproof/sliceproof/internal/role/gateway/intake"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/role/gateway/results"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// rowBytes is what a row takes while it is awaited and answered, besides its outputs.
const rowBytes = 1024

// A Table is a request whose tensors may have several rows.
type Table struct {
	*receipt.Request
	Pins Pins
	// KeptBytes is what the handler keeps of the body until it has answered, the pins included.
	KeptBytes int
}

// An Outline is a table without its values.
type Outline = intake.Outline

// A Format reads one protocol's tables.
type Format struct {
	Parse func(body []byte) (Table, error)
	// Outline is far quicker than Parse, and may give up.
	Outline func(body []byte) (_ Outline, ok bool)
}

// Rows are the requests that a table became. Their caller waits for them all.
type Rows struct {
	ID       string     // the table's, or a new one
	Requests []*Request // ID.0, ID.1 and so on, or ID itself if there is just one

	pins  Pins
	until time.Time
	// after is a length that the log had before the rows were found to be open, if located is set.
	after   uint64
	located bool
}

// TakesRows reports whether a version has a batch dimension, along which SubmitRows divides a table.
func TakesRows(card *receipt.Card) bool { return intake.TakesRows(card) }

// SubmitRows is Submit for a table. Its new rows are recorded in one commit, or none is.
func (co *Core) SubmitRows(c *caller.Caller, format Format) (*Rows, error) {
	defer c.BodyCharge.Release()
	rows := new(Rows)
	submissions, err := co.divide(c, rows, format)
	if err != nil {
		return nil, err
	}
	rows.until = time.Now().Add(c.Wait)
	rows.after, rows.located = co.results.Cursor()
	accepted, err := co.intake.SubmitRows(c.Context(), rows.ID, submissions, func(known store.Header) error {
		return co.checkAccepted(c, rows.pins, known)
	})
	for _, a := range accepted {
		rows.Requests = append(rows.Requests, &Request{Status: a.Status, Saturated: a.Saturated, Salt: a.Salt})
	}
	return rows, err
}

// divide parses the table, and charges the call for its rows and for their results.
func (co *Core) divide(c *caller.Caller, rows *Rows, format Format) ([]*intake.Submission, error) {
	if err := admit(c); err != nil {
		return nil, err
	}
	body, err := c.ReadSubmission()
	if err == nil {
		err = c.NoteClass(intake.Glance("", body).Class)
	}
	if err == nil && co.intake.Flooded() {
		err = co.refuseEarly(c, body, format)
	}
	if err != nil {
		return nil, err
	}
	var whole *intake.Submission
	var kept int
	err = c.Parse(body, func(body []byte) error {
		t, err := format.Parse(body)
		if err == nil {
			err = c.NoteClass(t.ServiceClass)
		}
		if err == nil {
			drawn := t.ID == ""
			t.ID = cmp.Or(t.ID, rand.Text())
			rows.ID, rows.pins, kept = t.ID, t.Pins, t.KeptBytes
			whole = intake.NewSubmission(c.Tenant, t.Request, &c.BodyCharge)
			whole.Drawn, whole.OwnSalts, whole.TakeTurn = drawn, c.OwnSalts, c.TakeTurn
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	whole.Check = rows.pins.check
	ctx, cancel := c.StoreContext()
	defer cancel()
	submissions, outputs, err := co.intake.Rows(ctx, whole)
	if err != nil {
		return nil, err
	}
	n := len(submissions)
	if !c.Charge.Grow(kept+(min(n, intake.RowsAtOnce)-1)*limit.CallBytes+n*(rowBytes+outputs*limit.OutputBytes), quota.Submission) {
		return nil, co.intake.RefuseCall(ctx, whole)
	}
	for _, s := range submissions {
		s.Crowded = s.Crowded || c.Wait == 0 // there is no room to wait for its result
	}
	return submissions, nil
}

// refuseEarly returns nil if the table is to be parsed.
func (co *Core) refuseEarly(c *caller.Caller, body []byte, format Format) error {
	var o Outline
	var ok bool
	err := c.Parse(body, func(body []byte) error {
		o, ok = format.Outline(body)
		c.BodyCharge.Resize(cap(body), quota.Submission)
		return nil
	})
	// A call of one row conflicts with an earlier one of several, so its first row's ID is looked up too.
	o.Rows, o.Crowded = max(o.Rows, 1), c.Wait == 0
	if !ok || o.Rows > limit.MaxRows || o.ID != "" && receipt.CheckID(fmt.Sprint(o.ID, ".", o.Rows)) != nil ||
		!c.BodyCharge.Grow((min(o.Rows, intake.RowsAtOnce)-1)*limit.CallBytes, quota.Submission) {
		return err
	}
	return co.intake.RefuseEarly(c.Context(), c.Tenant, o)
}

// AwaitRows gives every row its verified result, or fails.
func (co *Core) AwaitRows(c *caller.Caller, rows *Rows) error {
	err := intake.EachRow(len(rows.Requests), func(i int) error { return co.awaitRow(c, rows, rows.Requests[i]) })
	if err := cmp.Or(c.CheckToken(), err); err != nil {
		return err
	}
	return co.readOutcomes(c, len(rows.Requests)*rowBytes, rows.Requests...)
}

func (co *Core) awaitRow(c *caller.Caller, rows *Rows, r *Request) (err error) {
	if err := co.checkAccepted(c, rows.pins, r.Status.Header); err != nil {
		return err
	}
	key := r.Status.Header.Key
	switch ctx := results.WaitingOut(c.Context()); {
	case r.Status.State != store.Open:
	case rows.located:
		err = r.update(co.results.Await(ctx, r.Status, rows.after, rows.until))
	default:
		err = r.update(co.results.Wait(ctx, key, rows.until))
	}
	if errors.Is(err, store.ErrExpired) {
		return err
	}
	if err != nil || r.Status.State != store.Decided {
		return problem.New(problem.Unavailable,
			"request %s was accepted and has no outcome yet; send the call again with the id %s", key.ID, rows.ID).WithCode("still_pending")
	}
	if r.Status.Failure != "" {
		return problem.Failed(r.Status)
	}
	return nil
}
