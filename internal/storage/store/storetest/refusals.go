package storetest

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// picture has all that a write could change, of the requests with some keys and of everything else.
func picture(ctx context.Context, s store.Store, keys []store.Key) string {
	text := fmt.Sprintf("catalog %+v\ntokens %+v\nkeyring %+v\nhead %d\n",
		*must(s.Catalog(ctx)), *must(s.Tokens(ctx, store.Tokens{})), must(s.Keyring(ctx, store.LatestKeyring)), must(s.Head(ctx)))
	text += fmt.Sprintf("leader %+v\n", must(s.Elect(ctx, store.ElectRequest{})))
	for _, j := range must(s.ListJobs(ctx, "insurer-01", 0, 100)) {
		text += fmt.Sprintf("job %s of upload %d, cancelled: %v, done: %d\n", j.Key.ID, j.Upload, j.Cancelled, j.Done)
	}
	for _, key := range keys {
		text += fmt.Sprintf("request %s in state %d\n", key.ID, must(s.Read(ctx, key)).State)
	}
	return text
}

// Each kind of write is refused once. Later steps then take away the reason for each refusal, and a copy of every refused write arrives
// after every step. The refusal of a job for want of room is in openJobsAreBoundedAndListed.
func aRefusalIsFinal(ctx context.Context, t *testing.T, connect Connect) {
	s, late := connect(), connect()
	busy := Activate(ctx, s, "busy")
	open := Request("open", busy)
	must(s.Accept(ctx, open, busy))
	v, unpublished := Activate(ctx, s, "active"), store.Digest{7}
	first := Upload(ctx, s, "taken", v, 1)
	must(s.AcceptJob(ctx, first, v))
	taken := Request("taken", v)
	must(s.Accept(ctx, taken, v))
	limit := func(after uint64, rate int) store.Tokens {
		return store.Tokens{Limits: map[string]store.Limits{"insurer-01": {Serial: after + 1, Rate: rate}}, After: map[string]uint64{"insurer-01": after}}
	}
	must(s.Tokens(ctx, limit(0, 1)))
	must(s.Keyring(ctx, store.Keyring{ID: 5, Serial: 1, Wrapped: []byte("first")}))
	leader := must(s.Elect(ctx, store.ElectRequest{Holder: "a", Token: "a"}))

	catalog := must(s.Catalog(ctx))
	retire := func(model store.Digest) func() error {
		next := store.Life{Serial: 1, Floor: 1, Retired: []string{"fraud"}}
		return func() error {
			return late.ChangeLife(ctx, store.LifeChange{Model: model, Next: next, Name: "fraud", Nonce: "n"})
		}
	}
	activate := func(model store.Digest, after int64) func() error {
		return func() error {
			return late.Activate(ctx, store.Switch{Name: "fraud", Model: model, After: after, Nonce: "n"})
		}
	}
	errorOf := func(_ any, err error) error { return err }
	cancel := func(name string, accepted time.Time) func() error {
		return func() error { return errorOf(late.CancelJob(ctx, store.Key{Tenant: "insurer-01", ID: name}, accepted)) }
	}
	stale, guarded, set := Request("stale", busy), Request("guarded", v), []store.Request{Request("beside", v), taken}
	guarded.Unless = taken.Header.Key
	second, staleJob := Upload(ctx, s, "taken", v, 2), Upload(ctx, s, "stale", busy, 1)
	second.Period.Time = 100 // so that it outlasts the first job
	copies := []struct {
		name string
		send func() error
		want error // nil if the answer tells the refusal in another way
	}{
		{"the cancellation of no job", cancel("night", time.Now()), store.ErrNotFound},
		{"the cancellation of another job of the name", cancel("taken", first.Accepted.Add(-1)), store.ErrNotFound},
		{"the retirement of a version with open work", retire(busy.Model), store.ErrInUse},
		{"the retirement of an active version", retire(v.Model), store.ErrInUse},
		{"the retirement of an unpublished version", retire(unpublished), store.ErrNotFound},
		{"a switch to an unpublished version", activate(unpublished, catalog.Active.Last("fraud")), store.ErrNotFound},
		{"an overtaken switch", activate(busy.Model, busy.Since), store.ErrSwitched},
		{"a request for a replaced version", func() error { return errorOf(late.Accept(ctx, stale, busy)) }, store.ErrSwitched},
		{"a request whose rival is known", func() error { return errorOf(late.Accept(ctx, guarded, v)) }, store.ErrSwitched},
		{"a set with a known request", func() error { return errorOf(late.AcceptAll(ctx, set, v)) }, nil},
		{"a job for a replaced version", func() error { return errorOf(late.AcceptJob(ctx, staleJob, busy)) }, store.ErrSwitched},
		{"a job whose name is taken", func() error { return errorOf(late.AcceptJob(ctx, second, v)) }, nil},
		{"overtaken limits", func() error { return errorOf(late.Tokens(ctx, limit(0, 2))) }, nil},
		{"an overtaken keyring", func() error { return errorOf(late.Keyring(ctx, store.Keyring{ID: 5, Serial: 1})) }, nil},
		{"a lost election", func() error { return errorOf(late.Elect(ctx, store.ElectRequest{Holder: "b", Token: "b"})) }, nil},
	}
	keys := []store.Key{stale.Header.Key, guarded.Header.Key, set[0].Header.Key, taken.Header.Key}
	accept := func(name string) {
		now := must(s.Catalog(ctx)).Active["fraud"]
		j := Upload(ctx, s, name, now, 1)
		j.Period.Time = 100
		must(s.AcceptJob(ctx, j, now))
		must(s.Finish(ctx, store.Finish{Notices: [][]byte{{1}}}))
	}
	end := func() {
		for _, j := range slices.DeleteFunc(must(s.ListJobs(ctx, "insurer-01", 0, 100)), func(j store.JobStatus) bool { return !j.Open() }) {
			must(s.Finish(ctx, Lines(j.Job, 1)))
		}
	}
	for i, step := range []struct {
		name string
		take func()
	}{
		{"nothing else", func() {}},
		{"a job of the free name", func() { accept("night") }},
		{"the end of all work", func() { must(s.Finish(ctx, Results("proof", open, taken))); end() }},
		{"a publication", func() { check(s.Publish(ctx, "fraud", unpublished)) }},
		{"an expiry", func() {
			must(s.Finish(ctx, store.Finish{Notices: [][]byte{{1}}, Expiry: store.Position{Time: 100, Segment: must(s.Head(ctx))}}))
		}},
		{"a job of the expired name", func() { accept("taken") }},
		{"a switch back", func() { end(); check(Switch(ctx, s, busy.Model)) }},
		{"new limits, keys and a resignation", func() {
			must(s.Tokens(ctx, limit(1, 3)))
			must(s.Keyring(ctx, store.Keyring{ID: 5, Serial: 2, Wrapped: []byte("second")}))
			must(s.Elect(ctx, store.ElectRequest{Token: leader.Token, Standing: store.Standing{Reach: store.Vacant}}))
		}},
	} {
		step.take()
		before := picture(ctx, s, keys)
		for _, c := range copies {
			if err := c.send(); i == 0 {
				refused(0, err)(t, c.name, c.want)
			}
			if after := picture(ctx, s, keys); after != before {
				t.Errorf("after %s, %s has changed\n%sto\n%s", step.name, c.name, before, after)
				before = after
			}
		}
	}
}

// Two sets that are each other's rivals are sent at once.
func onlyOneRivalIsAccepted(ctx context.Context, t *testing.T, connect Connect) {
	clients := []store.Store{connect(), connect()}
	v := Activate(ctx, clients[0], "v1")
	for n := range 20 {
		sets := [][]store.Request{{Request(n, v)}, Rows(n, 2, v)}
		sets[0][0].Unless, sets[1][0].Unless = sets[1][0].Header.Key, sets[0][0].Header.Key
		done := make(chan error)
		for i, set := range sets {
			go func() { _, err := acceptAllPatiently(ctx, clients[i*n%2], set, v); done <- err }()
		}
		a, b := <-done, <-done
		if one, two := recorded(ctx, clients[0], sets[0]), recorded(ctx, clients[0], sets[1]); (a == nil) == (b == nil) || 2*one+two != 2 {
			t.Fatalf("the answers are %v and %v, and %d and %d requests are recorded", a, b, one, two)
		}
	}
}
