package scheduler

import (
	"context"
	"encoding/json"
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/capacity"
)

// What the planner has measured is kept in the stores' notes, as JSON, so that the next scheduler
// can admit requests at once. Each version has a note of its costs.
const (
	noteCosts  = "costs"
	noteSpeeds = "speeds"
	saveEvery  = 20 * time.Second
)

// fleetNotes stands in for a model commitment in the note of the provers' speeds.
var fleetNotes plan.Digest

// readNote leaves value as it is if the note can't be read, since all notes can be measured again.
func (t *term) readNote(model plan.Digest, name string, value any) {
	if data, err := t.Store.Note(t.ctx, model, name); err == nil && json.Unmarshal(data, value) != nil {
		t.Log.Warn("a note of measurements is unreadable", "note", name)
	}
}

func (t *term) writeNote(ctx context.Context, model plan.Digest, name string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return t.Store.PutNote(ctx, model, name, data)
}

// measured saves a version's costs and the provers' speeds now and then. It needs the term's lock.
func (t *term) measured(c plan.Measured) {
	if v := t.versions[c.Model]; time.Since(v.saved) > saveEvery {
		v.saved = time.Now()
		go t.writeNote(t.ctx, c.Model, noteCosts, c.Costs)
	}
	if time.Since(t.speedsSaved) > saveEvery {
		t.speedsSaved = time.Now()
		go t.writeNote(t.ctx, fleetNotes, noteSpeeds, t.planner.Record())
	}
}

// saveTrial saves all that a trial has measured.
func (t *term) saveTrial(ctx context.Context, end plan.Tried) error {
	var record capacity.Record
	t.step(func(p *plan.Planner, _ time.Time) { record = p.Record() })
	if err := t.writeNote(ctx, fleetNotes, noteSpeeds, record); err != nil {
		return err
	}
	return t.writeNote(ctx, end.Model, noteCosts, end.Costs)
}
