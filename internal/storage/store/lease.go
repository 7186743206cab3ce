package store

import (
	"fmt"
	"time"
)

const (
	// LeaseTime is how long a gateway may answer after it has begun a Confirm that succeeded. Whoever must be sure that
	// all earlier leases are over waits for LeaseEnd, which allows for a clock that runs a fifth slow.
	LeaseTime = time.Second
	LeaseEnd  = LeaseTime * 5 / 4
	// ProverLeaseTime and ProverLeaseEnd are the same for a scheduler's answers to provers. They are longer, so that a short
	// outage of the stores throws no work away.
	ProverLeaseTime = doubtAfter
	ProverLeaseEnd  = ProverLeaseTime * 5 / 4
	// NewTokenTime and NewTokenEnd are the same for a gateway's word that a token is not valid. They are longer, since
	// a stranger's call may not wait for a renewal.
	NewTokenTime = 4 * time.Second
	NewTokenEnd  = NewTokenTime * 5 / 4
)

// A Lease is what a majority of the stores have told one caller of Confirm. The caller must not change it.
type Lease struct {
	// Mark is the latest state that the Store has seen, and is of the incarnation that the majority are in.
	Mark Mark
	// Tokens are committed. Pending has the tokens and revocations that some store has been sent, and is not known to
	// have committed. Between them they have all that were committed before the call.
	Tokens, Pending Tokens
	// Sum, unless it is zero, is the same only in leases that have the same of both. Those may share them, so nobody may change them.
	Sum uint64
	// Partial says that one of the majority is not voting. Its disk may be old, so they are sure to have only the final revocations.
	Partial bool
	// LossSerial is the Serial of the keyring's GivenUp, as far as the majority have heard.
	LossSerial uint64
}

// A Mark names a committed state. Stores that have not reached it have lost something that they had acknowledged.
type Mark struct {
	Incarnation Incarnation
	// Changes grows with each acceptance, publication, switch and change of tokens.
	Changes uint64
	// Branch tells the built-in stores' changes from as many others, which stores that had gone back have made.
	Branch uint64 `cbor:",omitempty" json:",omitempty"`
	Head   Head
}

// Later returns whichever of two marks is the later. Of two incarnations with one counter, that is the other's.
func (m Mark) Later(other Mark) Mark {
	if other.Incarnation.Counter < m.Incarnation.Counter || other.Incarnation == m.Incarnation && !other.Exceeds(m) {
		return m
	}
	return other
}

// Exceeds reports whether m counts anything that another mark does not.
func (m Mark) Exceeds(other Mark) bool {
	return m.Incarnation.Counter > other.Incarnation.Counter ||
		m.Incarnation == other.Incarnation && (m.Changes > other.Changes || m.Head.Number > other.Head.Number)
}

func (m Mark) String() string {
	return fmt.Sprintf("%d changes and %d segments in incarnation %d", m.Changes, m.Head.Number, m.Incarnation.Counter)
}
