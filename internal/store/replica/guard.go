package replica

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"sort"
	"sync"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/sliceproof/sliceproof/internal/store/recovery"
)

// A guard stands between etcd's keys and its database, and keeps the checksums of checksums.go.
// It has to be so low: a transaction reads the records that it compares while it is applied, and
// a member that took a damaged one at its word would part from the others without knowing it.
type guard struct {
	backend.Backend
	server *Server

	mu      sync.Mutex
	summary summary
	recent  []digestAt // the digest after each of the latest entries that changed it
}

type digestAt struct {
	index  uint64
	digest Digest
}

// keptDigests is some seconds' worth under the heaviest load.
const keptDigests = 1 << 14

// guardDatabase puts a guard on a database that has just been prepared. No entry may be applied meanwhile.
func (s *Server) guardDatabase() error {
	g := &guard{Backend: s.etcd.Backend(), server: s}
	tx := g.Backend.ReadTx()
	tx.RLock()
	_, records := tx.UnsafeRange(schema.Meta, summaryKey, nil, 0)
	err := g.summary.parse(bytes.Join(records, nil))
	tx.RUnlock()
	g.recent = []digestAt{{g.summary.Applied.Index, g.summary.Digest}}
	s.guard.Store(g)
	return errors.Join(err, s.etcd.KV().Restore(g))
}

func (g *guard) ReadTx() backend.ReadTx { return guardedRead{g.Backend.ReadTx(), g} }
func (g *guard) ConcurrentReadTx() backend.ReadTx {
	return guardedRead{g.Backend.ConcurrentReadTx(), g}
}
func (g *guard) BatchTx() backend.BatchTx {
	return &guardedWrite{BatchTx: g.Backend.BatchTx(), guard: g}
}

// applied returns the last entry that has been applied. etcd's own count starts from zero. It needs g.mu.
func (g *guard) applied() recovery.Position {
	etcd, known := g.server.etcd, g.summary.Applied
	return recovery.Position{Term: max(etcd.Term(), known.Term), Index: max(etcd.AppliedIndex(), known.Index)}
}

// digest returns the digest as of an entry that has been applied, unless that is too long ago.
func (g *guard) digest(index uint64) (Digest, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	i := sort.Search(len(g.recent), func(i int) bool { return g.recent[i].index > index })
	if i == 0 {
		return Digest{}, fmt.Errorf("this store has no digest of entry %d", index)
	}
	return g.recent[i-1].digest, nil
}

// read is UnsafeRange with the checksums checked and taken off. etcd has no way to take an error
// here, so on damage the server is marked first, and then etcd gets a blank that nobody will see.
func (g *guard) read(tx backend.UnsafeReader, bucket backend.Bucket, from, to []byte, limit int64) (keys, values [][]byte) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if r := recover(); r != nil { // bbolt may be left holding its locks
			g.server.MarkDamaged(fmt.Errorf("etcd's database is damaged: %v", r))
			g.server.disk.log.Fatal("the store exits, since etcd's database is damaged")
		}
	}()
	keys, values = tx.UnsafeRange(bucket, from, to, limit)
	if bucket.ID() != schema.Key.ID() {
		return keys, values
	}
	var err error
	for i := 0; i < len(keys) && err == nil; i++ {
		values[i], err = withoutChecksum(keys[i], values[i])
	}
	switch {
	case err != nil:
	case to == nil && len(keys) != 1:
		err = fmt.Errorf("the record %x is missing", from)
	case to != nil && limit == 0: // a watcher that is catching up
		err = g.checkHistory(keys, mvcc.BytesToRev(from).Main, mvcc.BytesToRev(to).Main)
	}
	if err == nil {
		return keys, values
	}
	g.server.MarkDamaged(fmt.Errorf("etcd's database is damaged: %w", err))
	if to == nil {
		return [][]byte{from}, [][]byte{nil}
	}
	return nil, nil
}

// checkHistory requires the first record of each revision in a range, unless it has been compacted.
// A transaction's later records only delete what is spent.
func (g *guard) checkHistory(keys [][]byte, from, to int64) error {
	g.mu.Lock()
	next := max(from, g.summary.Compacted+1)
	g.mu.Unlock()
	for _, key := range keys {
		if mvcc.BytesToRev(key) == (mvcc.Revision{Main: next}) {
			next++
		}
	}
	if next < to {
		return fmt.Errorf("revision %d is missing", next)
	}
	return nil
}

type guardedRead struct {
	backend.ReadTx
	guard *guard
}

func (tx guardedRead) UnsafeRange(bucket backend.Bucket, from, to []byte, limit int64) (keys, values [][]byte) {
	return tx.guard.read(tx.ReadTx, bucket, from, to, limit)
}

type guardedWrite struct {
	backend.BatchTx
	guard          *guard
	changed, added bool // whether the summary has changed, and whether by a new record
}

func (tx *guardedWrite) UnsafeRange(bucket backend.Bucket, from, to []byte, limit int64) (keys, values [][]byte) {
	return tx.guard.read(tx.BatchTx, bucket, from, to, limit)
}

func (tx *guardedWrite) change(f func(*summary)) {
	tx.guard.mu.Lock()
	defer tx.guard.mu.Unlock()
	f(&tx.guard.summary)
	tx.changed = true
}

// UnsafeSeqPut adds a record.
func (tx *guardedWrite) UnsafeSeqPut(bucket backend.Bucket, key, value []byte) {
	record := withChecksum(key, value)
	tx.BatchTx.UnsafeSeqPut(bucket, key, record)
	tx.added = true
	tx.change(func(s *summary) {
		s.toggle(key)
		s.Digest = sha256.Sum256(slices.Concat(s.Digest[:], key, record[len(value):]))
	})
}

// UnsafeDelete compacts a record away.
func (tx *guardedWrite) UnsafeDelete(bucket backend.Bucket, key []byte) {
	tx.change(func(s *summary) { s.toggle(key) })
	tx.BatchTx.UnsafeDelete(bucket, key)
}

// UnsafePut notes the start or the end of a compaction.
func (tx *guardedWrite) UnsafePut(bucket backend.Bucket, key, value []byte) {
	if bytes.Equal(key, schema.ScheduledCompactKeyName) {
		tx.change(func(s *summary) { s.Compacted = mvcc.BytesToRev(value).Main })
	}
	tx.BatchTx.UnsafePut(bucket, key, value)
}

// Unlock ends a transaction. After damage it leaves the summary behind, so that nothing that is
// written from then on can pass for sound.
func (tx *guardedWrite) Unlock() {
	defer tx.BatchTx.Unlock()
	g := tx.guard
	if !tx.changed || g.server.Damage() != nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if tx.added {
		// This is the entry after the last. It has the same term, since a term begins with an empty entry.
		g.summary.Applied = g.applied()
		g.summary.Applied.Index++
		g.recent = append(g.recent[max(0, len(g.recent)-keptDigests):], digestAt{g.summary.Applied.Index, g.summary.Digest})
	}
	g.summary.save(tx.BatchTx)
	tx.changed, tx.added = false, false
}
