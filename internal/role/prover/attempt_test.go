package prover

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/receipt"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// newNode returns a prover that polls nobody, and whose other calls to the scheduler go to a handler.
func newNode(t *testing.T, scheduler http.Handler) *node {
	dir := t.TempDir()
	must(deploy.Init(dir, deploy.Plan{Stores: 1, Gateways: 1, Provers: 1, Deadline: time.Minute}))
	load := func(name string) (*cluster.Config, *rpc.Credentials) {
		config := must(cluster.LoadConfig(filepath.Join(dir, name, cluster.ConfigFile)))
		return config, must(rpc.LoadCredentials(config))
	}
	gateway, serving := load("gateway-1")
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go serving.Serve(t.Context(), listener, scheduler)
	n := &node{
		log: slog.New(slog.DiscardHandler), ctx: t.Context(), metrics: newMetrics(prometheus.NewRegistry()),
		memory: newGate(budget{}), cores: newCores(1), calls: newCalls(), tryLimit: tryLimit, loading: make(chan struct{}, 2),
		scheduler: cluster.Peer{Name: gateway.Name, Addr: listener.Addr().String()},
	}
	n.config, n.credentials = load("prover-1")
	n.boundaries.init(1 << 30)
	t.Cleanup(n.running.Wait)
	return n
}

// The model reads numbers of two codes, as most do. One boundary has the numbers, and another says which of them are
// in range. If those disagree, a later sum leaves the range that the model asserts, and its slice has no proof.
func TestBoundariesThatHaveNoProofAreDisputed(t *testing.T) {
	const width, rows = 64, 4096 // enough for the work to be shared among cores
	b := programs.NewMaker(1)
	codes, numbers := b.Read(receipt.Reading{Scale: 1, Max: 9000}, width)
	weights := make([]int16, width*width)
	tensor.Fill(weights, 3)
	w := b.Constant(tensor.Shorts(tensor.Shape{width, width}, weights))
	product := tensor.Term{Coef: 1, Summed: []int{width}, Factors: []tensor.View{tensor.At(w, 0, 1), tensor.At(numbers, 1)}}
	m := b.Finish([]model.TensorID{codes}, b.Narrow(b.Sum(tensor.Shape{width}, product), 1, programs.Signed))
	manifest := must(proof.Compile(t.Context(), m, []int{2}, nil))
	v := &version{manifest: manifest, prover: must(proof.NewProver(manifest, m))}

	claims := programs.Inputs(m, rows, 1)
	chunks := [][][]byte{claims[:rows/2], claims[rows/2:]}
	mux := http.NewServeMux()
	proverapi.ClaimsCall.Handle(mux, func(_ context.Context, _ pki.Identity, ref *proverapi.ChunkRef) (*[][]byte, error) {
		return &chunks[ref.Chunk], nil
	})
	a := &attempt{node: newNode(t, mux), version: v}
	// prove does the second slice, after lie has had its way with the second chunk's boundaries.
	prove := func(lie func(codes []byte)) (proof.Task, *proverapi.Result) {
		in := &proverapi.Input{Task: proof.Task{Rows: rows, Slices: 2, Node: 1}}
		for row := range rows {
			in.Order = append(in.Order, row)
		}
		for i, chunk := range chunks {
			tensors, _ := v.prover.Run(2, chunk)
			source := proverapi.Source{Rows: len(chunk), Hashes: map[model.TensorID]duty.Digest{}}
			for id, x := range tensors {
				if i == 1 && id != m.Input {
					lie(x.Codes)
				}
				source.Hashes[id] = sha256.Sum256(x.Codes)
				a.boundaries.borrowed.put(proverapi.BoundaryRef{Hash: source.Hashes[id]}, x.Codes)
			}
			in.Sources = append(in.Sources, source)
		}
		return in.Task, a.compute(t.Context(), t.Context(), in)
	}

	for _, code := range []byte{0xff, 0x7f, 0x30} {
		t.Run(fmt.Sprintf("%#x", code), func(t *testing.T) {
			_, result := prove(func(codes []byte) { tensor.Fill(codes, code) })
			if result.Dispute == nil || *result.Dispute != 1 {
				t.Errorf("it sent %d bytes of proof and the error %.80q, where it should dispute the second chunk", len(result.Data), result.Error)
			}
		})
	}
	task, result := prove(func([]byte) {})
	if _, err := manifest.Verify(task, result.Data); err != nil {
		t.Error("with true boundaries:", err, result.Error)
	}
}
