// Package cold is the bucket to which the built-in stores move their old segments, in packs (archive/move.go).
//
// It promises that what it returns matches its hash, that Write succeeds only once the pack has been read back, and that
// only the bucket's own answer counts as store.ErrColdLost. It imports packages store, bucket and cluster.
package cold

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
)

// A Tier is safe for concurrent use.
type Tier struct {
	// MayWrite, if it is set before any call, is asked just before each pack is written.
	MayWrite func(context.Context) error
	// Incarnation, if it is set before any call, gives the writer's, which ends the object of each pack that it writes.
	Incarnation func() uint64

	*source
	hot time.Duration
	// version is that of a BackupPack, or else empty.
	version string
}

// A source is a bucket that has packs.
type source struct {
	objects *bucket.Bucket
	// doubting lets one Read at a time hold a whole pack in memory.
	doubting *semaphore.Weighted
	silent   atomic.Bool
	// successors has, for a backup's packVersion that is gone, the version that has its segments now.
	successors sync.Map
}

func newSource(objects *bucket.Bucket) *source {
	return &source{objects: objects, doubting: semaphore.NewWeighted(1)}
}

// Open returns nil if the cluster has no cold tier. It makes no call.
func Open(config *cluster.Config) (*Tier, error) {
	if config.Cold == nil {
		return nil, nil
	}
	objects, err := bucket.Open(config.Cold.Bucket, config.Cluster, bucket.Persistently)
	if err != nil {
		return nil, err
	}
	return &Tier{source: newSource(objects), hot: config.Cold.Hot.Duration}, nil
}

// Period is the most time that one pack covers.
func (t *Tier) Period() time.Duration { return min(max(t.hot/10, time.Second), time.Hour) }

// Due returns when a segment of some time is to be moved. Only segments that are due together share a pack, so stores
// whose clocks differ still make the same packs.
func (t *Tier) Due(made time.Time) time.Time {
	return made.Truncate(t.Period()).Add(t.Period() + t.hot)
}

// Try fails unless the bucket allows all that the stores ask of it.
func (t *Tier) Try(ctx context.Context) error {
	const name = "probe"
	if err := t.objects.Put(ctx, name, nil); err != nil {
		return err
	}
	_, unread := t.objects.Get(ctx, name)
	_, unlisted := t.objects.Next(ctx, name, "")
	t.objects.Delete(ctx, name) // which no store needs to be allowed
	return errors.Join(unread, unlisted)
}

// stamp follows a pack's last segment, where no reader looks.
func (t *Tier) stamp() []byte {
	if t.Incarnation == nil {
		return nil
	}
	return binary.BigEndian.AppendUint64(nil, t.Incarnation())
}

// Write returns once the bucket has given back a pack of just these segments. It writes nothing if this incarnation has written the same.
//
// A store may be paused just after MayWrite, and wake after a restore has undone the expiry that the store was applying. So the write names
// the version that was there before MayWrite. A new incarnation gives other bytes to each pack that it takes on, so the bucket refuses that write.
func (t *Tier) Write(ctx context.Context, p Pack, segments [][]byte) error {
	object := append(p.Encode(segments), t.stamp()...)
	var refusal error
	isThere := false
	err := t.objects.Rewrite(ctx, p.String(), func(there []byte) ([]byte, bool) {
		if isThere = bytes.Equal(there, object); !isThere && t.MayWrite != nil {
			refusal = t.MayWrite(ctx)
		}
		return object, !isThere && refusal == nil
	})
	if err := cmp.Or(refusal, err); err != nil || isThere {
		return err
	}
	back, err := t.ReadPack(ctx, p)
	if err == nil && !slices.EqualFunc(back, segments, bytes.Equal) {
		err = fmt.Errorf("another store has just written %s", p)
	}
	return err
}

