package issuers

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/base64"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/storage/grant"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

const named = "https://issuer.invalid"

// A world stands in for the network, so that these tests can run on synctest's clock. test/operating has an issuer on loopback.
type world struct {
	*Verifier
	mu     sync.Mutex
	issuer http.Handler
	asked  []string
}

func (w *world) RoundTrip(r *http.Request) (*http.Response, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	answer := httptest.NewRecorder()
	w.asked = append(w.asked, r.URL.Host)
	w.issuer.ServeHTTP(answer, r)
	return answer.Result(), nil
}

func (w *world) serve(h http.Handler) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.issuer = h
}

// rotate leaves the issuer with only a new key.
func (w *world) rotate(id string) jose.SigningKey {
	key := newKey(id)
	issuer := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Key.(*jose.JSONWebKey).Public().Key, KeyID: id, Algorithm: "ES256"}}}
	issuer.SetIssuer(named)
	w.serve(issuer)
	return key
}

func newKey(id string) jose.SigningKey {
	private, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	return jose.SigningKey{Algorithm: jose.ES256, Key: &jose.JSONWebKey{Key: private, KeyID: id}}
}

func inWorld(t *testing.T, f func(*testing.T, *world, jose.SigningKey)) {
	synctest.Test(t, func(t *testing.T) {
		table := tokens.New(&cluster.Config{}, func() *pki.Keys { return &pki.Keys{} })
		token := api.Token{Name: "ci", Role: api.Tenant, Tenant: "acme", Issuer: named, Subject: "robot", Audience: "sliceproof"}
		table.Merge(grant.Issue(token, cluster.HashToken("no secret"), ""), store.Tokens{})
		w := &world{Verifier: New(table, slog.New(slog.DiscardHandler))}
		w.keys.client.Transport = brief{w}
		f(t, w, w.rotate("first"))
	})
}

// sign makes a token that is good for a day, but for some claims and their values. Its header points to another address.
func sign(key jose.SigningKey, changes ...any) string {
	claims := map[string]any{"iss": named, "sub": "robot", "aud": []string{"other", "sliceproof"}, "exp": time.Now().Add(24 * time.Hour).Unix()}
	for pair := range slices.Chunk(changes, 2) {
		claims[pair[0].(string)] = pair[1]
	}
	signer, err := jose.NewSigner(key, (&jose.SignerOptions{}).WithHeader("jku", "https://stranger.invalid/keys"))
	if err != nil {
		panic(err)
	}
	token, _ := jwt.Signed(signer).Claims(claims).Serialize()
	return token
}

// begin starts a call, and returns its later checks.
func (w *world) begin(token string) func() string {
	_, holder := w.Examine(context.Background(), token, func(time.Duration) {})
	return holder
}

func (w *world) holder(token string) string { return w.begin(token)() }

func (w *world) expect(t *testing.T, what, token, want string) {
	t.Helper()
	if got := w.holder(token); got != want {
		t.Errorf("%s is held by %q, want %q", what, got, want)
	}
}

func TestOnlyTheNamedClaimsUnderTheIssuersKeyPass(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world, key jose.SigningKey) {
		parts := strings.Split(sign(key), ".")
		for what, token := range map[string]string{
			"another issuer":   sign(key, "iss", "https://stranger.invalid"),
			"a longer issuer":  sign(key, "iss", named+"/"),
			"another subject":  sign(key, "sub", "Robot"),
			"another audience": sign(key, "aud", "other"),
			"no expiry":        sign(key, "exp", nil),
			"an early token":   sign(key, "nbf", time.Now().Add(time.Hour).Unix()),
			"a shared secret":  sign(jose.SigningKey{Algorithm: jose.HS256, Key: make([]byte, 32)}),
			"no signature":     base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + parts[1] + ".",
			"junk":             "a.b.c",
			"the hash's text":  "no secret",
		} {
			if w.expect(t, what, token, ""); len(w.asked) > 0 {
				t.Fatalf("%s made it call %v", what, w.asked)
			}
		}
		w.expect(t, "another's signature", sign(newKey("first")), "")
		w.expect(t, "an expired token", sign(key, "exp", time.Now().Unix()), "")
		brief, lasting := sign(key, "exp", time.Now().Add(renewAfter/2).Unix()), sign(key)
		w.expect(t, "a good token", brief, "acme")
		time.Sleep(renewAfter / 2)
		w.expect(t, "one that has expired since", brief, "")
		w.expect(t, "a good token", lasting, "acme")
		w.table.Merge(store.Tokens{Revoked: map[string]bool{cluster.HashToken("no secret"): true}}, store.Tokens{})
		w.expect(t, "one that has been revoked since", lasting, "")
		if !slices.Equal(w.asked, []string{"issuer.invalid", "issuer.invalid"}) {
			t.Errorf("it called %v", w.asked)
		}
	})
}

