package external

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/codec"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/coalesce"
	"github.com/sliceproof/sliceproof/internal/store/external/bucket"
)

const loading = "a restore has not finished: run it again"

var (
	errUsed = errors.New("the database has requests, outcomes, switches or limits that the backup lacks: restore into an empty one")
	// ErrLost means that the storage has served, and its database has since lost that.
	ErrLost = errors.New("the bucket shows results, requests or switches that neither the database nor the backup has: " +
		"bring the database back, or run sliceproof store go-on")
)

// Load is Stage, and then opens the storage.
func (s *Store) Load(ctx context.Context, c *store.Contents, progress func(done, total int)) error {
	open, err := s.Stage(ctx, c, progress)
	if err != nil {
		return err
	}
	return open(ctx)
}

// Stage copies another store's contents in. The database serves nobody until open has begun a new incarnation.
// Stage gives up nothing, so it refuses a database that has accepted a request or a switch, or was loaded from contents that
// these don't include, or whose log is not a beginning of the other's. A second Stage copies only the segments that the first did not.
func (s *Store) Stage(ctx context.Context, c *store.Contents, progress func(done, total int)) (open func(context.Context) error, _ error) {
	return s.stage(ctx, c, progress, nil)
}

// StageOnce is Stage, but never closes storage that has been opened with these contents. For that it returns no function.
func (s *Store) StageOnce(ctx context.Context, c *store.Contents, progress func(done, total int)) (open func(context.Context) error, _ error) {
	before, err := s.current(ctx)
	if err != nil {
		return nil, err
	}
	name, err := s.Name(ctx)
	if err != nil {
		return nil, err
	}
	if loaded, err := s.holds(ctx, before, c.Point); err != nil || loaded && name != "" {
		return nil, err
	}
	return s.stage(ctx, c, progress, &before.Incarnation)
}

// stage begins only while the database is still in an incarnation, if it is given one.
func (s *Store) stage(
	ctx context.Context, c *store.Contents, progress func(done, total int), in *store.Incarnation,
) (open func(context.Context) error, _ error) {
	r := s.newRepair(loading)
	if err := r.load(ctx, c, progress, in); err != nil {
		return nil, err
	}
	return func(ctx context.Context) error { return r.finish(ctx, c.Incarnation) }, nil
}

func (r *repair) load(ctx context.Context, c *store.Contents, progress func(done, total int), in *store.Incarnation) error {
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
		if in != nil && t.Incarnation != *in {
			return errors.New("another restore has opened the database meanwhile: run this again")
		}
		if t.Sequence != t.Loaded || t.Switched || !c.Point.MayFollow(t.Backup) {
			return errUsed
		}
		switch fits, err := earlier.within(ctx, c, t.Head); {
		case err != nil:
			return err
		case !fits:
			return errUsed
		case !markersFit || t.changeName() < unknownChange:
			return ErrLost // which the new incarnation would hide
		}
		t.Backup, t.Name = c.Point, cmp.Or(t.Name, rand.Text())
		return nil
	}, earlier.readOpen, earlier.readSwitches)
	if err != nil {
		return err
	}
	if err := r.bucket.Create(ctx, nameObject, []byte(rand.Text())); err != nil && !errors.Is(err, bucket.ErrExists) {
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

// nameObject holds the bucket's part of the storage's name.
const nameObject = "name"

// Name returns what tells this database and this bucket from any other two, whatever their URLs. Each gets a random name
// when it is first loaded, and until both have one the result is empty.
func (s *Store) Name(ctx context.Context) (string, error) {
	now, err := s.current(ctx)
	if err != nil || now.Name == "" {
		return "", err
	}
	name, err := s.bucket.Get(ctx, nameObject)
	if errors.Is(err, store.ErrNotFound) {
		return "", nil
	}
	return now.Name + " " + string(name), err
}

// holds reports whether a Load of contents at that point has finished, into this database and this bucket. They may have
// been used since.
func (s *Store) holds(ctx context.Context, now state, p store.Point) (bool, error) {
	if now.Backup != p || now.Old == loading || now.Old == givenUp {
		return false, nil
	}
	last, err := s.lastIncarnation(ctx)
	return last >= now.Incarnation.Counter, err
}

// WasOpened reports whether the bucket shows that a Load has finished, into any database.
func (s *Store) WasOpened(ctx context.Context) (bool, error) {
	last, err := s.lastIncarnation(ctx)
	return last > 1, err
}

const givenUp = "it was given up, and the cluster has moved to other storage: start the gateways from the folders that that move wrote"

// GiveUp stops a database from serving, so that a gateway whose configuration is out of date can confirm nothing there.
// It spares the database of the storage whose Name is kept.
func (s *Store) GiveUp(ctx context.Context, kept string) error {
	now, err := s.current(ctx)
	if database, _, _ := strings.Cut(kept, " "); err != nil || now.Cluster == "" || now.Name == database {
		return err
	}
	return s.newRepair(givenUp).step(ctx, func(*txn) error { return nil })
}

// current returns the state, which is zero in an empty database.
func (s *Store) current(ctx context.Context) (now state, _ error) {
	err := patiently(ctx, func(ctx context.Context) error {
		return s.commit(ctx, func(t *txn) error { now = t.state; return nil })
	})
	if errors.Is(err, errOld) {
		return state{}, nil
	}
	return now, explain(err)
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
