//go:build linux

package external_test

// These tests restore a backup into storage that already has some of it.

import (
	"context"
	"errors"
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/internal/storage/store/history"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

func backupOf(t *testing.T, config *cluster.Config) *history.Manifest {
	return must(backUp(t, open(t, config), t.TempDir()))
}

func restoreTo(t *testing.T, config *cluster.Config, m *history.Manifest) {
	loader := external.Loader{Store: open(t, config)}
	loader.Unite = func(a, b store.Keyring) store.Keyring { return keyring.Unite(a, b, keyring.NoMaster) }
	if err := m.Restore(t.Context(), config.Cluster, loader, false); err != nil {
		t.Fatal(err)
	}
}

func TestARestorePutsBackWhatTheStorageLacks(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*testing.T, *cluster.Config){
		"a segment":    func(t *testing.T, config *cluster.Config) { lose(t, config, segment(2)) },
		"every object": func(t *testing.T, config *cluster.Config) { lose(t, config, "") },
		"the index":    func(t *testing.T, config *cluster.Config) { execute(t, config, `TRUNCATE sliceproof.outcomes`) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config, _ := withLog(t)
			m := backupOf(t, config)
			harm(t, config)
			restoreTo(t, config, m)
			if f, err := open(t, config).Fsck(t.Context(), func(int, int) {}); err != nil || len(f.Problems) > 0 || f.Outcomes != 4 {
				t.Errorf("fsck found %+v: %v", f, err)
			}
		})
	}
}

func TestASecondRestoreAcrossTheMigrationFreesNoID(t *testing.T) {
	t.Parallel()
	l, next := newOldLog(t), found(t, shared.Primary)
	l.grow()
	restoreTo(t, next, backupOf(t, l.config))
	l.migrate()
	restoreTo(t, next, backupOf(t, l.config))
	l.config = next
	l.expectOnlyHashes()
}

// The first restore begins a generation of its own, as it does under another master key. The backup's cluster begins another.
func TestASecondRestoreKeepsTheKeysOfBoth(t *testing.T) {
	t.Parallel()
	config, next, ctx := found(t, shared.Primary), found(t, shared.Primary), t.Context()
	ringOf := func(config *cluster.Config, offered store.Keyring) *keyring.Ring {
		ring, _, err := keyring.Open(must(open(t, config).Keyring(ctx, offered)), keyring.NoMaster)
		return must(ring, err)
	}
	first := ringOf(config, keyring.New(false).Wrap(keyring.NoMaster))
	m, forked := backupOf(t, config), first.Renewed()
	m.Inventory.Keyring = forked.Wrap(keyring.NoMaster)
	restoreTo(t, next, m)
	own := ringOf(config, first.Renewed().WithoutTenant("erased").Wrap(keyring.NoMaster))
	restoreTo(t, next, backupOf(t, config))

	united := ringOf(next, store.Keyring{})
	for _, ring := range []*keyring.Ring{first, forked, own} {
		if _, err := united.Generation(ring.Current()); err != nil {
			t.Error(err)
		}
	}
	if _, err := united.Tenant("erased"); err == nil {
		t.Error("an erased tenant has a key")
	}
}

func TestASecondRestoreKeepsARequestWhoseIDWasUsedAgain(t *testing.T) {
	t.Parallel()
	config, next, ctx := found(t, shared.Primary), found(t, shared.Primary), t.Context()
	s := open(t, config)
	v := storetest.Activate(ctx, s, "v1")
	result, job := acceptIn(t, s, v, 1, 10), acceptJob(t, s, "night", v, 1)
	restoreTo(t, next, backupOf(t, config))
	must(s.Finish(ctx, result))
	decideLines(t, s, job, 10, 1)
	expireAll(t, s)
	acceptIn(t, s, v, 1, 30)
	restoreTo(t, next, backupOf(t, config))
	listed := must(store.Listing(ctx, open(t, next)))
	if len(listed.Accepted) != 1 || listed.Accepted[0].Period.Time != 30 || countRows(t, next, "jobs") > 0 {
		t.Errorf("the open requests are %+v, or the expired job is back", listed.Accepted)
	}
}

// A failingDisk fails at one segment, and counts its reads of the first.
type failingDisk struct {
	store.Blobs
	failsAt uint64
	reads   int
}

func (d *failingDisk) Get(ctx context.Context, blob store.Blob) ([]byte, error) {
	switch blob.Number {
	case d.failsAt:
		return nil, errors.New("the disk has failed")
	case 1:
		d.reads++
	}
	return d.Blobs.Get(ctx, blob)
}

func TestAnInterruptedRestoreGoesOnWhereItStopped(t *testing.T) {
	t.Parallel()
	config, v := withLog(t)
	j := halfDone(t, open(t, config), "night", v)
	m := backupOf(t, config)
	disk := &failingDisk{Blobs: m}
	for _, disk.failsAt = range []uint64{4, 99} {
		if err := (external.Loader{Store: open(t, config)}).Load(t.Context(), must(m.Contents(true)), disk, false); (err == nil) != (disk.failsAt == 99) {
			t.Fatalf("with a disk that fails at segment %d: %v", disk.failsAt, err)
		}
	}
	s := open(t, config)
	if done, _ := counted(t, s); disk.reads != 1 || done != 5 || !must(s.Job(t.Context(), j.Key)).Open() {
		t.Errorf("the first segment was read %d times, %d results are counted, or the job is lost", disk.reads, done)
	}
}

// The first run has found a version that was published and retired after the backup.
func TestARestoreThatFailsAtItsEndCanBeRunAgain(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	m, s, ctx := backupOf(t, config), open(t, config), t.Context()
	check(s.PutFile(ctx, store.Digest{1}, store.CardFile, nil))
	check(s.PutFile(ctx, store.Digest{1}, store.NameFile("fraud"), nil))
	emptyDatabase(t, config)
	if m.Restore(ctx, config.Cluster, external.Loader{Store: open(t, failing(t, config, "incarnations/2"))}, true) == nil {
		t.Fatal("the first was not cut short")
	}
	restoreTo(t, config, m)
}
