package external

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/marknote"
)

// Confirm implements store.Store. Its majority is a commit, which takes the primary and the standbys that a commit waits
// for, together with the bucket. The commit shows that no other server has been promoted. The bucket shows that the
// cluster has not gone on in another database.
func (s *ledger) Confirm(ctx context.Context, seen store.Mark) (*store.Lease, error) {
	seen = s.noted.atStart().Later(seen)
	listed := make(chan error, 1)
	go func() { listed <- againIfSlow(ctx, func() error { return s.noticeGoOn(ctx) }) }()
	var lease store.Lease
	var tokens sightedTokens
	var summaries map[uint64]store.Summary
	j := newJob(ctx, func(t *txn) {
		lease.Mark, lease.LossSerial = t.mark(), t.LossSerial
		summary, known := summaries[seen.Head.Number]
		if seen.Exceeds(lease.Mark) {
			t.Old = fmt.Sprintf("it has %v, and a gateway had seen %v"+restoredAdvice, lease.Mark, seen)
		} else if seen.Incarnation == t.Incarnation && known && summary.Hash != seen.Head.Hash {
			t.Old = fmt.Sprintf("a gateway had seen another segment %d"+restoredAdvice, seen.Head.Number)
		}
	}, []read{tokens.read, readSummaries(&summaries, seen.Head.Number, seen.Head.Number)}, false)
	err := againIfSlow(ctx, func() error { return s.try(j) })
	if errors.Is(err, errOld) {
		return nil, fmt.Errorf("%w: %w", store.ErrWentBack, err)
	}
	if err = errors.Join(err, <-listed); err != nil {
		return nil, store.Unavailable(err)
	}
	if begun := s.seen.knowledge().begun; begun > lease.Mark.Incarnation.Counter { // which the next transaction records
		return nil, store.Unavailable(fmt.Errorf("incarnation %d has begun", begun))
	}
	if lease.Tokens, err = s.wholeTokens(ctx, tokens); err != nil {
		return nil, err
	}
	if len(tokens.few) == 0 {
		lease.Sum = xxhash.Sum64String(tokens.version)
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

// againIfSlow repeats an attempt that ran out of its own time, while its caller has more.
func againIfSlow(ctx context.Context, attempt func() error) error {
	for {
		began := time.Now()
		if err := attempt(); err == nil || ctx.Err() != nil || time.Since(began) < firstPatience || errors.Is(err, errOld) {
			return err
		}
	}
}
