package storetest

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func onlyTheActiveVersionIsAccepted(ctx context.Context, t *testing.T, connect Connect) {
	c := connect()
	if _, err := c.Accept(ctx, Request(0, store.Version{}), store.Version{}); !errors.Is(err, store.ErrSwitched) {
		t.Fatalf("with no version active: %v", err)
	}
	v1 := Activate(ctx, c, "v1")
	must(c.Accept(ctx, Request(1, v1), v1))
	v2 := Activate(ctx, c, "v2")
	if _, err := c.Accept(ctx, Request(2, v1), v1); !errors.Is(err, store.ErrSwitched) {
		t.Fatalf("the old version after a switch: %v", err)
	}
	if s := must(c.Accept(ctx, Request(1, v1), v1)); s.State != store.Open {
		t.Fatalf("a duplicate after a switch: %+v", s)
	}
	check(Switch(ctx, c, v1.Model))
	if _, err := c.Accept(ctx, Request(2, v1), v1); !errors.Is(err, store.ErrSwitched) {
		t.Fatalf("a call from before a switch, arriving after the rollback: %v", err)
	}
	if err := c.Activate(ctx, store.Switch{Name: "other", Model: v1.Model}); !errors.Is(err, store.ErrNotFound) {
		t.Fatalf("activating what was not published: %v", err)
	}
	if got := must(c.Catalog(ctx)).Published["fraud"]; !reflect.DeepEqual(got, []store.Digest{v1.Model, v2.Model}) {
		t.Fatalf("published: %x", got)
	}
	check(c.Activate(ctx, store.Switch{Name: "fraud", Model: v2.Model, After: must(c.Catalog(ctx)).Active["fraud"].Since, Target: time.Minute, Nonce: "slow"}))
	slow := must(connect().Catalog(ctx)).Active["fraud"]
	if slow.Target != time.Minute || !must(c.Accept(ctx, Request(2, slow), slow)).Fresh {
		t.Fatalf("a version with a target of its own: %+v", slow)
	}
}

func aLateSwitchUndoesNothing(ctx context.Context, t *testing.T, connect Connect) {
	c := connect()
	v1 := Activate(ctx, c, "v1")
	heldUp := store.Switch{Name: "fraud", Model: v1.Model, After: v1.Since}
	check(c.Activate(ctx, heldUp))
	v2 := Activate(ctx, c, "v2")
	check(connect().Activate(ctx, heldUp))
	if must(c.Catalog(ctx)).Active["fraud"] != v2 {
		t.Fatal("the old version is active again")
	}
}

// No attempt at the abandoned switch has arrived when the operator makes it again, and then goes back.
func anAbandonedSwitchUndoesNothing(ctx context.Context, t *testing.T, connect Connect) {
	c := connect()
	v2, v1 := Activate(ctx, c, "v2"), Activate(ctx, c, "v1")
	check(Switch(ctx, c, v2.Model))
	check(Switch(ctx, c, v1.Model))
	for _, after := range []int64{v1.Since, 0} {
		err := connect().Activate(ctx, store.Switch{Name: "fraud", Model: v2.Model, After: after, Nonce: "abandoned"})
		if !errors.Is(err, store.ErrSwitched) || must(c.Catalog(ctx)).Active["fraud"].Model != v1.Model {
			t.Fatalf("the switch after %d was made: %v", after, err)
		}
	}
}

// An attempt may be held up until after another has been refused, and the version has been published.
func aRefusedSwitchStaysRefused(ctx context.Context, t *testing.T, connect Connect) {
	c, later := connect(), store.Digest{2}
	heldUp := store.Switch{Name: "fraud", Model: later}
	if err := c.Activate(ctx, heldUp); !errors.Is(err, store.ErrNotFound) {
		t.Fatalf("activating what was not published: %v", err)
	}
	check(c.Publish(ctx, "fraud", later))
	v1 := Activate(ctx, c, "v1")
	if err := connect().Activate(ctx, heldUp); !errors.Is(err, store.ErrNotFound) || must(c.Catalog(ctx)).Active["fraud"] != v1 {
		t.Fatalf("the refused switch was made, or its answer has changed: %v", err)
	}
	check(Switch(ctx, c, later))
}

func filesAndCachedValues(ctx context.Context, t *testing.T, connect Connect) {
	c := connect()
	for name, kind := range map[string]struct {
		put   func(context.Context, store.Digest, string, []byte) error
		get   func(context.Context, store.Digest, string) ([]byte, error)
		large int
	}{"file": {c.PutFile, c.File, 16<<20 + 1}, "cached value": {c.PutCached, c.Cached, store.MaxCached}} {
		large, small := make([]byte, kind.large), []byte{7}
		rand.Read(large)
		// A write that takes half a second is sent again, and a copy may land after the next write. Only that earns
		// another try, under a new key, so that one write must always be enough.
		for key, tries := "name", 1; ; key, tries = key+"x", tries+1 {
			began := time.Now()
			check(kind.put(ctx, store.Digest{}, key, large))
			resent := time.Since(began) >= 500*time.Millisecond
			if !bytes.Equal(must(kind.get(ctx, store.Digest{}, key)), large) {
				t.Fatalf("a large %s came back changed", name)
			}
			check(kind.put(ctx, store.Digest{}, key, small))
			got := must(kind.get(ctx, store.Digest{}, key))
			if bytes.Equal(got, small) {
				break
			}
			if !resent || !bytes.Equal(got, large) || tries == 10 {
				t.Fatalf("a %s was not replaced", name)
			}
		}
		if _, err := kind.get(ctx, store.Digest{1}, "name"); !errors.Is(err, store.ErrNotFound) {
			t.Errorf("a %s that was never put: %v", name, err)
		}
	}
}

