package external

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/coalesce"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
)

const loading = "a restore has not finished: run it again"

var (
	errUsed = fmt.Errorf("the database %w. A restore undoes nothing there: restore into a new cluster", store.ErrNewer)
	errLost = errors.New("the bucket shows results, requests or switches that neither the database nor the backup has: " +
		"bring the database back, or add --accept-loss to keep the bucket's results and open work, and give up the rest")
)

// A Loader is a store.Target. It gives up nothing that the database or the bucket has, whatever loss is accepted, so it needs
// a database that is empty or behind the backup. It then believes nothing else of either, and writes the whole log again.
// A Load of the same backup goes on where one was interrupted.
type Loader struct {
	Store *Store
	// Above is a counter that the new incarnation's must exceed.
	Above uint64
	// Progress may be nil.
	Progress func(done, total int)
	// Unite is keyring.Unite, under the cluster's master keys. If it is nil, the later of the backup's keyring and the storage's is kept.
	Unite func(base, other store.Keyring) store.Keyring
	// Presumed are those of the backup's erased tenants that may have been added again since. If the bucket has later results, its own keyring decides.
	Presumed []string
	// AsOf says that the operator has chosen the backup in order to leave out whatever came after it.
	AsOf bool
	// Unkept has the hashes of another cluster's tokens that must not work here, though an earlier Load may have kept them.
	Unkept []string
}

// Load lets the database serve nobody until it has begun a new incarnation. With acceptLoss it takes a bucket that has gone on
// since the backup, and indexes its later segments.
func (l Loader) Load(ctx context.Context, c *store.Contents, from store.Blobs, acceptLoss bool) error {
	if err := l.Store.found(ctx, emptied); err != nil {
		return err
	}
	r := l.Store.newRepair(loading)
	follows, err := r.followsSource(ctx, c)
	if err != nil {
		return err
	} else if !follows && (l.AsOf || c.Cluster != r.cluster) {
		return errFilled
	}
	if err := r.beginLoad(ctx, c, from, acceptLoss, l.Presumed); err != nil {
		return err
	}
	if follows {
		if err := r.noteSource(ctx, c); err != nil {
			return err
		}
	}
	if _, err := r.Migrate(ctx); err != nil { // further, if the database was an earlier release's
		return err
	}
	if err := r.stepWithin(ctx, scanTime, forgetLater); err != nil {
		return err
	}
	if err := patiently(ctx, func(ctx context.Context) error { return r.ensureMarker(ctx, r.now.Head) }); err != nil {
		return err
	}
	if err := r.loadKeyring(ctx, datedKeyring{c.Keyring, c.Incarnation.Counter}, l.Unite); err != nil {
		return err
	}
	if err := r.loadFiles(ctx, c, from); err != nil { // first, since a segment's leaf needs its model's card
		return err
	}
	begun := map[uint64][]store.JobStatus{} // by their first segments
	for _, j := range c.Jobs {
		if len(j.Runs) > 0 && !j.Lost {
			begun[j.Begun()] = append(begun[j.Begun()], j)
		}
	}
	for r.origin = c.Incarnation.Counter; ; {
		if l.Progress != nil {
			l.Progress(int(r.now.Head.Number), int(c.Head.Number))
		}
		if r.now.Head.Number >= c.Head.Number {
			break
		}
		if err := r.loadSegment(ctx, from, r.now.Head.Number+1, c, begun[r.now.Head.Number+1]); err != nil {
			return err
		}
	}
	if err := r.loadCatalog(ctx, c, l.Unkept); err != nil {
		return err
	}
	if err := r.loadOpen(ctx, c); err != nil {
		return err
	}
	if err := r.loadJobs(ctx, c, from); err != nil {
		return err
	}
	if r.open = nil; acceptLoss {
		if _, err := r.catchUp(ctx); err != nil {
			return err
		}
	}
	return r.finish(ctx, max(l.Above, c.Incarnation.Counter))
}

