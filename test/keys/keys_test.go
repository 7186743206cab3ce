//go:build linux

package keys

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/tool/rig"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

func TestKeysAreReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	replaceKeysUnderLoad(t, e2e.StartNetwork(t))
}

func TestKeysAreReplacedUnderLoadOnADatabase(t *testing.T) {
	t.Parallel()
	n := e2e.StartNetworkOn(t, e2e.StartStorage(t).Flags(t, "keys"))
	replaceKeysUnderLoad(t, n)
	n.MetricsExist(t, true)
}

// A rotation is a cluster whose operator works in a copy of its folder, as on another host.
// So the nodes get their keys from the commands' calls alone.
type rotation struct {
	*e2e.Network
	model receipt.Digest
	// scored counts the results of a tenant who has only the first ca.pem and the first log key.
	scored atomic.Int64
}

func replaceKeysUnderLoad(t *testing.T, n *e2e.Network) {
	r := &rotation{Network: n}
	for _, path := range slices.Concat(e2e.Must(filepath.Glob(n.Path("cluster/*.*"))), e2e.Must(filepath.Glob(n.Path("cluster/*/*.json")))) {
		copied := strings.Replace(path, n.Path("cluster"), n.Path("operator"), 1)
		e2e.Check(t, os.MkdirAll(filepath.Dir(copied), 0o700))
		e2e.Check(t, os.WriteFile(copied, e2e.Must(os.ReadFile(path)), 0o600))
	}
	n.Run(t, 0, nil, "model generate v1.onnx --layers 3 --width 16 --requests claims.jsonl --count 4")
	var published struct{ Commitment receipt.Digest }
	n.Run(t, 0, &published, "model publish v1.onnx --name fraud --slices 3 --activate --dir operator")
	r.model = published.Commitment
	n.StartReplica(t, "first", "cluster/replica")
	n.AwaitProvers(t, 4)
	r.submit(t, "", "claims.jsonl", n.Layout.LogKey)

	stop := r.load(t)
	for _, step := range []func(*testing.T){r.certificates, r.authority, r.authority, r.adminToken, r.enrolmentToken, r.logKey} {
		step(t)
		target := r.scored.Load() + 16 // so some were submitted after the step
		e2e.Eventually(t, func() bool { return r.scored.Load() >= target || t.Failed() })
	}
	stop()
	r.retireLogKey(t)
	r.absentNode(t)
	r.actionsAreLogged(t)
}

// load keeps eight requests open until it is stopped. Each must get a verified result that the log holds.
func (r *rotation) load(t *testing.T) (stop func()) {
	var roots pki.Roots
	e2e.Check(t, roots.UnmarshalText(r.Read("cluster/ca.pem")))
	tenant := e2e.Must(client.New(client.Config{
		Gateways: r.Layout.Gateways, RootCAs: roots.Pool(), Token: r.Layout.Tenants["insurer-02"], Tenant: "insurer-02",
		Pinned: client.Pins{"fraud": {r.model}}, LogKey: r.Layout.LogKey, Unsalted: true, Patience: e2e.Patience,
	}))
	claim, _, _ := bytes.Cut(r.Read("claims.jsonl"), []byte("\n"))
	var stopped atomic.Bool
	var workers sync.WaitGroup
	for worker := range 8 {
		workers.Go(func() {
			for i := 0; !stopped.Load(); i++ {
				request := e2e.Must(receipt.ParseRequest(claim))
				request.Model, request.ID = "fraud", fmt.Sprintf("load-%d-%d", worker, i)
				if _, err := tenant.Score(t.Context(), request); err != nil {
					t.Errorf("%s: %v", request.ID, err)
					return
				}
				r.scored.Add(1)
			}
		})
	}
	stop = func() { stopped.Store(true); workers.Wait() }
	t.Cleanup(stop)
	return stop
}

