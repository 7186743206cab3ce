package vault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// ErrKeysLost means that the storage has encrypted data, and not its keyring. A new one would free every ID.
var ErrKeysLost = errors.New("the storage has lost its keyring, without which no outcome can be read: restore it from a backup")

// Keys are a process's copy of the stored ring. They are safe for concurrent use.
type Keys struct {
	// Leased returns the tokens of a node's lease, from which it hears of a retirement that it was not told of. It may be set before any call.
	Leased func() *store.Tokens

	keeper  store.KeyringKeeper
	masters Masters
	ring    atomic.Pointer[keyring.Ring]
	loading *semaphore.Weighted
}

// NewKeys makes no call.
func NewKeys(keeper store.KeyringKeeper, masters Masters) *Keys {
	return &Keys{keeper: keeper, masters: masters, loading: semaphore.NewWeighted(1)}
}

// Ring returns nil if there is none, since nothing has been encrypted yet. Once it has returned one it makes no call, until the
// process loses that one's master key. So nothing is written in the old generation once a node has confirmed a replacement.
func (k *Keys) Ring(ctx context.Context) (*keyring.Ring, error) {
	return k.load(ctx, k.checkMaster)
}

// errRetired can last only after a restore that had not heard of the retirement.
var errRetired = errors.New("the stored keyring is under a retired master key: run `sliceproof keys replace master-key`")

func (k *Keys) checkMaster(ring *keyring.Ring) error {
	if !slices.Contains(k.masters(), ring.Master()) || k.Leased != nil && k.Leased().Revoked[retiredEntry(ring.Master())] {
		return fmt.Errorf("%w: %w", store.ErrUnavailable, errRetired)
	}
	return nil
}

// CheckNotRetired fails if Ring does for that reason. It makes a call only if the known ring is under such a key.
func (k *Keys) CheckNotRetired(ctx context.Context) error {
	if k.known() == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if _, err := k.Ring(ctx); errors.Is(err, errRetired) {
		return errRetired
	}
	return nil
}

// StoredRing is Ring for a caller that must not miss an erasure. It always asks the stores, and needs their quorum.
func (k *Keys) StoredRing(ctx context.Context) (*keyring.Ring, error) {
	return k.offer(ctx, store.LatestKeyring)
}

// RingWith is Ring for a caller that has met something which was encrypted in a generation.
func (k *Keys) RingWith(ctx context.Context, generation uint32) (*keyring.Ring, error) {
	ring, err := k.load(ctx, func(ring *keyring.Ring) error { _, err := ring.Generation(generation); return err })
	if ring == nil && err == nil {
		err = ErrKeysLost
	}
	return ring, err
}

// load reads the stored ring, unless the known one passes a check.
func (k *Keys) load(ctx context.Context, check func(*keyring.Ring) error) (*keyring.Ring, error) {
	if ring := k.known(); ring != nil && check(ring) == nil {
		return ring, nil
	}
	if err := k.loading.Acquire(ctx, 1); err != nil {
		return nil, store.Unavailable(err)
	}
	defer k.loading.Release(1)
	if ring := k.known(); ring != nil && check(ring) == nil {
		return ring, nil
	}
	ring, err := k.offer(ctx, store.Keyring{})
	if ring != nil && err == nil {
		err = check(ring)
	}
	if err != nil {
		return nil, err
	}
	return ring, nil
}

// known returns the ring that the process has, or nil.
func (k *Keys) known() *keyring.Ring { return k.ring.Load() }

// offer is store.KeyringKeeper's call. It returns the latest ring that is known.
func (k *Keys) offer(ctx context.Context, next store.Keyring) (*keyring.Ring, error) {
	record, err := k.keeper.Keyring(ctx, next)
	if err != nil {
		return k.known(), err
	}
	ring, err := k.adopt(record)
	if errors.Is(err, keyring.ErrLocked) && next.IsNone() { // it may be an old copy, under a master key that has been retired
		return k.StoredRing(ctx)
	}
	return ring, err
}

