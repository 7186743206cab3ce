package results

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

// The old segments have left the cache while their batches waited to be verified, and are in a slow bucket.
func TestSlowReadsHoldUpNoOtherTenantsVerifying(t *testing.T) {
	knownbug.Expect(t, "DES3")
	synctest.Test(t, func(t *testing.T) {
		r := NewReader(Config{Open: inTheClear, Stores: troubledSegments{}})
		r.noteHead(lastSegment)
		verify := func(number uint64) {
			s, err := r.segment(t.Context(), fmt.Sprint(number), number)
			if err != nil {
				t.Error(err)
				return
			}
			row := new(body.Row)
			row.Header.Key.Tenant = fmt.Sprint(number)
			r.segments.Remove(number)
			r.verified(t.Context(), s, row, nil) // which finds no such row, once it has had its turn
		}
		var verifying sync.WaitGroup
		defer verifying.Wait()
		for i := range uint64(maxWorkers) {
			verifying.Go(func() { verify(i + 1) })
		}
		time.Sleep(time.Second + time.Millisecond) // each has been read once
		began := time.Now()
		if verify(lastSegment); time.Since(began) > 0 {
			t.Errorf("the newest segment waited %v", time.Since(began))
		}
	})
}
