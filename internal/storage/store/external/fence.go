package external

// Release 0.1.0 must not use encrypted data. It looks for IDs in the clear, so it would deny each result, and take each ID again.
// It checks no version. But it reads the state before every answer, and takes the field Switched for a boolean. No later release has
// that field. So a text there stops 0.1.0 alone, even a process that is running, and an upgrade from 0.2.0 still rolls.

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

const fenceText = "the data is encrypted, so release 0.1.0 must not use it"

// fenceFor is called by every transaction that finds or stores a keyring.
func (t *txn) fenceFor(k store.Keyring) {
	if k.Fences(t.Open) {
		t.fence()
	}
}

func (t *txn) fence() { t.Fence = json.RawMessage(`"` + fenceText + `"`) }

// fenceIfEncrypted is for a keyring that does not fence by itself. It looks for what release 0.2.0 may have encrypted under that.
func (s *ledger) fenceIfEncrypted(ctx context.Context, head store.Head) error {
	encrypted := false
	if head.Number > 0 {
		header, unread := s.bucket.ReadHeader(ctx, head)
		last, err := store.ParseHeading(header)
		encrypted = unread == nil && err == nil && !last.Format1 // or else the next call looks again
	}
	var open []store.Request
	return s.transact(ctx, func(t *txn) {
		if encrypted || slices.ContainsFunc(open, func(r store.Request) bool { return r.Ciphertext != nil }) {
			t.fence()
		}
	}, readRecords(&open, `SELECT record FROM open_requests`))
}

func (s state) fenced() bool { return bytes.Contains(s.Fence, []byte(fenceText)) }

// FenceIfDrained shuts release 0.1.0 out, unless a request is open, which only that release could finish. A migration begins with this,
// since it can't tell whether a node that it can't reach is running.
func (s *ledger) FenceIfDrained(ctx context.Context) (open int, _ error) {
	err := s.transact(ctx, func(t *txn) {
		if open = t.Open; open == 0 {
			t.fence()
		}
	})
	return open, err
}
