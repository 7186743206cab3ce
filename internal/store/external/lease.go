package external

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/marknote"
)

// Confirm implements store.Store. Its majority is a commit, which takes the primary and the standbys that a commit waits
// for, together with the bucket. The commit shows that no other server has been promoted. The bucket shows that the
// cluster has not gone on in another database.
func (s *ledger) Confirm(ctx context.Context, seen store.Mark) (*store.Lease, error) {
	seen = s.noted.atStart().Later(seen)
	listed := make(chan error, 1)
	go func() { listed <- s.noticeGoOn(ctx) }()
	var lease store.Lease
	var saved []store.Tokens
	var summaries map[uint64]store.Summary
	err := s.try(newJob(ctx, func(t *txn) {
		lease.Mark = t.mark()
		summary, known := summaries[seen.Head.Number]
		if seen.Exceeds(lease.Mark) {
			t.Old = fmt.Sprintf("it has %v, and a gateway had seen %v"+restoredAdvice, lease.Mark, seen)
		} else if seen.Incarnation == t.Incarnation && known && summary.Hash != seen.Head.Hash {
			t.Old = fmt.Sprintf("a gateway had seen another segment %d"+restoredAdvice, seen.Head.Number)
		}
	}, []read{readTokens(&saved), readSummaries(&summaries, seen.Head.Number, seen.Head.Number)}, false))
	if errors.Is(err, errOld) {
		return nil, fmt.Errorf("%w: %w", store.ErrWentBack, err)
	}
	if err = errors.Join(err, <-listed); err != nil {
		return nil, store.Unavailable(err)
	}
	if begun := s.seen.knowledge().begun; begun > lease.Mark.Incarnation.Counter { // which the next transaction records
		return nil, store.Unavailable(fmt.Errorf("incarnation %d has begun", begun))
	}
	for _, record := range saved {
		lease.Tokens.Merge(record)
	}
	return &lease, nil
}

func (s state) mark() store.Mark {
	return store.Mark{Incarnation: s.Incarnation, Changes: uint64(s.Changes), Head: s.Head}
}

// A notedMark lets a node that was killed notice that the database and the bucket have gone back together.
type notedMark struct {
	mu             sync.Mutex
	note           *marknote.Note // nil unless the process is a node
	found, reached store.Mark
}

func (n *notedMark) keepIn(path string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.note = &marknote.Note{Path: path}
	n.found = n.note.Read()
	n.reached = n.found.Later(n.reached)
}

func (n *notedMark) atStart() store.Mark {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.found
}

// reach takes the mark of a durable transaction.
func (n *notedMark) reach(mark store.Mark) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.reached = n.reached.Later(mark)
}

// write comes before a change or an outcome is shown.
func (n *notedMark) write() {
	n.mu.Lock()
	note, reached := n.note, n.reached
	n.mu.Unlock()
	if note != nil {
		note.Write(reached)
	}
}