// beginLoad takes the repair's first step, unless the load would undo or hide something.
func (r *repair) beginLoad(ctx context.Context, c *store.Contents, from store.Blobs, acceptLoss bool, presumed []string) error {
	lastMarked, unknownChange, err := r.survey(ctx, c.Head)
	if err != nil {
		return err
	}
	markersFit, err := c.Extends(ctx, from, lastMarked)
	if err != nil {
		return err
	}
	bucketGoesOn := false
	if lastMarked.Number > c.Head.Number {
		marked, err := r.bucket.ReadMarker(ctx, c.Head.Number)
		bucketGoesOn = c.Head.Number == 0 || marked == c.Head
		if err != nil && !errors.Is(err, store.ErrNotFound) {
			return err
		}
	}
	copied, err := r.copiedKeyring(ctx)
	if err != nil {
		return err
	}
	if bucketGoesOn && !copied.IsNone() {
		for _, tenant := range presumed {
			delete(c.Tokens.Revoked, store.ErasedEntry(tenant))
		}
	}
	var backedUp string // the marker of the backup's last change, if it was taken from this bucket's cluster
	if c.Cluster == r.cluster {
		backedUp = state{Incarnation: c.Incarnation, Changes: int64(c.Promises)}.changeName()
	}
	// The tokens, the publications and the files are only added to, so they need no comparing.
	var held store.Contents
	var keyrings []store.Keyring
	return r.stepWithin(ctx, scanTime, func(t *txn) error {
		backup := fmt.Sprintf("%s %v %d %d %x", c.Cluster, c.Incarnation, c.Term, c.Index, c.Head.Hash)
		resumes := t.Old == loading && t.Loading == backup
		if held.Head = t.Head; resumes { // the earlier Load may have taken later lives and open work from the bucket
			held.Catalog.Lives, held.Open, held.Jobs = nil, nil, nil
		}
		if !fitsKeyring(c, only(keyrings)) || !fitsKeyring(c, copied.Keyring) {
			return errUsed
		}
		if t.Old == loading && acceptLoss && bucketGoesOn && t.Head.Number > c.Head.Number { // an earlier Load had begun to catch up
			held.Head, held.Open, held.Jobs = c.Head, nil, nil
		}
		switch includes, err := c.Includes(ctx, from, &held); {
		case err != nil:
			return err
		case !includes, !markersFit && !bucketGoesOn:
			return errUsed
		case !acceptLoss && (!markersFit || max(t.changeName(), backedUp) < unknownChange):
			return errLost // which the new incarnation would hide
		case !acceptLoss && !slices.Contains([]string{"", emptied, loading}, t.Old):
			return store.ErrMayLack
		}
		t.Changes = max(t.Changes, int64(c.Promises)) // so that a later backup may update this one
		t.Jobs, t.JobReach = max(t.Jobs, c.JobCounts.Last), max(t.JobReach, c.JobCounts.Reach)
		t.setFormat(c.Format.Restored())
		if !resumes {
			t.forgetLog()
			t.Loading = backup
		}
		return nil
	}, readKeyring(&keyrings), readHeaders(&held.Open), readChanges(&held.Changes), readUnfiledJobs(&held.Jobs), readLives(&held.Catalog))
}

// forgetLog empties all that is derived from the segments. The open requests and the jobs stay until the backup's replace them,
// so that a backup which lacks them is still refused.
func (t *txn) forgetLog() {
	t.Queue(`TRUNCATE outcomes, segments, recent_segments, tallies, usage`)
	t.Head, t.Time, t.Expired = store.Head{}, time.Time{}, store.Position{}
	t.Uncounted, t.Counted, t.Thinned, t.Erasing, t.Erased = 0, 0, 0, 0, 0
}

// forgetLater completes forgetLog, in the tables that an earlier release's database gets only after that.
func forgetLater(t *txn) error {
	t.Queue(`DELETE FROM jobs WHERE filed > $1`, t.Head.Number)
	t.forgetHeaders()
	return nil
}

// fitsKeyring reports whether one keyring can serve for both a backup and the storage that has this one.
func fitsKeyring(c *store.Contents, own store.Keyring) bool {
	if c.Keyring.Serial == 0 {
		return own.Serial == 0 || own.PlainIDs || c.Head.Number == 0 && len(c.Open) == 0
	}
	return own.Serial == 0 || own.ID == c.Keyring.ID
}

// readHeaders reads the open requests without their inputs.
func readHeaders(into *[]store.Request) read {
	return func(b batch) {
		*into = nil
		var tenant, id, header []byte
		var accepted int64
		each(b, `SELECT tenant, id, header, accepted FROM open_requests`, nil, []any{&tenant, &id, &header, &accepted}, func() error {
			r := store.Request{Accepted: time.Unix(0, accepted)}
			_, err := store.CutGeneration(header, &r.Header)
			r.Header.Key = store.Key{Tenant: string(tenant), ID: string(id)}
			*into = append(*into, r)
			return err
		})
	}
}

