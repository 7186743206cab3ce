package external_test

import (
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

func TestFiledJobsOutlastTheirDatabase(t *testing.T) {
	t.Parallel()
	config, ctx, dir := found(t, shared.Primary), t.Context(), t.TempDir()
	s := open(t, config)
	var goBack func()
	expect := storetest.FileSomeJobs(ctx, s, storetest.Activate(ctx, s, "v1"), func() { must(backUp(t, s, dir)); goBack = snapshot(t, config) })
	backup := must(backUp(t, s, dir))
	if jobs := must(backup.Contents(false)).Jobs; len(jobs) != 2 {
		t.Errorf("the backup's state has the jobs %+v", jobs)
	}
	restored := found(t, shared.Primary)
	check(backup.Restore(ctx, restored.Cluster, external.Loader{Store: open(t, restored)}, false))
	expect(t, open(t, restored))
	emptyDatabase(t, restored)
	check(goOn(t, restored))
	expect(t, open(t, restored))

	goBack()
	check(goOn(t, config))
	expect(t, open(t, config))
	emptyDatabase(t, config)
	check(goOn(t, config))
	expect(t, open(t, config))
}

func TestAGoOnThatGivesUpAFilingKeepsItsJobs(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	s := open(t, config)
	expect := storetest.FileSomeJobs(ctx, s, storetest.Activate(ctx, s, "v1"), func() {})
	lose(t, config, segment(4), segment(5), marker(4), marker(5))
	check(goOn(t, config))
	s = open(t, config)
	expect(t, s)
	if ended := must(s.EndedJobs(ctx, 1)); len(ended) != 2 || !must(s.Job(ctx, store.Key{Tenant: "insurer-01", ID: "second"})).Lost {
		t.Errorf("the ledger is left to file %+v", ended)
	}
}
