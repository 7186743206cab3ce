// Package quota shares a gateway among its tenants: its memory by one budget of
// bytes, and its cores by a lock for each tenant.
//
// It promises that the tenants together hold no more than the budget, and that none
// can take another's reserve. It does no I/O, and imports nothing of the project.
package quota

import "sync"

// A Priority is how many eighths of the budget a kind of charge may fill. Longer-lasting charges are refused
// first. So a tenant's waits leave room for its submissions, and its submissions leave room for the brief calls
// that answer busy. A live charge may also fill half of the rest, so live work is refused after all other.
type Priority int

const (
	Shed       Priority = 1 // a submission that is not live, while the gateway is starved
	Lasting    Priority = 5 // a connection, or a wait for an outcome
	Submission Priority = 6 // a submission's body, and what it is parsed into
	Brief      Priority = 8 // a call, or an answer with many receipts
)

// A Budget divides bytes, or some other unit, among tenants. Half is reserved for them in equal parts, and
// the other half is common. So one tenant can use much of an idle gateway, and
// can't shut out another.
type Budget struct {
	bytes int
	spare bool // whether one tenant must leave some of the common half to the others

	mu       sync.Mutex
	tenants  int
	common   int
	reserve  int
	held     map[string]int
	borrowed int // the sum of the holdings beyond the reserves
	total    int
}

// NewBudget returns a budget of so many bytes, for so many tenants.
func NewBudget(bytes, tenants int) *Budget {
	b := &Budget{bytes: bytes, common: bytes / 2, held: map[string]int{}}
	b.Divide(tenants)
	return b
}

// NewSparingBudget returns a budget in which one tenant may borrow only 17/32 to 20/32 of the common half, by priority.
// Whatever it holds, an eighth of that half is then left for another's submission that is too large for a reserve.
func NewSparingBudget(bytes, tenants int) *Budget {
	b := NewBudget(bytes, tenants)
	b.spare = true
	return b
}

// Divide fits the reserves to a new number of tenants. It takes nothing away.
func (b *Budget) Divide(tenants int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.tenants = tenants
	b.divide()
}

// divide needs the lock.
func (b *Budget) divide() {
	b.reserve, b.borrowed = max(b.common/b.tenants, 1), 0
	for _, held := range b.held {
		b.borrowed += max(held-b.reserve, 0)
	}
}

// Reserves reports whether each tenant's reserve has room for a charge of n bytes.
func (b *Budget) Reserves(n int, p Priority) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return n <= b.reserve*int(p)/8
}

// Used returns the bytes that all the tenants hold.
func (b *Budget) Used() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.total
}

// borrowedAfter is what borrowed would be if the tenant held n more. It needs the lock.
func (b *Budget) borrowedAfter(tenant string, n int) int {
	held := b.held[tenant]
	return b.borrowed - max(held-b.reserve, 0) + max(held+n-b.reserve, 0)
}

// hasRoom needs the budget's lock.
func (c *Charge) hasRoom(n int, p Priority) bool {
	b, sixteenths := c.budget, 2*int(p)
	if c.Live {
		sixteenths = int(p + Brief)
	}
	held := b.held[c.tenant] + n
	switch {
	case held <= b.reserve*sixteenths/16:
		return true
	case b.spare && held-b.reserve > b.common/64*(24+sixteenths):
		return false
	}
	return b.borrowedAfter(c.tenant, n) <= b.common*sixteenths/16
}

// add needs the lock.
func (b *Budget) add(tenant string, n int) {
	b.borrowed = b.borrowedAfter(tenant, n)
	b.held[tenant] += n
	b.total += n
}

// A Charge is some of one tenant's bytes. It is not safe for concurrent use.
type Charge struct {
	Live bool

	budget *Budget
	tenant string
	bytes  int
}

// Charge returns an empty charge to a tenant.
func (b *Budget) Charge(tenant string) Charge { return Charge{budget: b, tenant: tenant} }

// Grow adds n bytes to the charge, and reports whether there was room for them.
func (c *Charge) Grow(n int, p Priority) bool {
	b := c.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if n > 0 && !c.hasRoom(n, p) {
		return false
	}
	b.add(c.tenant, n)
	c.bytes += n
	return true
}

// Fits reports whether there is still room for what the charge holds.
func (c *Charge) Fits(p Priority) bool {
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	return c.hasRoom(0, p)
}

// Resize makes the charge n bytes, and reports whether there was room. There always is for fewer.
func (c *Charge) Resize(n int, p Priority) bool { return c.Grow(n-c.bytes, p) }

// Release gives back all of the charge, which may then be used again.
func (c *Charge) Release() {
	if c.bytes > 0 {
		c.Resize(0, Brief)
	}
}
