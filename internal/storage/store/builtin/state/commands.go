package state

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
)

// A Command is one entry of the Raft log. One of its fields is set. Applying it twice does no harm. Records that
// Apply only stores are encoded by the proposer, so that every store keeps the same bytes.
type Command struct {
	Accept  *Accept                `cbor:"1,keyasint,omitempty"`
	Commit  *Commit                `cbor:"2,keyasint,omitempty"`
	Batch   *Batch                 `cbor:"3,keyasint,omitempty"`
	Link    *Link                  `cbor:"4,keyasint,omitempty"`
	Cached  *builtin.CachedValue   `cbor:"5,keyasint,omitempty"`
	Catalog *builtin.CatalogUpdate `cbor:"6,keyasint,omitempty"`
	Tokens  *store.Tokens          `cbor:"7,keyasint,omitempty"`
	Elect   *store.ElectRequest    `cbor:"8,keyasint,omitempty"`
	Barrier *Barrier               `cbor:"9,keyasint,omitempty"`
	Begin   *Begin                 `cbor:"10,keyasint,omitempty"`
	Seal    *Seal                  `cbor:"11,keyasint,omitempty"`
	Stop    *Stop                  `cbor:"12,keyasint,omitempty"`
	Keyring *store.Keyring         `cbor:"13,keyasint,omitempty"`

	Upload    *Upload    `cbor:"14,keyasint,omitempty"`
	AcceptJob *AcceptJob `cbor:"15,keyasint,omitempty"`
	// CancelNamed cancels whichever job has a name. It is only in the logs of earlier releases.
	CancelNamed *store.Key            `cbor:"16,keyasint,omitempty"`
	CancelJob   *builtin.Cancellation `cbor:"17,keyasint,omitempty"`

	Life *store.LifeChange `cbor:"20,keyasint,omitempty"`
	// Format raises Meta.Format. No earlier release can apply it.
	Format *store.Format `cbor:"21,keyasint,omitempty"`
	GiveUp *GiveUp       `cbor:"30,keyasint,omitempty"`
}

// A Result is what Apply tells a command's proposer.
type Result struct {
	// Refused says that the command's condition did not hold, and that it changed nothing.
	Refused bool
	// Overtaken says that a switch was refused because the version that it follows is not the active one.
	Overtaken bool
	// Sealed says that the command came after a Seal, and that it changed nothing.
	Sealed bool
	// Stopped says that the command came after a Stop, and that it changed nothing.
	Stopped bool
	// Recorded says which candidates of an Accept were recorded.
	Recorded []bool
	// Leader is the record that an Elect left.
	Leader store.LeaderRecord
	// A command about a job has the Upload that it began, the Job as it left it, or the error that store.Jobs gives.
	Upload store.Upload
	Job    *store.JobStatus
	Err    error
}

// Accept records each candidate whose key is new and whose version is active. None of them has an
// outcome in the segments up to Checked. It is refused if that is short of the horizon.
type Accept struct {
	Checked    uint64
	Candidates []Candidate
	// With says, by a candidate's index, how many after it are recorded together with it, or else none of them.
	With map[int]int `cbor:",omitempty"`
	// Unless has, by a candidate's index, a key that must be new too. That key has no outcome up to Checked either.
	Unless map[int]store.Key `cbor:",omitempty"`
	// Expired is the time of Meta.Expired as the proposer had it, before which no candidate's period comes. It is refused if that has changed.
	Expired int64 `cbor:",omitempty"`
}

// A Candidate is a request that may be recorded.
type Candidate struct {
	_               struct{} `cbor:",toarray"`
	Key             store.Key
	ModelName       string
	Model           store.Digest
	Since           int64
	Summary, Record []byte
}

// NewCandidate encodes a submission.
func NewCandidate(s *builtin.Submission) Candidate {
	h := s.Request.Header
	return Candidate{
		Key: h.Key, ModelName: h.ModelName, Model: h.Model, Since: s.Since,
		Summary: encodeSummary(&s.Request), Record: codec.Marshal(&s.Request),
	}
}

// Commit is the one decision of some requests. It makes a segment the head, deletes the records of the
// requests that the segment decides, and drops their batches. It is refused unless the head is still Parent
// and the epoch still Epoch.
type Commit struct {
	Parent, Head store.Head
	Epoch        uint64
	Time         time.Time
	Decided      []store.Key
	Lines        []store.Decision `cbor:",omitempty"`
	Batch        string           // in the logs of release 0.1.0
	Batches      []string         `cbor:",omitempty"`
	// Horizon is the segment up to which the requests' entries are now to be deleted.
	Horizon uint64
	// Expiry is the segment's.
	Expiry store.Position `cbor:",omitzero"`
	// Filed are the jobs whose records the segment has.
	Filed []FiledJob `cbor:",omitempty"`
}

// window is how many segments a proposer's archive may be behind before its Accept is refused.
const window = 32

// NewCommit returns the command that appends a segment, which has that head, to the log in a state.
func NewCommit(at Meta, s *store.Segment, head store.Head, batches []string) *Commit {
	return &Commit{
		Parent: store.Head{Number: s.Number - 1, Hash: s.Parent}, Head: head, Epoch: at.Epoch, Time: s.Time,
		Decided: store.Keys(s.Outcomes), Lines: store.Decisions(s.Outcomes),
		Batches: batches, Horizon: head.Number - min(head.Number, window), Expiry: s.Expiry, Filed: filedJobs(s.Filed),
	}
}

