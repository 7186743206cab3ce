package external

// This file notices a database that has lost commits, as after a restore. There are two witnesses. Each
// process remembers the last commit that it saw. The bucket has a marker for each head, change and incarnation,
// and a process looks there whenever it meets a new incarnation, or a server that has started since it last looked.
// It looks for a later incarnation with each change and segment too, with each lease, and before it says what has become of a request
// or a job, since a go-on may be on another database.
//
// Whoever notices records that in the database, which then serves nobody until an operator runs GoOn.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/postgres"
)

var (
	errOld     = errors.New("the database waits for an operator")
	errStarted = errors.New("the database has started, and is yet to be compared with the bucket")
)

const emptied = "it is empty; if that is meant, run sliceproof store go-on"

const restoredAdvice = "; if it was restored, run sliceproof store go-on"

// knowledge is what the database is known to have reached.
type knowledge struct {
	incarnation store.Incarnation // of the last commit that this process saw
	counter     int64             // of that commit
	server      int64             // that made it

	// These are from the bucket.
	head   store.Head
	change string            // the name of a change's marker
	begun  uint64            // the counter of an incarnation
	listed time.Time         // when the latest search for one began
	vetted time.Time         // the start of the server for which they were read
	during store.Incarnation // in which they were read
	// The bucket was last seen to have that incarnation, or to lack it. Unless it has, it may hold a history that was given up.
	hasDuring, lacksDuring bool
}

// about returns what k says of an incarnation. An operator who began a new one has accepted its losses, which may be
// the bucket's too. So what was read there earlier no longer counts, and must be read again.
func (k knowledge) about(i store.Incarnation) knowledge {
	if i == k.during || i.Counter < k.during.Counter {
		return k
	}
	return knowledge{incarnation: k.incarnation, counter: k.counter, server: k.server, during: i}
}

// contradiction says how a transaction's state falls short of k, if it does. k must be from before the
// transaction began.
func (k knowledge) contradiction(t *txn) string {
	switch newest := max(k.begun, k.incarnation.Counter); {
	case t.Incarnation.Counter < newest:
		return fmt.Sprintf("it is in incarnation %d, and %d has begun"+restoredAdvice, t.Incarnation.Counter, newest)
	case t.Incarnation == k.incarnation && t.Counter <= k.counter:
		return fmt.Sprintf("it had %d commits, and a gateway had seen %d"+restoredAdvice, t.Counter-1, k.counter)
	case t.Incarnation == k.incarnation && t.Server != k.server && t.Since <= k.counter: // whatever others have committed since
		return fmt.Sprintf("it had %d commits when its server took over, and a gateway had seen %d"+restoredAdvice, t.Since-1, k.counter)
	case !k.hasDuring:
	case t.Head.Number <= k.head.Number && t.Head != k.head:
		return fmt.Sprintf("it lacks segment %d, which the bucket has"+restoredAdvice, k.head.Number)
	case t.changeName() < k.change:
		return "it lacks an acceptance, a switch or a change of tokens that the bucket has marked" + restoredAdvice
	}
	return ""
}

// A witness is one process's knowledge.
type witness struct {
	mu  sync.Mutex
	k   knowledge
	end context.CancelCauseFunc // if the process is bound to its first incarnation
}

func (w *witness) knowledge() knowledge {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.k
}

func (w *witness) learn(f func(*knowledge)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f(&w.k)
}

// refuses reports whether the process is bound to another incarnation.
func (w *witness) refuses(i store.Incarnation) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.end != nil && w.k.incarnation.Counter > 0 && i != w.k.incarnation
}

// committed records a durable transaction, and says whether its answer may be used.
func (w *witness) committed(t *txn) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch known := w.k.incarnation; {
	case t.Incarnation == known:
		if t.Counter > w.k.counter {
			w.k.counter, w.k.server = t.Counter, t.Server
		}
	case t.Incarnation.Counter < known.Counter:
		return errors.New("a later incarnation has answered meanwhile")
	case w.end != nil && known.Counter > 0:
		w.end(store.ErrNewIncarnation)
		return store.ErrNewIncarnation
	default:
		w.k.incarnation, w.k.counter, w.k.server = t.Incarnation, t.Counter, t.Server
	}
	return nil
}

