package external

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/codec"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/coalesce"
)

const loading = "a restore has not finished: run it again"

var (
	errUsed = errors.New("the database has requests, outcomes, switches or limits that the backup lacks: restore into an empty one")
	// errLost means that the storage has served, and its database has since lost that.
	errLost = errors.New("the bucket shows results, requests or switches that neither the database nor the backup has: " +
		"bring the database back, or run sliceproof store go-on")
)

// Load copies another store's contents in. The database serves nobody until Load has begun a new incarnation.
// It gives up nothing, so it refuses a database that has accepted a request or a switch, or was loaded from contents that
// these don't include, or whose log is not a beginning of the other's. A second Load copies only the segments that the first did not.
func (s *Store) Load(ctx context.Context, c *store.Contents, progress func(done, total int)) error {
	r := s.newRepair(loading)
	if err := r.load(ctx, c, progress); err != nil {
		return err
	}
	return r.finish(ctx, c.Incarnation)
}

func (r *repair) load(ctx context.Context, c *store.Contents, progress func(done, total int)) error {
	lastMarked, unknownChange, err := r.survey(ctx)
	if err != nil {
		return err
	}
	markersFit, err := includes(ctx, c, lastMarked)
	if err != nil {
		return err
	}
	var earlier earlierLoad
	err = r.step(ctx, func(t *txn) error {
		if t.Sequence != t.Loaded || t.Switched || !c.Point.MayFollow(t.Backup) {
			return errUsed
		}
		switch fits, err := earlier.within(ctx, c, t.Head); {
		case err != nil:
			return err
		case !fits:
			return errUsed
		case !markersFit || t.changeName() < unknownChange:
			return errLost // which the new incarnation would hide
		}
		t.Backup = c.Point
		return nil
	}, earlier.readOpen, earlier.readSwitches)
	if err != nil {
		return err
	}
	if err := patiently(ctx, func(ctx context.Context) error { return r.ensureMarker(ctx, r.now.Head) }); err != nil {
		return err
	}
	if err := r.loadFiles(ctx, c); err != nil { // first, since a segment's leaf needs its model's card
		return err
	}
	for {
		progress(int(r.now.Head.Number), int(c.Head.Number))
		if r.now.Head.Number == c.Head.Number {
			break
		}
		if err := r.loadSegment(ctx, c, r.now.Head.Number+1); err != nil {
			return err
		}
	}
	for _, load := range []func(context.Context, *store.Contents) error{r.loadCatalog, r.loadOpen} {
		if err := load(ctx, c); err != nil {
			return err
		}
	}
	return nil
}

// loadedSwitch begins the name, among the database's switches, of one that a backup had.
const loadedSwitch = "loaded "

// An earlierLoad is what an earlier backup has put in the database, and a new one would replace.
type earlierLoad struct {
	open     map[store.Header]bool
	switches map[string]bool
}

func (e *earlierLoad) readOpen(b batch) {
	e.open = map[store.Header]bool{}
	var tenant, id, header []byte
	each(b, `SELECT tenant, id, header FROM open_requests`, nil, []any{&tenant, &id, &header}, func() error {
		var h store.Header
		err := codec.Unmarshal(header, &h)
		h.Key = store.Key{Tenant: string(tenant), ID: string(id)}
		e.open[h] = true
		return err
	})
}

func (e *earlierLoad) readSwitches(b batch) {
	e.switches = map[string]bool{}
	var id []byte
	each(b, `SELECT id FROM switches`, nil, []any{&id}, func() error {
		if name, loaded := strings.CutPrefix(string(id), loadedSwitch); loaded {
			e.switches[name] = true
		}
		return nil
	})
}

// within reports whether the contents have all of it, and the log that ends in head.
func (e *earlierLoad) within(ctx context.Context, c *store.Contents, head store.Head) (bool, error) {
	for _, name := range c.Switches {
		delete(e.switches, name)
	}
	for _, request := range c.Open {
		delete(e.open, request.Header)
	}
	if len(e.switches) > 0 {
		return false, nil
	}
	return store.Decides(ctx, c.Segment, head, c.Head, e.open)
}

// survey returns the bucket's last marked head and the marker of a change, if they are beyond the database's.
func (s *Store) survey(ctx context.Context) (last store.Head, change string, _ error) {
	var now state
	err := patiently(ctx, func(ctx context.Context) error {
		return explain(s.commit(ctx, func(t *txn) error { now = t.state; return nil }))
	})
	if err != nil {
		return last, "", err
	}
	var marker string
	for marker, err = range s.bucket.List(ctx, markerFolder, markerName(now.Head.Number)) {
	}
	if err == nil && marker != "" {
		last, err = s.readListedMarker(ctx, marker)
	}
	if err == nil {
		change, err = s.bucket.Next(ctx, changeFolder, now.changeName())
	}
	return last, change, err
}

// includes reports whether the log that ends in a head is a beginning of the contents' log.
func includes(ctx context.Context, c *store.Contents, head store.Head) (bool, error) {
	if head.Number == 0 || head.Number > c.Head.Number {
		return head.Number == 0, nil
	}
	data, err := c.Segment(ctx, head.Number)
	return sha256.Sum256(data) == head.Hash, err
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
			t.activate(store.Switch{Name: name, Model: version.Model, Nonce: fmt.Sprint("load ", t.counter)})
		}
		for _, name := range c.Switches {
			t.queue(`INSERT INTO switches VALUES ($1) ON CONFLICT DO NOTHING`, []byte(loadedSwitch+name))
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
