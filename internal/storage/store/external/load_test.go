//go:build linux

package external_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/internal/storage/store/history"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

// load restores contents that name no blob.
func load(ctx context.Context, s *external.Store, c *store.Contents, progress func(done, total int)) error {
	return external.Loader{Store: s, Progress: progress}.Load(ctx, c, nil, false)
}

func backUp(t *testing.T, s *external.Store, dir string) (*history.Manifest, error) {
	return history.Take(t.Context(), dir, storetest.Bare{Storage: external.NewReader(s)})
}

func TestABackupFollowsTheDatabaseAndRestoresIt(t *testing.T) {
	t.Parallel()
	config, ctx, dir := found(t, shared.Primary), t.Context(), t.TempDir()
	s := open(t, config)
	v := storetest.Activate(ctx, s, "v1")
	large := bytes.Repeat([]byte("three"), store.MaxBlob/4)
	check(s.PutFile(ctx, v.Model, "a large/file", large))
	check(s.PutCached(ctx, v.Model, "value", []byte("a value")))
	var m *history.Manifest
	for i := 1; i <= 3; i++ { // each update must be seen to have all that the one before had
		decide(t, s, v, i)
		must(s.Accept(ctx, storetest.Request(10+i, v), v))
		must(s.Tokens(ctx, store.Tokens{Issued: map[string]string{fmt.Sprint(i): "acme"}, Limits: map[string]store.Limits{"acme": {Serial: uint64(i)}}}))
		v = storetest.Activate(ctx, s, fmt.Sprint("v", i+1))
		m = must(backUp(t, s, dir))
	}
	if f := must(history.Fsck(ctx, dir, time.Time{})); len(f.Problems) > 0 || f.Results != 3 {
		t.Fatalf("fsck says %+v", f)
	}
	restore := func(to *cluster.Config) *external.Store {
		check(m.Restore(ctx, to.Cluster, external.Loader{Store: open(t, to)}, false))
		s := open(t, to)
		first := storetest.Request(11, store.Version{}).Header.Key
		if stateOf(t, s, 3) != store.Decided || must(s.Read(ctx, first)).State != store.Open || must(s.Catalog(ctx)).Active["fraud"].Model != v.Model {
			t.Fatal("an outcome, a request or the active version is lost")
		}
		model := must(s.Read(ctx, first)).Header.Model
		if !bytes.Equal(must(s.File(ctx, model, "a large/file")), large) || string(must(s.Cached(ctx, model, "value"))) != "a value" {
			t.Fatal("a file or a cached value has changed")
		}
		return s
	}
	if tokens := must(restore(found(t, shared.Primary)).Tokens(ctx, store.Tokens{})); len(tokens.Issued) > 0 || tokens.Limits["acme"].Serial != 3 {
		t.Errorf("a new cluster has the tokens %+v", tokens)
	}
	restore(config) // which has nothing more
	m = must(backUp(t, open(t, config), dir))
	execute(t, config, `DROP SCHEMA sliceproof CASCADE`)
	s = restore(config)
	if tokens := must(s.Tokens(ctx, store.Tokens{})); len(tokens.Issued) != 3 {
		t.Errorf("its own cluster has the tokens %+v", tokens)
	}
	must(backUp(t, s, dir))
}

func TestARestoreGivesUpNothingThatTheDatabaseOrTheBucketHas(t *testing.T) {
	t.Parallel()
	config, ctx, dir := found(t, shared.Primary), t.Context(), t.TempDir()
	s := open(t, config)
	v := storetest.Activate(ctx, s, "v1")
	decide(t, s, v, 1)
	must(s.Accept(ctx, storetest.Request(2, v), v))
	m := must(backUp(t, s, dir))
	decide(t, s, v, 2)
	decide(t, s, v, 3)
	restore := func(acceptLoss bool) error {
		return m.Restore(ctx, config.Cluster, external.Loader{Store: open(t, config)}, acceptLoss)
	}
	if err := restore(true); !errors.Is(err, store.ErrNewer) || stateOf(t, s, 3) != store.Decided {
		t.Fatalf("over a later database: %v", err)
	}
	execute(t, config, `DROP SCHEMA sliceproof CASCADE`)
	if restore(false) == nil {
		t.Fatal("the bucket's later changes were given up unasked")
	}
	check(restore(true))
	s = open(t, config)
	if stateOf(t, s, 2) != store.Decided || stateOf(t, s, 3) != store.Decided || must(s.Catalog(ctx)).Active["fraud"].Model != v.Model {
		t.Error("a later result, or the active version, is lost")
	}
}

