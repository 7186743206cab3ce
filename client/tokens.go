package client

// This file is the admin's calls about tokens and tenants.

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
)

type (
	// A Token is what a secret, or an issuer's token, lets its holder do.
	Token = api.Token
	// A ListedToken is one that has not been revoked.
	ListedToken = api.ListedToken
	// A LimitsChange keeps whichever of a tenant's limits is nil.
	LimitsChange = api.LimitsChange
	// Restrictions are all that takes access away in a cluster.
	Restrictions = api.Restrictions
)

// newSecret draws one here, so that no gateway or proxy sees it before its holder sends it.
func newSecret() (secret, hash string) {
	secret = rand.Text()
	return secret, fmt.Sprintf("%x", sha256.Sum256([]byte(secret)))
}

// AddToken returns a new token's secret, or "" if it is an issuer's.
func (c *Client) AddToken(ctx context.Context, t Token) (string, error) {
	secret, hash := newSecret()
	if _, err := c.callNamed(ctx, http.MethodPut, "/v1/admin/tokens/%s", t.Name, api.NewToken{Token: t, SHA256: hash}); err != nil || t.Issuer != "" {
		return "", err
	}
	return secret, nil
}

// Tokens lists those that have not been revoked.
func (c *Client) Tokens(ctx context.Context) ([]ListedToken, error) {
	type list struct{ Tokens []ListedToken }
	reply, err := callJSON(ctx, c, call{method: http.MethodGet, path: "/v1/admin/tokens"}, func(l list) bool { return l.Tokens != nil })
	return reply.Tokens, err
}

// RevokeToken returns nil once no gateway can take the named token again.
func (c *Client) RevokeToken(ctx context.Context, name string) error {
	_, err := c.callNamed(ctx, http.MethodDelete, "/v1/admin/tokens/%s", name, nil)
	return err
}

// AddTenant changes a tenant's limits, and returns the secret of its first token, or "" if it had one.
func (c *Client) AddTenant(ctx context.Context, name string, limits LimitsChange) (string, error) {
	secret, hash := newSecret()
	if limits.Models != nil && *limits.Models == nil {
		limits.Models = &[]string{} // and not null
	}
	added, err := c.callNamed(ctx, http.MethodPut, "/v1/admin/tenants/%s", name, api.NewTenant{LimitsChange: limits, SHA256: hash})
	if err != nil || !added.Issued {
		return "", err
	}
	return secret, nil
}

// RevokeTenant is RevokeToken for all of a tenant's.
func (c *Client) RevokeTenant(ctx context.Context, name string) error {
	_, err := c.callNamed(ctx, http.MethodDelete, "/v1/admin/tenants/%s/tokens", name, nil)
	return err
}

// EraseTenant revokes a tenant, and makes all its requests unreadable for good. The gateways answer 503 while it has open requests.
func (c *Client) EraseTenant(ctx context.Context, name string) error {
	_, err := c.callNamed(ctx, http.MethodDelete, "/v1/admin/tenants/%s?accept_loss=true", name, nil)
	return err
}

// Restrictions returns every revocation, erasure and limit.
func (c *Client) Restrictions(ctx context.Context) (Restrictions, error) {
	return callJSON(ctx, c, call{method: http.MethodGet, path: "/v1/admin/restrictions"}, func(r Restrictions) bool { return r.Cluster != "" })
}

// changeTime is how long a gateway may wait for the other gateways and the stores to have a change.
const changeTime = 15 * time.Second

// callNamed makes a change whose answer repeats the name in its path.
func (c *Client) callNamed(ctx context.Context, method, path, name string, body any) (_ api.AddedTenant, err error) {
	change := call{method: method, path: fmt.Sprintf(path, url.PathEscape(name)), extraTime: changeTime}
	if body != nil {
		if change.body, err = json.Marshal(body); err != nil {
			return api.AddedTenant{}, err
		}
	}
	account := name
	if t, ok := body.(api.NewToken); ok {
		account = cmp.Or(t.Tenant, name)
	}
	return makeChange(ctx, c, "account", account, change, func(a api.AddedTenant) bool { return a.Name == name })
}
