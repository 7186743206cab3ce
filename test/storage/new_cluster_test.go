//go:build linux

package storage

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/tool/audit"
	"github.com/sliceproof/sliceproof/internal/tool/rig"
	"github.com/sliceproof/sliceproof/test/e2e"
)

func kill(t *testing.T, n *e2e.Network, role cluster.Role) {
	for _, node := range n.Nodes(role) {
		e2e.Check(t, n.Kill(node.Name))
	}
}

// successor lays out a cluster that is to take the backup of old, in a folder beside it. It starts nothing.
func successor(t *testing.T, old *e2e.Network, folder, storage string) *e2e.Network {
	n := &e2e.Network{Dir: old.Dir, HTTP: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}}
	n.Run(t, 0, nil, "init --from cluster --provers 3 --dir", folder, "--base-port", e2e.Must(deploy.FreeBlock()), "--deadline", e2e.Patience, storage)
	n.Rig = &rig.Rig{Layout: e2e.Must(deploy.Load(n.Path(folder))), ProverCores: 2}
	t.Cleanup(func() { e2e.Check(t, n.Close()) })
	return n
}

// A history is a running cluster with a model, and its first tenant's claims.
type history struct {
	*e2e.Network
	model  string
	claims []string
}

func (h history) body(i int) string { return `{"model": "fraud",` + h.claims[i][1:] }

func (h history) outcome(t *testing.T, i int) (answer []byte) {
	e2e.Eventually(t, func() bool {
		code, body := h.Call(h.Layout.Tenants["insurer-01"], "GET", fmt.Sprint(h.Layout.Gateways[1], "/v1/requests/claim-", i, "?wait=60"), "")
		answer = body
		return code == 200
	})
	return answer
}

// move runs a cluster on one storage, and takes it to a new cluster, in the folder "new", on another.
func move(t *testing.T, from, to string) (old, next history) {
	old.Network = e2e.StartNetworkOn(t, from)
	var model struct{ Commitment string }
	old.Run(t, 0, nil, "model generate m.onnx --layers 2 --width 16 --requests claims.jsonl --count 3")
	old.Run(t, 0, &model, "model publish m.onnx --name fraud --activate --dir cluster")
	old.model, old.claims = model.Commitment, strings.Split(string(old.Read("claims.jsonl")), "\n")
	old.Request(t, 0, 202, "PUT", "claim-0", old.body(0))
	e2e.Check(t, os.WriteFile(old.Path("first.jsonl"), []byte(strings.Replace(old.claims[0], "claim-0", "before", 1)), 0o666))
	submit := fmt.Sprint("submit first.jsonl --name fraud --tenant insurer-01 --out receipts --model ", old.model)
	old.Run(t, 0, nil, submit, "--dir cluster")
	done, receipt := old.outcome(t, 0), old.Request(t, 0, 200, "GET", "claim-0/receipt", "")
	e2e.Check(t, os.WriteFile(old.Path("inclusion"), old.Request(t, 0, 200, "GET", "claim-0/inclusion", ""), 0o666))
	billed := old.Usage(t)[0]
	old.Run(t, 0, nil, "backup --dir cluster --out early")
	var guest struct{ Token string }
	old.Run(t, 0, &guest, "tenant add guest --models other --dir cluster")
	old.Run(t, 0, nil, "tenant revoke insurer-04 --dir cluster")
	old.Run(t, 0, nil, "token add renewed --role tenant --tenant insurer-02 --dir cluster")
	old.Run(t, 0, nil, "token revoke insurer-02 --dir cluster")       // which takes it out of cluster.json
	accepted := old.Request(t, 0, 202, "PUT", "claim-1", old.body(1)) // which the batching holds back for long enough, as a rule, to be open in the backup
	e2e.Check(t, os.WriteFile(old.Path("accepted"), accepted, 0o666))
	kill(t, old.Network, cluster.Prover)
	old.Run(t, 0, nil, "prover revoke prover-1 --dir cluster") // the new cluster has one of that name

	next = history{successor(t, old.Network, "new", to), old.model, old.claims}
	next.Refused(t, "gateway-1 may be running", "restore early --dir new")
	kill(t, old.Network, cluster.Gateway)
	next.Refused(t, "has changed since the backup", "restore early --dir new")
	old.Run(t, 0, nil, "backup --dir cluster --out last")
	next.Run(t, 0, nil, "restore last --dir new")
	next.Run(t, 0, nil, "restore last --dir new") // as after an interruption
	next.StartAll(t)

	// The request that was open may have been added since.
	if now := next.Usage(t)[0]; billed.CoreSeconds <= 0 || now.CoreSeconds < billed.CoreSeconds || now.Done == billed.Done && now != billed {
		t.Errorf("the usage was %+v, and is %+v", billed, now)
	}
	if !bytes.Equal(next.Request(t, 0, 200, "PUT", "claim-0", next.body(0)), done) || !bytes.Equal(next.Request(t, 1, 200, "GET", "claim-0/receipt", ""), receipt) {
		t.Error("an outcome or a receipt has changed")
	}
	next.Request(t, 0, 409, "PUT", "claim-0", strings.Replace(next.body(2), "claim-2", "claim-0", 1))
	e2e.Eventually(t, func() bool {
		code, _ := next.Call(next.Layout.Tenants["insurer-01"], "PUT", next.Layout.Gateways[0]+"/v1/requests/claim-2", next.body(2))
		return code == 200
	})
	if answer := next.outcome(t, 1); !bytes.Contains(answer, []byte(`"done"`)) {
		t.Errorf("the open request ended in %s", answer)
	}
	// The tenants are the same, with their limits, and only their new tokens work.
	tenants, fraud := next.Layout.Tenants, next.Layout.Gateways[0]+"/v2/models/fraud"
	if len(tenants) != 4 || tenants["insurer-04"] != "" {
		t.Errorf("the new cluster has %d tenants", len(tenants))
	}
	for token, want := range map[string]int{
		tenants["insurer-02"]: 200, tenants["guest"]: 404, guest.Token: 401, old.Layout.Tenants["insurer-02"]: 401, old.Layout.AdminToken: 401,
	} {
		if code, body := next.Call(token, "GET", fraud, ""); code != want {
			t.Errorf("a token gets %d %s, and should get %d", code, body, want)
		}
	}
	// What the old key signed can be checked, and a client that kept a checkpoint stops once.
	var report audit.Report
	next.Run(t, 0, &report, "audit --dir new --checkpoint inclusion --checkpoint receipts/checkpoint --acceptances accepted --model", old.model)
	if report.Verified != 4 || len(report.Restores) != 1 {
		t.Errorf("the audit says %+v", report)
	}
	e2e.Check(t, os.WriteFile(old.Path("first.jsonl"), []byte(strings.Replace(old.claims[0], "claim-0", "after", 1)), 0o666))
	e2e.Check(t, os.Remove(old.Path("receipts/results.jsonl"))) // which is for one input
	next.Refused(t, "checkpoint", submit, "--dir new")
	next.Run(t, 0, nil, submit, "--dir new --accept-new-log")
	next.Run(t, 0, nil, "fsck --dir new")
	return old, next
}

