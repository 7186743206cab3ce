package replica

import (
	"cmp"
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/sliceproof/sliceproof/internal/durable"
	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/store/builtin/consensus"
	"github.com/sliceproof/sliceproof/internal/store/builtin/kv"
	"github.com/sliceproof/sliceproof/internal/store/builtin/state"
)

// ErrOff means that the store is not voting.
var ErrOff = errors.New("this store is not voting")

// A Replica is a Disk that has been started. Use Read and Scrub only within Use.
type Replica struct {
	disk    *Disk
	db      *kv.DB
	machine *state.Machine
	node    *consensus.Node[state.Result]

	// life ends when the replica stops, fails or is found damaged. users keeps its database open.
	life   context.Context
	end    context.CancelCauseFunc
	users  sync.RWMutex
	damage atomic.Pointer[error]

	watermarkMu sync.Mutex
	watermark   *os.File
}

// Start runs a replica on files that Position or Install has just verified. It refuses all terms before
// term. dial opens a stream to another store, which passes its end to Receive.
func (d *Disk) Start(term uint64, dial func(context.Context, int) (net.Conn, error)) (_ *Replica, err error) {
	r := &Replica{disk: d}
	r.life, r.end = context.WithCancelCause(context.Background())
	if r.watermark, err = os.OpenFile(filepath.Join(d.dir, watermarkFile), os.O_WRONLY, 0); err != nil {
		return nil, err
	}
	if r.db, err = d.open(d.dir, false, r.MarkDamaged); err != nil {
		return nil, errors.Join(err, r.watermark.Close())
	}
	if err := r.startNode(term, dial); err != nil {
		return nil, errors.Join(err, r.db.Close(), r.watermark.Close())
	}
	d.unusable = false
	context.AfterFunc(r.life, func() { r.node.Halt(context.Cause(r.life)) })
	return r, nil
}

func (r *Replica) startNode(term uint64, dial func(context.Context, int) (net.Conn, error)) (err error) {
	if r.machine, err = state.NewMachine(r.db.DB); err != nil {
		return err
	}
	log, err := consensus.ReadLog(r.db.DB, r.machine.Meta().Applied)
	if err != nil {
		return err
	}
	if log.Vote.Term < term {
		log.Vote = consensus.Vote{Term: term}
	}
	if err := r.disk.claim(r.db.DB, log.Vote, pebble.Sync); err != nil {
		return err
	}
	r.node, err = consensus.Start(consensus.Config[state.Result]{
		Self: r.disk.self, Count: r.disk.count, DB: r.db.DB, Log: log, Apply: r.apply, Dial: dial, Logger: r.disk.log,
	})
	return err
}

func (r *Replica) apply(committed []consensus.Entry) ([]state.Result, error) {
	entries := make([]state.Entry, len(committed))
	for i, e := range committed {
		entries[i] = state.Entry(e)
	}
	results, err := r.machine.Apply(entries)
	if err != nil {
		return nil, err
	}
	r.watermarkMu.Lock()
	defer r.watermarkMu.Unlock()
	r.watermark.WriteAt(encodeWatermark(entries[len(entries)-1].Position.Index), 0) // one that is too low does no harm
	return results, nil
}

// Use calls f, unless the replica is off, as a nil one is. f's context ends when the replica stops,
// and its database stays open until f returns.
func (r *Replica) Use(ctx context.Context, f func(context.Context) error) error {
	if r == nil || !r.users.TryRLock() {
		return ErrOff
	}
	defer r.users.RUnlock()
	if r.Err() != nil {
		return ErrOff
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.life, cancel)()
	return f(ctx)
}

// Err returns why the replica can no longer be used, or nil.
func (r *Replica) Err() error { return cmp.Or(context.Cause(r.life), r.node.Err()) }

