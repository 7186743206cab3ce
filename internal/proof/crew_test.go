package proof

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
)

func TestCrewTrial(t *testing.T) {
	var small party
	for _, m := range smallModels()[:2] {
		small.add(newProver(m, 2, 1), 1)
	}
	KeepKeys(1 << 30)
	members := []Member{small.members[0], small.members[1], small.members[0]}
	var task SealTask
	const us = time.Microsecond
	trials := []parallel.Trial{{}, {Chain: true}, {true, 300 * us, 0, 0, false}, {true, 300 * us, 100 * us, 0, false}, {true, 300 * us, 100 * us, 0, true},
		{true, 1000 * us, 100 * us, 0, true}, {true, 300 * us, 200 * us, 50 * us, true}, {true, 300 * us, 500 * us, 300 * us, true}}
	steps := []func(){func() { task.Stack, _, _ = ProveStack(t.Context(), members) }, func() { must(task.Seal(t.Context())) }}
	for range 3 {
		steps[0]()
		steps[1]()
	}
	fmt.Println("units", StackSizes()[kindFor(6)].Units, len(task.Stack))
	for p := range strings.FieldsSeq(os.Getenv("PROCS")) {
		procs, _ := strconv.Atoi(p)
		runtime.GOMAXPROCS(procs)
		var got [8][4][]float64
		for range 5 {
			for i, trial := range trials[:min(len(trials), procs*procs*procs)] {
				parallel.Try = trial
				for j, step := range steps {
					time.Sleep(10 * time.Millisecond)
					began, cores := time.Now(), coreSeconds()
					step()
					got[i][2*j], got[i][2*j+1] = append(got[i][2*j], time.Since(began).Seconds()), append(got[i][2*j+1], coreSeconds()-cores)
				}
			}
		}
		for i, g := range got {
			if g[0] != nil {
				median := func(k int) float64 { return 1e3 * slices.Sorted(slices.Values(g[k]))[2] }
				fmt.Printf("p%d t%d: %.0f/%.0f %.0f/%.0f\n", procs, i, median(0), median(1), median(2), median(3))
			}
		}
	}
}
