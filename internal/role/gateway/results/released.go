package results

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// released remembers where some of the latest results were found, in about 4 MiB. A client that has had a result
// soon asks for its receipt or its proof. Without this, each of those calls would wait for the stores to repeat
// something that can't change.
type released [1 << 14]atomic.Pointer[release]

type release struct {
	store.Status
	decided time.Time
	drops   uint64 // as its segment has them
}

var keySeed = maphash.MakeSeed()

func (r *released) slot(key store.Key) *atomic.Pointer[release] {
	return &r[maphash.Comparable(keySeed, key)%uint64(len(r))]
}

// note remembers a status. Call it only once the status has been checked against its verified batch.
func (r *released) note(status store.Status, s *segment) {
	if !s.freed {
		r.slot(status.Header.Key).Store(&release{status, s.Time, s.drops})
	}
}

func (r *released) find(key store.Key) *release {
	if status := r.slot(key).Load(); status != nil && status.Header.Key == key {
		return status
	}
	return nil
}
