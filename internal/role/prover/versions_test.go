package prover

import (
	"context"
	"net/http"
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
)

// The scheduler lists the versions that are in use first, and then all the others that fit.
func TestVersionsAreLoadedInTheOrderOfTheList(t *testing.T) {
	type download struct {
		model duty.Digest
		end   chan struct{}
	}
	mux, begun := http.NewServeMux(), make(chan download, 100)
	proverapi.FileCall.Handle(mux, func(ctx context.Context, _ pki.Identity, ref *proverapi.FileRef) (*proverapi.FilePiece, error) {
		d := download{ref.Model, make(chan struct{})}
		begun <- d
		select {
		case <-d.end:
		case <-ctx.Done():
		}
		return &proverapi.FilePiece{}, nil
	})
	n := newNode(t, mux)
	n.repoll = func() {}
	order := func(list ...duty.Digest) {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.load(list)
	}
	var list []duty.Digest
	for i := range byte(20) {
		list = append(list, duty.Digest{i})
	}
	order(list...)
	first, second := <-begun, <-begun
	if first.model[0]+second.model[0] != 1 {
		t.Fatal("it began with versions", first.model[0], "and", second.model[0])
	}

	// One that comes into use overtakes those that were waiting.
	order(append([]duty.Digest{{99}}, list...)...)
	for _, want := range []byte{99, 2, 3} {
		close(first.end)
		if first = <-begun; first.model[0] != want {
			t.Fatal("it went on with version", first.model[0], "and not", want)
		}
	}
}
