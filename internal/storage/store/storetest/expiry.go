package storetest

import (
	"context"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func anExpiryFreesIDsAndJobs(ctx context.Context, t *testing.T, connect Connect) {
	s, other := connect(), connect()
	v := Activate(ctx, s, "v1")
	gone, kept := Request(0, v), Request(1, v)
	ended, open := Upload(ctx, s, "ended", v, 1), Upload(ctx, s, "open", v, 2)
	must(s.AcceptAll(ctx, []store.Request{gone, kept}, v))
	must(s.AcceptJob(ctx, ended, v))
	must(s.AcceptJob(ctx, open, v))
	must(s.Finish(ctx, Lines(open, 1)))
	late := Lines(ended, 1)
	must(s.Finish(ctx, late))
	expiry := store.Position{Time: 100, Segment: must(s.Finish(ctx, Results("proof", gone)))}
	must(s.Finish(ctx, Results("proof", kept)))
	expire := func(last store.Position) (uint64, error) {
		return s.Finish(ctx, store.Finish{Notices: [][]byte{{1}}, Expiry: last})
	}
	refused(expire(store.Position{Segment: 9}))(t, "the expiry of a later segment", store.ErrInvalid)
	must(expire(expiry))
	must(expire(store.Position{Time: 50, Segment: 1})) // which was held up
	if jobs := must(other.ListJobs(ctx, open.Key.Tenant, 0, 9)); must(other.Expired(ctx)) != expiry || len(jobs) != 1 || jobs[0].Key != open.Key {
		t.Fatalf("it has expired up to %v, and has the jobs %+v", must(other.Expired(ctx)), jobs)
	}

	ended = Upload(ctx, s, "ended", v, 1)
	refused(other.AcceptAll(ctx, []store.Request{gone}, v))(t, "a request whose period has expired", store.ErrSwitched)
	refused(other.AcceptJob(ctx, ended, v))(t, "such a job", store.ErrNotFound)
	gone.Period, ended.Period.Time = store.Period{Generation: 7, Time: expiry.Time}, expiry.Time
	if !must(other.AcceptAll(ctx, []store.Request{gone}, v))[0].Fresh || !must(other.AcceptJob(ctx, ended, v)).Open() {
		t.Error("an expired ID or job's name is not free")
	}
	refused(s.Finish(ctx, late))(t, "an outcome of the name's last job, as from a scheduler that was paused", store.ErrInvalid)
	both := func() []store.Status { return must(s.AcceptAll(ctx, []store.Request{gone, kept, Request(2, v)}, v)) }
	if now := both(); now[0].Generation != 7 || now[1].State != store.Decided {
		t.Errorf("the statuses are %+v", now)
	}
	refused(0, s.ChangeLife(ctx, store.LifeChange{Model: v.Model, Next: must(s.Catalog(ctx)).NextLife(v.Model, "fraud", true)}))(t, "retiring its version", store.ErrInUse)
	if again := must(s.Finish(ctx, Results("proof", gone))); both()[0].Segment != again {
		t.Errorf("the ID's new outcome is not in segment %d", again)
	}
}
