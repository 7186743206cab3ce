package relay

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// No change that an operator makes may turn a sound claim into a dead letter, lose its result, or give it a second.
func TestThroughAnOperatorsChanges(t *testing.T) {
	t.Parallel()
	const each = 20
	s := open(t, startBroker(t), "--stores 3", each)
	s.create(t, "changes", "changes-dead", "changes-out")
	var canary struct{ Commitment receipt.Digest }
	s.Run(t, 0, nil, "model generate next.onnx --layers 2 --width 16 --seed 2")
	s.Run(t, 0, &canary, "model publish next.onnx --name fraud --dir cluster")
	oneVersion := s.flags("changes") + " --to changes-out"
	bothVersions := fmt.Sprint(oneVersion, " --model ", canary.Commitment)
	out, dead, sent := s.reader(t, "changes-out"), s.reader(t, "changes-dead"), 0
	send := func() { s.send(t, "changes", sent, sent+each); sent += each }
	awaitResults := func() { e2e.Eventually(t, func() bool { return out.count(t)+dead.count(t) >= sent }) }
	awaitExit := func(relay *exec.Cmd, cause string) {
		t.Helper()
		if relay.Wait(); relay.ProcessState.ExitCode() != 1 {
			t.Fatalf("after %s the relay ended with %v", cause, relay.ProcessState)
		}
	}

	relay := s.relay(t, oneVersion)
	for _, kind := range []string{"certificates", "authority", "log-key"} {
		send()
		s.Run(t, 0, nil, "keys replace", kind, "--dir cluster")
		awaitResults()
	}
	s.Run(t, 0, nil, "keys retire log-key --dir cluster")
	send()
	awaitExit(relay, "its log's key was retired")
	relay = s.relay(t, oneVersion)
	awaitResults()

	s.Run(t, 0, nil, "model activate fraud", canary.Commitment, "--tenants insurer-01 --dir cluster")
	firstOfCanary := sent
	send()
	awaitExit(relay, "a canary that it had not pinned")
	relay = s.relay(t, bothVersions)
	awaitResults()

	// The restore undoes the acceptance of some claims for which the relay is waiting.
	s.Run(t, 0, nil, "backup --dir cluster --out backup")
	for _, prover := range s.Nodes(cluster.Prover) {
		e2e.Check(t, s.Kill(prover.Name))
		e2e.Check(t, s.Start(prover.Name, "--faults", "stall=1,hold=1h"))
	}
	s.AwaitProvers(t, 3)
	send()
	e2e.Eventually(t, func() bool {
		for i := sent - each; i < sent; i += 2 {
			if code, _ := s.Call(s.Layout.Tenants["insurer-01"], "GET", fmt.Sprint(s.Layout.Gateways[0], "/v1/requests/changes.", i), ""); code == 202 {
				return true
			}
		}
		return false
	})
	for _, node := range s.Layout.Nodes {
		e2e.Check(t, s.Kill(node.Name))
	}
	s.Run(t, 0, nil, "restore backup --dir cluster --accept-loss")
	s.Layout = e2e.Must(deploy.Load(s.Path("cluster")))
	s.StartAll(t)
	awaitExit(relay, "a restore")
	relay = s.relay(t, bothVersions)
	awaitResults()
	e2e.Eventually(t, func() bool { return s.results(t) >= sent })
	if scored := s.results(t); scored != sent {
		t.Errorf("the cluster scored %d claims of %d", scored, sent)
	}

	// The claims of an erased tenant stay in their topic.
	relayed := sent
	s.Run(t, 0, nil, "tenant erase insurer-01 --dir cluster --accept-loss")
	send()
	awaitExit(relay, "an erasure")

	if out.count(t) != relayed || dead.count(t) != 0 {
		t.Errorf("%d claims have %d results and %d dead letters", relayed, len(out.records), len(dead.records))
	}
	seen := map[int]bool{}
	for _, record := range out.records {
		var number int
		var result receipt.Result
		fmt.Sscan(string(record.Key), &number)
		e2e.Check(t, json.Unmarshal(record.Value, &result))
		if seen[number] || (result.Model == canary.Commitment) != (number >= firstOfCanary) {
			t.Errorf("claim %d has %s", number, record.Value)
		}
		seen[number] = true
	}
}
