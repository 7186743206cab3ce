package clients

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/checker/history"
)

// KeepMixing sends an infer of several rows, and a request that will take only one version, a few times a second until ctx ends.
func (c *Clients) KeepMixing(ctx context.Context) {
	rng := rand.New(rand.NewPCG(uint64(c.Now()), 0))
	for Sleep(ctx, 400*time.Millisecond) {
		s, id := story{c, rand.New(rand.NewPCG(rng.Uint64(), 0))}, fmt.Sprint("mixed-", c.Now().Milliseconds())
		c.stories.Go(func() {
			key := history.Key{Tenant: c.tenants[0], ID: id + "-pinned"}
			only := c.setup.Versions[s.rng.IntN(c.model.Versions)].Commitment
			s.insist(c.life, history.Call{Kind: history.Put, Key: key, Sent: s.submission(key.Tenant), Only: only})
			s.stories.Go(func() { s.follow(c.life, key) })
			s.inferRows(c.life, history.Key{Tenant: key.Tenant, ID: id})
		})
	}
}

// inferRows makes one call, which the history has as an infer for each row. The rows must be recorded together or not at all.
func (s story) inferRows(ctx context.Context, key history.Key) {
	sent := s.submission(key.Tenant)
	request := s.setup.Request(key.ID, sent)
	request.Inputs = slices.Clone(request.Inputs)
	rows := make([]history.Call, 2+s.rng.IntN(4))
	for i, input := range request.Inputs {
		request.Inputs[i].Shape, request.Inputs[i].Data = append([]int{len(rows)}, input.Shape[1:]...), nil
	}
	for r := range rows {
		for sent.Claim = s.rng.IntN(claims); !slices.Equal(s.setup.Claims[sent.Claim][0].Shape[1:], request.Inputs[0].Shape[1:]); {
			sent.Claim = s.rng.IntN(claims) // since the rows of one call have one length
		}
		rows[r] = history.Call{Kind: history.Infer, Key: history.Key{Tenant: key.Tenant, ID: fmt.Sprint(key.ID, ".", r)}, Sent: sent}
		for i, input := range s.setup.Claims[sent.Claim] {
			request.Inputs[i].Data = append(request.Inputs[i].Data, input.Data...)
		}
	}
	data, _ := json.Marshal(request) // it was parsed from JSON
	var body bytes.Buffer
	gateway, from := s.rng.IntN(len(s.layout.Gateways)), s.Now()
	url := s.layout.Gateways[gateway] + "/v2/models/" + sent.Model + "/infer"
	status, header := s.send(ctx, callTime+pollTime, http.MethodPost, url, s.layout.Tenants[key.Tenant], data, &body)
	span := history.Span{From: from, To: s.Now()}
	var answer struct {
		Outputs []receipt.Tensor
		Error   string
	}
	json.Unmarshal(body.Bytes(), &answer) // the judge will miss the fields
	for r, row := range rows {
		row.Span, row.Gateway, row.Status, row.RetryAfter = span, gateway, status, header.Get("Retry-After")
		row.Abandoned = status == history.NoAnswer && span.To-span.From >= callTime+pollTime
		if row.Answer.Error = answer.Error; status == http.StatusGone { // which does not say which row failed
			row.Status, row.Abandoned = history.NoAnswer, true
		}
		for _, output := range answer.Outputs {
			if n := len(output.Data) / len(rows); len(output.Shape) > 0 {
				output.Shape, output.Data = append([]int{1}, output.Shape[1:]...), output.Data[r*n:][:n]
			}
			row.Answer.Outputs = append(row.Answer.Outputs, output)
		}
		s.keep(row)
	}

	var seen *history.Key
	for _, row := range slices.Concat(rows, rows) {
		switch got := s.insist(ctx, history.Call{Kind: history.Get, Key: row.Key}); {
		case got.Status == http.StatusOK || got.Status == http.StatusAccepted:
			seen = &row.Key
		case got.Status == http.StatusNotFound && seen != nil:
			s.record(history.Demand{Span: got.Span, Promise: history.OneOutcome, What: "the rows of an infer are recorded together",
				Unmet: fmt.Sprintf("%v was, and %v was not", *seen, row.Key)})
		}
	}
	for _, row := range rows {
		s.stories.Go(func() { s.follow(ctx, row.Key) })
	}
}
