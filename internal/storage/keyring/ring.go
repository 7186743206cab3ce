// Package keyring has the keys under which a cluster's data is encrypted (docs/design/archive.md).
//
// It promises that no key which a ring has lost can be derived from the rest, and that an old copy can read all that a later one can,
// but for what is written after Renewed. It imports only store.
package keyring

// A ring gains a key only with a new master key, so no write waits for one. A node that loses the old master key reads the ring
// again before it writes.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

var (
	// ErrErased means that the operator has had a key destroyed.
	ErrErased = errors.New("it has been erased")
	// ErrLocked means that no master key at hand opens a ring.
	ErrLocked = errors.New("the stored data can't be read")
	// ErrNewer means that something was encrypted after the master key had been replaced, and the ring is from before.
	ErrNewer = errors.New("it was written under a later master key than the stored keyring knows of")
)

// A Ring is immutable, and safe for concurrent use.
type Ring struct {
	record  store.Keyring // that it was opened from
	master  Key           // that opened it
	secrets secrets
	tenants sync.Map                 // the Key of each that has been asked for, since one takes 64 derivations
	inputs  [64]atomic.Pointer[node] // the latest that were derived, by their seconds
}

type secrets struct {
	Tenants tree // by a keyed hash of the name
	// These are by a Period's Time. Inputs have their own, since a request may stay open for longer than outcomes are kept.
	Outcomes, Inputs tree
	Names            Key
	// Each master key has a generation, and all that is written under it needs that one's key too.
	Generations map[uint32]Key
	Current     uint32
}

// New makes a cluster's first ring. plainIDs is as in store.Keyring.
func New(plainIDs bool) *Ring {
	return &Ring{
		record:  store.Keyring{ID: rand.Uint64(), PlainIDs: plainIDs},
		secrets: secrets{Tenants: newTree(), Outcomes: newTree(), Inputs: newTree(), Names: NewKey(), Generations: map[uint32]Key{0: NewKey()}},
	}
}

// NoMaster is the master key of a cluster that has none. Whoever has its record can open its ring.
var NoMaster Key

// wrapping binds a master key to the fields that a record of release 0.2.0 has in the clear. It must never take another,
// or the stored rings would not open.
func wrapping(master Key, record store.Keyring) Key {
	d := record.Disposal
	disposal := struct {
		Before, Inputs int64    `cbor:",omitempty"`
		Erased         []string `cbor:",omitempty"`
		Converted      uint64   `cbor:",omitempty"`
	}{d.Before, d.Inputs, d.Erased, d.Converted}
	return master.Derive("keyring", codec.Marshal([]any{record.ID, record.Serial, record.PlainIDs, disposal}))
}

// Wrap returns the record that is to replace the one which the ring came from.
func (r *Ring) Wrap(master Key) store.Keyring {
	next := r.record
	next.Serial++
	next.Wrapped = wrapping(master, next).Encrypt(codec.Marshal(r.secrets))
	return next
}

// Open undoes Wrap with whichever of the master keys fits, and returns that too.
func Open(record store.Keyring, masters ...Key) (*Ring, Key, error) {
	for _, master := range masters {
		if data, err := wrapping(master, record).Decrypt(record.Wrapped); err == nil {
			r := &Ring{record: record, master: master}
			return r, master, codec.Unmarshal(data, &r.secrets)
		}
	}
	why := "it is encrypted under another master key"
	if _, err := wrapping(NoMaster, record).Decrypt(record.Wrapped); err == nil {
		why = "a master key is configured, but the stored keys are not under any"
	} else if !slices.ContainsFunc(masters, func(k Key) bool { return k != NoMaster }) {
		why = "it is encrypted under a master key, and none was given"
	}
	return nil, Key{}, fmt.Errorf("%w: %s", ErrLocked, why)
}

// Master returns the key that the ring was opened with.
func (r *Ring) Master() Key { return r.master }

// Record returns the one that the ring was opened from.
func (r *Ring) Record() store.Keyring { return r.record }

