package voter

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func openDisk(data string, incarnation uint64) *Disk {
	config := &cluster.Config{Name: "store-1", Data: data, Stores: []cluster.Peer{{Name: "store-1"}}}
	return must(OpenDisk(config, incarnation, 0, slog.New(slog.DiscardHandler)))
}

// written returns the data folder of a lone store that has been started twice, and has cached some values each time.
// So it has tables and a write-ahead log.
func written(t *testing.T) string {
	data := t.TempDir()
	check(os.WriteFile(filepath.Join(data, cluster.FoundingMarker), nil, 0o600))
	d := openDisk(data, 1)
	for life := range 2 {
		v := must(d.Start(0, nil))
		for v.Campaign(); !v.Leads(); {
			time.Sleep(time.Millisecond)
		}
		for i := range 3 {
			value := &builtin.CachedValue{Name: store.ModelKey{Name: fmt.Sprint(life, i)}, Data: []byte("a value")}
			must(v.Propose(context.Background(), state.Command{Cached: value}))
		}
		check(v.Scrub(t.Context()))
		v.Stop()
	}
	return data
}

// Pebble itself opens an older database, with no error, after many of these harms.
func TestNoHarmToAFileLosesAnEntryUnnoticed(t *testing.T) {
	t.Parallel()
	data := written(t)
	d := openDisk(data, 1)
	want, term, err := d.Position()
	check(err)
	noticed := 0
	for _, path := range must(filepath.Glob(filepath.Join(data, stateFolder, "*"))) {
		sound := must(os.ReadFile(path))
		try := func(what string, harm error) {
			check(harm)
			switch got, gotTerm, err := d.Position(); {
			case errors.Is(err, ErrNoLog):
				noticed++
			case err != nil || got != want || gotTerm != term:
				t.Fatalf("with %s %s, the log ends at %v in term %d, not %v in term %d: %v",
					filepath.Base(path), what, got, gotTerm, want, term, err)
			}
			check(os.WriteFile(path, sound, 0o600))
		}
		try("deleted", os.Remove(path))
		for at := 0; at < len(sound); at += 1 + len(sound)/60 {
			try(fmt.Sprint("cut to ", at), os.Truncate(path, int64(at)))
			flipped := append([]byte(nil), sound...)
			flipped[at] ^= 1 << (at % 8)
			try(fmt.Sprint("flipped at ", at), os.WriteFile(path, flipped, 0o600))
		}
	}
	if noticed < 100 {
		t.Errorf("only %d harms mattered", noticed)
	}
}

func TestALogCountsOnlyInTheIncarnationsThatItWasCarriedInto(t *testing.T) {
	t.Parallel()
	data := written(t)
	counts := func(incarnation uint64) bool {
		_, _, err := openDisk(data, incarnation).Position()
		return err == nil
	}
	if !counts(1) || counts(2) {
		t.Fatal("the log is not of the first incarnation alone")
	}
	check(openDisk(data, 1).Carry(2))
	if !counts(1) || !counts(2) || counts(3) {
		t.Fatal("a crash at this point would lose the log")
	}
	must(openDisk(data, 2).Start(0, nil)).Stop()
	if counts(1) || !counts(2) {
		t.Fatal("the log still counts in the first incarnation")
	}
}

func TestAMarkOfDamageThatCannotBeReadStillCounts(t *testing.T) {
	t.Parallel()
	data := written(t)
	check(os.Mkdir(filepath.Join(data, stateFolder, damageFile), 0o700))
	if _, _, err := openDisk(data, 1).Position(); !errors.Is(err, ErrNoLog) || !MayPass(err) {
		t.Errorf("got %v", err)
	}
}

// After a failed fsync the kernel shows what was written, until it needs the memory.
func TestALogIsNotStartedShorterThanItWasShown(t *testing.T) {
	t.Parallel()
	data, onDisk := written(t), filepath.Join(t.TempDir(), "state")
	d := openDisk(data, 1)
	check(os.CopyFS(onDisk, os.DirFS(d.dir)))
	v := must(d.Start(0, nil))
	for v.Campaign(); !v.Leads(); {
		time.Sleep(time.Millisecond)
	}
	check(v.Drain(t.Context()))
	v.Stop()
	_, _, err := d.Position()
	check(errors.Join(err, os.RemoveAll(d.dir), os.Rename(onDisk, d.dir)))
	if v, err := d.Start(0, nil); err == nil {
		v.Stop()
		t.Error("it has started")
	}
}

// A recovery must go on without a store on whose disk nothing can even be looked up.
func TestADeadDiskShowsNoLog(t *testing.T) {
	t.Parallel()
	d := openDisk(written(t), 1)
	check(errors.Join(os.RemoveAll(d.dir), os.Symlink(d.dir, d.dir), os.Symlink(d.dir, d.dir+".old")))
	if _, _, err := d.Position(); !errors.Is(err, ErrNoLog) || !MayPass(err) {
		t.Errorf("got %v", err)
	}
}

// Or every recovery would choose this store again.
func TestAnErrorOfTheDiskAtTheStartIsAFault(t *testing.T) {
	t.Parallel()
	d := openDisk(written(t), 1)
	watermark := filepath.Join(d.dir, watermarkFile)
	check(errors.Join(os.Remove(watermark), os.Mkdir(watermark, 0o700)))
	if _, err := d.Start(0, nil); err == nil || d.Fault() == nil {
		t.Errorf("the start says %v, and the fault is %v", err, d.Fault())
	}
}
