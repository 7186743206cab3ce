package scheduler

import (
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/importer"
	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/scheduler/wire"
)

// referee runs a chunk on which provers disagree.
func (t *term) referee(b *batch, chunk int) {
	t.refereeing <- struct{}{}
	defer func() { <-t.refereeing }()
	v := b.version
	for ok := t.ctx.Err() == nil; ok; ok = cluster.Sleep(t.ctx, time.Second) {
		t.mu.Lock()
		wanted := t.batches[b.Batch] != nil
		t.mu.Unlock()
		if !wanted {
			return
		}
		var m *model.Model
		err := t.withWeights(v, func() (err error) {
			if v.model == nil {
				v.model, err = importer.Import(v.onnx)
			}
			m = v.model
			return err
		})
		var truth *plan.Answer
		if err == nil {
			result, _ := wire.RunResult(m.Forward(b.codes(chunk), v.boundaries))
			truth, err = b.runAnswer(chunk, result)
		}
		if err == nil {
			t.metrics.refereed.Inc()
			t.step(func(m *plan.Machine, now time.Time) { m.Refereed(now, b.Batch, chunk, truth) })
			return
		}
		t.Log.Error("can't referee a forward pass", "batch", b.ID, "error", err)
	}
}
