package archive

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/kv"
)

// An index finds the segment of a request, and the hash of a segment. A segment
// enters it in one atomic batch, so after any crash it is exactly the index of
// some prefix of the log, and of whatever IndexBeyond has added. It therefore needs no write-ahead log of its own.
type index struct {
	db      *kv.DB
	writing sync.Mutex
	broken  atomic.Bool // Pebble met a bad checksum, or failed a read
	// suspect replaces broken while the whole disk fails, since that says nothing of the index.
	suspect atomic.Bool

	saved savedHead // see saved.go
	// returned has the given-up segments that have been entered again since the index was opened (returned.go).
	returned sync.Map
}

// progress says how much of the log an index holds.
type progress struct {
	Head     store.Head
	Outcomes uint64
}

// An entry is the number of the segment that decides a request.
type entry uint64

// UnmarshalCBOR also reads the entries of release 0.1.0, which were pairs of that number and the outcome.
func (e *entry) UnmarshalCBOR(data []byte) error {
	const pair = "\x82"
	_, err := codec.UnmarshalFirst(bytes.TrimPrefix(data, []byte(pair)), (*uint64)(e))
	return err
}

// flushEvery bounds the segments to be read again after a crash.
const flushEvery = 256

// A flush costs more as the index grows. An only store lets one more segment pass between two for each outcomesPerFlush that it has.
const outcomesPerFlush = 50_000

var progressKey = []byte("m")

func hashKey(number uint64) []byte { return binary.BigEndian.AppendUint64([]byte("s"), number) }

func entryKey(k store.Key) []byte {
	key := binary.AppendUvarint([]byte("r"), uint64(len(k.Tenant)))
	return append(append(key, k.Tenant...), k.ID...)
}

func openIndex(dir string, readOnly bool, log *slog.Logger) (*index, progress, error) {
	x := &index{}
	options := &pebble.Options{DisableWAL: true, ReadOnly: readOnly, CacheSize: 96 << 20, MemTableSize: 32 << 20}
	// Only the first level has Bloom filters. The others' would outgrow the cache, and one that is not there costs
	// hundreds of times the block that it saves. Hashes don't compress. See journal/flat-costs.md.
	options.Levels[1].FilterPolicy = pebble.NoFilterPolicy
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	var err error
	if x.db, err = kv.Open(dir, options, log, kv.Owner{Damaged: func(error) { x.broken.Store(true) }, KeepReadable: true}); err != nil {
		return nil, progress{}, err
	}
	var m progress
	found, err := x.get(progressKey, &m)
	// If its manifest is cut short, Pebble may keep its tables and forget their sequence numbers. Their
	// entries are then hidden, and writing more would make a compaction panic.
	if tables, _ := x.db.Tables(); err == nil && !found && len(tables) > 0 {
		err = errors.New("it has tables, and no record of its progress")
	}
	if err != nil {
		x.db.Close()
		return nil, progress{}, err
	}
	x.saved.number = m.Head.Number
	return x, m, nil
}

func (x *index) sound() bool { return !x.broken.Load() && !x.suspect.Load() && x.db.Err() == nil }

func (x *index) get(key []byte, v any) (found bool, err error) {
	value, closer, err := x.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	if err == nil {
		err = codec.Unmarshal(value, v)
		closer.Close()
	}
	if err != nil {
		x.broken.Store(true)
		return false, fmt.Errorf("the archive's index is damaged: %w", err)
	}
	return true, nil
}

// lookup works in parallel, since in a large archive each key mostly waits for memory or the disk.
func (x *index) lookup(keys []store.Key) ([]store.Status, error) {
	const grain = 64
	statuses, errs := make([]store.Status, len(keys)), make([]error, len(keys)/grain+1)
	parallel.Ranges(len(keys), grain, func(lo, hi int) {
		errs[lo/grain] = x.outcomes(keys[lo:hi], statuses[lo:hi])
	})
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	return statuses, nil
}

// outcomes sets the statuses of some keys. Pebble's Get would read a block of the last
// level for each that is new, instead of asking that level's own filter.
func (x *index) outcomes(keys []store.Key, statuses []store.Status) error {
	it, err := x.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return err
	}
	for i := range keys {
		if it.SeekPrefixGE(entryKey(keys[i])) {
			var e entry
			err = codec.Unmarshal(it.Value(), &e)
			statuses[i] = store.DecidedIn(uint64(e), keys[i])
		} else {
			err = it.Error() // the next seek would clear it
		}
		if err != nil {
			break
		}
	}
	if err := errors.Join(err, it.Close()); err != nil {
		x.broken.Store(true)
		return fmt.Errorf("the archive's index is damaged: %w", err)
	}
	return nil
}

