package results

import (
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/sliceproof/sliceproof/receipt"
)

// An outline is what a gateway remembers of a segment after the cache has let it go. At 10,000 results a second the
// cache holds about twenty seconds of the log. Without outlines, each wait that is further behind would read every
// segment since, push out those that the others need, and so put them behind too.
type outline struct {
	number  uint64
	tenants []uint32 // their hashes, in order

	verifying sync.Mutex
	proved    proved
}

// proved is a seal that has been verified, and what for.
type proved struct {
	statement receipt.Statement
	seal      receipt.Digest
}

// outlines has those of the latest segments that were read, in about 4 MiB if each has a thousand tenants.
type outlines [1 << 10]atomic.Pointer[outline]

func hashTenant(name string) uint32 { return uint32(maphash.String(keySeed, name)) }

func (os *outlines) slot(number uint64) *atomic.Pointer[outline] { return &os[number%uint64(len(os))] }

// of returns a segment's outline. One that is far back in the log does not take a newer one's place.
func (os *outlines) of(number uint64, tenants []string) *outline {
	o := &outline{number: number, tenants: make([]uint32, len(tenants))}
	for i, name := range tenants {
		o.tenants[i] = hashTenant(name)
	}
	slices.Sort(o.tenants)
	switch known := os.slot(number).Load(); {
	case known != nil && known.number == number && slices.Equal(known.tenants, o.tenants):
		return known
	case known == nil || known.number <= number:
		os.slot(number).Store(o)
	}
	return o
}

// lacks reports whether a segment is known to have no outcome of a tenant.
func (os *outlines) lacks(number uint64, tenant string) bool {
	o := os.slot(number).Load()
	if o == nil || o.number != number {
		return false
	}
	_, found := slices.BinarySearch(o.tenants, hashTenant(tenant))
	return !found
}

func (os *outlines) clear() {
	for i := range os {
		os[i].Store(nil)
	}
}
