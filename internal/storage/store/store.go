// Package store is how gateways keep all that must last: open requests, the log of outcomes, and
// models. It holds the Store interface and its records. Packages builtin and external implement it, and
// storetest.Conformance checks an implementation against what is written here.
//
// The interface promises that an accepted request is durable, has one outcome, and keeps the version
// that was active when it was accepted. Of the project it imports only rpc and the small tools.
package store

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"time"
)

// A Store is safe for concurrent use, by any number of processes. It gives these guarantees:
//
//  1. Durability. What a call reports as done is never lost or undone, within the faults that the
//     implementation says that it survives.
//  2. Linearizability. Every call takes effect at one instant between its start and its end,
//     unless its comment says otherwise.
//  3. One outcome. A key is accepted at most once, and decided at most once, whoever calls however often, until it expires.
//  4. Honest failure. A call keeps trying until its context ends, and then returns ErrUnavailable. A write
//     may then have happened, or may yet. Any write may be repeated without harm. So give each call a deadline.
//  5. A refusal is final. A copy of a call may be held up, at a store or a gateway, and arrive after another copy was refused. So each
//     write either names exactly what its caller saw, which can't come back, or has its refusal recorded. ErrFull is no refusal.
type Store interface {
	Requests
	Jobs
	Log
	Tallies
	Models
	KeyringKeeper

	// Tokens makes the given changes, if any, and returns all that there have been.
	Tokens(ctx context.Context, changes Tokens) (*Tokens, error)
	// Revoke is Tokens for some entries of Tokens.Revoked. It returns nil only once no store that comes back with an
	// old disk could make a majority forget them. Otherwise its error says what is missing.
	Revoke(ctx context.Context, entries map[string]bool) error
	// Confirm asks a majority of the stores for a lease. It needs no leader, and tries again only what was too slow.
	//
	// seen is the latest Lease.Mark that the caller has had, even before a restart. Stores that turn out to be behind it
	// record that, and refuse all callers with ErrWentBack until an operator begins a new incarnation.
	Confirm(ctx context.Context, seen Mark) (*Lease, error)
	// Elect applies ElectRequest.Wins to the leader's record, and returns the record as it then is.
	// Nothing else that a Store does depends on who leads. Most callers want Campaign.
	Elect(ctx context.Context, request ElectRequest) (LeaderRecord, error)

	// Health reports within a few seconds, even if nothing answers.
	Health(ctx context.Context) Health
	// Ready is Health.Ready. It waits for no store once a majority have said that they are.
	Ready(ctx context.Context) bool
	// UntilNewIncarnation is for a caller that caches what it reads. Only an operator can break the
	// guarantees above, as by restoring a backup. The returned context then ends with ErrNewIncarnation,
	// before any call returns something from the new history.
	UntilNewIncarnation(ctx context.Context) context.Context
	// Incarnation returns the one that the Store's answers are from. Once it has had any, it makes no call.
	Incarnation(ctx context.Context) (Incarnation, error)
	// LastMet returns the highest counter of an incarnation that the Store has heard of. It makes no call.
	LastMet() uint64
}

// An Incarnation names one history of a cluster. Counter starts at 1, and each restore raises it. ID
// tells apart two that were restored from one backup.
type Incarnation struct{ Counter, ID uint64 }

// Requests are the calls that take a request from its acceptance to its outcome.
type Requests interface {
	// Accept records r, provided that v is its tenant's active version of the name at that instant.
	// If the key is known, whatever the version, Accept changes nothing and returns the first request's
	// status. Otherwise it may record nothing and return ErrFull, or ErrSwitched, as it also does if r.Unless is known. With ErrBusy it has
	// recorded nothing either, but the key may be known.
	Accept(ctx context.Context, r Request, v Version) (Status, error)
	// AcceptAll is Accept for several requests, and records all of them in one step, or none. If any key is known it
	// records none, and the others' statuses are Absent. It returns ErrInvalid for what CheckAccept refuses.
	AcceptAll(ctx context.Context, rs []Request, v Version) ([]Status, error)
	// Read returns a request's status.
	Read(ctx context.Context, key Key) (Status, error)
	// Follow calls f with every change to the set of open requests, in order, until ctx ends. The
	// first change is a Reset, and so may later ones be. While nothing changes, f is still called every second or two.
	Follow(ctx context.Context, f func(Change)) error
	// Finish appends the segment that Finish.Segment makes, drops the batches that f names, and forgets the
	// decided requests' inputs, all in one step. It returns the segment's number, or 0 if every request had an
	// outcome already. It returns ErrInvalid if a header is not that of an accepted request. The caller must
	// have verified the payload.
	Finish(ctx context.Context, f Finish) (uint64, error)

	// RecordBatch keeps b until Finish or DropBatch names it. A batch with no open member may be
	// dropped unasked. Batches may overlap, as when a deposed scheduler has not yet noticed.
	RecordBatch(ctx context.Context, b Batch) error
	DropBatch(ctx context.Context, id string) error
}

