package receipt

import (
	"errors"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/seal"
)

// ErrProof rejects a receipt whose proof does not hold for its leaf. Any change to
// the leaf or its paths ends here, since it changes the seal's statement.
var ErrProof = errors.New("the proof does not verify")

// A Statement is what a seal must prove. It is the same for all the batches of a stack, so whoever has verified a seal
// for one of them need only compare the others' statements with it.
type Statement struct {
	Kind   int // 0 in format 1
	Public Digest
	direct string
}

// BatchStatement is the public digest of a batch's last join (protocol.md, section 3).
func BatchStatement(m *machine.Machine, model, batchRoot machine.Digest) machine.Digest {
	return m.Sum(hash.IV(hash.Batch, Format), machine.Exts(model, batchRoot)...)
}

// statement climbs from a batch to its seal's public digest (protocol.md, section 3, step 3). The class's key comes
// from the card, and never from the receipt.
func (c *Card) statement(rows, slices int, batchRoot Digest, place Place) (Statement, error) {
	class, err := c.Class(rows, slices)
	if err != nil {
		return Statement{}, fmt.Errorf("%w: %w", ErrProof, err)
	}
	// A class's key is a tree's root in format 1 and a chain's end in format 2, and neither may be read as the other.
	if (place.Kind == 0) != (c.Format == 1) {
		return Statement{}, fmt.Errorf("%w: it is not of its card's format, %d", ErrMalformed, c.Format)
	}
	native := machine.NewNative(hash.Exts(hash.Reduce(class.Key), hash.Reduce(c.commitment), hash.Reduce(batchRoot)), 64)
	m := machine.New(native)
	key, model, root := m.InputDigest(), m.InputDigest(), m.InputDigest()
	if place.Kind == 0 {
		return Statement{0, hash.Bytes(native.Digest(format1Public(m, key, model, root))), ""}, nil
	}
	if place.Kind == Direct && place.Index == 0 && place.Nonce == (Digest{}) {
		return Statement{Direct, hash.Bytes(native.Digest(BatchStatement(m, model, root))), class.Direct}, nil
	}
	kind, err := kindOf(place.Kind)
	if err != nil {
		return Statement{}, err
	}
	path, err := place.path()
	if err != nil {
		return Statement{}, err
	}
	public := kind.Public(m, key, BatchStatement(m, model, root), path)
	if err := native.Err(); err != nil {
		return Statement{}, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return Statement{place.Kind, hash.Bytes(native.Digest(public)), ""}, nil
}

var errKind = fmt.Errorf("%w: its seal's kind is unknown", ErrMalformed)

func kindOf(number int) (seal.Kind, error) {
	kinds := seal.Kinds()
	if number < 1 || number > len(kinds) {
		return seal.Kind{}, fmt.Errorf("%w: it is %d, and this verifier knows 1 to %d", errKind, number, len(kinds))
	}
	return kinds[number-1], nil
}

// Verify checks a seal (protocol.md, section 3, step 3). No count in that comes from the seal.
func (s Statement) Verify(proof []byte) error {
	key := format1Key()
	if s.Kind == Direct {
		var err error
		if key, err = parseDirect(s.direct); err != nil {
			return fmt.Errorf("%w: %w", ErrProof, err)
		}
	} else if s.Kind != 0 {
		kind, err := kindOf(s.Kind)
		if err != nil {
			return err
		}
		key = kind.Key
	}
	exts, err := hash.Decode(proof)
	if err == nil {
		err = machine.Check(exts, func(m *machine.Machine) { key.Verify(m, m.ConstDigest(hash.Reduce(s.Public))) })
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrProof, err)
	}
	return nil
}
