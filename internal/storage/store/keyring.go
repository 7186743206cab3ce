package store

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/base/codec"
)

// A Keyring is the record of the keys under which a cluster's data is encrypted. Package keyring reads it. The zero value is none.
type Keyring struct {
	// ID is drawn with the first keys. Serial counts the changes since, from 1.
	ID, Serial uint64
	// PlainIDs says that the storage holds requests of release 0.1.0, whose IDs are not hashed.
	PlainIDs bool
	Disposal Disposal `cbor:",omitzero"`
	// Notices has the segment that announced each tenant's erasure, and under OfExpiry the last expiry. An audit of one period needs those.
	Notices map[string]uint64 `cbor:",omitempty"`
	// GivenUp are the segments that the operator has recorded as lost (losses.go).
	GivenUp GivenUp `cbor:",omitzero"`
	Wrapped []byte
}

// OfExpiry is no tenant's name.
const OfExpiry = ""

// A Period names the keys that something is encrypted under, beside its tenant's.
type Period struct {
	_ struct{} `cbor:",toarray"`
	// Generation changes with the master key.
	Generation uint32
	// Time is in nanoseconds since 1970.
	Time int64
}

// IsNone reports whether k is the zero value.
func (k Keyring) IsNone() bool { return k.ID == 0 && k.Serial == 0 }

// Replaces reports whether k may take the place of the current record. Of two changes that were made from one record, only the first does.
func (k Keyring) Replaces(current Keyring) bool {
	return k.Serial > current.Serial && (current.Serial == 0 || k.ID == current.ID)
}

// LatestKeyring replaces no record, and is not the zero value. So a KeyringKeeper that is given it returns the record with every
// change that was made before the call, or fails.
var LatestKeyring = Keyring{ID: 1}

// A KeyringKeeper has a cluster's keyring. The ledger decides what that is. The blobs have a copy, so that a ledger which is lost
// takes no result with it.
type KeyringKeeper interface {
	// Keyring records next if that Replaces the current record, and returns the record as it then is. Given the zero value it needs no quorum,
	// and may then return an earlier record. It returns the zero value only if there is none.
	Keyring(ctx context.Context, next Keyring) (Keyring, error)
}

// AppendGeneration adds one to an encoded record. Records of release 0.1.0 have none, which means the first.
func AppendGeneration(record []byte, generation uint32) []byte {
	if generation == 0 {
		return record
	}
	return append(record, codec.Marshal(generation)...)
}

// CutGeneration undoes AppendGeneration, and decodes the record.
func CutGeneration(data []byte, record any) (generation uint32, _ error) {
	rest, err := codec.UnmarshalFirst(data, record)
	if err == nil && len(rest) > 0 {
		err = codec.Unmarshal(rest, &generation)
	}
	return generation, err
}
