package body

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// ErrMalformed means that a segment is not as a scheduler writes one.
var ErrMalformed = errors.New("the segment is malformed")

// A Body reads one segment, of either format. It decrypts a tenant's rows, and hashes a batch, when those are first asked
// for. It verifies nothing, and is safe for concurrent use.
type Body struct {
	*store.Segment
	// Proof returns the seal that its batches share, or nil if it has none. A seal that is stored thin is restored by the first call.
	Proof func() ([]byte, error)
	// Tenants are those that it has outcomes of.
	Tenants []string
	// Mismatch, in format 1, says that some result is not the entry which it names. Later formats store each only once.
	Mismatch error

	tenants  map[string]func() (*tenantRows, error)
	batches  []*lazyTree
	rows     int // of all those
	restored int // bounds the bytes of a seal that is stored thin
	leaves   func() store.Leaves
}

type tenantRows struct {
	all  []Row
	byID map[string]*Row
}

type lazyTree struct {
	model store.Digest
	build func(*receipt.Card) (*receipt.Tree, error)
	once  sync.Once
	tree  *receipt.Tree
	err   error
}

// Open takes a segment as the stores give it. One of format 1 needs no ring.
func Open(s *store.Segment, ring *keyring.Ring) (*Body, error) {
	if s.Format1 {
		return open(s, nil)
	}
	return open(s, keysOf(s, ring))
}

// sectionKeys gives the key of a tenant's section, or keyring.ErrErased or store.ErrExpired.
type sectionKeys func(tenant string) (keyring.Key, error)

func keysOf(s *store.Segment, ring *keyring.Ring) sectionKeys {
	period, expired := ring.Outcomes(s.Period)
	return func(tenant string) (keyring.Key, error) {
		key, err := sectionKey(ring, tenant, period, s.Seed)
		return key, cmp.Or(err, expired)
	}
}

