package quota

import (
	"context"
	"sync"
)

// A TenantLock lets each tenant have one of some costly thing done at a time. The zero value is ready to use.
type TenantLock struct{ byTenant sync.Map }

// Do calls f with the tenant's lock, unless ctx ends first.
func (l *TenantLock) Do(ctx context.Context, tenant string, f func() error) error {
	lock := l.of(tenant)
	select {
	case lock <- struct{}{}:
		defer func() { <-lock }()
		return f()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Held reports whether some call has the tenant's lock.
func (l *TenantLock) Held(tenant string) bool { return len(l.of(tenant)) > 0 }

func (l *TenantLock) of(tenant string) chan struct{} {
	lock, _ := l.byTenant.LoadOrStore(tenant, make(chan struct{}, 1))
	return lock.(chan struct{})
}
