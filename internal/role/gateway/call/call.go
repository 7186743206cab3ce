// Package call is one HTTP exchange as a gateway's handlers see it: who made it, its body, and its answer.
//
// It promises that a body is charged to its tenant before it is read, and that a call stays charged
// until its answer has been written. It may import caller, problem, quota and limit.
package call

import (
	"net/http"
	"net/url"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/role/gateway/caller"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/role/gateway/spending"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
)

// A Call is one HTTP exchange.
type Call struct {
	*caller.Caller
	W http.ResponseWriter
	R *http.Request
	// Credential is what its token has been found to be.
	Credential tokens.Credential

	// GRPC says that the body and the answer are gRPC's messages.
	GRPC bool

	Status int // as sent
	// BrokenOff says that the answer has begun, and can't be finished.
	BrokenOff bool
	// long says that the body may be far longer than is read before a refusal.
	long bool

	query Query
	end   func() // of a context that lingers, if not nil

	// Tab counts the bytes of the body and the answer. It may be nil.
	Tab *spending.Tab
}

// New begins a call, which must be ended with Release. holder returns the holder of a request's token.
func New(w http.ResponseWriter, r *http.Request, resources *caller.Resources, holder func(*http.Request) string) *Call {
	c := &Call{W: w, R: r}
	ctx := r.Context()
	if r.ProtoMajor == 1 {
		ctx, c.end = limit.Linger(ctx)
	}
	c.Caller = caller.New(ctx, resources, func() string { return holder(r) }, c)
	c.OwnSalts = r.Header.Get(api.HeaderSalt) == api.NoSalt
	return c
}

// Release ends the call.
func (c *Call) Release() {
	if c.Caller.Release(); c.end != nil {
		c.end()
	}
}

// CheckTenant refuses a submission whose sender takes itself for another tenant.
func (c *Call) CheckTenant() error {
	if meant := c.R.Header.Get(api.HeaderTenant); meant != "" && meant != url.QueryEscape(c.Tenant) {
		return problem.New(problem.Forbidden, "the token belongs to the tenant %q, and the client was told another name, so nothing was recorded", c.Tenant)
	}
	return nil
}

// HeadBytes estimates the memory that a request's head takes.
func HeadBytes(r *http.Request) int {
	size := 2*len(r.RequestURI) + len(r.Host)
	for name, values := range r.Header {
		for _, value := range values {
			size += len(name) + len(value) + 64
		}
	}
	return size
}
