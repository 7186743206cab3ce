package server_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/store/builtin/backup"
	"github.com/sliceproof/sliceproof/internal/store/builtin/voter"
	"github.com/sliceproof/sliceproof/internal/store/storetest"
)

// move takes a backup away with no loss accepted. meanwhile stands for the copying.
func (d *drill) move(dir string, meanwhile func() error) error {
	return d.moveTo("there", dir, meanwhile)
}

func (d *drill) moveTo(destination, dir string, meanwhile func() error) error {
	m, _, err := backup.Open(d.ctx, dir)
	check(err)
	return admin.Move{Admin: d.config("admin"), Backup: m}.Run(d.ctx, somewhere{destination, meanwhile})
}

type somewhere struct {
	name      string
	meanwhile func() error
}

func (s somewhere) Load(context.Context, string) (string, error) { return s.name, s.meanwhile() }
func (somewhere) Open(context.Context) error                     { return nil }

func copied() error { return nil }

func TestAMoveThatIsNotCompletedLeavesTheStoresWorking(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	dir := d.newBackup()
	failure := errors.New("the database is down")
	if err := d.move(dir, func() error { return failure }); !errors.Is(err, failure) {
		t.Fatalf("the move says %v", err)
	}
	for _, meanwhile := range []func() error{
		func() error { d.decide("during", "during"); return nil },
		func() error { return errors.New("an old backup was loaded") },
	} {
		d.refuses(d.move(dir, meanwhile), "changed since the backup")
	}
	d.decide("after", "after")
	d.expect("during", "during")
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
			putBack()
			d.start(0)
			d.expect("early", "early")
			for _, id := range []string{"", "other", "another"} {
				if id != "" {
					change(d, id)
				}
				if err := d.move(dir, copied); err == nil || !strings.Contains(err.Error(), "the stores lack") {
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
	d.refuses(d.move(dir, copied), "changed since the backup")
}

func TestOnlyOneOfTwoMovesAtOnceSucceeds(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	dir := d.newBackup()
	err := d.moveTo("first", dir, func() error { return d.moveTo("second", dir, copied) })
	if !errors.Is(err, admin.ErrSealedForOther) {
		t.Errorf("the move that came to the seal last says %v", err)
	}
}

func TestAfterAMoveTheStoresNeverConfirmAnything(t *testing.T) {
	t.Parallel()
	d, dir, ofSealed := layOut(t, 3).begin(), t.TempDir(), t.TempDir()
	d.decide("kept", "kept")
	d.awaitRedundant()
	check(d.takeBackup(dir))
	d.kill(2) // which misses the seal
	check(d.move(dir, copied))
	d.wipe(0)
	d.kill(1)
	d.start(d.all()...)
	operator := d.config("admin")
	credentials := must(rpc.LoadCredentials(operator))
	defer credentials.Close()
	gateway := d.client
	d.client = builtin.NewClient(operator, credentials) // sealed stores still tell an operator of their health
	d.awaitRedundant()
	check(d.move(dir, copied)) // as after an interruption

	r := request("late", d.version)
	expectSealed := func() {
		for what, call := range map[string]func(context.Context) error{
			"a request": func(ctx context.Context) error { _, err := gateway.Accept(ctx, r, d.version); return err },
			"a read":    func(ctx context.Context) error { _, err := gateway.Read(ctx, r.Header.Key); return err },
			"the operator's revocation": func(ctx context.Context) error {
				_, err := d.client.Tokens(ctx, store.Tokens{Revoked: map[string]bool{"0": true}})
				return err
			},
		} {
			ctx, cancel := context.WithTimeout(d.ctx, time.Second)
			if call(ctx) == nil {
				t.Errorf("sealed stores answered %s", what)
			}
			cancel()
		}
	}
	expectSealed()

	d.kill(d.all()...)
	for _, acceptLoss := range []bool{false, true} {
		if err := d.restore(dir, acceptLoss, d.all()...); !errors.Is(err, backup.ErrMoved) {
			t.Fatalf("a restore says %v", err)
		}
	}
	d.start(0, 1)
	d.goOn("store-3")
	d.client = builtin.NewClient(operator, credentials)
	gateway = builtin.NewClient(d.config("gateway-1"), must(rpc.LoadCredentials(d.config("gateway-1"))))
	expectSealed()
	check(d.takeBackup(ofSealed))
	check(d.move(dir, copied))
	check(d.move(ofSealed, copied))

	d.wipe(d.all()...)
	if err := d.restore(ofSealed, true, d.all()...); !errors.Is(err, backup.ErrMoved) {
		t.Fatalf("a restore of a backup of sealed stores says %v", err)
	}
}

func TestDamageToASealedStoreDoesNotLetItBeRestored(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	dir := d.newBackup()
	check(d.move(dir, copied))
	d.stop(0)
	flip(d.files(0, "state/watermark")[0], 3)
	if err := d.restore(dir, true, 0); !errors.Is(err, backup.ErrMoved) {
		t.Errorf("a restore says %v", err)
	}
}

func TestASealThatCannotBeLookedUpIsNotTakenForAbsent(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	dir := d.newBackup()
	check(d.move(dir, copied))
	d.stop(0)
	note := d.files(0, "sealed")[0]
	check(errors.Join(os.RemoveAll(d.files(0, "state")[0]), os.Remove(note), os.Symlink(note, note)))
	if err := d.restore(dir, true, 0); !errors.Is(err, backup.ErrMoved) {
		t.Errorf("a restore says %v", err)
	}
}

func TestNoRoundUndoesASealThatOnlyANoteRemembers(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	state, old := d.files(0, "state")[0], filepath.Join(t.TempDir(), "state")
	d.stop(0)
	check(os.CopyFS(old, os.DirFS(state)))
	d.start(0)
	d.awaitRedundant()
	d.stop(2)
	check(d.move(d.newBackup(), copied))
	eventually(t, "both have noted the seal", func() bool { return must(voter.SealNoted(d.nodes[0].Data)) && must(voter.SealNoted(d.nodes[1].Data)) })
	putBack := d.backUp(1)
	d.stop(0, 1)

	// The first has an old state, and the second an empty disk.
	d.lose(0, "state")
	d.lose(1, ".")
	check(os.Rename(old, state))
	d.start(d.all()...)
	d.expectWaiting()

	d.stop(0, 1)
	d.lose(0, "state")
	d.start(0)
	d.refuses(d.tryGoOn(time.Minute, "store-2"), "has noted a seal")

	putBack() // a store whose state has the seal passes it on
	d.start(1)
	eventually(t, "the third has noted the seal", func() bool { return must(voter.SealNoted(d.nodes[2].Data)) })
}

func TestAStoreWhoseStateIsLostOrOldStaysSealed(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	dir, state, old := d.newBackup(), d.files(0, "state")[0], filepath.Join(t.TempDir(), "state")
	d.stop(0)
	check(os.CopyFS(old, os.DirFS(state)))
	d.start(0)
	d.awaitRedundant()
	check(d.move(dir, copied))
	d.kill(0)
	check(os.RemoveAll(state))
	if err := d.restore(dir, true, 0); !errors.Is(err, backup.ErrMoved) {
		t.Fatalf("a restore says %v", err)
	}
	check(os.Rename(old, state))
	d.start(0)
	ctx, cancel := context.WithTimeout(d.ctx, 3*time.Second)
	defer cancel()
	if _, err := d.client.Accept(ctx, request("late", d.version), d.version); err == nil {
		t.Error("the store has accepted a request")
	}
}
