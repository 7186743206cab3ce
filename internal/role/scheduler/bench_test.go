//go:build unix

package scheduler_test

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
	"github.com/sliceproof/sliceproof/internal/tool/load"
	processes "github.com/sliceproof/sliceproof/internal/tool/rig"
	"github.com/sliceproof/sliceproof/receipt"
)

var (
	benchProvers = flag.Int("provers", 1000, "BenchmarkThousand's provers")
	benchFor     = flag.Duration("for", 2*time.Minute, "how long it measures under load")
	benchProfile = flag.String("scheduler-profile", "", "where it leaves a CPU profile of the scheduler")
)

// BenchmarkThousand reports the cores of a real scheduler, in a process of its own, that
// schedules for 1,000 stand-in provers: idle, and then at 400 requests a second. Those
// go straight to the store, so the public's calls are not in the figure.
func BenchmarkThousand(b *testing.B) {
	const rate = 400
	ctx, stop := context.WithCancel(b.Context())
	binary := filepath.Join(b.TempDir(), "sliceproof")
	if out, err := exec.Command("go", "build", "-o", binary, "../../../cmd/sliceproof").CombinedOutput(); err != nil {
		b.Fatal(err, string(out))
	}
	// It has the 60M model's inputs and tree, and is thin enough to prove on a few cores.
	onnx := synth.Generate(synth.Spec{Inputs: 1000, Width: 64, Layers: 64, Outputs: 1})
	m := must(importer.Import(onnx))
	manifest := must(proof.Compile(ctx, m, []int{64}, nil))
	commitment := manifest.Card().Commitment()

	c := storetest.Start(b, deploy.Plan{Provers: *benchProvers, Binary: binary})
	r := &rig{TB: b, Cluster: c, store: vault.New(c.Client(), vault.NoMaster)}
	r.check(modelfile.Put(ctx, r.store, commitment, onnx, m.Encode))
	r.check(r.store.PutFile(ctx, commitment, store.ManifestFile, manifest.Bytes()))
	r.check(r.store.Publish(ctx, "fraud", commitment))
	r.check(storetest.Switch(ctx, r.store, commitment))
	active := must(r.store.Catalog(ctx)).Active["fraud"]

	nodes := processes.Rig{Layout: c.Layout}
	r.check(nodes.Start("scheduler-1", "--profile="+*benchProfile))
	r.check(errors.Join(nodes.Start("sealer-1"), nodes.Start("gateway-1")))
	defer func() { r.check(nodes.Close()) }()
	var background sync.WaitGroup
	defer background.Wait()
	defer stop()
	shop := &workshop{manifest: manifest, prover: must(proof.NewProver(manifest, m)), benches: make(chan struct{}, 4)}
	for i := range *benchProvers {
		name := fmt.Sprint("prover-", i+1)
		s := standIn{shop, c.Credentials(name), c.Config("scheduler-1").Self()}
		background.Go(func() {
			s.follow(ctx, fleet.Offer{Host: name, Memory: 5 << 30, VersionMemory: 2 << 30, HostMemory: 5 << 30, Loaded: []shape.Digest{commitment}})
		})
	}
	measure := func(unit string, warmup, d time.Duration) {
		time.Sleep(warmup)
		layout := *c.Layout
		layout.Nodes = nodes.Nodes(cluster.Scheduler)
		meter := load.NewMeter(ctx, &layout, nil)
		time.Sleep(d)
		b.ReportMetric(meter.Costs(ctx, 1).CoreSeconds/d.Seconds(), unit)
	}
	measure("idle-cores", 10*time.Second, 20*time.Second)

	background.Go(func() {
		for range time.Tick(10 * time.Second / rate) {
			if ctx.Err() != nil {
				return
			}
			for range 10 {
				q := store.Request{Codes: make([]byte, 1000), Accepted: time.Now()}
				rand.Read(q.Codes)
				q.Header = store.Header{
					Key: store.Key{Tenant: "insurer-01", ID: rand.Text()}, ModelName: "fraud", Model: commitment,
					InputCommitment: receipt.Claim{Codes: q.Codes}.Commitment(),
				}
				background.Go(func() { r.store.Accept(ctx, q, active) }) // one that fails is missing from the results
			}
		}
	})
	time.Sleep(time.Minute)
	first := must(r.store.Head(ctx))
	measure("cores", 0, *benchFor)
	results := 0
	for n := must(r.store.Head(ctx)); n > first; n-- {
		outcomes := must(r.store.Segment(ctx, n)).Outcomes
		results += len(slices.DeleteFunc(outcomes, func(o store.Outcome) bool { return o.Failure != "" }))
	}
	b.ReportMetric(float64(results)/benchFor.Seconds(), "results/s")
}

