package scheduler

import (
	"sync"
	"time"

	"go.opentelemetry.io/otel/attribute"

	"github.com/sliceproof/sliceproof/internal/base/tracing"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// provingTimes are when a batch's tasks of each kind last had a good answer. For a stack, it is when a prover first began one.
type provingTimes struct {
	mu sync.Mutex
	at [shape.Kinds]time.Time
}

func (p *provingTimes) note(kind shape.Kind, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.at[shape.Stack].IsZero() {
		p.at[kind] = now
	}
}

// parts divides the time from the batch's closing to its stack's proof. A step that the batch did not have takes no time.
func (p *provingTimes) parts(proved time.Time) []tracing.Stage {
	p.mu.Lock()
	defer p.mu.Unlock()
	leaves := p.at[shape.Slice]
	if p.at[shape.Ends].After(leaves) {
		leaves = p.at[shape.Ends]
	}
	return []tracing.Stage{
		{Name: "forward", End: p.at[shape.Run]}, {Name: "slices", End: leaves}, {Name: "joins", End: p.at[shape.Join]},
		{Name: "await-stack", End: p.at[shape.Stack]}, {Name: "stack", End: proved},
	}
}

// traceHeard tells how long a lone request took to be committed and to reach this scheduler. That is the first part of its "queue".
func traceHeard(r *store.Request, now time.Time) {
	if r.Trace != "" {
		tracing.Record(r.Trace, r.Accepted, []tracing.Stage{{Name: "record", End: now}})
	}
}

// recordTraces tells of the stages of a stack's requests, once its results are stored. A job has them once for each batch.
func recordTraces(s *command.Stack, proved, sealed time.Time) {
	stored := time.Now()
	for _, p := range s.Batches {
		if p.Batch.Trial() {
			continue
		}
		b, recorded := contents(p.Batch), map[string]bool{"": true}
		stages := []tracing.Stage{{Name: "queue", End: proved.Add(-p.Took)}, {Name: "prove", End: proved, Parts: b.proving.parts(proved)}, {Name: "seal", End: sealed}, {Name: "store", End: stored}}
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
