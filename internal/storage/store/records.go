package store

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
)

// Digest is unnamed so that other packages' digests can be assigned to and from it.
type Digest = [32]byte

var (
	// ErrUnavailable means that no store could answer before the context ended.
	// A write may have happened, or may yet.
	ErrUnavailable = &rpc.Error{Code: "unavailable", Message: "the stores could not be reached"}
	// ErrFull means that too few stores have room for new work.
	ErrFull = &rpc.Error{Code: "full", Message: "the stores' disks are full"}
	// ErrBusy means that the stores are too far behind to be sent the request, so it was not recorded.
	ErrBusy = &rpc.Error{Code: "busy", Message: "the stores are too slow for more work"}
	// ErrSwitched means that a request or a switch was not recorded because the version that it names is no longer
	// active. Repeating the same call can't succeed.
	ErrSwitched = &rpc.Error{Code: "switched", Message: "the model's active version has changed"}
	ErrNotFound = &rpc.Error{Code: "not-found", Message: "not found"}
	// ErrInvalid means that the call can't succeed, on any store.
	ErrInvalid = &rpc.Error{Code: "invalid", Message: "invalid call"}
	// ErrWentBack means that the stores have lost something that they had acknowledged, and that a gateway has shown them so.
	ErrWentBack = &rpc.Error{Code: "went-back", Message: "the stores have gone back to an older state, and wait for an operator"}
	// ErrCold and ErrColdLost come with ErrUnavailable, for a segment that the built-in stores have moved. Only the second is the bucket's own word.
	ErrCold     = &rpc.Error{Code: "cold", Message: "old results can't be read from the cold bucket"}
	ErrColdLost = &rpc.Error{Code: "cold-lost", Message: "the cold bucket has lost"}
	// ErrNewIncarnation means that an operator has undone some of what was committed. Segments' numbers
	// and requests' IDs may now be used again, so nothing read earlier holds.
	ErrNewIncarnation = errors.New("the stores have begun a new incarnation")
)

// Unavailable returns an ErrUnavailable that names its cause.
func Unavailable(cause error) error {
	if errors.Is(cause, ErrFormat) {
		return fmt.Errorf("%w: %w", ErrUnavailable, cause)
	}
	err := fmt.Errorf("%w: %v", ErrUnavailable, cause)
	if IsLoss(cause) {
		return loss{err}
	}
	return err
}

// MissingCode is that of an rpc.Error which says that some storage has answered, and has no sound copy of what was asked for.
const MissingCode = "missing"

type loss struct{ error }

func (l loss) Unwrap() error { return l.error }

// IsLoss reports whether a read's last attempt failed for want of a copy, and not of an answer. It is only a hint.
func IsLoss(err error) bool {
	_, ended := errors.AsType[loss](err)
	return ended || errors.Is(err, ErrColdLost) || errors.Is(err, &rpc.Error{Code: MissingCode})
}

// A Key names a request.
type Key struct {
	_          struct{} `cbor:",toarray"`
	Tenant, ID string
}

// Job returns the key of the job that a line's key names.
func (k Key) Job() Key {
	name, _, _ := strings.Cut(k.ID, "/")
	return Key{Tenant: k.Tenant, ID: name}
}

// A Header is what is remembered of a request for good.
type Header struct {
	_               struct{} `cbor:",toarray"`
	Key             Key
	ModelName       string
	Model           Digest // the model commitment
	InputCommitment Digest
	// Fingerprint is a digest of the salt and values as they were submitted. With
	// ModelName, it tells a resubmission from a conflict.
	Fingerprint Digest
}

// shownFingerprint is how many bytes of a fingerprint an abridged header has. They tell apart two histories' requests with one key.
const shownFingerprint = 4

// Abridged returns as much of a header as a segment shows the stores. The rest is in its payload.
func (h Header) Abridged() Header {
	h.InputCommitment = Digest{}
	clear(h.Fingerprint[shownFingerprint:])
	return h
}

