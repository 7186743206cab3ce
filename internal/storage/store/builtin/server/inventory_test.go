package server_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/checksummed"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

// isReady asks a store's /readyz.
func (d *drill) isReady(i int) bool {
	response, err := http.Get(strings.TrimSuffix(d.nodes[i].Metrics, "/metrics") + "/readyz")
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

// A file that can't be read stands for one that is slow to come.
func TestInAPactAStoreVotesOnlyWithTheModelsAndTheJobsInputs(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ slow, lost string }{{pieceFiles, "."}, {"archive/blobs/*", "."}, {pieceFiles, "archive"}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			d := layOut(t, 3).begin()
			d.kill(0)
			job := d.acceptJob("night")
			d.await("either may restart", func(h store.Health) bool { return h.Restartable })
			d.kill(1)
			d.lose(1, c.lost)
			putBack := makeUnreadable(d.files(2, c.slow)[0])
			d.start(1)
			d.await("the quorum has ended", func(h store.Health) bool { return !h.Stores[2].Quorum })
			d.expectWaiting()
			putBack()
			eventually(t, "it is ready", func() bool { return d.isReady(1) })
			d.stop(2)
			d.wipe(2)
			d.start(2)
			for _, piece := range job.Pieces {
				must(d.client.Blob(d.ctx, piece.Hash))
			}
			d.start(0)
			d.awaitRedundant()
		})
	}
}

func TestAPieceThatNoStoreHasStopsNeitherAPactNorAJoin(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	d.kill(0)
	d.acceptJob("night")
	d.await("either may restart", func(h store.Health) bool { return h.Restartable })
	d.wipe(1)
	check(os.Remove(d.files(2, pieceFiles)[0]))
	d.start(1)
	d.expectAcceptance("during", patience)
	if d.isReady(1) || d.client.Health(d.ctx).Restartable {
		t.Error("it is ready without a piece that the third store may have")
	}
	d.start(0)
	eventually(t, "the third has joined", func() bool { return d.isReady(0) })
	if d.client.Health(d.ctx).Sound {
		t.Error("the loss does not show")
	}
}

func TestHealthFindsWhatARunningStoreHasJustLost(t *testing.T) {
	t.Parallel()
	d := withResults(t, "x")
	if len(durable.Glob(d.nodes[0].Data, "archive/index.damaged")) > 0 {
		t.Error("a sound index has been set aside")
	}
	for _, folder := range []string{"archive/segments", "archive/index", "state"} {
		d.awaitRedundant()
		path := filepath.Join(d.nodes[0].Data, folder)
		check(os.Rename(path, filepath.Join(t.TempDir(), "lost")))
		sound := d.client.Health(d.ctx).Sound
		if _, missing := os.Stat(path); sound && missing != nil {
			t.Errorf("a store with no %s is sound", folder)
		}
	}
}

// The kill takes the end of the store's index, which can't be made again past that segment.
func TestASegmentThatBothHaveLostStopsNoRestartInAPact(t *testing.T) {
	t.Parallel()
	d := withResults(t, "x", "y")
	d.kill(0)
	d.awaitGuarantors(1, 2)
	d.kill(1)
	for _, i := range []int{1, 2} {
		check(os.Remove(d.files(i, segmentFiles)[0]))
	}
	d.start(1)
	d.expectAcceptance("during", patience)
}

func TestAStoreThatCannotConvertItsArchiveSaysWhy(t *testing.T) {
	t.Parallel()
	d := withResults(t, "x")
	d.stop(2)
	makeUnreadable(d.files(2, segmentFiles)...)
	check(checksummed.Save(filepath.Join(d.nodes[2].Data, "archive/keyring"), d.setKeyring(1, "keys", store.Disposal{Converted: 1})))
	d.start(2)
	d.await("it has joined", func(h store.Health) bool { return h.Stores[2].Quorum })
	ctx, cancel := context.WithTimeout(d.ctx, patience)
	defer cancel()
	if missed, err := d.newClient(0).Purge(ctx); err != nil || len(missed) != 1 || !strings.Contains(missed[0], ".seg") {
		t.Errorf("the purge has missed %q: %v", missed, err)
	}
}

// The sweep has deleted a retired version's blob just after a late upload stored it again.
func TestAnOvertakenUploadEndsThoughItsBlobIsGone(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	model := store.Digest{1}
	check(d.client.Publish(d.ctx, "late", model))
	check(storetest.Retire(d.ctx, d.client, "late", model, true))
	credentials := must(rpc.LoadCredentials(d.config("gateway-1")))
	file := store.ModelKey{Model: model, Name: store.WeightsFile(store.Digest{2}, 0)}
	if _, err := builtin.LinkFileCall.Call(d.ctx, credentials, credentials.Stores()[0], &builtin.FileBlobs{File: file, Blobs: []store.Digest{{2}}}); err != nil {
		t.Error(err)
	}
}