func TestAFloodOfUnknownKeysCostsOneFetchASecond(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world, key jose.SigningKey) {
		w.expect(t, "a good token", sign(key), "acme")
		var flood sync.WaitGroup
		forged := sign(newKey("unknown"))
		for range 3000 {
			flood.Go(func() {
				if w.holder(forged) == "acme" {
					t.Error("a forged token passed")
				}
			})
			time.Sleep(time.Millisecond)
		}
		w.expect(t, "a new token during the flood", sign(key), "acme")
		if flood.Wait(); len(w.asked) > 2*4 {
			t.Errorf("it made %d calls in three seconds", len(w.asked))
		}
	})
}

func TestKeysRotate(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world, first jose.SigningKey) {
		old := sign(first)
		w.expect(t, "the first key's token", old, "acme")
		second := w.rotate("second")
		w.expect(t, "a new key's, at once", sign(second), "acme")
		time.Sleep(2 * renewAfter)
		w.expect(t, "a withdrawn key's", old, "")
		w.serve(http.RedirectHandler("https://stranger.invalid", http.StatusFound))
		time.Sleep(renewAfter)
		w.expect(t, "a token during an outage", sign(second), "acme")
		time.Sleep(renewAfter)
		if w.expect(t, "one after a long outage", sign(second), tokens.Unsure); slices.Contains(w.asked, "stranger.invalid") {
			t.Error("it followed a redirection")
		}
	})
}

func TestANewKeyUnderTheOldIDIsTakenAtOnce(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world, first jose.SigningKey) {
		w.expect(t, "the first key's token", sign(first), "acme")
		w.expect(t, "the new key's", sign(w.rotate("first")), "acme")
	})
}

func TestATokenWorksWhileAnyOfItsAudiencesDoes(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world, key jose.SigningKey) {
		add := func(audience string, expires time.Time) {
			named := api.Token{Name: audience, Role: api.Tenant, Tenant: "acme", Issuer: named, Subject: "robot", Audience: audience, Expires: expires}
			w.table.Merge(grant.Issue(named, cluster.HashToken(audience), ""), store.Tokens{})
		}
		token := sign(key, "aud", []string{"expired", "sliceproof", "next"})
		w.expect(t, "a good token", token, "acme")
		add("expired", time.Now())
		add("next", time.Time{})
		w.table.Merge(store.Tokens{Revoked: map[string]bool{cluster.HashToken("no secret"): true}}, store.Tokens{})
		w.expect(t, "the same one, by its last audience", token, "acme")
	})
}

func TestAWithdrawnKeyStopsWorkingWithinAMinute(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world, first jose.SigningKey) {
		w.expect(t, "the first key's token", sign(first), "acme")
		w.rotate("second")
		time.Sleep(time.Minute)
		w.expect(t, "a withdrawn key's", sign(first), "")
	})
}

func TestAWithdrawnKeyStopsWorkingThoughItsIssuerCannotBeReached(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world, first jose.SigningKey) {
		token := sign(first)
		w.expect(t, "the first key's token", token, "acme")
		w.serve(http.NotFoundHandler())
		time.Sleep(time.Minute - time.Millisecond)
		w.expect(t, "that token, at the last moment", token, "acme")
		time.Sleep(time.Millisecond)
		w.expect(t, "that token, after a minute", token, tokens.Unsure)
		w.expect(t, "a new one", sign(first), tokens.Unsure)
	})
}

