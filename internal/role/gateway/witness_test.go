package gateway

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	cosignature "github.com/transparency-dev/formats/note"
	"golang.org/x/mod/sumdb/note"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
)

func TestACosignatureOutlastsItsWitness(t *testing.T) {
	h := newHarness(t)
	private, public, _ := note.GenerateKey(rand.Reader, "witness")
	signer, err := cosignature.NewSignerForCosignatureV1(private)
	h.must(err)
	witness := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		text := strings.Split(string(body), "\n\n")[1] + "\n"
		signed, _ := note.Sign(&note.Note{Text: text}, signer)
		w.Write(signed[len(text)+1:])
	}))
	defer witness.Close()
	g := h.start()
	before := g.call(alice, "GET /v1/checkpoint", "").is(200).header.Get(api.HeaderWitnesses)
	g.call(tokens.Admin, "PUT /v1/admin/witnesses", fmt.Sprintf(`{"url": %q, "key": %q}`, witness.URL, public)).is(200)
	g.call(alice, "GET /v1/checkpoint?witnessed=true", "").is(200, "— witness ")
	if after := g.call(alice, "GET /v1/checkpoint", "").is(200).header.Get(api.HeaderWitnesses); before != "0" || after != "" {
		t.Errorf("it said that it had %q witnesses, and then %q", before, after)
	}
	witness.Close()
	if got := g.call(alice, "GET /v1/checkpoint?witnessed=true", "").is(200, "— witness ").header.Get(api.HeaderWitnesses); got != "1" {
		t.Errorf("it says that it asked %q witnesses", got)
	}
}