// submit scores a file into the folder of receipts. It expects an error with the given text, if any.
func (r *rotation) submit(t *testing.T, refusal, file, logKey string) {
	t.Helper()
	os.Remove(r.Path("receipts/results.jsonl")) // which is of one file
	out, err := r.Command(t.Context(), "submit", file, "--name fraud --dir cluster --tenant insurer-01 --out receipts --model", r.model, "--log-key", logKey).CombinedOutput()
	if (err == nil) != (refusal == "") || !bytes.Contains(out, []byte(refusal)) {
		t.Errorf("submit with %s: %v, want %q\n%s", logKey, err, refusal, out)
	}
}

func (r *rotation) config(name string) *cluster.Config {
	return e2e.Must(cluster.LoadConfig(r.Path("operator/" + name + "/node.json")))
}

func (r *rotation) credentials(t *testing.T, name string) *rpc.Credentials {
	c := e2e.Must(rpc.LoadCredentials(r.config(name)))
	t.Cleanup(c.Close)
	return c
}

// serials are those of the certificates that the nodes show to a new caller.
func (r *rotation) serials(t *testing.T) map[string]string {
	serials, admin := map[string]string{}, r.credentials(t, "admin").Keys()
	for _, node := range e2e.Must(deploy.Load(r.Path("operator"))).Nodes {
		conn := e2e.Must(tls.Dial("tcp", r.config(node.Name).Addr, &tls.Config{
			RootCAs: admin.Trusted.Pool(), ServerName: pki.ServerName(node.Name), Certificates: []tls.Certificate{admin.Node.Certificate},
		}))
		serials[node.Name] = conn.ConnectionState().PeerCertificates[0].SerialNumber.String()
		conn.Close()
	}
	return serials
}

func (r *rotation) certificates(t *testing.T) {
	for _, names := range []string{"prover-2", ""} {
		before := r.serials(t)
		r.Run(t, 0, nil, "keys replace certificates", names, "--dir operator")
		for name, serial := range r.serials(t) {
			if renewed := serial != before[name]; renewed != (names == "" || names == name) {
				t.Errorf("replacing the certificates of %q: whether %s has a new one is %v", names, name, renewed)
			}
		}
	}
	for _, node := range r.Layout.Nodes {
		left := time.Until(time.Unix(int64(r.Metric(node, "sliceproof_certificate_expiry_timestamp_seconds", `"node"`)), 0))
		if left > pki.CertificateLife || left < pki.CertificateLife-24*time.Hour {
			t.Errorf("%s says that its certificate has %v left", node.Name, left)
		}
	}
}

func (r *rotation) authority(t *testing.T) {
	// A thief has the operator's old key, and a connection to every node.
	thief, nodes, replicas := r.credentials(t, "admin"), e2e.Must(deploy.Load(r.Path("operator"))).Nodes, replicaNames(t, r.Network)
	ping := func(want bool) {
		for _, node := range nodes {
			if _, err := rpc.PingCall.Call(t.Context(), thief, r.config(node.Name).Self(), &struct{}{}); (err == nil) != want {
				t.Errorf("the old certificate at %s: %v", node.Name, err)
			}
		}
	}
	ping(true)
	r.Run(t, 0, nil, "keys replace authority --dir operator")
	ping(false)
	r.AwaitProvers(t, 4) // by HTTPS too, with the first ca.pem
	e2e.Eventually(t, func() bool { return slices.Equal(replicaNames(t, r.Network), replicas) })
}

func (r *rotation) adminToken(t *testing.T) {
	old := r.Layout.AdminToken
	r.Run(t, 0, nil, "keys replace admin-token --dir operator")
	r.Layout.AdminToken = e2e.Must(deploy.Load(r.Path("operator"))).AdminToken
	for _, url := range r.Layout.Gateways {
		for token, want := range map[string]int{old: 401, r.Layout.AdminToken: 200} {
			if code, _ := r.Call(token, "GET", url+"/v1/admin/status", ""); code != want {
				t.Errorf("got %d, want %d", code, want)
			}
		}
	}
}

func (r *rotation) enrolmentToken(t *testing.T) {
	r.Run(t, 0, nil, "keys replace enrolment-token --dir operator")
	r.Run(t, 1, nil, "node --config cluster/replica/node.json --addr", e2e.FreeAddr())
	// This one has the new token, and the other stays for as long as its certificate is good.
	r.Network.StartReplica(t, "second", "operator/replica")
	r.AwaitProvers(t, 5)
}

