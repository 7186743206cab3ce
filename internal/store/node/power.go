package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/archive"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/recovery"
	"github.com/sliceproof/sliceproof/internal/store/replica"
)

var errOvertaken = errors.New("the store has restarted, or been claimed by another round")

// claim takes the gate. Like turnOn and turnOff, it needs n.power.
func (n *node) claim() recovery.Ticket {
	ticket := recovery.Ticket(rand.Uint64() | 1)
	n.gate.Claim(ticket)
	return ticket
}

// readLog returns the position of the log while etcd is off: none if it is damaged.
func (n *node) readLog() (recovery.Position, uint64, error) {
	last, term, err := n.disk.Position()
	if errors.Is(err, replica.ErrNoLog) {
		n.lose(err)
		return last, term, nil
	}
	n.hasLog.Store(true)
	return last, term, err
}

// lose notes that this store has no log that it can use. A store with no peer has nothing to
// copy, so if its log is damaged it stops, and leaves its files as they are.
func (n *node) lose(reason error) {
	n.hasLog.Store(false)
	if n.count == 1 && n.disk.Exists() {
		n.fail(fmt.Errorf("the only store's state is damaged, so restore a backup: %w", reason))
		return
	}
	n.log.Warn("this store can vote only after copying another", "reason", reason)
}

// turnOn starts etcd. floor is a head that is known to have been committed.
func (n *node) turnOn(floor store.Head) error {
	if err := n.life.Err(); err != nil {
		return err
	}
	s, err := n.disk.Start()
	if err != nil {
		return err
	}
	ctx, leave, err := s.Enter(context.Background())
	if err != nil {
		return err
	}
	n.hasLog.Store(true)
	n.etcd.Store(s)
	n.detail.Store("")
	n.duties.Go(func() {
		defer leave()
		for n.settle(ctx, s, floor) != nil {
			if !cluster.Sleep(ctx, 20*time.Millisecond) {
				return
			}
		}
		if !n.awaitAgreement(ctx, s) {
			return
		}
		v := newView(n.keeper)
		n.view.Store(v)
		n.settled.Store(s)
		n.log.Info("voting and answering")
		var wg sync.WaitGroup
		wg.Go(func() { n.watch(ctx, s) })
		wg.Go(func() { v.replay(ctx, s) })
		wg.Go(func() { n.tidy(ctx, s, v) })
		wg.Go(func() { n.scrubState(ctx, s) })
		wg.Wait()
	})
	return nil
}

func (n *node) turnOff() {
	if s := n.etcd.Swap(nil); s != nil {
		s.Stop()
		n.duties.Wait()
		n.settled.Store(nil)
		n.agreement.forget()
		n.view.Store(newView(n.keeper)) // to free its memory
		if s.Damage() != nil {
			n.lose(s.Damage())
		}
	}
}

// settle is a store's first transaction. It changes the epoch. If an operator went on from
// a log that is behind some archive,
// it brings the head up to that archive's, so that no outcome is undone.
func (n *node) settle(ctx context.Context, s *replica.Server, floor store.Head) error {
	ctx, cancel, err := s.WhileLed(ctx)
	if err != nil {
		return err
	}
	defer cancel()
	ctx, cancel = context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if err := n.salvage(ctx, s); err != nil { // the next attempt goes on from there
		return err
	}
	if start := n.incarnation().Start; start.Number > floor.Number {
		floor = start
	}
	reply, err := s.Txn(ctx).Then(etcd.OpGet(headKey), etcd.OpPut(epochKey, n.config.Name)).Commit()
	if err != nil {
		return err
	}
	head, revision, err := decode[store.Head](found(reply.Responses[0])...)
	if err != nil || head.Number >= floor.Number {
		return err
	}
	n.log.Warn("the log is behind an archive", "head", head.Number, "archive", floor.Number)
	swap, err := s.Txn(ctx).If(etcd.Compare(etcd.ModRevision(headKey), "=", revision)).Then(etcd.OpPut(headKey, encode(floor))).Commit()
	if err == nil && !swap.Succeeded {
		return errors.New("the head has moved")
	}
	return err
}

// watch tells the keeper of every new segment and part.
func (n *node) watch(ctx context.Context, s *replica.Server) {
	stream := s.Local().NewWatchStream()
	defer stream.Close()
	// These can't fail, and if they fell silent the timer would do their work.
	stream.Watch(ctx, 1, []byte(headKey), nil, 0)
	stream.Watch(ctx, 2, []byte(partPrefix), []byte(etcd.GetPrefixRangeEnd(partPrefix)), 0)
	for {
		if inventory, err := localInventory(ctx, s); err == nil {
			n.keeper.want(n.incarnation(), inventory)
		}
		select {
		case news := <-stream.Chan():
			s.AwaitReadable(ctx, news.Revision) // which fails only if ctx has ended
		case <-time.After(5 * time.Second):
		case <-ctx.Done():
			return
		}
	}
}

func localInventory(ctx context.Context, s *replica.Server) (inventory archive.Inventory, err error) {
	head, err := s.Local().Range(ctx, []byte(headKey), nil, mvcc.RangeOptions{})
	if err != nil {
		return inventory, err
	}
	parts, err := s.Local().Range(ctx, []byte(partPrefix), []byte(etcd.GetPrefixRangeEnd(partPrefix)), mvcc.RangeOptions{})
	if err != nil {
		return inventory, err
	}
	if inventory.Head, _, err = decode[store.Head](head.KVs...); err != nil {
		return inventory, err
	}
	inventory.Revision = parts.Rev
	inventory.Parts, err = decodeAll[builtin.PartList](parts.KVs)
	return inventory, err
}
