package e2e

import (
	"bytes"
	"cmp"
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
	"testing"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/tool/rig"
)

// A Network is a running cluster in the folder "cluster" of Dir, where commands run.
type Network struct {
	env []string
	// Program runs the commands, unless it is empty. Then Binary does.
	Program string
	*rig.Rig
	Dir   string
	Admin *client.Client
	HTTP  *http.Client
}

// StartNetwork starts three stores, two each of gateways, schedulers and sealers, and three provers.
// The second gateway speaks HTTPS, as it would off loopback.
func StartNetwork(t *testing.T) *Network { return StartNetworkOn(t, "--stores 3") }

// StartNetworkOn takes the flags of init that choose the storage.
func StartNetworkOn(t *testing.T, storage ...string) *Network {
	return StartProgram(t, Binary(), storage...)
}

// StartProgram is StartNetworkOn for any release's binary.
func StartProgram(t *testing.T, program string, storage ...string) *Network {
	n := &Network{Dir: t.TempDir(), Program: program}
	n.Run(t, 0, nil, "init --dir cluster --gateways 2 --provers 3 --tenants 4 --base-port", Must(deploy.FreeBlock()), "--deadline", Patience, strings.Join(storage, " "))
	plain := Must(deploy.Load(n.Path("cluster"))).Gateways[1]
	for _, file := range []string{"cluster/cluster.json", "cluster/gateway-2/node.json"} {
		secure := bytes.ReplaceAll(n.Read(file), []byte(plain), []byte(strings.Replace(plain, "http", "https", 1)))
		Check(t, os.WriteFile(n.Path(file), secure, 0o600))
	}
	n.Rig = &rig.Rig{Layout: Must(deploy.Load(n.Path("cluster"))), ProverCores: 2}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(n.Read("cluster/ca.pem"))
	n.HTTP = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
	n.Admin = Must(client.New(client.Config{Gateways: n.Layout.Gateways, RootCAs: roots, Token: n.Layout.AdminToken}))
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
	n.StartAll(t)
	return n
}

func (n *Network) StartAll(t *testing.T) {
	for _, node := range n.Layout.Nodes {
		Check(t, n.Start(node.Name))
	}
	n.AwaitProvers(t, 3)
}

// FreeAddr is a free port of loopback.
func FreeAddr() string { return fmt.Sprint("127.0.0.1:", Must(deploy.FreePort())) }

// StartReplica runs a prover from a folder of replicas. The rig knows it by the given name.
func (n *Network) StartReplica(t *testing.T, name, folder string) deploy.Node {
	metrics := FreeAddr()
	node := deploy.Node{
		Name: name, Role: cluster.Prover, Config: n.Path(name + "/node.json"), Metrics: "http://" + metrics + "/metrics",
		Argv: []string{Binary(), "node", "--config", n.Path(folder + "/node.json"), "--addr", FreeAddr(), "--metrics-listen", metrics},
	}
	Check(t, os.Mkdir(n.Path(name), 0o700)) // for its log
	n.Layout.Nodes = append(n.Layout.Nodes, node)
	Check(t, n.Start(name))
	return node
}

// AwaitProvers waits until every gateway sees sound stores, a scheduler, a sealer and so many provers.
func (n *Network) AwaitProvers(t *testing.T, provers int) (status client.Status) {
	t.Helper()
	for _, url := range n.Layout.Gateways {
		Eventually(t, func() bool {
			code, body := n.Call(n.Layout.AdminToken, "GET", url+"/v1/admin/status", "")
			return code == 200 && json.Unmarshal(body, &status) == nil && status.Sound && status.Scheduler != "" && status.Sealers > 0 && status.Provers == provers
		})
	}
	return status
}

func (n *Network) Path(name string) string { return filepath.Join(n.Dir, name) }
func (n *Network) Read(name string) []byte { return Must(os.ReadFile(n.Path(name))) }