func (r *rotation) logKey(t *testing.T) {
	r.Run(t, 0, nil, "keys replace log-key --dir operator")
	var status deploy.KeysStatus
	r.Run(t, 0, &status, "keys status --dir operator")
	if fmt.Sprint(status.Unretired) != "[log-key]" || slices.ContainsFunc(status.Nodes, func(n deploy.NodeKeys) bool { return !n.Current }) {
		t.Errorf("the status is %+v", status)
	}
}

// retireLogKey begins with a folder of receipts whose checkpoint only the first key has signed.
func (r *rotation) retireLogKey(t *testing.T) {
	r.Run(t, 0, nil, "keys retire log-key --dir operator")
	first, now := r.Layout.LogKey, e2e.Must(deploy.Load(r.Path("operator")))
	if !slices.Equal(now.RetiredLogKeys, []string{first}) {
		t.Errorf("the retired keys are %q", now.RetiredLogKeys)
	}
	r.Run(t, 0, nil, "extract receipts claim-0 --out old.receipt --inclusion old.tlog-proof")
	verify := func(code int, name, key string) (retired bool) {
		t.Helper()
		var result struct {
			Logged struct {
				RetiredKey bool `json:"retired_key"`
			}
		}
		r.Run(t, code, &result, "verify", name+".receipt", "--model", r.model, "--inclusion", name+".tlog-proof", "--log-key", key)
		return result.Logged.RetiredKey
	}
	verify(1, "old", now.LogKey)
	if verify(0, "old", first) || !verify(0, "old", now.LogKeys()) {
		t.Error("verify does not say when a key is retired")
	}
	r.Run(t, 0, nil, "audit --dir operator --checkpoint old.tlog-proof --checkpoint receipts/checkpoint --model", r.model)

	// The folder's checkpoint is not dropped for want of its key, and the first key signs nothing more.
	e2e.Check(t, os.WriteFile(r.Path("more.jsonl"), bytes.ReplaceAll(r.Read("claims.jsonl"), []byte("claim-"), []byte("more-")), 0o600))
	r.submit(t, "a checkpoint in receipts can't be checked", "more.jsonl", now.LogKey)
	r.submit(t, "names another key of this log", "more.jsonl", first)
	r.submit(t, "", "more.jsonl", now.LogKeys())
	r.Run(t, 0, nil, "extract receipts more-0 --out new.receipt --inclusion new.tlog-proof")
	verify(1, "new", first)
	verify(0, "new", now.LogKey)
}

func (r *rotation) absentNode(t *testing.T) {
	e2e.Check(t, r.Stop("first")) // whose token has been retired
	e2e.Check(t, r.Stop("prover-1"))
	r.Run(t, 3, nil, "keys replace authority --dir operator")
	r.Run(t, 3, nil, "keys retire authority --dir operator")
	// The old authority still stands, so the node can come back and be told.
	e2e.Check(t, r.Start("prover-1"))
	r.AwaitProvers(t, 4)
	r.Run(t, 0, nil, "keys retire authority --dir operator")

	// Every node has kept its keys.
	e2e.Check(t, r.Close())
	for _, node := range r.Layout.Nodes {
		if node.Name != "first" {
			e2e.Check(t, r.Start(node.Name))
		}
	}
	r.AwaitProvers(t, 4)
}

func (r *rotation) actionsAreLogged(t *testing.T) {
	gateways := string(r.Read("cluster/gateway-1/node.log")) + string(r.Read("cluster/gateway-2/node.log"))
	for _, call := range []string{"PUT /v1/admin/models/fraud/active", "/cluster/set-keys"} {
		if !strings.Contains(gateways, `"admin action"`) || !strings.Contains(gateways, `"call":"`+call) {
			t.Errorf("no gateway logged %s", call)
		}
	}
	commands := string(r.Read("operator/admin.log"))
	for _, want := range []string{`"model","publish"`, `"keys","replace","admin-token"`, `"succeeded"`, "prover-1 does not have its new keys"} {
		if !strings.Contains(commands, want) {
			t.Errorf("admin.log lacks %s:\n%s", want, commands)
		}
	}
	if strings.Contains(gateways+commands, r.Layout.AdminToken) {
		t.Error("the admin's token was logged")
	}
}

