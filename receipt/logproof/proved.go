package logproof

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/sparse"
	"github.com/sliceproof/sliceproof/receipt"
)

// A Logged is what an inclusion file proves of a receipt.
type Logged struct {
	Checkpoint Checkpoint `json:"checkpoint"`
	// Segment counts from 1. Time is chosen by the operator, who can't change it once a checkpoint has been
	// published.
	Segment int64     `json:"segment"`
	Time    time.Time `json:"time"`
	// RetiredKey says that the log's present key has not signed the checkpoint.
	RetiredKey bool `json:"retired_key,omitempty"`
}

// A Proved is an inclusion file whose leaf is under its signed checkpoint.
type Proved struct {
	file   Inclusion
	logged Logged
	shared func() *receipt.Shared
}

// Open verifies an inclusion file, whatever its outcome is.
func (k *Key) Open(inclusion []byte) (*Proved, error) {
	in, err := ParseInclusion(inclusion)
	if err != nil {
		return nil, err
	}
	c, err := in.Verify(k)
	if err != nil {
		return nil, err
	}
	p := &Proved{*in, Logged{Checkpoint: c, Segment: in.Index + 1, Time: in.Entry.Time}, sync.OnceValue(func() *receipt.Shared {
		in.Leaf = Leaf{}
		return receipt.Share(in.Bytes())
	})}
	if len(k.verifiers) > 1 {
		_, err := k.Present().OpenCheckpoint(in.Checkpoint)
		p.logged.RetiredKey = err != nil
	}
	return p, nil
}

// Sibling is Open for the file that differs from p's only in its encoded Leaf. It needs to check no signature.
func (p *Proved) Sibling(leaf []byte) (_ *Proved, err error) {
	sibling := *p
	if sibling.file.Leaf, err = ParseLeaf(leaf); err != nil {
		return nil, err
	}
	if !p.file.Entry.has(sibling.file.Leaf) {
		return nil, errPath
	}
	return &sibling, nil
}

// Bytes is the file.
func (p *Proved) Bytes() []byte { return p.file.Bytes() }

// Split returns the file with an empty leaf, which is the same for all of p's siblings, and the encoded Leaf.
func (p *Proved) Split() (shared *receipt.Shared, leaf []byte) {
	return p.shared(), p.file.Leaf.Bytes()
}

// Checkpoint is the file's signed checkpoint.
func (p *Proved) Checkpoint() []byte { return p.file.Checkpoint }

// Logged says where the log has the outcome.
func (p *Proved) Logged() *Logged { return new(p.logged) }

// Receipt checks that the outcome is these very bytes of a receipt and, unless fingerprint is nil, is
// for that request (log.md, section "Formats"). It does not verify the receipt itself.
func (p *Proved) Receipt(parts receipt.Parts, fingerprint *receipt.Digest) error {
	return p.Result(parts.NamedModel(), parts.Own, parts.Seal.Sum(), fingerprint)
}

// Result is Receipt for a caller who has only the hashes of the card and the seal (log.md, section "Formats").
func (p *Proved) Result(model receipt.Digest, own []byte, seal receipt.Digest, fingerprint *receipt.Digest) error {
	fields, isResult := bytes.CutPrefix(p.file.Record, []byte(resultPrefix))
	if !isResult || len(fields) < 64 {
		return fmt.Errorf("%w: the outcome in the inclusion file is no result", ErrNotIncluded)
	}
	nonce, logged := Nonce(fields), receipt.Digest(fields[32:])
	if !bytes.Equal(p.file.Record, ResultRecord(nonce, logged, model, own)) || p.file.Entry.Seal != seal {
		return fmt.Errorf("%w: the inclusion file is for another receipt", ErrNotIncluded)
	}
	if fingerprint != nil && *fingerprint != logged {
		return fmt.Errorf("%w: the log has it for another request", ErrNotIncluded)
	}
	parts := receipt.Parts{Own: own}
	if !p.namesOwners() && parts.NamedFormat() > 1 {
		return errNoOwner
	}
	return p.checkOwner(parts.NamedTenant())
}

var errNoOwner = fmt.Errorf("%w: the log has it under no tenant", ErrNotIncluded)

// namesOwners is false of the smaller trees of release 0.1.0.
func (p *Proved) namesOwners() bool { return p.file.Entry.Leaves == 2*sparse.Size }

// checkOwner requires the log to have the outcome under its own tenant (log.md, section "Formats"). Otherwise
// the operator could hide it from an audit by erasing another.
func (p *Proved) checkOwner(tenant string) error {
	if p.namesOwners() && p.file.Path[0] != sparse.Owner(tenant) {
		return fmt.Errorf("%w: the log has it under another tenant", ErrNotIncluded)
	}
	return nil
}

// IsLoss reports whether the leaf is the notice of a Loss, and is under no tenant, so that no erasure can hide it from an audit.
func (p *Proved) IsLoss() bool {
	_, is := ParseNotice(p.file.Record).(Loss)
	return is && p.namesOwners() && p.checkOwner("") == nil
}

// Failure returns the outcome if it is one, and the log has it under its tenant (log.md, section "Formats"). The caller must check whose it is.
func (p *Proved) Failure() (Failure, error) {
	if !p.namesOwners() {
		return Failure{}, fmt.Errorf("%w; if it is of release 0.1.0, FailureOf can show that with its model's card", errNoOwner)
	}
	return p.failure()
}

// FailureOf is Failure for a request of the card's model (log.md, section "Formats"). It also takes one that release 0.1.0
// has logged under no tenant. Only the card shows that the model is so old.
func (p *Proved) FailureOf(card *receipt.Card) (Failure, error) {
	f, err := p.failure()
	switch {
	case err != nil:
		return Failure{}, err
	case f.Model != card.Commitment():
		return Failure{}, fmt.Errorf("%w: the failure in the log is another model's", ErrNotIncluded)
	case !p.namesOwners() && (card.Format > 1 || strings.Contains(f.ID, "/")): // release 0.1.0 had no jobs
		return Failure{}, errNoOwner
	}
	return f, nil
}

func (p *Proved) failure() (Failure, error) {
	f, ok := parseFailure(p.file.Record)
	if !ok {
		return Failure{}, fmt.Errorf("%w: the outcome in the inclusion file is no failure", ErrNotIncluded)
	}
	if err := p.checkOwner(f.Tenant); err != nil {
		return Failure{}, err
	}
	return f, nil
}

// VerifyReceipt is Open and then Receipt (log.md, section "Formats").
func (k *Key) VerifyReceipt(inclusion, file []byte, fingerprint *receipt.Digest) (*Logged, error) {
	p, err := k.Open(inclusion)
	if err != nil {
		return nil, err
	}
	parts, err := receipt.PartsOf(file)
	if err == nil {
		err = p.Receipt(parts, fingerprint)
	}
	if err != nil {
		return nil, err
	}
	return p.Logged(), nil
}

// VerifyFailure is Open and then Failure (log.md, section "Formats").
func (k *Key) VerifyFailure(inclusion []byte) (Failure, *Logged, error) {
	p, err := k.Open(inclusion)
	if err != nil {
		return Failure{}, nil, err
	}
	f, err := p.Failure()
	if err != nil {
		return Failure{}, nil, err
	}
	return f, p.Logged(), nil
}
