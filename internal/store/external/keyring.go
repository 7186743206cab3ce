package external

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/codec"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/external/blobs"
)

// keyringObject is the bucket's copy of the keyring.
const keyringObject = "keyring"

// Keyring returns a record only once both the database and the bucket have it. If either has lost it, or is behind, the other mends it.
func (s *ledger) Keyring(ctx context.Context, next store.Keyring) (current store.Keyring, _ error) {
	var copied store.Keyring
	if err := retry(ctx, func() (err error) { copied, err = s.copiedKeyring(ctx); return err }); err != nil {
		return current, err
	}
	var saved []store.Keyring
	err := s.look(ctx, func(t *txn) {
		if len(saved) > 0 { // which release 0.2.0 may have stored
			t.fence()
		}
	}, readKeyring(&saved))
	if current = only(saved); err == nil && (copied.Replaces(current) || next.Replaces(current)) {
		err = s.change(ctx, func(t *txn) { current = t.offerKeyring(t.offerKeyring(only(saved), copied), next) }, readKeyring(&saved))
	}
	if err == nil && current.Replaces(copied) {
		err = retry(ctx, func() error { return s.bucket.Put(ctx, keyringObject, codec.Marshal(current)) })
	}
	return current, err
}

// copiedKeyring returns the zero value if the bucket has no sound copy.
func (s *ledger) copiedKeyring(ctx context.Context) (copied store.Keyring, _ error) {
	data, err := s.bucket.Get(ctx, keyringObject)
	if blobs.IsLoss(err) {
		return copied, nil
	}
	if err == nil {
		err = codec.Unmarshal(data, &copied)
	}
	return copied, err
}

// offerKeyring returns the record that the transaction leaves.
func (t *txn) offerKeyring(current, next store.Keyring) store.Keyring {
	if !next.Replaces(current) {
		return current
	}
	t.Queue(`INSERT INTO keyring (record) VALUES ($1) ON CONFLICT (one) DO UPDATE SET record = $1`, codec.Marshal(next))
	t.fence()
	t.Changes++
	return next
}

func readKeyring(into *[]store.Keyring) read { return readRecords(into, `SELECT record FROM keyring`) }

// only returns the one record of a table, or the zero value if it has none.
func only[T any](records []T) (record T) {
	if len(records) > 0 {
		record = records[0]
	}
	return record
}
