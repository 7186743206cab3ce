package scheduler

import (
	"time"

	"github.com/sliceproof/sliceproof/internal/importer"
	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/proverapi"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/dispute"
	"github.com/sliceproof/sliceproof/internal/store/modelfile"
)

// referee runs a chunk on which provers disagree.
func (t *term) referee(b *batch, c command.Referee) {
	t.refereeing <- struct{}{}
	defer func() { <-t.refereeing }()
	v := b.version
	for ok := t.ctx.Err() == nil; ok; ok = process.Sleep(t.ctx, time.Second) {
		t.mu.Lock()
		wanted := t.batches[b.Batch] != nil
		t.mu.Unlock()
		if !wanted {
			return
		}
		var m *model.Model
		err := t.withWeights(v, func() (err error) {
			if v.model == nil {
				v.model, err = t.importModel(v.onnx)
			}
			m = v.model
			return err
		})
		var truth *dispute.Answer
		if err == nil {
			result, _ := proverapi.RunResult(m.Forward(b.codes(c.Chunk), b.boundaries))
			truth, err = b.runAnswer(c.Chunk, result)
		}
		if err == nil {
			t.metrics.refereed.Inc()
			t.step(func(p *plan.Planner, now time.Time) { p.Refereed(now, c, truth) })
			return
		}
		t.Log.Error("can't referee a forward pass", "batch", b.ID, "error", err)
	}
}

func (t *term) importModel(f *modelfile.File) (*model.Model, error) {
	onnx, err := t.files.All(t.ctx, f)
	if err != nil {
		return nil, err
	}
	return importer.Import(onnx)
}
