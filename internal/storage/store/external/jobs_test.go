//go:build linux

package external_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

// halfDone accepts a job of two lines, each in a piece of its own, and decides the first.
func halfDone(t *testing.T, s store.Store, name string, v store.Version) store.Job {
	j := must(s.AcceptJob(t.Context(), storetest.Upload(t.Context(), s, name, v, 1, 1), v)).Job
	must(s.Finish(t.Context(), storetest.Lines(j, 1)))
	return j
}

func counted(t *testing.T, s store.Store) (done int64, segments int) {
	for _, u := range must(s.Usage(t.Context(), store.UsageQuery{To: 1e5})) {
		done += u.Done
	}
	return done, len(must(s.Positions(t.Context(), "insurer-01", store.Position{}, 99)))
}

func TestARestoreBringsTheJobsBack(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	s := open(t, config)
	j := halfDone(t, s, "night", storetest.Activate(ctx, s, "v1"))
	m, next := must(backUp(t, s, t.TempDir())), found(t, shared.Primary)
	must(s.CancelJob(ctx, j.Key, j.Accepted))
	if err := m.Restore(ctx, config.Cluster, external.Loader{Store: open(t, config)}, true); !errors.Is(err, store.ErrNewer) {
		t.Errorf("over a later cancellation: %v", err)
	}
	for range 2 {
		check(m.Restore(ctx, next.Cluster, external.Loader{Store: open(t, next)}, false))
	}
	s = open(t, next)
	must(s.Piece(ctx, j.Key.Tenant, j.Pieces[1].Hash))
	must(s.Finish(ctx, storetest.Lines(j, 1, 2)))
	if done, _ := counted(t, s); done != 2 || must(s.Job(ctx, j.Key)).Done != 2 {
		t.Errorf("%d lines are counted", done)
	}
}

func TestGoOnGivesUpTheJobsThatItCannotFinish(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	s := open(t, config)
	v := storetest.Activate(ctx, s, "v1")
	whole, noPiece := halfDone(t, s, "whole", v), halfDone(t, s, "no-piece", v)
	goBack := snapshot(t, config)
	noRecord := halfDone(t, s, "no-record", v)
	lose(t, config, blobs.PieceName(noPiece.Pieces[1].Hash))
	if f := must(s.Fsck(ctx, func(int, int) {})); len(f.Problems) != 1 {
		t.Errorf("without a piece, fsck finds %v", f.Problems)
	}
	goBack()
	lose(t, config, copies)
	check(goOn(t, config))
	noSegment := halfDone(t, open(t, config), "no-segment", v)
	lose(t, config, marker(4), segment(4))
	check(goOn(t, config))
	s = open(t, config)
	for _, j := range []store.Job{whole, noPiece, noRecord, noSegment} {
		if got := must(s.Job(ctx, j.Key)); got.Lost != (j.Key != whole.Key) {
			t.Errorf("%s is %+v", j.Key.ID, got)
		}
	}
	if done, segments := counted(t, s); done != 3 || segments != 3 {
		t.Errorf("%d results are counted, in %d segments", done, segments)
	}
}

func TestFsckPassesThePieceOfAJobThatEndsMeanwhile(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	s := open(t, config)
	j := halfDone(t, s, "night", storetest.Activate(ctx, s, "v1"))
	slow := open(t, proxied(t, config, func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.Contains(r.URL.Path, blobs.PieceFolder) {
			must(s.Finish(ctx, storetest.Lines(j, 2)))
			lose(t, config, blobs.PieceFolder)
		}
		return false
	}))
	if f := must(slow.Fsck(ctx, func(int, int) {})); len(f.Problems) > 0 {
		t.Errorf("fsck finds %q", f.Problems)
	}
}

func TestTheSegmentsOfTheFirstReleaseEnterTheTallies(t *testing.T) {
	t.Parallel()
	config, v := withLog(t)
	execute(t, config, `DELETE FROM sliceproof.tallies WHERE segment > 2; UPDATE sliceproof.usage SET done = 2;
		UPDATE sliceproof.state SET record = record || '{"Counted": 2}'`)
	s := open(t, config)
	decide(t, s, v, 5)
	if _, err := s.Usage(timeLimit(t, time.Second), store.UsageQuery{}); err == nil {
		t.Error("a part of the usage passed for the whole")
	}
	for range 2 {
		go open(t, config).Maintain(t.Context())
	}
	if done, segments := counted(t, s); done != 5 || segments != 5 {
		t.Errorf("%d results are counted, in %d segments", done, segments)
	}
}

func TestATenantsWaitingBytesAreBounded(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	s := open(t, config)
	v := storetest.Activate(ctx, s, "v1")
	job, upload := halfDone(t, s, "night", v), storetest.Upload(ctx, s, "day", v, 1)
	// Their pieces are only said to be large.
	execute(t, config, fmt.Sprintf(`UPDATE sliceproof.jobs SET bytes = %d; UPDATE sliceproof.uploads SET bytes = %[1]d - 1`, store.MaxWaitingBytes/2))
	put := func(what, tenant string, want error) {
		t.Helper()
		if _, err := s.PutPiece(ctx, must(s.BeginUpload(ctx, tenant)), []byte(what[:1])); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", what, err, want)
		}
	}
	put("the last byte", upload.Key.Tenant, nil)
	put("one more", upload.Key.Tenant, store.ErrTooMuch)
	put("for another tenant", "other", nil)
	must(s.Finish(ctx, storetest.Lines(job, 2)))
	put("after the job has ended", upload.Key.Tenant, nil)
}
