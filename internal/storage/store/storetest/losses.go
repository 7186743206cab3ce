package storetest

import (
	"context"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func aGivenUpJobExpires(ctx context.Context, t *testing.T, connect Connect) {
	s := connect()
	v := Activate(ctx, s, "v1")
	j := must(s.AcceptJob(ctx, Upload(ctx, s, "night", v, 2), v))
	expire := func(segment uint64) {
		must(s.Finish(ctx, store.Finish{Notices: [][]byte{{1}}, Expiry: store.Position{Time: int64(segment), Segment: segment}}))
	}
	earlier, notice := must(s.Finish(ctx, store.Finish{Notices: [][]byte{{1}}})), must(s.Finish(ctx, store.Finish{Notices: [][]byte{{2}}}))
	must(0, s.(store.Burier).GiveUpJobs(ctx, []store.Digest{j.Pieces[0].Hash}))
	if expire(earlier); !must(s.Job(ctx, j.Key)).GivenUp {
		t.Error("the job has not been given up")
	}
	expire(notice)
	refused(s.Job(ctx, j.Key))(t, "a job that was given up with no outcome, once its notice has expired", store.ErrNotFound)
}

func aLeaseTellsOfALoss(ctx context.Context, t *testing.T, connect Connect) {
	s := connect()
	must(s.Keyring(ctx, store.Keyring{ID: 1, Serial: 3, GivenUp: store.GivenUp{Serial: 2}, Wrapped: []byte("keys")}))
	must(0, s.(store.Burier).AwaitLeases(ctx, 2))
	if lease := must(connect().Confirm(ctx, store.Mark{})); lease.LossSerial != 2 {
		t.Errorf("the lease has the losses of keyring %d", lease.LossSerial)
	}
}