func TestARestoreLeavesAPresumedErasureToABucketWithLaterResults(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	s := open(t, config)
	v := storetest.Activate(ctx, s, "v1")
	must(s.Keyring(ctx, store.Keyring{ID: 1, Serial: 1, Wrapped: []byte("keys")}))
	m := must(backUp(t, s, t.TempDir()))
	decide(t, s, v, 1)
	execute(t, config, `DROP SCHEMA sliceproof CASCADE`)
	for to, want := range map[*cluster.Config]string{config: "[final]", found(t, shared.Primary): "[acme final]"} {
		loader := external.Loader{Store: open(t, to), Presumed: []string{"acme"}}
		check(m.Restore(ctx, to.Cluster, loader, true, store.Tokens{Revoked: store.Erasing("acme", "final")}))
		if erased := must(open(t, to).Tokens(ctx, store.Tokens{})).Erased(); fmt.Sprint(slices.Sorted(slices.Values(erased))) != want {
			t.Errorf("a scheduler would erase %v, and not %s", erased, want)
		}
	}
}

// A slowDisk takes longer over its first read of the second segment than a gateway may pause in a transaction.
type slowDisk struct {
	store.Blobs
	once sync.Once
}

func (d *slowDisk) Get(ctx context.Context, blob store.Blob) ([]byte, error) {
	if blob.Number == 2 {
		d.once.Do(func() { time.Sleep(6 * time.Second) })
	}
	return d.Blobs.Get(ctx, blob)
}

func TestARestoreMayTakeLongToFindTheOutcomesOfAnOldDatabasesRequests(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	s := open(t, config)
	v := storetest.Activate(ctx, s, "v1")
	must(s.Accept(ctx, storetest.Request(4, v), v))
	goBack := snapshot(t, config)
	decide(t, s, v, 1, 2, 3, 4)
	m := must(backUp(t, s, t.TempDir()))
	goBack()
	if err := (external.Loader{Store: open(t, config)}).Load(ctx, must(m.Contents(true)), &slowDisk{Blobs: m}, true); err != nil {
		t.Error(err)
	}
}

func TestABackupIsNotReplacedByThatOfAnOlderDatabase(t *testing.T) {
	t.Parallel()
	config, ctx, dir := found(t, shared.Primary), t.Context(), t.TempDir()
	s := open(t, config)
	v := storetest.Activate(ctx, s, "v1")
	goBack := snapshot(t, config)
	must(s.Accept(ctx, storetest.Request(1, v), v))
	must(backUp(t, s, dir))
	goBack()
	lose(t, config, copies)
	check(goOn(t, config))
	s = open(t, config)
	for i := 2; i < 5; i++ { // so that it has counted more changes
		must(s.Accept(ctx, storetest.Request(i, v), v))
	}
	if _, err := backUp(t, s, dir); err == nil || !strings.Contains(err.Error(), "keep it") {
		t.Errorf("the update says %v", err)
	}
}

// An operator may run a restore again after it has succeeded, while the gateways are running.
func TestASecondRestoreUndoesNoSwitch(t *testing.T) {
	t.Parallel()
	s, ctx := open(t, found(t, shared.Primary)), t.Context()
	old, later := store.Digest{1}, store.Digest{2}
	backup := store.Contents{Format: store.CurrentFormat}
	backup.Catalog.Published = map[string][]store.Digest{"fraud": {old, later}}
	backup.Catalog.Active = map[string]store.Version{"fraud": {Model: old, Since: 1}}
	restore := func() error { return load(ctx, s, &backup, nil) }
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
		return load(ctx, s, &store.Contents{Format: store.CurrentFormat}, nil)
	}
	check(restore())
	s := open(t, config)
	v := storetest.Activate(ctx, s, "v1")
	must(s.Accept(ctx, storetest.Request(1, v), v))
	execute(t, config, `DROP SCHEMA sliceproof CASCADE`)
	if err := restore(); err == nil {
		t.Fatal("the restore gave up an accepted request")
	}
	lose(t, config, copies) // so the go-on gives the request up
	check(goOn(t, config))
	check(restore())
}