// survey returns the bucket's last marked head and its last marker of a change, unless the database and the backup both have them.
func (s *ledger) survey(ctx context.Context, backup store.Head) (last store.Head, change string, _ error) {
	var now state
	err := patiently(ctx, func(ctx context.Context) error {
		return s.commitAsOperator(ctx, func(t *txn) error { now = t.state; return nil })
	})
	if err != nil {
		return last, "", err
	}
	marker, err := s.bucket.Last(ctx, blobs.MarkerFolder, blobs.MarkerName(min(now.Head.Number, backup.Number)))
	if err == nil && marker != "" {
		last, err = s.bucket.ReadListedMarker(ctx, marker)
	}
	if err == nil {
		change, err = s.bucket.Last(ctx, changeFolder, now.changeName())
	}
	return last, change, err
}

// loadSegment undoes nothing that the keyring says has been done to the bucket's copy: its encryption, an erasure or an expiry.
func (r *repair) loadSegment(ctx context.Context, from store.Blobs, number uint64, c *store.Contents, begun []store.JobStatus) error {
	data, err := from.Get(ctx, store.Blob{Number: number})
	if lost, ok := errors.AsType[*store.LostBody](err); ok {
		return r.loadRemains(ctx, lost, c, begun)
	} else if err != nil {
		return err
	}
	head := store.BlobOf(number, data)
	if r.ring.Disposal.Stale(data) {
		if data, err = r.bucket.ReadSegment(ctx, head); err != nil {
			return fmt.Errorf("the backup's segment %d is from before store migrate, and the bucket's can't be read: %w", number, err)
		}
	}
	segment, err := store.ParseSegment(data)
	if err != nil {
		return fmt.Errorf("segment %d: %w", number, err)
	}
	data, _ = r.ring.Disposal.Thin(data)
	if err := cmp.Or(r.bucket.WriteSegment(ctx, head, data), r.bucket.WriteJobs(ctx, head, segment.Period, begun, nil)); err != nil {
		return err
	}
	return r.extend(ctx, segment, head)
}

func (r *repair) loadFiles(ctx context.Context, c *store.Contents, from store.Blobs) error {
	for _, list := range c.Files {
		var data []byte
		for _, hash := range list.Blobs {
			blob, err := from.Get(ctx, store.Blob{Hash: hash})
			if err != nil {
				return err
			}
			data = append(data, blob...)
		}
		if err := r.bucket.Put(ctx, blobs.FileName(list.File.Model, list.File.Name), data); err != nil {
			return err
		}
	}
	return r.stepWithin(ctx, scanTime, func(t *txn) error {
		for name, data := range c.Cached {
			t.putCached(name, data)
		}
		return nil
	})
}

// loadCatalog takes a step for each publication, since their transactions' counters keep them in order.
func (r *repair) loadCatalog(ctx context.Context, c *store.Contents, unkept []string) error {
	for name, models := range c.Catalog.Published {
		for _, model := range models {
			if err := r.step(ctx, func(t *txn) error { t.publish(name, model); return nil }); err != nil {
				return err
			}
		}
	}
	for model, life := range c.Catalog.Lives {
		if err := r.step(ctx, func(t *txn) error { t.setLife(model, life); return nil }); err != nil {
			return err
		}
		if err := r.deleteDropped(ctx, blobs.FileName(model, ""), c.Catalog.Lives); err != nil {
			return err
		}
	}
	var saved []store.Tokens
	var before store.Active
	return r.stepWithin(ctx, scanTime, func(t *txn) error {
		after := store.Active{}
		for slot, version := range c.Catalog.Active {
			version.Since = t.Counter
			after[slot] = version
		}
		t.replaceActive(before, after)
		for _, name := range c.Changes {
			t.noteChange(name)
		}
		tokens := store.Tokens{}
		tokens.Merge(c.Tokens)
		for _, hash := range unkept {
			if only(saved).Issued[hash] != "" {
				tokens.Revoked[hash] = true
			}
		}
		t.mergeTokens(saved, tokens)
		return nil
	}, readTokens(&saved), readActive(&before))
}

// loadOpen puts a backup's requests in place of the database's. If an earlier Load has gone on to later segments, it had done this first.
func (r *repair) loadOpen(ctx context.Context, c *store.Contents) error {
	if r.now.Head != c.Head {
		return nil
	}
	earlier := r.now.Sequence
	for requests := range slices.Chunk(c.Open, coalesce.MaxGroup) {
		if err := r.step(ctx, func(t *txn) error { t.reopen(requests); return nil }); err != nil {
			return err
		}
	}
	return r.stepWithin(ctx, scanTime, func(t *txn) error { t.Queue(`DELETE FROM open_requests WHERE sequence <= $1`, earlier); return nil })
}
