//go:build linux

package external_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/external"
	"github.com/sliceproof/sliceproof/internal/store/history"
	"github.com/sliceproof/sliceproof/internal/store/storetest"
)

func TestABackupThatARetirementOvertakesHasThatRetirement(t *testing.T) {
	t.Parallel()
	for when, call := range map[string]struct {
		has    string
		number int32
	}{"listed": {"models%2F", 1}, "hashed": {store.ONNXFile + "-", 1}, "copied": {store.ONNXFile + "-", 2}} {
		t.Run("before the weights are "+when, func(t *testing.T) {
			ctx, config := t.Context(), found(t, shared.Primary)
			s := open(t, config)
			old := storetest.Activate(ctx, s, "old")
			check(s.PutFile(ctx, old.Model, store.WeightsFile(store.Digest{}, 0), []byte("weights")))
			storetest.Activate(ctx, s, "new")
			var calls atomic.Int32
			overtaken := open(t, proxied(t, config, func(_ http.ResponseWriter, r *http.Request) bool {
				if strings.Contains(r.URL.String(), call.has) && calls.Add(1) >= call.number && !must(s.Catalog(ctx)).Lives[old.Model].Gone() {
					storetest.Retire(ctx, s, "fraud", old.Model, true)
				}
				return false
			}))
			m, err := history.Take(ctx, t.TempDir(), external.NewReader(overtaken))
			if err != nil {
				t.Fatal(err)
			}
			if !must(m.Contents(true)).Catalog.Lives[old.Model].Gone() {
				t.Error("the backup has the version, and not its weights")
			}
		})
	}
}

// Whenever the weights are being hashed, the open job ends and loses its piece, and another begins.
func TestABackupSucceedsBesideJobsHoweverSlowTheModels(t *testing.T) {
	t.Parallel()
	ctx, config := t.Context(), found(t, shared.Primary)
	s := open(t, config)
	v := storetest.Activate(ctx, s, "v1")
	check(s.PutFile(ctx, v.Model, store.WeightsFile(store.Digest{}, 0), []byte("weights")))
	job := make(chan store.Job, 1)
	job <- acceptJob(t, s, "night", v, 1)
	slow := open(t, proxied(t, config, func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.Contains(r.URL.Path, store.ONNXFile+"-") {
			j := <-job
			must(s.Finish(ctx, storetest.Lines(j, 1)))
			lose(t, config, "pieces/")
			job <- acceptJob(t, s, j.Key.ID+"+", v, 1)
		}
		return false
	}))
	if _, err := backUp(t, slow, t.TempDir()); err != nil {
		t.Error(err)
	}
}
