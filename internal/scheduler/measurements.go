package scheduler

import (
	"context"
	"encoding/json"
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/shape"
)

// What the planner has measured is kept in the stores' cached values, as JSON, so that the next scheduler
// can admit requests at once. Each version has one for its costs.
const (
	costsName  = "costs"
	speedsName = "speeds"
	saveEvery  = 20 * time.Second
)

// fleetKey stands in for a model commitment in the key of the provers' speeds.
var fleetKey shape.Digest

// loadMeasured leaves value as it is if it can't be read, since it can be measured again.
func (t *term) loadMeasured(model shape.Digest, name string, value any) {
	if data, err := t.Store.Cached(t.ctx, model, name); err == nil && json.Unmarshal(data, value) != nil {
		t.Log.Warn("saved measurements are unreadable", "name", name)
	}
}

func (t *term) saveMeasured(ctx context.Context, model shape.Digest, name string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return t.Store.PutCached(ctx, model, name, data)
}

// measured saves a version's costs and the provers' speeds now and then. It needs the term's lock.
func (t *term) measured(c command.Measured) {
	if v := t.versions[c.Model]; time.Since(v.saved) > saveEvery {
		v.saved = time.Now()
		go t.saveMeasured(t.ctx, c.Model, costsName, c.Costs)
	}
	if time.Since(t.speedsSaved) > saveEvery {
		t.speedsSaved = time.Now()
		go t.saveMeasured(t.ctx, fleetKey, speedsName, t.planner.Record())
	}
}

// saveTrial saves all that a trial has measured.
func (t *term) saveTrial(ctx context.Context, end command.Tried) error {
	var record capacity.Record
	t.step(func(p *plan.Planner, _ time.Time) { record = p.Record() })
	if err := t.saveMeasured(ctx, fleetKey, speedsName, record); err != nil {
		return err
	}
	return t.saveMeasured(ctx, end.Model, costsName, end.Costs)
}
