package storetest

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// Upload stores a piece of each of so many lines, and returns the job that they would make.
func Upload(ctx context.Context, s store.Store, name string, v store.Version, counts ...int) store.Job {
	u := must(s.BeginUpload(ctx, "insurer-01"))
	j := store.Job{
		Key: store.Key{Tenant: u.Tenant, ID: name}, ModelName: "fraud", Model: v.Model, Class: service.Standard,
		Accepted: time.Now().UTC(), Details: []byte(name), Upload: u.Number,
	}
	for _, count := range counts {
		hash := must(s.PutPiece(ctx, u, []byte(name+rand.Text())))
		j.Pieces, j.Lines = append(j.Pieces, store.Piece{Span: store.Span{First: j.Lines + 1, Count: count}, Hash: hash}), j.Lines+count
	}
	return j
}

// Lines returns a Finish with a result for each of some of a job's lines.
func Lines(j store.Job, lines ...int) store.Finish {
	f := store.Finish{Payload: []byte("lines"), JobsAccepted: []time.Time{j.Accepted}}
	for _, line := range lines {
		f.Outcomes = append(f.Outcomes, store.Outcome{Header: store.Header{Key: j.Key, ModelName: j.ModelName, Model: j.Model}, Line: line})
	}
	return f
}

func refused[T any](_ T, err error) func(t *testing.T, what string, want error) {
	return func(t *testing.T, what string, want error) {
		t.Helper()
		if !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", what, err, want)
		}
	}
}

func lifeOfAJob(ctx context.Context, t *testing.T, connect Connect) {
	s, other := connect(), connect()
	v := Activate(ctx, s, "v1")
	j := Upload(ctx, s, "night", v, 3, 2)
	refused(other.Job(ctx, j.Key))(t, "before its acceptance", store.ErrNotFound)
	refused(s.Finish(ctx, Lines(j, 1)))(t, "a line of no job", store.ErrInvalid)
	must(s.AcceptJob(ctx, j, v))
	if again := must(other.AcceptJob(ctx, Upload(ctx, other, "night", v, 9), v)); again.Upload != j.Upload || again.Lines != 5 {
		t.Errorf("a second job of that name left %+v", again)
	}
	if data := must(other.Piece(ctx, j.Key.Tenant, j.Pieces[1].Hash)); !bytes.HasPrefix(data, []byte("night")) {
		t.Errorf("its piece is %q", data)
	}
	refused(s.Finish(ctx, Lines(j, 6)))(t, "a line after the last", store.ErrInvalid)
	wrong := j
	wrong.Model[0]++
	refused(s.Finish(ctx, Lines(wrong, 1)))(t, "a line of another version", store.ErrInvalid)

	first := must(s.Finish(ctx, Lines(j, 5, 1, 4, 4)))
	if got := must(other.Job(ctx, j.Key)); !got.Open() || got.Done != 3 || len(got.Pieces) != 1 || got.Pieces[0].First != 1 {
		t.Errorf("with its second piece decided: %+v", got)
	}
	if !must(other.CancelJob(ctx, j.Key, j.Accepted)).Cancelled {
		t.Error("it was not cancelled")
	}
	failures := Lines(j, 1, 2, 3)
	for i := range failures.Outcomes {
		failures.Outcomes[i].Failure = "cancelled"
	}
	second := must(other.Finish(ctx, failures))
	if third := must(s.Finish(ctx, Lines(j, 1, 2, 3, 4, 5))); third != 0 {
		t.Errorf("segment %d decides lines again", third)
	}
	got := must(s.Job(ctx, j.Key))
	if got.Open() || got.Done != 3 || got.Failed != 2 || len(got.Pieces) != 0 || string(got.Details) != "night" {
		t.Errorf("at its end: %+v", got)
	}
	for i, want := range []uint64{first, second, second, first, first} {
		if run, _ := got.Run(i + 1); run.Segment != want {
			t.Errorf("line %d is in segment %d, not %d", i+1, run.Segment, want)
		}
	}
}

func onlyAWholeUploadOfTheActiveVersionIsAccepted(ctx context.Context, t *testing.T, connect Connect) {
	s := connect()
	v := Activate(ctx, s, "v1")
	j := Upload(ctx, s, "night", v, 1, 1)
	u, gap, foreign := store.Upload{Tenant: j.Key.Tenant, Number: j.Upload}, j, j
	gap.Pieces, foreign.Pieces = j.Pieces[1:], Upload(ctx, s, "day", v, 1, 1).Pieces
	refused(s.AcceptJob(ctx, gap, v))(t, "without its first line", store.ErrInvalid)
	refused(s.AcceptJob(ctx, foreign, v))(t, "with another upload's pieces", store.ErrNotFound)
	refused(s.PutPiece(ctx, u, make([]byte, store.MaxPiece+1)))(t, "too large a piece", store.ErrInvalid)
	again := Activate(ctx, s, "v1")
	refused(s.AcceptJob(ctx, j, v))(t, "after a switch", store.ErrSwitched)
	check(s.DropUpload(ctx, u))
	refused(s.PutPiece(ctx, u, []byte("late")))(t, "a piece of a dropped upload", store.ErrNotFound)
	refused(s.AcceptJob(ctx, j, again))(t, "a dropped upload", store.ErrNotFound)
	refused(s.CancelJob(ctx, j.Key, j.Accepted))(t, "cancelling no job", store.ErrNotFound)
}