// Stop returns once all who use the replica have left, and its files are closed.
func (r *Replica) Stop() {
	r.end(ErrOff)
	r.node.Stop()
	r.users.Lock()
	defer r.users.Unlock()
	if err := errors.Join(r.db.Close(), r.watermark.Close()); err != nil {
		r.disk.log.Warn("closing the replicated state", "error", err)
	}
}

// Propose returns a command's result once this replica has applied it. After an error it may yet be applied.
func (r *Replica) Propose(ctx context.Context, c state.Command) (state.Result, error) {
	return r.node.Propose(ctx, c.Encode())
}

// Sync returns once this replica has applied all that was committed before the call.
func (r *Replica) Sync(ctx context.Context) error { return r.node.Sync(ctx) }

// Read calls f with the state as this replica has it: committed, but perhaps behind.
func Read[T any](r *Replica, f func(*state.View) (T, error)) (none T, _ error) {
	view, err := state.NewView(r.db.DB)
	if err != nil {
		return none, err
	}
	result, err := f(view)
	if closing := view.Close(); err == nil {
		err = closing
	}
	return result, err
}

// Machine is for watching the state's progress.
func (r *Replica) Machine() *state.Machine { return r.machine }

// Status is empty for a nil replica, and for one that has stopped.
func (r *Replica) Status() consensus.Status {
	if r == nil {
		return consensus.Status{}
	}
	return r.node.Status()
}

// Leads reports whether this replica believes that it is the leader.
func (r *Replica) Leads() bool {
	status := r.Status()
	return status.Led && status.Leader == r.disk.self
}

// Campaign stands for election at once, and HandOver passes the lead to another store.
func (r *Replica) Campaign() { r.node.Campaign() }
func (r *Replica) HandOver() { r.node.HandOver() }

// Receive takes in another store's stream, until it fails or the replica stops.
func (r *Replica) Receive(conn net.Conn, from int) error { return r.node.Receive(conn, from) }

// HaltFor halts a replica that is behind, if it is safe to install the seed in its place. The seed
// then takes over the replica's vote, so unlike a store that joins, this one needs nobody to vouch for it.
func (r *Replica) HaltFor(s *Seed) bool {
	vote, halted := r.node.HaltFor(s.at)
	if halted {
		s.vote = vote
	}
	return halted
}

// MarkDamaged ends all use of the replica, and makes its files count as no log. The owner must still Stop it.
func (r *Replica) MarkDamaged(reason error) {
	if r.damage.CompareAndSwap(nil, &reason) {
		r.end(reason)
		err := durable.WriteFile(filepath.Join(r.disk.dir, damageFile), []byte(reason.Error()))
		r.disk.log.Error("the replicated state is damaged, so this store stops voting", "reason", reason, "error", err)
	}
}

// Damage returns why the replica was marked as damaged, or nil.
func (r *Replica) Damage() error {
	if reason := r.damage.Load(); reason != nil {
		return *reason
	}
	return nil
}

// Scrub checks that the replica could start again from its files, and marks it as damaged if not. Any other error
// is transient.
func (r *Replica) Scrub(ctx context.Context) (err error) {
	// The write-ahead log changes while it is copied, so only damage that is seen three times counts.
	for range 3 {
		err = r.inspectCheckpoint()
		if !errors.Is(err, ErrNoLog) {
			return err
		}
		if !process.Sleep(ctx, 300*time.Millisecond) {
			return ctx.Err()
		}
	}
	r.MarkDamaged(err)
	return err
}

// inspectCheckpoint reads everything from the files, and nothing from this process's memory.
func (r *Replica) inspectCheckpoint() error {
	r.watermarkMu.Lock()
	watermark, err := readWatermark(r.disk.dir)
	r.watermarkMu.Unlock()
	if err != nil {
		return classify(err)
	}
	dir := r.disk.dir + ".checkpoint"
	defer os.RemoveAll(dir)
	if err := r.db.Checkpoint(dir); err != nil {
		return classify(err)
	}
	return inspect(dir, watermark, func(*contents) error { return nil })
}
