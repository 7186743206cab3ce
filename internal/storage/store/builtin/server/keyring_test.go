package server_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
)

// setKeyring stores one whose keys are some text.
func (d *drill) setKeyring(serial uint64, keys string, disposal store.Disposal) store.Keyring {
	return must(d.client.Keyring(d.ctx, store.Keyring{ID: 1, Serial: serial, Disposal: disposal, Wrapped: []byte(keys)}))
}

// newClient returns one that has seen nothing, and asks some store first.
func (d *drill) newClient(first int) *builtin.Client {
	config := d.config("admin")
	credentials := must(rpc.LoadCredentials(config))
	d.t.Cleanup(credentials.Close)
	named := *config
	named.Name = fmt.Sprint(first)
	return builtin.NewClient(&named, credentials)
}

func (d *drill) expectKeyring(want store.Keyring) {
	d.t.Helper()
	for i := range d.nodes {
		if got := must(d.newClient(i).Keyring(d.ctx, store.Keyring{})); !reflect.DeepEqual(got, want) {
			d.t.Fatalf("the keyring has %q, and should have %q", got.Wrapped, want.Wrapped)
		}
	}
}

func TestAStateThatIsBehindItsArchiveGetsTheKeyringBack(t *testing.T) {
	t.Parallel()
	for turn, holder := range []int{0, 2, 2} {
		goOn := turn == 2
		d := layOut(t, 3).begin()
		var restores []func()
		for _, i := range d.all() {
			restores = append(restores, d.backUp(i))
		}
		want := d.setKeyring(1, "keys", store.Disposal{})
		d.decide("x", "proof")
		d.awaitRedundant()
		d.stop(d.all()...)
		later, kept := filepath.Join(d.nodes[holder].Data, archive.Folder), filepath.Join(t.TempDir(), "kept")
		check(os.Rename(later, kept))
		for _, restore := range restores {
			restore()
		}
		check(errors.Join(os.RemoveAll(later), os.Rename(kept, later)))
		if goOn { // so the store that has the keyring is not chosen, and enters the new incarnation by a join
			d.lose(1, "state")
			d.lose(2, "state")
		}
		if d.start(d.all()...); goOn {
			d.goOn()
		}
		d.awaitRedundant()
		d.expectKeyring(want)
		d.kill(d.all()...)
	}
}

func TestAStoreThatMissedARestoreBringsBackNoKeyring(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	d.setKeyring(1, "first", store.Disposal{})
	backup := d.newBackup()
	d.setKeyring(5, "undone", store.Disposal{})
	d.decide("x", "undone")
	d.awaitRedundant()
	d.stop(d.all()...)
	check(d.restore(backup, true, 0, 1))
	d.start(0, 1)
	d.goOn("store-3")
	want := d.setKeyring(2, "new", store.Disposal{})
	d.start(2)
	d.awaitRedundant()
	d.stop(d.all()...)
	if got := must(must(archive.NewReader(filepath.Join(d.nodes[2].Data, archive.Folder))).Keyring(d.ctx, store.Keyring{})); got.Serial != want.Serial {
		t.Errorf("its archive has the keyring %q", got.Wrapped)
	}
	if aside := d.files(2, "set-aside/*/keyring"); len(aside) != 1 {
		t.Errorf("what it has set aside has the keyrings %v", aside)
	}
	d.start(d.all()...)
	d.awaitRedundant()
	d.expectKeyring(want)
}

func TestAnOldDisksKeyringIsNotTakenForTheLatest(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	operator, master := vault.New(d.client, vault.NoMaster), keyring.NewKey()
	must(operator.WritingRing(d.ctx))
	d.decide("x", "proof")
	d.awaitRedundant()
	oldDisks := []func(){d.backUp(0), d.backUp(1)}
	check(operator.Erase(d.ctx, "leaver"))
	check(vault.New(d.client, func() []keyring.Key { return []keyring.Key{keyring.NoMaster, master} }).Rewrap(d.ctx, master))
	want := must(d.client.Keyring(d.ctx, store.Keyring{}))
	d.decide("y", "proof")
	d.awaitRedundant()
	d.kill(d.all()...)
	oldDisks[0]()
	d.start(0, 1)
	for i := range 2 {
		eventually(t, "it answers from its archive", func() bool {
			credentials := must(rpc.LoadCredentials(d.config("admin")))
			defer credentials.Close()
			_, err := builtin.SegmentCall.Call(d.ctx, credentials, credentials.Stores()[i], new(uint64(1)))
			return err == nil
		})
	}
	eventually(t, "the later copy counts", func() bool { return must(d.newClient(0).Keyring(d.ctx, store.Keyring{})).Serial == want.Serial })

	oldDisks[1]()
	d.start(1)
	must(d.newClient(0).Keyring(d.ctx, store.Keyring{}))
	soon := func() context.Context {
		ctx, cancel := context.WithTimeout(d.ctx, 3*time.Second)
		t.Cleanup(cancel)
		return ctx
	}
	if _, err := vault.New(d.newClient(0), vault.NoMaster).StoredRing(soon()); !errors.Is(err, store.ErrUnavailable) {
		t.Errorf("a keyring from before an erasure passed for the latest: %v", err)
	}
	if err := vault.NewKeys(d.newClient(0), vault.Given(pki.MasterKey(master))).Watch(soon()); err != nil {
		t.Errorf("a node with the right master key gave up: %v", err)
	}
}
