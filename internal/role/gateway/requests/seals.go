package requests

// A seal is some 200 KB, and a client needs it before it can believe any result of its segment. Fetching it would take another round trip.
// But one client may have a hundred waits open, of as many tenants, all made before the seal existed. So the client gives its waits one
// secret name, its reader, and the gateway sends the seal in only the first of that reader's answers.

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/role/gateway/results"
	"github.com/sliceproof/sliceproof/receipt"
)

// sentSeals has the hashes of the latest deliveries. One that is forgotten only costs sending its seal again.
type sentSeals [1 << 15]atomic.Uint64

type delivery struct {
	reader string
	seal   receipt.Digest
}

var deliverySeed = maphash.MakeSeed()

// offer puts a result's seal in its decision, or says that the reader has been sent it, and returns what it has charged the call.
// If the tenant has no room for the seal it does neither, and the client asks for it.
func (s *sentSeals) offer(c *call.Call, reader string, result *results.Result, d *api.Decision) (paid int) {
	hash := maphash.Comparable(deliverySeed, delivery{reader, result.ProofHash})
	slot := &s[hash%uint64(len(s))]
	if d.SealSent = slot.Load() == hash; d.SealSent {
		return 0
	}
	// The rest of the decision must fit too, or the seal would count as sent and never leave.
	const copies, restBytes = 3, 16 << 10
	if paid = copies*len(result.Proof) + restBytes; !c.Charge.Grow(paid, quota.Brief) {
		return 0
	}
	if d.SealSent = slot.Swap(hash) == hash; !d.SealSent {
		d.Seal = result.Proof
	}
	return paid
}
