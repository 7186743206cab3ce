//go:build linux

package operating

import (
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	collected "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	otlp "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// spans has what the nodes of all the tests have sent to their collector, by trace and name.
var spans sync.Map

func init() {
	collector := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var sent collected.ExportTraceServiceRequest
		body, _ := io.ReadAll(r.Body)
		proto.Unmarshal(body, &sent)
		for _, node := range sent.ResourceSpans {
			for _, span := range node.ScopeSpans[0].Spans {
				spans.Store(hex.EncodeToString(span.TraceId)+span.Name, span)
			}
		}
	}))
	os.Setenv("OTEL_EXPORTER_OTLP_ENDPOINT", collector.URL)
	os.Setenv("OTEL_BSP_SCHEDULE_DELAY", "200")
}

func (s *story) traces(t *testing.T) {
	for route, call := range map[string][2]string{
		"PUT /v1/requests/{id}": {"/v1/requests/traced", `{"model": "fraud", ` + s.claim[1:]},
		"PUT /v1/jobs/{job}":    {"/v1/jobs/traced?model=fraud", `{"id": "1", ` + s.claim[1:]},
	} {
		trace, caller := cluster.HashToken(t.Name() + route)[:32], "00f067aa0ba902b7"
		e2e.Eventually(t, func() bool {
			request := e2e.Must(http.NewRequest("PUT", s.Layout.Gateways[0]+call[0], strings.NewReader(call[1])))
			request.Header = http.Header{"Authorization": {"Bearer " + s.Layout.Tenants["insurer-02"]}, "Traceparent": {fmt.Sprintf("00-%s-%s-01", trace, caller)}}
			response, err := s.HTTP.Do(request)
			return err == nil && response.Body.Close() == nil && response.StatusCode < 300
		})
		var found []*otlp.Span
		for _, name := range []string{route, "queue", "prove", "seal", "store"} {
			e2e.Eventually(t, func() bool { _, ok := spans.Load(trace + name); return ok })
			span, _ := spans.Load(trace + name)
			found = append(found, span.(*otlp.Span))
		}
		if hex.EncodeToString(found[0].ParentSpanId) != caller || found[3].StartTimeUnixNano != found[2].EndTimeUnixNano ||
			slices.ContainsFunc(found, func(span *otlp.Span) bool { return strings.Contains(span.String(), "traced") }) {
			t.Errorf("the spans are out of order, or name the request: %v", found)
		}
	}
}
