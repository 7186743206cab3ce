package inference

// This file is the Open Inference Protocol's infer call. Each of its rows is a request of its own.

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/gateway/call"
	"github.com/sliceproof/sliceproof/internal/gateway/intake"
	"github.com/sliceproof/sliceproof/internal/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// A row is one request of an infer call.
type row struct {
	status    store.Status
	saturated receipt.Saturations
	outcome   api.Outcome
}

// Infer submits the call's rows and waits for their verified results.
func (h *Handler) Infer(c *call.Call) error {
	in, submissions, err := h.readRows(c)
	if err != nil {
		return err
	}
	until := time.Now().Add(c.Wait)
	rows, err := h.submitRows(c, in, submissions)
	if err != nil {
		return err
	}
	err = intake.EachRow(len(rows), func(i int) error { return h.awaitRow(c, in, &rows[i], until) })
	if err := cmp.Or(c.CheckToken(), err); err != nil {
		return err
	}
	if err := h.readOutcomes(c, rows); err != nil {
		return err
	}
	return in.answer(c, rows)
}

// readRows charges the call for its rows and for their results.
func (h *Handler) readRows(c *call.Call) (in *inference, _ []*intake.Submission, _ error) {
	var s *intake.Submission
	err := c.ParseSubmission(func(body []byte) (err error) {
		var request *receipt.Request
		request, in, err = parseInference(body, c.R.Header.Get(HeaderLength))
		if err != nil {
			return problem.Malformed(err)
		}
		name := c.R.PathValue("name")
		if request.Model != "" && request.Model != name {
			return problem.New(problem.Invalid, "model: the body says %.128q and the path %q", request.Model, name)
		}
		in.ID = cmp.Or(request.ID, rand.Text())
		request.ID, request.Model = in.ID, name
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
	if !c.Charge.Grow(in.size()+(min(n, intake.RowsAtOnce)-1)*limit.CallBytes+n*(1024+outputs*limit.OutputBytes), quota.Submission) {
		return nil, nil, h.Intake.RefuseCall(ctx, s)
	}
	for _, s := range submissions {
		s.Crowded = s.Crowded || c.Wait == 0 // there is no room to wait for its result
	}
	return in, submissions, nil
}

// submitRows leaves the call holding nothing of its body.
func (h *Handler) submitRows(c *call.Call, in *inference, submissions []*intake.Submission) ([]row, error) {
	defer c.BodyCharge.Release()
	if len(submissions) == 1 {
		status, saturated, err := h.Intake.Submit(c.R.Context(), submissions[0])
		c.NoteSaturated(saturated)
		return []row{{status: status, saturated: saturated}}, err
	}
	accepted, err := h.Intake.SubmitRows(c.R.Context(), in.ID, submissions, func(known store.Header) error {
		return h.checkAccepted(c, in, known)
	})
	var rows []row
	for _, a := range accepted {
		rows = append(rows, row{status: a.Status, saturated: a.Saturated})
	}
	return rows, err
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
		return problem.New(problem.Unavailable,
			"request %s was accepted and has no outcome yet; send the call again with the id %s", key.ID, in.ID).WithCode("still_pending")
	}
	if r.status.Failure != "" {
		return problem.Failed(r.status)
	}
	return nil
}

// readOutcomes first charges the call for them, by the versions that its rows were given in the end.
func (h *Handler) readOutcomes(c *call.Call, rows []row) error {
	total := 0
	for _, r := range rows {
		size, err := h.Results.OutcomeBytes(c.R.Context(), r.status)
		if err != nil {
			return err
		}
		total += 1024 + size
	}
	if err := c.Hold(total); err != nil {
		return err
	}
	return intake.EachRow(len(rows), func(i int) (err error) {
		rows[i].outcome, err = h.Results.Outcome(c.R.Context(), rows[i].status)
		return err
	})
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
			return nil, problem.New(problem.Conflict,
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
		if len(r.saturated)+len(o.Saturated) > 0 {
			saturated = append(saturated, fmt.Sprint(i))
		}
	}
	parameters := map[string]string{"model_commitment": join(models), "input_commitment": join(inputs), "receipt": join(receipts)}
	if len(rows) > 1 {
		parameters["ids"], parameters["saturated_rows"] = join(ids), join(saturated)
	} else if len(saturated) > 0 {
		parameters["saturated"] = slices.Concat(rows[0].saturated, rows[0].outcome.Saturated).String()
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
		return problem.New(problem.Conflict,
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
			return problem.New(problem.Invalid, "outputs: the model has none named %q", asked.Name)
		}
	}
	return nil
}
