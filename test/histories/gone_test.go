//go:build linux

package histories

// This file has histories in which segments are given up, come back and expire. Its gateways keep running, so their caches are full.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// A loss is some requests whose segments have been given up, and the copy that can bring those back.
type loss struct {
	requests []request
	putBack  func()
}

func TestSegmentsGoAndComeBack(t *testing.T) {
	t.Setenv("GOMAXPROCS", "2") // as in the other histories
	storage := startStorage(t)
	for seed := *firstSeed; seed < *firstSeed+max(2, *seeds/3); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, storage)
			w.useRelease("")
			w.layOut(seed%2 == 0, "--tenants 4 --gateways 2")
			w.start(w.Layout.Nodes...)
			w.openAccounts()
			w.generateModel()
			w.publish()
			var losses []loss
			for range *length / 2 {
				w.steps++
				losses = append(losses, w.loseSome())
				w.checkReaders()
				if w.toss() {
					w.scoreRound()
				}
				if i := w.random.IntN(len(losses)); w.steps == 2 || w.toss() {
					w.bringBack(losses[i])
					losses = slices.Delete(losses, i, i+1)
					w.checkReaders()
				}
			}
			w.submitPastALoss()
			w.runCheckers()
			w.keepCopies()
			w.expireAll()
			w.scoreRound()
			w.checkReaders()
		})
	}
}

// loseSome gives up a new request and a new job of the first tenant.
func (w *world) loseSome() loss {
	tenant, before := w.tenants[0], uint64(len(w.headings(0)))
	requests := []request{{tenant, fmt.Sprint(idPrefix, len(w.sent)), false}, {tenant, fmt.Sprint(idPrefix, len(w.sent)+1), true}}
	w.sent = append(w.sent, requests...)
	w.scoreAll(requests)
	w.checkReaders()
	putBack := w.giveUpAfter(before)
	for _, r := range requests {
		w.kept[r] = outcome{step: w.kept[r].step, result: w.kept[r].result, lost: true}
	}
	return loss{requests, putBack}
}

// giveUpAfter loses every segment after one. The function that it returns gives those back to the bucket, or to one store.
func (w *world) giveUpAfter(before uint64) (putBack func()) {
	w.awaitReady()
	files, objects := map[string][]byte{}, w.t.TempDir()
	for _, h := range w.headings(before) {
		if w.database != "" {
			e2e.Check(w.t, w.storage.Bucket.DownloadFolder(w.t.Context(), w.objects()+blobs.BodyName(h.Body), objects))
			w.deleteObjects(blobs.BodyName(h.Body))
			continue
		}
		pattern := fmt.Sprintf("archive/segments/*/%09d.seg", h.Number)
		path := e2e.Must(filepath.Glob(filepath.Join(pick(w, w.stores()).Data, pattern)))[0]
		files[path] = e2e.Must(os.ReadFile(path))
		w.deleteFiles(pattern, "archive/staged/*")
	}
	w.must("store give-up --accept-loss", w.dir())
	w.losses++
	return func() {
		if w.database != "" {
			e2e.Check(w.t, w.storage.Bucket.Upload(w.t.Context(), objects))
		}
		for path, file := range files {
			e2e.Check(w.t, cmp.Or(os.WriteFile(path+".new", file, 0o600), os.Rename(path+".new", path)))
		}
	}
}

func (w *world) bringBack(l loss) {
	w.note("%v come back", l.requests)
	l.putBack()
	for _, r := range l.requests {
		w.kept[r] = outcome{step: w.kept[r].step, result: w.kept[r].result}
	}
}

