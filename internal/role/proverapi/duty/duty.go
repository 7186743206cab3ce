// Package duty is the plain data that a prover and the planner share.
//
// It promises to import nothing of the project, so that neither of them depends on the other.
package duty

import "time"

// Digest is a model commitment, or the commitment to a tensor.
type Digest = [32]byte

// MaxLoads bounds the versions that a prover is asked to keep loaded, however small they are.
const MaxLoads = 1024

// ReloadAfter is how long a prover leaves a version alone that it could not load.
const ReloadAfter = 30 * time.Second

// A prover hashes ahead of time the keys of the classes of up to WarmRows. In a larger class the key is a small part of a
// proof's time. An Offer names at most MaxWarm such versions.
const WarmRows, MaxWarm = 1024, 64

// WarmUnits bounds the last joins whose wirings a prover hashes ahead of time, in the classes of one slice. In-line calls use those classes.
const WarmUnits = 2

// An Offer is what a prover says of itself in each heartbeat.
type Offer struct {
	// Session changes when the prover restarts.
	Session uint64
	// Addr is where other provers fetch boundaries from it.
	Addr string
	// Zone names the provers that may be lost together, and may be empty. Release is that of its binary.
	Zone, Release string
	// Draining says that it is about to stop: it finishes its tasks, and must get no more unless it is asked to stay.
	Draining bool
	// MayStay says that a draining prover's notice still leaves it the time for more tasks.
	MayStay bool `cbor:",omitempty"`
	// Cores is how many it uses. It turns the cores that an operator has declared into provers, and says whether short tasks can pair up.
	Cores int
	// Slots and Memory bound the tasks that it runs side by side.
	Slots  int
	Memory int64
	// BatchMemory, unless it is zero, is less than Memory, and is the most that a new batch's tasks should need.
	BatchMemory int64
	// VersionMemory bounds the versions that it keeps loaded. Any one version may pass that, and so may
	// two that fit in PairMemory, or any two if that is zero.
	VersionMemory, PairMemory int64
	// Provers with the same Host share its cores and its HostMemory. Share is the
	// fraction of those cores that this one uses when it is busy.
	Host       string
	HostMemory int64
	Share      float64
	// Loaded are the versions that it is ready to prove. Broken says why it can't load others.
	Loaded [][32]byte
	Broken map[[32]byte]string
	// Warm are the loaded versions whose keys it has hashed, up to WarmRows and WarmUnits. If it lies, it only seems slow.
	Warm [][32]byte
	// Replica says that it has enrolled with the token. It is not sent: the scheduler goes by the certificate.
	Replica bool `cbor:"-"`
}

// A TaskID names a task in a way that outlasts a scheduler's term: a chunk of a batch's forward pass if Run is set,
// and otherwise a node of its tree.
type TaskID struct {
	Batch string
	Run   bool
	Index int
}

// A Holder is a prover that should have some boundaries.
type Holder struct{ Name, Addr string }

// SlotsFor is the slots that a prover of so many cores offers. A task gains little from more than four cores, and leaves
// even those idle for a part of the time, which a second can use. On one core that would only make both take twice as long.
func SlotsFor(cores int) int { return min(max(cores/2, 2), cores, 16) }

// Width is how many tasks a prover with so many slots runs side by side, before they slow each other.
func Width(slots int) int { return max(1, slots/2) }

// Takes is how much of that width a live task keeps from those that yield, by its memory. A large one has long loops, which can
// use eight cores, and it would take half as long again beside another. A narrow one is mostly serial steps, and would be over before another had paused.
func Takes(memory int64, narrow bool) float64 {
	switch {
	case narrow:
		return 0.5
	case memory >= 256<<20:
		return 2
	}
	return 1
}

// A Use is what one of a prover's ordinary tasks asks of its cores. In-line tasks pause nothing: they take cores from all the others.
type Use struct {
	// Takes is the task's part of the width, by the function Takes.
	Takes float64
	// Yields says that the task has time.
	Yields bool
}

// Paused reports whether one of a prover's ordinary tasks, which are listed oldest first, is paused. Beside any task that does not
// yield, those that do yield compute only in the width that is left, the oldest first. The prover obeys this rule, and the planner times tasks by it.
func Paused(tasks []Use, task, width int) bool {
	urgent, older := 0.0, 0.0
	for i, other := range tasks {
		if !other.Yields {
			urgent += other.Takes
		} else if i < task {
			older++
		}
	}
	return tasks[task].Yields && urgent > 0 && urgent+older >= float64(width)
}

// InLineMemory is what a prover's in-line tasks may use together beyond the Memory of its Offer. The predictions of the other tasks'
// memory are too high by more than that.
func InLineMemory(memory int64) int64 { return memory / 8 }
