package access

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// Await waits a few seconds for every gateway to answer a token with 200, and to report limits with
// at least the given serial number. It returns the gateways that did not. Even those no longer call the token invalid.
func Await(ctx context.Context, gateways []string, roots *x509.CertPool, token string, serial uint64) []string {
	ctx, cancel := context.WithTimeout(ctx, store.NewTokenEnd)
	defer cancel()
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}
	answers := func(gateway string) bool {
		request, err := http.NewRequestWithContext(ctx, "GET", gateway+"/v1/models", nil)
		if err != nil {
			return false
		}
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := transport.RoundTrip(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		var answer struct{ Limits store.Limits }
		json.NewDecoder(response.Body).Decode(&answer)
		return response.StatusCode == http.StatusOK && answer.Limits.Serial >= serial
	}
	untold := []string{}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, gateway := range gateways {
		wg.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				if answers(gateway) {
					return
				}
			}
			mu.Lock()
			defer mu.Unlock()
			untold = append(untold, gateway)
		})
	}
	wg.Wait()
	return untold
}
