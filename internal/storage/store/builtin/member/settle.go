package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/consensus"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/copies"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/peers"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
)

// A floor is how far the archives reached when a recovery chose this store.
type floor struct {
	committed store.Head
	beyond    store.Head // the last committed segment that some archive had beyond a gap
}

// attend settles a voter that has just started, and then looks after it until it stops.
func (m *Member) attend(ctx context.Context, v *voter.Voter, floor floor) error {
	for {
		err := m.settle(ctx, v, floor)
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
	m.settled.Store(v)
	m.established.Store(true)
	m.Log.Info("voting and answering")
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { m.scrub(ctx, v) })
	return m.feedSyncer(ctx, v)
}

// settle does what must come before a voter's first answer. It may be called again after a failure.
func (m *Member) settle(ctx context.Context, v *voter.Voter, floor floor) error {
	unhurried := ctx
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	if err := v.Sync(ctx); err != nil {
		return err
	}
	if err := m.CompareDigests(ctx, v); err != nil {
		return err
	}
	if err := m.beginIncarnation(ctx, unhurried, v); err != nil {
		return err
	}
	if start := m.Peers.Incarnation().Start; start.Number > floor.committed.Number {
		floor.committed = start
	}
	if err := m.raiseHead(ctx, v, floor.committed); err != nil {
		return err
	}
	if err := m.raiseHeadBeyondGap(ctx, v, floor.beyond); err != nil {
		return err
	}
	if err := m.raiseKeyring(ctx, v); err != nil {
		return err
	}
	return m.BeginBranch(ctx, v)
}

// BeginBranch commits a state.Barrier.
func (m *Member) BeginBranch(ctx context.Context, v *voter.Voter) error {
	barrier := &state.Barrier{}
	if self := m.Peers.Self; v.Machine().Meta().OnlyOurs() {
		barrier.Branch, barrier.Voted[self] = uint64(freshNonce()), m.Peers.Generations()[self]
	}
	_, err := v.Propose(ctx, state.Command{Barrier: barrier})
	return err
}

// raiseKeyring gives the archive's copy to a state that is behind it. A state that has been stopped gets it after the go-on.
func (m *Member) raiseKeyring(ctx context.Context, v *voter.Voter) error {
	copied := m.Syncer.Wanted().Keyring
	current, err := voter.Read(v, (*state.View).Keyring)
	if err == nil && copied.Replaces(current) && v.Machine().Meta().Stop == (state.Stop{}) {
		_, err = v.Propose(ctx, state.Command{Keyring: &copied})
	}
	return err
}

// beginIncarnation proposes the incarnation's first command, unless that has been applied. If an operator
// went on from old copies of disks, the state may name segments and blobs that no store has. Waiting for
// those would stop the cluster for good, so they are given up. unhurried is for work that an attempt's time may not cover.
func (m *Member) beginIncarnation(ctx, unhurried context.Context, v *voter.Voter) error {
	record := m.Peers.Incarnation()
	inventory, err := voter.Read(v, ReadInventory)
	if err != nil || v.Machine().Meta().Incarnation == record.Incarnation {
		return err
	}
	search := m.Syncer.NewSearch(ctx)
	search.MustAnswer = record.TookPart[:]
	lost, err := search.Secure(ctx, inventory, record.Start)
	if err != nil {
		return err
	}
	begin := &state.Begin{Incarnation: record.Incarnation, Head: inventory.Head, Lost: lost.Files, LostPieces: lost.Pieces}
	if lost.Segment {
		m.Log.Warn("segments are lost", "head", inventory.Head.Number, "going_on_from", record.Start.Number)
		begin.Head = record.Start
	}
	for _, file := range lost.Files {
		m.Log.Warn("a model's file is lost, and must be published again", "model", fmt.Sprintf("%x", file.Model))
	}
	if len(lost.Pieces) > 0 {
		m.Log.Warn("jobs' pieces are lost, so those jobs are given up", "pieces", len(lost.Pieces))
	}
	if meta := v.Machine().Meta(); begin.Head.Number < meta.Filed {
		m.Syncer.Want(record, archive.Inventory{Head: begin.Head})
		ctx = unhurried
		if begin.Orphans, err = m.Syncer.Orphans(ctx, begin.Head.Number, begin.Head.Number, meta.Reach, meta.Expired.Segment); err != nil {
			return err
		}
	}
	_, err = v.Propose(ctx, state.Command{Begin: begin}) // which is refused if another store was first
	return err
}

// raiseHeadBeyondGap is raiseHead for a segment whose chain may be broken. If the log ends before it, a majority of the
// disks are lost or old. The store then answers nothing until the chain is whole, or an operator has given it up.
func (m *Member) raiseHeadBeyondGap(ctx context.Context, v *voter.Voter, last store.Head) error {
	head := v.Machine().Meta().Head
	if last.Number <= head.Number {
		return nil
	}
	if last.Hash == (store.Digest{}) {
		process.Sleep(ctx, 2*time.Second)
		m.needsRecovery.Store(v) // in which the file is read again
		return fmt.Errorf("the log ends at segment %d, and a store has a file of segment %d that it can't read", head.Number, last.Number)
	}
	switch err := m.Syncer.NewSearch(ctx).Link(ctx, last, head); {
	case errors.Is(err, copies.ErrUnlinked):
		return fmt.Errorf("the log ends at segment %d, but segment %d was committed, and %w; "+
			"to give up the later files, move them aside and see `sliceproof store go-on`", head.Number, last.Number, err)
	case err != nil:
		return err
	}
	return m.raiseHead(ctx, v, last)
}

