package issuers

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"golang.org/x/sync/semaphore"

	"github.com/sliceproof/sliceproof/internal/role/gateway/latest"
	"github.com/sliceproof/sliceproof/internal/storage/grant"
)

const (
	// An issuer's keys are fetched again once they are renewAfter old, and are then good for as long again. So one that it has
	// withdrawn soon stops working, even if it can't be reached. A fetch that fails meanwhile is made again after retryAfter.
	renewAfter, retryAfter = 30 * time.Second, 5 * time.Second
	// Up to maxWaiting new calls may wait for patience for each issuer's keys. They are strangers' until then.
	maxWaiting, patience = 256, 5 * time.Second
	maxDocument          = 1 << 20
)

var (
	errCrowded = errors.New("too many calls are waiting for an issuer's keys")
	errSilent  = errors.New("an issuer does not answer")
)

// A keyring has the keys of each issuer that has been asked for.
type keyring struct {
	issuers sync.Map // of issuerKeys
	client  *http.Client
	log     *slog.Logger
}

// issuerKeys are one issuer's keys, and the places of the calls that wait for them.
type issuerKeys struct {
	*latest.Value[keySet]
	waiting *semaphore.Weighted
	silent  *atomic.Int64 // when a call last ran out of patience, in Unix nanoseconds
}

type keySet struct {
	keys    []jose.JSONWebKey
	fetched time.Time
}

func newKeyring(log *slog.Logger) *keyring {
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	client := &http.Client{Transport: brief{http.DefaultTransport}, CheckRedirect: stay}
	return &keyring{client: client, log: log}
}

// find returns the key that a token's header names and that has signed it, and until when that may be relied on. It returns none if the issuer has none such.
// Of the header it reads only kid and alg, and never an address or a key.
func (k *keyring) find(ctx context.Context, issuer string, token *jwt.JSONWebToken, stranger bool) (*jose.JSONWebKey, time.Time, error) {
	kept, _ := k.issuers.LoadOrStore(issuer, issuerKeys{latest.New(time.Second, func(ctx context.Context) (keySet, error) {
		set, err := k.fetch(ctx, issuer)
		if err != nil {
			k.log.Warn("an issuer's keys could not be fetched", "issuer", issuer, "error", fmt.Sprintf("%.300v", err))
		}
		return set, err
	}), semaphore.NewWeighted(maxWaiting), new(atomic.Int64)})
	keys := kept.(issuerKeys)
	last := keys.Cached()
	known, age := last.find(token), time.Since(last.fetched)
	if known != nil && age < 2*renewAfter {
		if age >= renewAfter {
			keys.RenewAfter(retryAfter)
		}
		return known, last.fetched.Add(min(max(renewAfter, age+time.Second), 2*renewAfter)), nil
	}
	fresh, err := keys.await(ctx, stranger)
	return fresh.find(token), fresh.fetched.Add(renewAfter), err
}

// await gives a stranger one of the places. Any other call is charged to its tenant. It may hold that tenant's turn, so
// a queue of them does not wait for a silent issuer one after another.
func (k issuerKeys) await(ctx context.Context, stranger bool) (keySet, error) {
	switch {
	case stranger && !k.waiting.TryAcquire(1):
		return keySet{}, errCrowded
	case stranger:
		defer k.waiting.Release(1)
	case time.Since(time.Unix(0, k.silent.Load())).Abs() < retryAfter:
		return keySet{}, errSilent
	}
	ctx, cancel := context.WithTimeoutCause(ctx, patience, errSilent)
	defer cancel()
	set, err := k.Fresh(ctx)
	if context.Cause(ctx) == errSilent {
		k.silent.Store(time.Now().UnixNano())
	}
	return set, err
}

// find takes a header with no kid only if there is one key, as OpenID Connect Core says in section 10.1.
func (s keySet) find(token *jwt.JSONWebToken) *jose.JSONWebKey {
	h := token.Headers[0]
	for i, key := range s.keys {
		if (key.KeyID == h.KeyID || h.KeyID == "" && len(s.keys) == 1) && cmp.Or(key.Algorithm, h.Algorithm) == h.Algorithm && token.Claims(&key) == nil {
			return &s.keys[i]
		}
	}
	return nil
}

func (k *keyring) fetch(ctx context.Context, issuer string) (keySet, error) {
	var discovered struct {
		Keys string `json:"jwks_uri"`
	}
	provider, err := oidc.NewProvider(oidc.ClientContext(ctx, k.client), issuer)
	if err != nil {
		return keySet{}, err
	}
	// An issuer elsewhere may not send the gateway to its own loopback.
	if provider.Claims(&discovered) != nil || !grant.IsSecureURL(discovered.Keys) ||
		!strings.HasPrefix(issuer, "http:") && !strings.HasPrefix(discovered.Keys, "https:") {
		return keySet{}, errors.New("its jwks_uri is no https URL")
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, discovered.Keys, nil)
	if err != nil {
		return keySet{}, err
	}
	response, err := k.client.Do(request)
	if err != nil {
		return keySet{}, err
	}
	defer response.Body.Close()
	var listed struct{ Keys []json.RawMessage }
	if response.StatusCode != http.StatusOK || json.NewDecoder(response.Body).Decode(&listed) != nil || listed.Keys == nil {
		return keySet{}, fmt.Errorf("its jwks_uri answered %s, with no set of keys", response.Status)
	}
	set := keySet{fetched: time.Now()}
	for _, text := range listed.Keys { // one of a kind that we don't know spoils no other
		var key jose.JSONWebKey
		if key.UnmarshalJSON(text) == nil && key.IsPublic() && key.Use != "enc" {
			set.keys = append(set.keys, key)
		}
	}
	return set, nil
}

// brief bounds an issuer's answers.
type brief struct{ http.RoundTripper }

func (b brief) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := b.RoundTripper.RoundTrip(r)
	if err == nil {
		response.Body = http.MaxBytesReader(nil, response.Body, maxDocument)
	}
	return response, err
}
