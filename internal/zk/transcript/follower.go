package transcript

import (
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
)

// A Follower is the backend on which a prover runs the verifier over its own proof, while
// it is still writing that proof. If the prover gives up, the verifier reads zeros.
type Follower struct {
	*machine.Native
	prover *Prover
	read   int
}

// Follow returns a backend that reads t's proof from its start.
func (t *Prover) Follow() *Follower { return &Follower{Native: machine.NewNative(nil, 0), prover: t} }

// Input implements machine.Backend.
func (f *Follower) Input() machine.Wire {
	var ext field.Ext
	if f.read < len(f.prover.Proof) {
		ext = f.prover.Proof[f.read]
	}
	f.Values = append(f.Values, ext)
	f.read++
	return machine.Wire(len(f.Values) - 1)
}

// Compress implements machine.Backend, for the transcript's steps alone.
func (f *Follower) Compress(state, block machine.Digest, _ machine.Wire) machine.Digest {
	next := machine.Wire(len(f.Values))
	f.Values = append(f.Values, hash.Exts(f.prover.oracle(f.Digest(state), f.Digest(block)))...)
	return machine.Digest{next, next + 1}
}
