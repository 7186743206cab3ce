package store

import (
	"context"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/node/rpc"
)

// A Format says which releases may use a ledger. Only a migration raises it, and it goes back only with the rest of the ledger.
//
// A node of an earlier release would pass over what it does not know, and so free an ID or undo an erasure. A node of this release
// would rely on work that a killed migration has not done. So a migration first raises the number by one, which shuts both out, and
// by one more when it is complete.
type Format int

const (
	// Unnumbered is the format of the releases before 0.3.0.
	Unnumbered Format = 0
	// FirstNumbered is the format of release 0.3.0. The one below it is that release's Migrating.
	FirstNumbered Format = 2
	// Migrating is the format of a ledger in which this release has written, and which no node may use yet.
	Migrating = CurrentFormat - 1
	// CurrentFormat is the only format that this release's gateways and schedulers use.
	CurrentFormat Format = 4
)

// ErrFormat means that the storage is not of the CurrentFormat. It comes with ErrUnavailable.
var ErrFormat = &rpc.Error{Code: "format", Message: "the storage is of another release's format"}

// Check returns an ErrFormat that says what to do, unless f is the CurrentFormat.
func (f Format) Check() error {
	refusal := func(why string) error { return &rpc.Error{Code: ErrFormat.Code, Message: why} }
	switch {
	case f > CurrentFormat:
		return refusal(fmt.Sprintf("a later release has migrated the storage to format %d: run that release", f))
	case f < CurrentFormat:
		return refusal("the storage is of an earlier release, or its migration is not complete: stop the nodes, and run `sliceproof store migrate`")
	}
	return nil
}

// Restored is the format of a ledger that this release has written from Contents of format f. Earlier releases can't use that ledger.
func (f Format) Restored() Format { return max(f, Migrating) }

// A Formatted ledger has a Format. Only an operator may make the call.
type Formatted interface {
	// RaiseFormat raises the format to at least the given one, and returns the format as it then is. Unnumbered changes nothing.
	RaiseFormat(ctx context.Context, to Format) (Format, error)
}
