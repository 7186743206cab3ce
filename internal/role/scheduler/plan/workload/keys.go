package workload

import (
	"maps"

	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// A prover hashes a key for its first proof under it, which for a small batch takes several times as long as the proof.
// An exchange has thousands of keys. If that were not foreseen, provers would seem late with each, and a version's
// trial would make all its rows seem several times as dear as they are.

// maxKeys bounds those that are remembered of one prover. Its own memory of them has a bound too.
const maxKeys = 4096

// hashedKeys are those that one session of a prover has used.
type hashedKeys struct {
	session uint64
	keys    map[shape.Key]bool
}

type keysByProver map[*fleet.Prover]hashedKeys

func (k keysByProver) has(prover *fleet.Prover, key shape.Key) bool {
	return k[prover].session == prover.Session && k[prover].keys[key]
}

func (k keysByProver) add(prover *fleet.Prover, key shape.Key) {
	if hashed, ok := k[prover]; !ok || hashed.session != prover.Session || len(hashed.keys) >= maxKeys {
		maps.DeleteFunc(k, func(p *fleet.Prover, _ hashedKeys) bool { return !p.Alive() })
		k[prover] = hashedKeys{prover.Session, map[shape.Key]bool{}}
	}
	k[prover].keys[key] = true
}

func (t *Task) key() shape.Key { return t.Batch.Class.Key(t.Index) }

// load is that of an assignment on one prover.
func (w *Workload) load(a Assignment, prover *fleet.Prover) shape.Load {
	if a.Kind == shape.Stack {
		return w.stackLoad(a, prover)
	}
	load := a.load
	if w.holderOfWitness(a.Task) == prover {
		load = shape.Load{Fixed: load.Fixed, Rows: max(load.Rows-a.Batch.Class.Run.CoreSeconds/float64(a.Batch.Slices), 0.8*load.Rows)}
	}
	if a.Kind == shape.Slice && !w.hashed.has(prover, a.key()) && !a.Batch.warmOn(prover) {
		load = load.ScaleFixed(1 + a.Batch.Version.Shape.Hashing)
	}
	return load
}

// warmOn reports whether a prover has hashed the keys of the batch's slices ahead of their use.
func (b *Batch) warmOn(prover *fleet.Prover) bool {
	return b.Rows <= duty.WarmRows && b.Version.WarmOn(prover)
}

func (w *Workload) stackLoad(s Assignment, prover *fleet.Prover) shape.Load {
	unhashed := 0
	for i, t := range s.Tasks {
		warmed := t.Batch.Slices == 1 && t.Batch.Class.Units <= duty.WarmUnits && t.Batch.warmOn(prover)
		known := warmed || w.hashed.has(prover, t.key())
		for _, earlier := range s.Tasks[:i] {
			known = known || earlier.Batch.Class == t.Batch.Class
		}
		if !known {
			unhashed += t.Batch.Class.Units
		}
	}
	return w.meter.StackSizes().Load(s.Size, unhashed)
}

// HashedNothing says that an attempt's prover had the memo of its key, as it does if any prover has hashed that.
func (a *Attempt) HashedNothing() { a.load.Fixed = a.Task.load.Fixed }

// Hashed is how much of a key's time a delivered slice seems to have spent on it. If its prover may have hashed that for
// an earlier scheduler, any less than all is ambiguous, and the slice's time measures nothing else.
func (w *Workload) Hashed(a *Attempt) (fraction float64, ambiguous bool) {
	switch {
	case a.load.Fixed == a.Task.load.Fixed:
		return 0, false
	case a.Batch.Rows > a.Batch.Version.Costs.Largest:
		return 1, false
	}
	warm := w.work(a.Task, shape.Load{Fixed: a.Task.load.Fixed, Rows: a.load.Rows}) / w.meter.Speed(a.Prover.Name)
	fraction = (a.Job.Service(a.Delivered) - warm) / (w.Expected(a) - warm)
	return min(max(fraction, 0), 1), fraction < 1
}
