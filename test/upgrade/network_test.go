// Package upgrade tests this release on what earlier ones have stored, and that it shuts their programs out.
package upgrade

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/tool/rig"
	"github.com/sliceproof/sliceproof/test/checker/servers"
	"github.com/sliceproof/sliceproof/test/e2e"
)

func TestMain(m *testing.M) {
	// The tests run many copies of one cluster, which a user's own records would tell of each other.
	os.Setenv("XDG_CONFIG_HOME", os.DevNull)
	e2e.Main(m)
}

// A network is a cluster with one gateway and one tenant, which may be stopped.
type network struct {
	*e2e.Network
	facts
	restored bool
	storage  *e2e.Storage // nil for the built-in stores
}

func newNetwork(t *testing.T, dir string) *network {
	n := &network{Network: &e2e.Network{Dir: dir, HTTP: http.DefaultClient}}
	t.Cleanup(func() { n.stop(t) })
	return n
}

// unpack lays out one of the recorded clusters of release 0.1.0.
func unpack(t *testing.T, kind, state string) *network { return unpackFrom(t, archive, kind, state) }

// unpackFrom lays out a recorded cluster on free ports, beside the ONNX files and all else of its kind.
func unpackFrom(t *testing.T, archive, kind, state string) *network {
	n := newNetwork(t, t.TempDir())
	unpacker := e2e.Must(zstd.NewReader(bytes.NewReader(e2e.Must(os.ReadFile(archive)))))
	defer unpacker.Close()
	tar := exec.Command("tar", "-x", "--no-same-owner", "-C", n.Dir)
	tar.Stdin = unpacker
	e2e.Check(t, tar.Run())
	e2e.Check(t, os.Rename(n.Path(kind), n.Path("old")))
	e2e.Check(t, os.Rename(n.Path("old/"+state+"/cluster"), n.Path("cluster")))
	e2e.Check(t, cluster.ReadJSON(n.Path("old/facts.json"), &n.facts))

	address := regexp.MustCompile(`127\.0\.0\.1:\d+`)
	port := func(text string) int { return e2e.Must(strconv.Atoi(text[strings.LastIndex(text, ":")+1:])) }
	shift := e2e.Must(deploy.FreeBlock()) - port(e2e.Must(deploy.Load(n.Path("cluster"))).Gateways[0])
	urls := map[string]string{} // by their schemes
	var bucket servers.Bucket
	if kind == "external" {
		n.storage = e2e.StartStorage(t)
		e2e.Check(t, n.storage.Primary.Create(t.Context(), "claims"))
		e2e.Check(t, n.storage.Primary.Load("claims", n.Path("old/"+state+"/database.sql")))
		bucket, urls["postgres"] = n.storage.Bucket, servers.URL("claims", n.storage.Primary)
	}
	if _, err := os.Stat(n.Path("old/" + state + "/bucket")); err == nil {
		if n.storage == nil {
			bucket = e2e.StartBucket(t)
		}
		e2e.Check(t, bucket.Upload(t.Context(), n.Path("old/"+state+"/bucket")))
		urls["s3"] = bucket.URL()
	}
	for _, path := range append(e2e.Must(filepath.Glob(n.Path("cluster/*/node.json"))), n.Path("cluster/cluster.json")) {
		text := address.ReplaceAllStringFunc(string(e2e.Must(os.ReadFile(path))), func(old string) string { return fmt.Sprint("127.0.0.1:", port(old)+shift) })
		for scheme, url := range urls {
			text = regexp.MustCompile(scheme+`://[^"]*`).ReplaceAllLiteralString(text, url)
		}
		write(t, path, []byte(text))
	}
	if age := time.Since(n.Recorded); age < 0 || age > pki.CertificateLife/2 {
		n.renew(t)
	}
	return n
}

// renew replaces the recorded certificates, which last a year. The command exits 3 because the nodes are stopped.
func (n *network) renew(t *testing.T) { n.Run(t, 3, nil, "keys replace certificates --dir cluster") }

func write(t *testing.T, path string, data []byte) {
	e2e.Check(t, os.MkdirAll(filepath.Dir(path), 0o700))
	e2e.Check(t, os.WriteFile(path, data, 0o600))
}

// launch runs each node's argv, as a supervisor would.
func (n *network) launch(t *testing.T, layout *deploy.Layout) {
	n.Rig = &rig.Rig{Layout: layout, ProverCores: 2}
	for _, node := range layout.Nodes {
		e2e.Check(t, n.Start(node.Name))
	}
	if len(n.Nodes(cluster.Scheduler)) > 0 {
		n.AwaitProvers(t, 2)
		return
	}
	// The folder is not migrated, so only the old release has a scheduler.
	e2e.Eventually(t, func() bool {
		var status client.Status
		_, body := n.Call(layout.AdminToken, "GET", layout.Gateways[0]+"/v1/admin/status", "")
		return json.Unmarshal(body, &status) == nil && status.Sound && (status.Provers == 2 || layout.Nodes[0].Argv[0] == n.Program)
	})
}

func (n *network) start(t *testing.T) {
	n.launch(t, e2e.Must(deploy.Load(n.Path("cluster"))))
}

// startRefused starts this release on storage that is not migrated, and requires each gateway to say what must be run.
func (n *network) startRefused(t *testing.T) {
	n.Rig = &rig.Rig{Layout: e2e.Must(deploy.Load(n.Path("cluster"))), ProverCores: 2}
	for _, node := range slices.Concat(n.Nodes(cluster.Store), n.Nodes(cluster.Gateway), n.Nodes(cluster.Scheduler)) {
		node.Argv[0] = e2e.Binary()
		os.Remove(node.LogPath())
		e2e.Check(t, n.Start(node.Name))
	}
	const advice = "stop the nodes, and run `sliceproof store migrate`"
	gateway := n.Nodes(cluster.Gateway)[0]
	e2e.Eventually(t, func() bool {
		_, status := n.Call(n.Layout.AdminToken, "GET", gateway.URL+"/v1/admin/status", "")
		return bytes.Contains(status, []byte(advice)) && bytes.Contains(e2e.Must(os.ReadFile(gateway.LogPath())), []byte(advice))
	})
	if code, answer := n.Call(n.Layout.Tenants["insurer-01"], "PUT", gateway.URL+"/v1/requests/early", n.newRequest("early")); code != 503 {
		t.Errorf("a new request gets %d %s", code, answer)
	}
}

func (n *network) stop(t *testing.T) {
	if n.Rig != nil {
		e2e.Check(t, n.Close())
		n.Rig = nil
	}
}

// call asks again while there is no answer, or it is busy, or that the stores can't be reached.
func (n *network) call(t *testing.T, method, path, body string) (code int, answer []byte) {
	e2e.Eventually(t, func() bool {
		code, answer = n.Call(n.Layout.Tenants["insurer-01"], method, n.Layout.Gateways[0]+path, body)
		return code != 0 && code != 429 && code != 503
	})
	return code, answer
}

func (n *network) get(t *testing.T, path string) []byte {
	t.Helper()
	code, answer := n.call(t, "GET", path, "")
	if code != 200 && code != 410 {
		t.Fatalf("%s: %d %s", path, code, answer)
	}
	return answer
}

func (n *network) submit(t *testing.T, id, body string, want int) []byte {
	t.Helper()
	code, answer := n.call(t, "PUT", "/v1/requests/"+id, body)
	if code != want {
		t.Fatalf("%s: got %d %s, want %d", id, code, answer, want)
	}
	return answer
}

func (n *network) outcome(t *testing.T, id string) []byte {
	return n.get(t, "/v1/requests/"+id+"?wait=600")
}