// A Log is the chain of segments that Finish has appended.
type Log interface {
	// Head returns the number of the last segment.
	Head(ctx context.Context) (uint64, error)
	// WaitHead waits until the number of the last segment differs from after, which must be a number that the log
	// has had. The head that it returns may already be out of date.
	WaitHead(ctx context.Context, after uint64) (News, error)
	// Segment returns a segment that the caller knows to exist. Its hash never changes, but it may have been thinned.
	Segment(ctx context.Context, number uint64) (*Segment, error)
	Headings
	// Expired returns the latest Expiry of any segment. The step that appends such a segment makes the requests and the jobs that had
	// ended by then Absent. A store that is behind may still call one of those requests Decided.
	Expired(ctx context.Context) (Position, error)
}

// The names of a version's files. The first two must be stored before its trial.
const (
	ONNXFile     = "onnx" // lists the pieces of that file and of the compiled model; see package modelfile
	ManifestFile = "manifest"
	CardFile     = "card"
)

// NameFile is stored beside a version's other files when it is published under a name. Unlike the catalog, it can be
// read with no quorum.
func NameFile(name string) string { return "name-" + name }

// A Switch makes Model the active version of Name.
type Switch struct {
	Name  string
	Model Digest
	// Tenants, if there are any, make it a canary: it is for them alone. Any other switch is for all, and ends the name's canaries.
	Tenants []string
	// After is the name's Active.Last. So a switch that was held up can't undo a later one.
	After int64
	// Target is the Version's.
	Target time.Duration
	// Nonce is the same in every attempt at one switch.
	Nonce string
}

// ID lets a store tell a repeat.
func (s Switch) ID() Digest {
	return sha256.Sum256(fmt.Appendf(nil, "%q %x %q", s.Name, s.Model, s.Nonce))
}

// Models are the calls about models and their versions.
type Models interface {
	// PutFile stores one of a model's files, such as ManifestFile, and replaces any of that name.
	PutFile(ctx context.Context, model Digest, name string, data []byte) error
	// File returns what PutFile stored, or ErrNotFound. A file that has been replaced may come as it was before.
	File(ctx context.Context, model Digest, name string) ([]byte, error)
	// HasFiles reports whether a version has all the files that its life needs. It reads none of the weights.
	HasFiles(ctx context.Context, model Digest, life Life) (bool, error)
	// PutCached replaces a value of up to MaxCached bytes, under any model's digest. It is for what changes
	// often and can be made again: unlike a file, it leaves nothing behind.
	PutCached(ctx context.Context, model Digest, name string, data []byte) error
	// Cached returns what PutCached stored, or ErrNotFound. A write that was sent twice may land late, and bring back an earlier value.
	Cached(ctx context.Context, model Digest, name string) ([]byte, error)

	// Publish lists a model under a name, which lets it be activated. Call it once the model's files
	// are stored and it is known to be provable.
	Publish(ctx context.Context, name string, model Digest) error
	// Activate makes a switch. It returns ErrNotFound if the model is not published under the name or is retired, and ErrSwitched if
	// the switch that it follows is not the name's last. Once a switch has been made, or was not found, a repeat
	// gets the same answer and has no effect.
	Activate(ctx context.Context, s Switch) error
	// ChangeLife gives a model its Catalog.NextLife, and deletes the files that this drops, within a minute. It returns ErrSwitched if
	// the catalog has changed since, ErrNotFound if the model is not published under the change's name, and ErrInUse if a name that it
	// retires has the model active, or has open requests or jobs for it.
	ChangeLife(ctx context.Context, change LifeChange) error
	// Catalog returns the published and the active models. A gateway may keep it for the requests that it
	// accepts, since Accept checks the version, but should read it afresh before it refuses one.
	Catalog(ctx context.Context) (*Catalog, error)
}

const (
	// MaxCodes bounds a request's quantized input.
	MaxCodes = 4 << 20
	// MaxTogether bounds the requests of one AcceptAll, and MaxCodesTogether the sum of their quantized inputs.
	MaxTogether, MaxCodesTogether = 1024, 8 << 20
	// MaxSegment bounds an encoded segment.
	MaxSegment = 256 << 20
	// MaxCached bounds a cached value.
	MaxCached = 512 << 10
)

// LogTime returns the time of the last segment, if there is one.
func LogTime(ctx context.Context, log Log) (time.Time, error) {
	head, err := log.Head(ctx)
	if err != nil || head == 0 {
		return time.Unix(0, 0), err
	}
	last, err := HeadingOf(ctx, log, head)
	return last.Time, err
}

// Listing returns Follow's first change, which has all that is open.
func Listing(ctx context.Context, s Requests) (*Change, error) {
	ctx, listed := context.WithCancel(ctx)
	defer listed()
	var first *Change
	err := s.Follow(ctx, func(c Change) { first = cmp.Or(first, &c); listed() })
	if first == nil {
		return nil, err
	}
	return first, nil
}
