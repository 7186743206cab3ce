package api

import (
	"encoding/json"
	"time"
)

// A Role says which calls a token may make.
type Role string

// The roles. An owner publishes, activates and retires some models.
const (
	Tenant  Role = "tenant"
	Owner   Role = "owner"
	Auditor Role = "auditor"
	Admin   Role = "admin"
)

// A Token is what a secret, or an issuer's token, lets its holder do.
type Token struct {
	Name    string    `json:"name"`
	Role    Role      `json:"role"`
	Tenant  string    `json:"tenant,omitempty"`
	Models  []string  `json:"models,omitempty"` // an owner's
	Expires time.Time `json:"expires,omitzero"`
	// With these there is no secret. An OIDC token with the same iss, sub and aud acts as this one.
	Issuer   string `json:"issuer,omitempty"`
	Subject  string `json:"subject,omitempty"`
	Audience string `json:"audience,omitempty"`
}

// A NewToken asks for one.
type NewToken struct {
	Token
	// SHA256 is that of a secret which the caller has drawn, so the call may be repeated. Without it the gateway draws one.
	SHA256 string `json:"sha256,omitempty"`
}

// A ListedToken is one that has not been revoked.
type ListedToken struct {
	Token
	// Secret is given once, if the gateway has drawn it.
	Secret string `json:"token,omitempty"`
	// Ended says why it no longer works, if so.
	Ended string `json:"ended,omitempty"`
}

// A LimitsChange keeps whichever of a tenant's limits is nil.
type LimitsChange struct {
	Rate     *int      `json:"rate,omitempty"`
	LiveRate *int      `json:"live_rate,omitempty"`
	Models   *[]string `json:"models,omitempty"`
}

// A NewTenant asks for a tenant's first token, for other limits, or for both.
type NewTenant struct {
	LimitsChange
	SHA256 string `json:"sha256,omitempty"` // as in a NewToken
}

// An AddedTenant answers a NewTenant.
type AddedTenant struct {
	Name string `json:"name"`
	// Issued is false if the tenant had a token, and so got no other.
	Issued bool   `json:"issued"`
	Secret string `json:"token,omitempty"`
}

// Restrictions are all that takes access away in a cluster. They hold no secret.
type Restrictions struct {
	Cluster string `json:"cluster"`
	// Record is a store.Tokens, and is only for a restore.
	Record json.RawMessage `json:"record"`
}
