package users

import (
	"cmp"
	"encoding/json"
	"os/exec"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/test/e2e"
)

func (b tab) evaluate(script string) {
	b.t.Helper()
	_, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool]("{"+script+"}; true"))
	e2e.Check(b.t, err)
}

func (u *users) verifierPageSaysWhatIsSo(t *testing.T) {
	url := u.Layout.Gateways[0] + "/verify"
	page := openTab(t, url, url, 900)
	_, path := u.claim(t, 0)
	page.enter("#model", u.v1.String())
	page.enter("#tenant", "insurer-02")
	page.drop(u.Path(path))
	page.await("#verdict", "Rejected: it is for another insurer")
	page.enter("#tenant", "insurer-01")
	page.await("#verdict", "Verified")

	page.drop(u.Path("unsalted.json"))
	page.await("#verdict", "has no salt", "sliceproof salt")
	page.drop(u.write(t, "page.csv", []byte("a,b\n1,2\n")))
	page.await("#verdict", "can't be read", "sliceproof salt")

}

func TestTheLivePageSaysWhatIsSoOrThatItDoesNotKnow(t *testing.T) {
	t.Parallel()
	n := e2e.StartNetwork(t)
	killAll := func(role cluster.Role, from int) {
		for _, node := range n.Nodes(role)[from:] {
			e2e.Check(t, n.Kill(node.Name))
		}
	}
	var versions [3]struct{ Commitment string }
	for i := range versions {
		n.Run(t, 0, nil, "model generate m.onnx --layers 1 --width 4 --seed", i)
		n.Run(t, 0, &versions[i], "model publish m.onnx --name fraud --slices 1 --dir cluster")
	}
	n.Run(t, 0, nil, "model activate fraud", versions[0].Commitment, "--dir cluster")
	n.Run(t, 0, nil, "model activate fraud", versions[1].Commitment, "--tenants insurer-02 --dir cluster")
	n.Run(t, 0, nil, "model retire fraud", versions[2].Commitment, "--dir cluster")
	killAll(cluster.Prover, 2)
	killAll(cluster.Sealer, 1)
	page := openTab(t, n.Layout.Gateways[0]+"/admin", n.Layout.Gateways[0]+"/", 1280)
	page.await("#login", "Admin token")
	page.enter("#token", n.Layout.AdminToken)
	page.do(chromedp.Click("#login button"))
	page.await("#nodes", "prover-3\tnot heard from", "sealer-2\tunreachable")

	page.await("#versions", "active for insurer-02", "retired")
	page.await("#tenants", "Some counts may be missing")
	phone := openTab(t, n.Layout.Gateways[0]+"/admin/", n.Layout.Gateways[0]+"/", 360)
	phone.await("#login", "Admin token")
	phone.enter("#token", n.Layout.AdminToken)
	phone.do(chromedp.Click("#login button"))
	phone.await("#versions", "retired")
	phone.evaluate(`const all = document.documentElement; if (all.scrollWidth > all.clientWidth) throw new Error("the page is wider than a phone")`)
	page.await("#summary .warn", "ready, with warnings")
	page.evaluate(`getSelection().selectAllChildren(document.querySelector("#summary .dot"))`)
	killAll(cluster.Scheduler, 0)
	page.await("#summary", "not ready")
	page.await("#waiting", "Unknown")

	killAll(cluster.Store, 0)
	e2e.Check(t, n.Kill("gateway-1"))
	e2e.Check(t, n.Start("gateway-1"))
	page.await("#versions", "Unknown")

	// With no stores, a gateway can't tell a mistyped token from a new one.
	page = openTab(t, n.Layout.Gateways[0]+"/admin", n.Layout.Gateways[0]+"/", 1280)
	page.await("#login", "Admin token")
	page.enter("#token", "mistyped")
	page.do(chromedp.Click("#login button"))
	page.await("#trouble", "The gateway says")
	page.await("#login", "Admin token")
}

func TestTheLivePageAndStatusGiveTheSameWarnings(t *testing.T) {
	t.Parallel()
	n := e2e.StartNetworkOn(t, "--stores 1 --retention 3650d")
	page := openTab(t, n.Layout.Gateways[0]+"/admin", n.Layout.Gateways[0]+"/", 1280)
	page.await("#login", "Admin token")
	page.enter("#token", n.Layout.AdminToken)
	page.do(chromedp.Click("#login button"))
	page.await("#summary .good", "ready")

	var config cluster.Config
	gateway := n.Nodes(cluster.Gateway)[1]
	e2e.Check(t, cluster.ReadJSON(gateway.Config, &config))
	config.Retention.Duration /= 2
	e2e.Check(t, cmp.Or(cluster.WriteJSON(gateway.Config, &config), n.Kill(gateway.Name), n.Start(gateway.Name)))
	page.await("#warnings", "retention: ")
	e2e.Eventually(t, func() bool {
		status := exec.CommandContext(t.Context(), e2e.Binary(), "status", "--dir", n.Path("cluster"))
		_, warnings, _ := strings.Cut(string(e2e.Must(status.Output())), "\nwarning    ")
		return strings.HasPrefix(warnings, "retention: ") && warnings == page.text("#warnings")+"\n"
	})
	page.await("#summary .warn", "ready, with warnings")
	page.screenshot("warnings")
}

