package recovery

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestARecoveryThroughAStoreStillChoosesTheBestLog(t *testing.T) {
	for _, c := range []struct {
		indexes [3]uint64
		want    []int
	}{{[3]uint64{3, 2, 1}, []int{2, 0}}, {[3]uint64{1, 2, 3}, []int{1, 2}}, {[3]uint64{2, 3, 0}, []int{2, 1}}} {
		var started []int
		run := OfAll(3, 1).Through(2)
		for call := run.Call(); call.Verb != Done; call = run.Call() {
			if call.Verb == Start {
				started = append(started, call.Store)
			}
			index := c.indexes[call.Store]
			if err := run.Succeeded(LogReport{Nonce: 1, Incarnation: Incarnation{Counter: 1, Value: 1}, Log: Position{min(index, 1), index}}); err != nil {
				t.Fatal(err)
			}
		}
		if !slices.Equal(started, c.want) {
			t.Errorf("with logs of %v it starts %v, not %v", c.indexes, started, c.want)
		}
	}
}

func TestARecoveryThroughAnEmptyStoreLosesNothing(t *testing.T) {
	t.Parallel()
	for _, n := range []int{3, 5} {
		all, random := sortedSteps(n), rand.New(rand.NewPCG(2, uint64(n)))
		for range 10_000 {
			w := newWorld(n, budget{elections: 8, writes: 4, crashes: 4, losses: 4, backups: 3, joins: 5, recoveries: 3}, sound)
			w.bridged = true
			w.wander(t, all, random)
		}
	}
	w := newWorld(3, budget{elections: 2, writes: 2, losses: 2, recoveries: 1}, sound)
	w.bridged = true
	if states, story := explore(w); story != nil {
		t.Errorf("after %d states, a committed entry is lost when: %s", states, strings.Join(story, "; "))
	}
}
