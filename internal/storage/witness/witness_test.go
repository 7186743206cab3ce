package witness

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"golang.org/x/mod/sumdb/note"

	"github.com/sliceproof/sliceproof/receipt/logproof"
)

func TestACallSendsTheSizeOfItsOwnProof(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		sent, _ := io.ReadAll(r.Body)
		var old, from int
		if _, err := fmt.Sscanf(string(sent), "old %d\n%d", &old, &from); err != nil || old != from {
			t.Errorf("the witness was sent %q, which it would take for another history", sent)
		}
	}))
	defer server.Close()
	w, checkpoint := &Witness{URL: server.URL}, logproof.Checkpoint{Size: 7}
	_, public, _ := note.GenerateKey(rand.Reader, "witness.test")
	if err := w.Key.UnmarshalText([]byte(public)); err != nil {
		t.Fatal(err)
	}
	prove := func(_ context.Context, from, _ uint64) ([]byte, error) { return fmt.Appendln(nil, from), nil }
	w.Cosign(t.Context(), checkpoint, nil, func(ctx context.Context, from, to uint64) ([]byte, error) {
		w.Cosign(ctx, checkpoint, nil, prove) // as another round would meanwhile
		return prove(ctx, from, to)
	})
}
