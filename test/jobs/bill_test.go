package jobs

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

func TestTheBillOnTheBuiltInStores(t *testing.T) {
	t.Parallel()
	bill(t, e2e.StartNetwork(t))
}

func TestTheBillOnPostgreSQLAndS3(t *testing.T) {
	t.Parallel()
	bill(t, e2e.StartNetworkOn(t, e2e.StartStorage(t).Flags(t, "bill")))
}

func bill(t *testing.T, n *e2e.Network) {
	var published struct{ Commitment receipt.Digest }
	n.Run(t, 0, nil, "model generate m.onnx --layers 4 --width 256 --inputs 16 --requests many.jsonl --count 24000")
	n.Run(t, 0, nil, "model generate m.onnx --layers 4 --width 256 --inputs 16 --requests few.jsonl --count 3")
	n.Run(t, 0, &published, "model publish m.onnx --name m --activate --dir cluster")
	spent := func() (seconds float64) {
		for _, node := range n.Layout.Nodes {
			seconds += n.Metric(node, "process_cpu_seconds_total")
		}
		return seconds
	}
	time.Sleep(2 * time.Second) // for the last reports of the publishing
	submit := "submit --no-salt --name m --dir cluster --model " + published.Commitment.String()
	// Recent idle time is billed too, so another tenant pays for it first.
	n.Run(t, 0, nil, submit, "few.jsonl --tenant insurer-03 --out first")
	before := spent()
	n.Run(t, 0, nil, submit, "many.jsonl --job night --service-class bulk --tenant insurer-01 --out many")
	n.Run(t, 0, nil, submit, "few.jsonl --tenant insurer-02 --out few")
	own, rows, billed := spent()-before, n.Usage(t), map[string]float64{}
	for _, row := range rows {
		billed[row.Tenant] += row.CoreSeconds
	}
	many, few := billed["insurer-01"], billed["insurer-02"]
	t.Logf("the processes spent %.2f core-seconds, and the tenants are billed %.2f and %.2f", own, many, few)
	if math.Abs(many+few-own) > own/10 || few <= 0 || few > many/2 {
		t.Error("the bill is not within a tenth of that, or is not shared by the work")
	}
	// Publishing took most of the earlier time, and is no tenant's work.
	if first := billed["insurer-03"]; first <= 0 || first > before/2 {
		t.Errorf("the first tenant is billed %.2f of the %.2f core-seconds spent until then", first, before)
	}

	// One tenant's uploads are refused for their last line, and another's requests must not pay for them.
	spoilt, before := string(n.Read("many.jsonl"))+"{\n", spent()
	for range 20 {
		if code, answer := n.Call(n.Layout.Tenants["insurer-01"], "PUT", n.Layout.Gateways[0]+"/v1/jobs/spoilt?model=m&service_class=bulk", spoilt); code != 400 {
			t.Fatalf("%d %s", code, answer)
		}
	}
	refusing := spent() - before
	time.Sleep(2 * time.Second) // for the last reports
	n.Run(t, 0, nil, submit, "few.jsonl --tenant insurer-04 --out after")
	rows = n.Usage(t)
	if after := rows[slices.IndexFunc(rows, func(row api.Usage) bool { return row.Tenant == "insurer-04" })].CoreSeconds; after > few+refusing/2 {
		t.Errorf("three requests are billed %.2f core-seconds, and %.2f after another tenant's refusals, which took %.2f", few, after, refusing)
	}

	for _, node := range n.Layout.Nodes {
		if node.Role != cluster.Prover {
			e2e.Check(t, n.Stop(node.Name))
			e2e.Check(t, n.Start(node.Name))
		}
	}
	n.AwaitProvers(t, 3)
	if again := n.Usage(t); !reflect.DeepEqual(again, rows) {
		t.Errorf("after restarts the usage is %+v, and was %+v", again, rows)
	}
}
