package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/incarnation"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/peers"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
)

// RecoveryCall is answered in any incarnation.
var RecoveryCall = rpc.Method[RecoveryRequest, RecoveryReply]{
	Path: "/peer/round", Callers: peers.StoresAndAdmin, MaxRequest: maxInventory, MaxReply: maxInventory,
}

// A RecoveryRequest is one call of a recovery.
type RecoveryRequest struct {
	Call recovery.Call
	// ByOperator asks the store to coordinate no recovery of its own for a while, which would spoil the operator's.
	ByOperator bool

	// The rest is for Begin and Start. An archive counts if it is of the incarnation that the recovery keeps.

	// Floor is the last segment of the longest archive that counts.
	Floor store.Head
	// BestNonce lets a store copy the best log, for as long as that log's store stays frozen.
	BestNonce recovery.Nonce
	// Whole is the last segment before any gap, in the archive that gets furthest so. The segments from there to Floor may be of another history.
	Whole store.Head
	// Beyond is the last committed segment beyond a gap, among the stores that are in the recovery's incarnation already.
	Beyond store.Head
	// TookPart says which stores have reported.
	TookPart [recovery.MaxStores]bool
	// Record is the incarnation in which the best log was reported.
	Record incarnation.Record
	// Keyring is the latest keyring in the archives that count. The best log may have an older keyring, and only this field carries
	// a keyring into a new incarnation.
	Keyring store.Keyring
	// Named lists the segments, model files and jobs' inputs that the best log refers to. A store that may have lost them copies them before it votes.
	Named archive.Inventory `cbor:",omitzero"`
}

func (r RecoveryRequest) undoesNothing() bool { return r.Call.Incarnation == r.Record.Incarnation }

// A RecoveryReply is empty, except for Freeze.
type RecoveryReply struct {
	LogReport recovery.LogReport
	History   recovery.History
	Record    incarnation.Record
	// Archive is the last sound segment, even if it lies beyond a damaged one, which another store may have.
	Archive store.Head
	// Whole is the last segment before any gap.
	Whole store.Head
	// Beyond is the last segment beyond a gap that the store's incarnation has committed. It has no hash if it can't be read.
	Beyond store.Head
	// Unread is the error of a file that may be, or may hide, a later segment. No incarnation begins then, since that would give it up.
	Unread string
	// Keyring is the archive's copy.
	Keyring store.Keyring `cbor:",omitzero"`
	// Named lists the segments, model files and jobs' inputs that the log refers to, applied or not. It is set only in a recovery that may
	// start an empty store and undoes nothing.
	Named archive.Inventory `cbor:",omitzero"`
}

// archiveTime is how long a recovery waits for an archive to be copied. The syncer continues, so a later recovery finds less to copy.
const archiveTime = 45 * time.Second

func incarnationValue() uint64 { return rand.Uint64() | 1 }

// An Operator is told of the incarnation that a recovery begins, before any store has entered it. An error ends the recovery.
type Operator func(recovery.Incarnation) error

// GoOn holds a forced recovery, without some stores. It begins an incarnation whose counter is greater than after.
func GoOn(ctx context.Context, credentials *rpc.Credentials, without []int, after uint64, operator Operator) error {
	stores := credentials.Stores()
	run, err := recovery.Forced(len(stores), without, recovery.Incarnation{Counter: after + 1, Value: incarnationValue()})
	if err != nil {
		return err
	}
	return coordinate(ctx, credentials, stores, run, operator)
}

// A failedStart is the error of a store that a recovery had chosen.
type failedStart struct {
	error
	store int
}

func (f failedStart) Unwrap() error { return f.error }

