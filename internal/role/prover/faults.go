package prover

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/proverapi"
)

// Faults make a prover misbehave, for drills. All but Hold are chances for each task.
type Faults struct {
	// Stall delivers the result Hold late, while heartbeats and other tasks go on.
	Stall float64
	Hold  time.Duration
	// Corrupt flips a bit of it.
	Corrupt float64
	// Replay answers with an earlier valid proof, if there has been one.
	Replay float64
	// Lie does the task faithfully on slightly wrong activations. A join has none. A stack takes a wrong link for one
	// member, which is then left out.
	Lie float64
	// Forge is Lie in slices alone. A prover that lies in every kind of task may be banned before it has lied in a slice.
	Forge float64
}

// ParseFaults reads a list such as "stall=0.005,hold=120s,corrupt=0.01".
func ParseFaults(list string) (Faults, error) {
	if list == "" {
		return Faults{}, nil
	}
	f := Faults{Hold: 2 * time.Minute}
	chances := map[string]*float64{"stall": &f.Stall, "corrupt": &f.Corrupt, "replay": &f.Replay, "lie": &f.Lie, "forge": &f.Forge}
	for item := range strings.SplitSeq(list, ",") {
		name, value, _ := strings.Cut(strings.TrimSpace(item), "=")
		var err error
		switch chance := chances[name]; {
		case name == "hold":
			if f.Hold, err = time.ParseDuration(value); err != nil || f.Hold < 0 {
				return Faults{}, fmt.Errorf("hold must be a time, such as 120s, not %q", value)
			}
		case chance != nil:
			if *chance, err = strconv.ParseFloat(value, 64); err != nil || !(*chance >= 0 && *chance <= 1) {
				return Faults{}, fmt.Errorf("%s must be a chance from 0 to 1, not %q", name, value)
			}
		default:
			return Faults{}, fmt.Errorf("%q is not a fault: there are stall, hold, corrupt, replay, lie and forge", name)
		}
	}
	return f, nil
}

func (Faults) happens(chance float64) bool { return rand.Float64() < chance }

// corruptOne makes one code wrong by one.
func corruptOne(codes []byte) { codes[rand.IntN(len(codes))] ^= 1 }

// tamper returns the result, or a copy that is replayed or corrupt.
func (a *attempt) tamper(honest *proverapi.Result) *proverapi.Result {
	if len(honest.Data) == 0 {
		return honest
	}
	result := *honest
	if a.faults.Replay > 0 {
		a.mu.Lock()
		if a.lastProof != nil && a.faults.happens(a.faults.Replay) {
			result = proverapi.Result{Data: a.lastProof}
		}
		if !a.Task.Run {
			a.lastProof = honest.Data
		}
		a.mu.Unlock()
	}
	if a.faults.happens(a.faults.Corrupt) {
		result.Data = bytes.Clone(result.Data)
		result.Data[rand.IntN(len(result.Data))] ^= 1 << rand.IntN(8)
	}
	return &result
}
