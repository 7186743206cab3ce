package external_test

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
)

// withRing founds a cluster that can log notices.
func withRing(t *testing.T) (*cluster.Config, *external.Store, store.Version) {
	config := found(t, shared.Primary)
	s := open(t, config)
	must(vault.New(s, vault.NoMaster).WritingRing(t.Context()))
	return config, s, storetest.Activate(t.Context(), s, "v1")
}

// giveUp is that command. It returns what it found.
func giveUp(t *testing.T, config *cluster.Config) vault.Losses {
	s := open(t, config)
	v := vault.New(s, vault.NoMaster)
	check(s.PropUpHead(t.Context()))
	found := must(v.FindLosses(t.Context(), s, 1, func(int, int) {}))
	check(v.GiveUp(t.Context(), s, found))
	return found
}

func loseBody(t *testing.T, config *cluster.Config, s *external.Store, segment uint64) {
	lose(t, config, blobs.BodyName(must(store.HeadingOf(t.Context(), s, segment)).Body))
}

// expectNoFault requires that neither the status, fsck nor a backup minds the first segment's loss.
func expectNoFault(t *testing.T, config *cluster.Config) {
	t.Helper()
	s := open(t, config)
	s.Segment(store.Unasked(t.Context()), 1)
	if bucket := open(t, config).Health(t.Context()).Stores[1]; !bucket.Sound {
		t.Error(bucket.Detail)
	}
	if f := must(s.Fsck(t.Context(), func(int, int) {})); len(f.Problems) > 0 || f.Lost == 0 {
		t.Errorf("fsck finds %+v", f)
	}
	must(backUp(t, s, t.TempDir()))
}

func TestALostBodyIsNoFaultOnceItIsGivenUp(t *testing.T) {
	t.Parallel()
	config, s, v := withRing(t)
	ctx := t.Context()
	must(s.Finish(ctx, acceptIn(t, s, v, 1, 10)))
	must(s.Finish(ctx, store.Finish{Notices: [][]byte{{1}}, Expiry: store.Position{Time: 10, Segment: 1}}))
	check(vault.New(s, vault.NoMaster).DestroyPeriods(ctx, 20, 0))
	loseBody(t, config, s, 1)
	open(t, config).Segment(store.Unasked(ctx), 1)
	if open(t, config).Health(ctx).Stores[1].Sound {
		t.Error("the status hides a loss that has no record")
	}
	giveUp(t, config)
	expectNoFault(t, config)
}

func TestALossOutlastsItsDatabase(t *testing.T) {
	t.Parallel()
	config, s, v := withRing(t)
	ctx, job, lone := t.Context(), acceptJob(t, s, "night", v, 2), acceptIn(t, s, v, 1, 10)
	goBack := snapshot(t, config)
	must(s.Finish(ctx, lone))
	failed := storetest.Lines(job, 1, 2)
	failed.Outcomes[1].Failure, failed.Period.Time = "too late", 10
	must(s.Finish(ctx, failed))
	loseBody(t, config, s, 1)
	loseBody(t, config, s, 2) // the last, without which no new process would use the database
	lose(t, config, segment(1))
	if found := giveUp(t, config); !slices.Equal(store.GivenUp{}.With(found.Segments), []store.Loss{{First: 1, Last: 2}}) {
		t.Fatalf("the search finds %+v", found)
	}
	if again := giveUp(t, config); len(again.Segments) > 0 || must(s.Head(ctx)) != 3 {
		t.Errorf("a second run finds %+v", again)
	}
	restored := found(t, shared.Primary)
	check(must(backUp(t, s, t.TempDir())).Restore(ctx, restored.Cluster, external.Loader{Store: open(t, restored)}, false))
	expect := func(config *cluster.Config) {
		t.Helper()
		check(goOn(t, config))
		s := open(t, config)
		if j := must(s.Job(ctx, job.Key)); stateOf(t, s, 1) != store.Decided || j.Lost || j.Done != 1 || j.Failed != 1 {
			t.Errorf("the lost request's ID is free, or the job is %+v", j)
		}
		expectNoFault(t, config)
	}
	goBack()
	expect(config)
	for _, config := range []*cluster.Config{config, restored} {
		emptyDatabase(t, config)
		expect(config)
	}
}

func TestNothingIsGivenUpWhileTheBucketFails(t *testing.T) {
	t.Parallel()
	config, s, v := withRing(t)
	must(s.Finish(t.Context(), acceptIn(t, s, v, 1, 10)))
	failing := open(t, proxied(t, config, func(w http.ResponseWriter, r *http.Request) bool {
		fails := strings.Contains(r.URL.Path, "/bodies/")
		if fails {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return fails
	}))
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if lost, err := failing.LostSegments(ctx, 1, 1); !errors.Is(err, store.ErrUnavailable) {
		t.Errorf("the search gives %+v, %v", lost, err)
	}
}

func TestAJobWhosePiecesAreLostIsGivenUp(t *testing.T) {
	t.Parallel()
	config, s, v := withRing(t)
	ctx, dir := t.Context(), t.TempDir()
	whole, stuck := acceptJob(t, s, "whole", v, 1), acceptJob(t, s, "stuck", v, 1)
	must(backUp(t, s, dir))
	lose(t, config, blobs.PieceName(stuck.Pieces[0].Hash))
	giveUp(t, config)
	if !must(s.Job(ctx, stuck.Key)).Lost || !must(s.Job(ctx, whole.Key)).Open() || len(must(s.Segment(ctx, 1)).Notices) != 1 {
		t.Error("the job still waits, or another was given up, or the log has no notice")
	}
	must(backUp(t, s, dir))
}

func TestOlderHeadersAreCopiedToTheDatabase(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	emptyDatabase(t, config)
	check(goOn(t, config))
	s := open(t, config)
	maintainUntil(t, s, func() bool { return countRows(t, config, "headers") == int(must(s.Head(t.Context()))) })
	lose(t, config, segment(2))
	if lost := must(s.LostSegments(t.Context(), 1, 4)); len(lost) > 0 {
		t.Errorf("the search finds %+v", lost)
	}
	must(s.Segment(t.Context(), 2))
}

func TestASegmentOnItsWayDecidesNoLineThatIsGivenUp(t *testing.T) {
	t.Parallel()
	config, s, v := withRing(t)
	job := acceptJob(t, s, "night", v, 1)
	slow := open(t, proxied(t, config, func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/segments/") {
			check(s.GiveUpJobs(t.Context(), []store.Digest{job.Pieces[0].Hash}))
		}
		return false
	}))
	segment := must(slow.Finish(t.Context(), storetest.Lines(job, 1)))
	if j := must(s.Job(t.Context(), job.Key)); segment != 0 || !j.GivenUp || j.Done > 0 {
		t.Errorf("segment %d leaves the job as %+v", segment, j)
	}
}
