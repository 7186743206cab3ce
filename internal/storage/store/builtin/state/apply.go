package state

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
)

var refused = Result{Refused: true}

// apply is the state machine. If a read fails, t.err is set, and nothing of the transaction may be used.
func (t *txn) apply(c Command) Result {
	switch {
	case t.meta.Sealed && c.Promises():
		return Result{Sealed: true}
	case t.meta.Stop != Stop{} && c.Promises():
		return Result{Stopped: true}
	case c.Stop != nil && c.Stop.Incarnation != t.meta.Incarnation:
		return refused
	case c.Stop != nil:
		t.meta.Stop = cmp.Or(t.meta.Stop, *c.Stop)
	case c.Accept != nil:
		return t.accept(c.Accept)
	case c.Commit != nil:
		return t.commit(c.Commit)
	case c.Batch != nil && c.Batch.Record == nil:
		t.delete(batchTable.key(c.Batch.ID))
	case c.Batch != nil:
		t.set(batchTable.key(c.Batch.ID), c.Batch.Record)
	case c.Upload != nil:
		return t.upload(c.Upload)
	case c.AcceptJob != nil:
		return t.acceptJob(c.AcceptJob)
	case c.CancelNamed != nil:
		return t.cancelJob(*c.CancelNamed, nil)
	case c.CancelJob != nil:
		return t.cancelJob(c.CancelJob.Job, &c.CancelJob.Accepted)
	case c.GiveUp != nil:
		t.giveUp(c.GiveUp)
	case c.Link != nil:
		return t.link(c.Link)
	case c.Cached != nil:
		t.set(cachedTable.ofModel(c.Cached.Name.Model, c.Cached.Name.Name), c.Cached.Data)
	case c.Catalog != nil && c.Catalog.Switch == "":
		t.publish(c.Catalog)
	case c.Catalog != nil:
		return t.activate(c.Catalog)
	case c.Life != nil:
		return Result{Err: t.changeLife(c.Life)}
	case c.Tokens != nil:
		t.changeTokens(c.Tokens)
	case c.Keyring != nil:
		t.offerKeyring(c.Keyring)
	case c.Format != nil:
		t.meta.Format = max(t.meta.Format, *c.Format)
	case c.Elect != nil:
		return t.elect(c.Elect)
	case c.Barrier != nil:
		t.meta.Epoch++
		t.meta.NextBranch, t.meta.Voted = c.Barrier.Branch, t.meta.Voted.With(c.Barrier.Voted)
	case c.Begin != nil:
		return t.begin(c.Begin)
	case c.Seal != nil && !c.Seal.Fits(t.meta):
		return refused
	case c.Seal != nil:
		t.meta.Sealed, t.meta.Seal = true, *c.Seal
	default:
		t.fail(errors.New("a command is of no known kind, so this store may need an upgrade"))
	}
	return Result{}
}

func (t *txn) accept(a *Accept) Result {
	if a.Checked < t.meta.Horizon || a.Expired != t.meta.Expired.Time {
		return refused
	}
	recorded, active := make([]bool, len(a.Candidates)), map[[2]string]store.Version{}
	known := func(key store.Key) bool {
		_, has := t.get(entryKey(key))
		return has
	}
	barred := func(i int) bool {
		c := &a.Candidates[i]
		asked := [2]string{c.ModelName, c.Key.Tenant}
		version, looked := active[asked]
		if !looked {
			version = t.activeFor(c.ModelName, c.Key.Tenant)
			active[asked] = version
		}
		if version.Since == 0 || version.Model != c.Model || version.Since != c.Since {
			return true
		}
		rival, hasRival := a.Unless[i]
		return known(c.Key) || hasRival && known(rival)
	}
	for i := 0; i < len(a.Candidates); i++ {
		with, free := min(max(a.With[i], 0), len(a.Candidates)-i-1), true
		for k := i; k <= i+with && free; k++ {
			free = !barred(k)
		}
		if !free {
			i += with
			continue
		}
		t.record(a.Candidates[i])
		recorded[i] = true
	}
	return Result{Recorded: recorded}
}

