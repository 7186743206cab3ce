package upgrade

// This file makes testdata/0.1.0.tar.zst, with that release's binary:
//
//	go test ./test/upgrade -run 'Record$' -old /path/to/sliceproof
//
// The archive has the ONNX files, and a folder for each kind of storage. In that, "drained" is a stopped cluster with
// no open request, and "open" is the same with one. All keys and tokens in it were made for the test.

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx/pb"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/test/e2e"
)

var oldBinary = flag.String("old", "", "the binary of release 0.1.0, with which to record the test data again")

const archive = "testdata/0.1.0.tar.zst"

// published lists the versions in their order. Release 0.1.0 ignores the malformed columns of refused.onnx.
var published = []struct{ name, file, flags string }{
	{"fraud", "first.onnx", "--slices 4"},
	{"fraud", "second.onnx", "--slices 4 --exact"},
	{"alias", "first.onnx", "--slices 4"},
	{"trees", "trees.onnx", ""},
	{"trees", "refused.onnx", ""},
}

// facts are what the old cluster's clients know.
type facts struct {
	Recorded    time.Time
	Commitments map[string]string   // by file
	Requests    map[string]string   // the body of each decided request, by ID
	Answers     map[string][32]byte // the hash of each card, outcome and receipt, by path
	Open        string              // the body of the request that is open
}

func TestRecord(t *testing.T) {
	if *oldBinary == "" {
		t.Skip("it only writes the test data, and needs -old")
	}
	root := t.TempDir()
	old(t, root, "model generate first.onnx --layers 4 --width 4 --inputs 4 --requests claims.jsonl")
	old(t, root, "model generate second.onnx --layers 4 --width 4 --inputs 4 --seed 7")
	trees := e2e.Must(os.ReadFile("../../internal/ml/importer/trees/testdata/boosted_binary.onnx"))
	write(t, filepath.Join(root, "trees.onnx"), trees)
	var refused pb.ModelProto
	e2e.Check(t, proto.Unmarshal(e2e.Must(os.ReadFile("../../internal/ml/importer/trees/testdata/tree_words.onnx")), &refused))
	refused.MetadataProps = append(refused.MetadataProps, &pb.StringStringEntryProto{Key: new("sliceproof.columns"), Value: new("no JSON")})
	write(t, filepath.Join(root, "refused.onnx"), e2e.Must(proto.Marshal(&refused)))

	record(t, root, "builtin", nil)
	record(t, root, "external", e2e.StartStorage(t))
	pack(t, root, archive)
}

func pack(t *testing.T, root, archive string) {
	tar := e2e.Must(exec.Command("tar", "-c", "--sort=name", "--exclude=node.log", "--exclude=ballast", "-C", root, ".").Output())
	packer := e2e.Must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(32<<20)))
	write(t, archive, packer.EncodeAll(tar, nil))
}

// old runs a command of the old release, and returns the commitment that it prints, if any.
func old(t *testing.T, dir string, args ...any) string {
	t.Helper()
	cmd := exec.Command(*oldBinary, strings.Fields(fmt.Sprintln(append(args, "--json")...))...)
	cmd.Dir = dir
	out, err := cmd.Output()
	var result struct{ Commitment string }
	if err != nil || json.Unmarshal(out, &result) != nil {
		t.Fatalf("%v: %v %s", args, err, out)
	}
	return result.Commitment
}