// A Request is the record of an accepted request, kept until it has an outcome.
type Request struct {
	Header   Header
	Codes    []byte
	Raw      Digest    // blinds the input commitment, so it must go when the codes do
	Accepted time.Time // by the accepting gateway's wallclock.Clock
	// Expires is the LeaderRecord's Served at which the request is to fail. Release 0.1.0 stored none.
	Expires time.Duration `cbor:",omitempty"`
	// Due is when it should have its result, by the clock of Accepted. Release 0.1.0 stored neither that nor a class.
	Class service.Class `cbor:",omitempty"`
	Due   time.Time     `cbor:",omitzero"`
	// Lane is what admission decided. A job's lines are always ordinary.
	Lane service.Lane `cbor:",omitempty"`
	// Length is a lone request's class of length, or 0 for its version's longest or only one. A scheduler queues by it before it has the card.
	Length int `cbor:",omitempty"`
	// Line is its number in its job, from 1, or 0 for a lone request. A line's ID is the job's name, a slash and its own.
	Line int `cbor:",omitempty"`
	// Trace is the traceparent of the call that brought it, if that is being traced. Package vault encrypts it.
	Trace string `cbor:"-" json:"-"`
	// Unless, if it is set, is a key of the same tenant that must be Absent for the request to be recorded. The stores don't keep it.
	Unless Key `cbor:"-" json:"-"`
	// Period is set by package vault. The stores don't record a request whose period is before the time of Log.Expired.
	Period Period `cbor:",omitzero"`
	// Ciphertext is set by package vault, for the stores alone. With Codes it is the encryption of the codes, Raw, the ID and any Trace.
	Ciphertext []byte `cbor:"Sealed,omitempty"`
}

// CheckAccept returns ErrInvalid unless the requests are all for v, have different keys, and fit in one commit.
func CheckAccept(rs []Request, v Version) error {
	keys, size := make(map[Key]bool, len(rs)), 0
	for _, r := range rs {
		if r.Header.Model != v.Model || len(r.Codes) > MaxCodes || keys[r.Header.Key] {
			return fmt.Errorf("%w: a request is too large, for another version, or given twice", ErrInvalid)
		}
		keys[r.Header.Key], size = true, size+len(r.Codes)
	}
	if len(rs) == 0 || len(rs) > MaxTogether || size > MaxCodesTogether {
		return fmt.Errorf("%w: one commit can't take %d requests of %d bytes", ErrInvalid, len(rs), size)
	}
	return nil
}

// An Outcome decides one request. A segment shows its header Abridged.
type Outcome struct {
	_ struct{} `cbor:",toarray"`
	// Header has the job's key if the request is a line.
	Header Header
	Line   int
	Class  service.Class
	// Failure, if not empty, says why there is no result.
	Failure string
	// Leaf is the hash of its record in the transparency log.
	Leaf Digest
	// Cost is a result's share of its batch's processor time.
	Cost time.Duration
	// Row is a result's slot in its batch. Only a segment of format 1 shows it.
	Row int `cbor:"-"`
	// Generation is that of its request's Period, for package vault.
	Generation uint32 `cbor:"-"`
}

// A State is how far a request has come.
type State uint8

const (
	Absent State = iota // it has certainly not been accepted
	Open
	Decided
)

// A Status is what is known of a request. Of a decided one the stores know only its key and its Segment: package vault reads the rest there.
type Status struct {
	State  State
	Header Header // unless Absent
	// Accepted is set if the request is Open. Fresh says that this call of Accept recorded the request. If the
	// request is Decided already, it says only that this call may have.
	Accepted time.Time
	Fresh    bool
	// Generation is that of an open request's Period.
	Generation uint32 `cbor:",omitempty"`
	// If it is Decided: the number of the segment, and the Outcome's fields.
	Segment uint64
	Row     int
	Failure string
}

// DecidedIn is the status that the stores give a request which a segment decides.
func DecidedIn(segment uint64, key Key) Status {
	return Status{State: Decided, Header: Header{Key: key}, Segment: segment}
}

// Known reports whether the request has been accepted.
func (s Status) Known() bool { return s.State != Absent }

