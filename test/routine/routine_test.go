//go:build linux

package routine

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/release"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// A network has three zones, and a tenant that keeps calling infer. Its balancer takes a gateway out just before that is stopped.
type network struct {
	*e2e.Network
	t       *testing.T
	gateway atomic.Value // the URL that gets the new calls
	sending sync.RWMutex // held until a call has surely reached its gateway
	scored  atomic.Int64
}

func onBothStorages(t *testing.T, test func(*network)) {
	run := func(t *testing.T, storage string) {
		n := &network{Network: e2e.StartNetworkOn(t, storage, "--zones a,b,c"), t: t}
		var model struct{ Commitment string }
		n.Run(t, 0, nil, "model generate model.onnx --layers 2 --width 4 --inputs 4")
		n.Run(t, 0, &model, "model publish model.onnx --name fraud --slices 2 --dir cluster")
		n.Run(t, 0, nil, "model activate fraud --dir cluster", model.Commitment)
		n.gateway.Store(n.Layout.Gateways[0])
		ctx, stop := context.WithCancel(t.Context())
		var calling sync.WaitGroup
		defer calling.Wait()
		defer stop()
		for caller := range 8 {
			calling.Go(func() {
				for i := 0; process.Sleep(ctx, time.Duration(caller)*100*time.Millisecond); i++ {
					n.infer(fmt.Sprintf("claim-%d-%d", caller, i))
				}
			})
		}
		n.awaitScores()
		test(n)
		n.awaitScores()
	}
	t.Run("stores", func(t *testing.T) { run(t, "--stores 3") })
	t.Run("database", func(t *testing.T) { run(t, e2e.StartStorage(t).Flags(t, "routine")) })
}

// infer tries only once. Busy is the only answer but a result that it takes.
func (n *network) infer(id string) {
	n.sending.RLock()
	url, token, answered := n.gateway.Load().(string), n.Layout.Tenants["insurer-01"], new(atomic.Bool)
	go func() {
		defer n.sending.RUnlock()
		for code := 404; code == 404 && !answered.Load(); time.Sleep(20 * time.Millisecond) {
			code, _ = n.Call(token, "GET", url+"/v1/requests/"+id, "")
		}
	}()
	defer answered.Store(true)
	request := `{"id": "` + id + `", "inputs": [{"name": "claim", "shape": [1, 4], "datatype": "FP32", "data": [1, 0, -1, 0.5]}]}`
	if code, body := n.Call(token, "POST", url+"/v2/models/fraud/infer", request); code == 200 {
		n.scored.Add(1)
	} else if code != 429 {
		n.t.Errorf("%s got %d %s", id, code, body)
	}
}

func (n *network) sendTo(gateway deploy.Node) {
	n.sending.Lock()
	defer n.sending.Unlock()
	n.gateway.Store(gateway.URL)
}

func (n *network) awaitScores() {
	before := n.scored.Load()
	e2e.Eventually(n.t, func() bool { return n.scored.Load() > before+8 || n.t.Failed() })
}

// awaitStatus waits until a gateway lists just the layout's nodes, of which all are up but those named.
func (n *network) awaitStatus(gateway deploy.Node, down ...string) (status api.Status) {
	var want []api.Node
	for _, node := range n.Layout.Nodes {
		want = append(want, api.Node{Name: node.Name, Role: string(node.Role), Zone: node.Zone})
		if last := &want[len(want)-1]; !slices.Contains(down, node.Name) {
			last.Release, last.Up = release.Current, true
		}
	}
	e2e.Eventually(n.t, func() bool {
		_, body := n.Call(n.Layout.AdminToken, "GET", gateway.URL+"/v1/admin/status", "")
		status = api.Status{} // or a field that the answer leaves out would keep its earlier value
		return json.Unmarshal(body, &status) == nil && status.Ready && (status.Sound || len(down) > 0) && len(status.Nodes) == len(want) &&
			!slices.ContainsFunc(want, func(node api.Node) bool { return !slices.Contains(status.Nodes, node) })
	})
	return status
}

func TestARollingRestartFailsNoCall(t *testing.T) {
	onBothStorages(t, func(n *network) {
		gateways := n.Nodes(cluster.Gateway)
		for _, node := range n.Layout.Nodes {
			other := gateways[0]
			if node.Name == other.Name {
				other = gateways[1]
			}
			n.sendTo(other)
			e2e.Check(n.t, n.Stop(node.Name))
			// Only the provers are in all three zones, and need no majority.
			if got := n.awaitStatus(other, node.Name).ZoneRedundant; got != (node.Role == cluster.Prover) {
				n.t.Errorf("without %s, zone_redundant is %v", node.Name, got)
			}
			e2e.Check(n.t, n.Start(node.Name))
			for _, gateway := range gateways {
				if !n.awaitStatus(gateway).ZoneRedundant {
					n.t.Error("with every node up, it is not zone_redundant")
				}
			}
		}
	})
}

func TestGatewaysSchedulersAndSealersAreReplacedWithNoRestart(t *testing.T) {
	onBothStorages(t, func(n *network) {
		old := n.Layout.Nodes
		for _, role := range []string{"scheduler", "gateway", "sealer"} {
			var added struct{ Node deploy.Node }
			n.Run(n.t, 0, &added, role, "add --dir cluster")
			if added.Node.Zone != "c" {
				n.t.Errorf("%s is in zone %q, though c has no %s", added.Node.Name, added.Node.Zone, role)
			}
			n.Layout.Nodes = append(n.Layout.Nodes, added.Node)
			e2e.Check(n.t, n.Start(added.Node.Name))
		}
		gateways, all := n.Nodes(cluster.Gateway), n.Layout.Nodes
		n.awaitStatus(gateways[0])
		n.awaitStatus(gateways[2])
		n.sendTo(gateways[2])
		e2e.Eventually(n.t, func() bool { return n.Metric(gateways[0], "waits_in_progress") == 0 })

		// They all go on running. The provers are left with no node that they started with.
		for _, node := range old {
			if node.Role != cluster.Store && node.Role != cluster.Prover {
				n.Run(n.t, 0, nil, node.Role, "revoke --dir cluster", node.Name)
			}
		}
		n.Refused(n.t, "the only gateway", "gateway revoke gateway-3 --dir cluster")
		layout := e2e.Must(deploy.Load(n.Path("cluster")))
		if !slices.Equal(layout.Gateways, []string{gateways[2].URL}) {
			n.t.Errorf("cluster.json has the gateways %v", layout.Gateways)
		}
		n.Layout.Nodes = layout.Nodes
		defer func() { n.Layout.Nodes = all }()
		if elected := n.awaitStatus(gateways[2]).Scheduler; elected != "scheduler-3" {
			n.t.Errorf("the scheduler is %s", elected)
		}
		if code, _ := n.Call(n.Layout.Tenants["insurer-01"], "GET", gateways[0].URL+"/v1/models", ""); code != 503 {
			n.t.Errorf("a revoked gateway answers %d", code)
		}
		revoked := e2e.Must(rpc.LoadCredentials(e2e.Must(cluster.LoadConfig(gateways[0].Config))))
		defer revoked.Close()
		for _, node := range layout.Nodes {
			peer := e2e.Must(cluster.LoadConfig(node.Config)).Self()
			if _, err := rpc.DescribeCall.Call(n.t.Context(), revoked, peer, &struct{}{}); !errors.Is(err, rpc.ErrForbidden) {
				n.t.Errorf("%s answers a revoked gateway with %v", node.Name, err)
			}
		}
	})
}
