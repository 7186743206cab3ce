package inference

// This file is the Open Inference Protocol's infer call. Each of its rows is a request of its own.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/gateway/call"
	"github.com/sliceproof/sliceproof/internal/gateway/core"
	"github.com/sliceproof/sliceproof/internal/gateway/problem"
	"github.com/sliceproof/sliceproof/receipt"
)

// Infer submits the call's rows and waits for their verified results.
func (h *Handler) Infer(c *call.Call) error {
	var in *inference
	rows, err := h.Core.SubmitRows(c.Caller, func(body []byte) (t core.Table, err error) {
		if t.Request, in, err = parseInference(body, c.R.Header.Get(HeaderLength)); err != nil {
			return t, problem.Malformed(err)
		}
		name := c.R.PathValue("name")
		if t.Model != "" && t.Model != name {
			return t, problem.New(problem.Invalid, "model: the body says %.128q and the path %q", t.Model, name)
		}
		t.Model, t.Pins.Version, t.KeptBytes = name, c.R.PathValue("version"), in.size()
		for _, output := range in.Outputs {
			t.Pins.Outputs = append(t.Pins.Outputs, output.Name)
		}
		return t, nil
	})
	if err != nil {
		return err
	}
	if len(rows.Requests) == 1 {
		c.NoteSaturated(rows.Requests[0].Saturated)
	}
	if err := h.Core.AwaitRows(c.Caller, rows); err != nil {
		return err
	}
	return in.answer(c, rows.ID, rows.Requests)
}

// joinOutputs concatenates the rows' outputs along their first dimension.
func joinOutputs(rows []*core.Request) ([]receipt.Tensor, error) {
	first := rows[0].Outcome.Outputs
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
		if !slices.EqualFunc(first, r.Outcome.Outputs, sameKind) {
			return nil, problem.New(problem.Conflict,
				"the rows were accepted for versions with different outputs; fetch each by its ID, such as %s", r.Outcome.ID)
		}
		for i, t := range r.Outcome.Outputs {
			joined[i].Data, joined[i].Text = append(joined[i].Data, t.Data...), append(joined[i].Text, t.Text...)
		}
	}
	return joined, nil
}

func sameKind(a, b receipt.Tensor) bool {
	return a.Name == b.Name && a.Datatype == b.Datatype && slices.Equal(a.Shape, b.Shape)
}

// describeRows returns an answer's parameters. The protocol allows no list there, so commas join the rows' values.
func describeRows(rows []*core.Request) map[string]string {
	var ids, models, inputs, receipts, saturated []string
	for i, r := range rows {
		o := r.Outcome
		ids, receipts = append(ids, o.ID), append(receipts, "/v1/requests/"+o.ID+"/receipt")
		models, inputs = append(models, o.ModelCommitment.String()), append(inputs, o.InputCommitment.String())
		if len(r.Saturated)+len(o.Saturated) > 0 {
			saturated = append(saturated, fmt.Sprint(i))
		}
	}
	parameters := map[string]string{"model_commitment": join(models), "input_commitment": join(inputs), "receipt": join(receipts)}
	if len(rows) > 1 {
		parameters["ids"], parameters["saturated_rows"] = join(ids), join(saturated)
	} else if len(saturated) > 0 {
		parameters["saturated"] = slices.Concat(rows[0].Saturated, rows[0].Outcome.Saturated).String()
	}
	return parameters
}

func join(texts []string) string { return strings.Join(texts, ",") }
