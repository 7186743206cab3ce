package external

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"golang.org/x/time/rate"

	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
)

// models are the calls about files, cached values and the catalog.
type models struct {
	*ledger
	lost     *lossWatch
	absences *rate.Limiter // of the reports of files that a caller has asked for, and that may never have existed
}

func newModels(l *ledger, lost *lossWatch) *models {
	return &models{l, lost, rate.NewLimiter(rate.Every(lossesLast), 1)}
}

func (s *models) PutFile(ctx context.Context, model store.Digest, name string, data []byte) error {
	return retry(ctx, func() error { return s.bucket.Put(ctx, blobs.FileName(model, name), data) })
}

// File does not wait for a damaged file to be mended, since the caller may hold a turn that the readers of whole files need.
func (s *models) File(ctx context.Context, model store.Digest, name string) (data []byte, _ error) {
	var damage error
	err := retry(ctx, func() (err error) {
		if data, err = s.readFile(ctx, blobs.FileName(model, name)); errors.Is(err, bucket.ErrDamaged) {
			damage, err = store.Unavailable(&rpc.Error{Code: store.MissingCode, Message: err.Error()}), nil
		}
		return err
	})
	return data, cmp.Or(damage, err)
}

func (s *models) HasFiles(ctx context.Context, model store.Digest, life store.Life) (bool, error) {
	return s.bucket.HasFiles(ctx, model, life)
}

func (s *models) readFile(ctx context.Context, object string) ([]byte, error) {
	data, err := s.bucket.Get(ctx, object)
	if !errors.Is(err, store.ErrNotFound) {
		s.lost.reportLoss(ctx, object, err)
	} else if s.absences.Allow() { // a caller may ask for any version, and needs no database to hear that there is none
		go s.lost.reportLoss(context.WithoutCancel(ctx), object, err)
	}
	return data, err
}

func (s *models) PutCached(ctx context.Context, model store.Digest, name string, data []byte) error {
	if len(data) > store.MaxCached {
		return fmt.Errorf("%w: the value is too large", store.ErrInvalid)
	}
	return s.transact(ctx, func(t *txn) { t.putCached(store.ModelKey{Model: model, Name: name}, data) })
}

func (t *txn) putCached(name store.ModelKey, data []byte) {
	t.Queue(`INSERT INTO cached_values VALUES ($1, $2, $3) ON CONFLICT (model, name) DO UPDATE SET data = $3`,
		name.Model[:], []byte(name.Name), append([]byte{}, data...)) // nil would be NULL
}

func (s *models) Cached(ctx context.Context, model store.Digest, name string) (data []byte, _ error) {
	var found bool
	value := func(b batch) {
		found = false
		each(b, `SELECT data FROM cached_values WHERE model = $1 AND name = $2`,
			[]any{model[:], []byte(name)}, []any{&data}, func() error { found = true; return nil })
	}
	err := s.look(ctx, onlyRead, value)
	if err == nil && !found {
		err = store.ErrNotFound
	}
	return data, err
}

func (s *models) Publish(ctx context.Context, name string, model store.Digest) error {
	return s.change(ctx, func(t *txn) { t.publish(name, model); t.Changes++ })
}

func (t *txn) publish(name string, model store.Digest) {
	t.Queue(`INSERT INTO published VALUES ($1, $2, $3) ON CONFLICT DO NOTHING`, []byte(name), model[:], t.Counter)
	t.fill("published")
}

// The refusal of a switch or a retirement is kept among the switches, since another attempt may come once its reason has passed.
const recordRefusal = `INSERT INTO switches VALUES ($1) ON CONFLICT DO NOTHING`

func refusalOf(id store.Digest) []byte { return append(id[:], "refused"...) }

func (s *models) Activate(ctx context.Context, to store.Switch) error {
	id := to.ID()
	refusal := refusalOf(id)
	var made, found bool
	var active store.Active
	var catalog store.Catalog
	var verdict error
	err := s.change(ctx, func(t *txn) {
		switch verdict = nil; {
		case made:
		case !found, catalog.Lives[to.Model].IsRetired(to.Name):
			t.Queue(recordRefusal, refusal)
			verdict = store.ErrNotFound
		case active.Last(to.Name) != to.After:
			verdict = store.ErrSwitched
		default:
			t.Queue(`INSERT INTO switches VALUES ($1)`, id[:])
			t.fill("switches")
			after := maps.Clone(active)
			after.Apply(to, t.Counter)
			t.replaceActive(active, after)
			t.Changes++
		}
	}, readValue(&made, `SELECT EXISTS (SELECT FROM switches WHERE id = $1)`, id[:]),
		readValue(&found, `SELECT EXISTS (SELECT FROM published WHERE name = $1 AND model = $2)
			AND NOT EXISTS (SELECT FROM switches WHERE id = $3)`, []byte(to.Name), to.Model[:], refusal),
		readActive(&active), readLives(&catalog))
	if err != nil {
		return err
	}
	return verdict
}

// replaceActive writes the rows that differ.
func (t *txn) replaceActive(before, after store.Active) {
	for slot, version := range before {
		if after[slot] != version {
			t.Queue(`DELETE FROM active WHERE name = $1`, []byte(slot))
		}
	}
	for slot, version := range after {
		if before[slot] != version {
			t.Queue(`INSERT INTO active VALUES ($1, $2, $3, $4)`, []byte(slot), version.Model[:], version.Since, int64(version.Target))
			t.fill("active")
		}
	}
}

func (s *models) Catalog(ctx context.Context) (*store.Catalog, error) {
	var c store.Catalog
	if err := s.look(ctx, onlyRead, readCatalog(&c)); err != nil {
		return nil, err
	}
	return &c, nil
}

func readCatalog(c *store.Catalog) read {
	return func(b batch) {
		readActive(&c.Active)(b)
		readPublished(&c.Published)(b)
		readLives(c)(b)
	}
}

func readActive(into *store.Active) read { return readActiveWhere(into, "true") }

// readActiveFor reads only what store.Active.For needs for some requests, since a canary may have thousands of rows.
func readActiveFor(into *store.Active, requests ...store.Header) read {
	var slots [][]byte
	asked := map[[2]string]bool{}
	for _, h := range requests {
		if pair := [2]string{h.ModelName, h.Key.Tenant}; !asked[pair] {
			slots, asked[pair] = append(slots, []byte(h.ModelName), []byte(store.Slot(h.ModelName, h.Key.Tenant))), true
		}
	}
	return readActiveWhere(into, "name = ANY($1)", slots)
}

func readActiveWhere(into *store.Active, condition string, args ...any) read {
	return func(b batch) {
		active := store.Active{}
		*into = active
		var name, model []byte
		var since, target int64
		each(b, `SELECT name, model, since, target FROM active WHERE `+condition, args, []any{&name, &model, &since, &target}, func() error {
			active[string(name)] = store.Version{Model: store.Digest(model), Since: since, Target: time.Duration(target)}
			return nil
		})
	}
}

func readPublished(into *map[string][]store.Digest) read {
	return func(b batch) {
		published := map[string][]store.Digest{}
		*into = published
		var name, model []byte
		each(b, `SELECT name, model FROM published ORDER BY since, model`, nil, []any{&name, &model}, func() error {
			published[string(name)] = append(published[string(name)], store.Digest(model))
			return nil
		})
	}
}
