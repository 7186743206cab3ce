package body

// This file is the format of a payload and of a section, which are CBOR.

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

type payload struct {
	Seal    []byte
	Thin    *thinSeal `cbor:",omitempty"` // in place of Seal
	Batches []batch
	// These are only in a twin. See twin.go.
	Original []byte   `cbor:",omitempty"`
	Unlisted []string `cbor:",omitempty"`
}

type batch struct {
	Model store.Digest
	receipt.Outline
}

// A section is all that is secret of one tenant's outcomes.
type section struct {
	_       struct{}         `cbor:",toarray"`
	Secrets map[int][32]byte // by batch
	Rows    []secretRow
	// Nonces, in a twin, has each row's. Release 0.1.0 drew all tenants' from one seed.
	Nonces []rowNonces
}

type rowNonces struct {
	_            struct{} `cbor:",toarray"`
	Receipt, Log [32]byte
}

type secretRow struct {
	_ struct{} `cbor:",toarray"`
	// ID lacks its job's name, but not the slash, if the row before is a line of the same job.
	ID                           string
	InputCommitment, Fingerprint store.Digest
	// These are zero for a failure.
	Batch, Slot int
	Output      []byte
}

// sectionKey is a tenant's key in one segment. Each segment draws its own seed, so no two sections have one key.
func sectionKey(ring *keyring.Ring, tenant string, period keyring.Key, seed store.Digest) (keyring.Key, error) {
	key, err := ring.Tenant(tenant)
	return key.Derive("section", slices.Concat(period[:], seed[:])), err
}

// The purposes of a section's key.
const forRows, forNonces = "rows", "nonces"
