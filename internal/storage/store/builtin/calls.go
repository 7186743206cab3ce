package builtin

import (
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/coalesce"
)

// The calls that a store answers. Each may be repeated, or sent to several stores at once, and a copy may
// arrive long after the caller has had its answer: see the guarantees of store.Store. No prover may make any.
var (
	AcceptCall = call[[]Submission, []Answer]("accept", 16<<20, 20<<20)
	// AcceptAgainCall is AcceptCall for a group that some store may already have proposed.
	AcceptAgainCall = call[[]Submission, []Answer]("accept-again", 16<<20, 20<<20)

	ReadCall      = call[[]store.Key, []store.Status]("read", 0, 4<<20)
	ArchivedCall  = call[[]store.Key, []store.Status]("archived", 0, 4<<20)
	FollowCall    = call[Cursor, Page]("follow", 0, store.MaxSegment)
	BatchCall     = call[BatchUpdate, None]("batch", maxBatch, 0)
	FinishCall    = call[store.Finish, uint64]("finish", store.MaxSegment, 0)
	HeadCall      = call[uint64, uint64]("head", 0, 0)
	SegmentCall   = call[uint64, []byte]("segment", 0, store.MaxSegment+1<<10)
	HeadingsCall  = call[HeadingsQuery, []store.Heading]("headings", 0, store.MaxSegment)
	PositionsCall = call[PositionsQuery, []store.Position]("positions", 0, 0)
	UsageCall     = call[store.UsageQuery, []store.Usage]("usage", 0, store.MaxSegment)
	PutBlobCall   = call[[]byte, None]("blob/put", MaxBlob+1<<10, 0)
	LinkFileCall  = call[FileBlobs, None]("file/link", 0, 0)
	ListFileCall  = call[store.ModelKey, []store.Digest]("file/list", 0, 0)
	GetBlobCall   = call[store.Digest, []byte]("blob/get", 0, MaxBlob+1<<10)
	CachedCall    = call[CachedValue, []byte]("cached", 0, 0)
	CatalogCall   = call[CatalogUpdate, store.Catalog]("catalog", 0, store.MaxSegment)
	LifeCall      = call[store.LifeChange, None]("life", 0, 0)
	TokensCall    = call[store.Tokens, store.Tokens]("tokens", 0, store.MaxSegment)
	ConfirmCall   = call[uint64, Confirmation]("confirm", 0, store.MaxSegment)
	ElectCall     = call[store.ElectRequest, store.LeaderRecord]("elect", 0, 0)
	HealthCall    = call[HealthQuery, store.StoreHealth]("health", 0, 0)
	// SpentCall returns the core-seconds that the store's process has used, for the tenants' bills.
	SpentCall = call[None, float64]("spent", 0, 0)
)

func call[Request, Reply any](name string, maxRequest, maxReply int64) rpc.Method[Request, Reply] {
	return rpc.Method[Request, Reply]{
		Path: "/store/" + name, Callers: []cluster.Role{cluster.Gateway, cluster.Scheduler, cluster.Store, cluster.Admin},
		MaxRequest: maxRequest, MaxReply: maxReply,
	}
}

const (
	// MaxBlob is the size of the pieces in which a model is stored and sent.
	MaxBlob = store.MaxBlob
	// MaxGroup bounds the requests in one ReadCall, and MaxAccepts those in one AcceptCall.
	MaxGroup   = coalesce.MaxGroup
	MaxAccepts = MaxGroup + store.MaxTogether

	maxBatch = 8 << 20
)

// None is an empty message.
type None struct{}

// A HealthQuery may ask a store to look for new damage before it says that it is sound.
type HealthQuery struct {
	SpotCheck bool `cbor:",omitempty"`
}

// A Submission asks to accept Request if its model has been active since Since.
type Submission struct {
	Request store.Request
	Since   int64
	// With is how many of the submissions after it are to be recorded together with it, or else none of them.
	With int `cbor:",omitempty"`
	// Unless is that of the Request, which does not encode it.
	Unless store.Key `cbor:",omitzero"`
	// Expired is the last expired segment that the sender has heard of, and the request is recorded only while that is still the last.
	// Suppose that the sender is told that the ID is taken, and the ID then expires. A late copy of the call would otherwise be recorded.
	Expired uint64 `cbor:",omitempty"`
}

// An Answer is the fate of a Submission. If it is Absent, the version had changed, the stores are Full, or one that was to be
// recorded with it is known, or its Unless is. The submission must be sent again if it has another Expired.
type Answer struct {
	Status  store.Status
	Full    bool
	Expired uint64 `cbor:",omitempty"`
}

// A Cursor is how far a caller of Follow has got. The zero Cursor asks for a listing of all that is open.
type Cursor struct {
	Begun, Listing bool
	Sequence       uint64 // the sequence number of the last accepted request that it has received
	Segment        uint64 // the last segment whose decisions it need not receive
	Jobs           uint64 // the count of the changes to jobs that it has received
}

// A Page is a part of a store.Change, and where to go on from. Its batches and requests are encoded, as the
// stores keep them.
type Page struct {
	Reset             bool
	Batches, Accepted [][]byte
	Decided           []store.Key
	Open              int
	Jobs              *store.JobNews

	Next Cursor
	More bool // the next page is ready
	// Behind says that the page may lack what was accepted in so long a time before the call.
	Behind time.Duration `cbor:",omitempty"`
}

// A HeadingsQuery is the arguments of Headings.
type HeadingsQuery struct {
	First uint64
	Count int
}

// A PositionsQuery is the arguments of Positions.
type PositionsQuery struct {
	Tenant string
	From   store.Position
	Limit  int
}

// A BatchUpdate records Put, or drops the batch whose ID is Drop.
type BatchUpdate struct {
	Put  *store.Batch
	Drop string
}

// FileBlobs says which blobs make up a model file.
type FileBlobs = store.FileBlobs

// A CachedValue is an argument of PutCached. With no Data it asks for the last one.
type CachedValue struct {
	Name store.ModelKey
	Data []byte
}

// A Confirmation is one store's part of a store.Lease. The call gives the Sum of the last one, and the tokens are left
// out if that still holds.
type Confirmation struct {
	Sum             uint64
	Tokens, Pending store.Tokens
	// These are never left out, and the Sum does not cover them. Stores are as this one knows them.
	Stores []cluster.Peer
	Voting bool
	// LossSerial is that of a store.Lease.
	LossSerial uint64 `cbor:",omitempty"`
	// TellsNews says that the next call may give the complement of Sum. If its reply is OnlyNews, that has only the Tokens that are new.
	TellsNews, OnlyNews bool `cbor:",omitempty"`
}

// A CatalogUpdate publishes Model under Name, or with a Switch activates it.
// With no Name it changes nothing.
type CatalogUpdate struct {
	Name  string
	Model store.Digest
	// Switch is the same in every attempt at one store.Switch.
	Switch string
	// After is that of the store.Switch. The switches in the logs of release 0.1.0 have none, and follow any version.
	After   *int64        `cbor:",omitempty"`
	Target  time.Duration `cbor:",omitempty"`
	Tenants []string      `cbor:",omitempty"`
}