// coordinate makes a recovery's calls, to the coordinator's own store as to any other. A store's recovery has no operator.
func coordinate(ctx context.Context, dialer rpc.Dialer, stores []cluster.Peer, run recovery.Recovery, operator Operator) error {
	frozen, histories := make([]RecoveryReply, len(stores)), make([]recovery.History, len(stores))
	for call := run.Call(); call.Verb != recovery.Done; call = run.Call() {
		if i := slices.IndexFunc(frozen, func(r RecoveryReply) bool { return r.Unread != "" }); call.Begins && i >= 0 {
			return fmt.Errorf("%s may have later results, which it can't read: %s", stores[i].Name, frozen[i].Unread)
		}
		if call.Verb == recovery.Begin && operator != nil {
			if err := operator(call.Incarnation); err != nil {
				return err
			}
		}
		longest, best := frozen[call.Longest], frozen[call.Best]
		request := &RecoveryRequest{Call: call, ByOperator: operator != nil, Floor: longest.Archive, BestNonce: best.LogReport.Nonce, Record: best.Record}
		request.Keyring, request.Named = longest.Keyring, best.Named
		for i, r := range frozen {
			request.TookPart[i] = r.LogReport.Nonce != 0
			if run.Counts(i) && r.Keyring.Replaces(request.Keyring) {
				request.Keyring = r.Keyring
			}
			if r.LogReport.Incarnation == longest.LogReport.Incarnation && r.Whole.Number > request.Whole.Number {
				request.Whole = r.Whole
			}
			if r.LogReport.Incarnation == call.Incarnation && r.Beyond.Number > request.Beyond.Number {
				request.Beyond = r.Beyond
			}
		}
		if request.Floor.Number == request.Whole.Number { // a file beyond a gap yields to an archive with none
			request.Floor = request.Whole
		}
		reply, err := RecoveryCall.Call(ctx, dialer, stores[call.Store], request)
		if err != nil {
			if err = fmt.Errorf("%s: %w", stores[call.Store].Name, err); call.Verb == recovery.Start {
				return failedStart{err, call.Store}
			}
			return err
		}
		if call.Verb == recovery.Freeze {
			frozen[call.Store], histories[call.Store] = *reply, reply.History
			run.Compare(histories)
		}
		if err := run.Succeeded(reply.LogReport); errors.Is(err, recovery.ErrHiddenLog) {
			return fmt.Errorf("%s %w", stores[run.Hider()].Name, err)
		} else if err != nil && run.Dissenters() != 0 {
			return fmt.Errorf("%w; one of them is on %s", err, namesOf(stores, run.Dissenters()))
		} else if err != nil {
			return err
		}
	}
	return nil
}

func namesOf(stores []cluster.Peer, some recovery.Set) string {
	var names []string
	for i, peer := range stores {
		if some.Has(i) {
			names = append(names, peer.Name)
		}
	}
	return strings.Join(names, ", ")
}

// TakePart answers RecoveryCall.
func (m *Member) TakePart(ctx context.Context, r RecoveryRequest) (none RecoveryReply, _ error) {
	if _, err := m.Syncer.Head(ctx); err != nil {
		return none, err
	}
	m.lifecycle.Lock()
	defer m.lifecycle.Unlock()
	if r.ByOperator {
		m.operatorCalled.Store(new(time.Now()))
	}
	switch call := r.Call; {
	case ctx.Err() != nil:
		return none, ctx.Err() // the coordinator has given up, or this store is stopping
	case call.Verb == recovery.Freeze:
		return m.freeze(ctx, call)
	case call.Verb == recovery.Confirm && m.gate.Holds(call.Nonce) && recovery.Even(m.Peers.Count):
		return m.noteIntent(call), nil
	case call.Verb == recovery.Confirm && m.gate.Holds(call.Nonce):
		return m.confirm(ctx, call)
	case call.Verb == recovery.Begin && m.gate.Holds(call.Nonce):
		return none, m.begin(ctx, r)
	case call.Verb == recovery.Start && m.gate.Open(call.Nonce):
		return none, m.startChosen(ctx, r)
	}
	return none, ErrOvertaken
}

func (m *Member) freeze(ctx context.Context, call recovery.Call) (reply RecoveryReply, err error) {
	intact := m.remembers() && call.Without != 0 && call.Without == m.Pact().Out()
	if m.running.Load() != nil {
		m.intact.Store(nil)
	}
	m.turnOff()
	synced := m.Disk.Known()
	if reply.Whole, err = m.Syncer.Head(ctx); err != nil {
		return reply, err
	}
	if reply.Archive, err = m.Syncer.Last(); err != nil {
		reply.Unread = err.Error()
	}
	reply.Beyond, reply.Record, reply.Keyring = m.Syncer.LastCommitted(), m.Peers.Incarnation(), m.Syncer.Wanted().Keyring
	reply.LogReport = recovery.LogReport{
		Nonce: m.claim(call.Without), Incarnation: reply.Record.Incarnation, Segments: reply.Archive.Number,
		Full: m.Full() || m.Disk.Retry() != nil, // so that others are chosen, if they can be
	}
	reply.LogReport.Log, reply.LogReport.Term, err = m.readLog()
	if !m.stillIntact(reply.LogReport.Log, reply.LogReport.Term) && intact && err == nil && !reply.LogReport.Log.Before(synced) {
		m.intact.Store(new(reply.LogReport))
	}
	if reply.LogReport.Log == (recovery.Position{}) {
		reply.LogReport.Hidden = m.Disk.Known()
	} else if err == nil && (call.Without != 0 || call.Through || call.Partial) {
		promised, err := m.Disk.Promised()
		if err != nil {
			return reply, err
		}
		reply.Named = archive.InventoryOf(promised)
	}
	reply.LogReport.Generations, reply.LogReport.Beginning = m.Peers.Generations(), m.Disk.Carried()
	reply.LogReport.Applied, reply.LogReport.Unused = m.Disk.Meta().Applied, m.unused.Load()
	reply.LogReport.Remembers, reply.LogReport.Established, reply.LogReport.Intent = m.Disk.Remembers(), m.established.Load(), m.Disk.Intent()
	reply.LogReport.SeenVoting, reply.History = m.Peers.SeenVoting(), m.Disk.History()
	return reply, err
}

