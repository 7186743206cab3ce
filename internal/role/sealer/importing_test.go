package sealer

import (
	"bytes"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/base/scratch"
	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/sealerapi"
)

func TestWithNoDiskASealerTakesOnlyWhatItCanHold(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	const most = 1 << 20
	n := &node{heapBytes: 12 * most}
	if _, err := n.room(t.Context(), pki.Identity{}, new(int64(most))); err != nil {
		t.Error(err)
	}
	if _, err := n.room(t.Context(), pki.Identity{}, new(int64(most+1))); !errors.Is(err, sealerapi.ErrTooLarge) || !strings.Contains(err.Error(), "4 MiB free") {
		t.Errorf("one byte more: %v", err)
	}

	// An upload need not say how long it is.
	m, _ := importer.Import(synth.Generate(synth.Spec{Inputs: 2, Width: 2, Layers: 1, Outputs: 1}))
	manifest, err := proof.Compile(t.Context(), m, []int{1}, nil)
	if err != nil {
		t.Fatal(err)
	}
	card := manifest.Card().Bytes()
	body := bytes.NewReader(slices.Concat(sealerapi.Length(len(card)), card, make([]byte, 3*most)))
	_, err = n.receive(body, scratch.New(int64(n.heldBytes())))
	if !errors.Is(err, sealerapi.ErrTooLarge) || body.Len() < most {
		t.Errorf("with %d bytes unread: %v", body.Len(), err)
	}
}
