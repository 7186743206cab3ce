package member

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/store/builtin/consensus"
	"github.com/sliceproof/sliceproof/internal/store/builtin/copies"
	"github.com/sliceproof/sliceproof/internal/store/builtin/replica"
	"github.com/sliceproof/sliceproof/internal/store/builtin/state"
)

// attend settles a replica that has just started, and then looks after it until it stops.
func (m *Member) attend(ctx context.Context, r *replica.Replica, floor store.Head) error {
	for {
		err := m.settle(ctx, r, floor)
		if err == nil {
			break
		}
		if !errors.Is(err, consensus.ErrNoLeader) {
			m.explain(ctx, "settling", err)
		}
		if !process.Sleep(ctx, 20*time.Millisecond) {
			return ctx.Err()
		}
	}
	m.detail.Store("")
	m.settled.Store(r)
	m.Log.Info("voting and answering")
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { m.scrub(ctx, r) })
	return m.feedSyncer(ctx, r)
}

// settle does what must come before a replica's first answer. It may be called again after a failure.
func (m *Member) settle(ctx context.Context, r *replica.Replica, floor store.Head) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	if err := r.Sync(ctx); err != nil {
		return err
	}
	if err := m.CompareDigests(ctx, r); err != nil {
		return err
	}
	if err := m.beginIncarnation(ctx, r); err != nil {
		return err
	}
	if start := m.Peers.Incarnation().Start; start.Number > floor.Number {
		floor = start
	}
	if err := m.raiseHead(ctx, r, floor); err != nil {
		return err
	}
	_, err := r.Propose(ctx, state.Command{Barrier: &state.Barrier{}})
	return err
}

// beginIncarnation proposes the incarnation's first command, unless that has been applied. If an operator
// went on from old copies of disks, the state may name segments and blobs that no store has. Waiting for
// those would stop the cluster for good, so they are given up.
func (m *Member) beginIncarnation(ctx context.Context, r *replica.Replica) error {
	record := m.Peers.Incarnation()
	inventory, err := replica.Read(r, readInventory)
	if err != nil || r.Machine().Meta().Incarnation == record.Incarnation {
		return err
	}
	begin := &state.Begin{Incarnation: record.Incarnation, Head: inventory.Head}
	switch err := m.Syncer.SecureChain(ctx, inventory.Head, record.Start); {
	case errors.Is(err, copies.ErrLost):
		m.Log.Warn("segments are lost", "head", inventory.Head.Number, "going_on_from", record.Start.Number)
		begin.Head = record.Start
	case err != nil:
		return err
	}
	for _, file := range inventory.Files {
		switch err := m.Syncer.SecureBlobs(ctx, file.Blobs); {
		case errors.Is(err, copies.ErrLost):
			m.Log.Warn("a model's file is lost, and must be published again", "model", fmt.Sprintf("%x", file.File.Model))
			begin.Lost = append(begin.Lost, file.File)
		case err != nil:
			return err
		}
	}
	_, err = r.Propose(ctx, state.Command{Begin: begin}) // which is refused if another store was first
	return err
}

// raiseHead commits again the segments that some archive has and the state lacks, so that no outcome is undone.
func (m *Member) raiseHead(ctx context.Context, r *replica.Replica, floor store.Head) error {
	for meta := r.Machine().Meta(); meta.Head.Number < floor.Number; meta = r.Machine().Meta() {
		m.Syncer.Want(m.Peers.Incarnation(), archive.Inventory{Head: floor})
		segment, head, err := m.Syncer.Segment(ctx, meta.Head.Number+1)
		if err != nil {
			return err
		}
		if segment.Parent != meta.Head.Hash {
			return m.Syncer.Diverge()
		}
		m.Log.Warn("the log is behind an archive", "head", meta.Head.Number, "archive", floor.Number)
		if _, err := r.Propose(ctx, state.Command{Commit: state.NewCommit(meta, segment, head, "")}); err != nil {
			return err
		}
	}
	return nil
}

// feedSyncer tells the syncer of every new segment and file.
func (m *Member) feedSyncer(ctx context.Context, r *replica.Replica) error {
	var told archive.Inventory
	for {
		meta, err := r.Machine().Await(ctx, func(meta state.Meta) bool { return meta.Head != told.Head || revision(meta) != told.Revision })
		if err != nil {
			return err
		}
		told.Head = meta.Head
		if revision(meta) != told.Revision {
			if told, err = replica.Read(r, readInventory); err != nil {
				r.MarkDamaged(err)
				return err
			}
		}
		m.Syncer.Want(m.Peers.Incarnation(), told)
	}
}

// revision is that of a state's inventory. It is above zero even with no files, so that it replaces an older list.
func revision(meta state.Meta) int64 { return int64(meta.Files) + 1 }

func readInventory(v *state.View) (archive.Inventory, error) {
	files, err := v.Files()
	return archive.Inventory{Head: v.Meta.Head, Files: files, Revision: revision(v.Meta)}, err
}

// Inventory answers InventoryCall with all that had been committed when it was called.
func (m *Member) Inventory(ctx context.Context, _ builtin.None) (Committed, error) {
	return WithQuorum(ctx, m, func(ctx context.Context, r *replica.Replica) (c Committed, err error) {
		if c.Incarnation, err = m.Peers.Standing(); err != nil {
			return c, err
		}
		if err := r.Sync(ctx); err != nil {
			return c, err
		}
		c.Inventory, err = replica.Read(r, readInventory)
		return c, err
	})
}
