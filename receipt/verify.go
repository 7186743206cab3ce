package receipt

import (
	"errors"
	"fmt"
	"strings"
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
	// TopReasons is nil unless the model has reasons.
	TopReasons []Reason `json:"top_reasons,omitzero"`
	// Rows is the batch's size class, and Row the request's place in it, which is random.
	Row  int `json:"row"`
	Rows int `json:"rows"`
	// Length is the batch's class of length, if the model's requests vary. The request is at most so long.
	Length int `json:"length_class,omitempty"`
	// Saturated names values of the input only to a caller who has the request.
	Saturated Saturations `json:"saturated,omitempty"`
}

// ErrMismatch rejects a receipt for something other than what was expected.
var ErrMismatch = errors.New("the receipt is for something else")

// Verify checks a receipt, and returns what it proves (protocol.md, section 3).
func Verify(file []byte, e Expect) (*Result, error) { return new(Verifier).Verify(file, e) }

// A Verifier checks many receipts, and a seal that they share only once, however many batches it covers.
// The zero value is ready, and safe for concurrent use.
type Verifier struct {
	cards   memo[Digest, knownCard]
	batches memo[knownBatch, Statement]
	seals   memo[knownSeal, struct{}]
}

// Cards are kept by their bytes, since one can take megabytes and is cached before any proof has been checked against it.
const keptCardBytes, leastCardBytes, keptSeals = 32 * MaxCardSize, MaxCardSize / 32, 4096

type knownCard struct {
	*Card
	bits int
}

// A knownBatch is everything that a statement depends on.
type knownBatch struct {
	model, root  Digest
	rows, slices int
	place        string
}

// A knownSeal is everything that the verdict on a seal depends on.
type knownSeal struct {
	Statement
	sum Digest
}

// Verify checks a receipt, and returns what it proves (protocol.md, section 3).
func (v *Verifier) Verify(file []byte, e Expect) (*Result, error) {
	parts, err := PartsOf(file)
	if err != nil {
		return nil, err
	}
	return v.VerifyParts(parts, e)
}

// VerifyParts is Verify for a receipt in parts (protocol.md, section 3).
func (v *Verifier) VerifyParts(parts Parts, e Expect) (*Result, error) {
	var known knownCard
	r, err := parse(parts, e.Model, func(b []byte) (_ *Card, err error) {
		known, err = v.cards.get(e.Model, max(len(b), leastCardBytes), keptCardBytes, func() (knownCard, error) {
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
	statement, err := v.batches.get(knownBatch{e.Model, root, r.Rows, r.Slices, string(r.Place.Bytes())}, 1, keptSeals, func() (Statement, error) {
		return r.Card.statement(r.Rows, r.Slices, root, r.Place)
	})
	if err != nil {
		return nil, err
	}
	if _, err := v.seals.get(knownSeal{statement, parts.Seal.Sum()}, 1, keptSeals, func() (struct{}, error) {
		return struct{}{}, statement.Verify(r.Proof)
	}); err != nil {
		return nil, err
	}
	result := &Result{
		Model: e.Model, Tenant: r.Entry.Tenant, ID: r.Entry.ID, InputCommitment: r.Entry.InputCommitment,
		Outputs: r.Card.Dequantize(r.Entry.Output), SecurityBits: known.bits, Row: r.Row, Rows: r.Rows,
	}
	result.TopReasons = r.Card.TopReasons(result.Outputs)
	if Lengths(r.Card.Inputs) != nil {
		_, result.Length = SplitCut(r.Slices)
	}
	err = e.checkEntry(r.Entry)
	if err == nil && e.Request != nil {
		result.Saturated, err = r.checkRequest(e.Request, e.ID)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMismatch, err)
	}
	result.Saturated = append(result.Saturated, r.Card.Saturated(r.Entry.Output)...)
	return result, nil
}

func (e Expect) checkEntry(got Entry) error {
	switch {
	case e.Tenant != "" && e.Tenant != got.Tenant:
		return fmt.Errorf("its tenant is %q, not %q", got.Tenant, e.Tenant)
	case e.ID != "" && e.ID != got.ID:
		return fmt.Errorf("its ID is %q, not %q", got.ID, e.ID)
	case e.InputCommitment != nil && *e.InputCommitment != got.InputCommitment:
		return fmt.Errorf("its input commitment is %v, not %v", got.InputCommitment, e.InputCommitment)
	}
	return nil
}

// checkRequest recomputes the input commitment (protocol.md, section 3, step 4). No proof relates the
// codes to the raw digest, so only this shows that they are the codes of the request's values.
//
// A job's line doesn't name its job, so it matches only for a caller who has said which ID it expects.
func (r *Receipt) checkRequest(request *Request, expectedID string) (Saturations, error) {
	_, line, _ := strings.Cut(expectedID, "/")
	if request.ID != "" && request.ID != r.Entry.ID && request.ID != line {
		if strings.HasSuffix(r.Entry.ID, "/"+request.ID) {
			return nil, fmt.Errorf("it is for a line of a job: if you expect the ID %q, say so, as with --id", r.Entry.ID)
		}
		return nil, fmt.Errorf("its ID is %q, and the request's is %q", r.Entry.ID, request.ID)
	}
	claim, err := r.Card.Quantize(request)
	if err != nil {
		return nil, fmt.Errorf("the request does not fit the model: %w", err)
	}
	if claim.Commitment() != r.Entry.InputCommitment {
		advice := ""
		if len(request.Salt) == 0 {
			advice = ", which has no salt: if a client or a gateway added one, put that in with sliceproof salt"
		}
		return nil, errors.New("its input or salt is not the request's" + advice)
	}
	return claim.Saturated, nil
}

// A memo computes each key's value once, and forgets everything when it is full.
type memo[K comparable, V any] struct {
	mu      sync.Mutex
	entries map[K]func() (V, error)
	size    int // of the entries
}

func (m *memo[K, V]) get(key K, size, capacity int, compute func() (V, error)) (V, error) {
	m.mu.Lock()
	once, ok := m.entries[key]
	if !ok {
		if m.entries == nil || m.size+size > capacity {
			m.entries, m.size = map[K]func() (V, error){}, 0
		}
		once = sync.OnceValues(compute)
		m.entries[key], m.size = once, m.size+size
	}
	m.mu.Unlock()
	return once()
}
