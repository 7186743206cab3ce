package locked

// This file picks the manifest to believe.
//
// Suppose that an intruder has the bucket's keys, and adds a manifest with a ledger of their own. The intruder can't sign it with the
// Writer's key, and can't make it older than the true manifests, since the bucket dates each version. So the newest manifest is believed
// only if one key has signed them all.
//
// Suppose that the intruder has the Writer's machine too, or the cluster, whose every change the Writer copies. Then only the operator
// can know from when on the manifests are bad, and names a time before that.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
)

// A candidate is the first version of a name like a manifest's.
type candidate struct {
	bucket.Version
	serial uint64
	by     signer
}

// A listing is what the bucket shows of the manifests.
type listing struct {
	objects *bucket.Bucket
	// candidates are in the order in which they were written.
	candidates []candidate
	// meddled is when somebody first did something there that no Writer does, or zero.
	meddled time.Time
}

func list(ctx context.Context, objects *bucket.Bucket) (*listing, error) {
	l := &listing{objects: objects}
	for v, err := range objects.Versions(ctx, manifestFolder) {
		if err != nil {
			return nil, store.Unavailable(err)
		}
		serial, by, isNamed := parseName(v.Name)
		last := len(l.candidates) - 1
		switch {
		case v.IsMarker || !isNamed:
			l.noteMeddling(v.Written)
		case last < 0 || l.candidates[last].Name != v.Name:
			l.candidates = append(l.candidates, candidate{v, serial, by})
		default: // a name's versions come newest first. A write that was tried again may have left two alike
			if later := l.candidates[last]; later.ETag != v.ETag {
				l.noteMeddling(later.Written)
			}
			l.candidates[last].Version = v
		}
	}
	slices.SortStableFunc(l.candidates, func(a, b candidate) int { return cmp.Or(a.Written.Compare(b.Written), cmp.Compare(a.serial, b.serial)) })
	return l, nil
}

func (l *listing) noteMeddling(at time.Time) {
	if l.meddled.IsZero() || at.Before(l.meddled) {
		l.meddled = at
	}
}

// find returns the first manifest in some order that is what its name says, and that the two functions accept. It returns nil if there is none.
func (l *listing) find(
	ctx context.Context, order iter.Seq2[int, candidate], worthReading func(candidate) bool, fits func(*manifest) bool,
) (*manifest, candidate, error) {
	for _, c := range order {
		if !worthReading(c) {
			continue
		}
		switch m, err := readManifest(ctx, l.objects, c.Version); {
		case errors.Is(err, errNoManifest):
			l.noteMeddling(c.Written)
		case err != nil:
			return nil, c, fmt.Errorf("the manifest of %s can't be read: %w", c.Written.UTC().Format(time.RFC3339), err)
		case fits(m):
			return m, c, nil
		}
	}
	return nil, candidate{}, nil
}

func always[T any](T) bool { return true }

// choose returns the newest finished manifest. Unless asOf is zero, it reads nothing that was written later, since an intruder can write
// an object that the bucket will give to nobody else.
func (l *listing) choose(ctx context.Context, asOf time.Time) (*manifest, error) {
	inTime := func(t time.Time) bool { return asOf.IsZero() || !t.After(asOf) }
	writtenInTime := func(c candidate) bool { return inTime(c.Written) }
	newest, _, err := l.find(ctx, slices.Backward(l.candidates), writtenInTime,
		func(m *manifest) bool { return !m.Unfinished && inTime(m.Taken) }) // the bucket's dates may have only whole seconds
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w. If that lasts, name an earlier time with --as-of", err)
	case newest == nil && !asOf.IsZero() && len(l.candidates) > 0:
		return nil, fmt.Errorf("the bucket has no finished backup from before %s. Its oldest manifest is of %s",
			asOf.UTC().Format(time.RFC3339), l.candidates[0].Written.UTC().Format(time.RFC3339))
	case newest == nil:
		return nil, fmt.Errorf("the bucket has no finished backup: %w", fs.ErrNotExist)
	}
	// Whichever of two signers is the true one, all was well until the later one first wrote.
	_, first, unread := l.find(ctx, slices.All(l.candidates), always, always)
	other, second, err := l.find(ctx, slices.All(l.candidates), func(c candidate) bool { return c.by != first.by && writtenInTime(c) }, always)
	if err := cmp.Or(unread, err); err != nil || other == nil {
		return newest, err
	}
	if l.noteMeddling(second.Written); asOf.IsZero() {
		return nil, fmt.Errorf("%w, from %s on. If that may have been an intruder, name an earlier time with --as-of. "+
			"If you have changed the folder that `backup` runs from, name the present time", errTwoSigners, second.Written.UTC().Format(time.RFC3339))
	}
	return newest, nil
}

var errTwoSigners = errors.New("the bucket has manifests that another key has signed")
