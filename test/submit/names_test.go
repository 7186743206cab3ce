package submit

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/tool/receiptdir"
	"github.com/sliceproof/sliceproof/internal/tool/submit"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// A nightly is a tenant that sends small tables as jobs.
type nightly struct {
	*e2e.Network
	version receipt.Digest
}

func startNightly(t *testing.T) nightly {
	n := nightly{Network: e2e.StartNetwork(t)}
	var published struct{ Commitment receipt.Digest }
	n.Run(t, 0, nil, "model generate m.onnx --layers 2 --width 4 --inputs 2 --requests lines.jsonl --count 2")
	n.Run(t, 0, &published, "model publish m.onnx --name fraud --slices 1 --columns a,b --activate --dir cluster")
	n.version = published.Commitment
	e2e.Check(t, os.WriteFile(n.Path("monday.csv"), []byte("id,a,b\nx,1,1\ny,1,0\n"), 0o600))
	e2e.Check(t, os.WriteFile(n.Path("tuesday.csv"), []byte("id,a,b\nx,0,1\n"), 0o600))
	return n
}

func TestNoFolderFetchesAPartOfAFileWithoutAnError(t *testing.T) {
	t.Parallel()
	n := startNightly(t)
	e2e.Check(t, os.WriteFile(n.Path("long.csv"), []byte("a,b\n"+strings.Repeat("1,0\n", client.MaxJobLines+1)), 0o600))
	n.Run(t, 1, nil, "submit long.csv --detach --service-class bulk", n.job("long"), n.through(t, func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
		second := r.URL.Path == "/v1/jobs/long.1"
		if second {
			http.Error(w, `{"detail": "it stops here"}`, http.StatusBadRequest)
		}
		return second
	}))
	n.Refused(t, "only the first part", "fetch --job long --out elsewhere --no-receipts --model", n.version, n.through(t))
	n.Run(t, 0, nil, "job cancel long", n.through(t))
	e2e.Eventually(t, func() bool {
		said, _ := n.Command(t.Context(), "job status long", n.through(t)).CombinedOutput()
		return !bytes.Contains(said, []byte("pending"))
	})
	n.Refused(t, "only the first part", "job status long", n.through(t))
}

func TestAJobIsWhatWasAcceptedAndNotItsName(t *testing.T) {
	t.Parallel()
	n := startNightly(t)
	t.Run("ANameThatHasExpired", n.expiredName)
	t.Run("AnAcceptanceThatNeverCame", n.lostAcceptance)
	t.Run("TheFirstJobHasExpired", n.firstExpired)
	t.Run("AGatewaySwapsTwoLines", n.swappedLines)
	t.Run("AFolderThatHasHadTwoInputs", n.twoInputs)
	t.Run("ThePinnedVersionsCards", n.cards)
	t.Run("TheTenantLosesTheModel", n.lostModel)
	t.Run("AClaimIsFoundBesideBadRows", n.saltBesideBadRows)
	t.Run("FewerScoresReplaceNoOthers", n.fewerScores)
	t.Run("NoScoreLeavesAFile", n.noScoreLeaves)
	t.Run("RunsShareAFolder", n.sharedFolder)
}

// through returns the flags for the first gateway, behind a proxy for each handler. One that returns false passes the call on.
func (n nightly) through(t *testing.T, handlers ...func(http.ResponseWriter, *http.Request, http.Handler) bool) string {
	flags := "--tenant insurer-01 --token " + n.Layout.Tenants["insurer-01"]
	if handlers == nil {
		return flags + " --gateway " + n.Layout.Gateways[0]
	}
	for _, handle := range handlers {
		gateway := httputil.NewSingleHostReverseProxy(e2e.Must(url.Parse(n.Layout.Gateways[0])))
		proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !handle(w, r, gateway) {
				gateway.ServeHTTP(w, r)
			}
		}))
		proxy.Config.Protocols = new(http.Protocols)
		proxy.Config.Protocols.SetUnencryptedHTTP2(true)
		proxy.Start()
		t.Cleanup(proxy.Close)
		flags += " --gateway " + proxy.URL
	}
	return flags
}

func (n nightly) job(name string) string {
	return fmt.Sprintf("--job %s --out %[1]s --name fraud --model %v", name, n.version)
}

func (n nightly) expiredName(t *testing.T) {
	n.Run(t, 0, nil, "submit monday.csv", n.job("expired"), n.through(t))
	expired := n.through(t, func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
		if !strings.HasPrefix(r.URL.Path, "/v1/jobs/") {
			return false
		}
		if r.Method == http.MethodPut {
			t.Error("the job was sent again")
		}
		http.Error(w, `{"detail": "you have no job of that name"}`, http.StatusNotFound)
		return true
	})
	n.Run(t, 0, nil, "submit monday.csv", n.job("expired"), expired)
	n.Refused(t, "sent before with other claims", "submit tuesday.csv", n.job("expired"), expired)
}

