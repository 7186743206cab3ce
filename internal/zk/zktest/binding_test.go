package zktest

import (
	"errors"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
)

// Bind must itself catch the bugs that it is there for.
func TestBindFindsLooseElements(t *testing.T) {
	errRoot := errors.New("root")
	b := Bind(Exts(1, 9), func(m *machine.Machine) {
		v := transcript.NewVerifier(m)
		root := v.ReadDigest()
		row := func() machine.Digest { return v.Sum(hash.IV(hash.MatrixRow, 2), v.Opened(2)...) }
		v.AssertDigests(row(), root, errRoot)
		v.AssertEqual(row()[0], root[0], errRoot) // half a digest binds nothing
		v.Mul(v.Opened(1)[0], v.Challenge())      // past the transcript
		row()                                     // hashed, and never compared
	})
	if b.Absorbed != 2 || b.Opened != 2 || b.Loose != 5 {
		t.Error(b)
	}
}
