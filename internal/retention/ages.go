package retention

// This file measures the segments' ages without a wall clock, since all of a cluster's may be wrong at once. A keeper marks the log's
// head now and then, and times each mark by a stopwatch. Keepers share their marks through the stores. Each is only a lower
// bound on an age, so one that is lost, old or overwritten can only make a deletion late.

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"os"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/codec"
	"github.com/sliceproof/sliceproof/internal/store"
)

// A Reading is the time on some stopwatch, which nobody can set.
type Reading struct {
	Stopwatch string
	Elapsed   time.Duration
}

// ReadStopwatch reads the machine's uptime, so that a restart of every node loses no time. If the system does not tell that, it reads the process's.
func ReadStopwatch() Reading { return Reading{origin.Stopwatch, origin.Elapsed + time.Since(started)} }

var origin, started = readUptime(), time.Now()

func readUptime() Reading {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	container, _ := os.Readlink("/proc/self/ns/pid") // which may have an uptime of its own
	uptime, _ := os.ReadFile("/proc/uptime")
	seconds, _, _ := strings.Cut(string(uptime), " ")
	elapsed, err := time.ParseDuration(seconds + "s")
	if err != nil || len(boot) == 0 {
		return Reading{Stopwatch: rand.Text()}
	}
	return Reading{string(boot) + container, elapsed}
}

// A mark says that the log had some head by a time on a stopwatch.
type mark struct {
	Head store.Head
	By   time.Duration
}

// savedMarks are cached under marksName. The stopwatch was read before they were written.
type savedMarks struct {
	Reading
	Marks []mark
}

const marksName = "retention"

type ages struct {
	marks   map[store.Head]time.Duration // by the keeper's own stopwatch
	savedAt time.Duration
}

// oldEnough returns the last segment that has certainly existed for the retention, or 0.
func (k *Keeper) oldEnough(ctx context.Context) (uint64, error) {
	if err := k.loadMarks(ctx); err != nil {
		return 0, err
	}
	head, err := k.head(ctx)
	if err != nil {
		return 0, err
	}
	maps.DeleteFunc(k.marks, func(h store.Head, _ time.Duration) bool { return h.Number > head.Number })
	now, old, marked := k.Stopwatch(), store.Head{}, head.Number == 0
	for h, by := range k.marks {
		marked = marked || h == head.Head() || now.Elapsed-by < k.Vault.Retention/25
		if now.Elapsed-by >= k.Vault.Retention && h.Number > old.Number {
			old = h
		}
	}
	if !marked {
		k.marks[head.Head()] = now.Elapsed
	}
	if old.Number > 0 {
		if found, err := store.HeadingOf(ctx, k.Vault, old.Number); err != nil {
			return 0, err
		} else if found.Head() != old { // an operator has gone on without it
			delete(k.marks, old)
			return 0, k.saveMarks(ctx, now)
		}
	}
	maps.DeleteFunc(k.marks, func(h store.Head, _ time.Duration) bool { return h.Number < old.Number })
	if !marked || old != head.Head() && now.Elapsed-k.savedAt >= time.Second {
		err = k.saveMarks(ctx, now)
	}
	return old.Number, err
}

// loadMarks adds those that were saved. The time since then counts only if it is on the keeper's own stopwatch.
func (k *Keeper) loadMarks(ctx context.Context) error {
	if k.marks == nil {
		k.marks = map[store.Head]time.Duration{}
	}
	var saved savedMarks
	data, err := k.Vault.Cached(ctx, store.Digest{}, marksName)
	if errors.Is(err, store.ErrNotFound) {
		return nil
	} else if err == nil {
		err = codec.Unmarshal(data, &saved)
	}
	now := k.Stopwatch()
	shift := now.Elapsed - saved.Elapsed
	if saved.Stopwatch == now.Stopwatch {
		shift = min(shift, 0)
	}
	for _, m := range saved.Marks {
		if by, known := k.marks[m.Head]; !known || m.By+shift < by {
			k.marks[m.Head] = m.By + shift
		}
	}
	return err
}

func (k *Keeper) saveMarks(ctx context.Context, now Reading) error {
	saved := savedMarks{Reading: now}
	for h, by := range k.marks {
		saved.Marks = append(saved.Marks, mark{h, by})
	}
	k.savedAt = now.Elapsed
	return k.Vault.PutCached(ctx, store.Digest{}, marksName, codec.Marshal(saved))
}
