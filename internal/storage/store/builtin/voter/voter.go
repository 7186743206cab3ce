package voter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/consensus"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/kv"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
)

// ErrOff means that the store is not voting.
var ErrOff = errors.New("this store is not voting")

// A Voter is a Disk that has been started. Use Read and Scrub only within Use.
type Voter struct {
	disk    *Disk
	db      *kv.DB
	machine *state.Machine
	node    *consensus.Node[state.Result]

	// life ends when the voter stops, fails or is found damaged. users keeps its database open.
	life   context.Context
	end    context.CancelCauseFunc
	users  sync.RWMutex
	damage atomic.Pointer[error]

	scrubbing   sync.Mutex
	watermarkMu sync.Mutex
	watermark   *os.File
}

// Start runs a voter on files that Position or Install has just verified. It refuses all terms before
// term. dial opens a stream to another store, which passes its end to Receive.
func (d *Disk) Start(term uint64, dial func(context.Context, int) (net.Conn, error)) (_ *Voter, err error) {
	if err := d.Retry(); err != nil {
		return nil, err
	}
	defer func() {
		if errors.Is(classify(err), ErrNoLog) && MayPass(err) && d.Fault() == nil { // so that the next recovery chooses another store
			d.noteFault(fmt.Errorf("%w: %w", kv.ErrDisk, err))
		}
	}()
	v := &Voter{disk: d}
	v.life, v.end = context.WithCancelCause(context.Background())
	if v.watermark, err = os.OpenFile(filepath.Join(d.dir, watermarkFile), os.O_WRONLY, 0); err != nil {
		return nil, err
	}
	if v.db, err = d.open(d.dir, false, v.MarkDamaged); err != nil {
		return nil, errors.Join(err, v.watermark.Close())
	}
	if err := v.startNode(term, dial); err != nil {
		return nil, errors.Join(err, v.db.Close(), v.watermark.Close())
	}
	d.unusable, d.shown = false, recovery.Position{}
	d.reading.Store(nil)
	d.dropIntent()
	context.AfterFunc(v.life, func() { v.node.Halt(context.Cause(v.life)) })
	return v, nil
}

func (v *Voter) startNode(term uint64, dial func(context.Context, int) (net.Conn, error)) (err error) {
	if v.machine, err = state.NewMachine(v.db.DB); err != nil {
		return err
	}
	log, err := consensus.ReadLog(v.db.DB, v.machine.Meta().Applied)
	if err != nil {
		return err
	}
	if log.Last().Before(v.disk.shown) { // the kernel has dropped what it could not write
		return errors.New("the log has lost its end since it was last read")
	}
	if _, err := Read(v, func(view *state.View) (struct{}, error) { return struct{}{}, v.disk.notebook.noteDisk(view, log) }); err != nil {
		return err
	}
	if err := v.disk.fence(v.machine.Meta()); err != nil {
		return err
	}
	if log.Vote.Term < term {
		log.Vote = consensus.Vote{Term: term}
	}
	if err := cmp.Or(v.disk.claim(v.db.DB, log.Vote, pebble.Sync), v.db.Err()); err != nil {
		return err
	}
	v.node, err = consensus.Start(consensus.Config[state.Result]{
		Self: v.disk.self, Count: v.disk.count, DB: v.db.DB, Log: log, Apply: v.apply, Dial: dial, Logger: v.disk.log,
		Appending: v.disk.notebook.noteCommand, DiskErr: v.db.Err,
	})
	return err
}

func (v *Voter) apply(committed []consensus.Entry) ([]state.Result, error) {
	entries := make([]state.Entry, len(committed))
	for i, e := range committed {
		entries[i] = state.Entry(e)
	}
	results, err := v.machine.Apply(entries)
	if err == nil {
		err = v.disk.fence(v.machine.Meta())
	}
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(entries, func(e state.Entry) bool { _, ok := state.ParseForLease(e.Command); return ok }) {
		if _, err := Read(v, func(view *state.View) (struct{}, error) { return struct{}{}, v.disk.notebook.noteState(view) }); err != nil {
			return nil, err
		}
	}
	v.watermarkMu.Lock()
	defer v.watermarkMu.Unlock()
	v.watermark.WriteAt(encodeWatermark(entries[len(entries)-1].Position.Index), 0) // one that is too low does no harm
	return results, nil
}

