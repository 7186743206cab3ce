package storage

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/test/e2e"
)

func TestAfterAFullStopNodesWithEmptyDisksWaitForOneThatRemembers(t *testing.T) {
	t.Parallel()
	n := e2e.StartNetworkOn(t, "--stores 1")
	n.Run(t, 0, nil, "model generate m.onnx --layers 2 --width 4 --inputs 4")
	n.Run(t, 0, nil, "model publish m.onnx --slices 2 --activate --dir cluster --name fraud")
	put := func(id, value string) int {
		code, _ := n.Call(n.Layout.Tenants["insurer-01"], "PUT", n.Layout.Gateways[0]+"/v1/requests/"+id,
			`{"model": "fraud", "inputs": [{"name": "claim", "shape": [1, 4], "datatype": "FP32", "data": [`+value+`, 0, 0, 0]}]}`)
		return code
	}
	gateways, schedulers, data := n.Nodes(cluster.Gateway), n.Nodes(cluster.Scheduler), n.Nodes(cluster.Store)[0].Data
	// startHalf empties the first gateway and scheduler, and leaves the second ones stopped.
	startHalf := func(id string) {
		for _, node := range n.Layout.Nodes {
			if node.Name == gateways[0].Name || node.Name == schedulers[0].Name {
				e2e.Check(t, errors.Join(os.RemoveAll(node.Data), os.Truncate(node.LogPath(), 0)))
			}
			if node.Name != gateways[1].Name && node.Name != schedulers[1].Name {
				e2e.Check(t, n.Start(node.Name))
			}
		}
		e2e.Eventually(t, func() bool {
			if put(id, "2") == 202 {
				t.Fatal("a claim is accepted, though no node that runs can tell whether its ID was spent")
			}
			return strings.Contains(string(e2e.Must(os.ReadFile(schedulers[0].LogPath()))), `"nodes":["gateway-2","scheduler-2"]`)
		})
	}
	e2e.Check(t, n.Close())
	e2e.Check(t, os.CopyFS(n.Path("snapshot"), os.DirFS(data)))
	n.StartAll(t)
	e2e.Eventually(t, func() bool { return put("x", "1") == 200 })
	e2e.Check(t, n.Close())
	e2e.Check(t, errors.Join(os.Rename(data, n.Path("newest")), os.Rename(n.Path("snapshot"), data)))
	startHalf("x")
	e2e.Check(t, n.Start(gateways[1].Name))
	e2e.Eventually(t, func() bool {
		return strings.Contains(string(e2e.Must(os.ReadFile(n.Nodes(cluster.Store)[0].LogPath()))), "have gone back")
	})

	// With the newest disk back, the two nodes are lost for good.
	e2e.Check(t, n.Close())
	e2e.Check(t, errors.Join(os.RemoveAll(data), os.Rename(n.Path("newest"), data)))
	startHalf("y")
	for _, command := range []string{"gateway revoke gateway-2", "scheduler revoke scheduler-2"} {
		n.Run(t, 0, nil, command, "--dir cluster")
	}
	e2e.Eventually(t, func() bool { return put("y", "2") == 200 })
}

// The stores may be a snapshot from before that node first ran.
func TestAfterAFullStopNodesWithEmptyDisksWaitForOneThatTheStoresHaveNeverMet(t *testing.T) {
	t.Parallel()
	n := e2e.StartNetworkOn(t, "--stores 1")
	late := n.Nodes(cluster.Gateway)[1].Name
	restart := func() {
		e2e.Check(t, n.Close())
		for _, node := range n.Layout.Nodes {
			if node.Role == cluster.Gateway || node.Role == cluster.Scheduler {
				e2e.Check(t, errors.Join(os.RemoveAll(node.Data), os.Truncate(node.LogPath(), 0)))
			}
			if node.Name != late {
				e2e.Check(t, n.Start(node.Name))
			}
		}
	}
	put := func(id string) int {
		code, _ := n.Call(n.Layout.Tenants["insurer-01"], "PUT", n.Layout.Gateways[0]+"/v1/requests/"+id,
			`{"model": "fraud", "inputs": [{"name": "claim", "shape": [1, 4], "datatype": "FP32", "data": [1, 0, 0, 0]}]}`)
		return code
	}
	n.Run(t, 0, nil, "model generate m.onnx --layers 2 --width 4 --inputs 4")
	n.Run(t, 0, nil, "model publish m.onnx --slices 2 --activate --dir cluster --name fraud")
	n.Run(t, 0, nil, "backup --dir cluster --out backup")
	e2e.Check(t, n.Close())
	n.Run(t, 0, nil, "restore backup --dir cluster --accept-loss")
	restart()
	e2e.Eventually(t, func() bool { return put("x") == 200 }) // since a new incarnation waits for no such node

	restart()
	e2e.Eventually(t, func() bool {
		if put("y") == 202 {
			t.Fatal("a claim is accepted, though no node that runs can tell whether its ID was spent")
		}
		return strings.Contains(string(e2e.Must(os.ReadFile(n.Nodes(cluster.Scheduler)[0].LogPath()))), `"nodes":["gateway-2"]`)
	})
	e2e.Check(t, n.Start(late))
	e2e.Eventually(t, func() bool { return put("y") == 200 })
}

// The erasure is logged again, and that must not count as work which the missing nodes might have seen.
func TestARestoredClusterDoesWithoutALostSiteThoughATenantWasErasedSince(t *testing.T) {
	t.Parallel()
	n := e2e.StartNetworkOn(t, "--stores 1")
	n.Run(t, 0, nil, "model generate m.onnx --layers 2 --width 4 --inputs 4")
	n.Run(t, 0, nil, "model publish m.onnx --slices 2 --activate --dir cluster --name fraud")
	n.Run(t, 0, nil, "backup --dir cluster --out backup")
	n.Run(t, 0, nil, "tenant erase insurer-02 --dir cluster --accept-loss")
	e2e.Check(t, n.Close())
	n.Run(t, 0, nil, "restore backup --dir cluster --accept-loss")
	for _, node := range n.Layout.Nodes {
		if node.Role == cluster.Gateway || node.Role == cluster.Scheduler {
			e2e.Check(t, errors.Join(os.RemoveAll(node.Data), os.Truncate(node.LogPath(), 0)))
		}
		if node.Name != "gateway-2" && node.Name != "scheduler-2" {
			e2e.Check(t, n.Start(node.Name))
		}
	}
	e2e.Eventually(t, func() bool {
		if strings.Contains(string(e2e.Must(os.ReadFile(n.Nodes(cluster.Scheduler)[0].LogPath()))), `"nodes":["gateway-2","scheduler-2"]`) {
			t.Fatal("it waits for the lost site")
		}
		code, _ := n.Call(n.Layout.Tenants["insurer-01"], "PUT", n.Layout.Gateways[0]+"/v1/requests/x",
			`{"model": "fraud", "inputs": [{"name": "claim", "shape": [1, 4], "datatype": "FP32", "data": [1, 0, 0, 0]}]}`)
		return code == 200
	})
}
