package routine

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// A rollout stops an old node as soon as its successor is ready.
func TestANewNodeIsReadyOnlyOnceItCanWork(t *testing.T) {
	t.Parallel()
	n := e2e.StartNetworkOn(t, "--stores 1")
	var version struct{ Commitment string }
	n.Run(t, 0, nil, "model generate m.onnx")
	n.Run(t, 0, &version, "model publish m.onnx --name fraud --slices 2 --dir cluster")
	n.Run(t, 0, nil, "model activate fraud --dir cluster", version.Commitment)
	restart := func(node deploy.Node) deploy.Node {
		probes := fmt.Sprint("127.0.0.1:", e2e.Must(deploy.FreePort()))
		node.Metrics = "http://" + probes + "/metrics"
		e2e.Check(t, n.Stop(node.Name))
		e2e.Check(t, n.Start(node.Name, "--metrics-listen", probes))
		e2e.Eventually(t, func() bool { return n.Probe(node, "/livez") == 200 })
		return node
	}
	awaitReady := func(node deploy.Node) { e2e.Eventually(t, func() bool { return n.Probe(node, "/readyz") == 200 }) }

	prover := restart(n.Nodes(cluster.Prover)[0])
	awaitReady(prover)
	log := n.Read("cluster/" + prover.Name + "/node.log")
	if since := string(log[bytes.LastIndex(log, []byte("prover started")):]); !strings.Contains(since, "loaded a version") {
		t.Error("a prover is ready with no version")
	}

	old, store := restart(n.Nodes(cluster.Gateway)[0]), n.Nodes(cluster.Store)[0]
	awaitReady(old)
	e2e.Check(t, n.Stop(store.Name))
	fresh := restart(n.Nodes(cluster.Gateway)[1])
	e2e.Eventually(t, func() bool { return n.Probe(n.Nodes(cluster.Scheduler)[0], "/readyz") == 503 })
	if a, b := n.Probe(old, "/readyz"), n.Probe(fresh, "/readyz"); a != 200 || b != 503 {
		t.Errorf("in an outage the old gateway says %d, and one that has never reached the stores %d", a, b)
	}
	serves := func(want float64) {
		e2e.Eventually(t, func() bool { return n.Metric(old, "sliceproof_gateway_serving") == want })
	}
	serves(0)
	e2e.Check(t, n.Start(store.Name))
	serves(1)
	awaitReady(fresh)

	n.Run(t, 0, nil, "gateway revoke --dir cluster", old.Name)
	e2e.Eventually(t, func() bool { return n.Probe(old, "/readyz") == 503 })
}