// entries are all that the index takes from a segment's body.
type entries struct {
	Keys  []store.Key
	Usage []store.Usage
	// Expired says that the segment has been thinned for its age. It then has no Keys, and is listed for no tenant.
	Expired bool              `cbor:",omitempty"`
	Filed   []store.JobStatus `cbor:",omitempty"`
	// LacksIDs is that of a lost segment's store.Remains.
	LacksIDs bool `cbor:",omitempty"`
}

func entriesOf(s *store.Segment) entries {
	return entries{Keys: store.Keys(s.Outcomes), Usage: s.Usage(), Expired: s.Expired(), Filed: s.Filed}
}

// add enters a segment, after which the index's progress is m.
func (x *index) add(s store.Heading, e entries, m progress) error {
	x.writing.Lock()
	defer x.writing.Unlock()
	batch := x.db.NewBatch()
	defer batch.Close()
	// Setting a key in a batch that has no index of its own can't fail.
	value := codec.Marshal(s.Number)
	for _, k := range e.Keys {
		batch.Set(entryKey(k), value, nil)
	}
	if err := x.addJobs(batch, s.Number, e.Filed); err != nil {
		return err
	}
	if m.Head.Number == s.Number { // one beyond a gap is entered again later
		batch.Set(countedKey, value, nil)
		if err := x.count(batch, s, e); err != nil {
			return err
		}
	}
	batch.Set(hashKey(s.Number), codec.Marshal(s.Hash), nil)
	batch.Set(progressKey, codec.Marshal(m), nil)
	err := batch.Commit(pebble.NoSync)
	// The state has the latest segments' IDs, but not the names that were filed. So only the index can keep those if the segment is lost.
	if err == nil && (s.Number%flushEvery == 0 || len(e.Filed) > 0) {
		var done <-chan struct{}
		if done, err = x.db.AsyncFlush(); err == nil {
			x.saved.get(pendingFlush{done, m.Head.Number})
		}
	}
	return err
}

// forget deletes an expired segment's entries, but for its usage, and for the IDs that have been used again.
func (x *index) forget(s expiry) error {
	x.writing.Lock()
	defer x.writing.Unlock()
	batch := x.db.NewBatch()
	defer batch.Close()
	statuses, err := x.lookup(s.Keys)
	if err != nil {
		return err
	}
	for i, key := range s.Keys {
		if statuses[i].Segment == s.Number {
			batch.Delete(entryKey(key), nil)
		}
	}
	for _, u := range s.Usage {
		batch.Delete(positionKey(u.Tenant, store.PositionAt(s.Time, s.Number)), nil)
	}
	if err := x.forgetJobs(batch, s.Filed); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// remember undoes forget, but for the IDs that have been used again.
func (x *index) remember(s expiry) error {
	x.writing.Lock()
	defer x.writing.Unlock()
	batch := x.db.NewBatch()
	defer batch.Close()
	statuses, err := x.lookup(s.Keys)
	if err != nil || s.Expired {
		return err
	}
	for i, key := range s.Keys {
		if statuses[i].Segment < s.Number {
			batch.Set(entryKey(key), codec.Marshal(s.Number), nil)
		}
	}
	for _, u := range s.Usage {
		batch.Set(positionKey(u.Tenant, store.PositionAt(s.Time, s.Number)), nil, nil)
	}
	if err := x.addJobs(batch, s.Number, s.Filed); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// hasAfter reports whether any later segment has been entered, or may have been.
func (x *index) hasAfter(number uint64) bool {
	it, err := x.db.NewIter(&pebble.IterOptions{LowerBound: hashKey(number + 1), UpperBound: []byte("t")})
	if err != nil {
		return true
	}
	found := it.First()
	return it.Close() != nil || found
}

// sizeAfter counts the entries of the requests that later segments decide.
func (x *index) sizeAfter(segment uint64) (count int, _ error) {
	it, err := x.db.NewIter(&pebble.IterOptions{LowerBound: []byte("r"), UpperBound: []byte("s")})
	if err != nil {
		return 0, err
	}
	for it.First(); it.Valid(); it.Next() {
		var e entry
		if codec.Unmarshal(it.Value(), &e) != nil || uint64(e) > segment {
			count++
		}
	}
	return count, it.Close()
}
