package storetest

import (
	"context"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// OutlastAnExpiry has jobs and a request of one kind live through an expiry of segments 1 to 3, each in its own way. It calls copyLedger while all are open.
// The function that it returns checks a store that has gone on from that copy.
func OutlastAnExpiry(ctx context.Context, s store.Store, v store.Version, copyLedger func()) func(*testing.T, store.Store) {
	accepted := time.Unix(0, 0).UTC()
	accept := func(name string) store.Job {
		j := Upload(ctx, s, name, v, 1, 1)
		accepted = accepted.Add(1)
		j.Accepted, j.Period.Time = accepted, 30
		return must(s.AcceptJob(ctx, j, v)).Job
	}
	decide := func(j store.Job, period int64, failure string, lines ...int) {
		f := Lines(j, lines...)
		f.Sections, f.Period.Time, f.Incarnation = [][]byte{[]byte("rows")}, period, must(s.Incarnation(ctx))
		rand.Read(f.Seed[:])
		for i := range lines {
			f.Outcomes[i].Class, f.Outcomes[i].Failure = j.Class, failure
		}
		must(s.Finish(ctx, f))
	}
	expired, waiting, long, open := accept("used-again"), accept("waiting"), accept("long"), accept("open")
	lone := Request("waiting", v)
	lone.Accepted, lone.Class, lone.Period.Time = accepted, waiting.Class, 30
	must(s.Accept(ctx, lone, v))
	copyLedger()
	decide(expired, 10, "", 1, 2)
	decide(long, 10, "too late", 1)
	decide(open, 10, "too late", 2)
	must(s.Finish(ctx, store.Finish{Notices: [][]byte{{1}}, Expiry: store.Position{Time: 10, Segment: 3}}))
	decide(long, 30, "", 2)
	must(s.Keyring(ctx, store.Keyring{ID: 1, Serial: 1, PlainIDs: true, Disposal: store.Disposal{Before: 20}}))
	decide(waiting, 30, "", 1, 2)
	decide(accept("used-again"), 30, "", 1, 2)
	describe := func(s store.Store) (text string) {
		for _, job := range []store.Job{waiting, long, open} {
			j, err := s.Job(ctx, job.Key)
			text += fmt.Sprintf("%+v %v\n", j, err)
		}
		return text
	}
	want := describe(s)
	return func(t *testing.T, s store.Store) {
		t.Helper()
		if got := describe(s); got != want {
			t.Errorf("the jobs are\n%sand were\n%s", got, want)
		}
		if must(s.Read(ctx, lone.Header.Key)).State != store.Open {
			t.Error("the request that was waiting is forgotten")
		}
		if j := must(s.Job(ctx, expired.Key)); j.Accepted.Equal(expired.Accepted) {
			t.Errorf("a job has the lines of a later one of its name: %+v", j)
		}
	}
}
