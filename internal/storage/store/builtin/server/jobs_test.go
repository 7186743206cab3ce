package server_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

const pieceFiles = "archive/pieces/[0-9a-f]*"

// acceptJob accepts one of two lines, each in a piece of its own.
func (d *drill) acceptJob(name string) store.Job {
	return must(d.client.AcceptJob(d.ctx, storetest.Upload(d.ctx, d.client, name, d.version, 1, 1), d.version)).Job
}

func TestAJobsPiecesOutliveEveryDisk(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	d.stop(2)
	j := d.acceptJob("night")
	d.start(2)
	for i := range 3 {
		d.awaitRedundant()
		d.kill(i)
		d.wipe(i)
		d.start(i)
	}
	d.awaitRedundant()
	d.stop(0)
	flip(d.files(0, pieceFiles)[0], 3)
	if len(d.fsck(0, archive.Inventory{}).Problems) == 0 {
		t.Error("fsck passed a damaged piece")
	}
	d.start(0)
	d.awaitRedundant()
	d.stop(0)
	if f := d.fsck(0, archive.Inventory{Pieces: []store.Digest{j.Pieces[0].Hash, j.Pieces[1].Hash}}); len(f.Problems) > 0 {
		t.Errorf("after a repair: %v", f.Problems)
	}
}

func TestABackupHasTheOpenJobsAndNoOtherPiece(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	j := d.acceptJob("night")
	dir := d.newBackup()
	must(d.client.Finish(d.ctx, storetest.Lines(j, 1)))
	for what, change := range map[string]func(){
		"a job":          func() { d.acceptJob("undone") },
		"a cancellation": func() { must(d.client.CancelJob(d.ctx, j.Key, j.Accepted)) },
	} {
		check(d.takeBackup(dir))
		change()
		d.kill(0)
		if err := d.restore(dir, false, 0); !errors.Is(err, store.ErrNewer) {
			t.Fatalf("with %s since the backup: %v", what, err)
		}
		check(d.restore(dir, true, 0))
		d.start(0)
		d.awaitRedundant()
	}
	must(d.client.Piece(d.ctx, j.Key.Tenant, j.Pieces[1].Hash))
	must(d.client.Finish(d.ctx, storetest.Lines(j, 1, 2)))
	jobs, kept := must(d.client.ListJobs(d.ctx, j.Key.Tenant, 0, 9)), durable.Glob(dir, pieceFiles)
	if len(jobs) != 1 || jobs[0].Done != 2 || jobs[0].Cancelled || len(kept) != 1 {
		t.Errorf("the jobs are %+v, and the backup has %v", jobs, kept)
	}
}

func TestGoingOnGivesUpAJobWhoseRecordOrPieceIsLost(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	whole, noPiece := d.acceptJob("whole"), d.acceptJob("no-piece")
	d.awaitRedundant()
	d.stop(0)
	noRecord := d.acceptJob("no-record")
	must(d.client.Finish(d.ctx, storetest.Lines(whole, 1)))
	must(d.client.Finish(d.ctx, storetest.Lines(noRecord, 1)))
	d.await("the third has them", func(h store.Health) bool { return h.Stores[2].Segments == 2 })
	d.kill(d.all()...)
	d.wipe(1)
	piece := fmt.Sprintf("archive/pieces/%x", noPiece.Pieces[1].Hash)
	d.lose(0, piece)
	d.lose(2, piece, "state")
	d.start(d.all()...)
	d.goOn()
	d.awaitRedundant()
	if got := must(d.client.Job(d.ctx, whole.Key)); !got.Open() || got.Done != 1 {
		t.Errorf("the job that lost nothing is %+v", got)
	}
	if !must(d.client.Job(d.ctx, noPiece.Key)).Lost || d.acceptJob("no-record").Lines != 0 {
		t.Error("a job waits for a piece that is lost, or a decided line could have a second outcome")
	}
}

func TestGivingUpEndsAJobThatWaitsForALostPiece(t *testing.T) {
	t.Parallel()
	for _, stores := range []int{1, 3} {
		t.Run(fmt.Sprint(stores), func(t *testing.T) {
			t.Parallel()
			d := layOut(t, stores).begin()
			must(d.vault().WritingRing(d.ctx))
			whole, stuck := d.acceptJob("whole"), d.acceptJob("stuck")
			d.awaitRedundant()
			d.refuses(d.tryGoOn(time.Minute), "not waiting")
			d.stop(d.all()...)
			for i := range stores {
				d.lose(i, fmt.Sprintf("archive/pieces/%x", stuck.Pieces[1].Hash))
			}
			d.start(d.all()...)
			d.await("all have a quorum", func(h store.Health) bool {
				return !slices.ContainsFunc(h.Stores, func(s store.StoreHealth) bool { return !s.Quorum })
			})
			d.refuses(d.tryGoOn(time.Minute), "not waiting")
			if found := must(d.findLosses()); len(found.Jobs) > 0 || len(found.Busy) != 1 {
				t.Fatalf("while another of its pieces has a copy, the search finds %+v", found)
			}
			must(d.client.Finish(d.ctx, storetest.Lines(stuck, 1)))
			backup := t.TempDir()
			d.refuses(d.takeBackup(backup), "piece")
			d.giveUp()
			d.awaitRedundant()
			check(d.takeBackup(backup))
			if late := must(d.client.Finish(d.ctx, storetest.Lines(stuck, 2))); late != 0 {
				t.Errorf("a line that was given up has an outcome in segment %d", late)
			}
			if must(d.client.Job(d.ctx, stuck.Key)).Open() || !must(d.client.Job(d.ctx, whole.Key)).Open() {
				t.Error("the job still waits, or another was given up")
			}
		})
	}
}
