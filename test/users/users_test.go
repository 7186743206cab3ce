package users

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"golang.org/x/mod/sumdb/note"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// users is a cluster on which the first tenant has scored 20 claims with v1, and
// then the third 20 with v2. Their receipts are in receipts/v1 and receipts/v2.
type users struct {
	*e2e.Network
	v1, v2 receipt.Digest
}

// TestUsers goes the ways of docs/guides/regulator.md, docs/guides/live.md and python/README.md.
func TestUsers(t *testing.T) {
	t.Parallel()
	u := &users{Network: e2e.StartNetwork(t)}
	for i, commitment := range []*receipt.Digest{&u.v1, &u.v2} {
		version := fmt.Sprint("v", i+1)
		u.Run(t, 0, nil, "model generate", version+".onnx", "--layers 3 --width 16 --requests claims.jsonl --count 20 --seed", i)
		var published struct{ Commitment receipt.Digest }
		u.Run(t, 0, &published, "model publish", version+".onnx", "--name fraud --slices 3 --activate --dir cluster")
		*commitment = published.Commitment
		u.Run(t, 0, nil, "submit claims.jsonl --name fraud --dir cluster --tenant", fmt.Sprint("insurer-0", 1+2*i),
			"--model", *commitment, "--out", "receipts/"+version)
	}
	t.Run("AuditAFolder", u.auditFolder)
	t.Run("AuditTheArchive", u.auditArchive)
	t.Run("TransparencyLog", u.transparencyLog)
	t.Run("VerifierPage", u.verifierPage)
	t.Run("VerifierPageSaysWhatIsSo", u.verifierPageSaysWhatIsSo)
	t.Run("ThePageAndTheCommandAgree", u.thePageAndTheCommandAgree)
	t.Run("VerifierPageAndFrozenReceipts", u.verifierPageAndFrozenReceipts)
	t.Run("NpmPackage", u.npmPackage)
	t.Run("ColumnsByName", u.columnsByName)
	t.Run("SubmitATable", u.submitTable)
	t.Run("PythonClient", u.pythonClient)
	t.Run("FittedModels", u.fittedModels)
	t.Run("Tokens", u.tokens)
	t.Run("OperatorPageAndANewProver", u.operatorPage)
}

func (u *users) write(t *testing.T, name string, data []byte) string {
	e2e.Check(t, os.WriteFile(u.Path(name), data, 0o600))
	return u.Path(name)
}

// claim returns the salted request file of one of the claims, and the path of its receipt from v1.
func (u *users) claim(t *testing.T, n int) (request []byte, path string) {
	id := fmt.Sprint("claim-", n)
	u.write(t, "unsalted.json", bytes.Split(u.Read("claims.jsonl"), []byte("\n"))[n])
	u.Run(t, 0, (*json.RawMessage)(&request), "salt", id, "--tenant insurer-01 --request unsalted.json")
	u.Run(t, 0, nil, "extract receipts/v1", id, "--out", id+".receipt")
	return request, id + ".receipt"
}

