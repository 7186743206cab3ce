package results

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// troubledSegments have all but the last in a slow bucket, or have lost those. Like real storage, they keep trying unless they are told not to.
type troubledSegments struct {
	emptySegments
	lost bool
}

func (s troubledSegments) Segment(ctx context.Context, number uint64) (*store.Segment, error) {
	missing := store.Unavailable(&rpc.Error{Code: store.MissingCode})
	switch {
	case number == lastSegment:
	case s.lost && store.IsPrompt(ctx):
		return nil, missing
	case s.lost:
		process.Sleep(ctx, 8*time.Second)
		return nil, missing
	case store.IsPrompt(ctx):
		return nil, store.ErrNotAtHand
	default:
		process.Sleep(ctx, time.Second)
	}
	return s.emptySegments.Segment(ctx, number)
}

func TestSlowOrLostSegmentsHoldUpNoOthers(t *testing.T) {
	for _, lost := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := NewReader(Config{Open: inTheClear, Stores: troubledSegments{lost: lost}})
			r.noteHead(lastSegment)
			var reading sync.WaitGroup
			defer reading.Wait()
			for i := range uint64(20) {
				reading.Go(func() {
					if _, err := r.Body(t.Context(), fmt.Sprint(i), i+1); (err != nil) != lost {
						t.Errorf("if they are lost (%t), an old segment gives %v", lost, err)
					}
				})
			}
			synctest.Wait()
			began := time.Now()
			if _, err := r.Body(t.Context(), "0", lastSegment); err != nil || time.Since(began) > 0 { // even for a tenant who wants an old one too
				t.Errorf("if the others are lost (%t), the newest takes %v, and gives %v", lost, time.Since(began), err)
			}
		})
	}
}

// The old segments have left the cache while their batches waited to be verified, and are in a slow bucket.
func TestSlowReadsHoldUpNoOtherTenantsVerifying(t *testing.T) {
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