// Command is sliceproof with the words of args.
func (n *Network) Command(ctx context.Context, args ...any) *exec.Cmd {
	cmd := exec.CommandContext(ctx, cmp.Or(n.Program, Binary()), strings.Fields(fmt.Sprintln(append(args, "--json")...))...)
	cmd.Dir = n.Dir
	cmd.Env = append(cmd.Environ(), n.env...)
	return cmd
}

// FromOutside returns the flags of an audit through the gateways, and gives later commands the admin's token.
func (n *Network) FromOutside() string {
	l := Must(deploy.Load(n.Path("cluster")))
	n.env = []string{"SLICEPROOF_TOKEN=" + l.AdminToken}
	return fmt.Sprintf("--gateway %s --ca cluster/ca.pem --log-key %s", strings.Join(l.Gateways, ","), l.LogKeys())
}

// Run runs a command, checks its exit code, and decodes its output unless result is nil.
func (n *Network) Run(t *testing.T, code int, result any, args ...any) {
	t.Helper()
	cmd := n.Command(t.Context(), args...)
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, _ := cmd.Output()
	var failure struct{ Error string }
	if err := json.Unmarshal(out, &failure); err != nil || cmd.ProcessState.ExitCode() != code || (failure.Error == "") != (code == 0) {
		t.Fatalf("%v: %v, want %d\n%s%s", args, cmd.ProcessState, code, out, &stderr)
	}
	if result != nil {
		Check(t, json.Unmarshal(out, result))
	}
}

// Call returns the code 0 if there was no answer.
func (n *Network) Call(token, method, url, body string) (int, []byte) {
	request := Must(http.NewRequest(method, url, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := n.HTTP.Do(request)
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

// Request calls /v1/requests/path as the first tenant. As a client would, it asks
// again after a 503, and otherwise expects the given code.
func (n *Network) Request(t *testing.T, gateway, want int, method, path, body string) (answer []byte) {
	t.Helper()
	var code int
	Eventually(t, func() bool {
		code, answer = n.Call(n.Layout.Tenants["insurer-01"], method, n.Layout.Gateways[gateway]+"/v1/requests/"+path, body)
		return code != 503
	})
	// The provers may be quicker than a slow answer. That a PUT doesn't wait for them is shown in package gateway.
	finishedMeanwhile := want == 202 && code == 200 && bytes.Contains(answer, []byte(`"status":"done"`))
	if code != want && !finishedMeanwhile {
		t.Fatalf("%s %s: got %d %s, want %d", method, path, code, answer, want)
	}
	return answer
}

// Usage returns every tenant's, of all days.
func (n *Network) Usage(t *testing.T) []api.Usage {
	var usage struct{ Data []api.Usage }
	Eventually(t, func() bool {
		code, body := n.Call(n.Layout.AdminToken, "GET", n.Layout.Gateways[0]+"/v1/usage?from=2020-01-01&to=2100-01-01", "")
		return code == 200 && json.Unmarshal(body, &usage) == nil
	})
	return usage.Data
}

// Probe returns the code of a node's /livez or /readyz.
func (n *Network) Probe(node deploy.Node, path string) int {
	code, _ := n.Call("", "GET", strings.TrimSuffix(node.Metrics, "/metrics")+path, "")
	return code
}

// Metric adds up a node's series whose names and labels hold all of the texts.
func (n *Network) Metric(node deploy.Node, texts ...string) (sum float64) {
	_, page := n.Call(n.Layout.AdminToken, "GET", node.Metrics, "")
lines:
	for line := range strings.Lines(string(page)) {
		for _, text := range texts {
			if line[0] == '#' || !strings.Contains(line, text) {
				continue lines
			}
		}
		sum += Must(strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndex(line, " "):]), 64))
	}
	return sum
}

// Refused requires a command to fail, and to say something.
func (n *Network) Refused(t *testing.T, want string, args ...any) {
	t.Helper()
	if out, err := n.Command(t.Context(), args...).CombinedOutput(); err == nil || !bytes.Contains(out, []byte(want)) {
		t.Fatalf("%s: %v, %s; want %q", args[0], err, out, want)
	}
}
