package locked

// This file lists the manifests, and notes the traces of anybody else among them.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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

	// Once the version has been read, it has either a manifest or a failure.
	manifest *manifest
	failure  error
}

// A listing is what the bucket shows of the manifests.
type listing struct {
	reader
	// candidates are in the order of the bucket's dates.
	candidates []*candidate
	// meddled is when somebody first did something there that no Writer does, or zero.
	meddled time.Time
}

func (r reader) list(ctx context.Context) (*listing, error) {
	l := &listing{reader: r}
	var overwrites []*candidate
	for v, err := range r.objects.Versions(ctx, manifestFolder) {
		if err != nil {
			return nil, store.Unavailable(err)
		}
		serial, by, isNamed := parseName(v.Name)
		last := len(l.candidates) - 1
		switch {
		case v.IsMarker || !isNamed:
			l.noteMeddling(v.Written)
		case last < 0 || l.candidates[last].Name != v.Name:
			l.candidates = append(l.candidates, &candidate{Version: v, serial: serial, by: by})
		default: // a name's versions come newest first
			overwrites, l.candidates[last].Version = append(overwrites, new(*l.candidates[last])), v
		}
	}
	slices.SortStableFunc(l.candidates, byDate)
	slices.SortStableFunc(overwrites, byDate)
	// A write that was tried again may have left two versions alike. Only their bytes show that, since an encrypted bucket's ETags differ.
	for _, c := range overwrites {
		if !l.meddled.IsZero() && !c.Written.Before(l.meddled) {
			break
		}
		if _, err := l.read(ctx, c); bucket.IsOutage(err) {
			return nil, err
		} else if err != nil {
			l.noteMeddling(c.Written)
		}
	}
	return l, nil
}

func byDate(a, b *candidate) int {
	return cmp.Or(a.Written.Compare(b.Written), cmp.Compare(a.serial, b.serial))
}

func (l *listing) noteMeddling(at time.Time) {
	if l.meddled.IsZero() || at.Before(l.meddled) {
		l.meddled = at
	}
}

// read returns nil for a candidate that is not what its name says, or that a sweep has deleted since the listing. It fails if the bucket does not give it.
func (l *listing) read(ctx context.Context, c *candidate) (*manifest, error) {
	if c.manifest == nil && c.failure == nil {
		c.manifest, c.failure = readManifest(ctx, l.objects, c.Version)
	}
	if errors.Is(c.failure, bucket.ErrNoAnswer) {
		return nil, fmt.Errorf("the manifest of %s can't be read: %w", stamp(c.Written), unanswered{c.failure})
	} else if c.failure != nil && !errors.Is(c.failure, store.ErrNotFound) {
		l.noteMeddling(c.Written)
	}
	return c.manifest, nil
}

// An unanswered is store.ErrUnavailable, and keeps its cause for bucket.IsOutage.
type unanswered struct{ error }

func (e unanswered) Unwrap() []error { return []error{e.error, store.ErrUnavailable} }

func stamp(t time.Time) string { return t.UTC().Format(time.RFC3339) }

// find returns the first candidate in some order that is what its name says, and that the two functions accept. It returns nil if there is none.
func (l *listing) find(ctx context.Context, order iter.Seq2[int, *candidate], worthReading func(*candidate) bool, fits func(*manifest) bool) (*candidate, error) {
	for _, c := range order {
		if !worthReading(c) {
			continue
		}
		if m, err := l.read(ctx, c); err != nil {
			return nil, err
		} else if m != nil && fits(m) {
			return c, nil
		}
	}
	return nil, nil
}

func always[T any](T) bool { return true }
