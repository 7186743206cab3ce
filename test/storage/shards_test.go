package storage

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx/pb"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// A sharded is a cluster whose private model has shards and external data, and is more than its sealers hold in memory.
type sharded struct{ varying }

// The model's weights take 24 MB, and such a sealer holds 16 MiB.
var (
	shardedModel = synth.Decoder{Vocabulary: 45000, Width: 256, Hidden: 512, Layers: 1, Heads: 8, Groups: 2, Lengths: []int{2, 4}}
	smallSealer  = []string{"GOMEMLIMIT=128MiB"}
)

func TestAModelInShardsOutlastsAllThatBefallsItsStorage(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"builtin", "external"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			s := &sharded{varying{startEmpty(t, kind), rand.New(rand.NewPCG(1, 2)), map[string]*model.Model{}, map[string]*receipt.Request{}}}
			s.writeModel(t)
			s.checkASealerNeedsItsDisk(t)
			s.publish(t)
			s.checkPrivacyAndALiar(t)
			if kind == "builtin" {
				s.wipeEachStore(t)
			}
			s.Run(t, 0, nil, "keys replace master-key --dir cluster --master-key", writeKey(t, s.Path("second.key")))
			s.proveAfresh(t, "with-a-new-key")
			s.retireAndPublishAgain(t)
			s.Run(t, 0, nil, "fsck --dir cluster")
			s.restore(t)
		})
	}
}

// writeModel saves the exact form with each tensor in a file of its own, as PyTorch does.
func (s *sharded) writeModel(t *testing.T) {
	e2e.Check(t, os.WriteFile(s.Path("m.onnx"), e2e.Must(onnx.ReadAll(shardedModel.File())), 0o600))
	s.Run(t, 0, nil, "model exact m.onnx --out m.onnx")
	var m pb.ModelProto
	e2e.Check(t, proto.Unmarshal(s.Read("m.onnx"), &m))
	for i, tensor := range m.Graph.Initializer {
		if name := fmt.Sprint("tensor-", i); len(tensor.RawData) > 1000 {
			e2e.Check(t, os.WriteFile(s.Path(name), tensor.RawData, 0o600))
			tensor.RawData, tensor.DataLocation = nil, pb.TensorProto_EXTERNAL.Enum()
			tensor.ExternalData = []*pb.StringStringEntryProto{{Key: new("location"), Value: &name}}
		}
	}
	e2e.Check(t, os.WriteFile(s.Path("m.onnx"), e2e.Must(proto.Marshal(&m)), 0o600))
}

func (s *sharded) restartSealers(t *testing.T, env ...string) {
	s.Env = append(env, smallSealer...)
	s.restart(t, cluster.Sealer)
	s.Env = nil
}

func (s *sharded) checkASealerNeedsItsDisk(t *testing.T) {
	s.restartSealers(t, "TMPDIR="+filepath.Join(s.Dir, "missing"))
	s.Refused(t, "free in the folder that TMPDIR names", "model publish m.onnx --name fraud --dir cluster")
	s.restartSealers(t)
}

func (s *sharded) publish(t *testing.T) {
	var published struct{ Commitment string }
	s.Run(t, 0, &published, "model publish m.onnx --name fraud --slices 2 --tenants insurer-01 --activate --dir cluster")
	s.model, s.versions[published.Commitment] = published.Commitment, e2e.Must(importer.ImportFile(shardedModel.File(), importer.Options{}))
}

func (s *sharded) prove(t *testing.T, id string) {
	tokens := receipt.Tensor{Name: "input_ids", Datatype: "INT64", Shape: []int{1, 1 + len(s.sent)%4}}
	for range tokens.Shape[1] {
		tokens.Data = append(tokens.Data, float64(s.random.IntN(shardedModel.Vocabulary)))
	}
	s.send(t, id, &receipt.Request{Model: "fraud", Salt: []byte("salt"), Inputs: []receipt.Tensor{tokens}}, 200, "?wait=60")
	s.result(t, id)
}

// proveAfresh has every shard fetched from the storage again.
func (s *sharded) proveAfresh(t *testing.T, id string) {
	s.restart(t, cluster.Scheduler, cluster.Prover)
	s.prove(t, id)
}

func (s *sharded) checkPrivacyAndALiar(t *testing.T) {
	s.answer(t, "insurer-02", 404, "GET", "models/"+s.model+"/card", "")
	e2e.Check(t, s.Kill("prover-1"))
	e2e.Check(t, s.Start("prover-1", "--faults", "lie=1"))
	s.prove(t, "beside-a-liar")
	var compiled bytes.Buffer
	s.versions[s.model].Encode(&compiled)
	weights := compiled.Bytes()[compiled.Len()/2:][:32]
	for _, folder := range s.folders() {
		filepath.WalkDir(folder, func(path string, _ os.DirEntry, _ error) error {
			if data, _ := os.ReadFile(path); bytes.Contains(data, weights) {
				t.Errorf("%s has a shard in the clear", path)
			}
			return nil
		})
	}
}

// wipeEachStore leaves no copy that the publication wrote.
func (s *sharded) wipeEachStore(t *testing.T) {
	for _, store := range s.Nodes(cluster.Store) {
		e2e.Check(t, s.Kill(store.Name))
		e2e.Check(t, os.RemoveAll(store.Data))
		e2e.Check(t, s.Start(store.Name))
		s.Run(t, 0, nil, "status --dir cluster --wait 10m")
	}
	s.proveAfresh(t, "after-the-wipes")
}

func (s *sharded) retireAndPublishAgain(t *testing.T) {
	s.Run(t, 0, nil, "model generate other.onnx --layers 1 --inputs 4")
	s.Run(t, 0, nil, "model publish other.onnx --name fraud --slices 1 --activate --dir cluster")
	var retired struct {
		Deleted bool `json:"weights_deleted"`
	}
	if s.Run(t, 0, &retired, "model retire fraud", s.model, "--dir cluster"); !retired.Deleted {
		t.Error("the weights were kept")
	}
	s.publish(t)
	s.proveAfresh(t, "published-again")
}

func (s *sharded) restore(t *testing.T) {
	s.Run(t, 0, nil, "backup --dir cluster --out backup")
	s.Run(t, 0, nil, "fsck backup")
	e2e.Check(t, s.Close())
	s.Network = successor(t, s.Network, "new", "--stores 3 --master-key second.key")
	s.Run(t, 0, nil, "restore backup --dir new --accept-loss")
	s.StartAll(t)
	s.prove(t, "restored")
	if len(s.versions) != 1 {
		t.Errorf("one file gave %d versions", len(s.versions))
	}
	s.Run(t, 0, nil, "audit --dir new --model", s.model)
}
