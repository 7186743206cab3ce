package voter

import (
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func TestAChangeOfOneTokenSendsNoOthers(t *testing.T) {
	var n notebook
	var sums []uint64
	for _, entry := range []string{"a", "b", "c"} {
		next := store.Tokens{Revoked: map[string]bool{entry: true}}
		next.Merge(n.applied)
		n.applied = next
		n.publish()
		sums = append(sums, n.notes.Load().Sum)
	}
	for sum, want := range map[uint64]int{0: 3, sums[0]: 2, sums[1]: 1} {
		if sent, onlyNews := n.notes.Load().Since(sum); len(sent.Revoked) != want || !sent.Revoked["c"] || onlyNews != (sum != 0) {
			t.Errorf("it sends %v, in place of %d", sent.Revoked, want)
		}
	}
}
