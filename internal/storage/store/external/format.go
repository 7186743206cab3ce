package external

// The releases before 0.3.0 check no format. But they decode the state before every answer, and Go matches a key to a field
// whatever its case. So they take the key "time" for the field Time, and fail with an error that quotes the text. That stops even a
// process that is running. This release has a field with just that key.

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

const fenceText = "the storage has been migrated: run release 0.3.0 or later"

// lastUnnumbered is the last change of the tables that the releases before 0.3.0 can use. The later changes are made only once
// those releases are shut out.
const lastUnnumbered = 10

func (s *state) setFormat(f store.Format) {
	if s.Format = f; f != store.Unnumbered {
		s.Fence = fenceText
	}
}

// checkFormat lets an operator use an earlier format too, since a migration, a backup and a repair must.
func (s *ledger) checkFormat(f store.Format) error {
	if s.operator && f < store.CurrentFormat {
		return nil
	}
	return f.Check()
}

// RaiseFormat also makes the changes of the tables that had to wait for it.
func (s *ledger) RaiseFormat(ctx context.Context, to store.Format) (now store.Format, _ error) {
	if to == store.Unnumbered {
		err := s.look(ctx, func(t *txn) { now = t.Format })
		return now, err
	}
	err := s.transact(ctx, func(t *txn) { now = max(t.Format, to); t.setFormat(now) })
	if err == nil {
		_, err = s.Migrate(ctx)
	}
	return now, err
}