func (u *users) verifierPage(t *testing.T) {
	if os.Getenv("SLICEPROOF_CHROMIUM") == "" {
		t.Skip("needs SLICEPROOF_CHROMIUM and make wasm, which make test provides")
	}
	u.Run(t, 0, nil, "page")
	if _, served := u.Call("", "GET", u.Layout.Gateways[0]+"/verify", ""); !bytes.Equal(served, u.Read("verify.html")) {
		t.Error("the gateway serves another page than the one exported")
	}
	request, path := u.claim(t, 0)
	other, _ := u.claim(t, 1)
	good := u.Read(path)
	proved := e2e.Must(receipt.Verify(good, receipt.Expect{Model: u.v1}))

	url := "file://" + u.Path("verify.html")
	page := openTab(t, url, url, 900)
	page.drop(u.Path(path))
	page.await("#verdict", "Not yet verified", u.v1.String()[:12])
	page.screenshot("unpinned")
	page.enter("#model", "abc")
	page.await("#verdict", "not a model commitment")
	page.enter("#model", u.v2.String())
	page.await("#verdict", "Rejected: it is for another model")
	page.enter("#model", " "+strings.ToUpper(u.v1.String()))
	t.Log(page.await("#verdict", "Verified", "insurer-01", proved.ID, proved.InputCommitment.String(), fmt.Sprint(float32(proved.Outputs[0].Data[0]))))

	page.drop(u.write(t, "other.json", other))
	page.await("#verdict", "Rejected: it is for another claim")
	page.do(chromedp.SetUploadFiles("#files", []string{u.write(t, "claim.json", request)}))
	page.await("#verdict", "Verified", "the input in claim.json")
	page.screenshot("verified")

	// A request file that comes before its receipt is checked too.
	_, third := u.claim(t, 2)
	page.drop(u.Path("other.json"))
	page.drop(u.write(t, "third.receipt", u.Read(third)))
	page.await("#chosen", "third.receipt and other.json")
	page.await("#verdict", "Rejected: it is for another claim")
	// Nor does dropping too many files make the page forget the request.
	page.drop(u.Path(path), u.Path("third.receipt"))
	page.await("#verdict", "One receipt at a time")
	page.drop(u.Path("third.receipt"))
	if chosen := page.await("#chosen", "third.receipt"); !strings.Contains(chosen, "other.json") {
		t.Fatalf("the page checks %q", chosen)
	}
	page.await("#verdict", "Rejected: it is for another claim")
	page.do(chromedp.Click("#remove"))
	page.await("#verdict", "Verified", "Add the request file")

	u.Run(t, 0, nil, "extract receipts/v1 claim-2 --out again.receipt --inclusion third.tlog-proof")
	page.drop(u.Path("third.tlog-proof"))
	page.await("#verdict", "whose log")
	page.enter("#log-key", u.Layout.LogKey)
	page.await("#verdict", "Verified", "The operator has signed")
	page.screenshot("logged")
	_, newKey, err := note.GenerateKey(nil, strings.Split(u.Layout.LogKey, "+")[0])
	e2e.Check(t, err)
	page.enter("#log-key", newKey+","+u.Layout.LogKey)
	page.await("#verdict", "The operator has signed")
	if !strings.Contains(page.text("#verdict.warn"), "retired key") {
		t.Errorf("of a file that only a retired key signed, the page says %q", page.text("#verdict"))
	}
	page.enter("#log-key", u.Layout.LogKey)
	page.drop(u.Path(path))
	page.await("#verdict", "Rejected: the log is not shown to hold it")
	page.do(chromedp.Click("#remove-inclusion"))
	page.await("#verdict", "Verified", "Add the inclusion file")

	output := bytes.Index(good, proved.InputCommitment[:]) + len(proved.InputCommitment) + 4
	for _, forgery := range []struct {
		name, verdict string
		file          []byte
	}{
		{"empty", "not a whole receipt", nil},
		{"cut", "Rejected", good[:len(good)/2]},
		{"proof", "the proof does not hold", e2e.Flipped(good, len(good)-100)},
		{"tenant", "the proof does not hold", bytes.Replace(good, []byte("insurer-01"), []byte("insurer-02"), 1)},
		{"score", "the proof does not hold", e2e.Flipped(good, output)},
	} {
		page.drop(u.write(t, forgery.name+".forged", forgery.file))
		page.await("#chosen", forgery.name)
		if shown := page.await("#verdict", forgery.verdict); strings.Contains(shown, proved.ID) {
			t.Errorf("the page shows what a forged receipt says: %s", shown)
		}
	}
	page.screenshot("rejected")
}