func TestALongCallEndsAsANewOneWouldBegin(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world, first jose.SigningKey) {
		token := sign(first)
		checks, answers := make([]func() string, 2*maxWaiting), make(chan string, 2*maxWaiting)
		for i := range checks {
			checks[i] = w.begin(token)
		}
		expect := func(when, want string) {
			t.Helper()
			time.Sleep(time.Minute)
			for _, check := range checks {
				go func() { answers <- check() }()
			}
			got := map[string]int{}
			for range checks {
				got[<-answers]++
			}
			if got[want] != len(checks) {
				t.Errorf("%s, the holders are %v", when, got)
			}
		}
		w.keys.client.Transport = brief{delay{w}}
		expect("while the key is in use", "acme")
		w.serve(http.NotFoundHandler())
		expect("during an outage", tokens.Unsure)
		w.rotate("second")
		expect("once the key is withdrawn", "")
	})
}

// A delay is a network in which each answer takes a second.
type delay struct{ http.RoundTripper }

func (d delay) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(time.Second)
	return d.RoundTripper.RoundTrip(r)
}

func TestQueuedCallsDoNotEachWaitForASilentIssuer(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world, key jose.SigningKey) {
		check := w.begin(sign(key))
		w.keys.client.Transport = brief{silence{w, "issuer.invalid"}}
		time.Sleep(time.Minute)
		began := time.Now()
		for range 10 {
			if got := check(); got != tokens.Unsure {
				t.Errorf("the token is held by %q", got)
			}
		}
		if took := time.Since(began); took > patience {
			t.Errorf("they took %v", took)
		}
		time.Sleep(time.Minute) // for the fetches to end
	})
}

func TestAShortOutageOfAnIssuerRefusesNoCall(t *testing.T) {
	for begins := 1; begins < 70; begins++ {
		inWorld(t, func(t *testing.T, w *world, key jose.SigningKey) {
			token, sound := sign(key), w.issuer
			for second := range 130 {
				if w.serve(sound); begins <= second && second < begins+20 {
					w.serve(http.NotFoundHandler())
				}
				w.expect(t, "a token that is in use", token, "acme")
				time.Sleep(time.Second)
			}
		})
	}
}

func TestAnAnswerWithNoListOfKeysIsAnOutage(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world, key jose.SigningKey) {
		w.expect(t, "a good token", sign(key), "acme")
		sound := w.issuer
		w.serve(http.HandlerFunc(func(answer http.ResponseWriter, r *http.Request) {
			if strings.Contains(r.URL.Path, ".well-known") {
				sound.ServeHTTP(answer, r)
			} else {
				answer.Write([]byte(`{"error": "down for maintenance"}`))
			}
		}))
		for range 2*renewAfter/retryAfter - 1 {
			time.Sleep(retryAfter)
			w.expect(t, "a good token while its key is kept", sign(key), "acme")
		}
		time.Sleep(renewAfter + retryAfter)
		w.expect(t, "a good token during the outage", sign(key), tokens.Unsure)
	})
}

// A silence is a network in which one host never answers.
type silence struct {
	http.RoundTripper
	host string
}

func (s silence) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host != s.host {
		return s.RoundTripper.RoundTrip(r)
	}
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func TestASilentIssuerShutsOutNoOther(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world, key jose.SigningKey) {
		rival := api.Token{Name: "rival", Role: api.Tenant, Tenant: "rival", Issuer: "https://silent.invalid", Subject: "robot", Audience: "sliceproof"}
		w.table.Merge(grant.Issue(rival, cluster.HashToken("rival"), ""), store.Tokens{})
		w.keys.client.Transport = brief{silence{w, "silent.invalid"}}
		token, answers := sign(newKey("rival"), "iss", rival.Issuer), make(chan string, maxWaiting+10)
		for range cap(answers) {
			go func() { answers <- w.holder(token) }()
		}
		if synctest.Wait(); len(answers) != 10 {
			t.Errorf("%d calls wait, want %d", cap(answers)-len(answers), maxWaiting)
		}
		w.expect(t, "a sound issuer's token", sign(key), "acme")
		for range cap(answers) {
			if got := <-answers; got != tokens.Unsure {
				t.Errorf("the silent issuer's token is held by %q", got)
			}
		}
		time.Sleep(time.Minute) // for the fetches to end
	})
}