// ReadPack returns all of a pack's segments.
func (t *Tier) ReadPack(ctx context.Context, p Pack) ([][]byte, error) {
	segments, err := t.readVersion(ctx, p, t.currentVersion(p))
	if t.version != "" && errors.Is(err, store.ErrColdLost) {
		return t.readSuccessors(ctx, p, err)
	}
	return segments, err
}

// readVersion takes "" for the latest.
func (t *Tier) readVersion(ctx context.Context, p Pack, version string) (_ [][]byte, err error) {
	var object []byte
	if version == "" {
		object, err = t.objects.Get(ctx, p.String())
	} else {
		object, _, err = t.objects.GetVersion(ctx, p.String(), version)
	}
	switch segments := p.decode(object); {
	case errors.Is(err, bucket.ErrNoAnswer):
		return nil, err
	case errors.Is(err, store.ErrNotFound):
		return nil, Missing(p)
	case segments == nil:
		return nil, fmt.Errorf("%w %s, which is damaged", store.ErrColdLost, p)
	default:
		return segments, nil
	}
}

// Missing is the store.ErrColdLost of a pack that is not there.
func Missing(p Pack) error { return fmt.Errorf("%w %s, which is missing", store.ErrColdLost, p) }

// Read returns one segment of a pack.
func (t *Tier) Read(ctx context.Context, p Pack, segment store.Head) ([]byte, error) {
	var data []byte
	version := t.currentVersion(p)
	err := t.watch(func() (err error) {
		data, err = t.objects.GetRange(ctx, p.String(), version, p.slot(segment.Number), 2*offsetSize)
		return err
	})
	if begin, end, ok := extent(data); ok {
		data, err = t.objects.GetRange(ctx, p.String(), version, begin, end-begin)
	}
	if err == nil && store.SegmentHash(data) == segment.Hash || errors.Is(err, bucket.ErrNoAnswer) {
		return data, err
	}
	// The pack may have been thinned between the two calls, or a proxy may have answered. Only the whole can show a loss.
	if err := t.doubting.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer t.doubting.Release(1)
	segments, err := t.ReadPack(ctx, p)
	if err != nil {
		return nil, err
	}
	if data = segments[segment.Number-p.First]; store.SegmentHash(data) != segment.Hash {
		return nil, fmt.Errorf("%s is of another history", p)
	}
	return bytes.Clone(data), nil
}

// List returns the packs in a segment's hundred, of whatever history.
func (t *Tier) List(ctx context.Context, number uint64) (packs []Pack, _ error) {
	err := t.watch(func() error { return t.each(ctx, prefix(number), func(p Pack) { packs = append(packs, p) }) })
	return packs, err
}

// Each calls f with every pack in the bucket.
func (t *Tier) Each(ctx context.Context, f func(Pack)) error { return t.each(ctx, PackFolder, f) }

func (t *Tier) each(ctx context.Context, prefix string, f func(Pack)) error {
	for name, err := range t.objects.List(ctx, prefix, "") {
		if err != nil {
			return err
		}
		if p, ok := parseName(name); ok {
			f(p)
		}
	}
	return nil
}

// Find is Read for a segment whose pack is not known. It returns nil if it gets none.
func (t *Tier) Find(ctx context.Context, segment store.Head) []byte {
	packs, _ := t.List(ctx, segment.Number)
	for _, p := range packs {
		if p.First <= segment.Number && segment.Number <= p.Last.Number {
			if data, err := t.Read(ctx, p, segment); err == nil {
				return data
			}
		}
	}
	return nil
}

// patience is far more than a small call takes.
const patience = 2 * time.Second

// Silent reports whether a small call has outlasted its patience, and the bucket has not been heard from since.
func (t *Tier) Silent() bool { return t.silent.Load() }

func (t *Tier) watch(small func() error) error {
	overdue := time.AfterFunc(patience, func() { t.silent.Store(true) })
	err := small()
	if prompt := overdue.Stop(); !errors.Is(err, context.Canceled) {
		t.silent.Store(!prompt && errors.Is(err, bucket.ErrNoAnswer))
	}
	return err
}
