// Package tracing follows a caller's W3C traceparent with OpenTelemetry, from the gateway's call to the request's seal.
//
// It promises to record nothing unless the operator has named a collector, and to start no trace of its own. It imports nothing of the project.
package tracing

import (
	"context"
	"log/slog"
	"os"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/sdk/resource"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
)

const header = "traceparent"

// tracer is looked up each time, since a node that starts again within its process has a new provider.
func tracer() trace.Tracer { return otel.Tracer("sliceproof") }

// Export sends the process's spans to the collector that the OTEL_EXPORTER_OTLP_ variables name, if they name one, until stop is called.
func Export(ctx context.Context, role, node string, log *slog.Logger) (stop func(), _ error) {
	if os.Getenv("OTEL_EXPORTER_OTLP_ENDPOINT")+os.Getenv("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT") == "" {
		return func() {}, nil
	}
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) { log.Warn("can't send spans", "error", err) }))
	exporter, err := otlptracehttp.New(ctx)
	if err != nil {
		return nil, err
	}
	named := resource.WithAttributes(attribute.String("service.name", "sliceproof-"+role), attribute.String("service.instance.id", node))
	source, err := resource.New(ctx, named, resource.WithFromEnv())
	if err != nil {
		return nil, err
	}
	provider := sdk.NewTracerProvider(sdk.WithBatcher(exporter), sdk.WithResource(source))
	otel.SetTracerProvider(provider)
	return func() {
		soon, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		provider.Shutdown(soon) // which loses the spans that it can't send
	}, nil
}

func under(ctx context.Context, traceparent string) context.Context {
	return propagation.TraceContext{}.Extract(ctx, propagation.MapCarrier{header: traceparent})
}

// Serve starts the span of a call. It records nothing if the traceparent is missing or malformed.
func Serve(ctx context.Context, name, traceparent string) (context.Context, trace.Span) {
	if traceparent != "" {
		if parent := under(ctx, traceparent); trace.SpanContextFromContext(parent).IsValid() {
			return tracer().Start(parent, name, trace.WithSpanKind(trace.SpanKindServer))
		}
	}
	return ctx, trace.SpanFromContext(ctx)
}

// Parent returns the traceparent to keep with a request, or "" if its call is not being recorded.
func Parent(ctx context.Context) string {
	if !trace.SpanFromContext(ctx).IsRecording() {
		return ""
	}
	carrier := propagation.MapCarrier{}
	propagation.TraceContext{}.Inject(ctx, carrier)
	return carrier[header]
}

// A Stage begins when the one before it ends.
type Stage struct {
	Name string
	End  time.Time
	// Parts, if there are any, divide the stage.
	Parts []Stage
}

// Record adds a span for each of some stages that are over.
func Record(traceparent string, start time.Time, stages []Stage, attributes ...attribute.KeyValue) {
	record(under(context.Background(), traceparent), start, stages, attributes)
}

func record(parent context.Context, start time.Time, stages []Stage, attributes []attribute.KeyValue) {
	for _, stage := range stages {
		ctx, span := tracer().Start(parent, stage.Name, trace.WithTimestamp(start), trace.WithAttributes(attributes...))
		record(ctx, start, stage.Parts, nil)
		if stage.End.After(start) { // which was read from another clock
			start = stage.End
		}
		span.End(trace.WithTimestamp(start))
	}
}
