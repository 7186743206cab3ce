package quota

import (
	"context"
	"sync"
)

// Turns let each tenant have one of some costly thing done at a time. The zero value is ready to use.
type Turns struct{ byTenant sync.Map }

// Do calls f in the tenant's turn, unless ctx ends first.
func (t *Turns) Do(ctx context.Context, tenant string, f func() error) error {
	held, _ := t.byTenant.LoadOrStore(tenant, make(chan struct{}, 1))
	turn := held.(chan struct{})
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
		return f()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Load calls get, in the tenant's turn unless it will find what it wants in a cache.
// Otherwise one tenant's old results would queue ahead of all the others' new ones.
// A load outlives a caller who hangs up, and so must the turn.
func (t *Turns) Load(ctx context.Context, tenant string, cached bool, get func(context.Context) error) error {
	if cached {
		return get(ctx)
	}
	return t.Do(ctx, tenant, func() error { return get(context.WithoutCancel(ctx)) })
}