// record opens a request.
func (t *txn) record(c Candidate) {
	t.meta.Sequence++
	t.meta.Promises++
	t.meta.Open++
	t.meta.OpenBytes += int64(len(c.Record))
	e := entry{Sequence: t.meta.Sequence, Size: len(c.Record)}
	e.Sum = t.insert(summaryTable.numbered(e.Sequence), c.Summary) + t.insert(recordTable.numbered(e.Sequence), c.Record)
	t.insert(entryKey(c.Key), codec.Marshal(e))
}

func (t *txn) commit(c *Commit) Result {
	if c.Parent != t.meta.Head || c.Epoch != t.meta.Epoch {
		return refused
	}
	// Unless an operator has gone on from a state that is behind an archive, every key is open.
	decided, keys := decidedEntry(c.Head.Number), make([]store.Key, 0, len(c.Decided))
	for _, k := range c.Decided {
		var e entry
		key := entryKey(k)
		value, known := t.get(key)
		if known {
			t.fail(codec.Unmarshal(value, &e))
			if e.Segment > 0 {
				continue
			}
			t.remove(key, value)
			t.deleteRecord(e)
		}
		t.insert(key, decided)
		keys = append(keys, k)
	}
	for _, d := range c.Lines {
		t.putJob(d.Apply(c.Head.Number, t.job(d.Job)))
	}
	t.fileJobs(c.Head.Number, c.Filed)
	t.insert(recentTable.numbered(c.Head.Number), codec.Marshal(keys))
	for _, id := range append(c.Batches, c.Batch) {
		t.delete(batchTable.key(id))
	}
	t.meta.Head, t.meta.Time = c.Head, c.Time
	t.meta.Promises++
	if c.Expiry.Segment > t.meta.Expired.Segment {
		t.meta.Expired = t.meta.Expired.Max(c.Expiry)
		t.expireJobs()
	}
	t.raiseHorizon(max(c.Horizon, t.meta.Expired.Segment))
	return Result{}
}

func (t *txn) raiseHorizon(segment uint64) {
	for t.meta.Horizon < min(segment, t.meta.Head.Number) {
		t.meta.Horizon++
		t.forget(t.meta.Horizon)
	}
}

func (t *txn) deleteRecord(e entry) {
	t.meta.Open--
	t.meta.OpenBytes -= int64(e.Size)
	t.meta.Sum -= e.Sum
	t.erase(summaryTable.numbered(e.Sequence), 0)
	t.erase(recordTable.numbered(e.Sequence), e.Size)
}

// forget deletes the entries of the requests that a segment decides.
func (t *txn) forget(segment uint64) {
	var keys []store.Key
	t.decode(recentTable.numbered(segment), &keys)
	t.delete(recentTable.numbered(segment))
	decided := decidedEntry(segment)
	for _, k := range keys {
		t.remove(entryKey(k), decided)
	}
}

func decidedEntry(segment uint64) []byte {
	return codec.Marshal(entry{Segment: segment})
}

func (t *txn) link(l *Link) Result {
	if l.Epoch != t.meta.Epoch {
		return refused
	}
	if l.NoteReplaced {
		t.unlink(l.List.File)
	}
	t.set(fileKey(l.List.File), codec.Marshal(l.List))
	if t.life(l.List.File.Model).Drops(l.List.File.Name) { // its upload was overtaken by a retirement
		t.unlink(l.List.File)
	}
	t.meta.Files = t.meta.Applied.Index
	t.meta.Promises++
	return Result{}
}

func (t *txn) offerKeyring(next *store.Keyring) {
	var current store.Keyring
	if t.decode(keyringTable.key(""), &current); next.Replaces(current) {
		t.set(keyringTable.key(""), codec.Marshal(next))
		t.meta.Converted = next.Disposal.Converted > 0
		t.raiseHorizon(next.Disposal.Converted) // since those segments' entries have IDs in the clear
		t.meta.Files = t.meta.Applied.Index
		t.meta.Promises++
	}
}

func (t *txn) publish(u *builtin.CatalogUpdate) {
	t.promise(publishedTable.ofModel(u.Model, u.Name), codec.Marshal(publication{u.Name, u.Model, t.meta.Applied.Index}))
}

const wasRefused = "refused"

