package external

import (
	"cmp"
	"context"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
)

// ChangeLife deletes nothing until the bucket has marked the change, so a database that comes back without it is noticed.
func (s *models) ChangeLife(ctx context.Context, change store.LifeChange) error {
	model, next, refusal := change.Model, change.Next, refusalOf(change.ID())
	var refused bool
	var catalog store.Catalog
	var headers []store.Header
	var jobs []store.JobStatus
	var rings []store.Keyring
	var verdict error
	err := s.change(ctx, func(t *txn) {
		var isNew bool
		if isNew, verdict = catalog.CheckLife(change, refused, headers, jobs, only(rings).Disposal.Erased...); isNew {
			t.setLife(model, next)
			t.Changes++
		} else if change.MustRecord(verdict) {
			t.Queue(recordRefusal, refusal)
		}
	}, readValue(&refused, `SELECT EXISTS (SELECT FROM switches WHERE id = $1)`, refusal),
		readCatalog(&catalog), readOpenJobs(&jobs), readMentioning(&headers, model), readKeyring(&rings))
	if err := cmp.Or(err, verdict); err != nil {
		return err
	}
	return retry(ctx, func() error {
		return s.deleteDropped(ctx, blobs.FileName(model, ""), map[store.Digest]store.Life{model: next})
	})
}

// readMentioning reads the open requests' headers that have a model's digest among their bytes.
func readMentioning(into *[]store.Header, model store.Digest) read {
	return func(b batch) {
		*into = nil
		var tenant, header []byte
		each(b, `SELECT tenant, header FROM open_requests WHERE position($1::bytea IN header) > 0`, []any{model[:]}, []any{&tenant, &header}, func() error {
			var h store.Header
			_, err := store.CutGeneration(header, &h)
			h.Key.Tenant = string(tenant)
			*into = append(*into, h)
			return err
		})
	}
}

func (t *txn) setLife(model store.Digest, l store.Life) {
	t.Queue(`INSERT INTO lives VALUES ($1, $2) ON CONFLICT (model) DO UPDATE SET record = $2`, model[:], codec.Marshal(l))
	t.fill("lives")
}

// sweepWeights deletes those that a retirement has missed, until ctx ends. Its deletion may have failed, or a publication's write been late.
func (s *ledger) sweepWeights(ctx context.Context) {
	for pause := time.Second; process.Sleep(ctx, pause); pause = 30 * time.Second {
		err := patiently(ctx, func(ctx context.Context) error {
			var catalog store.Catalog
			var seen state
			if s.look(ctx, func(t *txn) { seen = t.state }, readLives(&catalog)) != nil || len(catalog.Lives) == 0 || s.markChanges(ctx, seen) != nil {
				return nil // an outage is logged elsewhere
			}
			return s.deleteDropped(ctx, blobs.ModelFolder, catalog.Lives)
		})
		if err != nil && ctx.Err() == nil {
			s.objects.log.Warn("can't delete the weights of retired versions", "error", err)
		}
	}
}

func (s *ledger) deleteDropped(ctx context.Context, folder string, lives map[store.Digest]store.Life) error {
	for object, err := range s.bucket.List(ctx, folder, "") {
		if file := blobs.FileOf(object); err == nil && lives[file.Model].Drops(file.Name) {
			err = s.bucket.Delete(ctx, object)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func readLives(c *store.Catalog) read {
	return func(b batch) {
		c.Lives = nil
		var model, record []byte
		each(b, `SELECT model, record FROM lives`, nil, []any{&model, &record}, func() error { return c.AddLife(model, record) })
	}
}
