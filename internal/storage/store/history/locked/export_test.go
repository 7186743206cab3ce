package locked

import (
	"testing"
	"time"
)

// ShortenTurns makes each turn as short as it can be, until the test ends.
func ShortenTurns(t *testing.T) {
	turn = 0
	t.Cleanup(func() { turn = time.Minute })
}

// Indexed is the last segment in the backup's index.
func (b *Backup) Indexed() uint64 { return b.index.Head.Number }
