package users

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/test/e2e"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

func TestTheLivePageCountsAJobsLines(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "WB3")
	n := e2e.StartNetwork(t)
	var published struct{ Commitment string }
	n.Run(t, 0, nil, "model generate m.onnx --layers 1 --width 4 --requests claims.jsonl --count 5")
	n.Run(t, 0, &published, "model publish m.onnx --name fraud --slices 1 --activate --dir cluster")
	n.Run(t, 0, nil, "submit claims.jsonl --job night --name fraud --out night --dir cluster --tenant insurer-01 --model", published.Commitment)
	var overview struct{ Tenants map[string]map[string]int }
	_, body := n.Call(n.Layout.AdminToken, "GET", n.Layout.Gateways[0]+"/v1/admin/overview", "")
	if e2e.Check(t, json.Unmarshal(body, &overview)); overview.Tenants["insurer-01"]["accepted"] != 5 {
		t.Errorf("the counts are %v", overview.Tenants)
	}
}

func TestThePagesAddressesMayEndInASlash(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "WB12")
	n := e2e.StartNetwork(t)
	if code, _ := n.Call("", "GET", n.Layout.Gateways[0]+"/admin/", ""); code != 200 {
		t.Errorf("it gets %d", code)
	}
}

func TestTheVerifierPageNamesTheCommandForAJobsList(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "WB11")
	u := &users{Network: &e2e.Network{Dir: t.TempDir()}}
	u.Run(t, 0, nil, "page")
	page := openTab(t, "file://"+u.Path("verify.html"), "file://", 900)
	page.drop(u.write(t, "night.receipts.jsonl.zst", []byte("\x28\xb5\x2f\xfd")))
	if shown := page.await("#verdict.card", " "); !strings.Contains(shown, "extract") {
		t.Errorf("it says %q", shown)
	}
}
