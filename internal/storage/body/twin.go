package body

// This file encrypts a segment of release 0.1.0. Its twin gives the same receipts and leaves, and like any segment can lose a
// tenant. It also has the original, under the keys of all its tenants together, so that until then an audit can check the old hash.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// An original is a segment's bytes, but for its seal.
type original struct{ Before, After []byte }

// MakeTwin returns that of a segment of format 1, for a vault. It takes the card of its results, the records of its leaves, and each
// request's position among those. The original also needs the keys of the unlisted tenants. The same arguments give the same bytes.
// Whatever has no key any more is left empty, for store.Disposal.Thin to remove.
func (b *Body) MakeTwin(
	ring *keyring.Ring, generation uint32, card *receipt.Card, records [][]byte, positions map[store.Key]uint32, unlisted []string,
) (*store.Segment, error) {
	data, head := b.Encode()
	s := &store.Segment{Number: b.Number, Parent: b.Parent, Time: b.Time, Clock: b.Clock, Incarnation: b.Incarnation, Was: head.Hash}
	s.Period = store.Period{Generation: generation, Time: max(1, ring.Period(b.Time).Time)}
	period, err := ring.Outcomes(s.Period)
	expired := errors.Is(err, store.ErrExpired)
	if expired {
		err = nil
	}
	if err := cmp.Or(b.Mismatch, err); err != nil {
		return nil, err
	}
	s.Seed = period.Derive("twin", head.Hash[:])
	for _, record := range records {
		s.Dense = append(s.Dense, tlog.RecordHash(record))
	}
	t := twinning{twin: s, records: records, positions: positions, payload: payload{Unlisted: unlisted}}
	if len(b.batches) > 0 {
		if t.tree, err = b.Tree(&Row{}, card); err != nil {
			return nil, err
		}
		proof, _ := b.Proof() // which is whole in format 1
		t.payload.Seal, t.payload.Batches, s.Seal = proof, []batch{{Model: card.Commitment()}}, sha256.Sum256(proof)
		t.payload.Batches[0].Outline, t.slots = t.tree.Seedless()
	}
	for _, tenant := range b.Tenants {
		rows, _ := b.Rows(tenant) // which need no key
		own, badRow := t.add(rows)
		key, err := sectionKey(ring, tenant, period, s.Seed)
		var section []byte
		if badRow != nil || err != nil && !errors.Is(err, keyring.ErrErased) {
			return nil, cmp.Or(badRow, err)
		} else if err == nil && !expired {
			section = key.Derive(forRows, nil).EncryptOnce(nil, codec.Marshal(own))
		}
		s.Sections = append(s.Sections, section)
	}
	if s.Root = s.Leaves().Root(); expired {
		return s, nil
	}
	key, err := originalKey(ring, s, slices.Concat(b.Tenants, unlisted))
	if before, after, _ := bytes.Cut(data, t.payload.Seal); err == nil {
		t.payload.Original = key.EncryptOnce(nil, codec.Marshal(original{before, after}))
	} else if !errors.Is(err, keyring.ErrErased) {
		return nil, err
	}
	s.Payload = codec.Marshal(t.payload)
	return s, nil
}

type twinning struct {
	twin      *store.Segment
	payload   payload
	records   [][]byte
	positions map[store.Key]uint32
	tree      *receipt.Tree
	slots     []int // by row
}

// add lists one tenant's outcomes in the twin, and returns their section.
func (t *twinning) add(rows []Row) (own section, _ error) {
	for _, r := range rows {
		h := r.Header
		position, logged := t.positions[h.Key]
		if !logged {
			return own, fmt.Errorf("%w: a request of %q has no leaf", ErrMalformed, h.Key.Tenant)
		}
		_, fields, _ := bytes.Cut(t.records[position], []byte("\n"))
		secret, nonces := secretRow{ID: h.Key.ID, InputCommitment: h.InputCommitment, Fingerprint: h.Fingerprint}, rowNonces{Log: logproof.Nonce(fields)}
		if r.Failure == "" {
			whole := r.Receipt(t.tree)
			secret.Slot, secret.Output, nonces.Receipt = t.slots[whole.Row], r.Output, whole.Nonce
		}
		own.Rows, own.Nonces = append(own.Rows, secret), append(own.Nonces, nonces)
		t.twin.Outcomes = append(t.twin.Outcomes, store.Outcome{Header: h, Failure: r.Failure, Leaf: t.twin.Dense[position], Generation: t.twin.Period.Generation})
	}
	return own, nil
}

func originalKey(ring *keyring.Ring, s *store.Segment, tenants []string) (keyring.Key, error) {
	key, err := ring.Outcomes(s.Period)
	for i := 0; i < len(tenants) && err == nil; i++ {
		key, err = sectionKey(ring, tenants[i], key, s.Seed)
	}
	return key.Derive("original", s.Seed[:]), err
}

// Unlisted returns the tenants that have rows in a segment of format 1, and no outcome, since those rows were overtaken.
// Its twin names them too, unless release 0.2.0 made it.
func (b *Body) Unlisted() (tenants []string) {
	if !b.Format1 {
		var p payload
		codec.Unmarshal(b.Payload, &p) // which Open has checked
		return p.Unlisted
	}
	if batch, err := receipt.ParseBatch(b.Payload); err == nil {
		for _, e := range batch.Entries {
			if b.tenants[e.Tenant] == nil && !slices.Contains(tenants, e.Tenant) {
				tenants = append(tenants, e.Tenant)
			}
		}
	}
	return tenants
}

// An ErasedRow is the error of a twin whose original has a row of this unlisted tenant, which has been erased.
type ErasedRow string

func (e ErasedRow) Error() string { return fmt.Sprintf("a row of %q has been erased", string(e)) }

func (b *Body) checkUnlisted(ring *keyring.Ring) error {
	for _, tenant := range b.Unlisted() {
		if _, err := ring.Tenant(tenant); err != nil {
			return ErasedRow(tenant)
		}
	}
	return nil
}

// Original returns the segment that a twin says it was made of, unless that has a row of an erased tenant. Nothing in it has been verified.
func (b *Body) Original(ring *keyring.Ring) (*store.Segment, error) {
	key, err := originalKey(ring, b.Segment, slices.Concat(b.Tenants, b.Unlisted()))
	if err := cmp.Or(b.checkUnlisted(ring), err); err != nil {
		return nil, err
	}
	var p payload
	var o original
	badPayload := codec.Unmarshal(b.Payload, &p)
	data, err := key.DecryptOnce(p.Original)
	if err := cmp.Or(badPayload, err, codec.Unmarshal(data, &o)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	s, err := store.ParseSegment(slices.Concat(o.Before, p.Seal, o.After))
	if err != nil || !s.Format1 {
		return s, err
	}
	old, _ := Open(s, nil) // which can't fail in that format
	if err := old.checkUnlisted(ring); err != nil {
		return nil, err
	}
	return s, nil
}
