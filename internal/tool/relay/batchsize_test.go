package relay

import (
	"slices"
	"testing"
	"time"
)

func TestBatchesGrowThoughNothingIsWrittenToKafka(t *testing.T) {
	const receipt = 256 << 10
	b := newBatchSize()
	for range 10 {
		b.ended(slices.Repeat([]ending{{resultBytes: receipt}}, b.records()), 0, time.Millisecond)
	}
	if b.records() != maxBytes/receipt {
		t.Errorf("a webhook's batches have %d claims, and there is room for %d", b.records(), maxBytes/receipt)
	}
}
