// Package test tests the whole system from outside: real processes of the real
// binary, real sockets and real proofs.
package test

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/deploy"
	"github.com/sliceproof/sliceproof/internal/rig"
)

// patience is the clusters' deadline, and the bound on every wait. It is long,
// since these tests show what happens and not how fast, on any machine.
const patience = 10 * time.Minute

var binaryDir string

func TestMain(m *testing.M) {
	binaryDir = must(os.MkdirTemp("", "sliceproof-test-"))
	defer os.RemoveAll(binaryDir)
	os.Setenv("SLICEPROOF_SALT_KEY", filepath.Join(binaryDir, "salt.key"))
	m.Run()
}

var binary = sync.OnceValue(func() string {
	path := filepath.Join(binaryDir, "sliceproof")
	if out, err := exec.Command("go", "build", "-o", path, module+"cmd/sliceproof").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v\n%s", err, out))
	}
	return path
})

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A network is a running cluster in the folder "cluster" of dir, where commands run.
type network struct {
	*rig.Rig
	dir   string
	admin *client.Client
	http  *http.Client
}

// startNetwork starts three stores, two gateways and three provers. The second
// gateway speaks HTTPS, as it would off loopback.
func startNetwork(t *testing.T) *network { return startNetworkOn(t, "--stores 3") }

// startNetworkOn takes the flags of init that choose the storage.
func startNetworkOn(t *testing.T, storage ...string) *network {
	n := &network{dir: t.TempDir()}
	n.run(t, 0, nil, "init --dir cluster --gateways 2 --provers 3 --tenants 4 --base-port", must(deploy.FreeBlock()), "--deadline", patience, strings.Join(storage, " "))
	plain := must(deploy.Load(n.path("cluster"))).Gateways[1]
	for _, file := range []string{"cluster/cluster.json", "cluster/gateway-2/node.json"} {
		secure := bytes.ReplaceAll(n.read(file), []byte(plain), []byte(strings.Replace(plain, "http", "https", 1)))
		check(t, os.WriteFile(n.path(file), secure, 0o600))
	}
	n.Rig = &rig.Rig{Layout: must(deploy.Load(n.path("cluster"))), ProverCores: 2}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(n.read("cluster/ca.pem"))
	n.http = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
	n.admin = must(client.New(client.Config{Gateways: n.Layout.Gateways, RootCAs: roots, Token: n.Layout.AdminToken}))
	t.Cleanup(func() {
		if err := n.Close(); err != nil {
			t.Error(err)
		}
		for _, node := range n.Layout.Nodes {
			if log, _ := os.ReadFile(node.LogPath()); t.Failed() {
				t.Logf("%s's log ends:\n%s", node.Name, log[max(0, len(log)-4096):])
			}
		}
	})
	n.startAll(t)
	return n
}

func (n *network) startAll(t *testing.T) {
	for _, node := range n.Layout.Nodes {
		check(t, n.Start(node.Name))
	}
	n.awaitProvers(t, 3)
}

// awaitProvers waits until every gateway sees sound stores, a scheduler, and so many provers.
func (n *network) awaitProvers(t *testing.T, provers int) (status client.Status) {
	t.Helper()
	for _, url := range n.Layout.Gateways {
		eventually(t, func() bool {
			code, body := n.call(n.Layout.AdminToken, "GET", url+"/v1/admin/status", "")
			return code == 200 && json.Unmarshal(body, &status) == nil && status.Sound && status.Scheduler != "" && status.Provers == provers
		})
	}
	return status
}

func eventually(t *testing.T, ok func() bool) {
	t.Helper()
	for start := time.Now(); !ok(); time.Sleep(100 * time.Millisecond) {
		if time.Since(start) > patience {
			t.Fatal("gave up waiting")
		}
	}
}

func (n *network) path(name string) string { return filepath.Join(n.dir, name) }
func (n *network) read(name string) []byte { return must(os.ReadFile(n.path(name))) }

// command is sliceproof with the words of args.
func (n *network) command(ctx context.Context, args ...any) *exec.Cmd {
	cmd := exec.CommandContext(ctx, binary(), strings.Fields(fmt.Sprintln(append(args, "--json")...))...)
	cmd.Dir = n.dir
	return cmd
}

// run runs a command, checks its exit code, and decodes its output unless result is nil.
func (n *network) run(t *testing.T, code int, result any, args ...any) {
	t.Helper()
	cmd := n.command(t.Context(), args...)
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, _ := cmd.Output()
	var failure struct{ Error string }
	if err := json.Unmarshal(out, &failure); err != nil || cmd.ProcessState.ExitCode() != code || (failure.Error == "") != (code == 0) {
		t.Fatalf("%v: %v, want %d\n%s%s", args, cmd.ProcessState, code, out, &stderr)
	}
	if result != nil {
		check(t, json.Unmarshal(out, result))
	}
}

// call returns the code 0 if there was no answer.
func (n *network) call(token, method, url, body string) (int, []byte) {
	request := must(http.NewRequest(method, url, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := n.http.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, nil
	}
	return response.StatusCode, answer
}

// request calls /v1/requests/path as the first tenant. As a client would, it asks
// again after a 503, and otherwise expects the given code.
func (n *network) request(t *testing.T, gateway, want int, method, path, body string) (answer []byte) {
	t.Helper()
	var code int
	eventually(t, func() bool {
		code, answer = n.call(n.Layout.Tenants["insurer-01"], method, n.Layout.Gateways[gateway]+"/v1/requests/"+path, body)
		return code != 503
	})
	// The provers may be quicker than a slow answer. That a PUT doesn't wait for them is shown in package gateway.
	finishedMeanwhile := want == 202 && code == 200 && bytes.Contains(answer, []byte(`"status":"done"`))
	if code != want && !finishedMeanwhile {
		t.Fatalf("%s %s: got %d %s, want %d", method, path, code, answer, want)
	}
	return answer
}

// metric adds up a node's series whose names and labels hold all of the texts.
func (n *network) metric(node deploy.Node, texts ...string) (sum float64) {
	_, page := n.call(n.Layout.AdminToken, "GET", node.Metrics, "")
lines:
	for line := range strings.Lines(string(page)) {
		for _, text := range texts {
			if line[0] == '#' || !strings.Contains(line, text) {
				continue lines
			}
		}
		sum += must(strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndex(line, " "):]), 64))
	}
	return sum
}
