package server_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/history"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

// withLostManifest has a second version, whose manifest every store has lost.
func withLostManifest(t *testing.T, before func(*drill)) (*drill, store.Digest) {
	d, model := layOut(t, 3).begin(), store.Digest{1}
	check(modelfile.Put(d.ctx, d.client, model, []byte("weights"), func(io.Writer) error { return nil }))
	for _, name := range []string{store.CardFile, store.ManifestFile} {
		check(d.client.PutFile(d.ctx, model, name, []byte("second "+name)))
	}
	check(d.client.Publish(d.ctx, "fraud", model))
	d.decide("a", "kept")
	d.awaitRedundant()
	before(d)
	d.stop(d.all()...)
	for i := range d.nodes {
		d.lose(i, fmt.Sprintf("archive/blobs/%x", sha256.Sum256([]byte("second "+store.ManifestFile))))
	}
	d.start(d.all()...)
	d.await("all have a quorum", func(h store.Health) bool { return h.Stores[0].Quorum && h.Stores[1].Quorum && h.Stores[2].Quorum })
	return d, model
}

func TestAVersionLacksAFileThatNoStoreHas(t *testing.T) {
	t.Parallel()
	d, model := withLostManifest(t, func(d *drill) {
		if !must(d.client.HasFiles(d.ctx, store.Digest{1}, store.Life{})) {
			t.Error("it lacks one before the loss")
		}
	})
	eventually(t, "it lacks one", func() bool { return !must(d.client.HasFiles(d.ctx, model, store.Life{})) })
}

func TestABackupGoesOnWithoutAFileThatNoStoreHas(t *testing.T) {
	t.Parallel()
	var earlier string
	d, model := withLostManifest(t, func(d *drill) { earlier = d.newBackup() })
	check(d.takeBackup(earlier))
	fresh := t.TempDir()
	for range 2 {
		d.refuses(d.takeBackup(fresh), "has lost files")
	}
	if f := must(history.Fsck(d.ctx, fresh, time.Time{})); len(f.Problems) != 1 || f.Results != 1 {
		t.Errorf("fsck found %+v", f)
	}
	check(storetest.Retire(d.ctx, d.client, "fraud", model, true))
	check(d.takeBackup(fresh))
}

func TestTheStoresAreReadyWithoutAnInactiveVersionsFile(t *testing.T) {
	t.Parallel()
	d, model := withLostManifest(t, func(*drill) {})
	d.await("they are ready, and name the version", func(h store.Health) bool {
		return h.Ready && !h.Sound && strings.Contains(h.Stores[0].Detail, fmt.Sprintf("%x", model))
	})
	check(storetest.Switch(d.ctx, d.client, model))
	if d.client.Ready(d.ctx) {
		t.Error("they are ready without the active version's file")
	}
}