func (n nightly) lostAcceptance(t *testing.T) {
	n.Run(t, 1, nil, "submit monday.csv", n.job("lost"), n.through(t, func(w http.ResponseWriter, r *http.Request, gateway http.Handler) bool {
		if r.Method == http.MethodPut {
			gateway.ServeHTTP(httptest.NewRecorder(), r)
			http.Error(w, `{"detail": "it stops here"}`, http.StatusBadRequest)
		}
		return r.Method == http.MethodPut
	}))
	n.Refused(t, "submit it again", "fetch", n.job("lost"), n.through(t))
	n.Run(t, 0, nil, "submit monday.csv --detach", n.job("lost"), n.through(t))
	n.Run(t, 0, nil, "fetch", n.job("lost"), n.through(t))
}

func (n nightly) firstExpired(t *testing.T) {
	put := func(id string, more bool) {
		e2e.Eventually(t, func() bool {
			request := e2e.Must(http.NewRequest("PUT", n.Layout.Gateways[0]+"/v1/jobs/"+id+"?model=fraud", bytes.NewReader(n.Read("lines.jsonl"))))
			request.Header = http.Header{"Authorization": {"Bearer " + n.Layout.Tenants["insurer-01"]}, api.HeaderMore: {fmt.Sprint(more)}}
			answer := e2e.Must(http.DefaultClient.Do(request))
			defer answer.Body.Close()
			return answer.StatusCode < 300
		})
	}
	// Only rest.2 says that its input goes on. So rest.2027 and own.1 are other inputs' jobs.
	put("rest.2027", false)
	n.Refused(t, "rest.2027 may be another job", "job cancel rest", n.through(t))
	for id, more := range map[string]bool{"rest.2": true, "rest.3": false, "own.0": false, "own.1": false} {
		put(id, more)
	}
	for name, lines := range map[string]int{"rest": 4, "own": 2} {
		var status client.JobStatus
		if n.Run(t, 0, &status, "job cancel", name, n.through(t)); status.Counts.Total != lines {
			t.Errorf("%s: got %+v", name, status)
		}
	}
	n.Refused(t, "rest.0 has expired", "fetch", n.job("rest"), n.through(t))
}

func (n nightly) swappedLines(t *testing.T) {
	n.Run(t, 0, nil, "submit monday.csv --no-receipts", n.job("swapped"), n.through(t))
	var liar atomic.Value // is whichever is asked first
	swap := func(w http.ResponseWriter, r *http.Request, gateway http.Handler) bool {
		if !strings.HasSuffix(r.URL.Path, "/results") || !liar.CompareAndSwap(nil, r.Host) && liar.Load() != r.Host {
			return false
		}
		for _, from := range []string{"from=1", "from=0"} {
			answer, ask := httptest.NewRecorder(), r.Clone(r.Context())
			ask.URL.RawQuery = strings.Replace(r.URL.RawQuery, "from=0", from, 1)
			gateway.ServeHTTP(answer, ask)
			line, _ := answer.Body.ReadString('\n')
			io.WriteString(w, line)
		}
		return true
	}
	n.Run(t, 0, nil, "fetch", n.job("swapped"), n.through(t, swap, swap))
	if results := n.Read("swapped/results.jsonl"); liar.Load() == nil || !bytes.HasPrefix(results, []byte(`{"index":0,"id":"swapped.0/x"`)) {
		t.Errorf("got %s", results)
	}
}

// twoInputs makes a folder as release 0.2.0 left it, when a name had expired and was used again.
func (n nightly) twoInputs(t *testing.T) {
	n.Run(t, 0, nil, "submit monday.csv", n.job("twice"), n.through(t))
	list := e2e.Must(filepath.Glob(n.Path("twice/*" + receiptdir.PackedSuffix)))[0]
	monday := string(n.Read("twice/" + submit.JobsFile))
	first, second := strings.Replace(monday, "{", `{"more":true,`, 1), strings.Replace(monday, `"twice.0"`, `"twice.1"`, 1)
	at := strings.Index(first, `"digest":"`) + len(`"digest":"`)
	tuesday := first[:at] + strings.Repeat("0", 64) + first[at+64:]
	e2e.Check(t, os.WriteFile(n.Path("twice/"+submit.JobsFile), []byte(first+second+tuesday), 0o600))
	n.Refused(t, "only the first part", "fetch", n.job("twice"), n.through(t))
	n.Refused(t, "may be an earlier one's", "extract twice twice.0/x --out x.receipt")
	n.Run(t, 0, nil, "extract", list, "twice.0/x --out x.receipt")
}

// cards pins a version that is not published, and then one whose card can't be had at first.
func (n nightly) cards(t *testing.T) {
	var other struct{ Commitment receipt.Digest }
	n.Run(t, 0, &other, "model publish m.onnx --name fraud --slices 2 --columns a,b --dir cluster")
	var refused atomic.Int32
	slow := n.through(t, func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
		// The client pauses for over ten seconds in all between so many attempts.
		if !slices.Contains(strings.Split(r.URL.Path, "/"), n.version.String()) || refused.Add(1) > 9 {
			return false
		}
		w.WriteHeader(http.StatusServiceUnavailable)
		return true
	})
	n.Run(t, 0, nil, "submit monday.csv --model", other.Commitment, n.job("slow"), slow)
	n.Run(t, 0, nil, "submit monday.csv --model", receipt.Digest{1}, n.job("early"), n.through(t))
}