func TestTheLivePageCountsAJobsLines(t *testing.T) {
	t.Parallel()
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

func TestTheVerifierPageSaysWhatIsWrongWithItsFiles(t *testing.T) {
	t.Parallel()
	u := &users{Network: &e2e.Network{Dir: t.TempDir()}}
	u.Run(t, 0, nil, "page")
	page := openTab(t, "file://"+u.Path("verify.html"), "file://", 900)
	page.drop(u.write(t, "night.receipts.jsonl.zst", []byte("\x28\xb5\x2f\xfd")))
	page.await("#verdict", "sliceproof extract")
	page.drop(u.write(t, "a.json", nil))
	page.await("#verdict", "Now add the receipt")
	page.drop(u.Dir)
	page.await("#verdict", "sliceproof audit")
	page.drop(u.Path("a.json"), u.write(t, "b.json", nil))
	page.await("#verdict", "One request file")
}

func TestTheVerifierPageKeepsNoRefusedFileAsTheRequest(t *testing.T) {
	t.Parallel()
	u := &users{Network: &e2e.Network{Dir: t.TempDir()}}
	u.Run(t, 0, nil, "page")
	page := openTab(t, "file://"+u.Path("verify.html"), "file://", 900)
	refusal := []byte(`{"status": 404, "detail": "you have no request with that ID"}`)
	for _, files := range [][]string{{"claim.receipt"}, {"results.jsonl"}, {"a.json", "b.json"}} {
		for i, name := range files {
			files[i] = u.write(t, name, refusal)
		}
		page.drop(files...)
		page.drop(u.write(t, "next.receipt", []byte("any")))
		if chosen := page.await("#chosen", "next.receipt"); chosen != "next.receipt" {
			t.Fatalf("after %v it checks %s", files, chosen)
		}
		page.do(chromedp.Reload())
	}
}

func TestTheLivePageSaysAtOnceThatItsGatewayIsSlow(t *testing.T) {
	t.Parallel()
	n := e2e.StartNetworkOn(t, "--stores 1")
	page := openTab(t, n.Layout.Gateways[0]+"/admin", n.Layout.Gateways[0]+"/", 1280)
	page.await("#login", "Admin token")
	page.enter("#token", n.Layout.AdminToken)
	page.do(chromedp.Click("#login button"))
	page.await("#figures", "age of the oldest that is not bulk", "backlog of work that is not bulk")
	page.evaluate(`window.fetch = () => new Promise(() => {})`) // which never times out either
	page.await("#trouble", "has not answered")
	if summary := page.text("#summary"); summary != "" {
		t.Errorf("it still says %q", summary)
	}
}

func TestTheLivePageWarnsOfAGatewayThatIsCutOff(t *testing.T) {
	t.Parallel()
	n := e2e.StartNetworkOn(t, "--stores 1")
	var config cluster.Config
	gateway := n.Nodes(cluster.Gateway)[1]
	e2e.Check(t, cluster.ReadJSON(gateway.Config, &config))
	config.Stores[0].Addr = e2e.FreeAddr()
	e2e.Check(t, cmp.Or(cluster.WriteJSON(gateway.Config, &config), n.Kill(gateway.Name), n.Start(gateway.Name)))
	page := openTab(t, n.Layout.Gateways[0]+"/admin", n.Layout.Gateways[0]+"/", 1280)
	page.await("#login", "Admin token")
	page.enter("#token", n.Layout.AdminToken)
	page.do(chromedp.Click("#login button"))
	page.await("#nodes", "gateway-1\tserving", "gateway-2\trefusing work")
	page.await("#warnings", "gateway-2: it can take no work")
}

// The text is in order whatever is drawn, so this looks at where each character is.
func TestANameFromRightToLeftMovesNoNumber(t *testing.T) {
	t.Parallel()
	u := &users{Network: &e2e.Network{Dir: t.TempDir()}}
	u.Run(t, 0, nil, "page")
	page := openTab(t, "file://"+u.Path("verify.html"), "file://", 1280)
	page.evaluate(`
		const facts = [{name: "output", value: '"הונאה" = 2.8907627e-06 0.25'}, {name: "reasons", value: '"العمر" +1.25, "المبلغ" +0.031'}];
		JSON.parse = () => ({tone: "good", facts})`) // in place of the verifier's verdict
	page.drop(u.write(t, "a.receipt", []byte("any")))
	page.await("#verdict", "Top reasons")
	page.evaluate(`
		for (const value of [...document.querySelectorAll("#verdict dd")].slice(0, 2)) {
			const texts = document.createTreeWalker(value, NodeFilter.SHOW_TEXT), range = new Range();
			let last = 0, digits = 0;
			while (texts.nextNode()) {
				for (const {index} of texts.currentNode.data.matchAll(/[-+\d]/g)) {
					range.setStart(texts.currentNode, index);
					range.setEnd(texts.currentNode, index + 1);
					const {left} = range.getBoundingClientRect();
					if (left <= last) throw new Error("a digit is drawn out of order in " + value.textContent);
					last = left, digits++;
				}
			}
			if (!digits) throw new Error("no number is drawn");
		}`)
}
