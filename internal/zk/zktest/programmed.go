package zktest

import (
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/poseidon2"
)

// Programmed is a transcript's step as a simulator may program it. It ignores what is
// absorbed, so every challenge is known in advance, and it lets any nonce pass.
func Programmed(state, _ hash.Digest) hash.Digest {
	next := poseidon2.Compress(state, hash.Digest{})
	next[0] = 0
	return next
}

// A ProgrammedBackend has Programmed for the transcript's steps, and the true hash for all else.
type ProgrammedBackend struct {
	*machine.Native
	state machine.Wire // the first of the transcript's
}

// NewProgrammedBackend returns one that reads proof.
func NewProgrammedBackend(proof []field.Ext) *ProgrammedBackend {
	return &ProgrammedBackend{Native: machine.NewNative(proof, 0), state: -1}
}

// Compress implements machine.Backend.
func (b *ProgrammedBackend) Compress(left, right machine.Digest, swap machine.Wire) machine.Digest {
	out, iv := b.Native.Compress(left, right, swap), b.Digest(left)
	if left[0] == b.state || iv == hash.IV(hash.Transcript, int(iv[1].Uint32())) {
		copy(b.Values[out[0]:], hash.Exts(Programmed(iv, b.Digest(right))))
		b.state = out[0]
	}
	return out
}

// CheckProgrammed is machine.Check with the programmed hash.
func CheckProgrammed(proof []field.Ext, verify func(*machine.Machine)) error {
	b := NewProgrammedBackend(proof)
	verify(machine.New(b))
	return b.Err()
}