func tokensOnlyGrow(ctx context.Context, t *testing.T, connect Connect) {
	c := connect()
	want := store.Tokens{Issued: map[string]string{"a": "acme"}, Revoked: map[string]bool{"a": true}}
	must(c.Tokens(ctx, store.Tokens{Revoked: want.Revoked}))
	must(c.Tokens(ctx, store.Tokens{Issued: want.Issued}))
	late := must(c.Tokens(ctx, store.Tokens{Issued: map[string]string{"a": "a rival"}}))
	if read := must(connect().Tokens(ctx, store.Tokens{})); !reflect.DeepEqual(*late, want) || !reflect.DeepEqual(*read, want) {
		t.Errorf("the tokens are %v, and then %v", *late, *read)
	}
	latest := store.Limits{Serial: 10, Rate: 5, Models: []string{"fraud"}}
	for _, limits := range []store.Limits{{Serial: 2, Rate: 1}, latest, {Serial: 9}, {Serial: 10}} {
		must(c.Tokens(ctx, store.Tokens{Limits: map[string]store.Limits{"acme": limits}}))
	}
	if read := must(connect().Tokens(ctx, store.Tokens{})); !reflect.DeepEqual(read.Limits["acme"], latest) {
		t.Errorf("the limits are %v", read.Limits)
	}
	for _, step := range [][2]uint64{{2, 10}, {10, 11}} { // the serial number that a change was made from, and the one that results
		change := store.Tokens{Limits: map[string]store.Limits{"acme": {Serial: 11}}, After: map[string]uint64{"acme": step[0]}}
		if got := must(c.Tokens(ctx, change)).Limits["acme"].Serial; got != step[1] {
			t.Errorf("a change of the limits numbered %d has left those numbered %d", step[0], got)
		}
	}
}

func aLeaseHasEveryRevocation(ctx context.Context, t *testing.T, connect Connect) {
	gateway, operator := connect(), connect()
	var seen store.Mark
	for _, token := range []string{"a", "b"} {
		check(operator.Revoke(ctx, map[string]bool{token: true}))
		lease := must(gateway.Confirm(ctx, seen))
		if seen = lease.Mark; !lease.Tokens.Revoked[token] || seen.Incarnation != must(gateway.Incarnation(ctx)) {
			t.Errorf("after %s was revoked, the lease is %+v", token, lease)
		}
	}
}

func election(ctx context.Context, t *testing.T, connect Connect) {
	c := connect()
	alive, die := context.WithCancel(ctx)
	served := func(d time.Duration) func() store.Standing {
		return func() store.Standing { return store.Standing{Served: d} }
	}
	held, first, err := store.Campaign(alive, c, "gateway-1", served(time.Hour), store.Watch{})
	check(err)
	if must(c.Elect(ctx, store.ElectRequest{})).Term != first.Term {
		t.Fatal("the winner is not the scheduler")
	}
	if must(c.Elect(ctx, store.ElectRequest{Holder: "gateway-2", Token: "rival"})).Term != first.Term {
		t.Fatal("a rival won with a heartbeat that is out of date")
	}
	for must(c.Elect(ctx, store.ElectRequest{})).Served != time.Hour {
		time.Sleep(50 * time.Millisecond)
	}
	die()
	<-held.Done()
	held, second, err := store.Campaign(ctx, connect(), "gateway-2", served(time.Minute), store.Watch{})
	check(err)
	if second.Term.Holder != "gateway-2" || second.Term.Number <= first.Term.Number || second.Served != time.Hour {
		t.Fatalf("after %v came %v", first, second)
	}
	_, _, err = store.Campaign(ctx, connect(), "gateway-2", served(time.Minute), store.Watch{}) // as after a restart, with the old process still running
	check(err)
	<-held.Done()
	if ctx.Err() != nil {
		t.Fatal("the deposed scheduler never noticed")
	}
	if got := must(c.Elect(ctx, store.ElectRequest{})).Served; got != time.Hour {
		t.Fatal("the served time has become", got)
	}
}

func aCanaryBindsOnlyItsTenants(ctx context.Context, t *testing.T, connect Connect) {
	const tenant, other = "insurer-01", "insurer-02"
	c := connect()
	active := func(tenant string) store.Version { return must(connect().Catalog(ctx)).Active.For("fraud", tenant) }
	only := func(stage string, good, bad store.Version) {
		t.Helper()
		refused(c.Accept(ctx, Request(stage, bad), bad))(t, stage, store.ErrSwitched)
		refused(c.AcceptJob(ctx, Upload(ctx, c, stage, bad, 1), bad))(t, stage+", a job", store.ErrSwitched)
		must(c.Accept(ctx, Request(stage, good), good))
		must(c.AcceptJob(ctx, Upload(ctx, c, stage, good, 1), good))
	}
	v2, v1 := Activate(ctx, c, "v2"), Activate(ctx, c, "v1")
	check(Switch(ctx, c, v2.Model, other))
	only("another's canary", v1, active(other))
	check(Switch(ctx, c, v2.Model, tenant))
	canary := active(tenant)
	if only("its own canary", canary, v1); canary.Model != v2.Model || active(other).Model != v2.Model {
		t.Errorf("after two canaries: %x", must(c.Catalog(ctx)).Active)
	}
	overtaken := store.Switch{Name: "fraud", Model: v1.Model, After: v1.Since, Nonce: "overtaken"}
	refused(0, c.Activate(ctx, overtaken))(t, "a switch that a canary has overtaken", store.ErrSwitched)
	check(Switch(ctx, c, v1.Model))
	if only("after its end", active(tenant), canary); active(tenant).Model != v1.Model || active(other) != active(tenant) {
		t.Errorf("after a plain switch: %x", must(c.Catalog(ctx)).Active)
	}
}
