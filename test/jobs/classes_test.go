//go:build linux

package jobs

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

func (s *story) classes(t *testing.T) {
	s.Refused(t, "deadline", "model activate fraud", s.v1, "--target-latency 9000h --dir cluster")
	s.Run(t, 0, nil, "model activate fraud", s.v2, "--target-latency 7s --dir cluster")
	s.Run(t, 0, nil, "model activate fraud", s.v1, "--dir cluster")
	if models := e2e.Must(s.Admin.Models(t.Context())); models[0].TargetLatency != 7 {
		t.Errorf("the name's target did not outlast a switch: %+v", models)
	}

	var tenant struct{ Token string }
	s.Run(t, 0, &tenant, "tenant add thrifty --live-rate 1 --dir cluster")
	s.Run(t, 0, nil, "submit claims.jsonl --service-class standard --no-salt --name fraud --model", s.v1, "--tenant thrifty --dir cluster --out thrifty")
	claim, sent := e2e.Must(receipt.ParseRequest(s.claims[0])), 0
	claim.ID, claim.Model = "", "fraud"
	e2e.Eventually(t, func() bool {
		sent++
		code, body := s.Call(tenant.Token, "PUT", fmt.Sprint(s.Layout.Gateways[sent%2], "/v1/requests/live-", sent), string(e2e.Must(claim.MarshalJSON())))
		return code == 429 && bytes.Contains(body, []byte("1 live requests a second"))
	})

	sum := func(role cluster.Role, texts ...string) (sum float64) {
		for _, node := range s.Nodes(role) {
			sum += s.Metric(node, append(texts, `class="standard"`)...)
		}
		return sum
	}
	e2e.Eventually(t, func() bool {
		return min(sum(cluster.Gateway, "gateway_requests_total", "accepted"), sum(cluster.Scheduler, "request_seconds_count")) >= float64(len(s.claims))
	})
}
