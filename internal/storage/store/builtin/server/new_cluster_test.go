package server_test

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/storage/store/history"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

// checkLast is what a restore into a new cluster asks of the old one.
func (d *drill) checkLast(dir string) error {
	credentials := must(rpc.LoadCredentials(d.config("admin")))
	defer credentials.Close()
	return must(history.Open(dir)).CheckLast(d.ctx, admin.NewRunning(d.config("admin"), credentials))
}

// succeed lays out a cluster that is to take d's backup.
func (d *drill) succeed(stores int) *drill {
	next := layOutFrom(d.t, stores, must(deploy.Load(d.dir)))
	next.version = d.version
	return next
}

// Each host restores its own store, and their states must be the same.
func TestANewClusterGoesOnFromAnothersBackup(t *testing.T) {
	t.Parallel()
	old := layOut(t, 1).begin()
	old.decide("kept", "kept")
	open := request("open", old.version)
	must(old.client.Accept(old.ctx, open, old.version))
	check(old.client.PutFile(old.ctx, old.version.Model, "file", []byte("a file")))
	check(old.client.PutCached(old.ctx, old.version.Model, "value", []byte("a value")))
	limits := map[string]store.Limits{"acme": {Serial: 7, Rate: 3}}
	must(old.client.Tokens(old.ctx, store.Tokens{Issued: map[string]string{"hash": "acme"}, Revoked: map[string]bool{"other": true}, Limits: limits}))
	later := activate(old.ctx, old.client, "v2") // so that the open request's version is not the active one
	dir := old.newBackup()
	check(old.checkLast(dir))

	d := old.succeed(3)
	d.start(d.all()...)
	d.expectWaiting() // empty stores would take every old ID for a new one
	d.stop(d.all()...)
	for _, i := range []int{0, 0, 1, 2} {
		check(d.restore(dir, false, i))
	}
	d.start(d.all()...)
	d.awaitRedundant()
	d.expect("kept", "kept")
	must(d.client.Finish(d.ctx, results("late", open)))
	d.expect("open", "late")
	d.version = later
	d.decide("new", "new")
	if status := must(d.client.Accept(d.ctx, request("kept", later), later)); status.State != store.Decided || status.Segment != 1 {
		t.Errorf("an old ID is %+v", status)
	}
	if got, want := must(d.client.Catalog(d.ctx)), must(old.client.Catalog(d.ctx)); !reflect.DeepEqual(got, want) {
		t.Errorf("the catalog is %v, and was %v", got, want)
	}
	if tokens := must(d.client.Tokens(d.ctx, store.Tokens{})); len(tokens.Issued)+len(tokens.Revoked) > 0 || !reflect.DeepEqual(tokens.Limits, limits) {
		t.Errorf("the tokens are %+v", tokens)
	}
	model := old.version.Model
	if string(must(d.client.File(d.ctx, model, "file"))) != "a file" || string(must(d.client.Cached(d.ctx, model, "value"))) != "a value" {
		t.Error("a file or a cached value has changed")
	}
	if again := activate(d.ctx, d.client, "v3"); again.Since <= later.Since {
		t.Errorf("activation %d follows %d", again.Since, later.Since)
	}
	d.stop(d.all()...)
	d.refuses(d.restore(dir, true, d.all()...), "may have run")
}

func TestAStoreIsReplacedOnlyOnceEarlierSuccessorsHaveJoined(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	mayReplace := func(name string) error { return admin.CheckReplaceable(d.ctx, d.config("admin"), name) }
	d.wipe(0)
	check(mayReplace("store-1"))
	_, _, err := deploy.Replace(d.ctx, d.dir, "store-1", "", 0)
	check(errors.Join(err, mayReplace("store-1")))
	d.refuses(mayReplace("store-2"), "most of the stores")
	d.kill(1, 2)
	d.start(0)
	d.await("the successor answers", func(h store.Health) bool { return h.Stores[0].Phase == store.Waiting })
	d.refuses(mayReplace("store-2"), "most of the stores")
	d.start(1, 2)
	d.awaitRedundant()
	check(mayReplace("store-2"))
}

// confirmations are the kinds of change that the stores confirm.
var confirmations = map[string]func(d *drill, id string){
	"a result":  func(d *drill, id string) { d.decide(id, id) },
	"a request": func(d *drill, id string) { must(d.client.Accept(d.ctx, request(id, d.version), d.version)) },
	"a switch":  func(d *drill, id string) { check(storetest.Switch(d.ctx, d.client, d.version.Model)) },
	"a revocation": func(d *drill, id string) {
		must(d.client.Tokens(d.ctx, store.Tokens{Revoked: map[string]bool{id: true}}))
	},
}

// The stores run from an old disk, which lacks one change of the backup's. They have since confirmed none, one or two others.
func TestNeitherAMoveNorABackupGivesUpWhatOldStoresLack(t *testing.T) {
	t.Parallel()
	for name, change := range confirmations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, dir := layOut(t, 1).begin(), t.TempDir()
			d.decide("early", "early")
			putBack := d.backUp(0)
			change(d, "late")
			check(d.takeBackup(dir))
			for _, id := range []string{"", "other", "other another"} {
				putBack() // each time, since the backup stops the store
				d.start(0)
				d.expect("early", "early")
				for _, other := range strings.Fields(id) {
					change(d, other)
				}
				if err := d.checkLast(dir); err == nil || !strings.Contains(err.Error(), "lacks what the backup holds") {
					t.Fatalf("after %q the move says %v", id, err)
				}
				if err := d.takeBackup(dir); err == nil || !strings.Contains(err.Error(), "keep it") {
					t.Fatalf("after %q the backup says %v", id, err)
				}
			}
		})
	}
}

// Putting a file again is counted, and adds nothing. So these stores have all that the backup has, the same count, and a switch.
func TestAMoveLeavesOutNothingThatOldStoresHaveConfirmed(t *testing.T) {
	t.Parallel()
	d, dir := layOut(t, 1).begin(), t.TempDir()
	put := func() { check(d.client.PutFile(d.ctx, d.version.Model, "file", []byte("file"))) }
	put()
	putBack := d.backUp(0)
	put()
	check(d.takeBackup(dir))
	putBack()
	d.start(0)
	d.awaitRedundant()
	confirmations["a switch"](d, "other")
	d.refuses(d.checkLast(dir), "changed since the backup")
}

func TestStoresThatHaveNeverRunDoNotOutvoteABackup(t *testing.T) {
	t.Parallel()
	old := layOut(t, 1).begin()
	old.decide("kept", "kept")
	dir := old.newBackup()
	for _, restored := range [][]int{{1}, {0, 2}} {
		d := layOut(t, 3)
		d.version = old.version
		check(d.restore(dir, false, restored...))
		d.start(d.all()...)
		d.awaitRedundant()
		d.expect("kept", "kept")
		d.kill(d.all()...)
	}
}
