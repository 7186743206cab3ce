package kv

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// use opens a database twice, and writes enough each time for new logs, flushes and compactions. It stops at the
// first error, and returns the keys that it may count on.
func use(t *testing.T, files vfs.FS, owner Owner) (confirmed []string) {
	for life := range 2 {
		options := &pebble.Options{MemTableSize: 256 << 10, L0CompactionThreshold: 2, MaxManifestFileSize: 1}
		db, err := open(files, "db", options, slog.New(slog.DiscardHandler), owner)
		if err != nil {
			return confirmed
		}
		for i := 0; i < 6 && db.Err() == nil; i++ {
			key := fmt.Sprint(i, "-", life)
			if db.Set([]byte(key), make([]byte, 100<<10), pebble.Sync) == nil && db.Err() == nil {
				confirmed = append(confirmed, key)
			}
		}
		if db.Err() != nil {
			db.Set([]byte("late"), make([]byte, 200<<10), pebble.Sync) // another goroutine may not have heard yet
			for _, key := range confirmed {
				if _, closer, err := db.Get([]byte(key)); err == nil {
					closer.Close()
				} else if owner.KeepReadable || errors.Is(err, pebble.ErrNotFound) {
					t.Errorf("after %v, key %s: %v", db.Err(), key, err)
				}
			}
		}
		if db.Close() != nil {
			break
		}
	}
	return confirmed
}

// Each call to the file system fails in turn, alone or with all later ones. Then the power fails, or does not.
func TestNoErrorOfTheDiskEndsTheProcessOrLosesAConfirmedWrite(t *testing.T) {
	for _, mode := range []string{"one call", "all later calls", "one call, kept readable"} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			for failing := int64(1); ; failing++ {
				var calls atomic.Int64
				memory, readable := vfs.NewCrashableMem(), mode == "one call, kept readable"
				confirmed := use(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if readable && isTable(op.Path) {
						return nil // those are Pebble's to try again
					}
					if n := calls.Add(1); n == failing || n > failing && mode == "all later calls" {
						return syscall.EIO
					}
					return nil
				})), Owner{KeepReadable: readable})
				for _, files := range []vfs.FS{memory.CrashClone(vfs.CrashCloneCfg{}), memory} {
					db, err := open(files, "db", &pebble.Options{}, slog.New(slog.DiscardHandler), Owner{})
					if err != nil {
						t.Fatalf("after call %d failed: %v", failing, err)
					}
					for _, key := range confirmed {
						_, closer, err := db.Get([]byte(key))
						if err != nil {
							t.Fatalf("after call %d failed, key %s: %v", failing, key, err)
						}
						closer.Close()
					}
					db.Close()
				}
				if calls.Load() < failing {
					if len(confirmed) != 12 {
						t.Errorf("with no error, %d writes were confirmed", len(confirmed))
					}
					return
				}
			}
		})
	}
}