// expectAnotherService starts a gateway of the old cluster, which reaches its storage and nothing that knows of the new one.
func expectAnotherService(t *testing.T, old, next history) {
	e2e.Check(t, old.Start("gateway-2"))
	url := old.Layout.Gateways[1] + "/v1/requests/claim-2"
	e2e.Eventually(t, func() bool { // so it would take another claim under that ID
		code, _ := old.Call(old.Layout.Tenants["insurer-01"], "GET", url, "")
		return code == 404
	})
	if code, body := old.Call(next.Layout.Tenants["insurer-01"], "PUT", url, old.body(2)); code != 401 {
		t.Errorf("a token of the new cluster gets %d %s from the old", code, body)
	}
	credentials := e2e.Must(rpc.LoadCredentials(e2e.Must(deploy.LoadAdmin(next.Path("new")))))
	defer credentials.Close()
	gateway := e2e.Must(deploy.LoadAdmin(old.Path("cluster"))).Gateways[1]
	if _, err := rpc.PingCall.Call(t.Context(), credentials, gateway, &struct{}{}); err == nil {
		t.Error("a certificate of the new cluster fits the old")
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(next.Read("new/ca.pem"))
	if _, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}).Get(url); err == nil {
		t.Error("a client of the new cluster trusts the old gateway")
	}
}

func TestOldMachinesAreAnotherServiceAfterARestoreIntoNewStores(t *testing.T) {
	t.Parallel()
	old, next := move(t, "--stores 3", "--stores 3")
	expectAnotherService(t, old, next)
}

// The stores' site is lost, or only cut off.
func TestMostStoresAreNotReplacedAtOnce(t *testing.T) {
	t.Parallel()
	n := e2e.StartNetwork(t)
	n.Run(t, 0, nil, "backup --dir cluster --out last")
	kill(t, n, cluster.Store)
	kill(t, n, cluster.Gateway)
	n.Run(t, 0, nil, "store replace store-1 --dir cluster")
	n.Refused(t, "restore a backup into a new cluster", "store replace store-2 --dir cluster")
	next := successor(t, n, "new", "--stores 3")
	next.Refused(t, "--accept-loss", "restore last --dir new") // the old stores may have more
	next.Run(t, 0, nil, "restore last --dir new --accept-loss")
	next.StartAll(t)
}

// A gateway that does not answer may be cut off, and still accept requests.
func TestABackupIsNotTakenForTheLastBesideASilentGateway(t *testing.T) {
	t.Parallel()
	n := backedUp(t)
	silent := e2e.Must(net.Listen("tcp", e2e.Must(cluster.LoadConfig(n.Path("cluster/gateway-1/node.json"))).Listen))
	defer silent.Close()
	successor(t, n, "new", "--stores 1").Refused(t, "gateway-1 may be running", "restore last --dir new")
}
