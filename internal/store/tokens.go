package store

import (
	"context"
	"maps"
	"time"
)

// Tokens are the changes to the tenants' tokens since the cluster was laid out. A
// token is known by its cluster.HashToken. Revoked also has the cluster.HashCertificate
// of each revoked prover.
//
// Both sets only grow, and revoking wins. So changes can be merged in any order,
// and a call that arrives late can't bring a revoked token back.
type Tokens struct {
	Issued  map[string]string `json:"issued"` // to a tenant
	Revoked map[string]bool   `json:"revoked"`
}

// Merge adds other's changes to t, and reports whether any was new.
func (t *Tokens) Merge(other Tokens) bool {
	if t.Issued == nil || t.Revoked == nil {
		t.Issued, t.Revoked = map[string]string{}, map[string]bool{}
	}
	before := len(t.Issued) + len(t.Revoked)
	maps.Copy(t.Issued, other.Issued)
	maps.Copy(t.Revoked, other.Revoked)
	return len(t.Issued)+len(t.Revoked) > before
}

// Tokens durably makes the given changes, if any, and returns all that there have been.
func (c *Client) Tokens(ctx context.Context, changes Tokens) (*Tokens, error) {
	return ask(ctx, c, TokensCall, &changes, quick)
}

// tokensEvery is how often the tokens are read when no bid brings word of them.
const tokensEvery = 500 * time.Millisecond

// AwaitTokens returns when it is time to call Tokens again: when a reply to this client's
// Campaign has another digest than known, or none has come lately. Once that call has
// succeeded, its digest is the one that is known. The zero digest means that none is.
func (c *Client) AwaitTokens(ctx context.Context, known Digest) Digest {
	for {
		select {
		case digest := <-c.tokenNews:
			if digest != known {
				return digest
			}
		case <-time.After(tokensEvery):
			return Digest{}
		case <-ctx.Done():
			return Digest{}
		}
	}
}

// tellOfTokens may drop the news, since the next bid brings it again.
func (c *Client) tellOfTokens(digest Digest) {
	select {
	case c.tokenNews <- digest:
	default:
	}
}
