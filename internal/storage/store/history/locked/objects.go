package locked

// This file reads and writes the objects that are named by their hashes, and keeps them locked.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
)

// A ref names one version of an object. The zero value names none.
type ref struct {
	_       struct{} `cbor:",toarray"`
	Hash    store.Digest
	Version string
	// Until is a time, in seconds since 1970, until which the version is known to be locked.
	Until int64
}

const objectFolder = "objects/"

func (r ref) name() string { return fmt.Sprintf("%s%x", objectFolder, r.Hash) }

// A tag stands for one version of an object.
type tag uint64

func tagOf(name, version string) tag {
	sum := sha256.Sum256([]byte(name + "\x00" + version))
	return tag(binary.BigEndian.Uint64(sum[:]))
}

func (r ref) tag() tag { return tagOf(r.name(), r.Version) }

// A tagSet is safe for concurrent use.
type tagSet struct{ tags sync.Map }

func (s *tagSet) add(t tag) { s.tags.Store(t, nil) }

func (s *tagSet) has(t tag) bool {
	_, has := s.tags.Load(t)
	return has
}

func (s *tagSet) hasAny(objects ...ref) bool {
	return slices.ContainsFunc(objects, func(object ref) bool { return s.has(object.tag()) })
}

// A file is some bytes of any length, in parts of at most partBytes.
type file []ref

const partBytes = 32 << 20

// atOnce is how many calls are made to the bucket at a time.
const atOnce = 16

// inParallel calls f with each index below count, until one fails.
func inParallel(ctx context.Context, count, limit int, f func(ctx context.Context, i int) error) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for i := 0; i < count && running.Err() == nil; i++ {
		group.Go(func() error { return f(running, i) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func together(ctx context.Context, steps ...func(context.Context) error) error {
	return inParallel(ctx, len(steps), len(steps), func(ctx context.Context, i int) error { return steps[i](ctx) })
}

// errGone means that the bucket itself says that it no longer has an object, or has damaged it.
var errGone = errors.New("the backup has lost")

// verdict makes store.ErrUnavailable of a failure that says nothing about the object.
func verdict(name string, err error) error {
	if errors.Is(err, store.ErrNotFound) || errors.Is(err, bucket.ErrDamaged) {
		return fmt.Errorf("%w %s", errGone, name)
	} else if err != nil {
		return store.Unavailable(err)
	}
	return nil
}

// unavailableIfOutage is for the first calls, which may show that the operator has named the wrong bucket or keys.
func unavailableIfOutage(err error) error {
	if bucket.IsOutage(err) {
		return store.Unavailable(err)
	}
	return err
}

// A reader is safe for concurrent use.
type reader struct {
	url     string
	objects *bucket.Bucket
	// gone has the versions that have been found missing or damaged.
	gone *tagSet
}

func (r reader) get(ctx context.Context, object ref) ([]byte, error) {
	data, sum, err := r.objects.GetVersion(ctx, object.name(), object.Version)
	if err == nil && sum != object.Hash {
		err = bucket.ErrDamaged
	}
	if err = verdict(object.name(), err); errors.Is(err, errGone) {
		r.gone.add(object.tag())
	}
	return data, err
}

func (r reader) copyFile(ctx context.Context, to io.Writer, f file) error {
	for _, part := range f {
		data, err := r.get(ctx, part)
		if err == nil {
			_, err = to.Write(data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// decode leaves the value as it is if the file is empty.
func (r reader) decode(ctx context.Context, f file, value any) error {
	var data bytes.Buffer
	if err := r.copyFile(ctx, &data, f); err != nil || len(f) == 0 {
		return err
	}
	return codec.Unmarshal(data.Bytes(), value)
}

// A locker writes for one update. It is safe for concurrent use.
type locker struct {
	reader
	// now is by the bucket's clock.
	now time.Time
	// needed is until when each version must be locked. A lock that falls short is moved to given, which is later by a
	// quarter of the lock's length, so that it need not be moved with each update.
	needed, given time.Time
}

func (r reader) locker(now time.Time, lock time.Duration) locker {
	wholeSecond := func(t time.Time) time.Time { return t.Truncate(time.Second).Add(time.Second) }
	return locker{r, now, wholeSecond(now.Add(lock)), wholeSecond(now.Add(lock + lock/4))}
}

func (l locker) isDue(object ref) bool { return object.Until < l.needed.Unix() }

// keep returns the object with its lock renewed, if that was due.
func (l locker) keep(ctx context.Context, object ref) (ref, error) {
	if l.gone.hasAny(object) {
		return object, verdict(object.name(), store.ErrNotFound)
	} else if !l.isDue(object) {
		return object, nil
	}
	object.Until = l.given.Unix()
	return object, verdict(object.name(), l.objects.Lock(ctx, object.name(), object.Version, l.given))
}

// put writes some data, unless one of the objects that the backup had has them.
func (l locker) put(ctx context.Context, data []byte, had ...ref) (object ref, err error) {
	object = ref{Hash: sha256.Sum256(data), Until: l.given.Unix()}
	for _, same := range had {
		if same.Hash != object.Hash {
			continue
		} else if same, err = l.keep(ctx, same); !errors.Is(err, errGone) {
			return same, err
		}
	}
	object.Version, err = l.objects.PutLocked(ctx, object.name(), data, l.given)
	return object, verdict(object.name(), err)
}

func (l locker) putFile(ctx context.Context, from io.Reader, had file) (f file, _ error) {
	for {
		var data bytes.Buffer
		if _, err := data.ReadFrom(io.LimitReader(from, partBytes)); err != nil || data.Len() == 0 {
			return f, err
		}
		part, err := l.put(ctx, data.Bytes(), had...)
		if err != nil {
			return nil, err
		}
		f = append(f, part)
	}
}

func (l locker) encode(ctx context.Context, value any, had file) (file, error) {
	return l.putFile(ctx, bytes.NewReader(codec.Marshal(value)), had)
}