func (u *users) submitTable(t *testing.T) {
	const values = 43
	var card struct{ Inputs []receipt.Port }
	u.Run(t, 0, &card, "model inputs --dir cluster --tenant insurer-02", u.v2)
	if len(card.Inputs) != 1 || card.Inputs[0].Width() != values {
		t.Errorf("the model's inputs are %+v", card.Inputs)
	}
	u.Run(t, 1, nil, "model inputs --dir cluster --tenant insurer-02", receipt.Digest{1})
	u.write(t, "claims.csv", []byte("id"+strings.Repeat(",x", values)+"\nfrom-a-table"+strings.Repeat(",0.25", values)+"\n"))
	u.Run(t, 0, nil, "submit claims.csv --columns-in-order --name fraud --dir cluster --tenant insurer-02 --out table --model", u.v2)
	u.Run(t, 1, nil, "submit claims.csv --name fraud --dir cluster --tenant insurer-02 --out table --model", u.v2)
	// No ID is spent on a table that only one of the pinned versions could take. A version that is not yet published is no obstacle.
	var narrow struct{ Commitment receipt.Digest }
	u.Run(t, 0, nil, "model generate narrow.onnx --layers 1 --width 4 --inputs", values-1)
	u.Run(t, 0, &narrow, "model publish narrow.onnx --name narrow --slices 1 --dir cluster")
	u.Run(t, 1, nil, "submit claims.csv --columns-in-order --name fraud --dir cluster --tenant insurer-02 --out table-2 --model", u.v2, "--model", narrow.Commitment)
	u.Run(t, 0, nil, "submit claims.csv --columns-in-order --name fraud --dir cluster --tenant insurer-02 --out table-2 --model", u.v2, "--model", receipt.Digest{1})
	// A job that has begun is resumed, whatever has been published since.
	u.Run(t, 0, nil, "submit claims.csv --columns-in-order --name fraud --dir cluster --tenant insurer-02 --out table-2 --model", u.v2, "--model", narrow.Commitment)
	u.Run(t, 0, nil, "extract table from-a-table --out table.receipt")
	row := `{"name": "claim", "shape": [1, 43], "datatype": "FP32", "data": [0.25` + strings.Repeat(",0.25", values-1) + `]}`
	u.write(t, "row.json", []byte(`{"inputs": [`+row+`]}`))
	var salted json.RawMessage
	u.Run(t, 0, &salted, "salt from-a-table --tenant insurer-02 --request row.json")
	u.write(t, "salted.json", salted)
	u.Run(t, 0, nil, "verify table.receipt --request salted.json --model", u.v2)
}

func (u *users) pythonClient(t *testing.T) {
	python, tests := e2e.InstallPackage(t, u.Dir), e2e.Must(filepath.Abs("../../python/tests"))
	python(t, filepath.Join(tests, "test_client.py"), "cluster", "v2.onnx", u.v2.String(), u.v1.String())
	python(t, filepath.Join(tests, "test_models.py"), "cluster", "v2.onnx", u.v2.String())
	python(t, filepath.Join(tests, "run_notebook.py"), filepath.Join(tests, "../../examples/notebooks/boosted_trees.ipynb"))
}

func (u *users) fittedModels(t *testing.T) {
	e2e.InstallPackage(t, t.TempDir())(t, "-m", "fitted_on_a_cluster", u.Path("cluster"))
}

func (u *users) tokens(t *testing.T) {
	_, path := u.claim(t, 0)
	gives := func(token string, want int) {
		t.Helper()
		for _, gateway := range u.Layout.Gateways {
			url, code := gateway+"/v1/requests/"+strings.TrimSuffix(filepath.Base(path), ".receipt"), 0
			e2e.Eventually(t, func() bool { code, _ = u.Call(token, "GET", url, ""); return code != 0 && code != 503 })
			if code != want {
				t.Errorf("%s answers %d, want %d", gateway, code, want)
			}
		}
	}
	// change runs a command that may name gateways as yet to confirm, and waits for those.
	change := func(command, tenant string) string {
		t.Helper()
		before := e2e.Must(deploy.Load(u.Path("cluster"))).Tenants[tenant]
		var answer struct {
			Token  string
			Untold []string
		}
		u.Run(t, 0, &answer, "tenant", command, tenant, "--dir cluster")
		for _, gateway := range answer.Untold {
			e2e.Eventually(t, func() bool {
				code, _ := u.Call(before+answer.Token, "GET", gateway+"/v1/models", "")
				return code == map[string]int{"add": 200, "revoke": 401}[command]
			})
		}
		return answer.Token
	}

	gives(change("add", "newcomer"), 404)
	u.Run(t, 0, nil, "submit claims.jsonl --name fraud --dir cluster --tenant newcomer --out newcomer --model", u.v2)
	u.Run(t, 1, nil, "tenant add newcomer --dir cluster")
	u.Run(t, 1, nil, "tenant revoke nobody --dir cluster")
	u.Run(t, 2, nil, "tenant add no/slash --dir cluster")

	old := u.Layout.Tenants["insurer-01"]
	gives(old, 200)
	change("revoke", "insurer-01")
	gives(old, 401)
	u.Layout.Tenants["insurer-01"] = change("add", "insurer-01")

	// Its configuration still has the old token, and it remembers nothing else.
	e2e.Check(t, u.Stop("gateway-2"))
	e2e.Check(t, os.RemoveAll(u.Path("cluster/gateway-2/data")))
	e2e.Check(t, u.Start("gateway-2"))
	u.AwaitProvers(t, 3)
	gives(u.Layout.Tenants["insurer-01"], 200)
	gives(old, 401)
}

