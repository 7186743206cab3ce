package test

import (
	"bytes"
	"context"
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
	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/deploy"
	"github.com/sliceproof/sliceproof/internal/pki"
	"github.com/sliceproof/sliceproof/internal/rig"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/checker/servers"
)

func TestKeysAreReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	replaceKeysUnderLoad(t, startNetwork(t))
}

func TestKeysAreReplacedUnderLoadOnADatabase(t *testing.T) {
	if os.Getenv("SLICEPROOF_PYTHON") == "" {
		t.Skip("needs the servers that make test installs, and SLICEPROOF_PYTHON")
	}
	t.Parallel()
	dir := must(os.MkdirTemp("", "sliceproof-keys-"))
	t.Cleanup(func() { os.RemoveAll(dir) })
	bucket := servers.Bucket{Dir: filepath.Join(dir, "bucket"), Host: "127.0.0.1"}
	for i := range bucket.Ports {
		bucket.Ports[i] = must(deploy.FreePort())
	}
	t.Cleanup(must(bucket.Start(context.Background())))
	pair := must(servers.StartPair(context.Background(), dir, "127.0.0.1", [2]int{must(deploy.FreePort()), must(deploy.FreePort())}))
	t.Cleanup(func() { pair.Stop() })
	check(t, pair.Primary.Create(t.Context(), "keys"))
	n := startNetworkOn(t, "--database", servers.URL("keys", pair.Primary), "--blobs", bucket.URL())
	replaceKeysUnderLoad(t, n)
	n.metricsExist(t, true)
}

// A rotation is a cluster whose operator works in a copy of its folder, as on another host.
// So the nodes get their keys from the commands' calls alone.
type rotation struct {
	*network
	model receipt.Digest
	// scored counts the results of a tenant who has only the first ca.pem and the first log key.
	scored atomic.Int64
}

func replaceKeysUnderLoad(t *testing.T, n *network) {
	r := &rotation{network: n}
	for _, path := range slices.Concat(must(filepath.Glob(n.path("cluster/*.*"))), must(filepath.Glob(n.path("cluster/*/*.json")))) {
		copied := strings.Replace(path, n.path("cluster"), n.path("operator"), 1)
		check(t, os.MkdirAll(filepath.Dir(copied), 0o700))
		check(t, os.WriteFile(copied, must(os.ReadFile(path)), 0o600))
	}
	n.run(t, 0, nil, "model generate v1.onnx --layers 3 --width 16 --requests claims.jsonl --count 4")
	var published struct{ Commitment receipt.Digest }
	n.run(t, 0, &published, "model publish v1.onnx --name fraud --slices 3 --activate --dir operator")
	r.model = published.Commitment
	n.startReplica(t, "first", "cluster/replica")
	n.awaitProvers(t, 4)
	r.submit(t, "", "claims.jsonl", n.Layout.LogKey)

	stop := r.load(t)
	for _, step := range []func(*testing.T){r.certificates, r.authority, r.authority, r.adminToken, r.enrolmentToken, r.logKey} {
		step(t)
		target := r.scored.Load() + 16 // so some were submitted after the step
		eventually(t, func() bool { return r.scored.Load() >= target || t.Failed() })
	}
	stop()
	r.retireLogKey(t)
	r.absentNode(t)
	r.actionsAreLogged(t)
}

