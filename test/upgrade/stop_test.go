package upgrade

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/release"
	"github.com/sliceproof/sliceproof/internal/tool/audit"
	"github.com/sliceproof/sliceproof/test/e2e"
)

func onBothStorages(t *testing.T, test func(t *testing.T, storage string)) {
	t.Parallel()
	t.Run("builtin", func(t *testing.T) { t.Parallel(); test(t, "--stores 3") })
	t.Run("external", func(t *testing.T) { t.Parallel(); test(t, e2e.StartStorage(t).Flags(t, "claims")) })
}

func publish(t *testing.T, n *e2e.Network, name string, seed int) string {
	var model struct{ Commitment string }
	n.Run(t, 0, nil, "model generate", name+".onnx", "--layers 2 --width 4 --inputs 4 --seed", seed)
	n.Run(t, 0, &model, "model publish", name+".onnx", "--slices 2 --activate --dir cluster --name", name)
	return model.Commitment
}

// A tenant keeps sending requests and jobs, and remembers every result.
type tenant struct {
	*e2e.Network
	t       *testing.T
	answers sync.Map     // by path
	scored  atomic.Int64 // counts the requests and the lines
	sending sync.RWMutex // each caller shares it from a request's start to its result
}

// insist asks the gateways in turn while the work is pending, or they are busy or away. Any other answer must have the wanted code.
func (c *tenant) insist(want int, method, path, body string) string {
	return c.insistFrom(0, want, method, path, body)
}

func (c *tenant) insistFrom(gateway, want int, method, path, body string) string {
	for turn, start := gateway, time.Now(); ; turn++ {
		code, answer := c.Call(c.Layout.Tenants["insurer-01"], method, c.Layout.Gateways[turn%2]+"/v1/"+path, body)
		if slices.Contains([]int{0, 202, 429, 503}, code) && time.Since(start) < e2e.Patience && !c.t.Failed() {
			time.Sleep(100 * time.Millisecond)
			continue
		}
		if code != want || bytes.Contains(answer, []byte(`"status":"failed"`)) {
			c.t.Errorf("%s %s: %d %.500s", method, path, code, answer)
		}
		return string(answer)
	}
}

func claim(id string, value int) string {
	return fmt.Sprintf(`{"id": %q, "model": "fraud", "inputs": [{"name": "claim", "shape": [1, 4], "datatype": "FP32", "data": [%d, 0, -1, 0.5]}]}`+"\n", id, value)
}

func (c *tenant) sendRequest(id string) {
	c.answers.Store("requests/"+id, c.insist(200, "PUT", "requests/"+id+"?wait=5", claim(id, 1)))
	c.answers.Store("requests/"+id+"/receipt", c.insist(200, "GET", "requests/"+id+"/receipt", ""))
	if first, _ := c.answers.Load("requests/" + id); c.insistFrom(1, 200, "PUT", "requests/"+id, claim(id, 1)) != first {
		c.t.Errorf("%s has another outcome when it is sent again", id)
	}
	c.scored.Add(1)
}

func (c *tenant) sendJob(name string) {
	c.insist(200, "PUT", "jobs/"+name+"?model=fraud&wait=5", claim("a", 1)+claim("b", 0))
	c.answers.Store("jobs/"+name+"/results", c.insist(200, "GET", "jobs/"+name+"/results", ""))
	c.insistFrom(1, 200, "PUT", "jobs/"+name+"?model=fraud", claim("a", 1)+claim("b", 0))
	c.scored.Add(2)
}

// keepSending returns the function that stops it, once all that was sent has its result.
func (c *tenant) keepSending() (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var sending sync.WaitGroup
	for caller, send := range []func(string){c.sendRequest, c.sendRequest, c.sendRequest, c.sendJob} {
		sending.Go(func() {
			for i := 0; process.Sleep(ctx, 100*time.Millisecond) && !c.t.Failed(); i++ {
				c.sending.RLock()
				send(fmt.Sprintf("claim-%d-%d", caller, i))
				c.sending.RUnlock()
			}
		})
	}
	return func() { cancel(); sending.Wait() }
}

func (c *tenant) awaitScores() {
	before := c.scored.Load()
	e2e.Eventually(c.t, func() bool { return c.scored.Load() > before+5 || c.t.Failed() })
}

// checkAnswers requires the same bytes as before, and that each request's ID is still spent.
func (c *tenant) checkAnswers() {
	for path, want := range c.answers.Range {
		if got := c.insist(200, "GET", path.(string), ""); got != want {
			c.t.Errorf("%s was %.300q, and is %.300q", path, want, got)
		}
		if id := strings.TrimPrefix(path.(string), "requests/"); !strings.Contains(id, "/") {
			c.insist(409, "PUT", "requests/"+id, claim(id, 0))
		}
	}
}