func record(t *testing.T, root, kind string, storage *e2e.Storage) {
	dir, flags := t.TempDir(), "--stores 3"
	if storage != nil {
		flags = storage.Flags(t, "claims")
	}
	old(t, dir, "init --dir cluster --gateways 1 --provers 2 --tenants 1 --deadline 10m --base-port", e2e.Must(deploy.FreeBlock()), flags)
	n := newNetwork(t, dir)
	n.start(t)
	f := &n.facts
	*f = facts{Recorded: time.Now(), Commitments: map[string]string{}, Requests: map[string]string{}, Answers: map[string][32]byte{}}
	for _, v := range published {
		f.Commitments[v.file] = old(t, dir, "model publish", filepath.Join(root, v.file), "--name", v.name, v.flags, "--dir cluster")
	}
	activate := func(name, file string) { old(t, dir, "model activate", name, f.Commitments[file], "--dir cluster") }
	activate("trees", map[string]string{"builtin": "trees.onnx", "external": "refused.onnx"}[kind])

	claims := strings.Split(string(e2e.Must(os.ReadFile(filepath.Join(root, "claims.jsonl")))), "\n")
	var acceptances []byte
	accept := func(i int) (id, body string) {
		var claim struct{ ID string }
		e2e.Check(t, json.Unmarshal([]byte(claims[i]), &claim))
		body = `{"model": "fraud",` + claims[i][1:]
		acceptances = append(append(acceptances, strings.TrimSpace(string(n.submit(t, claim.ID, body, 202)))...), '\n')
		return claim.ID, body
	}
	// strand leaves a request open, and no prover running.
	strand := func(i int) (id, body string) {
		for _, prover := range n.Nodes(cluster.Prover) {
			e2e.Check(t, syscall.Kill(n.PID(prover.Name), syscall.SIGSTOP))
			defer n.Kill(prover.Name)
		}
		return accept(i)
	}
	await := func(id, body, want string) {
		f.Requests[id] = body
		if outcome := n.outcome(t, id); !strings.Contains(string(outcome), want) {
			t.Fatalf("%s", outcome)
		}
	}
	for i, file := range []string{"second.onnx", "first.onnx"} {
		activate("fraud", file)
		id, body := accept(i)
		await(id, body, `"done"`)
	}
	setDeadline := func(from, to string) {
		path := n.Path("cluster/gateway-1/node.json")
		write(t, path, []byte(strings.Replace(string(e2e.Must(os.ReadFile(path))), from, to, 1)))
		e2e.Check(t, errors.Join(n.Stop("gateway-1"), n.Start("gateway-1")))
	}
	id, body := strand(2)
	setDeadline(`"10m0s"`, `"200ms"`)
	await(id, body, `"failed"`)
	setDeadline(`"200ms"`, `"10m0s"`)

	for id := range f.Requests {
		for _, part := range []string{"", "/receipt"} {
			f.Answers["/v1/requests/"+id+part] = [32]byte{}
		}
	}
	for _, commitment := range f.Commitments {
		f.Answers["/v1/models/"+commitment+"/card"] = [32]byte{}
	}
	for path := range f.Answers {
		f.Answers[path] = sha256.Sum256(n.get(t, path))
	}
	out := filepath.Join(root, kind)
	for id := range f.Requests {
		write(t, filepath.Join(out, id+".inclusion"), n.get(t, "/v1/requests/"+id+"/inclusion"))
	}
	write(t, filepath.Join(out, "checkpoint"), n.get(t, "/v1/checkpoint"))
	write(t, filepath.Join(out, "acceptances"), acceptances)
	if storage == nil {
		old(t, dir, "backup --dir cluster --out", filepath.Join(out, "backup"))
	}
	snapshot := func(name string) {
		n.stop(t)
		e2e.Check(t, os.CopyFS(filepath.Join(out, name, "cluster"), os.DirFS(n.Path("cluster"))))
		if storage != nil {
			e2e.Check(t, storage.Primary.Dump("claims", filepath.Join(out, name, "database.sql")))
			e2e.Check(t, storage.Bucket.Download(t.Context(), filepath.Join(out, name, "bucket")))
		}
	}
	snapshot("drained")
	n.start(t)
	n.call(t, "PUT", "/v1/requests/warm", n.newRequest("warm")) // the scheduler admits nothing until it has seen the provers work
	n.outcome(t, "warm")
	_, f.Open = strand(3)
	snapshot("open")
	e2e.Check(t, cluster.WriteJSON(filepath.Join(out, "facts.json"), f))
}