// activate is refused if the model has not been published under the name, or another switch has overtaken this one.
func (t *txn) activate(u *builtin.CatalogUpdate) Result {
	verdict, repeat := t.get(verdictTable.key(u.Switch))
	if repeat {
		return Result{Refused: string(verdict) == wasRefused}
	}
	if _, published := t.get(publishedTable.ofModel(u.Model, u.Name)); !published || t.life(u.Model).IsRetired(u.Name) {
		t.set(verdictTable.key(u.Switch), []byte(wasRefused)) // another attempt may come after the publication
		return refused
	}
	active := t.activeOf(u.Name)
	if u.After != nil && *u.After != active.Last(u.Name) {
		return Result{Refused: true, Overtaken: true}
	}
	t.promise(verdictTable.key(u.Switch), nil)
	for slot := range active {
		t.delete(activeTable.key(slot))
	}
	active.Apply(store.Switch{Name: u.Name, Model: u.Model, Tenants: u.Tenants, Target: u.Target}, int64(t.meta.Applied.Index))
	for slot, version := range active {
		t.insert(activeTable.key(slot), codec.Marshal(version))
	}
	return Result{}
}

// activeFor is store.Active.For.
func (t *txn) activeFor(name, tenant string) (version store.Version) {
	if !t.decode(activeTable.key(store.Slot(name, tenant)), &version) {
		t.decode(activeTable.key(name), &version)
	}
	return version
}

// activeOf returns a name's version and its canaries.
func (t *txn) activeOf(name string) store.Active {
	active := store.Active{}
	if version := t.activeFor(name, ""); version.Since != 0 {
		active[name] = version
	}
	for _, tenant := range t.after(activeTable.key(store.Slot(name, ""))) {
		active[store.Slot(name, tenant)] = t.activeFor(name, tenant)
	}
	return active
}

// changeTokens ranges over maps, whose order doesn't matter here: each key is written once.
func (t *txn) changeTokens(changes *store.Tokens) {
	for hash, tenant := range changes.Issued {
		t.promise(issuedTable.key(hash), []byte(tenant))
	}
	for hash := range changes.Revoked {
		t.promise(revokedTable.key(hash), nil)
	}
	for tenant, limits := range changes.Limits {
		if changes.Fits(tenant, t.lastSerial(tenant)) {
			t.promise(limitsTable.key(fmt.Sprintf("%s %d", tenant, limits.Serial)), codec.Marshal(limits))
		}
	}
}

// lastSerial returns that of a tenant's present limits.
func (t *txn) lastSerial(tenant string) (last uint64) {
	for _, digits := range t.after(limitsTable.key(tenant + " ")) {
		serial, _ := strconv.ParseUint(digits, 10, 64)
		last = max(last, serial)
	}
	return last
}

// promise sets a key for good, unless it is set.
func (t *txn) promise(key, value []byte) {
	if _, there := t.get(key); !there {
		t.insert(key, value)
		t.meta.Promises++
	}
}

func (t *txn) elect(r *store.ElectRequest) Result {
	var current store.LeaderRecord
	t.decode(leaderTable.key(""), &current)
	next, wins := r.Wins(current)
	if wins {
		t.set(leaderTable.key(""), codec.Marshal(next))
	}
	return Result{Leader: next}
}

func (t *txn) begin(b *Begin) Result {
	if b.Incarnation == t.meta.Incarnation {
		return refused
	}
	t.meta.Incarnation, t.meta.Stop = b.Incarnation, Stop{}
	if b.Head.Number < t.meta.Head.Number || b.LostPieces != nil {
		t.loseJobs(b.Head.Number, b.LostPieces)
	}
	if b.Head.Number < t.meta.Head.Number {
		for number := b.Head.Number + 1; number <= t.meta.Head.Number; number++ {
			t.forget(number)
		}
		t.meta.Head, t.meta.Horizon = b.Head, min(t.meta.Horizon, b.Head.Number)
		t.meta.Expired.Segment, t.meta.Filed = min(t.meta.Expired.Segment, b.Head.Number), min(t.meta.Filed, b.Head.Number)
		t.adopt(b.Orphans)
	}
	for _, file := range b.Lost {
		t.delete(fileKey(file))
		t.meta.Files = t.meta.Applied.Index
	}
	return Result{}
}