func (r *Ring) number(tenant string) uint64 {
	hash := r.secrets.Names.Derive("tenant", []byte(tenant))
	return binary.BigEndian.Uint64(hash[:])
}

// Tenant returns the key that lasts until a tenant is erased.
func (r *Ring) Tenant(name string) (Key, error) {
	if key, known := r.tenants.Load(name); known {
		return key.(Key), nil
	}
	key, err := r.secrets.Tenants.key(r.number(name))
	if err == nil {
		r.tenants.Store(name, key)
	}
	return key, err
}

// Period returns the one in which something is written at a time.
func (r *Ring) Period(t time.Time) store.Period {
	return store.Period{Generation: r.secrets.Current, Time: store.PositionAt(t, 0).Time}
}

// Current is the generation in which the ring writes.
func (r *Ring) Current() uint32 { return r.secrets.Current }

// Generation returns the key that all of a generation's data needs.
func (r *Ring) Generation(id uint32) (Key, error) {
	key, known := r.secrets.Generations[id]
	if !known {
		return key, ErrNewer
	}
	return key, nil
}

// Outcomes returns the key of a period's outcomes, or store.ErrExpired.
func (r *Ring) Outcomes(p store.Period) (Key, error) {
	key, err := r.secrets.Outcomes.key(uint64(p.Time))
	if err != nil {
		return key, store.ErrExpired
	}
	return r.within(p, key)
}

// Inputs is Outcomes for inputs.
func (r *Ring) Inputs(p store.Period) (Key, error) {
	number := uint64(p.Time)
	slot := &r.inputs[number/uint64(time.Second)%uint64(len(r.inputs))]
	known := slot.Load()
	if known == nil || known.First != number {
		key, err := r.secrets.Inputs.key(number)
		if err != nil {
			return key, store.ErrExpired
		}
		known = &node{First: number, Key: key}
		slot.Store(known)
	}
	return r.within(p, known.Key)
}

func (r *Ring) within(p store.Period, ofTime Key) (Key, error) {
	key, err := r.Generation(p.Generation)
	return key.Derive("period", ofTime[:]), err
}

// FirstInputs is the time of the first period whose inputs have a key.
func (r *Ring) FirstInputs() int64 { return r.record.Disposal.Inputs }

func (r *Ring) clone() *Ring { return &Ring{record: r.record, secrets: r.secrets} }

// WithoutTenant returns a ring that lacks a tenant's key.
func (r *Ring) WithoutTenant(name string) *Ring {
	next, number := r.clone(), r.number(name)
	next.secrets.Tenants = r.secrets.Tenants.without(number, number)
	if erased := r.record.Disposal.Erased; !slices.Contains(erased, name) {
		next.record.Disposal.Erased = append(slices.Clip(erased), name)
	}
	return next
}

// WithoutPeriods returns a ring that lacks the keys of the outcomes before one time, and of the inputs before another.
func (r *Ring) WithoutPeriods(outcomes, inputs int64) *Ring {
	next := r.clone()
	next.secrets.Outcomes, next.secrets.Inputs = r.secrets.Outcomes.from(outcomes), r.secrets.Inputs.from(inputs)
	next.record.Disposal.Before = max(r.record.Disposal.Before, outcomes)
	next.record.Disposal.Inputs = max(r.record.Disposal.Inputs, inputs)
	return next
}

// Renewed returns a ring that writes in a new generation. Its ID is random, since a restored ring may have had others.
func (r *Ring) Renewed() *Ring {
	next := r.clone()
	for next.secrets.Generations[next.secrets.Current] != (Key{}) {
		next.secrets.Current = rand.Uint32()
	}
	next.secrets.Generations = maps.Clone(r.secrets.Generations)
	next.secrets.Generations[next.secrets.Current] = NewKey()
	return next
}

// Converted returns a ring for storage in which the segments of release 0.1.0, up to the last, have twins.
func (r *Ring) Converted(last uint64, plainIDs bool) *Ring {
	next := r.clone()
	next.record.PlainIDs, next.record.Disposal.Converted = plainIDs, last
	return next
}
