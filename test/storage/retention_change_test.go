//go:build linux

package storage

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/test/e2e"
)

func setRetention(t *testing.T, retention time.Duration, nodes ...deploy.Node) {
	for _, node := range nodes {
		var c cluster.Config
		e2e.Check(t, cluster.ReadJSON(node.Config, &c))
		c.Retention.Duration = retention
		e2e.Check(t, cluster.WriteJSON(node.Config, &c))
	}
}

func (e encrypted) keepers() []deploy.Node {
	return slices.Concat(e.Nodes(cluster.Gateway), e.Nodes(cluster.Scheduler))
}

func TestAChangedRetentionDeletesNothingEarly(t *testing.T) {
	t.Parallel()
	const short = 3 * time.Second
	for _, kind := range []string{"builtin", "external"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			e := startEmpty(t, kind)
			e.fill(t)

			// The operator's copies have a retention that the running nodes no longer have.
			setRetention(t, short, e.keepers()...)
			e.Run(t, 0, nil, "scheduler add --dir cluster")
			e.Layout = e2e.Must(deploy.Load(e.Path("cluster")))
			for _, node := range e.keepers() {
				if left := e2e.Must(cluster.LoadConfig(node.Config)).Retention.Duration; left != 0 {
					t.Errorf("the file for %s has the retention %v", node.Name, left)
				}
			}
			added := e.Nodes(cluster.Scheduler)[2]
			setRetention(t, short, added)
			e2e.Check(t, e.Start(added.Name))
			time.Sleep(2 * short)
			e.restart(t, cluster.Gateway)
			if e.answer(t, "insurer-01", 200, "GET", "requests/claim-0", ""); t.Failed() {
				return
			}
			e2e.Eventually(t, func() bool { return strings.Contains(e.AwaitProvers(t, 3).RetentionProblem, "3s at scheduler-3") })

			setRetention(t, short, e.keepers()...)
			e.restart(t, cluster.Gateway, cluster.Scheduler)
			e.until(t, "GET", "requests/claim-0", "", 404)
			e.checkAnOutageAgesNothing(t, short)

			setRetention(t, 0, e.keepers()...)
			e.restart(t, cluster.Gateway)
			if absence := e.answer(t, "insurer-01", 404, "GET", "jobs/hush-hush", ""); !bytes.Contains(absence, []byte("expired_until")) {
				t.Errorf("with no retention, an expiry looks like a loss: %s", absence)
			}
		})
	}
}

// checkAnOutageAgesNothing requires an outcome to last for the retention, not counting a longer time with no gateway.
func (e encrypted) checkAnOutageAgesNothing(t *testing.T, retention time.Duration) {
	sent, outage := time.Now(), 2*retention
	e.until(t, "PUT", "requests/claim-1", e.body(1), 202, 200)
	e.until(t, "GET", "requests/claim-1?wait=60", "", 200, 404)
	kill(t, e.Network, cluster.Gateway)
	time.Sleep(outage)
	for _, node := range e.Nodes(cluster.Gateway) {
		e2e.Check(t, e.Start(node.Name))
	}
	if e.until(t, "GET", "requests/claim-1", "", 404); time.Since(sent)-outage < retention {
		t.Errorf("an outcome is gone after gateways have run for %v", time.Since(sent)-outage)
	}
}
