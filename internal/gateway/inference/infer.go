package inference

// This file is the Open Inference Protocol's infer call. Each of its rows is a request of its own.

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/gateway/call"
	"github.com/sliceproof/sliceproof/internal/gateway/intake"
	"github.com/sliceproof/sliceproof/internal/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/receipt"
)

const (
	// rowsAtOnce is how many of one call's rows go to the stores together.
	rowsAtOnce = 32
	// outputBytes is what one value of an answer takes as a number, in a list of all the rows', and as text.
	outputBytes = 64
)

// A row is one request of an infer call.
type row struct {
	submission *intake.Submission
	status     store.Status
	saturated  receipt.Saturations
	outcome    api.Outcome
}

// Infer submits the call's rows and waits for their verified results.
func (h *Handler) Infer(c *call.Call) error {
	in, rows, err := h.readRows(c)
	if err != nil {
		return err
	}
	until := time.Now().Add(c.Wait)
	if err := h.submitRows(c, in, rows); err != nil {
		return err
	}
	err = eachRow(rows, 0, func(r *row) error { return h.awaitRow(c, in, r, until) })
	if err != nil {
		return err
	}
	return in.answer(c, rows)
}

// readRows charges the call for its rows and for their results.
func (h *Handler) readRows(c *call.Call) (in *inference, rows []row, _ error) {
	var s *intake.Submission
	err := c.ParseSubmission(func(body []byte) (err error) {
		var request *receipt.Request
		request, in, err = parseInference(body, c.R.Header.Get(HeaderLength))
		if err != nil {
			return problem.Malformed(err)
		}
		in.ID = cmp.Or(request.ID, rand.Text())
		request.ID, request.Model = in.ID, c.R.PathValue("name")
		s = intake.NewSubmission(c.Tenant, request, &c.BodyCharge)
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	s.Check = func(card *receipt.Card) *problem.Problem { return cmp.Or(checkVersion(c, card), in.checkOutputs(card)) }
	ctx, cancel := c.StoreContext()
	defer cancel()
	submissions, outputs, err := h.Intake.Rows(ctx, s)
	if err != nil {
		return nil, nil, err
	}
	n := len(submissions)
	if !c.Charge.Grow(in.size()+(min(n, rowsAtOnce)-1)*limit.CallBytes+n*(1024+outputs*outputBytes), quota.Submission) {
		return nil, nil, call.ErrCrowded
	}
	for _, s := range submissions {
		s.Crowded = s.Crowded || c.Wait == 0 // there is no room to wait for its result
		rows = append(rows, row{submission: s})
	}
	return in, rows, nil
}

// submitRows sends the first row alone, so that a refusal of the whole call records nothing.
// The call then holds nothing of its body.
func (h *Handler) submitRows(c *call.Call, in *inference, rows []row) error {
	defer c.BodyCharge.Release()
	submit := func(r *row) (err error) {
		r.status, r.saturated, err = h.Intake.Submit(c.R.Context(), r.submission)
		return err
	}
	err := submit(&rows[0])
	if len(rows) == 1 {
		c.NoteSaturated(rows[0].saturated)
	}
	if err != nil {
		return err
	}
	err = eachRow(rows, 1, submit)
	if err != nil && problem.Explain(err).Status != http.StatusConflict {
		// Any other status would say that nothing was recorded.
		return problem.New(http.StatusServiceUnavailable,
			"only some rows were accepted; send the call again with the id %s (%v)", in.ID, problem.Explain(err))
	}
	return err
}

// eachRow calls f for the rows from first on, several at once, and starts no more after an error.
func eachRow(rows []row, first int, f func(*row) error) error {
	if len(rows) == 1 && first == 0 {
		return f(&rows[0])
	}
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(rowsAtOnce)
	for i := first; i < len(rows) && failed.Err() == nil; i++ {
		group.Go(func() error {
			err := f(&rows[i])
			if p, ok := errors.AsType[*problem.Problem](err); ok {
				return problem.New(p.Status, "row %d: %v", i, p)
			}
			return err
		})
	}
	return group.Wait()
}

func (h *Handler) awaitRow(c *call.Call, in *inference, r *row, until time.Time) (err error) {
	if err := h.checkAccepted(c, in, r.status.Header); err != nil {
		return err
	}
	key := r.status.Header.Key
	if r.status.State == store.Open {
		r.status, err = h.Results.Wait(c.R.Context(), key, until)
	}
	if err != nil || r.status.State != store.Decided {
		return problem.New(http.StatusServiceUnavailable,
			"request %s was accepted and has no outcome yet; send the call again with the id %s", key.ID, in.ID)
	}
	if r.status.Failure != "" {
		return problem.Failed(r.status)
	}
	r.outcome, err = h.Results.Outcome(c.R.Context(), r.status)
	return err
}

// joinOutputs concatenates the rows' outputs along their first dimension.
func joinOutputs(rows []row) ([]receipt.Tensor, error) {
	first := rows[0].outcome.Outputs
	if len(rows) == 1 {
		return first, nil
	}
	joined := make([]receipt.Tensor, len(first))
	for i, t := range first {
		joined[i] = receipt.Tensor{Name: t.Name, Datatype: t.Datatype, Shape: []int{len(rows)}}
		if len(t.Shape) > 0 {
			joined[i].Shape = append([]int{len(rows) * t.Shape[0]}, t.Shape[1:]...)
		}
	}
	for _, r := range rows {
		if !slices.EqualFunc(first, r.outcome.Outputs, sameKind) {
			return nil, problem.New(http.StatusConflict,
				"the rows were accepted for versions with different outputs; fetch each by its ID, such as %s", r.outcome.ID)
		}
		for i, t := range r.outcome.Outputs {
			joined[i].Data, joined[i].Text = append(joined[i].Data, t.Data...), append(joined[i].Text, t.Text...)
		}
	}
	return joined, nil
}

func sameKind(a, b receipt.Tensor) bool {
	return a.Name == b.Name && a.Datatype == b.Datatype && slices.Equal(a.Shape, b.Shape)
}

// describeRows returns an answer's parameters. The protocol allows no list there, so commas join the rows' values.
func describeRows(rows []row) map[string]string {
	var ids, models, inputs, receipts, saturated []string
	for i, r := range rows {
		o := r.outcome
		ids, receipts = append(ids, o.ID), append(receipts, "/v1/requests/"+o.ID+"/receipt")
		models, inputs = append(models, o.ModelCommitment.String()), append(inputs, o.InputCommitment.String())
		if len(r.saturated) > 0 {
			saturated = append(saturated, fmt.Sprint(i))
		}
	}
	parameters := map[string]string{"model_commitment": join(models), "input_commitment": join(inputs), "receipt": join(receipts)}
	if len(rows) > 1 {
		parameters["ids"], parameters["saturated_rows"] = join(ids), join(saturated)
	} else if len(saturated) > 0 {
		parameters["saturated"] = rows[0].saturated.String()
	}
	return parameters
}

func join(texts []string) string { return strings.Join(texts, ",") }

// checkAccepted holds the call to the version that its request has. For a known ID that may not be the active one.
func (h *Handler) checkAccepted(c *call.Call, in *inference, header store.Header) error {
	ctx, cancel := c.StoreContext()
	defer cancel()
	card, err := h.Catalog.Card(ctx, header.Model)
	if err != nil {
		return err
	}
	if checkVersion(c, card) != nil {
		return problem.New(http.StatusConflict,
			"version: that ID was accepted for %v; the first request stands", card.Commitment())
	}
	if p := in.checkOutputs(card); p != nil {
		return p
	}
	return nil
}

// checkOutputs refuses a call that asks for an output which the model lacks.
func (in *inference) checkOutputs(card *receipt.Card) *problem.Problem {
	for _, asked := range in.Outputs {
		if !slices.ContainsFunc(card.Outputs, func(p receipt.Port) bool { return p.Name == asked.Name }) {
			return problem.New(http.StatusBadRequest, "outputs: the model has none named %q", asked.Name)
		}
	}
	return nil
}
