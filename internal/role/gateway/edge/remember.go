package edge

// The tenants' addresses are kept in a file. Without it, a gateway that restarts in a flood would take every tenant for a stranger.

import (
	"context"
	"encoding/json"
	"maps"
	"net"
	"os"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/sliceproof/sliceproof/internal/base/durable"
)

// Remember gives a listener of this package the addresses in a file, of the tenants that are still current. Call it before Accept.
// The function that it returns keeps the file up to date until ctx ends, and no connection waits for that.
// A file that is lost or damaged costs only the addresses.
func Remember(l net.Listener, path string, current func(tenant string) bool) (keep func(ctx context.Context, failed func(error))) {
	a := &l.(*listener).known
	var saved map[string][]string
	if data, err := os.ReadFile(path); err == nil && json.Unmarshal(data, &saved) == nil {
		for _, tenant := range slices.DeleteFunc(slices.Sorted(maps.Keys(saved)), func(tenant string) bool { return !current(tenant) }) {
			for _, host := range saved[tenant] {
				a.note(host, tenant)
			}
		}
	}
	a.changed = make(chan struct{}, 1)
	return func(ctx context.Context, failed func(error)) {
		pace := rate.NewLimiter(rate.Every(time.Second), 8) // since a tenant may call from a new address each time
		for unsaved, last := false, false; !last; {
			var retry <-chan time.Time
			if unsaved {
				retry = time.After(10 * time.Second)
			}
			select {
			case <-a.changed:
				pace.Wait(ctx)
				unsaved = true
			case <-retry:
			case <-ctx.Done():
			}
			if last = ctx.Err() != nil; unsaved || last && len(a.changed) > 0 {
				err := a.save(path)
				if unsaved = err != nil; unsaved {
					failed(err)
				}
			}
		}
	}
}

func (a *addresses) save(path string) error {
	hosts := map[string][]string{}
	a.mu.Lock()
	for tenant, t := range a.byTenant {
		hosts[tenant] = slices.Clone(t.hosts)
	}
	a.mu.Unlock()
	data, err := json.Marshal(hosts)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, data)
}