// The database comes back as it was in the midst of the move, and the cluster has served since.
func TestGoOnMendsADatabaseFromTheMidstOfARestore(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	var goBack func()
	check(load(ctx, open(t, config), &store.Contents{Format: store.CurrentFormat}, func(int, int) {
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
		first <- load(ctx, open(t, config), &store.Contents{Format: store.CurrentFormat}, func(int, int) { close(begun); <-overtaken })
	}()
	<-begun
	check(load(ctx, open(t, config), &store.Contents{Format: store.CurrentFormat}, func(int, int) {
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
	restore := func() error { return load(ctx, s, &store.Contents{Format: store.CurrentFormat}, nil) }
	check(restore())
	execute(t, config, `UPDATE sliceproof.state SET record = record || '{"Old": "it was given up, and the cluster has moved to other storage: `+
		`start the gateways from the folders that that move wrote"}'`)
	if restore() == nil || goOn(t, config) == nil || s.Health(ctx).Ready {
		t.Error("it serves again")
	}
}

// Stores that went on from old disks have a backup whose count is higher, and which lacks what the first one brought.
func TestASecondRestoreUndoesNothingThatTheFirstBrought(t *testing.T) {
	t.Parallel()
	request := storetest.Request(1, store.Version{Model: store.Digest{1}, Since: 1})
	for name, first := range map[string]store.Contents{"a switch": {Changes: []string{"one"}}, "a request": {Open: []store.Request{request}}} {
		s := open(t, found(t, shared.Primary))
		restore := func(c store.Contents, promises uint64) error {
			c.Promises = promises
			return load(t.Context(), s, &c, nil)
		}
		check(restore(first, 1))
		if restore(store.Contents{}, 2) == nil {
			t.Errorf("%s was undone", name)
		}
		check(restore(first, 2))
	}
}

// The other cluster has run for longer than the backup's, with nothing to do.
func TestARestoredRequestDoesNotExpireByAnotherClustersServedTime(t *testing.T) {
	t.Parallel()
	s, other, ctx := open(t, found(t, shared.Primary)), found(t, shared.Primary), t.Context()
	v := storetest.Activate(ctx, s, "v1")
	r := storetest.Request(1, v)
	r.Expires = time.Hour
	must(s.Accept(ctx, r, v))
	for range 2 { // which wins the election, and then saves the count
		must(open(t, other).Elect(ctx, store.ElectRequest{Holder: "scheduler-1", Token: "token", Standing: store.Standing{Served: 2 * time.Hour}}))
	}
	check(must(backUp(t, s, t.TempDir())).Restore(ctx, other.Cluster, external.Loader{Store: open(t, other)}, false))
	if served := must(open(t, other).Elect(ctx, store.ElectRequest{})).Served; served != 0 {
		t.Errorf("the request has already lost %v of its hour", served)
	}
}

func TestARestoreIsFollowedByNoEarlierBackup(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	backupAt := func(index uint64) *store.Contents {
		return &store.Contents{Cluster: "old", Format: store.CurrentFormat, Index: index}
	}
	interrupted, interrupt := context.WithCancel(t.Context())
	if load(interrupted, open(t, config), backupAt(2), func(int, int) { interrupt() }) == nil {
		t.Fatal("the restore was not interrupted")
	}
	refuses := func(earlier uint64) {
		t.Helper()
		for _, before := range []string{`SELECT 1`, `DROP SCHEMA sliceproof CASCADE`} {
			execute(t, config, before)
			if err := load(t.Context(), open(t, config), backupAt(earlier), nil); err == nil || !strings.Contains(err.Error(), "an earlier restore has") {
				t.Errorf("after %s, an earlier backup gets %v", before, err)
			}
		}
	}
	refuses(1)
	check(load(t.Context(), open(t, config), backupAt(3), nil))
	refuses(2)
}
