package inference

// This file is the Open Inference Protocol's infer call. Each of its rows is a request of its own.

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/core"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/receipt"
)

// Infer submits the call's rows and waits for their verified results.
func (h *Handler) Infer(c *call.Call) error {
	name, jsonLength := c.R.PathValue("name"), c.R.Header.Get(HeaderLength)
	outline := func(body []byte) (core.Outline, bool) { return outlineInference(name, body, jsonLength) }
	in, rows, err := h.submit(c, outline, func(body []byte) (p parsed, err error) {
		p.name, p.version = name, c.R.PathValue("version")
		p.request, p.asked, err = parseInference(body, jsonLength)
		return p, err
	})
	if err != nil {
		return err
	}
	return in.answer(c, rows.ID, rows.Requests)
}

// parsed is an infer call, from HTTP or gRPC.
type parsed struct {
	name, version string
	request       *receipt.Request
	asked         *inference // of the answer
}

func (h *Handler) submit(
	c *call.Call, outline func(body []byte) (core.Outline, bool), parse func(body []byte) (parsed, error),
) (in *inference, _ *core.Rows, _ error) {
	rows, err := h.Core.SubmitRows(c.Caller, core.Format{Outline: outline, Parse: func(body []byte) (t core.Table, _ error) {
		p, err := parse(body)
		if err != nil {
			return t, problem.Malformed(err)
		}
		t.Request, in = p.request, p.asked
		if t.Model != "" && t.Model != p.name {
			return t, problem.New(problem.Invalid, "model: the body says %.128q and the path %q", t.Model, p.name)
		}
		t.Model, t.Pins.Version, t.KeptBytes = p.name, p.version, in.size()
		for _, output := range in.Outputs {
			t.Pins.Outputs = append(t.Pins.Outputs, output.Name)
		}
		return t, nil
	}})
	if err != nil {
		return nil, nil, err
	}
	if len(rows.Requests) == 1 {
		c.NoteSaturated(rows.Requests[0].Saturated)
	}
	return in, rows, h.Core.AwaitRows(c.Caller, rows)
}

// chooseOutputs returns the rows' outputs that were asked for, or all if none were named.
func (in *inference) chooseOutputs(rows []*core.Request) ([]receipt.Tensor, error) {
	joined, err := joinOutputs(rows)
	return slices.DeleteFunc(slices.Clone(joined), func(t receipt.Tensor) bool { return len(in.Outputs) > 0 && in.indexOf(t) < 0 }), err
}

func (in *inference) indexOf(output receipt.Tensor) int {
	return slices.IndexFunc(in.Outputs, func(w wireTensor) bool { return w.Name == output.Name })
}

// commonVersion returns "" if a switch fell between two rows.
func commonVersion(rows []*core.Request) string {
	first := rows[0].Status.Header.Model
	if slices.ContainsFunc(rows, func(r *core.Request) bool { return r.Status.Header.Model != first }) {
		return ""
	}
	return receipt.Digest(first).String()
}

func batchIsFirst(shape []int) bool { return len(shape) > 0 && shape[0] == 1 }

// joinOutputs concatenates the rows' outputs along their first dimension, or along a new one if that is not the batch.
func joinOutputs(rows []*core.Request) ([]receipt.Tensor, error) {
	first := rows[0].Outcome.Outputs
	if len(rows) == 1 {
		return first, nil
	}
	joined := make([]receipt.Tensor, len(first))
	for i, t := range first {
		joined[i] = receipt.Tensor{Name: t.Name, Datatype: t.Datatype, Shape: []int{len(rows)}}
		if batchIsFirst(t.Shape) {
			t.Shape = t.Shape[1:]
		}
		joined[i].Shape = append(joined[i].Shape, t.Shape...)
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
	var ids, models, inputs, receipts, salts, saturated []string
	var reasons [][]receipt.Reason
	for i, r := range rows {
		o := r.Outcome
		ids, receipts = append(ids, o.ID), append(receipts, "/v1/requests/"+o.ID+"/receipt")
		models, inputs = append(models, o.ModelCommitment.String()), append(inputs, o.InputCommitment.String())
		salts = append(salts, hex.EncodeToString(r.Salt))
		reasons = append(reasons, o.TopReasons)
		if len(r.Saturated)+len(o.Saturated) > 0 {
			saturated = append(saturated, fmt.Sprint(i))
		}
	}
	parameters := map[string]string{"model_commitment": join(models), "input_commitment": join(inputs), "receipt": join(receipts)}
	if slices.Max(salts) != "" {
		parameters["salt"] = join(salts)
	}
	if slices.ContainsFunc(reasons, func(top []receipt.Reason) bool { return top != nil }) {
		text, _ := json.Marshal(reasons) // A name may have a comma. No share is NaN or infinite.
		parameters["top_reasons"] = string(text)
	}
	if len(rows) > 1 {
		parameters["ids"], parameters["saturated_rows"] = join(ids), join(saturated)
	} else if len(saturated) > 0 {
		parameters["saturated"] = slices.Concat(rows[0].Saturated, rows[0].Outcome.Saturated).String()
	}
	return parameters
}

func join(texts []string) string { return strings.Join(texts, ",") }
