package server_test

import (
	"context"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

// withoutPieces stores a model's file as a go-on leaves it that has given up its pieces.
type withoutPieces struct{ store.Models }

func (w withoutPieces) PutFile(ctx context.Context, model store.Digest, name string, data []byte) error {
	if name != store.ONNXFile {
		return nil
	}
	return w.Models.PutFile(ctx, model, name, data)
}

func TestHealthNamesAnActiveModelThatLacksAFile(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	d.version.Model = store.Digest{1} // which has only a card
	check(d.client.PutFile(d.ctx, d.version.Model, store.CardFile, nil))
	check(d.client.Publish(d.ctx, "fraud", d.version.Model))
	check(storetest.Switch(d.ctx, d.client, d.version.Model))
	expect := func(lost bool) {
		t.Helper()
		d.await("the store says whether a file is lost", func(h store.Health) bool {
			s := h.Stores[0]
			return h.Sound && s.LostModel == lost && strings.Contains(s.Detail, "publish the same file again") == lost
		})
	}
	expect(true)
	nothing := func(io.Writer) error { return nil }
	check(d.client.PutFile(d.ctx, d.version.Model, store.ManifestFile, []byte("manifest")))
	check(modelfile.Put(d.ctx, d.client, d.version.Model, []byte("weights"), nothing))
	expect(false)
	check(modelfile.Put(d.ctx, withoutPieces{d.client}, d.version.Model, []byte("other weights"), nothing))
	expect(true)

	storetest.Activate(d.ctx, d.client, "v2")
	if lacking := must(admin.Lacking(d.ctx, d.config("admin"))); len(lacking) != 1 {
		t.Errorf("fsck of the running cluster found %v", lacking)
	}
	if d.stop(0); len(d.fsck(0, archive.Inventory{}).Lacks) != 1 {
		t.Error("fsck of the stopped store found nothing")
	}
}

func TestHealthSaysWhyOnlyTheArchiveIsBehind(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	failing := (d.leader() + 1) % 3
	d.decide("a", "proof")
	d.awaitRedundant()
	segments := d.files(failing, "archive/segments")[0]
	check(os.Rename(segments, segments+".aside"))
	check(os.WriteFile(segments, nil, 0o600))
	d.decide("b", "proof")
	d.await("it names the file", func(h store.Health) bool {
		return h.Stores[failing].Quorum && !h.Stores[failing].CaughtUp && strings.Contains(h.Stores[failing].Detail, segments)
	})
}