// noteIntent answers Confirm in an even cluster. A disk that can't be written fails no call, since a majority of the others are enough.
func (m *Member) noteIntent(call recovery.Call) (reply RecoveryReply) {
	if err := m.Disk.NoteIntent(call.Intent()); err != nil {
		m.Log.Warn("can't write down what a recovery is about to do", "error", err)
	}
	reply.LogReport.Intent = m.Disk.Intent()
	return reply
}

// confirm answers Confirm in an odd cluster. A guarantor renews the other stores' promises before it vouches for a pact, since a promise may
// have lapsed. A store that is no guarantor asks for renewals too, so that the promises which the recovery has made to that store can lapse.
func (m *Member) confirm(ctx context.Context, call recovery.Call) (reply RecoveryReply, _ error) {
	if call.Without != 0 {
		if err := m.getRenewals(ctx, call.Without); err != nil && m.Pact().Spares() != 0 {
			return reply, err
		}
	}
	m.pact.do(func(p *recovery.Pact) {
		reply.LogReport.Spares = p.Spares()
		m.pact.renewals.Confirmed(time.Now())
	})
	return reply, nil
}

// next is the incarnation in which a recovery starts the stores.
func (m *Member) next(r RecoveryRequest) incarnation.Record {
	if r.undoesNothing() {
		return r.Record
	}
	return incarnation.Record{Cluster: m.Peers.Incarnation().Cluster, Incarnation: r.Call.Incarnation, Start: r.Floor, TookPart: r.TookPart}
}

// begin takes this store's log, which is the best, into a new incarnation, together with the longest archive and the latest keyring.
func (m *Member) begin(ctx context.Context, r RecoveryRequest) error {
	ctx, cancel := context.WithTimeout(ctx, archiveTime)
	defer cancel()
	if r.Floor.Number > r.Whole.Number {
		if err := m.Syncer.NewSearch(ctx).Link(ctx, r.Floor, r.Whole); err != nil {
			return err
		}
	}
	if err := m.awaitArchive(ctx, m.Peers.Incarnation(), archive.Inventory{Head: r.Floor, Keyring: r.Keyring}); err != nil {
		return err
	}
	history := archive.History{Shared: r.Floor.Number, Keyring: m.Syncer.Wanted().Keyring}
	if err := m.Syncer.SetKeyring(history.Keyring); err != nil { // since the store that it came from will count no more
		return err
	}
	if err := m.Disk.Carry(m.next(r).ID()); err != nil {
		return err
	}
	if err := m.enter(m.next(r), history); err != nil {
		return err
	}
	_, _, err := m.readLog()
	return err
}

func (m *Member) startChosen(ctx context.Context, r RecoveryRequest) error {
	if r.Call.Copy && m.Peers.Incarnation() != m.next(r) {
		if err := m.followBest(ctx, r); err != nil {
			return err
		}
	}
	m.Syncer.Want(m.Peers.Incarnation(), archive.Inventory{Keyring: r.Keyring})
	if err := m.copyBest(ctx, r); err != nil {
		return err
	}
	m.Log.Info("chosen to restart the cluster", "best_log", m.Peers.Stores()[r.Call.Best].Name, "term", r.Call.Term)
	if err := m.turnOn("chosen", r.Call.Term, floor{r.Whole, r.Beyond}); err != nil {
		return err
	}
	if r.Call.Best == m.Peers.Self { // which is started last, and can win
		m.running.Load().Campaign()
	}
	return nil
}

