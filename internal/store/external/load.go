package external

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/codec"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/coalesce"
)

const loading = "a restore has not finished: run it again"

var errUsed = errors.New("the database has requests, outcomes or switches that the backup lacks: restore into an empty one")

// Load copies another store's contents in, and begins a new incarnation. It gives up nothing, so it refuses
// a database that has accepted a request or a switch, or whose log is not a beginning of the other's. A second Load
// copies only the segments that the first did not.
func (s *Store) Load(ctx context.Context, c *store.Contents, progress func(done, total int)) error {
	r := &repair{Store: s, unfinished: loading}
	err := r.step(ctx, func(t *txn) error {
		if t.Sequence != t.Loaded || t.Switched || t.Head.Number > c.Head.Number {
			return errUsed
		}
		if t.Head.Number == 0 {
			return nil
		}
		data, err := c.Segment(ctx, t.Head.Number)
		if err == nil && sha256.Sum256(data) != t.Head.Hash {
			return errUsed
		}
		return err
	})
	if err != nil {
		return err
	}
	for {
		if err := patiently(ctx, func(ctx context.Context) error { return r.ensureMarker(ctx, r.now.Head) }); err != nil {
			return err
		}
		progress(int(r.now.Head.Number), int(c.Head.Number))
		if r.now.Head.Number == c.Head.Number {
			break
		}
		if err := r.loadSegment(ctx, c, r.now.Head.Number+1); err != nil {
			return err
		}
	}
	for _, load := range []func(context.Context, *store.Contents) error{r.loadFiles, r.loadCatalog, r.loadOpen} {
		if err := load(ctx, c); err != nil {
			return err
		}
	}
	return r.finish(ctx, c.Incarnation)
}

func (r *repair) loadSegment(ctx context.Context, c *store.Contents, number uint64) error {
	data, err := c.Segment(ctx, number)
	if err != nil {
		return err
	}
	segment, err := store.ParseSegment(data)
	if err != nil {
		return fmt.Errorf("segment %d: %w", number, err)
	}
	head := store.Head{Number: number, Hash: sha256.Sum256(data)}
	if err := r.bucket.Put(ctx, segmentName(head), data); err != nil {
		return err
	}
	return r.extend(ctx, segment, head)
}

func (r *repair) loadFiles(ctx context.Context, c *store.Contents) error {
	for _, name := range c.Files {
		data, err := c.File(ctx, name)
		if err == nil {
			err = r.bucket.Put(ctx, fileName(name.Model, name.Name), data)
		}
		if err != nil {
			return err
		}
	}
	return r.step(ctx, func(t *txn) error {
		for name, data := range c.Cached {
			t.putCached(name, data)
		}
		return nil
	})
}

// loadCatalog takes a step for each publication, since their transactions' counters keep them in order.
func (r *repair) loadCatalog(ctx context.Context, c *store.Contents) error {
	for name, models := range c.Catalog.Published {
		for _, model := range models {
			if err := r.step(ctx, func(t *txn) error { t.publish(name, model); return nil }); err != nil {
				return err
			}
		}
	}
	var saved []store.Tokens
	return r.step(ctx, func(t *txn) error {
		for name, version := range c.Catalog.Active {
			t.activate(name, version.Model, fmt.Sprint("load ", t.counter))
		}
		t.mergeTokens(saved, c.Tokens)
		return nil
	}, readTokens(&saved))
}

func (r *repair) loadOpen(ctx context.Context, c *store.Contents) error {
	err := r.step(ctx, func(t *txn) error { t.queue(`DELETE FROM open_requests`); return nil })
	for requests := range slices.Chunk(c.Open, coalesce.MaxGroup) {
		if err != nil {
			break
		}
		var group []submission
		for _, request := range requests {
			group = append(group, submission{request: request, record: codec.Marshal(request)})
		}
		err = r.step(ctx, func(t *txn) error { t.open(group); t.Loaded = t.Sequence; return nil })
	}
	return err
}
