package client

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/receipt"
)

func TestOneCallersRefusalDoesNotFailAnotherWhoSharesItsDownload(t *testing.T) {
	hash := receipt.Digest{1}
	card := func(c *Client) error { _, err := c.Card(context.Background(), hash); return err }
	proof := func(id string) func(*Client) error {
		return func(c *Client) error {
			_, err := c.verify(context.Background(), Submission{ID: id, version: &version{card: new(receipt.Card), start: receipt.Share(nil)}}, nil, hash, news{})
			return err
		}
	}
	for name, test := range map[string]struct {
		token         string // of the first caller
		first, second func(*Client) error
	}{
		"a card, for a revoked token":  {"revoked", card, card},
		"a proof, for a revoked token": {"revoked", proof("a"), proof("a")},
		"a proof, for another ID":      {"valid", proof("other"), proof("a")},
	} {
		synctest.Test(t, func(t *testing.T) {
			askedAgain := false
			c := reach(t, &remote{bitsPerSecond: 1_000_000, handler: func(w http.ResponseWriter, r *http.Request) {
				switch time.Sleep(time.Second); {
				case r.Header.Get("Authorization") == "Bearer revoked":
					http.Error(w, `{"detail": "no such token"}`, http.StatusUnauthorized)
				case !strings.Contains(r.URL.Path, "other"):
					askedAgain = true
				}
			}})
			go test.first(c.As("alice", test.token))
			synctest.Wait()
			if err := test.second(c.As("bob", "valid")); !askedAgain || errors.Is(err, errToken) {
				t.Errorf("%s: the second caller got the first's error: %v", name, err)
			}
		})
	}
}
