package external

// The database decides what the keyring is, and the bucket has a copy. A copy that is ahead may be of a history that was given up, as
// on a replica that gets it late. So only a repair takes one of an earlier incarnation, unless the database has none.
// Such a copy may have keys that nothing else has, so it stays until the cluster changes its own keyring.

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
)

// keyringObject is the bucket's copy of the keyring.
const keyringObject = "keyring"

// A datedKeyring says in which incarnation it was made. Release 0.2.0 leaves that zero.
type datedKeyring struct {
	store.Keyring
	MadeIn uint64 `cbor:",omitempty"`
}

// overtakes reports whether k was made after a go-on had left the other behind, whatever their serial numbers.
func (k datedKeyring) overtakes(other datedKeyring) bool {
	return k.ID == other.ID && k.MadeIn > max(other.MadeIn, 1) && !bytes.Equal(k.Wrapped, other.Wrapped)
}

// Keyring returns a record only once the database has it, and the bucket has that or a later one.
func (s *ledger) Keyring(ctx context.Context, next store.Keyring) (store.Keyring, error) {
	var copied, current datedKeyring
	if err := retry(ctx, func() (err error) { copied, err = s.copiedKeyring(ctx); return err }); err != nil {
		return store.Keyring{}, err
	}
	var saved []store.Keyring
	var seen state
	err := s.look(ctx, func(t *txn) {
		current, seen = datedKeyring{only(saved), t.Rekeyed}, t.state
	}, readKeyring(&saved))
	differs := func() bool { return current.Serial != copied.Serial || !bytes.Equal(current.Wrapped, copied.Wrapped) }
	takesCopy := func() bool {
		return copied.Replaces(current.Keyring) && (current.Serial == 0 || max(copied.MadeIn, 1) == seen.Incarnation.Counter)
	}
	if err == nil && differs() && !current.Replaces(copied.Keyring) { // so it may be the database that has gone back
		s.seen.learn(func(k *knowledge) { k.vetted = time.Time{} })
		err = s.look(ctx, onlyRead)
	}
	if err == nil && (takesCopy() || next.Replaces(current.Keyring)) {
		err = s.transact(ctx, func(t *txn) {
			if current = (datedKeyring{only(saved), t.Rekeyed}); takesCopy() {
				current = t.setKeyring(copied)
			}
			if next.Replaces(current.Keyring) {
				current = t.setKeyring(datedKeyring{next, t.Incarnation.Counter})
			}
			seen = t.state
		}, readKeyring(&saved))
	}
	if err == nil && differs() {
		err = s.mendCopy(ctx, seen, current, copied)
	}
	if err == nil && current.Serial > 1 && seen.Rewritten != current.Serial {
		s.rewriteKeyring(ctx)
	}
	return current.Keyring, err
}

// mendCopy is for a copy that differs from the keyring of some state.
func (s *ledger) mendCopy(ctx context.Context, seen state, current, copied datedKeyring) error {
	if err := s.markChanges(ctx, seen); err != nil {
		return err
	}
	return retry(ctx, func() error {
		return s.bucket.Rewrite(ctx, keyringObject, func(data []byte) ([]byte, bool) {
			var there datedKeyring
			codec.Unmarshal(unfenced(data), &there) // one that is lost is none
			// A later one that has come since the database was read is another process's change.
			return fenceCopy(codec.Marshal(current), seen.Format), current.Replaces(there.Keyring) || current.overtakes(there) && bytes.Equal(there.Wrapped, copied.Wrapped)
		})
	})
}

// rewriteKeyring gives the table a new file, since the old one keeps every earlier row, and so the keys that were destroyed. It does
// not wait for a reader such as pg_dump, which would hold up every transaction. The next call of Keyring then tries again.
func (s *ledger) rewriteKeyring(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, max(firstPatience, 2*s.Pace()))
	defer cancel()
	var saved []store.Keyring
	var record []byte
	s.attempt(ctx, true, func(t *txn) error {
		t.Queue(`LOCK keyring NOWAIT`)
		t.Queue(`TRUNCATE keyring`)
		t.Queue(`INSERT INTO keyring (record) VALUES ($1)`, record)
		t.Rewritten = only(saved).Serial
		return nil
	}, readKeyring(&saved), readValue(&record, `SELECT record FROM keyring`))
}

// copiedKeyring returns the zero value if the bucket has no sound copy.
func (s *ledger) copiedKeyring(ctx context.Context) (copied datedKeyring, _ error) {
	data, err := s.bucket.Get(ctx, keyringObject)
	if blobs.IsLoss(err) {
		return copied, nil
	}
	if err == nil {
		err = codec.Unmarshal(unfenced(data), &copied)
	}
	return copied, err
}

// loadKeyring chooses the new incarnation's among the database's, the bucket's and any backup's. That is the latest, unless the
// bucket's was made after the others had been left behind. unite is the Loader's.
func (r *repair) loadKeyring(ctx context.Context, backedUp datedKeyring, unite func(base, other store.Keyring) store.Keyring) error {
	copied, err := r.copiedKeyring(ctx)
	if err != nil {
		return err
	}
	var saved []store.Keyring
	var chosen datedKeyring
	err = r.step(ctx, func(t *txn) error {
		chosen = datedKeyring{only(saved), t.Rekeyed}
		undone := copied.MadeIn > 0 && chosen.overtakes(copied)
		if copied.Replaces(chosen.Keyring) && !undone || copied.overtakes(datedKeyring{chosen.Keyring, t.Incarnation.Counter}) {
			chosen = t.setKeyring(copied)
		}
		base, other := chosen.Keyring, backedUp.Keyring
		if other.Replaces(base) && !chosen.overtakes(backedUp) {
			base, other = other, base
		}
		if unite != nil {
			base = unite(base, other)
		}
		if base.Replaces(chosen.Keyring) {
			chosen = t.setKeyring(datedKeyring{base, chosen.MadeIn})
		}
		return nil
	}, readKeyring(&saved))
	if r.ring = chosen.Keyring; err != nil || chosen.Serial == 0 || chosen.ID != cmp.Or(copied.ID, chosen.ID) {
		return err
	}
	return r.bucket.Put(ctx, keyringObject, fenceCopy(codec.Marshal(chosen), r.now.Format))
}

func (t *txn) setKeyring(k datedKeyring) datedKeyring {
	t.Queue(`INSERT INTO keyring (record) VALUES ($1) ON CONFLICT (one) DO UPDATE SET record = $1`, codec.Marshal(k.Keyring))
	t.Rekeyed, t.Rewritten = k.MadeIn, 0
	t.LossSerial, t.FreedIDs = k.GivenUp.Serial, slices.ContainsFunc(k.GivenUp.Losses, func(l store.Loss) bool { return l.FreesIDs })
	t.Changes++
	return k
}

func readKeyring(into *[]store.Keyring) read { return readRecords(into, `SELECT record FROM keyring`) }

// only returns the one record of a table, or the zero value if it has none.
func only[T any](records []T) (record T) {
	if len(records) > 0 {
		record = records[0]
	}
	return record
}
