// Package caller is who makes one call, and what that call may take of a gateway, in whichever protocol it comes.
//
// It promises that a token is checked under the lease, that a tenant has one submission parsed at a time, and
// that a call stays charged until it is released. It may import tokens, problem, quota and limit, and knows no HTTP.
package caller

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// Why a call is refused before its handler has done anything.
var (
	ErrNoToken   = problem.New(problem.NoToken, "send a valid token as \"Authorization: Bearer TOKEN\"")
	ErrUnsure    = problem.New(problem.Unavailable, "this gateway can't check that token now; send it to another")
	ErrNotTenant = problem.New(problem.Forbidden, "this call takes a tenant's token")
	ErrCrowded   = problem.New(problem.Unavailable,
		"you have too many calls in progress at this gateway; send it again")
)

// A Caller is the holder of a token, for the length of one call.
type Caller struct {
	Tenant string        // or another holder, as package tokens names it; empty without a valid token
	Wait   time.Duration // how long it may wait for an outcome

	// OwnSalts says that it chooses its requests' salts, and may choose none.
	OwnSalts bool
	// Sooner says that it needs a part of the target latency for itself.
	Sooner bool

	// IsPut says that the call names its request's ID outside its body. So it can be told busy even if it has no room at all.
	IsPut bool

	// NeedsNoLease is for the operator, who must be able to see why there is none.
	NeedsNoLease bool

	// TakeTurn, if not nil, waits for the tenant's turn at work that the bytes on the wire have not paid for.
	TakeTurn func(cost time.Duration)

	// The tenant is charged for the call until it ends, and for its body only until that has been dealt with.
	Charge, BodyCharge quota.Charge

	live      bool         // see SetLive
	put       quota.Charge // of the Puts
	ctx       context.Context
	body      Body
	resources *Resources
	admitted  int           // what Admit charged
	counted   *atomic.Int64 // among the calls or the waits, if at all
	holder    func() string
	endUnpaid context.CancelFunc
	leased    time.Time // when the lease was last checked
}

// New begins a call, which must be ended with Release. holder returns who holds the call's token by now.
func New(ctx context.Context, resources *Resources, holder func() string, body Body) *Caller {
	tenant := holder()
	return &Caller{
		Tenant: tenant, ctx: ctx, body: body, resources: resources, holder: holder,
		Charge: resources.Budget.Charge(tenant), BodyCharge: resources.Budget.Charge(tenant), put: resources.Puts.Charge(tenant),
	}
}

// Role returns "" without a valid token.
func (c *Caller) Role() api.Role { return tokens.RoleOf(c.Tenant) }

// SetLive says whether the call is for live work. Such a call passes its own tenant's others, and is the last to find no room.
func (c *Caller) SetLive(live bool) { c.live, c.Charge.Live, c.BodyCharge.Live = live, live, live }

// NoteClass takes the class that a submission's body names, if any, which overrules what its head said. A call that is not live after
// all loses its wait, or gets ErrCrowded, if only a live one had room.
func (c *Caller) NoteClass(name string) error {
	if class, _ := service.Parse(name); class == service.Live || !c.live {
		return nil
	}
	if c.SetLive(false); !c.Charge.Fits(quota.Lasting) {
		c.Wait = 0
	}
	if c.IsPut && !c.put.Fits(c.putPriority()) {
		return ErrCrowded
	}
	return nil
}

// Context ends when the caller leaves.
func (c *Caller) Context() context.Context { return c.ctx }

// Admit charges the call to its tenant, and lets it wait for so long if the tenant has room for another wait.
// Then it checks the token. An adapter calls it first of all, and stops if it fails. A second call does nothing.
func (c *Caller) Admit(wait time.Duration, headBytes int) error {
	if c.admitted > 0 {
		return nil
	}
	size := limit.CallBytes + headBytes
	switch {
	case c.Unpaid():
		return c.CheckToken()
	case wait > 0 && c.Charge.Grow(size, quota.Lasting):
		c.Wait, c.counted = wait, &c.resources.Waits
	case c.Charge.Grow(size, quota.Brief):
		c.counted = &c.resources.Calls // it is still answered, only at once
	case c.IsPut:
		c.goUnpaid()
		return c.CheckToken()
	default:
		return ErrCrowded
	}
	c.admitted = size
	c.counted.Add(1)
	return c.CheckToken()
}

// Release gives back all that the call was charged.
func (c *Caller) Release() {
	c.Charge.Release()
	c.BodyCharge.Release()
	c.put.Release()
	if c.counted != nil {
		c.counted.Add(-1)
	}
	if c.Unpaid() {
		c.endUnpaid()
	}
}

// CheckToken is for the start of a call, and for the end of a wait or of a body, during which the caller's token may have
// been revoked or the lease lost. A call that has hardly waited does not ask for the lease again, which on slow stores takes long.
func (c *Caller) CheckToken() error {
	if lease := c.resources.Lease; lease != nil && !c.NeedsNoLease && time.Since(c.leased) > store.LeaseEnd-store.LeaseTime {
		if err := lease(c.ctx); err != nil {
			return err
		}
		c.leased = time.Now()
	}
	switch c.holder() {
	case tokens.Unsure:
		return ErrUnsure
	case "":
	case c.Tenant:
		return nil
	}
	return ErrNoToken
}

// StoreContext limits the time that one step of a call may wait for the stores.
func (c *Caller) StoreContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(c.ctx, limit.StoreTime)
}

// Hold charges the call for an answer of so many bytes, in place of all else that it has been charged since it was
// admitted. A handler calls it before it makes a long answer, since thousands may be in the making at once.
func (c *Caller) Hold(bytes int) error {
	const paid = limit.CallBytes / 4 // by every call
	if c.admitted > 0 && !c.Charge.Resize(c.admitted+max(bytes-paid, 0), quota.Brief) {
		return ErrCrowded
	}
	return nil
}
