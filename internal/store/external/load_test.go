//go:build linux

package external_test

import (
	"testing"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/storetest"
)

// An operator may run a restore again after it has succeeded, while the gateways are running.
func TestASecondRestoreUndoesNoSwitch(t *testing.T) {
	t.Parallel()
	s, ctx := open(t, found(t, shared.Primary)), t.Context()
	old, later := store.Digest{1}, store.Digest{2}
	var backup store.Contents
	backup.Catalog.Published = map[string][]store.Digest{"fraud": {old, later}}
	backup.Catalog.Active = map[string]store.Version{"fraud": {Model: old, Since: 1}}
	restore := func() error { return s.Load(ctx, &backup, func(int, int) {}) }
	check(restore())
	check(restore())

	check(storetest.Switch(ctx, s, later))
	if err := restore(); err == nil || must(s.Catalog(ctx)).Active["fraud"].Model != later {
		t.Errorf("the restore brought the old version back: %v", err)
	}
}

// The cluster has served since the move, and its database has then been lost. The bucket still shows that.
func TestARestoreHidesNoLossOfTheDatabases(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	restore := func() error {
		s := open(t, config)
		check(s.Found(ctx))
		return s.Load(ctx, &store.Contents{}, func(int, int) {})
	}
	check(restore())
	s := open(t, config)
	v := storetest.Activate(ctx, s, "v1")
	must(s.Accept(ctx, storetest.Request(1, v), v))
	execute(t, config, `DROP SCHEMA sliceproof CASCADE`)
	if err := restore(); err == nil {
		t.Fatal("the restore gave up an accepted request")
	}
	check(goOn(t, config))
	check(restore())
}

// The database comes back as it was in the midst of the move, and the cluster has served since.
func TestGoOnMendsADatabaseFromTheMidstOfARestore(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	var goBack func()
	check(open(t, config).Load(ctx, &store.Contents{}, func(int, int) {
		if goBack = snapshot(t, config); goOn(t, config) == nil {
			t.Error("go-on cut the restore short")
		}
	}))
	s := open(t, config)
	decide(t, s, storetest.Activate(ctx, s, "v1"), 1)
	goBack()
	if err := goOn(t, config); err != nil {
		t.Fatal(err)
	}
	if head := must(open(t, config).Head(ctx)); head != 1 {
		t.Errorf("the log has %d segments", head)
	}
}

// A restore deletes the open requests before it loads them, so an earlier one must not open the database in between.
func TestARestoreThatAnotherHasOvertakenOpensNothing(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	begun, overtaken, first := make(chan struct{}), make(chan struct{}), make(chan error)
	go func() {
		first <- open(t, config).Load(ctx, &store.Contents{}, func(int, int) { close(begun); <-overtaken })
	}()
	<-begun
	check(open(t, config).Load(ctx, &store.Contents{}, func(int, int) {
		if close(overtaken); <-first == nil {
			t.Fatal("the database serves in the midst of a restore")
		}
	}))
}

// A move by release 0.1.0 has left it for another.
func TestADatabaseThatWasGivenUpStaysSo(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	s := open(t, config)
	load := func() error { return s.Load(ctx, &store.Contents{}, func(int, int) {}) }
	check(load())
	execute(t, config, `UPDATE sliceproof.state SET record = record || '{"Old": "it was given up, and the cluster has moved to other storage: `+
		`start the gateways from the folders that that move wrote"}'`)
	if load() == nil || goOn(t, config) == nil || s.Health(ctx).Ready {
		t.Error("it serves again")
	}
}

// Stores that went on from old disks have a backup whose count is higher, and which lacks what the first one brought.
func TestASecondRestoreUndoesNothingThatTheFirstBrought(t *testing.T) {
	t.Parallel()
	request := storetest.Request(1, store.Version{Model: store.Digest{1}, Since: 1})
	for name, first := range map[string]store.Contents{"a switch": {Switches: []string{"one"}}, "a request": {Open: []store.Request{request}}} {
		s := open(t, found(t, shared.Primary))
		load := func(c store.Contents, promises uint64) error {
			c.Point = store.Point{History: 1, Promises: promises}
			return s.Load(t.Context(), &c, func(int, int) {})
		}
		check(load(first, 1))
		if load(store.Contents{}, 2) == nil {
			t.Errorf("%s was undone", name)
		}
		check(load(first, 2))
	}
}