// checkReaders holds the first tenant's calls to the model at every gateway. Unlike check, it requires a lost outcome to be lost.
func (w *world) checkReaders() {
	for _, gateway := range w.Layout.Gateways {
		c, all := w.as(w.tenants[0], gateway), []string{"never-sent"}
		var spent, readable []string
		for _, r := range w.sent {
			if r.tenant != w.tenants[0] {
				continue
			}
			c.checkRequest(r)
			o, isKept := w.kept[r]
			if code, answer := c.read(r, 0); o.lost && (code != 410 || r.isJob && !strings.Contains(answer, `"lost_lines":1`)) {
				w.t.Fatalf("%v has been given up, and gets %d %s", r, code, answer)
			}
			if all = append(all, r.id); isKept && !r.isJob {
				spent = append(spent, r.id)
			}
			if isKept && !o.lost {
				readable = append(readable, r.id)
			}
		}
		var known api.Known
		code, answer := c.call("POST", "/v1/known", string(e2e.Must(json.Marshal(api.Known{IDs: all}))))
		if json.Unmarshal([]byte(answer), &known); code != 200 || !slices.Equal(known.IDs, slices.Sorted(slices.Values(spent))) {
			w.t.Fatalf("%v are spent, and the known are %d %s", spent, code, answer)
		}
		if listed := c.listOneByOne(); !slices.Equal(listed, slices.Sorted(slices.Values(readable))) {
			w.t.Fatalf("%v can be read, and the listing has %v", readable, listed)
		}
	}
}

// listOneByOne returns the IDs of the lone requests and the names of the jobs, sorted.
func (c caller) listOneByOne() (listed []string) {
	for page := (api.Page[api.Listed]{HasMore: true}); page.HasMore; {
		before := page.After
		code, answer := c.call("GET", "/v1/requests?limit=1&after="+before, "")
		page = api.Page[api.Listed]{}
		if json.Unmarshal([]byte(answer), &page); code != 200 || page.HasMore && page.After == before {
			c.t.Fatalf("after %v the listing gets %d %s", listed, code, answer)
		}
		for _, o := range page.Data {
			name, _, _ := strings.Cut(o.Outcome.ID, "/")
			listed = append(listed, name)
		}
	}
	return slices.Sorted(slices.Values(listed))
}

// submitPastALoss has the second tenant send a file again, and fetch a job, of which the first claim has been given up.
func (w *world) submitPastALoss() {
	tenant, runs := w.tenants[1], 0
	// run returns each ID's error, which is empty for a result.
	run := func(command string, ids ...string) map[string]string {
		var file strings.Builder
		for _, id := range ids {
			fmt.Fprintf(&file, `{"id": %q, "inputs": [{"name": "claim", "shape": [1, 4], "datatype": "FP32", "data": [1, 0, -1, 0.5]}]}`+"\n", id)
		}
		e2e.Check(w.t, os.WriteFile(w.Path("claims.jsonl"), []byte(file.String()), 0o600))
		runs++
		out := w.Path(fmt.Sprint("submitted-", runs))
		c := w.Command(w.t.Context(), command, "--name fraud --tenant", tenant, "--model", w.compiled[w.model], "--out", out, "--log-key", w.Layout.LogKey, w.dir())
		c.Env = append(c.Env, "SLICEPROOF_TOKEN="+w.tokens[tenant].secret, "XDG_CONFIG_HOME="+w.Path("submitter"))
		said, _ := c.CombinedOutput()
		results, err := os.ReadFile(filepath.Join(out, "results.jsonl"))
		if err != nil {
			w.t.Fatalf("%s writes no results: %s", command, said)
		}
		endings := map[string]string{}
		for line := range strings.Lines(string(results)) {
			var ending struct{ ID, Error string }
			e2e.Check(w.t, json.Unmarshal([]byte(line), &ending))
			endings[ending.ID] = ending.Error
		}
		return endings
	}
	before, lost := uint64(len(w.headings(0))), client.ErrLost.Error()
	run("submit claims.jsonl", "lost")
	run("submit claims.jsonl --job night", "lost")
	w.giveUpAfter(before)
	if got := run("submit claims.jsonl", "lost", "new"); !maps.Equal(got, map[string]string{"lost": lost, "new": ""}) {
		w.t.Fatalf("the file's claims end as %q", got)
	}
	if got := run("fetch --job night"); !slices.Equal(slices.Collect(maps.Values(got)), []string{lost}) {
		w.t.Fatalf("the job's lines end as %q", got)
	}
}
