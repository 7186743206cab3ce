// Package autoscale runs clusters under an autoscaler that starts and stops replicas by the scheduler's metric alone, on both kinds of storage.
package autoscale

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/tool/load"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

var slow = flag.Bool("slow", false, "also wait for the provers to go, and for those that don't come to be reported, which takes minutes")

func TestMain(m *testing.M) { e2e.Main(m) }

// mostProvers is what the declared cores buy, at the two cores of a test's prover.
const mostProvers = 4

func TestOnTheBuiltInStores(t *testing.T) {
	t.Parallel()
	play(t, "--stores 3")
}

func TestOnPostgreSQLAndS3(t *testing.T) {
	t.Parallel()
	play(t, e2e.StartStorage(t).Flags(t, "autoscale"))
}

type autoscaler struct {
	*e2e.Network
	model   receipt.Digest
	running []string
	// figures are those that it has read, with no repeats.
	figures []int
	started int
}

// highest is the elected scheduler's value of a series, or 0 while none is elected.
func (a *autoscaler) highest(series string) (most int) {
	for _, node := range a.Nodes(cluster.Scheduler) {
		most = max(most, int(a.Metric(node, series)))
	}
	return most
}

// followUntil keeps as many replicas as are wanted.
func (a *autoscaler) followUntil(t *testing.T, done func() bool) {
	t.Helper()
	e2e.Eventually(t, func() bool {
		time.Sleep(500 * time.Millisecond)
		wanted := a.highest("sliceproof_scheduler_provers_wanted")
		if wanted == 0 {
			return false
		}
		a.figures = slices.Compact(append(a.figures, wanted))
		for ; len(a.running) < wanted; a.started++ {
			a.running = append(a.running, a.StartReplica(t, fmt.Sprint("bought-", a.started), "cluster/replica").Name)
		}
		for ; len(a.running) > wanted; a.running = a.running[1:] {
			e2e.Check(t, a.Stop(a.running[0]))
		}
		return done()
	})
}

// start runs a command, and returns a function that reports whether it has ended. That fails the test unless it has succeeded.
func start(t *testing.T, cmd *exec.Cmd, result any) (ended func() bool) {
	var out, log bytes.Buffer
	cmd.Stdout, cmd.Stderr = &out, &log
	exit := make(chan error, 1)
	e2e.Check(t, cmd.Start())
	go func() { exit <- cmd.Wait() }()
	return func() bool {
		if len(exit) == 0 {
			return false
		}
		if err := <-exit; err != nil {
			t.Fatalf("%v: %v\n%s%s", cmd.Args, err, &out, &log)
		}
		e2e.Check(t, json.Unmarshal(out.Bytes(), result))
		return true
	}
}

func play(t *testing.T, storage string) {
	a := &autoscaler{Network: e2e.StartNetworkOn(t, storage, fmt.Sprint("--max-prover-cores ", 2*mostProvers))}
	a.Run(t, 0, nil, "model generate m.onnx --layers 2 --width 16 --inputs 16 --requests claims.jsonl --count 200")
	var published struct{ Commitment receipt.Digest }
	a.Run(t, 0, &published, "model publish m.onnx --name m --dir cluster")
	a.model = published.Commitment
	a.Run(t, 0, nil, "model activate m", a.model, "--target-latency 1s --dir cluster")
	time.Sleep(2 * time.Second) // the scheduler describes its provers once a second
	for _, prover := range a.Nodes(cluster.Prover) {
		e2e.Check(t, a.Stop(prover.Name))
	}
	a.AwaitProvers(t, 0)
	_ = t.Run("ABulkJobIsAdmittedWithNoProvers", a.bulk) && t.Run("ProversFollowTheLoadThroughAnElection", a.live) &&
		t.Run("ProversGoAfterIt", a.ebb) && t.Run("ThoseThatDoNotComeAreReported", a.missing)
	t.Log("the figures were", a.figures)
}

func (a *autoscaler) bulk(t *testing.T) {
	var summary struct{ Verified int }
	ended := start(t, a.Command(t.Context(), "submit claims.jsonl --job night --service-class bulk --no-salt --name m --model", a.model, "--tenant insurer-01 --dir cluster --out night"), &summary)
	e2e.Eventually(t, func() bool { return ended() || a.highest(`of="open_jobs"`) > 0 })
	if a.followUntil(t, ended); summary.Verified != 200 {
		t.Errorf("%d lines of 200 were verified", summary.Verified)
	}
}

func (a *autoscaler) live(t *testing.T) {
	var report load.Report
	ended := start(t, a.Command(t.Context(), "load m.onnx --name m --dir cluster --rate 20 --duration 20s --burst 1"), &report)
	a.followUntil(t, func() bool { return len(a.running) > 1 })
	before := len(a.running)
	elected := a.AwaitProvers(t, before).Scheduler
	time.Sleep(2 * time.Second) // for the figure to be saved
	e2e.Check(t, a.Kill(elected))
	e2e.Check(t, a.Start(elected))
	seen := len(a.figures) - 1
	a.followUntil(t, ended)
	if slices.Min(a.figures[seen:]) < before || slices.Max(a.figures) > mostProvers {
		t.Errorf("the figures were %v, with %d at the election", a.figures, before)
	}
	t.Logf("%+v", report.Tally)
}

func (a *autoscaler) ebb(t *testing.T) {
	if !*slow {
		t.Skip("make check-autoscale runs this")
	}
	a.followUntil(t, func() bool { return len(a.running) == 1 })
}

func (a *autoscaler) missing(t *testing.T) {
	if !*slow {
		t.Skip("make check-autoscale runs this")
	}
	var report load.Report
	ended := start(t, a.Command(t.Context(), "load m.onnx --name m --dir cluster --rate 2 --duration 200s --burst 1"), &report)
	missing := func() int { return e2e.Must(a.Admin.Status(t.Context())).ProversMissing }
	e2e.Eventually(t, func() bool { return missing() > 0 })
	time.Sleep(2 * time.Second) // the scheduler sets its metrics once a second
	if said, _ := a.Command(t.Context(), "status --dir cluster").Output(); !bytes.Contains(said, []byte("bulk jobs may be late")) || a.highest("missing_provers") == 0 {
		t.Errorf("the status or the metric is silent: %s", said)
	}
	a.followUntil(t, func() bool { return missing() == 0 })
	a.followUntil(t, ended)
}
