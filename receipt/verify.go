package receipt

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
)

// Expect is what the caller knows. A receipt that differs from any of it is
// rejected. Only Model is required.
type Expect struct {
	Model           Digest
	Tenant, ID      string
	Request         *Request // its input and salt, and its ID if it has one
	InputCommitment *Digest
}

// A Result is what a receipt proves.
type Result struct {
	Model           Digest   `json:"model_commitment"`
	Tenant          string   `json:"tenant"`
	ID              string   `json:"id"`
	InputCommitment Digest   `json:"input_commitment"`
	Outputs         []Tensor `json:"outputs"`
	SecurityBits    int      `json:"security_bits"`
}

// ErrMismatch rejects a receipt for something other than what was expected.
var ErrMismatch = errors.New("the receipt is for something else")

// Verify checks a receipt, and returns what it proves.
func Verify(file []byte, e Expect) (*Result, error) { return new(Verifier).Verify(file, e) }

// A Verifier checks many receipts, and a root proof that they share only once.
// The zero value is ready, and safe for concurrent use.
type Verifier struct {
	cards  memo[Digest, knownCard]
	proofs memo[rootProof, struct{}]
}

// A card can take megabytes, and is kept before any proof vouches for it.
const keptCards, keptProofs = 32, 4096

type knownCard struct {
	*Card
	bits int
}

// A rootProof is everything that VerifyRoot's verdict depends on.
type rootProof struct {
	model, batchRoot, proof Digest
	rows                    int
}

// Verify checks a receipt, and returns what it proves.
func (v *Verifier) Verify(file []byte, e Expect) (*Result, error) {
	var known knownCard
	r, err := parse(file, e.Model, func(b []byte) (_ *Card, err error) {
		known, err = v.cards.get(e.Model, keptCards, func() (knownCard, error) {
			card, err := ParseCard(b)
			if err != nil {
				return knownCard{}, err
			}
			return knownCard{card, card.SecurityBits()}, nil
		})
		return known.Card, err
	})
	if err != nil {
		return nil, err
	}
	root, err := r.batchRoot()
	if err != nil {
		return nil, err
	}
	if _, err := v.proofs.get(rootProof{e.Model, root, sha256.Sum256(r.Proof), r.Rows}, keptProofs, func() (struct{}, error) {
		return struct{}{}, r.Card.VerifyRoot(r.Rows, root, r.Proof)
	}); err != nil {
		return nil, err
	}
	if err := e.check(r); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMismatch, err)
	}
	return &Result{e.Model, r.Entry.Tenant, r.Entry.ID, r.Entry.InputCommitment, r.Card.Dequantize(r.Entry.Output), known.bits}, nil
}

func (e Expect) check(r *Receipt) error {
	got := r.Entry
	switch {
	case e.Tenant != "" && e.Tenant != got.Tenant:
		return fmt.Errorf("its tenant is %q, not %q", got.Tenant, e.Tenant)
	case e.ID != "" && e.ID != got.ID:
		return fmt.Errorf("its ID is %q, not %q", got.ID, e.ID)
	case e.InputCommitment != nil && *e.InputCommitment != got.InputCommitment:
		return fmt.Errorf("its input commitment is %v, not %v", got.InputCommitment, e.InputCommitment)
	case e.Request == nil:
		return nil
	case e.Request.ID != "" && e.Request.ID != got.ID:
		return fmt.Errorf("its ID is %q, and the request's is %q", got.ID, e.Request.ID)
	}
	claim, err := r.Card.Quantize(e.Request)
	if err != nil {
		return fmt.Errorf("the request does not fit the model: %w", err)
	}
	if claim.Commitment() != got.InputCommitment {
		return errors.New("its input or salt is not the request's")
	}
	return nil
}

// A memo computes each key's value once, and forgets everything when it is full.
type memo[K comparable, V any] struct {
	mu      sync.Mutex
	entries map[K]func() (V, error)
}

func (m *memo[K, V]) get(key K, capacity int, compute func() (V, error)) (V, error) {
	m.mu.Lock()
	once, ok := m.entries[key]
	if !ok {
		if m.entries == nil || len(m.entries) == capacity {
			m.entries = map[K]func() (V, error){}
		}
		once = sync.OnceValues(compute)
		m.entries[key] = once
	}
	m.mu.Unlock()
	return once()
}
