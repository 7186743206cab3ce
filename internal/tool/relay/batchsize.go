package relay

import "time"

// A batch's results are all in memory at once, and must all be written within transactionTime. So a batch is bounded by their bytes.
// A relay's rate is one batch for each wait of the cluster, so the bound grows for as long as Kafka keeps up.
const (
	maxRecords                     = 20_000
	minBytes, firstBytes, maxBytes = 1 << 20, 32 << 20, 256 << 20
	// guessedResult stands for the size of a result until the relay has had one. It is twice that of a usual receipt.
	guessedResult = 512 << 10
	// A write that takes over slowWrite makes the next batch smaller. One that takes under quickWrite makes it larger.
	slowWrite, quickWrite = transactionTime / 3, transactionTime / 12
)

// A batchSize says how many claims the next batch may have.
type batchSize struct{ bytes, largestResult int }

func newBatchSize() batchSize { return batchSize{bytes: firstBytes} }

func (b *batchSize) records() int {
	each := b.largestResult
	if each == 0 {
		each = guessedResult
	}
	return min(max(b.bytes/each, 1), maxRecords)
}

// ended is told of each transaction, whether or not it was committed. Results that went to a webhook count too.
func (b *batchSize) ended(endings []ending, written int, took time.Duration) {
	bytes := 0
	for _, e := range endings {
		bytes, b.largestResult = bytes+e.resultBytes, max(b.largestResult, e.resultBytes)
	}
	if bytes = max(bytes, written); took > slowWrite {
		b.bytes = max(min(b.bytes, bytes)/2, minBytes)
	} else if took < quickWrite {
		b.bytes = min(max(b.bytes, 2*bytes), maxBytes)
	}
}