// load keeps eight requests open until it is stopped. Each must get a verified result that the log holds.
func (r *rotation) load(t *testing.T) (stop func()) {
	var roots pki.Roots
	check(t, roots.UnmarshalText(r.read("cluster/ca.pem")))
	tenant := must(client.New(client.Config{
		Gateways: r.Layout.Gateways, RootCAs: roots.Pool(), Token: r.Layout.Tenants["insurer-02"], Tenant: "insurer-02",
		Pinned: client.Pins{"fraud": {r.model}}, LogKey: r.Layout.LogKey, Unsalted: true, Patience: patience,
	}))
	claim, _, _ := bytes.Cut(r.read("claims.jsonl"), []byte("\n"))
	var stopped atomic.Bool
	var workers sync.WaitGroup
	for worker := range 8 {
		workers.Go(func() {
			for i := 0; !stopped.Load(); i++ {
				request := must(receipt.ParseRequest(claim))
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
	os.Remove(r.path("receipts/results.jsonl")) // which is of one file
	out, err := r.command(t.Context(), "submit", file, "--name fraud --dir cluster --tenant insurer-01 --out receipts --model", r.model, "--log-key", logKey).CombinedOutput()
	if (err == nil) != (refusal == "") || !bytes.Contains(out, []byte(refusal)) {
		t.Errorf("submit with %s: %v, want %q\n%s", logKey, err, refusal, out)
	}
}

func (r *rotation) config(name string) *cluster.Config {
	return must(cluster.LoadConfig(r.path("operator/" + name + "/node.json")))
}

func (r *rotation) credentials(t *testing.T, name string) *rpc.Credentials {
	c := must(rpc.LoadCredentials(r.config(name)))
	t.Cleanup(c.Close)
	return c
}

// serials are those of the certificates that the nodes show to a new caller.
func (r *rotation) serials(t *testing.T) map[string]string {
	serials, admin := map[string]string{}, r.credentials(t, "admin").Keys()
	for _, node := range must(deploy.Load(r.path("operator"))).Nodes {
		conn := must(tls.Dial("tcp", r.config(node.Name).Addr, &tls.Config{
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
		r.run(t, 0, nil, "keys replace certificates", names, "--dir operator")
		for name, serial := range r.serials(t) {
			if renewed := serial != before[name]; renewed != (names == "" || names == name) {
				t.Errorf("replacing the certificates of %q: whether %s has a new one is %v", names, name, renewed)
			}
		}
	}
	for _, node := range r.Layout.Nodes {
		left := time.Until(time.Unix(int64(r.metric(node, "sliceproof_certificate_expiry_timestamp_seconds", `"node"`)), 0))
		if left > pki.CertificateLife || left < pki.CertificateLife-24*time.Hour {
			t.Errorf("%s says that its certificate has %v left", node.Name, left)
		}
	}
}

func (r *rotation) authority(t *testing.T) {
	// A thief has the operator's old key, and a connection to every node.
	thief, nodes, replicas := r.credentials(t, "admin"), must(deploy.Load(r.path("operator"))).Nodes, r.replicas(t)
	ping := func(want bool) {
		for _, node := range nodes {
			if _, err := rpc.PingCall.Call(t.Context(), thief, r.config(node.Name).Self(), &struct{}{}); (err == nil) != want {
				t.Errorf("the old certificate at %s: %v", node.Name, err)
			}
		}
	}
	ping(true)
	r.run(t, 0, nil, "keys replace authority --dir operator")
	ping(false)
	r.awaitProvers(t, 4) // by HTTPS too, with the first ca.pem
	eventually(t, func() bool { return slices.Equal(r.replicas(t), replicas) })
}

func (r *rotation) adminToken(t *testing.T) {
	old := r.Layout.AdminToken
	r.run(t, 0, nil, "keys replace admin-token --dir operator")
	r.Layout.AdminToken = must(deploy.Load(r.path("operator"))).AdminToken
	for _, url := range r.Layout.Gateways {
		for token, want := range map[string]int{old: 401, r.Layout.AdminToken: 200} {
			if code, _ := r.call(token, "GET", url+"/v1/admin/status", ""); code != want {
				t.Errorf("got %d, want %d", code, want)
			}
		}
	}
}

func (r *rotation) enrolmentToken(t *testing.T) {
	r.run(t, 0, nil, "keys replace enrolment-token --dir operator")
	r.run(t, 1, nil, "node --config cluster/replica/node.json --addr", freeAddr())
	// This one has the new token, and the other stays for as long as its certificate is good.
	r.startReplica(t, "second", "operator/replica")
	r.awaitProvers(t, 5)
}

func (r *rotation) logKey(t *testing.T) {
	r.run(t, 0, nil, "keys replace log-key --dir operator")
	var status deploy.KeysStatus
	r.run(t, 0, &status, "keys status --dir operator")
	if fmt.Sprint(status.Unretired) != "[log-key]" || slices.ContainsFunc(status.Nodes, func(n deploy.NodeKeys) bool { return !n.Current }) {
		t.Errorf("the status is %+v", status)
	}
}

// retireLogKey begins with a folder of receipts whose checkpoint only the first key has signed.
func (r *rotation) retireLogKey(t *testing.T) {
	r.run(t, 0, nil, "keys retire log-key --dir operator")
	first, now := r.Layout.LogKey, must(deploy.Load(r.path("operator")))
	if !slices.Equal(now.RetiredLogKeys, []string{first}) {
		t.Errorf("the retired keys are %q", now.RetiredLogKeys)
	}
	r.run(t, 0, nil, "extract receipts claim-0 --out old.receipt --inclusion old.tlog-proof")
	verify := func(code int, name, key string) (retired bool) {
		t.Helper()
		var result struct {
			Logged struct {
				RetiredKey bool `json:"retired_key"`
			}
		}
		r.run(t, code, &result, "verify", name+".receipt", "--model", r.model, "--inclusion", name+".tlog-proof", "--log-key", key)
		return result.Logged.RetiredKey
	}
	verify(1, "old", now.LogKey)
	if verify(0, "old", first) || !verify(0, "old", now.LogKeys()) {
		t.Error("verify does not say when a key is retired")
	}
	r.run(t, 0, nil, "audit --dir operator --checkpoint old.tlog-proof --checkpoint receipts/checkpoint --model", r.model)

	// The folder's checkpoint is not dropped for want of its key, and the first key signs nothing more.
	check(t, os.WriteFile(r.path("more.jsonl"), bytes.ReplaceAll(r.read("claims.jsonl"), []byte("claim-"), []byte("more-")), 0o600))
	r.submit(t, "a checkpoint in receipts can't be checked", "more.jsonl", now.LogKey)
	r.submit(t, "names another key of this log", "more.jsonl", first)
	r.submit(t, "", "more.jsonl", now.LogKeys())
	r.run(t, 0, nil, "extract receipts more-0 --out new.receipt --inclusion new.tlog-proof")
	verify(1, "new", first)
	verify(0, "new", now.LogKey)
}

func (r *rotation) absentNode(t *testing.T) {
	check(t, r.Stop("first")) // whose token has been retired
	check(t, r.Stop("prover-1"))
	r.run(t, 3, nil, "keys replace authority --dir operator")
	r.run(t, 3, nil, "keys retire authority --dir operator")
	// The old authority still stands, so the node can come back and be told.
	check(t, r.Start("prover-1"))
	r.awaitProvers(t, 4)
	r.run(t, 0, nil, "keys retire authority --dir operator")

	// Every node has kept its keys.
	check(t, r.Close())
	for _, node := range r.Layout.Nodes {
		if node.Name != "first" {
			check(t, r.Start(node.Name))
		}
	}
	r.awaitProvers(t, 4)
}

func (r *rotation) actionsAreLogged(t *testing.T) {
	gateways := string(r.read("cluster/gateway-1/node.log")) + string(r.read("cluster/gateway-2/node.log"))
	for _, call := range []string{"PUT /v1/admin/models/fraud/active", "/cluster/set-keys"} {
		if !strings.Contains(gateways, `"admin action"`) || !strings.Contains(gateways, `"call":"`+call) {
			t.Errorf("no gateway logged %s", call)
		}
	}
	commands := string(r.read("operator/admin.log"))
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
	n := &network{dir: t.TempDir()}
	n.run(t, 0, nil, "init --dir cluster --stores 3 --gateways 2 --provers 1 --base-port", must(deploy.FreeBlock()))
	config := func(folder, name string) *cluster.Config {
		return must(cluster.LoadConfig(n.path(folder + "/" + name + "/node.json")))
	}
	thief := must(rpc.LoadCredentials(config("cluster", "admin")))
	defer thief.Close()
	n.run(t, 3, nil, "keys replace authority --dir cluster")
	check(t, os.CopyFS(n.path("old"), os.DirFS(n.path("cluster"))))
	n.run(t, 3, nil, "keys retire authority --force --dir cluster")
	// gateway-1 is only its credentials, which answer no call about revocations.
	gateway := config("cluster", "gateway-1")
	listener := must(net.Listen("tcp", gateway.Listen))
	defer listener.Close()

	names, old := []string{"gateway-2", "store-1", "prover-1"}, &rig.Rig{Layout: must(deploy.Load(n.path("old"))), ProverCores: 1}
	defer old.Close()
	answers := func(caller *rpc.Credentials, name string) bool {
		_, err := rpc.PingCall.Call(t.Context(), caller, config("old", name).Self(), &struct{}{})
		return err == nil
	}
	for _, name := range names {
		check(t, old.Start(name))
		eventually(t, func() bool { return answers(thief, name) })
	}
	go must(rpc.LoadCredentials(gateway)).Serve(t.Context(), listener, http.NotFoundHandler())
	operator := must(rpc.LoadCredentials(config("cluster", "admin")))
	defer operator.Close()
	for _, name := range names {
		t.Log("waiting for", name, "to refuse the retired authority")
		eventually(t, func() bool { return !answers(thief, name) && answers(operator, name) })
	}
}

// Behind a load balancer the command sees one gateway's answer. Here the other has not even started.
func TestARevocationIsNotConfirmedForTheGatewaysBehindABalancer(t *testing.T) {
	t.Parallel()
	n := &network{dir: t.TempDir(), http: &http.Client{}}
	n.run(t, 0, nil, "init --dir cluster --stores 1 --gateways 2 --provers 0 --tenants 1 --base-port", must(deploy.FreeBlock()))
	check(t, deploy.Edit(n.path("cluster"), func(l *deploy.Layout) error { l.Gateways = l.Gateways[:1]; return nil }))
	n.Rig = &rig.Rig{Layout: must(deploy.Load(n.path("cluster")))}
	defer n.Close()
	check(t, n.Start("store-1"))
	check(t, n.Start("gateway-1"))
	n.awaitProvers(t, 0)
	var answer struct{ Untold []string }
	if n.run(t, 0, &answer, "tenant revoke insurer-01 --dir cluster"); len(answer.Untold) == 0 {
		t.Error("every gateway was said to have confirmed the revocation")
	}
}
