package external

// The releases before 0.3.0 check no format. But they decode the state before every answer, and Go matches a key to a field
// whatever its case. So they take the key "time" for the field Time, and fail with an error that quotes the text. That stops even a
// process that is running. This release has a field with just that key.
//
// That fence is lost with the database. Given an empty database or an old dump, an earlier release would go on with the bucket, and
// serve from segments and models that it can't read whole. So the bucket's keyring has a fence too, and those releases can't decode it.
// Release 0.3.0 would go on without the copies of open work. It passes over a value after the keyring, so another comes before it.

import (
	"bytes"
	"context"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
)

const fenceText = "the storage has been migrated: run release 0.3.0 or later"

// The bucket's keyring lies between these.
var fenceBefore, fenceAfter = codec.Marshal("the storage has been migrated: run release 0.3.1 or later"), codec.Marshal(fenceText)

// These are the last changes of the tables that the releases before 0.3.0 can use, and that 0.3.0 can. The later changes are made only
// once those releases are shut out.
const lastUnnumbered, lastOfFirstNumbered = 10, 14

func (s *state) setFormat(f store.Format) {
	if s.Format = f; f != store.Unnumbered {
		s.Fence = fenceText
	}
}

// fenceCopy gives an encoded keyring the fences against the releases that may no longer use the storage.
func fenceCopy(copied []byte, f store.Format) []byte {
	switch {
	case f == store.Unnumbered:
		return copied
	case f < store.Migrating:
		return slices.Concat(copied, fenceAfter)
	}
	return slices.Concat(fenceBefore, copied, fenceAfter)
}

func unfenced(copied []byte) []byte {
	return bytes.TrimSuffix(bytes.TrimPrefix(copied, fenceBefore), fenceAfter)
}

func (s *ledger) bucketIsFenced(ctx context.Context) (bool, error) {
	copied, err := s.bucket.Get(ctx, keyringObject)
	if blobs.IsLoss(err) {
		return false, nil
	}
	return bytes.HasSuffix(copied, fenceAfter), err
}

// fenceBucket leaves alone a copy of the keyring that is missing or damaged. The next call of Keyring writes that, with its fence.
func (s *ledger) fenceBucket(ctx context.Context, f store.Format) error {
	return retry(ctx, func() error {
		return s.bucket.Rewrite(ctx, keyringObject, func(copied []byte) ([]byte, bool) {
			fenced := fenceCopy(unfenced(copied), f)
			return fenced, len(copied) > 0 && len(fenced) > len(copied)
		})
	})
}

// checkFormat lets an operator use an earlier format too, since a migration, a backup and a repair must.
func (s *ledger) checkFormat(f store.Format) error {
	if s.operator && f < store.CurrentFormat {
		return nil
	}
	return f.Check()
}

// RaiseFormat also fences the bucket, copies the open work there, and makes the changes of the tables that had to wait for it.
func (s *ledger) RaiseFormat(ctx context.Context, to store.Format) (now store.Format, _ error) {
	if to == store.Unnumbered {
		err := s.look(ctx, func(t *txn) { now = t.Format })
		return now, err
	}
	if to == store.CurrentFormat {
		if err := s.copyAllOpen(ctx); err != nil {
			return now, err
		}
	}
	err := s.transact(ctx, func(t *txn) { now = max(t.Format, to); t.setFormat(now) })
	if err == nil {
		err = s.fenceBucket(ctx, now)
	}
	if err == nil {
		_, err = s.Migrate(ctx)
	}
	return now, err
}
