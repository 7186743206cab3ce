package vault

// This file is what an operator does to the ring.

import (
	"bytes"
	"context"
	"errors"

	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// Masters returns the master keys that may open the ring, oldest first. A new ring is put under that one, which every node has.
type Masters func() []keyring.Key

// NoMaster is the Masters of a cluster that has none.
func NoMaster() []keyring.Key { return []keyring.Key{keyring.NoMaster} }

// Given returns some master keys, or NoMaster if there are none.
func Given(masters ...pki.MasterKey) Masters {
	if len(masters) == 0 {
		return NoMaster
	}
	return func() (keys []keyring.Key) {
		for _, master := range masters {
			keys = append(keys, keyring.Key(master))
		}
		return keys
	}
}

// MastersOf follows a node's keys.json.
func MastersOf(c *rpc.Credentials) Masters {
	return func() []keyring.Key { return Given(c.Keys().MasterKeys...)() }
}

func retiredEntry(key keyring.Key) string {
	return store.MasterKeyEntry(pki.MasterKey(key).Fingerprint())
}

// Rewrap puts the ring under another master key, and begins a generation that no earlier ring can read, in one step. No data is rewritten.
func (v *Vault) Rewrap(ctx context.Context, master keyring.Key) error {
	known, err := v.Tokens(ctx, store.Tokens{})
	if err != nil {
		return err
	}
	if known.Revoked[retiredEntry(master)] {
		return errors.New("the stores know that master key as retired, and it must read nothing later: run `keys replace master-key` with another")
	}
	return v.change(ctx, func(ring *keyring.Ring, _ keyring.Key) store.Keyring { return ring.Renewed().Wrap(master) })
}

// AnnounceRetired follows Rewrap. It tells the nodes, by their leases, that every other master key is retired.
func (v *Vault) AnnounceRetired(ctx context.Context, kept keyring.Key) error {
	retired := store.Tokens{Revoked: map[string]bool{}}
	for _, old := range v.masters() {
		if old != kept {
			retired.Revoked[retiredEntry(old)] = true
		}
	}
	_, err := v.Tokens(ctx, retired)
	return err
}

// change replaces the stored ring. f is given the latest, and the master key that it is under.
func (v *Vault) change(ctx context.Context, f func(*keyring.Ring, keyring.Key) store.Keyring) error {
	first, err := v.WritingRing(ctx)
	if err != nil {
		return err
	}
	for record := first.Record(); ; {
		ring, master, err := keyring.Open(record, v.masters()...)
		if err != nil {
			return err
		}
		next := f(ring, master)
		if record, err = v.Keyring(ctx, next); err != nil {
			return err
		}
		if bytes.Equal(record.Wrapped, next.Wrapped) {
			_, err := v.adopt(record)
			return err
		}
	}
}

// Converted records that each segment of release 0.1.0, up to the last, has been replaced by its twin. plainIDs says whether any ID is still not hashed.
func (v *Vault) Converted(ctx context.Context, last uint64, plainIDs bool) error {
	return v.change(ctx, func(ring *keyring.Ring, master keyring.Key) store.Keyring {
		return ring.Converted(last, plainIDs).Wrap(master)
	})
}
