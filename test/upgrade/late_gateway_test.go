package upgrade

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/release"
	"github.com/sliceproof/sliceproof/test/e2e"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

// The second gateway goes back to the old program. If it had only been away, the first would wait 45 s before it added salts.
func TestAnOldGatewayThatReturnsLateKnowsASaltedRequest(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "KN16")
	old := e2e.Release(t, release.Oldest)
	n := e2e.StartProgram(t, old, "--stores 1")
	publish(t, n, "fraud", 1)
	restart := func(name string, argv []string, program string) {
		e2e.Check(t, n.Stop(name))
		argv[0] = program
		e2e.Check(t, n.Start(name))
	}
	for _, node := range n.Layout.Nodes {
		restart(node.Name, node.Argv, e2e.Binary())
	}
	id := 0
	e2e.Eventually(t, func() bool {
		id++
		put := e2e.Must(http.NewRequest("PUT", fmt.Sprint(n.Layout.Gateways[0], "/v1/requests/", id), strings.NewReader(claim(fmt.Sprint(id), 1))))
		put.Header.Set("Authorization", "Bearer "+n.Layout.Tenants["insurer-01"])
		answer, err := n.HTTP.Do(put)
		return err == nil && answer.Body.Close() == nil && answer.Header.Get(api.HeaderSalt) != ""
	})
	late := n.Nodes(cluster.Gateway)[1]
	restart(late.Name, late.Argv, old)
	var code int
	e2e.Eventually(t, func() bool {
		code, _ = n.Call(n.Layout.Tenants["insurer-01"], "PUT", fmt.Sprint(n.Layout.Gateways[1], "/v1/requests/", id), claim(fmt.Sprint(id), 1))
		return code != 0 && code != 503
	})
	if code != 200 && code != 202 {
		t.Errorf("the same request got %d", code)
	}
}
