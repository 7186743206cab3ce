package client_test

import (
	"bytes"
	"encoding/hex"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/receipt"
)

func TestARequestIsSaltedByDefaultAndTheSameAfterARestart(t *testing.T) {
	t.Setenv("SLICEPROOF_SALT_KEY", filepath.Join(t.TempDir(), "new", "salt.key"))
	salts := make(chan []byte, 1)
	url := (&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		salts <- must(receipt.ParseRequest(must(io.ReadAll(r.Body)))).Salt
		return answering(400)(w, r)
	}}).start(t)
	sent := func(request *receipt.Request) []byte {
		must(client.New(client.Config{Gateways: []string{url}, Pinned: pins()})).Submit(t.Context(), request)
		return <-salts
	}
	first, second := proved().requests[0], proved().requests[1]
	salt := sent(first)
	if len(salt) != 32 || !bytes.Equal(salt, sent(first)) || bytes.Equal(salt, sent(second)) || first.Salt != nil {
		t.Errorf("the salt %x is short, changes, is shared, or was written into the caller's request", salt)
	}
	own := *first
	own.Salt = []byte("own")
	if got := sent(&own); string(got) != "own" {
		t.Errorf("the caller's salt became %x", got)
	}
}

// A change here would cut every receipt that users have kept from its claim.
func TestSaltsArePinned(t *testing.T) {
	const want = "cb1c7a9d6768e157c84114f172b9b3bbc178ebead0bdf1db437f7cb5fb482266"
	if got := hex.EncodeToString(new(client.SaltKey).Salt("alice", "claim-17")); got != want {
		t.Error(got)
	}
}

func TestASaltKeyIsNeverReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "salt.key")
	keys := make([]*client.SaltKey, 16)
	var wg sync.WaitGroup
	for i := range keys {
		wg.Go(func() { keys[i] = must(client.OpenSaltKey(path)) })
	}
	wg.Wait()
	for _, key := range keys {
		if *key != *must(client.ReadSaltKey(path)) {
			t.Fatal("programs that started together got different keys")
		}
	}
	must(0, os.Truncate(path, 10))
	if _, err := client.OpenSaltKey(path); err == nil {
		t.Error("a damaged key was used or replaced")
	}
}