// Batch keeps an encoded store.Batch, or with no Record drops it.
type Batch struct {
	ID     string
	Record []byte
}

// Link names the blobs of a model's file. It is refused unless the epoch is still Epoch.
type Link struct {
	Epoch uint64
	List  builtin.FileBlobs
	// NoteReplaced is unset only in the logs of release 0.1.0, which must give the state that they gave then.
	NoteReplaced bool `cbor:",omitempty"`
}

// Barrier changes the epoch.
//
// A store may take its copy of a segment, lose its disk, and be reported redundant again, all before the
// segment's Commit. That copy must not count towards a majority. So a proposer reads the epoch before it
// makes copies, and a store changes the epoch before it asks what it should hold.
//
// Every store commits one before it answers. If Meta.OnlyOurs, it also has a random Branch for the promises that follow (see
// recovery.Point), and the proposer's own generation in Voted.
type Barrier struct {
	Branch uint64               `cbor:",omitempty"`
	Voted  recovery.Generations `cbor:",omitzero"`
}

// Begin is an incarnation's first command. It gives up the segments after Head and the files in Lost,
// which no store has, and the jobs that need those segments or LostPieces. It is refused if the incarnation has begun already.
type Begin struct {
	Incarnation recovery.Incarnation
	Head        store.Head
	Lost        []store.ModelKey
	LostPieces  []store.Digest `cbor:",omitempty"`
	// Orphans stand in for the records that the segments after Head had filed.
	Orphans []store.JobStatus `cbor:",omitempty"`
}

// Seal ends the stores' history for good. Only release 0.1.0 proposed it, for a move to other storage. No later command raises
// Meta.Promises. It is refused unless the state has made exactly the promises of a backup, and if there is another seal.
type Seal struct {
	Incarnation        recovery.Incarnation
	Head               store.Head
	Sequence, Promises uint64
	// Destination names the one storage in which the history may go on.
	Destination string `cbor:",omitempty"`
}

// SealAt returns the Seal that fits a state, and every later one that has promised nothing more. It has no
// destination unless the state is sealed.
func SealAt(m Meta) Seal {
	if m.Sealed {
		return m.Seal
	}
	return Seal{Incarnation: m.Incarnation, Head: m.Head, Sequence: m.Sequence, Promises: m.Promises}
}

// To returns the same seal for a destination.
func (s Seal) To(destination string) Seal {
	s.Destination = destination
	return s
}

// Fits reports whether a state would take the seal.
func (s Seal) Fits(m Meta) bool { return s == SealAt(m) || !m.Sealed && s.To("") == SealAt(m) }

// Stop records that the stores have lost something that a node had seen. No later command raises Meta.Promises until
// the next Begin. It is refused in any other incarnation.
type Stop struct {
	Incarnation recovery.Incarnation
	Reason      string
	// Missed is what the node had seen, if that is of this incarnation and Meta.OnlyOurs.
	Missed recovery.Point `cbor:",omitzero"`
}

// Err is the store.ErrWentBack of stores that have stopped.
func (s Stop) Err() error {
	return fmt.Errorf("%w: %s. Stop every store and put its newest disk back, or accept the loss with "+
		"`sliceproof store go-on --accept-loss`", store.ErrWentBack, s.Reason)
}

// Encode returns the command's bytes, which begin with their version. Versions 1 and 2 are read alike, since Meta.Format now keeps
// earlier releases out. With 1, the release that wrote a log can still apply what a store adds to it before the migration.
func (c Command) Encode() []byte { return append([]byte{1}, codec.Marshal(c)...) }

// LastVersion is the highest version of a command that this release can apply.
const LastVersion = 2

// ParseCommand undoes Encode.
func ParseCommand(data []byte) (c Command, _ error) {
	if len(data) == 0 || data[0] == 0 || data[0] > LastVersion {
		return c, fmt.Errorf("a command is not of a version up to %d, so this store may need an upgrade", LastVersion)
	}
	return c, codec.Unmarshal(data[1:], &c)
}

// leasePrefixes come after the version in the commands that a lease must know of: a map of one field, and that field's key.
var leasePrefixes = [][]byte{Command{Tokens: &store.Tokens{}}.Encode()[1:3], Command{Stop: &Stop{}}.Encode()[1:3]}

// ParseForLease returns a change of tokens or a Stop, or else false. It does not parse other commands, which may be large.
func ParseForLease(data []byte) (Command, bool) {
	if !slices.ContainsFunc(leasePrefixes, func(prefix []byte) bool { return len(data) > 0 && bytes.HasPrefix(data[1:], prefix) }) {
		return Command{}, false
	}
	c, err := ParseCommand(data)
	return c, err == nil
}

// Promises reports whether a command may raise Meta.Promises.
func (c Command) Promises() bool {
	return c.Accept != nil || c.Commit != nil || c.Link != nil || c.Catalog != nil || c.Tokens != nil ||
		c.Life != nil || c.Keyring != nil || c.AcceptJob != nil || c.CancelNamed != nil || c.CancelJob != nil || c.Format != nil || c.GiveUp != nil
}
