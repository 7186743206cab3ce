package parallel

import (
	"sync"
	"sync/atomic"
)

// A Once is a sync.Once for long work that uses loops, such as hashing a key.
//
// Suppose that work under a tight Limit has begun to hash a key, and then a task that needs the key makes the limit tighter.
// The task would wait for one thread, beside idle cores. So the limit is lifted while any work with a looser limit waits.
type Once struct {
	once  sync.Once
	limit atomic.Pointer[Limit] // of the call that is under way
}

// Do calls f, unless that has been done. It returns when the one call has.
func (o *Once) Do(f func()) {
	own, _ := limitOf(labels())
	if other := o.limit.Load(); other != nil && (own == nil || own.helpers.Load() > other.helpers.Load()) {
		other.lifts.Add(1)
		defer other.lifts.Add(-1)
		crew.recruit()
	}
	o.once.Do(func() {
		o.limit.Store(own)
		defer o.limit.Store(nil)
		f()
	})
}
