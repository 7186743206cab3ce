//go:build linux

package external_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
	"github.com/sliceproof/sliceproof/internal/storage/store/history"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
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

// A keyring may lack keys only if the log that goes with it says why.
func TestABackupsKeyringIsNoLaterThanItsLog(t *testing.T) {
	t.Parallel()
	config, v := withLog(t)
	s, ctx := open(t, config), t.Context()
	slow := open(t, proxied(t, config, func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "/keyring") {
			next := must(s.Committed(ctx)).Number + 1
			decide(t, s, v, int(next))
			must(s.Keyring(ctx, store.Keyring{ID: 1, Serial: next, Notices: map[string]uint64{store.OfExpiry: next}}))
		}
		return false
	}))
	c := must(external.NewReader(slow).Contents(ctx))
	if notice := c.Keyring.Notices[store.OfExpiry]; notice != c.Head.Number {
		t.Errorf("the log ends at segment %d, and the keyring's notice is in %d", c.Head.Number, notice)
	}
}

func TestABackupFailsWithoutAVersionsWeights(t *testing.T) {
	t.Parallel()
	config, v := withLog(t)
	s, ctx, sound, lacking := open(t, config), t.Context(), t.TempDir(), t.TempDir()
	check(modelfile.Put(ctx, s, v.Model, []byte("weights"), func(io.Writer) error { return nil }))
	storetest.Activate(ctx, s, "v2")
	must(backUp(t, s, sound))
	lose(t, config, fmt.Sprintf("models/%x/%s-", v.Model, store.ONNXFile))
	for dir, problems := range map[string]int{sound: 0, lacking: 1} {
		if _, err := backUp(t, s, dir); err == nil || !strings.Contains(err.Error(), fmt.Sprintf("%x", v.Model)) {
			t.Errorf("the backup ended with %v", err)
		}
		if f := must(history.Fsck(ctx, dir, time.Time{})); len(f.Problems) != problems {
			t.Errorf("fsck found %v", f.Problems)
		}
	}
	check(storetest.Retire(ctx, s, "fraud", v.Model, true))
	must(backUp(t, s, lacking))
}

func TestABackupNeedsNoBodyWhoseResultsHaveExpired(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	s := open(t, config)
	f := acceptIn(t, s, storetest.Activate(ctx, s, "v1"), 1, 10)
	must(s.Finish(ctx, f))
	must(s.Finish(ctx, store.Finish{Notices: [][]byte{{1}}, Expiry: store.Position{Time: 10, Segment: 1}}))
	must(s.Keyring(ctx, store.Keyring{ID: 1, Serial: 1, PlainIDs: true, Disposal: store.Disposal{Before: 20}}))
	must(backUp(t, s, t.TempDir()))
	lose(t, config, blobs.BodyName(store.BodyHash(must(f.Body()))))
	if _, err := backUp(t, s, t.TempDir()); err != nil {
		t.Error(err)
	}
}

func TestABackupGoesOnPastALostBody(t *testing.T) {
	t.Parallel()
	config, ctx, dir := found(t, shared.Primary), t.Context(), t.TempDir()
	s := open(t, config)
	v := storetest.Activate(ctx, s, "v1")
	must(s.Finish(ctx, acceptIn(t, s, v, 1, 10)))
	lost := acceptIn(t, s, v, 2, 10)
	must(backUp(t, s, dir))
	must(s.Finish(ctx, lost))
	must(s.Finish(ctx, acceptIn(t, s, v, 3, 10)))
	body := must(lost.Body())
	lose(t, config, blobs.BodyName(store.BodyHash(body)))
	for range 2 {
		if _, err := backUp(t, s, dir); err == nil || !strings.Contains(err.Error(), "the backup is written") || !strings.Contains(err.Error(), "segment 2,") {
			t.Fatal(err)
		}
	}
	if f := must(history.Fsck(ctx, dir, time.Time{})); len(f.Problems) != 1 || f.Results != 3 {
		t.Errorf("fsck found %+v", f)
	}
	restored, m := found(t, shared.Primary), must(history.Open(dir))
	if err := m.Restore(ctx, restored.Cluster, external.Loader{Store: open(t, restored)}, false); err == nil {
		t.Error("a restore hid the loss")
	}
	check(m.Restore(ctx, restored.Cluster, external.Loader{Store: open(t, restored)}, true))
	other, all := open(t, restored), store.UsageQuery{To: 1 << 30}
	if stateOf(t, other, 2) != store.Decided || !reflect.DeepEqual(must(other.Usage(ctx, all)), must(s.Usage(ctx, all))) ||
		!reflect.DeepEqual(must(other.Headings(ctx, 1, 3)), must(s.Headings(ctx, 1, 3))) {
		t.Error("the restored cluster lacks more than the body")
	}
	must(other.Segment(ctx, 3))

	check(bucketOf(config).Put(ctx, blobs.BodyName(store.BodyHash(body)), body))
	must(backUp(t, s, dir))
	if f := must(history.Fsck(ctx, dir, time.Time{})); len(f.Problems) > 0 || len(durable.Glob(dir, "archive/stubs/*/*")) > 0 {
		t.Errorf("once the body is back, fsck finds %+v", f)
	}
}

// withLostHeader has lost that of the first of two segments.
func withLostHeader(t *testing.T) *external.Store {
	config := found(t, shared.Primary)
	s := open(t, config)
	v := storetest.Activate(t.Context(), s, "v1")
	for id := range 2 {
		must(s.Finish(t.Context(), acceptIn(t, s, v, id, 10)))
	}
	lose(t, config, segment(1))
	return s
}

func TestAnUnaskedReadEndsAtALoss(t *testing.T) {
	t.Parallel()
	s := withLostHeader(t)
	ctx, cancel := context.WithTimeout(store.Unasked(t.Context()), time.Minute)
	defer cancel()
	_, noSegment := s.Segment(ctx, 1)
	if _, noHeading := s.Headings(ctx, 1, 2); !store.IsLoss(noSegment) || !store.IsLoss(noHeading) || ctx.Err() != nil {
		t.Error(noSegment, noHeading, ctx.Err())
	}
}

func TestABackupGoesOnPastALostHeader(t *testing.T) {
	t.Parallel()
	s, dir := withLostHeader(t), t.TempDir()
	must(backUp(t, s, dir))
	if f := must(history.Fsck(t.Context(), dir, time.Time{})); len(f.Problems) > 0 || f.Results != 2 || f.Lost > 0 {
		t.Errorf("the backup has %+v", f)
	}
	must(s.Segment(t.Context(), 1))
}

func TestABackupWhoseLastBodyIsLostRestoresToStorageThatServes(t *testing.T) {
	t.Parallel()
	config, ctx, dir := found(t, shared.Primary), t.Context(), t.TempDir()
	s := open(t, config)
	v := storetest.Activate(ctx, s, "v1")
	lost := acceptIn(t, s, v, 1, 10)
	must(s.Finish(ctx, lost))
	check(bucketOf(config).Put(ctx, blobs.BodyName(store.BodyHash(must(lost.Body()))), []byte("damaged")))
	backUp(t, s, dir)
	restored := found(t, shared.Primary)
	check(must(history.Open(dir)).Restore(ctx, restored.Cluster, external.Loader{Store: open(t, restored)}, true))
	check(goOn(t, restored))
	other := open(t, restored)
	if must(other.Finish(ctx, acceptIn(t, other, must(other.Catalog(ctx)).Active["fraud"], 2, 10))) != 2 || stateOf(t, other, 1) != store.Decided {
		t.Error("the lost segment has been given up")
	}
}
