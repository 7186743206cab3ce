package witness

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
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

func TestAnotherRootOfTheSameSizeIsAnotherHistory(t *testing.T) {
	for _, status := range []int{http.StatusConflict, http.StatusUnprocessableEntity} {
		calls := 0
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var old int
			fmt.Fscanf(r.Body, "old %d", &old)
			if calls++; old == 7 {
				w.WriteHeader(status)
			} else {
				w.WriteHeader(http.StatusConflict)
			}
			fmt.Fprintln(w, 7)
		}))
		_, err := (&Witness{URL: server.URL}).Cosign(t.Context(), logproof.Checkpoint{Size: 7}, nil, func(context.Context, uint64, uint64) ([]byte, error) { return nil, nil })
		if server.Close(); err == nil || !strings.Contains(err.Error(), "another history") || calls != 2 {
			t.Errorf("after %d calls, the answer %d gives %v", calls, status, err)
		}
	}
}
