package scheduler

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/demand"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// measurements keeps what the planner has measured in the stores' cached values, as JSON, so that the next scheduler
// can admit requests at once. Each version has one for its costs.
type measurements struct {
	*tenure
	// loading ends once speeds and scaling are as the last scheduler saved them.
	loading sync.WaitGroup
	speeds  capacity.Record
	// These belong to the term's lock.
	speedsSaved, scalingSaved time.Time
	scaling                   demand.Record // as it was last saved
}

const (
	costsName   = "costs"
	speedsName  = "speeds"
	scalingName = "scaling"
	saveEvery   = 20 * time.Second
)

// fleetKey stands in for a model commitment in the key of the provers' speeds.
var fleetKey shape.Digest

func (m *measurements) startLoading() {
	m.loading.Go(func() { m.load(fleetKey, speedsName, &m.speeds) })
	m.loading.Go(func() { m.load(fleetKey, scalingName, &m.scaling) })
}

// load leaves value as it is if it can't be read in time, since it can be measured again. A new term waits for it.
func (m *measurements) load(model shape.Digest, name string, value any) {
	ctx, cancel := context.WithTimeout(m.ctx, recoveryTime)
	defer cancel()
	if data, err := m.Store.Cached(ctx, model, name); err == nil && json.Unmarshal(data, value) != nil {
		m.Log.Warn("saved measurements are unreadable", "name", name)
	}
}

func (m *measurements) save(ctx context.Context, model shape.Digest, name string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return m.Store.PutCached(ctx, model, name, data)
}

func (m *measurements) saveOrWarn(model shape.Digest, name string, value any) {
	if err := m.save(m.ctx, model, name, value); err != nil && m.ctx.Err() == nil && m.logLimiter.Allow() {
		m.Log.Warn("can't save measurements", "name", name, "error", err)
	}
}

// update saves a version's costs and the provers' speeds now and then. It needs the term's lock.
func (m *measurements) update(p *plan.Planner, v *lengthClass, costs capacity.Costs) {
	if time.Since(v.saved) > saveEvery {
		v.saved = time.Now()
		go m.saveOrWarn(v.commitment, v.costsName(), costs)
	}
	if time.Since(m.speedsSaved) > saveEvery {
		m.speedsSaved = time.Now()
		go m.saveOrWarn(fleetKey, speedsName, p.Record())
	}
}

// updateScaling saves what an autoscaler is asked for as soon as that changes, since the next scheduler must not ask for less.
// The typical prover's speed changes all the time, and is saved only now and then. It needs the term's lock.
func (m *measurements) updateScaling(now demand.Record) {
	saved := m.scaling
	if saved.Speed > 0 && time.Since(m.scalingSaved) < saveEvery {
		saved.Speed = now.Speed
	}
	if saved != now {
		m.scaling, m.scalingSaved = now, time.Now()
		go m.saveOrWarn(fleetKey, scalingName, now)
	}
}

// saveTrial saves all that a trial has measured.
func (m *measurements) saveTrial(ctx context.Context, end command.Tried, speeds capacity.Record) error {
	if err := m.save(ctx, fleetKey, speedsName, speeds); err != nil {
		return err
	}
	return m.save(ctx, end.Model, costsName, end.Costs)
}
