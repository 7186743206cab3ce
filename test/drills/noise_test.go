//go:build linux

package drills

import (
	"context"
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/test/e2e"
)

var noise = flag.Duration("noise", 0, "how long to run a cluster beside busy processes and a busy disk")

// The noise comes in bursts, since a detector that has learned a quiet machine's delays is at its jumpiest when a burst begins.
func TestNoiseCausesNoElection(t *testing.T) {
	if *noise == 0 {
		t.Skip("it needs -noise")
	}
	dir, scratch := t.TempDir(), t.TempDir()
	e2e.Binary()
	ctx, stop := context.WithCancel(t.Context())
	var making sync.WaitGroup
	defer making.Wait()
	defer stop()
	making.Go(func() {
		for logged(dir, cluster.Scheduler, "batch proved") == nil && process.Sleep(ctx, time.Second) {
		}
		random := rand.New(rand.NewPCG(1, 1))
		for process.Sleep(ctx, time.Duration(1+random.IntN(40))*time.Second) {
			burst(ctx, scratch, random.IntN(6*runtime.NumCPU()), random.IntN(5), time.Duration(1+random.IntN(20))*time.Second)
		}
	})
	// The noise takes most of the machine, so the load is light, and its waits are not judged.
	bench(t, "--dir=%s --duration=%v --rate=5 --target-latency=5s", dir, *noise)
	stop()
	making.Wait()
	// The nodes hand their offices over when they are stopped, which is after the last batch.
	proved := logged(dir, cluster.Scheduler, "batch proved")
	began, ended := proved[0], proved[len(proved)-1]
	count := func(role cluster.Role, words string) (during, ever int) {
		times := logged(dir, role, words)
		for _, at := range times {
			if at.After(began) && at.Before(ended) {
				during++
			}
		}
		return during, len(times)
	}
	silences, _ := count(cluster.Store, "fallen silent")
	suspicions, _ := count(cluster.Scheduler, "stopped polling")
	t.Logf("in %v, a store found its leader silent %d times, and the scheduler suspected a prover %d times", ended.Sub(began).Round(time.Second), silences, suspicions)
	for role, words := range map[cluster.Role]string{cluster.Scheduler: "elected scheduler", cluster.Store: "now leads the stores"} {
		if during, ever := count(role, words); during > 0 || ever == 0 {
			t.Errorf("the logs say %q %d times, and %d of those were during the noise", words, ever, during)
		}
	}
}

// burst runs some processes that spin, and some that write and sync large files.
func burst(ctx context.Context, dir string, spinners, writers int, lasts time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, lasts)
	defer cancel()
	var running sync.WaitGroup
	defer running.Wait()
	for range spinners {
		running.Go(func() { exec.CommandContext(ctx, "sh", "-c", "while :; do :; done").Run() })
	}
	for range writers {
		running.Go(func() {
			file := e2e.Must(os.CreateTemp(dir, ""))
			defer os.Remove(file.Name())
			defer file.Close()
			for block := make([]byte, 64<<20); ctx.Err() == nil; file.Sync() {
				file.WriteAt(block, 0)
			}
		})
	}
}

// logged returns the times, in order, of the lines in a role's logs that have some words.
func logged(dir string, role cluster.Role, words string) (times []time.Time) {
	layout, err := deploy.Load(dir)
	if err != nil {
		return nil // the cluster has yet to be made
	}
	for _, node := range layout.Nodes {
		log, _ := os.ReadFile(node.LogPath())
		for line := range strings.Lines(string(log)) {
			var entry struct{ Time time.Time }
			if node.Role == role && strings.Contains(line, words) && json.Unmarshal([]byte(line), &entry) == nil {
				times = append(times, entry.Time)
			}
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times
}
