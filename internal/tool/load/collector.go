package load

import (
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"go.opentelemetry.io/otel/trace"
	"go.opentelemetry.io/otel/trace/noop"
	otlp "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"
)

// exportWait is long enough for the nodes to send their last spans.
const exportWait = 500 * time.Millisecond

// A Collector takes the spans that the nodes record of a run's requests, as any collector of OpenTelemetry would.
type Collector struct {
	listener net.Listener
	// A trace's ID is this prefix, and then the number of its request.
	prefix uint64

	mu    sync.Mutex
	spans map[trace.TraceID]map[string]interval // by the span's name
}

type interval struct{ start, end time.Time }

// NewCollector listens on a host and port. Port 0 takes a free one.
func NewCollector(address string) (*Collector, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	c := &Collector{listener: listener, prefix: rand.Uint64() | 1, spans: map[trace.TraceID]map[string]interval{}}
	go http.Serve(listener, http.HandlerFunc(c.receive))
	return c, nil
}

// Close stops listening.
func (c *Collector) Close() error { return c.listener.Close() }

// Environment has the variables that make a node send its spans here, and soon.
func (c *Collector) Environment() []string {
	return []string{
		"OTEL_EXPORTER_OTLP_TRACES_ENDPOINT=http://" + c.listener.Addr().String() + "/v1/traces", "OTEL_EXPORTER_OTLP_TRACES_COMPRESSION=none",
		"OTEL_TRACES_SAMPLER=parentbased_always_on", "OTEL_BSP_SCHEDULE_DELAY=200", "OTEL_BSP_MAX_QUEUE_SIZE=65536",
	}
}

func (c *Collector) receive(w http.ResponseWriter, r *http.Request) {
	var sent otlp.TracesData // which is encoded as a request to export is
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, 16<<20))
	if err != nil || proto.Unmarshal(body, &sent) != nil {
		http.Error(w, "these are not spans", http.StatusBadRequest)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, resource := range sent.ResourceSpans {
		for _, scope := range resource.ScopeSpans {
			for _, span := range scope.Spans {
				var id trace.TraceID
				if copy(id[:], span.TraceId); c.spans[id] != nil {
					c.spans[id][span.Name] = interval{time.Unix(0, int64(span.StartTimeUnixNano)), time.Unix(0, int64(span.EndTimeUnixNano))}
				}
			}
		}
	}
}

// follow returns a context whose request the client and the nodes will trace.
func (c *Collector) follow(ctx context.Context) (context.Context, trace.TraceID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var id trace.TraceID
	binary.BigEndian.PutUint64(id[:], c.prefix)
	binary.BigEndian.PutUint64(id[8:], uint64(len(c.spans)))
	c.spans[id] = map[string]interval{}
	caller := trace.NewSpanContext(trace.SpanContextConfig{TraceID: id, SpanID: trace.SpanID{1}, TraceFlags: trace.FlagsSampled})
	return trace.ContextWithSpan(ctx, callerSpan{collector: c, context: caller}), id
}

// A callerSpan keeps each event that the client adds to it, as a span of that name which ends then.
type callerSpan struct {
	noop.Span
	collector *Collector
	context   trace.SpanContext
}

func (s callerSpan) SpanContext() trace.SpanContext { return s.context }

func (s callerSpan) AddEvent(name string, _ ...trace.EventOption) {
	now := time.Now()
	s.collector.mu.Lock()
	defer s.collector.mu.Unlock()
	s.collector.spans[s.context.TraceID()][name] = interval{end: now}
}
