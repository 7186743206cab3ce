package external

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/store"
)

// Archived needs no commit, and so no standby. It returns the status Absent unless the key has an outcome in a segment that
// the bucket has marked. Such a segment is final, whichever server has named it, so nothing rests on the database's word.
func (s *Store) Archived(ctx context.Context, key store.Key) (store.Status, error) {
	return s.archived.Do(ctx, key)
}

func (s *Store) readMarked(ctx context.Context, keys []store.Key) (*[]store.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, firstPatience)
	defer cancel()
	statuses, heads, err := s.peek(ctx, keys)
	if err != nil {
		return nil, store.Unavailable(explain(err))
	}
	final, err := s.marked(ctx, heads)
	if err != nil {
		return nil, store.Unavailable(err)
	}
	for i, status := range statuses {
		if status.State != store.Decided || !final[status.Segment] {
			statuses[i] = store.Status{}
		}
	}
	return &statuses, nil
}

// markersAtOnce bounds the reads that marked makes together.
const markersAtOnce = 32

// marked says, by number, which of the heads the bucket has marked.
func (s *Store) marked(ctx context.Context, heads []store.Head) (map[uint64]bool, error) {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(markersAtOnce)
	markers := make([]store.Head, len(heads))
	for i, head := range heads {
		reads.Go(func() (err error) {
			if markers[i], err = s.readMarker(ctx, head.Number); errors.Is(err, store.ErrNotFound) {
				return nil
			}
			return err
		})
	}
	err, final := reads.Wait(), map[uint64]bool{}
	for i, head := range heads {
		final[head.Number] = markers[i] == head
	}
	return final, err
}

// peekTime is how long a read with no commit may hold up the usual one.
const peekTime = time.Second

// markedSummaries needs no commit. A marked segment fixes those before it, and only the head may have yet to be marked.
// So it leaves out such a head, and returns false unless the last of the others is marked.
func (s *Store) markedSummaries(ctx context.Context, first, last uint64) (found map[uint64]store.Summary, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, peekTime)
	defer cancel()
	var now state
	err := s.snapshot(ctx, func(b batch) {
		readValue(&now, `SELECT record FROM state`)(b)
		readSummaries(&found, first, last)(b)
	})
	for err == nil && len(found) > 0 {
		number := slices.Max(slices.Collect(maps.Keys(found)))
		switch marked, err := s.readMarker(ctx, number); {
		case err == nil:
			return found, marked.Hash == found[number].Hash
		case !errors.Is(err, store.ErrNotFound) || number != now.Head.Number:
			return nil, false
		}
		delete(found, number)
	}
	return nil, false
}

// markedHead needs no commit. It returns the number of the database's head, or of its parent, if the bucket has marked that. Otherwise it returns zero.
func (s *Store) markedHead(ctx context.Context) uint64 {
	ctx, cancel := context.WithTimeout(ctx, peekTime)
	defer cancel()
	var now state
	if s.snapshot(ctx, readValue(&now, `SELECT record FROM state`)) != nil || now.Head.Number == 0 {
		return 0
	}
	if found, ok := s.markedSummaries(ctx, now.Head.Number-1, now.Head.Number); ok {
		return slices.Max(slices.Collect(maps.Keys(found)))
	}
	return 0
}

// Revoked needs no commit either. Whoever serves what Archived returns must keep asking it while Tokens fails.
func (s *Store) Revoked(ctx context.Context) (map[string]bool, error) {
	var saved []store.Tokens
	if err := s.snapshot(ctx, readTokens(&saved)); err != nil {
		return nil, store.Unavailable(explain(err))
	}
	var all store.Tokens
	for _, record := range saved {
		all.Merge(record)
	}
	return all.Revoked, nil
}

// peek reads the keys' statuses, and the heads of their segments.
func (s *Store) peek(ctx context.Context, keys []store.Key) (statuses []store.Status, heads []store.Head, _ error) {
	var number uint64
	var hash []byte
	tenants, ids := columns(keys)
	err := s.snapshot(ctx, func(b batch) {
		readStatuses(&statuses, keys)(b)
		each(b, `SELECT number, hash FROM segments WHERE number = ANY (ARRAY(
			SELECT (SELECT segment FROM outcomes WHERE tenant = k.tenant AND id = k.id) FROM unnest($1::bytea[], $2::bytea[]) AS k(tenant, id)))`,
			[]any{tenants, ids}, []any{&number, &hash},
			func() error { heads = append(heads, store.Head{Number: number, Hash: store.Digest(hash)}); return nil })
	})
	return statuses, heads, err
}

// snapshot reads from one snapshot that may not be durable.
func (s *Store) snapshot(ctx context.Context, read read) error {
	conn, err := s.pool.Acquire(ctx)
	if err != nil {
		return err
	}
	defer conn.Release()
	_, err = conn.Exec(ctx, `BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;
		SET LOCAL search_path = sliceproof; SET LOCAL enable_seqscan = off; SET LOCAL jit = off`)
	if err != nil {
		return err
	}
	defer rollBack(ctx, conn)
	var now state
	b := batch{new(pgx.Batch), func(set func()) { set() }}
	readValue(&now, `SELECT record FROM state`)(b)
	read(b)
	switch err := conn.SendBatch(ctx, b.Batch).Close(); {
	case err != nil:
		return err
	case now.Cluster != s.cluster:
		return errTaken
	case now.Old != "":
		return fmt.Errorf("%w: %s", errOld, now.Old)
	}
	// That binds the process to this incarnation, so that it forgets these outcomes if a later one has given them up.
	return s.seen.committed(&txn{state: now})
}