func open(s *store.Segment, keys sectionKeys) (*Body, error) {
	b := &Body{Segment: s, tenants: map[string]func() (*tenantRows, error){}, leaves: sync.OnceValue(s.Leaves), Proof: whole(nil)}
	if s.Format1 {
		b.openFormat1()
		return b, nil
	}
	var p payload
	if err := codec.Unmarshal(s.Payload, &p); err != nil && !s.Expired() {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if b.Proof = whole(p.Seal); p.Thin != nil {
		b.Proof = sync.OnceValues(func() ([]byte, error) { return p.Thin.restore(s.Seal) })
		b.restored = 2 * len(p.Thin.Rest)
	}
	for _, batch := range p.Batches {
		build := func(card *receipt.Card) (*receipt.Tree, error) {
			proof, err := b.Proof()
			if err != nil {
				return nil, err
			}
			return batch.Tree(card, proof)
		}
		b.batches = append(b.batches, &lazyTree{model: batch.Model, build: build})
		b.rows += min(max(batch.Rows, 0), receipt.MaxRows)
	}
	listed, at := s.Listed(), span{}
	for at.end < len(listed) {
		tenant := listed[at.end].Header.Key.Tenant
		if len(b.Tenants) == len(s.Sections) || b.tenants[tenant] != nil {
			return nil, fmt.Errorf("%w: %q has no one section", ErrMalformed, tenant)
		}
		at = at.next(s, listed)
		own, ciphertext := at, s.Sections[len(b.Tenants)]
		b.addTenant(tenant, func() ([]Row, error) {
			key, err := keys(tenant)
			if err != nil {
				return nil, err
			}
			if s.Expired() { // which the ring may not show yet
				return nil, store.ErrExpired
			}
			if ciphertext == nil {
				return nil, keyring.ErrErased
			}
			return own.decrypt(s, listed, key, ciphertext)
		})
	}
	return b, nil
}

func whole(seal []byte) func() ([]byte, error) {
	return func() ([]byte, error) { return seal, nil }
}

// Size is about how much memory the body and its segment take, once every row has been read and every batch hashed.
func (b *Body) Size() int {
	// An outcome is held as it is stored and as it is decrypted, and has its key in an index and its digest in a tree.
	// A batch's tree has two digests and an index for each row, even of padding.
	const perOutcome, perRow = 900, 76
	size := 2*len(b.Payload) + b.restored + perOutcome*(1+len(b.Outcomes)+len(b.Overtaken)) + perRow*b.rows
	for _, section := range b.Sections {
		size += len(section) * 9 / 4 // as stored and as decrypted, and the allocator may round each output up by a quarter
	}
	return size
}

func (b *Body) addTenant(tenant string, read func() ([]Row, error)) {
	b.Tenants = append(b.Tenants, tenant)
	b.tenants[tenant] = sync.OnceValues(func() (*tenantRows, error) {
		rows, err := read()
		t := &tenantRows{rows, make(map[string]*Row, len(rows))}
		for i := range rows {
			t.byID[rows[i].Header.Key.ID] = &rows[i]
		}
		return t, err
	})
}

// A span is one tenant's part of the outcomes that a body lists. Of those that decide something, before come before it, and it has count.
type span struct{ first, end, before, count int }

func (at span) next(s *store.Segment, listed []store.Outcome) span {
	at = span{first: at.end, end: at.end, before: at.before + at.count}
	for ; at.end < len(listed) && listed[at.end].Header.Key.Tenant == listed[at.first].Header.Key.Tenant; at.end++ {
		if _, overtaken := s.Overtaken[at.end]; !overtaken {
			at.count++
		}
	}
	return at
}

func (at span) decrypt(s *store.Segment, listed []store.Outcome, key keyring.Key, ciphertext []byte) ([]Row, error) {
	data, err := key.Derive(forRows, nil).DecryptOnce(ciphertext)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	var own section
	if err := codec.Unmarshal(data, &own); err != nil || len(own.Rows) != at.end-at.first || s.Twin() && len(own.Nonces) != len(own.Rows) {
		return nil, fmt.Errorf("%w: a section does not fit its outcomes", ErrMalformed)
	}
	rows, nonces, last := make([]Row, 0, at.count), key.Derive(forNonces, nil), store.Key{}
	for i, secret := range own.Rows {
		r := Row{listed[at.first+i], at.before + len(rows), secret.Batch, secret.Output, own.Secrets[secret.Batch], logNonce(nonces, i), s.Twin()}
		if r.twin {
			r.secret, r.nonce = own.Nonces[i].Receipt, own.Nonces[i].Log
		}
		if strings.HasPrefix(secret.ID, "/") {
			secret.ID = last.Job().ID + secret.ID
		}
		r.Header.Key.ID, r.Header.InputCommitment, r.Header.Fingerprint, r.Row = secret.ID, secret.InputCommitment, secret.Fingerprint, secret.Slot
		if _, overtaken := s.Overtaken[at.first+i]; !overtaken {
			rows = append(rows, r)
		}
		last = r.Header.Key
	}
	return rows, nil
}

func (b *Body) tenant(name string) (*tenantRows, error) {
	if read := b.tenants[name]; read != nil {
		return read()
	}
	return &tenantRows{}, nil
}

// Rows returns the outcomes that the segment decides for a tenant, in its order, or keyring.ErrErased or store.ErrExpired. The caller must not change them.
func (b *Body) Rows(tenant string) ([]Row, error) {
	t, err := b.tenant(tenant)
	return t.all, err
}

// Find is Rows for one request. It returns nil if the segment does not decide that.
func (b *Body) Find(key store.Key) (*Row, error) {
	t, err := b.tenant(key.Tenant)
	return t.byID[key.ID], err
}

// Tree returns that of a result's batch, given the card of the result's model.
func (b *Body) Tree(r *Row, card *receipt.Card) (*receipt.Tree, error) {
	if uint(r.Batch) >= uint(len(b.batches)) || b.batches[r.Batch].model != card.Commitment() {
		return nil, fmt.Errorf("%w: a result is in no batch of its model", ErrMalformed)
	}
	l := b.batches[r.Batch]
	l.once.Do(func() { l.tree, l.err = l.build(card) })
	return l.tree, l.err
}

// Leaf returns a row's record in the transparency log, and its path to the segment's Root. A failure needs no card. It is not for format 1.
func (b *Body) Leaf(r *Row, card *receipt.Card) (logproof.Leaf, error) {
	var tree *receipt.Tree
	if r.Failure == "" {
		var err error
		if tree, err = b.Tree(r, card); err != nil || !r.In(tree) {
			return logproof.Leaf{}, cmp.Or(err, ErrMalformed)
		}
	}
	return b.leaf(r, r.Record(tree)), nil
}

// ResultLeaf is Leaf for a result that is known to be In its tree, given its receipt's Own.
func (b *Body) ResultLeaf(r *Row, own []byte) logproof.Leaf { return b.leaf(r, r.resultRecord(own)) }

func (b *Body) leaf(r *Row, record []byte) logproof.Leaf {
	place, path := b.leaves().Prove(r.Index)
	return logproof.Leaf{Position: place, Record: record, Path: path}
}
