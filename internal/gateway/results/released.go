package results

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/sliceproof/sliceproof/internal/store"
)

// released remembers where some of the latest results were found, in about 4 MiB. Who has had a result
// soon asks for its receipt or its proof, and each call would wait for a group of reads to learn what is final.
type released [1 << 14]atomic.Pointer[store.Status]

var keySeed = maphash.MakeSeed()

func (r *released) place(key store.Key) *atomic.Pointer[store.Status] {
	return &r[maphash.Comparable(keySeed, key)%uint64(len(r))]
}

// note is only for a status that a verified batch has borne out.
func (r *released) note(status store.Status) { r.place(status.Header.Key).Store(&status) }

func (r *released) find(key store.Key) (store.Status, bool) {
	if status := r.place(key).Load(); status != nil && status.Header.Key == key {
		return *status, true
	}
	return store.Status{}, false
}

func (r *released) clear() {
	for i := range r {
		r[i].Store(nil)
	}
}