// feedSyncer tells the syncer of every new segment, model file and keyring. A keyring comes no later than the segments that need it.
func (m *Member) feedSyncer(ctx context.Context, v *voter.Voter) error {
	var pieces sync.WaitGroup
	defer pieces.Wait()
	var told archive.Inventory
	var keysAndFiles uint64 // as of told
	isStale := func() bool { return told.Revision == 0 || v.Machine().KeysAndFiles() != keysAndFiles }
	for first := true; ; first = false {
		meta, err := v.Machine().Await(ctx, func(meta state.Meta) bool { return meta.Head != told.Head || isStale() })
		if err != nil {
			return err
		}
		if told.Head = meta.Head; isStale() {
			before := told.Keyring.Disposal
			keysAndFiles = v.Machine().KeysAndFiles()
			if told, err = voter.Read(v, ReadInventory); err == nil && told.Keyring.Disposal.Before > 0 && !before.Covers(told.Keyring.Disposal) {
				err = m.saveSurvivors(v, told.Keyring.Disposal)
			}
			if err != nil {
				v.MarkDamaged(err)
				return err
			}
		}
		m.Syncer.Want(m.Peers.Incarnation(), told)
		if first {
			pieces.Go(func() { m.feedPieces(ctx, v) })
		}
	}
}

// feedPieces tells the syncer of the open jobs' pieces. Those are sent to every store as they come, so the list is only for repairs, and
// may be a moment old. So reading it takes about a fiftieth of the time, however often the jobs change.
func (m *Member) feedPieces(ctx context.Context, v *voter.Voter) {
	var told archive.Inventory
	for took := time.Duration(0); process.Sleep(ctx, min(50*took, 2*time.Second)); {
		_, err := v.Machine().Await(ctx, func(meta state.Meta) bool { return revision(meta) != told.Revision })
		if err != nil {
			return
		}
		if took = process.Time(func() { told, err = voter.Read(v, ReadInventory) }); err != nil {
			v.MarkDamaged(err)
			return
		}
		m.Syncer.Want(m.Peers.Incarnation(), archive.Inventory{Files: told.Files, Pieces: told.Pieces, Revision: told.Revision})
	}
}

// saveSurvivors fails only if the state can't be read. A copy that is old says less, but nothing wrong.
func (m *Member) saveSurvivors(v *voter.Voter, d store.Disposal) error {
	survivors, err := voter.Read(v, func(view *state.View) (store.Survivors, error) { return view.Survivors(d) })
	if err != nil {
		return err
	}
	if err := m.Syncer.SaveSurvivors(survivors); err != nil {
		m.Log.Warn("can't save the jobs that have outlasted an expiry", "error", err)
	}
	return nil
}

// revision is that of a state's inventory. It is above zero even with no files, so that it replaces an older list.
func revision(meta state.Meta) int64 { return int64(meta.Files) + 1 }

// ReadInventory returns what a state names.
func ReadInventory(view *state.View) (archive.Inventory, error) {
	files, noFiles := view.Files()
	pieces, noPieces := view.Pieces()
	keyring, noKeyring := view.Keyring()
	named := archive.Inventory{Head: view.Meta.Head, Files: files, Pieces: pieces, Keyring: keyring, Revision: revision(view.Meta)}
	return named, errors.Join(noFiles, noPieces, noKeyring)
}

// Inventory answers InventoryCall with all that had been committed when it was called.
func (m *Member) Inventory(ctx context.Context, _ builtin.None) (Committed, error) {
	return WithQuorum(ctx, m, func(ctx context.Context, v *voter.Voter) (c Committed, err error) {
		if c.Incarnation, err = m.Peers.Standing(); err != nil {
			return c, err
		}
		if err := v.Sync(ctx); err != nil {
			return c, err
		}
		return voter.Read(v, func(view *state.View) (Committed, error) {
			named, unread := ReadInventory(view)
			dropped, err := view.DroppedBlobs()
			return Committed{named, c.Incarnation, dropped}, cmp.Or(unread, err)
		})
	})
}

// StuckCall asks a store with a quorum whether its index stops at a segment that no store has.
var StuckCall = rpc.Method[builtin.None, bool]{Path: "/peer/stuck", Callers: peers.StoresAndAdmin}

// Stuck answers StuckCall.
func (m *Member) Stuck(ctx context.Context, none builtin.None) (bool, error) {
	committed, noQuorum := m.Inventory(ctx, none)
	has, err := m.Syncer.Head(ctx)
	if err := cmp.Or(noQuorum, err); err != nil {
		return false, err
	}
	lost, err := m.Syncer.NewSearch(ctx).Secure(ctx, archive.Inventory{Head: committed.Head}, has)
	return lost.Segment, err
}
