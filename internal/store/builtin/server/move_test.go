package server_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/store/builtin/backup"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

// move takes a backup away with no loss accepted. meanwhile stands for the copying.
func (d *drill) move(dir string, meanwhile func() error) error {
	m, _, err := backup.Open(d.ctx, dir)
	check(err)
	return admin.Move{Admin: d.config("admin"), Backup: m}.Run(d.ctx, func(bool) error { return meanwhile() })
}

func TestAMoveThatIsNotCompletedLeavesTheStoresWorking(t *testing.T) {
	t.Parallel()
	d, dir := layOut(t, 3).begin(), t.TempDir()
	check(d.takeBackup(dir))
	failure := errors.New("the database is down")
	if err := d.move(dir, func() error { return failure }); !errors.Is(err, failure) {
		t.Fatalf("the move says %v", err)
	}
	for _, meanwhile := range []func() error{
		func() error { d.decide("during", "during"); return nil },
		func() error { return errors.New("an old backup was loaded") },
	} {
		if err := d.move(dir, meanwhile); err == nil || !strings.Contains(err.Error(), "changed since the backup") {
			t.Fatalf("the move says %v", err)
		}
	}
	d.decide("after", "after")
	d.expect("during", "during")
}

func TestTheMoveSaysSoIfTheStoresAreOlderThanItsBackup(t *testing.T) {
	t.Parallel()
	d, dir := layOut(t, 1).begin(), t.TempDir()
	d.decide("early", "early")
	putBack := d.backUp(0)
	d.decide("late", "late")
	check(d.takeBackup(dir))
	putBack()
	d.start(0)
	d.expect("early", "early")
	if err := d.move(dir, func() error { return nil }); err == nil || !strings.Contains(err.Error(), "the stores lack") {
		t.Fatalf("the move says %v", err)
	}
}

func TestTheMoveSaysSoIfOldStoresHaveServedSince(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "G40")
	d, dir := layOut(t, 1).begin(), t.TempDir()
	d.decide("early", "early")
	putBack := d.backUp(0)
	d.decide("late", "late")
	check(d.takeBackup(dir))
	putBack()
	d.start(0)
	d.decide("other", "other")
	d.decide("another", "another")
	if err := d.move(dir, func() error { return nil }); err == nil || !strings.Contains(err.Error(), "the stores lack") {
		t.Fatalf("the move says %v", err)
	}
}

func TestAfterAMoveTheStoresConfirmNothingUntilTheyAreRestored(t *testing.T) {
	t.Parallel()
	d, dir, copied := layOut(t, 3).begin(), t.TempDir(), func() error { return nil }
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

	d.kill(d.all()...)
	if err := d.restore(dir, false, d.all()...); !errors.Is(err, backup.ErrNewer) {
		t.Fatalf("a restore that accepts no loss says %v", err)
	}
	check(d.restore(dir, true, d.all()...))
	d.start(d.all()...)
	d.client = builtin.NewClient(d.config("gateway-1"), must(rpc.LoadCredentials(d.config("gateway-1"))))
	d.awaitRedundant()
	d.expect("kept", "kept")
	d.decide("again", "again")
}
