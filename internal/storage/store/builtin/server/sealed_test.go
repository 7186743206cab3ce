package server_test

// Release 0.1.0 sealed the stores of a cluster that it moved. These tests leave a store's folder as it did.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/incarnation"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/kv"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
)

// sealState applies a seal to a stopped store's state, and writes no file beside it.
func (d *drill) sealState(i int) {
	var snapshot bytes.Buffer
	check(voter.Check(d.nodes[i].Data, func(v *state.View) error { return v.WriteSnapshot(&snapshot) }))
	db := must(kv.InMemory())
	defer db.Close()
	meta := must(state.LoadSnapshot(db, &snapshot))
	next := recovery.Position{Term: meta.Applied.Term, Index: meta.Applied.Index + 1}
	must(must(state.NewMachine(db)).Apply([]state.Entry{{Position: next, Command: state.Command{Seal: new(state.SealAt(meta))}.Encode()}}))
	view := must(state.NewView(db))
	defer view.Close()
	check(view.WriteSnapshot(&snapshot))
	disk := must(voter.OpenDisk(d.config(d.nodes[i].Name), must(incarnation.Load(d.nodes[i].Data)).ID(), 0, slog.New(slog.DiscardHandler)))
	check(disk.Install(must(disk.Download(&snapshot))))
}

func (d *drill) expectNoRestore(dir string) {
	d.t.Helper()
	if err := d.restore(dir, true, 0); !errors.Is(err, voter.ErrSealed) {
		d.t.Errorf("a restore says %v", err)
	}
}

func TestAStoreWhoseStateIsSealedConfirmsNothing(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	d.decide("kept", "kept")
	dir := d.newBackup()
	d.stop(0)
	d.sealState(0)
	if found := d.fsck(0, archive.Inventory{}); found.Results != 1 || len(found.Problems) > 0 {
		t.Errorf("fsck says %+v", found)
	}
	d.expectNoRestore(dir)
	d.start(0)
	if err := d.takeBackup(dir); !errors.Is(err, voter.ErrSealed) { // which it says only once it has a quorum
		t.Errorf("a backup says %v", err)
	}
	r := request("late", d.version)
	for what, call := range map[string]func(context.Context) error{
		"a request": func(ctx context.Context) error { _, err := d.client.Accept(ctx, r, d.version); return err },
		"a read":    func(ctx context.Context) error { _, err := d.client.Read(ctx, r.Header.Key); return err },
		"a revocation": func(ctx context.Context) error {
			_, err := d.client.Tokens(ctx, store.Tokens{Revoked: map[string]bool{"0": true}})
			return err
		},
	} {
		ctx, cancel := context.WithTimeout(d.ctx, time.Second)
		if call(ctx) == nil {
			t.Errorf("it answered %s", what)
		}
		cancel()
	}
	d.stop(0)
	flip(d.files(0, "state/watermark")[0], 3) // damage hides no seal
	d.expectNoRestore(dir)
}

func TestDamageToTheFenceSealsNoStoreAndIsMended(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	sealed, moved := filepath.Join(d.nodes[0].Data, "sealed"), filepath.Join(d.nodes[0].Data, "moved-to-external-storage")
	for i, damage := range []func() error{
		func() error { return os.Truncate(sealed, 0) }, func() error { return os.Remove(sealed) }, func() error { return os.RemoveAll(moved) },
	} {
		d.stop(0)
		check(damage())
		d.start(0)
		if d.decide(fmt.Sprint(i), "after the damage"); len(must(os.ReadFile(sealed))) == 0 || len(must(os.ReadFile(moved))) == 0 {
			t.Errorf("after damage %d an earlier release could run", i)
		}
	}
}

// The state is from before the seal, as on an old disk.
func TestAStoreWithASealsFileNeverStarts(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"sealed", "moved-to-external-storage"} {
		d := layOut(t, 1).begin()
		dir, file := d.newBackup(), filepath.Join(d.nodes[0].Data, name)
		d.stop(0)
		for _, fence := range []string{"sealed", "moved-to-external-storage"} { // which no sealed store has had
			check(os.RemoveAll(filepath.Join(d.nodes[0].Data, fence)))
		}
		check(os.WriteFile(file, nil, 0o600))
		d.start(0)
		eventually(t, "it says why it ends", func() bool {
			return strings.Contains(string(must(os.ReadFile(d.nodes[0].LogPath()))), "closed for good")
		})
		if d.running[0].Wait() == nil {
			t.Error("it ran")
		}
		d.running[0] = nil
		d.lose(0, "state")
		d.expectNoRestore(dir)
		check(errors.Join(os.Remove(file), os.Symlink(file, file))) // so that it can't be looked up
		if d.restore(dir, true, 0) == nil {
			t.Error("the file was taken for absent")
		}
	}
}