// attempt is commit, on a database that is not known to be old. writes says whether f is likely to write.
func (s *ledger) attempt(ctx context.Context, writes bool, f func(*txn) error, reads ...read) error {
	known := s.seen.knowledge()
	var seen postgres.Seen
	if !writes && known.counter > 0 {
		seen = postgres.Seen{Started: time.UnixMicro(known.server), Counter: known.counter}
	}
	var last *txn
	err := s.commit(ctx, seen, func(t *txn) error {
		last = t
		known := known.about(t.Incarnation)
		// A deposed primary looks old too, but what is recorded there is never replicated.
		t.Old = cmp.Or(t.Old, known.contradiction(t))
		switch {
		case t.Old != "" || s.seen.refuses(t.Incarnation):
			return nil
		case s.checkFormat(t.Format) != nil:
			return s.checkFormat(t.Format)
		case !t.Started.Equal(known.vetted):
			return errStarted // the bucket may be slow, so let go of the row first
		}
		return f(t)
	}, reads...)
	switch {
	case errors.Is(err, errStarted):
		if err := s.vet(ctx, last); err != nil {
			return fmt.Errorf("%w: %v", errStarted, err)
		}
		return s.attempt(ctx, writes, f, reads...)
	case err != nil:
		return err
	case last.Old != "":
		return fmt.Errorf("%w: %s", errOld, last.Old)
	}
	s.noted.reach(last.mark())
	return s.seen.committed(last)
}

// vet looks in the bucket for what would come after a transaction's state. The next transaction must have it.
func (s *ledger) vet(ctx context.Context, t *txn) error {
	s.seen.learn(func(k *knowledge) { *k = k.about(t.Incarnation) })
	begun, err := s.bucket.LastIncarnation(ctx)
	if err != nil {
		return err
	}
	s.seen.learn(func(k *knowledge) {
		if k.during == t.Incarnation {
			k.hasDuring, k.lacksDuring = begun >= t.Incarnation.Counter, begun < t.Incarnation.Counter
		}
	})
	if begun < t.Incarnation.Counter { // which is not recorded in the database, since the fault is this bucket's
		return fmt.Errorf("the bucket lacks incarnation %d, which the database is in: if the cluster has gone on in another bucket, "+
			"give this node that one's URL; if its objects are lost, run sliceproof store go-on", t.Incarnation.Counter)
	}
	if _, err := s.updateTables(ctx); err != nil {
		return err
	}
	if err := s.checkTables(ctx); err != nil {
		return err
	}
	marker, err := s.bucket.Next(ctx, blobs.MarkerFolder, blobs.MarkerName(t.Head.Number))
	if err == nil && marker != "" {
		_, err = s.bucket.ReadListedMarker(ctx, marker)
	}
	if err != nil {
		return err
	}
	change, err := s.bucket.Next(ctx, changeFolder, t.changeName())
	if err != nil {
		return err
	}
	// A bucket that is behind may yet catch up, so that is not recorded in the database.
	if err := s.bucket.CheckSegment(ctx, t.Head); err != nil {
		return err
	}
	s.seen.learn(func(k *knowledge) {
		if k.during == t.Incarnation {
			k.vetted, k.begun, k.change = t.Started, max(k.begun, begun), max(k.change, change)
		}
	})
	return nil
}

// noticeGoOn looks for an incarnation that has begun on another database. The next transaction then finds this one old.
func (s *ledger) noticeGoOn(ctx context.Context) error {
	during, now := s.seen.knowledge().during, time.Now()
	begun, err := s.bucket.LastIncarnation(ctx)
	s.seen.learn(func(k *knowledge) {
		if k.during == during && err == nil {
			k.begun, k.listed = max(k.begun, begun), now
		}
	})
	return err
}

// noticeGoOnLately is noticeGoOn, unless that began within store.LeaseTime, as it has in a node that holds its lease.
// A new incarnation waits for longer before it serves.
func (s *ledger) noticeGoOnLately(ctx context.Context) error {
	if time.Since(s.seen.knowledge().listed) < store.LeaseTime {
		return nil
	}
	return retry(ctx, func() error { return s.noticeGoOn(ctx) })
}

// putUnlessGoneOn writes an object that a promise will rest on, and calls noticeGoOn meanwhile. The caller must make a transaction
// before it promises anything. So nothing that arrives after a go-on is confirmed by the database that it left behind.
func (s *ledger) putUnlessGoneOn(ctx context.Context, name string, data []byte) error {
	noticed := make(chan error, 1)
	go func() { noticed <- retry(ctx, func() error { return s.noticeGoOn(ctx) }) }()
	return cmp.Or(retry(ctx, func() error { return s.bucket.Put(ctx, name, data) }), <-noticed)
}

func (s *ledger) LastMet() uint64 {
	k := s.seen.knowledge()
	return max(k.incarnation.Counter, k.during.Counter, k.begun)
}

func (s *ledger) UntilNewIncarnation(ctx context.Context) context.Context {
	s.seen.mu.Lock()
	defer s.seen.mu.Unlock()
	ctx, s.seen.end = context.WithCancelCause(ctx)
	if s.data != "" {
		s.noted.keepIn(filepath.Join(s.data, "last-mark-"+s.cluster))
	}
	return ctx
}

func (s *ledger) Incarnation(ctx context.Context) (store.Incarnation, error) {
	if known := s.seen.knowledge().incarnation; known.Counter > 0 {
		return known, nil
	}
	err := s.look(ctx, onlyRead)
	return s.seen.knowledge().incarnation, err
}