func (u *users) operatorPage(t *testing.T) {
	gateway := u.Layout.Gateways[0]
	page := openTab(t, gateway+"/admin", gateway+"/", 1280)
	page.await("#login", "Admin token")
	page.enter("#token", u.Layout.Tenants["insurer-04"])
	page.do(chromedp.Click("#login button"))
	page.await("#trouble", "not the admin's token")
	if shown := page.text("main"); strings.Contains(shown, "store-1") {
		t.Errorf("a tenant is shown %s", shown)
	}
	page.enter("#token", u.Layout.AdminToken)
	page.do(chromedp.Click("#login button"))
	page.await("#nodes", "store-3", "gateway-2", "the scheduler", "prover-3")
	page.await("#versions", u.v1.String(), u.v2.String()+"\tactive")

	// A refusal at the other gateway.
	request, _ := u.claim(t, 0)
	misfit := e2e.Must(receipt.ParseRequest(request))
	misfit.ID, misfit.Model, misfit.Inputs[0].Name = "", "fraud", "other"
	e2e.Eventually(t, func() bool {
		code, _ := u.Call(u.Layout.Tenants["insurer-04"], "PUT", u.Layout.Gateways[1]+"/v1/requests/misfit", string(e2e.Must(misfit.MarshalJSON())))
		return code == 400
	})
	oneInvalid := regexp.MustCompile(`insurer-04\t–\t–\t\S+\t1\t–`)
	e2e.Eventually(t, func() bool { return oneInvalid.MatchString(page.text("#tenants")) })

	// With provers that sit on every task, a batch stays on the page until a new one joins. Such provers are never timed,
	// so they bring no room for a request. One is therefore accepted before they come, while the others are paused.
	signal := func(s syscall.Signal) {
		for _, prover := range u.Nodes(cluster.Prover) {
			e2e.Check(t, syscall.Kill(u.PID(prover.Name), s))
		}
	}
	held := e2e.Must(receipt.ParseRequest(request))
	held.Model = "fraud"
	e2e.Eventually(t, func() bool {
		signal(syscall.SIGSTOP)
		held.ID = "held-" + rand.Text()
		code, _ := u.Call(u.Layout.Tenants["insurer-04"], "PUT", gateway+"/v1/requests/"+held.ID, string(e2e.Must(held.MarshalJSON())))
		if code != 202 {
			signal(syscall.SIGCONT)
		}
		return code == 202
	})
	for _, prover := range u.Nodes(cluster.Prover) {
		pid := u.PID(prover.Name)
		time.AfterFunc(time.Second, func() { syscall.Kill(pid, syscall.SIGCONT) }) // so that it wakes only to stop
		e2e.Check(t, u.Stop(prover.Name))
		e2e.Check(t, u.Start(prover.Name, "--faults", "stall=1,hold=1h"))
	}
	submit := u.Command(t.Context(), "submit claims.jsonl --name fraud --dir cluster --tenant insurer-04 --out stalled --model", u.v2)
	e2e.Check(t, submit.Start())
	page.await("#batches g:has(.copy)", "late, prover-")
	page.await("#batches", "is straggling on prover-", "second copy on prover-")
	page.await("#waiting", "their batch to be proved")
	page.await("#figures", "target latency", "a day in each store")
	page.screenshot("operator")

	var added struct{ Node deploy.Node }
	u.Run(t, 0, &added, "prover add --dir cluster")
	u.Layout.Nodes = append(u.Layout.Nodes, added.Node)
	e2e.Check(t, u.Start("prover-4"))
	page.await("#nodes", "prover-4")
	for _, prover := range u.Nodes(cluster.Prover)[:3] {
		e2e.Check(t, u.Kill(prover.Name))
	}
	e2e.Check(t, submit.Wait())
	// The batch that stalled is the held request's, so that one needs its verified result too.
	u.write(t, "held.jsonl", e2e.Must(held.MarshalJSON()))
	u.Run(t, 0, nil, "submit held.jsonl --name fraud --dir cluster --tenant insurer-04 --out held --model", u.v2)
	page.await("#nodes", "prover-1\tnot heard from")
	page.await("#latency g", "requests: mean")

	e2e.Check(t, u.Kill("store-2"))
	e2e.Check(t, u.Kill("gateway-2"))
	page.await("#nodes", "store-2\tunreachable", "gateway-2\tunreachable")
	page.await("#summary", "not redundant")
	page.screenshot("trouble")
	e2e.Check(t, u.Kill("gateway-1"))
	page.await("#trouble", "does not answer")
}
