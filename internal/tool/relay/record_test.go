package relay

import (
	"crypto/rand"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"golang.org/x/mod/sumdb/note"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/receipt"
)

func TestALostOutcomeIsADeadLetter(t *testing.T) {
	gateway := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusGone)
		json.NewEncoder(w).Encode(api.Problem{Detail: "it is lost", Code: "outcome_lost"})
	}))
	gateway.Config.Protocols = new(http.Protocols)
	gateway.Config.Protocols.SetUnencryptedHTTP2(true)
	gateway.Start()
	defer gateway.Close()
	if !isOwnFault(client.ErrLost) {
		t.Error("the relay stops at a loss that the log has")
	}
	_, public, _ := note.GenerateKey(rand.Reader, "log")
	for _, logKey := range []string{"", public} { // this gateway shows no notice, so with the key the relay must stop
		c, err := client.New(client.Config{Gateways: []string{gateway.URL}, Tenant: "alice", Pinned: client.Pins{"fraud": {{1}}}, Unsalted: true, LogKey: logKey})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		if _, err := c.Score(t.Context(), &receipt.Request{ID: "a", Model: "fraud"}); isOwnFault(err) != (logKey == "") {
			t.Errorf("with the log's key %q: %v", logKey, err)
		}
	}
}
