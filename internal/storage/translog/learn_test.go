package translog_test

import (
	"bytes"
	"crypto/rand"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/mod/sumdb/note"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/translog"
	"github.com/sliceproof/sliceproof/internal/storage/translog/logtest"
)

func TestALogThatLearnsEachHeadingReadsNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := logtest.New()
		learning := h.Log()
		const size = 1<<8 + 3
		checkpoints := map[uint64][]byte{}
		for number := uint64(1); number <= size; number++ {
			heading, _ := store.HeadingOf(t.Context(), h.Fail(time.Now(), "alice", "a"), number)
			learning.Learn(heading)
			before := h.Reads.Load()
			signed, err := learning.Checkpoint(t.Context(), number)
			if checkpoints[number] = signed; err != nil || h.Reads.Load() != before || !learning.Cached(number) {
				t.Fatalf("checkpoint %d took %d reads: %v", number, h.Reads.Load()-before, err)
			}
		}
		synctest.Wait()
		before := h.Reads.Load()
		if _, err := h.Log().Checkpoint(t.Context(), 1<<8); err != nil || h.Reads.Load() > before+1 {
			t.Errorf("another gateway took %d reads for a large subtree: %v", h.Reads.Load()-before, err)
		}
		apart := logtest.New()
		apart.Segments = h.Segments
		reading := apart.Log()
		for number, learned := range checkpoints {
			if read, _ := reading.Checkpoint(t.Context(), number); !bytes.Equal(read, learned) {
				t.Errorf("checkpoint %d is %s, and not %s", number, learned, read)
			}
		}
	})
}

func TestACheckpointIsSignedAgainOnceTheKeysChange(t *testing.T) {
	h := logtest.New().Fail(time.Now(), "alice", "a")
	var signers []note.Signer
	log := translog.New(h, h.Body, nil, func() []note.Signer { return signers })
	for count := 1; count <= 2; count++ {
		private, _, _ := note.GenerateKey(rand.Reader, "log")
		signer, _ := note.NewSigner(private)
		signers = append(signers, signer)
		for range 2 {
			if signed, err := log.Checkpoint(t.Context(), 1); bytes.Count(signed, []byte("— log ")) != count {
				t.Errorf("with %d keys the checkpoint is %s: %v", count, signed, err)
			}
		}
	}
}