// adopt takes a stored record, unless a later one is known.
func (k *Keys) adopt(record store.Keyring) (*keyring.Ring, error) {
	known := k.known()
	if record.Serial == 0 || known != nil && !record.Replaces(known.Record()) {
		return known, nil
	}
	ring, _, err := keyring.Open(record, k.masters()...)
	if err != nil {
		return known, err
	}
	k.ring.CompareAndSwap(known, ring)
	return ring, nil
}

// Open reads a segment with the ring.
func (k *Keys) Open(ctx context.Context, s *store.Segment) (*body.Body, error) {
	if s.Format1 {
		return body.Open(s, nil)
	}
	ring, err := k.RingWith(ctx, s.Period.Generation)
	if err != nil {
		return nil, err
	}
	return body.Open(s, ring)
}

// needRing is Ring for a caller that has met something encrypted.
func (k *Keys) needRing(ctx context.Context) (*keyring.Ring, error) {
	return k.RingWith(ctx, 0)
}

// Watch keeps the ring up to date until ctx ends, so that a key which is destroyed leaves this process too. It returns
// keyring.ErrLocked if the process can't open the stored one: its node could then do no work.
func (k *Keys) Watch(ctx context.Context) error {
	const period = 10 * time.Second
	for pause := time.Duration(0); process.Sleep(ctx, pause); {
		soon, cancel := context.WithTimeout(ctx, period)
		ring, err := k.offer(soon, store.Keyring{})
		cancel()
		if errors.Is(err, keyring.ErrLocked) {
			return err
		}
		if pause = period; ring == nil {
			pause = time.Second
		}
	}
	return nil
}

// WritingRing is Ring for a caller that has something to encrypt. It makes the cluster's first if need be.
func (v *Vault) WritingRing(ctx context.Context) (*keyring.Ring, error) {
	if ring, err := v.Ring(ctx); ring != nil || err != nil {
		return ring, err
	}
	held, err := v.survey(ctx)
	if err != nil {
		return nil, err
	}
	if held.encrypted { // by a process that made the ring just now, or under one that is lost
		return v.needRing(ctx)
	}
	return v.offer(ctx, keyring.New(held.open || held.decided).Wrap(v.masters()[0]))
}

// readingRing is Ring for a caller that would take none to mean that nothing is stored. It makes none.
func (v *Vault) readingRing(ctx context.Context) (*keyring.Ring, error) {
	if ring, err := v.Ring(ctx); ring != nil || err != nil {
		return ring, err
	}
	if held, err := v.survey(ctx); err != nil || !held.encrypted {
		return nil, err
	}
	return v.needRing(ctx)
}

// HasEncrypted reports whether the storage has any request or segment that release 0.1.0 could not read.
func (v *Vault) HasEncrypted(ctx context.Context) (bool, error) {
	held, err := v.survey(ctx)
	return held.encrypted, err
}

// A survey says whether the storage has any open request, any decided one, and any that is encrypted.
type survey struct{ open, decided, encrypted bool }

func (v *Vault) survey(ctx context.Context) (held survey, _ error) {
	open, err := store.Listing(ctx, v.Store)
	if err != nil {
		return held, err
	}
	held.open, held.encrypted = len(open.Accepted) > 0, slices.ContainsFunc(open.Accepted, func(r store.Request) bool { return r.Ciphertext != nil })
	held.encrypted = held.encrypted || open.Jobs != nil && len(open.Jobs.Changed) > 0
	head, err := v.Head(ctx) // after the listing, so that a request which was decided meanwhile is seen
	if err != nil || head == 0 {
		return held, err
	}
	last, err := store.HeadingOf(ctx, v, head)
	held.decided, held.encrypted = true, held.encrypted || err == nil && !last.Format1
	return held, err
}
