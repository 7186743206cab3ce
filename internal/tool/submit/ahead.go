package submit

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/tool/receiptdir"
	"github.com/sliceproof/sliceproof/receipt"
)

// openFolder waits for its turn at the folder. Meanwhile it sends the requests, so that runs which share a folder
// share batches too, and each turn has only results to collect.
func (r *run) openFolder(ctx context.Context, in *input) (err error) {
	waiting, stop := context.WithCancel(ctx)
	var ahead errgroup.Group
	r.folder, err = receiptdir.Open(ctx, r.Out, func() {
		if r.Waiting != nil {
			r.Waiting()
		}
		if r.Name == "" {
			ahead.Go(func() error { return (&run{Job: r.Job}).sendAhead(waiting, *in) })
		}
	})
	stop()
	ahead.Wait() // the run itself will meet any error again
	return err
}

func (r *run) sendAhead(ctx context.Context, in input) (err error) {
	for in.needsKey && !r.hasFoldersKey() {
		if !process.Sleep(ctx, 10*time.Millisecond) {
			return nil
		}
	}
	if in.needsKey {
		in.useKey(r.Config.SaltKey)
	}
	c, err := client.New(r.clientConfig())
	if err != nil {
		return err
	}
	defer c.Close()
	kept := map[receiptdir.Key]bool{} // whose IDs a retention may have freed
	if folder, err := receiptdir.Read(r.Out); err == nil {
		for _, e := range folder.Entries {
			kept[e.Key] = true
		}
	}
	var sending errgroup.Group
	sending.SetLimit(submitters)
	defer sending.Wait()
	return in.each(ctx, func(_ int, request *receipt.Request) error {
		if kept[receiptdir.Key{Tenant: r.Config.Tenant, ID: request.ID}] {
			return nil
		}
		sending.Go(func() error {
			_, err := c.TrySubmit(ctx, request)
			return err
		})
		return ctx.Err()
	})
}

// hasFoldersKey reports whether some run has tied the folder to this one's salt key. Until then no ID may be spent.
func (r *run) hasFoldersKey() bool {
	if r.Config.SaltKey == nil && r.ReadSaltKey != nil {
		r.Config.SaltKey, _ = r.ReadSaltKey()
	}
	if r.Config.SaltKey == nil {
		return false
	}
	_, err := os.Stat(filepath.Join(r.Out, r.mark()))
	return err == nil
}