// A Batch records which requests are being proved together, so that the next
// scheduler can go on with the same statements.
type Batch struct {
	ID      string // the scheduler's choice; never reused
	Model   Digest
	Rows    int
	Slices  int // its cut's number, as receipt.CutOf gives it
	Seed    Digest
	Members []Key // in the order of their rows
	// Pieces are those that have lines among the members. A line counts as an open member while its job is open.
	Pieces []Digest `cbor:",omitempty"`
	// These are set by package vault, for the stores alone. Ciphertext is the encryption of the whole record.
	Period     Period `cbor:",omitzero"`
	Ciphertext []byte `cbor:"Sealed,omitempty"`
}

// A Change is news of the undecided requests. Apply its fields in their order.
type Change struct {
	// Reset says to forget all earlier changes: Accepted lists every undecided
	// request, and Batches every recorded batch. Some of a batch's members may
	// have been decided.
	Reset    bool
	Batches  []Batch
	Accepted []Request // about oldest first
	Decided  []Key     // some may have come and gone without being Accepted
	// Open is how many undecided requests the store had at that moment, or 0 if it didn't count them. The changes
	// may briefly add up to fewer, since they omit requests that were being decided just then.
	Open int
	// Jobs is nil if none has changed. Their lines are in none of the fields above, except as members of Batches.
	Jobs *JobNews
	// AsOf is a time, by the follower's clock, before which every request that was accepted has now been told of.
	// It is zero if more are known to follow.
	AsOf time.Time
}

// Health is the state of the stores as a whole.
type Health struct {
	// Ready says that a request could be accepted, and Sound that every store votes, has a copy of everything, and knows of no damage.
	// Redundant says that there is also more than one store, and that none is Unchecked or Lossy.
	Ready, Sound, Redundant bool
	// Restartable says that any one of the stores that answer may restart, even empty. That is also so if they are Sound.
	Restartable bool
	// NoBucket says that the external store's bucket can't be read or written to. No outcome can be recorded then,
	// though the database may answer.
	NoBucket bool
	Stores   []StoreHealth
}

// BucketName is the name of the external store's bucket, among Health.Stores.
const BucketName = "bucket"

// The phases of a store.
const (
	Unreachable = "unreachable"
	Waiting     = "waiting" // it does not vote, and there is no quorum to join
	Joining     = "joining"
	Voting      = "voting"
	Serving     = "serving" // of a database or a bucket, which are otherwise Unreachable or Waiting
)

// StoreHealth is what one store says of itself.
type StoreHealth struct {
	Name  string `json:"name"`
	Phase string `json:"phase"`
	// Incarnation counts the restores and go-ons that the store knows of, from 1.
	Incarnation uint64 `json:"incarnation"`
	// Quorum says that it has just heard from a majority, and CaughtUp that its
	// archive holds all that had been committed by then.
	Quorum   bool `json:"quorum"`
	CaughtUp bool `json:"caught_up"`
	// LacksOnlyLost says that it would be caught up, but for pieces and inactive versions' files that no store has.
	LacksOnlyLost bool `json:"lacks_only_lost,omitempty"`
	// Sound says that it has read its newest files, knows of no damage, and has a majority's state.
	Sound    bool   `json:"sound"`
	Full     bool   `json:"full"`
	Segments uint64 `json:"segments"`
	Detail   string `json:"detail,omitempty"`
	// Unchecked says that it has not read all of its files since it started.
	Unchecked bool `json:"unchecked,omitempty"`
	// Lossy says that some segment lacks outcomes which should be there, and that no store has them.
	Lossy bool `json:"lossy,omitempty"`
	// Cold is the last segment that it has moved to the cold bucket.
	Cold uint64 `json:"cold,omitempty"`
	// InBackup is the last segment that it has yet to copy from the locked backup that the cluster was restored from.
	InBackup uint64 `json:"in_backup,omitempty"`
	// LostModel says that no store has some file of an active version, since a go-on gave it up or the bucket has lost it.
	LostModel bool `json:"lost_model,omitempty"`
	// InPact says that it shuts out the stores that were away. Guarantor says that it can vouch for another's restart without them.
	InPact    bool `json:"in_pact,omitempty"`
	Guarantor bool `json:"guarantor,omitempty"`
}
