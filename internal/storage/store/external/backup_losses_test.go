//go:build linux

package external_test

// In these tests one object of the bucket is bad, and a backup must still have all the rest.

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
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

// expectBackedUp requires an update to write the whole log, and to fail with some words.
func expectBackedUp(t *testing.T, s *external.Store, dir, words string) *history.Manifest {
	t.Helper()
	if _, err := backUp(t, s, dir); err == nil || !strings.Contains(err.Error(), "the backup is written") || !strings.Contains(err.Error(), words) {
		t.Fatalf("the backup ends with %v", err)
	}
	m := must(history.Open(dir))
	if head := must(s.Committed(t.Context())); m.Inventory.Head != head {
		t.Fatalf("the backup has %d of %d segments", m.Inventory.Head.Number, head.Number)
	}
	return m
}

func TestABadModelFileCostsABackupOnlyThatFile(t *testing.T) {
	t.Parallel()
	for _, isDamaged := range []bool{false, true} {
		config, v := withLog(t)
		s, ctx, earlier := open(t, config), t.Context(), t.TempDir()
		check(modelfile.Put(ctx, s, v.Model, []byte("weights"), func(io.Writer) error { return nil }))
		next := storetest.Activate(ctx, s, "v2")
		must(backUp(t, s, earlier))
		if piece := fmt.Sprintf("models/%x/%s-", v.Model, store.ONNXFile); isDamaged {
			damaged := t.TempDir()
			check(durable.WriteFile(filepath.Join(damaged, config.Cluster, must(bucketOf(config).Next(ctx, piece, ""))), []byte("no checksum")))
			check(objects.Upload(ctx, damaged))
		} else {
			lose(t, config, piece)
		}
		decide(t, s, next, 100)
		for dir, problems := range map[string]int{earlier: 0, t.TempDir(): 1} {
			expectBackedUp(t, s, dir, "has lost files")
			if f := must(history.Fsck(ctx, dir, time.Time{})); len(f.Problems) != problems {
				t.Errorf("fsck finds %q", f.Problems)
			}
		}
	}
}

func TestAWhollyLostSegmentIsBackedUpAndGivenUp(t *testing.T) {
	t.Parallel()
	config, s, v := withRing(t)
	for id := range 2 {
		must(s.Finish(t.Context(), acceptIn(t, s, v, id, 10)))
	}
	loseBody(t, config, s, 1)
	lose(t, config, marker(1), segment(1))
	if _, err := open(t, config).Segment(store.Unasked(timeLimit(t, time.Minute)), 1); !store.IsLoss(err) {
		t.Fatalf("its read ends with %v", err)
	}
	lose(t, config, marker(1))
	expectBackedUp(t, open(t, config), t.TempDir(), "segment 1,")
	lose(t, config, marker(1), segment(1))
	giveUp(t, config)
	expectNoFault(t, config)
}

func TestALostPieceCostsABackupOnlyItsJob(t *testing.T) {
	t.Parallel()
	config, s, v := withRing(t)
	ctx, job := t.Context(), acceptJob(t, s, "night", v, 2)
	must(s.Finish(ctx, acceptIn(t, s, v, 1, 10)))
	lose(t, config, blobs.PieceFolder)
	m, restored := expectBackedUp(t, s, t.TempDir(), "lost a piece"), found(t, shared.Primary)
	if err := m.Restore(ctx, restored.Cluster, external.Loader{Store: open(t, restored)}, false); err == nil {
		t.Error("a restore hid the loss")
	}
	check(m.Restore(ctx, restored.Cluster, external.Loader{Store: open(t, restored)}, true))
	giveUp(t, restored)
	if other := open(t, restored); stateOf(t, other, 1) != store.Decided || !must(other.Job(ctx, job.Key)).Lost {
		t.Error("the result is gone, or the job still waits")
	}
}