// followBest moves this store into the incarnation of the best log's store.
func (m *Member) followBest(ctx context.Context, r RecoveryRequest) error {
	holder, chain := r.Call.Best, r.Floor // which has copied the longest archive, with no gap
	if r.undoesNothing() {
		holder, chain = r.Call.Longest, r.Whole
	}
	history, err := m.Syncer.Compare(ctx, m.Peers.Stores()[holder], chain, r.Keyring)
	if err != nil {
		return err
	}
	// An archive that counts in a forced recovery may have segments beyond the best log, and the files that those need.
	if m.Peers.Incarnation().Incarnation != r.Record.Incarnation && len(r.Named.Files) > 0 {
		history.Committed = &r.Named
	}
	return m.enter(m.next(r), history)
}

// searchedSegments is more than a crash takes from an index. A store that has its log, and lacks no more segments than that, looks for
// the segments one by one, so that a lost segment does not stop the store. Any other store waits for the whole chain.
const searchedSegments = 1000

// gather copies all that the best log names, since this store is about to count as one of the few copies. A file that no answering
// store has is skipped, and is not given up: an absent store may have the file. If the recovery names nothing, gather goes by the log that
// this store is to start with.
//
// In an even cluster the log's tail may yet be dropped, and a file that the tail retires is then needed again. The syncer fetches that file once
// the voter has settled. Until then the store is not caught up, so it still counts as impaired, and no other store is told that it may restart.
func (m *Member) gather(ctx context.Context, r RecoveryRequest, own func() (*store.Contents, error)) error {
	if len(r.Named.Files) == 0 {
		promised, err := own()
		if err != nil {
			return err
		}
		r.Named = archive.InventoryOf(promised)
	}
	ctx, cancel := context.WithTimeout(ctx, archiveTime)
	defer cancel()
	has, err := m.Syncer.Head(ctx)
	if err == nil && (r.Call.Copy || has.Number+searchedSegments < r.Whole.Number) {
		has, err = r.Whole, m.awaitArchive(ctx, m.Peers.Incarnation(), archive.Inventory{Head: r.Whole})
	}
	if err != nil {
		return err
	}
	if r.Named.Head.Number < r.Whole.Number {
		r.Named.Head = r.Whole
	}
	search := m.Syncer.NewSearch(ctx)
	_, err = search.Secure(ctx, r.Named, has)
	if err = cmp.Or(err, search.AwaitRepairs(ctx)); err != nil {
		return fmt.Errorf("copying the models, the jobs' inputs and any damaged files: %w", err)
	}
	return nil
}

// copyBest takes the state of the store with the best log, if the recovery calls for that, and the files that the state names.
func (m *Member) copyBest(ctx context.Context, r RecoveryRequest) (err error) {
	var seed *voter.Seed
	promised := m.Disk.Promised
	if r.Call.Copy {
		if seed, err = m.downloadBest(ctx, r); err != nil {
			return err
		}
		defer seed.Discard()
		promised = seed.Promised
	}
	copiesAreFew := r.Call.Without != 0 || r.Call.Partial && !r.Call.Remembers
	if copiesAreFew || r.Call.Copy && r.undoesNothing() {
		err = m.gather(ctx, r, promised)
	}
	if err != nil || seed == nil {
		return err
	}
	m.intact.Store(nil)
	return m.Disk.Install(seed)
}

// downloadBest takes the log's tail too if the recovery says so, as in an even cluster, where the best log's store may be outvoted.
// If this store can't reach that one, another store of the recovery passes the copy on.
func (m *Member) downloadBest(ctx context.Context, r RecoveryRequest) (*voter.Seed, error) {
	request, load := SnapshotRequest{Nonce: r.BestNonce}, m.Disk.Download
	if r.Call.BestLog != (recovery.Position{}) {
		request.Tail = true
		load = func(snapshot io.Reader) (*voter.Seed, error) {
			return m.Disk.DownloadLog(snapshot, r.Call.BestLog, r.Call.Term)
		}
	}
	stores := m.Peers.Stores()
	if m.Peers.Answers(r.Call.Best) {
		return m.download(ctx, stores[r.Call.Best], request, load)
	}
	err := fmt.Errorf("%s has the best log, and does not answer this store", stores[r.Call.Best].Name)
	request.From = &r.Call.Best
	for i, relay := range stores {
		if r.TookPart[i] && i != m.Peers.Self && m.Peers.Answers(i) {
			seed, failure := m.download(ctx, relay, request, load)
			if failure == nil {
				return seed, nil
			}
			err = errors.Join(err, failure)
		}
	}
	return nil, err
}
