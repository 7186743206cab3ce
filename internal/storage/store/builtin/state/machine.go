package state

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
)

// Founded is where the log of a new cluster ends.
var Founded = recovery.Position{Term: 1, Index: 1}

// Found writes the state that a new cluster begins with, as of a first entry that does nothing.
func Found(db *pebble.DB) error {
	meta := Meta{Version: version, Format: store.CurrentFormat, Applied: Founded}
	return db.Set(metaTable.key(""), codec.Marshal(meta), pebble.NoSync)
}

// A Machine applies commands to the state in a database. One goroutine may call Apply, and any the rest.
type Machine struct {
	db *pebble.DB
	// firstOpen is a sequence number before which no request is open.
	firstOpen atomic.Uint64
	jobs      jobChanges
	// keysAndFiles counts the calls of Apply that have changed the keyring or the models' files.
	keysAndFiles atomic.Uint64

	mu      sync.Mutex
	meta    Meta
	changed chan struct{} // closed when meta is replaced
	digests [4096]struct {
		index  uint64
		digest Digest
	}
}

// NewMachine reads where the state in db has got to.
func NewMachine(db *pebble.DB) (*Machine, error) {
	v, err := NewView(db)
	if err != nil {
		return nil, err
	}
	m := &Machine{db: db, meta: v.Meta, changed: make(chan struct{})}
	m.jobs.since = v.Meta.Jobs
	m.remember(v.Meta)
	return m, v.Close()
}

// An Entry is a committed entry of the Raft log. A new leader's first has no command.
type Entry struct {
	Position recovery.Position
	Command  []byte
}

// Apply applies the next entries in one write. After an error the machine must not be used.
func (m *Machine) Apply(entries []Entry) ([]Result, error) {
	view, err := NewView(m.db)
	if err != nil {
		return nil, err
	}
	t := &txn{view: view, written: map[string]write{}, meta: view.Meta}
	results, metas := make([]Result, len(entries)), make([]Meta, len(entries))
	for i, e := range entries {
		results[i] = t.applyEntry(e)
		metas[i] = t.meta
	}
	t.fail(view.Close())
	m.jobs.add(t.jobChanges)
	if err := t.save(m.db); err != nil {
		return nil, err
	}
	if t.meta.Files != view.Meta.Files && t.wrote(keyringTable, fileTable) {
		m.keysAndFiles.Add(1)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, meta := range metas {
		m.remember(meta)
	}
	close(m.changed)
	m.meta, m.changed = t.meta, make(chan struct{})
	return results, nil
}

func (t *txn) applyEntry(e Entry) Result {
	if e.Position.Index != t.meta.Applied.Index+1 {
		t.fail(fmt.Errorf("entry %d does not follow entry %d", e.Position.Index, t.meta.Applied.Index))
	}
	t.meta.Applied = e.Position
	if len(e.Command) == 0 {
		return Result{}
	}
	command, err := ParseCommand(e.Command)
	t.fail(err)
	defer t.countPromises(t.meta.Point())
	return t.apply(command)
}

func (m *Machine) remember(meta Meta) {
	slot := &m.digests[meta.Applied.Index%uint64(len(m.digests))]
	slot.index, slot.digest = meta.Applied.Index, meta.digest()
}

// Meta returns the latest Meta.
func (m *Machine) Meta() Meta {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.meta
}

// KeysAndFiles returns a count that has grown by the time that any Meta shows a change to the keyring or to the models' files.
// Meta.Files changes with the jobs' pieces too, which is far more often.
func (m *Machine) KeysAndFiles() uint64 { return m.keysAndFiles.Load() }

// OldestOpen returns when the first open request in a view of this machine was accepted, or the zero time.
// It goes on from where the last call stopped, so that it passes each decided request's tombstone only once.
func (m *Machine) OldestOpen(v *View) (time.Time, error) {
	var first summary
	sequence := v.Meta.Sequence + 1
	err := v.scan(summaryTable.numbered(m.firstOpen.Load()), (summaryTable + 1).key(""), func(key, value []byte) error {
		sequence = binary.BigEndian.Uint64(key[1:])
		return cmp.Or(codec.Unmarshal(value, &first), errEnough)
	})
	if err != nil && !errors.Is(err, errEnough) {
		return time.Time{}, err
	}
	m.firstOpen.Store(sequence)
	return first.Accepted, nil
}

// Await returns the first Meta, from the latest on, of which a condition holds.
func (m *Machine) Await(ctx context.Context, holds func(Meta) bool) (Meta, error) {
	for {
		m.mu.Lock()
		meta, changed := m.meta, m.changed
		m.mu.Unlock()
		if holds(meta) {
			return meta, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return meta, ctx.Err()
		}
	}
}

// Digest waits until an entry has been applied, and returns the digest of the state as of that entry.
func (m *Machine) Digest(ctx context.Context, index uint64) (Digest, error) {
	if _, err := m.Await(ctx, func(meta Meta) bool { return meta.Applied.Index >= index }); err != nil {
		return 0, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	slot := m.digests[index%uint64(len(m.digests))]
	if slot.index != index {
		return 0, errors.New("this store no longer knows its state at that entry")
	}
	return slot.digest, nil
}
