package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

// Attention costs the square of a line's length. One line in eleven has 512 positions, and the others 16.
func TestAJobIsPricedByItsLongLinesToo(t *testing.T) {
	knownbug.Expect(t, "REC2")
	h := newHarness(t)
	g := h.start()
	h.activatePorts(receipt.Port{Name: "x", Datatype: "FP32", Shape: []int{1, receipt.Varying}, Lengths: []int{16, 64, 512}, Scale: 1}, nil)
	var file strings.Builder
	cost := 0
	for i, length := range []int{512, 16, 16, 16, 16, 16, 16, 16, 16, 16, 16} {
		fmt.Fprintf(&file, `{"id": "%d", "inputs": [{"name": "x", "datatype": "FP32", "shape": [1, %d], "data": [1%s]}]}`+"\n", i, length, strings.Repeat(",1", length-1))
		cost += length * length
	}
	g.call(alice, "PUT /v1/jobs/notes?model=fraud", file.String()).is(202)
	job, err := h.stores.Job(t.Context(), store.Key{Tenant: alice, ID: "notes"})
	h.must(err)
	if price := job.Lines * job.Length * job.Length; job.Length > 0 && price < cost {
		t.Errorf("its lines all count as %d long, so the job costs %.1f times its price", job.Length, float64(cost)/float64(price))
	}
}
