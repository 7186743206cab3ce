package quota

import (
	"context"
	"sync"
)

// A TenantLock lets each tenant have one of some costly thing done at a time. The zero value is ready to use.
type TenantLock struct{ byTenant sync.Map }

// Do calls f with the tenant's lock, unless ctx ends first.
func (l *TenantLock) Do(ctx context.Context, tenant string, f func() error) error {
	held, _ := l.byTenant.LoadOrStore(tenant, make(chan struct{}, 1))
	lock := held.(chan struct{})
	select {
	case lock <- struct{}{}:
		defer func() { <-lock }()
		return f()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Load calls get with the tenant's lock, unless it will find what it wants in a cache.
// Otherwise one tenant's old results would queue ahead of all the others' new ones.
// A load outlives a caller who hangs up, and so must the lock.
func (l *TenantLock) Load(ctx context.Context, tenant string, cached bool, get func(context.Context) error) error {
	if cached {
		return get(ctx)
	}
	return l.Do(ctx, tenant, func() error { return get(context.WithoutCancel(ctx)) })
}
