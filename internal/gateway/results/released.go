package results

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/sliceproof/sliceproof/internal/store"
)

// released remembers where some of the latest results were found, in about 4 MiB. A client that has had a result
// soon asks for its receipt or its proof. Without this, each of those calls would wait for the stores to repeat
// something that can't change.
type released [1 << 14]atomic.Pointer[store.Status]

var keySeed = maphash.MakeSeed()

func (r *released) slot(key store.Key) *atomic.Pointer[store.Status] {
	return &r[maphash.Comparable(keySeed, key)%uint64(len(r))]
}

// note remembers a status. Call it only once the status has been checked against its verified batch.
func (r *released) note(status store.Status) { r.slot(status.Header.Key).Store(&status) }

func (r *released) find(key store.Key) (store.Status, bool) {
	if status := r.slot(key).Load(); status != nil && status.Header.Key == key {
		return *status, true
	}
	return store.Status{}, false
}

func (r *released) clear() {
	for i := range r {
		r[i].Store(nil)
	}
}
