// Package issuers verifies the tokens of OpenID Connect issuers.
//
// It promises to call only an issuer that the admin has named, and the address of the keys that this publishes. A token costs
// no call and no signature check unless the admin has also named its subject and audience. Even then it costs a check or two, and
// an issuer is asked at most once a second. It may import tokens, latest and grant.
package issuers

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"time"
	"weak"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// algorithms are those with public keys. The library also refuses one that does not fit the key.
var algorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

const (
	// maxVerified tokens are remembered, in about 20 MB.
	maxVerified = 1 << 16
	// maxToken bounds the parsing of a stranger's.
	maxToken = 16 << 10
	// checkWork is what a stranger's turn is charged for a token: about the slowest algorithm's time.
	checkWork = 2 * time.Millisecond
	// earlyBy allows for an issuer whose clock is ahead.
	earlyBy = time.Minute
)

// A Verifier remembers the issuers' keys, and the tokens that it has verified. It is safe for concurrent use.
type Verifier struct {
	table    *tokens.Table
	keys     *keyring
	verified *lru.Cache[string, pass] // by the token's hash
}

// A pass is good for as long as the keys that verified it are.
type pass struct {
	tokens.Credential
	until time.Time
	// under are the table's tokens of the time, if later ones might expect another of its audiences.
	under weak.Pointer[store.Tokens]
}

// New returns a Verifier of the tokens that a table expects.
func New(table *tokens.Table, log *slog.Logger) *Verifier {
	verified, _ := lru.New[string, pass](maxVerified)
	return &Verifier{table: table, keys: newKeyring(log), verified: verified}
}

// Glance returns as much of a token as is known without verifying it.
func (v *Verifier) Glance(token string) tokens.Credential { return v.recall(token).Credential }

func (v *Verifier) recall(token string) (p pass) {
	if token == "" {
		return p
	}
	hash := cluster.HashToken(token)
	if mayBeJWT(token) {
		p, _ = v.verified.Get(hash)
	}
	p.Hash = hash
	return p
}

func mayBeJWT(token string) bool { return len(token) <= maxToken && strings.Count(token, ".") == 2 }

// Examine is Glance, after verifying a token that is an issuer's. It calls takeTurn before that work.
//
// It also returns a function for the rest of the call, which says who holds the token by then, as it would for a new call.
func (v *Verifier) Examine(ctx context.Context, token string, takeTurn func(cost time.Duration)) (_ tokens.Credential, holder func() string) {
	first, failure := v.examine(ctx, token, takeTurn)
	return first, func() string {
		shown, err := first, failure
		if first.Claims != nil {
			shown, err = v.examine(ctx, token, nil)
		}
		if err != nil {
			return tokens.Unsure
		}
		return v.table.Holder(ctx, shown)
	}
}

// examine fails only if it can't tell. takeTurn is nil if this call's token has passed before, and so is no stranger's.
func (v *Verifier) examine(ctx context.Context, token string, takeTurn func(cost time.Duration)) (tokens.Credential, error) {
	known := v.recall(token)
	if !mayBeJWT(token) || time.Now().Before(known.until) && (known.under == weak.Pointer[store.Tokens]{} || known.under.Value() == v.table.All()) {
		return known.Credential, nil
	}
	stranger := takeTurn != nil
	if stranger {
		takeTurn(checkWork)
	}
	p, err := v.verify(ctx, token, stranger)
	if p.Hash = known.Hash; p.Claims != nil {
		v.verified.Add(p.Hash, p)
	} else if known.Claims != nil {
		v.verified.Remove(p.Hash)
	}
	return p.Credential, err
}

// verify returns no claims for a token that is not valid. Whether one has expired is for the table to say, at each use.
func (v *Verifier) verify(ctx context.Context, token string, stranger bool) (pass, error) {
	var said jwt.Claims
	parsed, err := jwt.ParseSigned(token, algorithms)
	if err != nil || parsed.UnsafeClaimsWithoutVerification(&said) != nil || said.Expiry == nil {
		return pass{}, nil
	}
	var expected []tokens.Claims
	var under weak.Pointer[store.Tokens]
	if len(said.Audience) > 1 {
		under = weak.Make(v.table.All())
	}
	for _, audience := range said.Audience {
		if c := (tokens.Claims{Issuer: said.Issuer, Subject: said.Subject, Audience: audience}); !slices.Contains(expected, c) && v.table.Expects(c) {
			expected = append(expected, c)
		}
	}
	if expected == nil {
		return pass{}, nil
	}
	now, err := v.table.Now(ctx)
	if err != nil || said.NotBefore.Time().After(now.Add(earlyBy)) {
		return pass{}, err
	}
	key, until, err := v.keys.find(ctx, said.Issuer, parsed, stranger)
	if key == nil {
		return pass{}, err
	}
	return pass{tokens.Credential{Claims: expected, Expires: said.Expiry.Time()}, until, under}, nil
}