// No store has a quorum here, so each node can learn of the retirement only by asking gateway-1.
func TestEachRoleAsksWhetherItsAuthorityIsRetired(t *testing.T) {
	t.Parallel()
	n := &e2e.Network{Dir: t.TempDir()}
	n.Run(t, 0, nil, "init --dir cluster --stores 3 --gateways 2 --provers 1 --base-port", e2e.Must(deploy.FreeBlock()))
	config := func(folder, name string) *cluster.Config {
		return e2e.Must(cluster.LoadConfig(n.Path(folder + "/" + name + "/node.json")))
	}
	thief := e2e.Must(rpc.LoadCredentials(config("cluster", "admin")))
	defer thief.Close()
	n.Run(t, 3, nil, "keys replace authority --dir cluster")
	e2e.Check(t, os.CopyFS(n.Path("old"), os.DirFS(n.Path("cluster"))))
	n.Run(t, 3, nil, "keys retire authority --force --dir cluster")
	// gateway-1 is only its credentials, which answer no call about revocations.
	gateway := config("cluster", "gateway-1")
	listener := e2e.Must(net.Listen("tcp", gateway.Listen))
	defer listener.Close()

	names, old := []string{"gateway-2", "store-1", "prover-1"}, &rig.Rig{Layout: e2e.Must(deploy.Load(n.Path("old"))), ProverCores: 1}
	defer old.Close()
	answers := func(caller *rpc.Credentials, name string) bool {
		_, err := rpc.PingCall.Call(t.Context(), caller, config("old", name).Self(), &struct{}{})
		return err == nil
	}
	for _, name := range names {
		e2e.Check(t, old.Start(name))
		e2e.Eventually(t, func() bool { return answers(thief, name) })
	}
	go e2e.Must(rpc.LoadCredentials(gateway)).Serve(t.Context(), listener, http.NotFoundHandler())
	operator := e2e.Must(rpc.LoadCredentials(config("cluster", "admin")))
	defer operator.Close()
	for _, name := range names {
		t.Log("waiting for", name, "to refuse the retired authority")
		e2e.Eventually(t, func() bool { return !answers(thief, name) && answers(operator, name) })
	}
}

// Behind a load balancer the command can't see each gateway's answer. Here the second has not even started.
func TestARevocationHoldsAtTheGatewaysBehindABalancer(t *testing.T) {
	t.Parallel()
	n := &e2e.Network{Dir: t.TempDir(), HTTP: &http.Client{}}
	n.Run(t, 0, nil, "init --dir cluster --stores 1 --gateways 2 --provers 0 --tenants 1 --base-port", e2e.Must(deploy.FreeBlock()))
	e2e.Check(t, deploy.Edit(n.Path("cluster"), func(l *deploy.Layout) error { l.Gateways = l.Gateways[:1]; return nil }))
	n.Rig = &rig.Rig{Layout: e2e.Must(deploy.Load(n.Path("cluster")))}
	defer n.Close()
	for _, name := range []string{"store-1", "gateway-1", "scheduler-1", "sealer-1"} {
		e2e.Check(t, n.Start(name))
	}
	n.AwaitProvers(t, 0)
	var answer struct{ Untold []string }
	if n.Run(t, 0, &answer, "tenant add guest --dir cluster"); len(answer.Untold) == 0 {
		t.Error("every gateway was said to have confirmed the new token")
	}
	token := n.Layout.Tenants["insurer-01"]
	n.Run(t, 0, nil, "tenant revoke insurer-01 --dir cluster")
	e2e.Check(t, n.Start("gateway-2"))
	for _, node := range n.Nodes(cluster.Gateway) {
		e2e.Eventually(t, func() bool {
			code, _ := n.Call(token, "GET", node.URL+"/v1/models", "")
			if code == http.StatusOK {
				t.Fatalf("%s takes the token", node.Name)
			}
			return code == http.StatusUnauthorized
		})
	}
}
