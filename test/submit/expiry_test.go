package submit

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/tool/submit"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

func TestAJobsExpiredLinesHideNoOthers(t *testing.T) {
	t.Parallel()
	n := e2e.StartNetworkOn(t, "--stores 1")
	var published struct{ Commitment string }
	n.Run(t, 0, nil, "model generate m.onnx --layers 2 --width 4 --inputs 2 --requests claims.jsonl --count 5")
	n.Run(t, 0, &published, "model publish m.onnx --name fraud --slices 1 --activate --dir cluster")
	var expired atomic.Int32 // counts the job's first lines
	var shifted atomic.Bool
	gateway := httputil.NewSingleHostReverseProxy(e2e.Must(url.Parse(n.Layout.Gateways[0])))
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("from") != "0" {
			if shifted.Load() {
				r.URL.RawQuery = strings.Replace(r.URL.RawQuery, "from=2", "from=1", 1)
			}
			gateway.ServeHTTP(w, r)
			return
		}
		w.WriteHeader(http.StatusNotFound)
		json.NewEncoder(w).Encode(api.Problem{Detail: "it has expired", ExpiredUntil: time.Now(), ExpiredLines: int(expired.Load())})
	}))
	proxy.Config.Protocols = new(http.Protocols)
	proxy.Config.Protocols.SetUnencryptedHTTP2(true)
	proxy.Start()
	defer proxy.Close()
	as := fmt.Sprintln("--job night --tenant insurer-01 --model", published.Commitment, "--gateway", proxy.URL, "--token", n.Layout.Tenants["insurer-01"])
	expect := func(command, folder, refusal string, results int) {
		t.Helper()
		n.Refused(t, refusal, command, "--out", folder, as)
		if got := bytes.Count(n.Read(folder+"/results.jsonl"), []byte(`"outputs"`)); got != results {
			t.Errorf("%s leaves %d results in %s", command, got, folder)
		}
	}
	const submit = "submit claims.jsonl --name fraud"
	expired.Store(2)
	expect(submit, "sent", "2 of 5 requests have no result", 3)
	expect("fetch", "sent", "Run submit again", 3)
	expect("fetch --no-receipts", "other", "2 of 5 requests have no result", 3)
	expect(submit+" --log-key "+n.Layout.LogKeys(), "logged", "2 of 5 requests have no result", 3)
	expect(submit, "logged", "2 of 5 requests have no result", 3)
	n.Run(t, 0, nil, "extract logged night.0/claim-4 --out 4.receipt --inclusion 4.tlog-proof")
	shifted.Store(true)
	n.Refused(t, "another request's", submit, "--out shifted", as)
	shifted.Store(false)
	expired.Store(3)
	expect(submit, "sent", "its retention has deleted", 3)
	expect("fetch --no-receipts", "other", "its retention has deleted", 3)
	// The receipts are kept too, though no file of results counts them, and they lack what this run asks for.
	e2e.Check(t, os.Remove(n.Path("sent/results.jsonl")))
	n.Refused(t, "its retention has deleted", submit, "--out sent --log-key", n.Layout.LogKeys(), as)
	var audited struct{ Verified int }
	if n.Run(t, 0, &audited, "audit sent --model", published.Commitment); audited.Verified != 3 {
		t.Errorf("%d receipts are left", audited.Verified)
	}
}

func TestAnExpiredJobHidesNoOtherOfItsFile(t *testing.T) {
	t.Parallel()
	n := startNightly(t)
	// The folder is as if one file had been cut into two jobs.
	c := e2e.Must(client.New(client.Config{
		Gateways: n.Layout.Gateways[:1], Tenant: "insurer-01", Token: n.Layout.Tenants["insurer-01"], Pinned: client.Pins{"fraud": {n.version}}, Unsalted: true,
	}))
	var sent []byte
	for i, line := range slices.Collect(bytes.Lines(n.Read("lines.jsonl"))) {
		job := client.Job{ID: fmt.Sprint("cut.", i), Model: "fraud", Requests: []*receipt.Request{e2e.Must(receipt.ParseRequest(line))}, More: i == 0}
		sent = fmt.Appendf(sent, "{\"more\":%t,%s\n", job.More, e2e.Must(json.Marshal(e2e.Must(c.SubmitJob(t.Context(), job))))[1:])
	}
	e2e.Check(t, errors.Join(os.Mkdir(n.Path("cut"), 0o700), os.WriteFile(n.Path("cut/"+submit.JobsFile), sent, 0o600)))
	without := func(jobs string) string {
		return n.through(t, func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
			gone := strings.HasPrefix(r.URL.Path, "/v1/jobs/"+jobs)
			if gone {
				w.WriteHeader(http.StatusNotFound)
				json.NewEncoder(w).Encode(api.Problem{Detail: "you have no job of that name", ExpiredUntil: time.Now()})
			}
			return gone
		})
	}
	n.Refused(t, "its retention has deleted", "fetch", n.job("cut"), without("cut"))
	n.Refused(t, "1 of 2 requests have no result", "fetch", n.job("cut"), without("cut.0"))
	first, second, _ := strings.Cut(string(n.Read("cut/results.jsonl")), "\n")
	if !strings.Contains(first, client.ErrExpired.Error()) || !strings.HasPrefix(second, `{"index":1,"id":"cut.1/claim-1","tenant"`) {
		t.Errorf("the results are %s and %s", first, second)
	}
	n.Run(t, 0, nil, "audit cut --model", n.version)
	// Word of an expiry is not final, and replaces no score.
	n.Run(t, 0, nil, "fetch --no-receipts", n.job("cut"), n.through(t))
	results := n.Read("cut/results.jsonl")
	if n.Refused(t, "its retention has deleted", "fetch", n.job("cut"), without("cut.0")); !bytes.Equal(results, n.Read("cut/results.jsonl")) {
		t.Errorf("the results are %s", n.Read("cut/results.jsonl"))
	}
}
