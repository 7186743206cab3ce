package locked

import (
	"context"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// ShortenTurns makes each turn as short as it can be, until the test ends.
func ShortenTurns(t *testing.T) {
	turn = 0
	t.Cleanup(func() { turn = time.Minute })
}

// Indexed is the last segment in the backup's index.
func (b *Backup) Indexed() uint64 { return b.index.Head.Number }

// ReadNoSample has each check read only what it must, until the test ends.
func ReadNoSample(t *testing.T) {
	before := sampleBytes
	sampleBytes = 0
	t.Cleanup(func() { sampleBytes = before })
}

// CommitInFirstFormat is Commit for a Copy of a ledger, but leaves the ledger's position out.
func (w *Writer) CommitInFirstFormat(ctx context.Context, from store.Blobs) error {
	m, _, err := w.putFiles(ctx, from)
	if err != nil {
		return err
	}
	m.Format, m.Ledger = 1, position{}
	return w.putManifest(ctx, m)
}
