package server_test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/history"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

func TestTheLedgerKeepsNoJobThatHasEnded(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	for i := range 10 {
		must(d.client.Finish(d.ctx, storetest.Lines(d.acceptJob(fmt.Sprint("job-", i)), 1, 2)))
	}
	storetest.FileAll(d.ctx, d.client)
	if jobs := must(must(history.Open(d.newBackup())).Contents(false)).Jobs; len(jobs) > 0 {
		t.Errorf("the state has the records of %d jobs, and none is open", len(jobs))
	}
}

func TestFiledJobsOutliveEveryDiskAndARestore(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	var backup string
	expect := storetest.FileSomeJobs(d.ctx, d.client, d.version, func() { backup = d.newBackup() })
	check(d.takeBackup(backup)) // whose earlier state has a job that is now filed
	for i := range 3 {
		d.awaitRedundant()
		d.wipe(i)
		d.start(i)
	}
	d.awaitRedundant()
	expect(t, d.client)
	d.stop(d.all()...)
	if problems := d.fsck(0, archive.Inventory{}).Problems; len(problems) > 0 {
		t.Error(problems)
	}
	check(d.restore(backup, true, d.all()...))
	d.start(d.all()...)
	expect(t, d.client)
}

func TestAGoOnFromAnOldLogFindsTheFiledJobs(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	expect := storetest.FileSomeJobs(d.ctx, d.client, d.version, func() { d.awaitRedundant(); d.stop(0) })
	d.await("the third has it all", func(h store.Health) bool { return h.Stores[2].Segments == 5 })
	d.goOnFromAnOldLog()
	expect(t, d.client)
}

func TestAGoOnThatGivesUpAFilingFreesNoName(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	storetest.FileSomeJobs(d.ctx, d.client, d.version, func() {})
	d.awaitRedundant()
	d.stop(0)
	files := d.files(0, segmentFiles)
	check(errors.Join(os.Remove(files[3]), os.Remove(files[4])))
	d.lose(0, "archive/index", "archive/staged")
	d.start(0)
	d.await("it has a quorum", func(h store.Health) bool { return h.Stores[0].Quorum })
	d.goOn()
	d.version = must(d.client.Catalog(d.ctx)).Active["fraud"]
	for _, name := range []string{"first", "third"} {
		j := must(d.client.AcceptJob(d.ctx, storetest.Upload(d.ctx, d.client, name, d.version, 1), d.version))
		if !j.Lost || !j.Decided(1) || !j.Decided(2) {
			t.Errorf("a job whose lines are in the log is %+v", j)
		}
	}
}

func filedJobsNeedNoBucket(t *testing.T, d coldDrill) {
	expect := storetest.FileSomeJobs(d.ctx, d.client, d.version, func() {})
	d.awaitAllCold(0)
	d.stop(0)
	d.lose(0, "archive/index")
	d.front.Close()
	d.start(0)
	expect(t, d.client)
}