// A workshop makes the proofs of all the stand-ins, since the scheduler takes no false ones.
type workshop struct {
	manifest   *proof.Manifest
	prover     *proof.Prover
	benches    chan struct{} // holds a token for each task in progress
	boundaries sync.Map      // a *model.Matrix by its hash
}

// A standIn makes a prover's calls. It answers no sooner than one core would for the 60M model.
type standIn struct {
	*workshop
	credentials *rpc.Credentials
	scheduler   cluster.Peer
}

func (s standIn) follow(ctx context.Context, offer fleet.Offer) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	begun := map[uint64]bool{}
	for poll := (proverapi.Poll{Offer: offer}); ctx.Err() == nil; {
		orders, err := proverapi.PollCall.Call(ctx, s.credentials, s.scheduler, &poll)
		if err != nil {
			process.Sleep(ctx, time.Second)
			continue
		}
		poll.Term, poll.Revision = orders.Term, orders.Revision
		for _, order := range orders.Tasks {
			if !begun[order.Attempt] {
				begun[order.Attempt] = true
				tasks.Go(func() { s.answer(ctx, proverapi.Ref{Term: orders.Term, Attempt: order.Attempt}) })
			}
		}
	}
}

func (s standIn) answer(ctx context.Context, ref proverapi.Ref) {
	start := time.Now()
	in, err := proverapi.InputCall.Call(ctx, s.credentials, s.scheduler, &ref)
	if err != nil {
		return
	}
	result, seconds := s.do(ctx, in)
	process.Sleep(ctx, time.Duration(seconds*float64(time.Second))-time.Since(start))
	proverapi.ResultOf(ref).Call(ctx, s.credentials, s.scheduler, result) // which fails only if it is no longer wanted
}

// do also returns the task's time in package plan's simulations.
func (w *workshop) do(ctx context.Context, in *proverapi.Input) (result *proverapi.Result, seconds float64) {
	w.benches <- struct{}{}
	defer func() { <-w.benches }()
	if in.Claims != nil {
		tensors, outputs := w.prover.Run(in.Task.Slices, in.Claims)
		result, hashes := proverapi.RunResult(tensors, outputs)
		for id, hash := range hashes {
			w.boundaries.Store(hash, tensors[id])
		}
		return result, 0.001 * float64(len(in.Claims))
	}
	var data []byte
	var err error
	switch node, rows := w.manifest.Tree(in.Task.Slices)[in.Task.Node], in.Task.Rows; node.Kind {
	case proof.Slice:
		tensors := map[model.TensorID]*model.Matrix{}
		for _, id := range node.Reads {
			tensors[id] = w.gather(id, in)
		}
		data, err = w.prover.ProveSlice(ctx, in.Task, tensors)
		seconds = 0.15 + 0.0002*float64(rows)
	case proof.Ends:
		data, err = w.prover.ProveEnds(ctx, in.Task, append(in.Rows, slices.Repeat(in.Rows[len(in.Rows)-1:], rows-len(in.Rows))...))
		seconds = 0.15 + 0.001*float64(rows)
	default:
		data, err = w.prover.ProveJoin(ctx, in.Task, in.Children)
		seconds = 1
	}
	if err != nil {
		return &proverapi.Result{Error: err.Error()}, 0
	}
	return &proverapi.Result{Data: data}, seconds
}

func (w *workshop) gather(id model.TensorID, in *proverapi.Input) *model.Matrix {
	whole := model.NewMatrix(w.manifest.Width(id), in.Task.Rows)
	for c := range whole.Width {
		channel := whole.Channel(c)[:0]
		for _, source := range in.Sources {
			chunk, _ := w.boundaries.Load(source.Hashes[id])
			channel = append(channel, chunk.(*model.Matrix).Channel(c)...)
		}
		for len(channel) < whole.Rows {
			channel = append(channel, channel[len(channel)-1])
		}
	}
	return whole
}
