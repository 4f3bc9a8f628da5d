package recorder

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"arbiter/internal/timeline"
	"arbiter/internal/wire/redact"
)

const (
	// maxQueuedSpans holds an epoch of 10,000 tasks. Further spans are dropped while the endpoint is slow.
	maxQueuedSpans = 1 << 14
	flushTimeout   = time.Second
)

// traceExporter sends timelines through OpenTelemetry.
type traceExporter struct{ provider *sdktrace.TracerProvider }

func newTraceExporter(url, replica string, logger *slog.Logger) (*traceExporter, error) {
	exporter, err := otlptracehttp.New(context.Background(), otlptracehttp.WithEndpointURL(url))
	if err != nil {
		return nil, fmt.Errorf("timeline.otlp_url: %w", redact.Error(err, url))
	}
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) {
		logger.Warn("timeline.otlp_url has not received a trace", "error", redact.Error(err, url))
	}))
	return &traceExporter{sdktrace.NewTracerProvider(
		sdktrace.WithBatcher(exporter, sdktrace.WithMaxQueueSize(maxQueuedSpans)),
		sdktrace.WithResource(resource.NewSchemaless(
			attribute.String("service.name", "arbiter"), attribute.String("service.instance.id", replica))),
	)}, nil
}

// exportTimeline queues one trace, and does not block.
func (e *traceExporter) exportTimeline(t *timeline.Timeline) {
	tracer := e.provider.Tracer("arbiter/timeline")
	addSpan := func(
		parent context.Context, name string, i timeline.Interval, fields ...attribute.KeyValue,
	) context.Context {
		ctx, span := tracer.Start(parent, name,
			trace.WithTimestamp(time.UnixMilli(i.StartUnixMs)), trace.WithAttributes(fields...))
		span.End(trace.WithTimestamp(time.UnixMilli(i.EndUnixMs)))
		return ctx
	}
	var whole timeline.Interval
	for _, phase := range t.Phases {
		whole = whole.Extend(phase.Interval)
	}
	root := addSpan(context.Background(), "epoch", whole,
		attribute.Int64("epoch", int64(t.Epoch)), attribute.Int64("delay_ms", t.DelayMs),
		attribute.String("cause", string(t.Cause.Kind)), attribute.String("critical_path", t.CriticalPath))
	proofPhase := root
	for _, phase := range t.Phases {
		ctx := addSpan(root, string(phase.Name), phase.Interval, attribute.Int64("delay_ms", phase.DelayMs))
		if phase.Name == timeline.PhaseProofs {
			proofPhase = ctx
		}
	}
	for _, outage := range t.Outages {
		addSpan(root, "outage", outage.Interval,
			attribute.String("service", string(outage.Service)), attribute.String("machine", outage.Machine))
	}
	proofs := map[uint32]context.Context{}
	for _, proof := range t.Proofs {
		proofs[proof.Segment] = addSpan(proofPhase, "proof", proof.Interval,
			attribute.Int("segment", int(proof.Segment)))
	}
	for _, task := range t.Tasks {
		addSpan(proofs[task.Segment], task.Kind,
			timeline.Interval{StartUnixMs: task.StartUnixMs, EndUnixMs: task.EndUnixMs},
			attribute.String("machine", task.Machine), attribute.String("outcome", task.Outcome),
			attribute.Int64("cpu_ms", task.CPUTimeMs), attribute.Bool("critical", task.IsCritical))
	}
}

func (e *traceExporter) close() {
	ctx, cancel := context.WithTimeout(context.Background(), flushTimeout)
	defer cancel()
	_ = e.provider.Shutdown(ctx) // The error handler has logged any failure.
}