// Use calls f, unless the voter is off, as a nil one is. f's context ends when the voter stops,
// and its database stays open until f returns.
func (v *Voter) Use(ctx context.Context, f func(context.Context) error) error {
	if v == nil || !v.users.TryRLock() {
		return ErrOff
	}
	defer v.users.RUnlock()
	if v.Err() != nil {
		return ErrOff
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(v.life, cancel)()
	return f(ctx)
}

// Err returns why the voter can no longer be used, or nil.
func (v *Voter) Err() error { return cmp.Or(context.Cause(v.life), v.node.Err()) }

// Stop returns once all who use the voter have left, and its files are closed.
func (v *Voter) Stop() {
	faultless := v.Err() == nil || errors.Is(v.Err(), kv.ErrDisk) // a write that has failed was never acknowledged
	v.end(ErrOff)
	v.node.Stop()
	v.disk.known, v.disk.memory = v.node.Synced(), recovery.Memory{}
	if faultless {
		v.disk.memory = recovery.Remember(v.node.Synced(), v.node.SyncedTerm())
	}
	v.disk.remembers.Store(faultless)
	v.users.Lock()
	defer v.users.Unlock()
	if err := errors.Join(v.db.Close(), v.watermark.Close()); err != nil {
		v.disk.log.Warn("closing the replicated state", "error", err)
	}
}

// Propose returns a command's result once this voter has applied it. After an error it may yet be applied.
func (v *Voter) Propose(ctx context.Context, c state.Command) (state.Result, error) {
	return v.ProposeThen(ctx, c, func() {})
}

// ProposeThen is Propose, but calls sent as soon as a later proposal would follow this one. sent must not block.
func (v *Voter) ProposeThen(ctx context.Context, c state.Command, sent func()) (state.Result, error) {
	result, err := v.node.ProposeThen(ctx, c.Encode(), sent)
	if result.Stopped {
		return result, store.ErrWentBack
	}
	if result.Sealed {
		return result, ErrSealed
	}
	return result, err
}

// Sync returns once this voter has applied all that was committed before the call.
func (v *Voter) Sync(ctx context.Context) error { return v.node.Sync(ctx) }

// Drain returns once this voter has applied all that the leader had been sent before the call, committed or not.
func (v *Voter) Drain(ctx context.Context) error {
	_, err := v.node.Propose(ctx, nil)
	return err
}

// Read calls f with the state as this voter has it: committed, but perhaps behind.
func Read[T any](v *Voter, f func(*state.View) (T, error)) (none T, _ error) {
	view, err := state.NewView(v.db.DB)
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
func (v *Voter) Machine() *state.Machine { return v.machine }

// Status is empty for a nil voter, and for one that has stopped.
func (v *Voter) Status() consensus.Status {
	if v == nil {
		return consensus.Status{}
	}
	return v.node.Status()
}

// OutlastElection is consensus.Node.OutlastElection. It is false for a nil voter.
func (v *Voter) OutlastElection(ctx context.Context, err error) bool {
	return v != nil && v.node.OutlastElection(ctx, err)
}

// Leads reports whether this voter believes that it is the leader.
func (v *Voter) Leads() bool {
	status := v.Status()
	return status.Led && status.Leader == v.disk.self
}

// Campaign stands for election at once, and HandOver passes the lead to a store that is fit.
func (v *Voter) Campaign()                           { v.node.Campaign() }
func (v *Voter) HandOver(isFit func(store int) bool) { v.node.HandOver(isFit) }

// AskForLead asks the leader to hand over to this store.
func (v *Voter) AskForLead() { v.node.AskForLead() }

// Receive takes in another store's stream, until it fails or the voter stops.
func (v *Voter) Receive(conn net.Conn, from int) error { return v.node.Receive(conn, from) }

// HaltFor halts a voter that is behind, if it is safe to install the seed in its place. The seed
// then takes over the voter's vote, so unlike a store that joins, this one needs nobody to vouch for it.
func (v *Voter) HaltFor(s *Seed) bool {
	vote, halted := v.node.HaltFor(s.at)
	if halted {
		s.vote = vote
	}
	return halted
}

// MarkDamaged ends all use of the voter. The owner must still Stop it. It leaves no mark on the disk, since the
// reason may be an error that passes, and Position meets any real damage again.
func (v *Voter) MarkDamaged(reason error) {
	if v.damage.CompareAndSwap(nil, &reason) {
		v.end(reason)
		v.disk.log.Error("the replicated state can't be used, so this store stops voting", "reason", reason)
	}
}

// Condemn is MarkDamaged for a state that is wrong though its checksums hold. Its files count as no log for good.
func (v *Voter) Condemn(reason error) {
	v.MarkDamaged(reason)
	if err := durable.WriteFile(filepath.Join(v.disk.dir, damageFile), []byte(reason.Error())); err != nil {
		v.disk.log.Error("the state can't be marked as damaged", "error", err)
	}
}

// Damage returns why the voter was marked as damaged, or nil.
func (v *Voter) Damage() error {
	if reason := v.damage.Load(); reason != nil {
		return *reason
	}
	return nil
}

// Scrub checks that the voter could start again from its files, and marks it as damaged if not. Any other error
// is transient.
func (v *Voter) Scrub(ctx context.Context) (err error) {
	v.scrubbing.Lock()
	defer v.scrubbing.Unlock()
	// The write-ahead log changes while it is copied, so only damage that is seen three times counts.
	for range 3 {
		err = v.inspectCheckpoint()
		if !errors.Is(err, ErrNoLog) {
			return err
		}
		if !process.Sleep(ctx, 300*time.Millisecond) {
			return ctx.Err()
		}
	}
	v.MarkDamaged(err)
	return err
}

// SpotCheck is Scrub if a file seems to be missing, and otherwise reads nothing.
func (v *Voter) SpotCheck(ctx context.Context) error {
	has := func(pattern string) bool { return len(durable.Glob(v.disk.dir, pattern)) > 0 }
	if v.db.CheckPresent() == nil && has(watermarkFile) && has("MANIFEST-*") && has("marker.manifest.*") && has("*.log") {
		return nil
	}
	return v.Scrub(ctx)
}

// inspectCheckpoint reads everything from the files, and nothing from this process's memory.
func (v *Voter) inspectCheckpoint() error {
	v.watermarkMu.Lock()
	watermark, err := readWatermark(v.disk.dir)
	v.watermarkMu.Unlock()
	if err != nil {
		return classify(err)
	}
	dir := v.disk.dir + ".checkpoint"
	defer os.RemoveAll(dir)
	if err := v.db.Checkpoint(dir); err != nil {
		return classify(err)
	}
	return inspect(dir, watermark, func(*contents) error { return nil })
}
