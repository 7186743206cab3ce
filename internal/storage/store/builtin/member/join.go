package member

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/copies"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/incarnation"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/peers"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
)

// Committed is all that an incarnation had committed at some moment.
type Committed struct {
	archive.Inventory
	Incarnation incarnation.Record
	// Dropped is state.View.DroppedBlobs.
	Dropped []store.Digest `cbor:",omitempty"`
}

// InventoryCall is answered in any incarnation, since it is how a store finds its own.
var InventoryCall = rpc.Method[builtin.None, Committed]{
	Path: "/peer/inventory", Callers: peers.StoresAndAdmin, MaxReply: maxInventory,
}

const maxInventory = 64 << 20

// join makes this store a voter in a cluster that has a quorum without it.
func (m *Member) join(ctx context.Context, donor cluster.Peer) error {
	start := time.Now()
	if err := m.checkAlone(ctx); err != nil {
		return err
	}
	if err := m.askToJoin(ctx, donor); err != nil {
		return err
	}
	// Copy most of the archive first, so that the seed is still recent when it is installed.
	if _, err := m.copyArchive(ctx, donor); err != nil {
		return err
	}
	m.lifecycle.Lock()
	if m.running.Load() != nil {
		m.lifecycle.Unlock()
		return nil
	}
	nonce := m.claim(0)
	m.lifecycle.Unlock()

	seed, err := m.download(ctx, donor, SnapshotRequest{Barrier: true, Generations: m.Peers.Generations()}, m.Disk.Download)
	if err != nil {
		return err
	}
	defer seed.Discard()
	if seed.Stop != (state.Stop{}) {
		return seed.Stop.Err()
	}
	committed, err := m.copyArchive(ctx, donor)
	if err != nil {
		return err
	}

	m.lifecycle.Lock()
	defer m.lifecycle.Unlock()
	if !m.gate.Open(nonce) {
		return ErrOvertaken
	}
	// This store's own keyring may be from before the others went back, and a recovery must not take it for a later one.
	if err := m.Syncer.SetKeyring(committed.Keyring); err != nil {
		return err
	}
	if err := m.Disk.Install(seed); err != nil {
		return err
	}
	m.Log.Info("joined", "from", donor.Name, "seconds", time.Since(start).Seconds())
	return m.turnOn("joined", 0, floor{})
}

// checkAlone fails if another process answers at this store's address, with its keys. That one is the store.
// A successor must hear its own answer there, since the machine that it replaced may have been started from its folder.
func (m *Member) checkAlone(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	self := m.Peers.Stores()[m.Peers.Self]
	switch report, err := peers.ReportCall.Call(ctx, m.Peers, self, &builtin.None{}); {
	case err == nil && report.Process != m.process:
		return fmt.Errorf("another process is %s, at %s: stop this one", self.Name, self.Addr)
	case err != nil && self.Generation > 0:
		return fmt.Errorf("%s was moved to %s, and this process can't reach itself there: %w", self.Name, self.Addr, err)
	}
	return nil
}

// catchUp replaces the state of a voter that is running, and lacks entries that the leader has dropped.
// Such a store has forgotten nothing, so it needs no barrier, and may itself be part of the quorum.
func (m *Member) catchUp(ctx context.Context, leader cluster.Peer) error {
	v := m.running.Load()
	if m.standsAside(ctx, v) {
		return nil
	}
	seed, err := m.download(ctx, leader, SnapshotRequest{}, m.Disk.Download)
	if err != nil {
		return err
	}
	defer seed.Discard()
	m.lifecycle.Lock()
	defer m.lifecycle.Unlock()
	if v == nil || v != m.running.Load() || !v.HaltFor(seed) {
		return nil
	}
	m.turnOff()
	if err := m.Disk.Install(seed); err != nil {
		return err
	}
	m.Log.Info("caught up by a copy of the state", "from", leader.Name)
	return m.turnOn("caught-up", 0, m.floor)
}

// copyArchive returns once the store is in the donor's incarnation, and its archive holds all that the
// donor knows to be committed.
func (m *Member) copyArchive(ctx context.Context, donor cluster.Peer) (*Committed, error) {
	was := m.Peers.Incarnation()
	had, err := m.Syncer.Head(ctx)
	if err != nil {
		return nil, err
	}
	asking, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	committed, err := InventoryCall.Call(asking, m.Peers, donor, &builtin.None{})
	switch {
	case err != nil:
		return nil, err
	case was != committed.Incarnation:
		if err := m.adopt(ctx, donor, committed); err != nil {
			return nil, err
		}
	case had.Number > committed.Head.Number:
		return nil, m.Syncer.Diverge()
	}
	// The syncer continues after this timeout. The error only shows the operator how far the copy has got.
	waiting, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	return committed, m.awaitArchive(waiting, committed.Incarnation, committed.Inventory)
}

// awaitArchive returns once the archive holds all of an inventory that any store has, or says how far it has got when ctx ends.
func (m *Member) awaitArchive(ctx context.Context, in incarnation.Record, want archive.Inventory) error {
	err := copies.UnlessLost(m.Syncer.AwaitAll(ctx, in, want))
	if errors.Is(err, context.DeadlineExceeded) {
		has, _ := m.Syncer.Head(context.WithoutCancel(ctx))
		err = fmt.Errorf("copying the archive: %d of %d segments", has.Number, want.Head.Number)
		if obstacle := m.Syncer.Obstacle(); obstacle != "" {
			err = fmt.Errorf("%w, and %s", err, obstacle)
		}
	}
	return err
}

// adopt moves the store into the incarnation of a donor that has a quorum.
func (m *Member) adopt(ctx context.Context, donor cluster.Peer, committed *Committed) error {
	m.lifecycle.Lock()
	defer m.lifecycle.Unlock()
	own, theirs := m.Peers.Incarnation(), committed.Incarnation
	if own.Cluster != theirs.Cluster || own.Begun() && own.Counter >= theirs.Counter {
		return fmt.Errorf("%s is in incarnation %s, and this store in %s", donor.Name, theirs.Stamp(), own.Stamp())
	}
	history, err := m.Syncer.Compare(ctx, donor, committed.Head, committed.Keyring)
	if err != nil {
		return err
	}
	m.turnOff()
	m.claim(0)
	history.Committed, history.Dropped = &committed.Inventory, committed.Dropped
	return m.enter(theirs, history)
}

// enter moves the store into an incarnation. It needs m.lifecycle, with the voter off.
func (m *Member) enter(record incarnation.Record, history archive.History) error {
	if err := m.Syncer.Enter(record, history); err != nil {
		return err
	}
	m.Disk.Enter(record.ID())
	m.hasLog.Store(false)
	m.Log.Info("entered an incarnation", "counter", record.Counter, "start", record.Start.Number)
	return nil
}