// checkSalted requires that it takes the gateways' salt key to tie a new request to its receipt.
func (c *tenant) checkSalted(model string) {
	c.sendRequest("salted")
	write(c.t, c.Path("salted.json"), []byte(claim("salted", 1)))
	write(c.t, c.Path("salted.receipt"), []byte(c.insist(200, "GET", "requests/salted/receipt", "")))
	write(c.t, c.Path("gateways.key"), []byte(c.insist(200, "GET", "salt-key", "")))
	c.Run(c.t, 1, nil, "verify salted.receipt --request salted.json --model", model)
	c.Run(c.t, 0, nil, "verify salted.receipt --request salted.json --salt-key gateways.key --model", model)
}

// upgrade stops the nodes, migrates, and starts them with another program.
func upgrade(t *testing.T, n *e2e.Network, program string) (m migration) {
	t.Helper()
	e2e.Check(t, n.Close())
	n.Program = program
	n.Run(t, 0, &m, migrate)
	for _, node := range n.Layout.Nodes {
		node.Argv[0] = n.Program
	}
	n.StartAll(t)
	return m
}

func TestAnUpgradeWithOneStopUnderLoadLosesNothing(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"0.2.0", "0.2.1", "0.3.0"} {
		t.Run(release, func(t *testing.T) {
			onBothStorages(t, func(t *testing.T, storage string) { upgradeUnderLoad(t, release, storage) })
		})
	}
}

// drain lets the open work end, which a new protocol requires, and stops the nodes. The tenant then sends more at once.
func (c *tenant) drain() {
	c.sending.Lock()
	defer c.sending.Unlock()
	e2e.Check(c.t, c.Close())
}

// The tenant sends requests and jobs all through the stop.
func upgradeUnderLoad(t *testing.T, release, storage string) {
	key := t.TempDir() + "/master.key"
	write(t, key, bytes.Repeat([]byte("5a"), 32))
	n := e2e.StartProgram(t, e2e.Release(t, release), storage, "--retention 3650d --master-key", key)
	old, c := publish(t, n, "fraud", 1), &tenant{Network: n, t: t}
	stop := c.keepSending()
	defer stop()
	c.awaitScores()
	write(t, n.Path("checkpoint"), []byte(c.insist(200, "GET", "checkpoint", "")))
	if release != "0.3.0" { // whose open work outlasts the stop
		c.drain()
	}
	successor := upgrade(t, n, e2e.Binary()).Commitments[old]
	if release == "0.3.0" { // whose versions keep their commitments
		successor = old
	}
	c.awaitScores()
	models := old + "," + successor + "," + publish(t, n, "other", 2)
	stop()

	for _, gateway := range n.Nodes(cluster.Gateway) { // whose memory could hide a loss
		e2e.Check(t, n.Kill(gateway.Name))
		e2e.Check(t, n.Start(gateway.Name))
	}
	c.checkAnswers()
	c.checkSalted(successor)
	var report audit.Report
	if n.Run(t, 0, &report, "audit --dir cluster --checkpoint checkpoint --model", models); report.Verified != int(c.scored.Load()) {
		t.Errorf("the tenant has %d results, and the audit says %+v", c.scored.Load(), report)
	}
	for _, command := range []string{"fsck --dir cluster", "backup --dir cluster --out backup", "fsck backup"} {
		n.Run(t, 0, nil, command)
	}
	e2e.Check(t, n.Close())
	checkEarlierReleasesAreShutOut(t, n)
}

func TestANodeOfAnEarlierReleaseIsRefusedWithTheRemedy(t *testing.T) {
	t.Parallel()
	n := e2e.StartNetworkOn(t, "--stores 1")
	late := n.Nodes(cluster.Gateway)[1]
	e2e.Check(t, n.Stop(late.Name))
	late.Argv[0] = e2e.Release(t, "0.2.1")
	e2e.Check(t, n.Start(late.Name))
	const refusal = "has release 0.2.1, which can't run beside " + release.Current + ": stop every node, run `sliceproof store migrate`"
	e2e.Eventually(t, func() bool {
		return bytes.Contains(e2e.Must(os.ReadFile(n.Nodes(cluster.Store)[0].LogPath())), []byte(refusal))
	})
	if code, answer := n.Call(n.Layout.Tenants["insurer-01"], "PUT", late.URL+"/v1/requests/late", claim("late", 1)); code != 0 && code != 503 {
		t.Errorf("the old gateway answers %d %s", code, answer)
	}
}
