package scheduler

import (
	"time"

	"go.opentelemetry.io/otel/attribute"

	"github.com/sliceproof/sliceproof/internal/base/tracing"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/receipt"
)

// recordTraces tells of the stages of a stack's requests, once its results are stored. A job has them once for each batch.
func recordTraces(s *command.Stack, proved, sealed time.Time) {
	stored := time.Now()
	for _, p := range s.Batches {
		if p.Batch.Trial() {
			continue
		}
		b, recorded := contents(p.Batch), map[string]bool{"": true}
		stages := []tracing.Stage{{Name: "queue", End: proved.Add(-p.Took)}, {Name: "prove", End: proved}, {Name: "seal", End: sealed}, {Name: "store", End: stored}}
		for _, r := range b.members() {
			if recorded[r.Trace] {
				continue
			}
			recorded[r.Trace] = true
			tracing.Record(r.Trace, r.Accepted, stages,
				attribute.String("sliceproof.tenant", r.Header.Key.Tenant), attribute.Stringer("sliceproof.service_class", r.Class),
				attribute.String("sliceproof.model", r.Header.ModelName), attribute.Stringer("sliceproof.commitment", receipt.Digest(b.Model)),
				attribute.String("sliceproof.batch", b.ID), attribute.Int("sliceproof.rows", b.Rows), attribute.Int("sliceproof.slices", b.Slices))
		}
	}
}
