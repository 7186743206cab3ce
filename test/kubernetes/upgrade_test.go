//go:build linux

package kubernetes

import (
	"encoding/json"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/api"
)

// oldestCommit is release 0.2.0, the first whose chart has all the roles.
const oldestCommit = "72850567"

// The earlier release is installed with its own program, image, chart and guide.
func TestAnUpgradeFromTheOldestChartLosesNothing(t *testing.T) {
	r := prepare(t)
	run(t, `mv deploy new-deploy; mkdir old; git -C new-deploy/.. archive %s | tar -x -C old
		GOTOOLCHAIN=go1.26.8 GOFLAGS=-buildvcs=false make -C old --old-file wasm image; ln -s old/deploy deploy`, oldestCommit)
	path := os.Getenv("PATH")
	t.Setenv("PATH", must(os.Getwd())+"/old/bin:"+path)
	r.install(t)
	r.score(t)
	t.Setenv("PATH", path)

	const pods = "kubectl get pods --output jsonpath='{.items[*].metadata.uid}'"
	old, before := strings.Fields(run(t, pods)), must(readSecrets())
	offer(t, "--rate 20 --duration 10s")()
	run(t, "rm deploy; mv new-deploy deploy") // before the guide is read, since that is found beside the chart
	run(t, "%s", fromTheGuide("Upgrade"))
	await(t, "! %s | grep -E '%s'", pods, strings.Join(old, "|"))
	r.awaitProvers(t, 2)
	offer(t, "--rate 20 --duration 10s")()
	r.ownKeys(t)

	run(t, "deploy/secrets.sh cluster sliceproof %s", namespace)
	for name, now := range must(readSecrets()) {
		if strings.HasPrefix(name, "sliceproof-") && !reflect.DeepEqual(now, before[name]) {
			t.Errorf("the Secret %s has changed", name)
		}
	}
	// The migration has given the version a new commitment, and the log has results of both.
	var status api.Status
	check(t, json.Unmarshal([]byte(run(t, "sliceproof status --dir cluster --json")), &status))
	run(t, `sliceproof submit claims.jsonl --name fraud --model %[1]s --out again --tenant insurer-01 --dir cluster
		sliceproof extract again claim-0 --out again.receipt
		cmp claim-0.receipt again.receipt
		sliceproof audit --dir cluster --model %[1]s --model %[2]s`, r.model, status.Models[0].Active)
	r.replaceKeys(t)
}
