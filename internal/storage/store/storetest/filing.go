package storetest

import (
	"context"
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// FileAll files the jobs that have ended, and returns the segment.
func FileAll(ctx context.Context, s store.Store) uint64 {
	f := store.Finish{Filed: must(s.EndedJobs(ctx, 1)), Incarnation: must(s.Incarnation(ctx))}
	f.Period.Time = store.PositionAt(must(store.LogTime(ctx, s)), 0).Time + 30
	rand.Read(f.Seed[:])
	return must(s.Finish(ctx, f))
}

// FileSomeJobs leaves four jobs in segments 1 to 5. The fourth segment files the first and the third job, the second job ends after that,
// and the fourth job stays open. It calls copyLedger when only the first two jobs have been accepted.
// The function that it returns checks that a store has the jobs that were filed, and that their names and lines are spent.
func FileSomeJobs(ctx context.Context, s store.Store, v store.Version, copyLedger func()) func(*testing.T, store.Store) {
	accept := func(name string) store.Job { return must(s.AcceptJob(ctx, Upload(ctx, s, name, v, 1, 1), v)).Job }
	decide := func(j store.Job, lines ...int) {
		f := Lines(j, lines...)
		f.Incarnation, f.Outcomes[0].Failure = must(s.Incarnation(ctx)), "too late"
		rand.Read(f.Seed[:])
		must(s.Finish(ctx, f))
	}
	first, second := accept("first"), accept("second")
	copyLedger()
	third := accept("third")
	accept("open")
	decide(first, 2)
	decide(third, 1, 2)
	decide(first, 1)
	describe := func(s store.Store) (text string) {
		for _, j := range must(s.ListJobs(ctx, first.Key.Tenant, 0, 9)) {
			if j.Key == first.Key || j.Key == third.Key {
				text += fmt.Sprintf("%+v\n%+v\n%+v\n", j, *must(s.Job(ctx, j.Key)), *must(s.CancelJob(ctx, j.Key, j.Accepted)))
			}
		}
		return text
	}
	want := describe(s)
	FileAll(ctx, s)
	decide(second, 1, 2)
	return func(t *testing.T, s store.Store) {
		t.Helper()
		if got := describe(s); got != want {
			t.Errorf("the filed jobs are\n%sand were\n%s", got, want)
		}
		now := must(s.Catalog(ctx)).Active["fraud"]
		if now.Since == 0 {
			now = Activate(ctx, s, "v1")
		}
		if again := must(s.AcceptJob(ctx, Upload(ctx, s, "third", now, 5), now)); !again.Accepted.Equal(third.Accepted) {
			t.Errorf("a filed job's name is free: %+v", again)
		}
		if segment := must(s.Finish(ctx, Lines(first, 1))); segment != 0 {
			t.Errorf("a filed job's line has a second outcome, in segment %d", segment)
		}
		newest := must(s.AcceptJob(ctx, Upload(ctx, s, rand.Text(), now, 1), now))
		var listed []store.JobStatus
		for after := uint64(0); ; after = listed[len(listed)-1].Number {
			page := must(s.ListJobs(ctx, first.Key.Tenant, after, 1))
			if listed = append(listed, page...); len(page) == 0 {
				break
			}
		}
		if all := must(s.ListJobs(ctx, first.Key.Tenant, 0, 99)); len(listed) != len(all) || listed[len(listed)-1].Key != newest.Key {
			t.Errorf("one by one the jobs are %+v, and at once %+v", listed, all)
		}
	}
}

func aFiledJobIsAsBeforeUntilItExpires(ctx context.Context, t *testing.T, connect Connect) {
	s, other := connect(), connect()
	v := Activate(ctx, s, "v1")
	FileSomeJobs(ctx, s, v, func() {})(t, other)
	ended := must(s.EndedJobs(ctx, 1))
	if len(ended) != 1 || ended[0].Key.ID != "second" || len(must(s.EndedJobs(ctx, 2))) > 0 {
		t.Fatalf("the ledger's ended jobs are %+v", ended)
	}
	tenant := ended[0].Key.Tenant
	altered, open := ended[0], must(s.Job(ctx, store.Key{Tenant: tenant, ID: "open"}))
	altered.Done++
	refused(s.Finish(ctx, store.Finish{Filed: []store.JobStatus{altered}}))(t, "filing another record", store.ErrInvalid)
	refused(s.Finish(ctx, store.Finish{Filed: []store.JobStatus{*open}}))(t, "filing an open job", store.ErrInvalid)
	filing := store.Finish{Filed: must(s.Segment(ctx, 4)).Filed, Period: store.Period{Time: 30}}
	must(s.Finish(ctx, filing)) // as by a call that is repeated

	must(s.Finish(ctx, store.Finish{Notices: [][]byte{{1}}, Expiry: store.Position{Segment: 2}}))
	refused(other.Job(ctx, store.Key{Tenant: tenant, ID: "third"}))(t, "a filed job whose lines have expired", store.ErrNotFound)
	again := must(other.AcceptJob(ctx, Upload(ctx, s, "third", v, 1), v))
	refused(s.Finish(ctx, filing))(t, "a late filing of the name's last job", store.ErrInvalid)
	must(s.Finish(ctx, Lines(again.Job, 1)))
	FileAll(ctx, s)
	var names []string
	for _, j := range must(other.ListJobs(ctx, tenant, 0, 9)) {
		names = append(names, j.Key.ID)
	}
	if len(names) != 5 || names[0] != "first" || names[4] != "third" || must(other.Job(ctx, again.Key)).Lines != 1 {
		t.Errorf("after an expiry, and a name's second use, the jobs are %v", names)
	}
}