func (n nightly) sharedFolder(t *testing.T) {
	var runs sync.WaitGroup
	for i := range 8 {
		runs.Go(func() {
			own := fmt.Sprintf("--out shared --results shared/%d.jsonl --scores shared/%[1]d.csv", i)
			for range 5 {
				if out, err := n.Command(t.Context(), "submit monday.csv --job shared --name fraud --model", n.version, own, n.through(t)).CombinedOutput(); err != nil {
					t.Errorf("%v: %s", err, out)
				}
			}
		})
	}
	runs.Wait()
}

func (n nightly) lostModel(t *testing.T) {
	var inactive struct{ Commitment string }
	n.Run(t, 0, &inactive, "model publish m.onnx --name fraud --slices 2 --columns a,b --dir cluster")
	submit := "submit monday.csv --detach --dir cluster --tenant insurer-02 --model " + inactive.Commitment + " " + n.job("withdrawn")
	n.Run(t, 0, nil, submit)
	n.Run(t, 0, nil, "tenant add insurer-02 --models pricing --dir cluster")
	n.Run(t, 0, nil, strings.Replace(submit, "--detach", "", 1))
}

// saltBesideBadRows has a table that an earlier release may have taken, and given other IDs.
func (n nightly) saltBesideBadRows(t *testing.T) {
	n.Run(t, 0, nil, "submit monday.csv", n.job("old"), n.through(t))
	n.Run(t, 0, nil, "extract old old.0/y --out y.receipt")
	e2e.Check(t, os.WriteFile(n.Path("old.csv"), []byte("From,20260101,to,20260131\nid,a,b\nx,one,1\nz,1,0\n"), 0o600))
	request := e2e.Must(n.Command(t.Context(), "salt old.0/y --tenant insurer-01 --request old.csv --receipt y.receipt").Output())
	e2e.Check(t, os.WriteFile(n.Path("y.json"), request, 0o600))
	n.Run(t, 0, nil, "verify y.receipt --request y.json --model", n.version)
}

// fewerScores stands for a job that has expired, and was cancelled once it had been sent again.
func (n nightly) fewerScores(t *testing.T) {
	n.Run(t, 0, nil, "submit tuesday.csv --no-receipts", n.job("fewer"), n.through(t))
	results := n.Read("fewer/results.jsonl")
	e2e.Check(t, os.WriteFile(n.Path("fewer/results.jsonl"), slices.Concat(results, bytes.Replace(results, []byte("/x"), []byte("/y"), 1)), 0o600))
	n.Refused(t, "keep that file", "submit tuesday.csv --no-receipts", n.job("fewer"), n.through(t))
	// As many scores, of other lines, are no better.
	e2e.Check(t, os.WriteFile(n.Path("fewer/results.jsonl"), bytes.Replace(results, []byte("/x"), []byte("/y"), 1), 0o600))
	n.Refused(t, "keep that file", "submit tuesday.csv --no-receipts --accept-new-log", n.job("fewer"), n.through(t))
}

// noScoreLeaves has files of an earlier night, whose job had the same name and IDs, and has expired.
func (n nightly) noScoreLeaves(t *testing.T) {
	e2e.Check(t, os.WriteFile(n.Path("sunday.csv"), []byte("id,a,b\nx,0,1\n"), 0o600))
	e2e.Check(t, os.WriteFile(n.Path("saturday.csv"), []byte("id,a,b\nx,1,-1\n"), 0o600))
	n.Run(t, 0, nil, "submit saturday.csv --results saturday.jsonl --scores saturday-scores.csv", n.job("saturday"), n.through(t))
	for flag, file := range map[string]string{"--results": "saturday.jsonl", "--scores": "saturday-scores.csv"} {
		job := "again" + flag
		refused := func(old []byte, want, command string) {
			t.Helper()
			if n.Refused(t, want, command, flag, file, "--name fraud --model", n.version, n.through(t)); !bytes.Equal(old, n.Read(file)) {
				t.Errorf("%s left %s", command, n.Read(file))
			}
		}
		refused(n.Read(file), "of another input", "submit sunday.csv --out lone")
		refused(n.Read(file), "of another input", "submit sunday.csv --job other --out other")
		refused(n.Read(file), "keep that file", "submit sunday.csv --job saturday.0 --out dotted"+flag)
		old := bytes.ReplaceAll(n.Read(file), []byte("saturday.0/"), []byte(job+".0/"))
		e2e.Check(t, os.WriteFile(n.Path(file), old, 0o600))
		refused(old, "keep that file", "submit sunday.csv --job "+job+" --out "+job)
		refused(old, "keep that file", "fetch --job "+job+" --out fetched"+flag)
	}
}
