//go:build linux

package storage

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	backups "github.com/sliceproof/sliceproof/internal/storage/store/history"
	"github.com/sliceproof/sliceproof/internal/storage/store/history/locked"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
	"github.com/sliceproof/sliceproof/internal/storage/translog"
	"github.com/sliceproof/sliceproof/test/e2e"
)

var (
	lostResults  = flag.Int("lost", 0, "the results in the backup of TestTimeTheComeback, which needs 60 MB of disk for each million")
	lostHot      = flag.Int("lost-hot", 0, "how many of those have their real size, and 300 MB more for each million")
	lostUnhashed = flag.Bool("lost-unhashed", false, "no client has ever asked that cluster for a checkpoint")
)

// A longHistory is a real cluster's ledger and models, with a made-up log.
type longHistory struct {
	*storetest.Synthetic
	models store.Blobs
}

func (h longHistory) Get(ctx context.Context, blob store.Blob) ([]byte, error) {
	if blob.Number == 0 {
		return h.models.Get(ctx, blob)
	}
	return h.Synthetic.Get(ctx, blob)
}

// A hashedLog gives a ledger the transparency log's cached hashes, as a cluster has them once any client has asked for a checkpoint.
type hashedLog struct {
	translog.Stores
	*storetest.Synthetic
}

func (h hashedLog) Headings(ctx context.Context, first uint64, count int) ([]store.Heading, error) {
	headings := make([]store.Heading, count)
	parallel.For(count, func(i int) {
		headings[i] = e2e.Must(store.ParseHeading(e2e.Must(h.Get(ctx, store.Blob{Number: first + uint64(i)}))))
	})
	return headings, nil
}

func (hashedLog) Cached(context.Context, store.Digest, string) ([]byte, error) {
	return nil, store.ErrNotFound
}

func (h hashedLog) PutCached(_ context.Context, model store.Digest, name string, data []byte) error {
	h.Ledger.Cached[store.ModelKey{Model: model, Name: name}] = data
	return nil
}

func megabytes(dir string) (sum int64) {
	filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, _ error) error {
		if info, err := entry.Info(); err == nil {
			sum += info.Size()
		}
		return nil
	})
	return sum / 1e6
}

// TestTimeTheComeback prints the time from `init` to a new verified result, with three stores on one machine.
func TestTimeTheComeback(t *testing.T) {
	if *lostResults == 0 {
		t.Skip("it needs -lost")
	}
	ctx, server := t.Context(), e2e.StartBucket(t)
	bucket, d := e2e.Must(server.CreateLocked(ctx)), &disaster{}
	d.Network = e2e.StartNetworkOn(t, "--stores 3")
	d.publish(t)
	d.Run(t, 0, nil, "backup --dir cluster --out small")
	d.destroy(t)

	small := e2e.Must(backups.Open(d.Path("small")))
	long := longHistory{storetest.NewSynthetic(*e2e.Must(small.Contents(true)), *lostResults, *lostHot), small}
	long.Ledger.Jobs = nil // which would have been filed
	if !*lostUnhashed {
		e2e.Must(translog.New(hashedLog{Synthetic: long.Synthetic}, nil, nil, nil).Root(ctx, long.Ledger.Head.Number))
	}
	cache := t.TempDir()
	w := e2e.Must(locked.NewWriter(ctx, bucket.URL, locked.Options{Lock: time.Hour, Key: e2e.Must(deploy.BackupKey(cache)), Cache: cache}))
	update := func() {
		for more := true; more; {
			u := e2e.Must(backups.UpdateBucket(ctx, w, long))
			e2e.Check(t, u.Trouble)
			more = u.Unfinished || u.ChoresLeft
		}
	}
	t.Logf("the first backup took %v, and an empty update %v. The bucket has %d MB", process.Time(update), process.Time(update), megabytes(server.Dir))
	e2e.Check(t, os.RemoveAll(cache))

	for run := range 3 {
		began := time.Now()
		d.Run(t, 0, nil, "init --dir cluster --gateways 2 --provers 3 --tenants 0 --base-port", e2e.Must(deploy.FreeBlock()))
		restore := d.Command(ctx, "restore --dir cluster", bucket.URL)
		restoring := fmt.Sprint(process.Time(func() { e2e.Check(t, restore.Run()) }), " and ", restore.ProcessState.UserTime()+restore.ProcessState.SystemTime(), " of a core")
		d.Layout = e2e.Must(deploy.Load(d.Path("cluster")))
		archive := d.Nodes(cluster.Store)[0].Data + "/archive/"
		sizes := fmt.Sprintf("%d MB of stubs and %d of index", megabytes(archive+"stubs"), megabytes(archive+"index"))
		for _, node := range d.Layout.Nodes {
			e2e.Check(t, d.Start(node.Name))
		}
		e2e.Check(t, os.WriteFile(d.Path("new.jsonl"), []byte(d.claims[2]), 0o666))
		d.Run(t, 0, nil, "submit new.jsonl --name fraud --tenant insurer-01 --dir cluster --out", t.TempDir(), "--model", d.model)
		took := time.Since(began)
		left := d.Metric(d.Nodes(cluster.Store)[0], "segments_in_backup")
		t.Logf("restore took %v, for %s in each store. The first result came after %v, with %.0f of %d segments still in the backup",
			restoring, sizes, took, left, long.Ledger.Head.Number)
		if *lostHot > 0 {
			e2e.Eventually(t, func() bool { return d.Metric(d.Nodes(cluster.Store)[0], "segments_in_backup") == 0 })
			t.Logf("all were copied back after %v", time.Since(began))
			t.Logf("a new backup of those stores took %v", process.Time(func() {
				d.Run(t, 0, nil, "backup --dir cluster --lock 1h --cache", t.TempDir(), "--out", bucket.Folder(fmt.Sprint(run)))
			}))
		}
		for _, node := range d.Layout.Nodes {
			e2e.Check(t, d.Kill(node.Name))
		}
		e2e.Check(t, os.RemoveAll(d.Path("cluster")))
	}
}
