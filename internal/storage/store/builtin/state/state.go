// Package state is what the stores replicate: the open requests, the head of the log of outcomes, the
// catalog, the tokens and the leader. It is one deterministic function, Apply, over a Pebble database.
//
// It promises that the same commands give the same keys, values and results on every store. So Apply reads
// no clock, and knows nothing of how far this store's archive has got. These invariants hold after each command:
//
//  1. A request's key has an entry from its acceptance until the horizon passes its segment. Later it is
//     only in the archives. So a command that accepts requests says up to which segment its proposer has
//     looked there, and is refused if that is short of the horizon.
//  2. A request's summary and its record, which has the input, are there exactly while the request is open.
//  3. Meta.Sum is the sum of the hashes of all other keys and values. So a copy of the state can be checked
//     by itself, and two stores can compare their states by comparing their Metas.
//  4. A job has a record from its acceptance until a segment files it. Later it is only in the archives. So a command that
//     accepts a job says up to which segment its proposer has looked there, and is refused if that is short of Meta.Filed.
//
// It imports packages store, builtin, kv and recovery.
package state

import (
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
)

// version is that of the keys and their values. Each command has its own, and testdata has examples of those.
const version = 1

// Meta is the part of the state that has a fixed size.
type Meta struct {
	Version int
	Format  store.Format `cbor:",omitempty"`
	// Applied is the last entry of the Raft log that the state reflects.
	Applied recovery.Position
	// Incarnation is the last one whose Begin has been applied.
	Incarnation recovery.Incarnation
	// Epoch changes whenever a store may have lost its copies of segments and blobs (see Barrier), and when a job is given up.
	Epoch uint64

	// Head is the last segment, and Time its time.
	Head store.Head
	Time time.Time
	// Horizon is the last segment whose requests have no entries.
	Horizon uint64
	// Expired is that of store.Log. It is never beyond the horizon.
	Expired store.Position `cbor:",omitzero"`

	// Sequence counts the requests that have been accepted. Open and OpenBytes measure the records that are left.
	Sequence        uint64
	Open, OpenBytes int64
	// Files is the index of the entry that last changed the models' files, the jobs' pieces or the keyring.
	Files uint64
	// Jobs counts the uploads and the changes to jobs, and so numbers them.
	Jobs uint64 `cbor:",omitempty"`
	// Filed is the last segment that may have filed a job, and Reach is that of store.JobCounts.
	Filed, Reach uint64 `cbor:",omitempty"`
	// Promises counts the changes that were acknowledged as durable. It says nothing of which: see store.Contents.Includes.
	Promises uint64
	// Branch is that of the last promise, and NextBranch that of the next, if it is another: see recovery.Point.
	Branch, NextBranch uint64 `cbor:",omitempty"`
	// Voted has the latest generation of each store that has voted.
	Voted recovery.Generations `cbor:",omitzero"`
	Sum   uint64
	// Converted says that the keyring does: see store.Disposal.
	Converted bool `cbor:",omitempty"`
	// Stop is zero unless one has been applied in this incarnation.
	Stop Stop `cbor:",omitzero"`
	// Sealed says that the cluster has moved to other storage, by that Seal.
	Sealed bool `cbor:",omitempty"`
	Seal   Seal `cbor:",omitzero"`
}

// OnlyOurs reports whether no earlier release can run on the state any more. Until then a command must have no field that such a release
// would pass over, or the stores' states could come to differ.
func (m Meta) OnlyOurs() bool { return m.Format >= store.Migrating }

// A Digest stands for a whole state. It guards against damage, and not against an adversary.
type Digest uint64

func (m *Meta) digest() Digest { return Digest(xxhash.Sum64(codec.Marshal(m))) }

func hash(key, value []byte) uint64 {
	var h xxhash.Digest
	h.ResetWithSeed(uint64(len(key)))
	h.Write(key)
	h.Write(value)
	return h.Sum64()
}

// A table is the first byte of some keys. The state has all keys that begin with a lower-case
// letter, and leaves the rest of the database to the Raft log.
type table byte

const (
	activeTable    table = 'a' // by a name or a store.Slot, its store.Version
	batchTable     table = 'b' // by its ID, an encoded store.Batch
	holdingTable   table = 'c' // by a tenant, its holding
	openJobTable   table = 'd' // by an open job's key, an openJob
	endedJobTable  table = 'e' // by the segment in which a job ended, and its number, its key
	fileTable      table = 'f' // by a model and a name, a builtin.FileBlobs
	summaryTable   table = 'h' // by its sequence number, an open request's summary
	issuedTable    table = 'i' // by a token's hash, its tenant
	jobTable       table = 'j' // by a job's key, its store.JobStatus
	entryTable     table = 'k' // by a request's key, an entry
	leaderTable    table = 'l' // the store.LeaderRecord
	metaTable      table = 'm' // the Meta
	cachedTable    table = 'n' // by a model and a name, whatever was put
	recordTable    table = 'o' // by its sequence number, an open store.Request, encoded
	publishedTable table = 'p' // by a model and a name, a publication
	jobOrderTable  table = 'q' // by a tenant and a job's number, the job's name
	recentTable    table = 'r' // by the number of a segment after the horizon, the keys that it decides
	verdictTable   table = 's' // by a switch's or a retirement's ID, nothing if it was made, or else wasRefused
	limitsTable    table = 't' // by a tenant and a serial number, its store.Limits
	uploadTable    table = 'u' // by its number, a store.UploadRecord
	revokedTable   table = 'v' // by a token's hash, nothing
	lifeTable      table = 'w' // by a model, its store.Life
	unlinkedTable  table = 'x' // by a model, a name and some blobs, a builtin.FileBlobs that has been replaced or dropped
	keyringTable   table = 'y' // the store.Keyring
	branchTable    table = 'z' // by a branch that has ended, its last recovery.Point
)

var firstKey, afterLastKey = []byte{'a'}, []byte{'z' + 1}

func (t table) key(name string) []byte { return append([]byte{byte(t)}, name...) }

func (t table) numbered(n uint64) []byte { return binary.BigEndian.AppendUint64([]byte{byte(t)}, n) }

func (t table) ofModel(model store.Digest, name string) []byte { return t.key(string(model[:]) + name) }

func fileKey(p store.ModelKey) []byte { return fileTable.ofModel(p.Model, p.Name) }

func entryKey(k store.Key) []byte { return entryTable.of(k) }

func (t table) of(k store.Key) []byte {
	key := append(make([]byte, 0, 3+len(k.Tenant)+len(k.ID)), byte(t))
	key = binary.AppendUvarint(key, uint64(len(k.Tenant)))
	return append(append(key, k.Tenant...), k.ID...)
}

// An entry is what is known under a request's key: where its record is, or else where its outcome is.
// Entries are small, since their keys come in no order, and so Pebble rewrites them often.
type entry struct {
	_        struct{} `cbor:",toarray"`
	Segment  uint64   // zero while it is open
	Sequence uint64
	// Size is that of its record, and Sum what its record and summary add to Meta.Sum. So neither
	// need be read to be deleted.
	Size int
	Sum  uint64
}

// A summary is what a read of an open request needs. It is kept apart from the input, which may be large.
type summary struct {
	_        struct{} `cbor:",toarray"`
	Header   store.Header
	Accepted time.Time
}

// encodeSummary puts a request's generation after its summary, unless that is the first.
func encodeSummary(r *store.Request) []byte {
	return store.AppendGeneration(codec.Marshal(summary{Header: r.Header, Accepted: r.Accepted}), r.Period.Generation)
}

type publication struct {
	Name  string
	Model store.Digest
	Index uint64 // orders a name's publications
}