func racingSchedulersDecideEachLineOnce(ctx context.Context, t *testing.T, connect Connect) {
	const lines = 24
	s := connect()
	v := Activate(ctx, s, "v1")
	j := must(s.AcceptJob(ctx, Upload(ctx, s, "night", v, lines/2, lines/2), v)).Job
	var racing sync.WaitGroup
	for _, step := range []int{5, 7, 11} {
		racing.Go(func() {
			scheduler := connect()
			for i := 0; i < lines; i += 2 {
				must(scheduler.Finish(ctx, Lines(j, i*step%lines+1, (i+1)*step%lines+1)))
			}
		})
	}
	racing.Go(func() { must(s.CancelJob(ctx, j.Key, j.Accepted)) })
	racing.Wait()
	outcomes := 0
	for number := range must(s.Head(ctx)) {
		outcomes += len(must(s.Segment(ctx, number+1)).Outcomes)
	}
	if got := must(s.Job(ctx, j.Key)); got.Done != lines || outcomes != lines || got.Undecided(store.Span{First: 1, Count: lines}) != 0 {
		t.Errorf("the log has %d outcomes, and the job is %+v", outcomes, got)
	}
}

func aFollowerHearsOfJobs(ctx context.Context, t *testing.T, connect Connect) {
	s := connect()
	v := Activate(ctx, s, "v1")
	early := must(s.AcceptJob(ctx, Upload(ctx, s, "early", v, 2), v))
	news := make(chan store.JobNews, 100)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go connect().Follow(ctx, func(c store.Change) {
		if c.Jobs != nil {
			news <- *c.Jobs
		}
	})
	next := func(what string, wanted func(store.JobNews) bool) store.JobNews {
		for {
			select {
			case n := <-news:
				if wanted(n) {
					return n
				}
			case <-ctx.Done():
				t.Fatal("the follower never heard of", what)
			}
		}
	}
	anyChange := func(n store.JobNews) bool { return len(n.Changed) > 0 }
	if n := next("the listing", anyChange); len(n.Changed) != 1 || n.Changed[0].Key != early.Key || len(n.Ended) > 0 {
		t.Errorf("the listing: %+v", n)
	}
	late := must(s.AcceptJob(ctx, Upload(ctx, s, "late", v, 1), v))
	if n := next("a new job", anyChange); len(n.Changed) != 1 || n.Changed[0].Key != late.Key || len(n.Ended) > 0 {
		t.Errorf("a new job: %+v", n)
	}
	must(s.CancelJob(ctx, late.Key, late.Accepted))
	if n := next("a cancellation", anyChange); !n.Changed[0].Cancelled {
		t.Errorf("a cancellation: %+v", n)
	}
	must(s.Finish(ctx, Lines(early.Job, 2)))
	if n := next("a line", anyChange); n.Changed[0].Done != 1 {
		t.Errorf("a line: %+v", n)
	}
	must(s.Finish(ctx, Lines(early.Job, 1)))
	next("a job's end", func(n store.JobNews) bool { return slices.Equal(n.Ended, []uint64{early.Number}) })
}

func openJobsAreBoundedAndListed(ctx context.Context, t *testing.T, connect Connect) {
	s := connect()
	v := Activate(ctx, s, "v1")
	var group errgroup.Group
	group.SetLimit(16)
	for i := range store.MaxOpenJobs - 1 {
		group.Go(func() error { _, err := s.AcceptJob(ctx, Upload(ctx, s, fmt.Sprint("job-", i), v, 1), v); return err })
	}
	check(group.Wait())
	extra := Upload(ctx, s, "extra", v, 1) // only now, since an upload that is idle for long is dropped
	must(s.AcceptJob(ctx, Upload(ctx, s, "last", v, 1), v))
	refused(s.BeginUpload(ctx, "insurer-01"))(t, "another upload", store.ErrTooMuch)
	refused(s.AcceptJob(ctx, extra, v))(t, "another job", store.ErrTooMuch)
	must(s.BeginUpload(ctx, "insurer-02"))

	first := must(s.ListJobs(ctx, "insurer-01", 0, 1000))
	must(s.Finish(ctx, Lines(first[0].Job, 1)))
	refused(connect().AcceptJob(ctx, extra, v))(t, "a late copy of the job that was refused", store.ErrTooMuch)
	must(s.AcceptJob(ctx, Upload(ctx, s, "extra", v, 1), v))
	rest := must(s.ListJobs(ctx, "insurer-01", first[len(first)-1].Number, 1000))
	if len(first) != 1000 || len(rest) != store.MaxOpenJobs+1-1000 || rest[len(rest)-1].Key != extra.Key {
		t.Errorf("the pages have %d and %d jobs", len(first), len(rest))
	}
	if others := must(s.ListJobs(ctx, "insurer-0", 0, 1000)); len(others) > 0 {
		t.Errorf("another tenant has %d jobs", len(others))
	}
}
