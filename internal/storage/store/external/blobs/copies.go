package blobs

// Open work has copies in the bucket. Their folder is within that of the pieces, which are open work's inputs too, and which the
// bucket's keys may delete.

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

const copyFolder, copyFormat = PieceFolder + "open/", copyFolder + "%012d-%012d-%t-%015d-%015d-%x"

// A Copy has some open requests, or one open job, as the database has them.
type Copy struct {
	Requests []store.Request  `cbor:",omitempty"`
	Job      *store.JobStatus `cbor:",omitempty"`
}

// A CopyName says enough of a Copy that a listing shows whether the copy is still needed.
type CopyName struct {
	// The work was open in this incarnation, when the log had Head segments.
	Incarnation, Head uint64
	IsJob             bool
	// First and Last bound the requests' sequence numbers, or are both the job's number.
	First, Last int64
	// hash tells apart two copies that agree in the other fields.
	hash []byte
}

func (n CopyName) String() string {
	return fmt.Sprintf(copyFormat, n.Incarnation, n.Head, n.IsJob, n.First, n.Last, n.hash)
}

// WriteCopy may be repeated.
func (b *Bucket) WriteCopy(ctx context.Context, name CopyName, c Copy) error {
	data := codec.Marshal(c)
	hash := sha256.Sum256(data)
	name.hash = hash[:8]
	return b.Put(ctx, name.String(), data)
}

// ReadCopy takes a name from ListCopies.
func (b *Bucket) ReadCopy(ctx context.Context, name CopyName) (c Copy, _ error) {
	data, err := b.Get(ctx, name.String())
	if err == nil {
		err = codec.Unmarshal(data, &c)
	}
	return c, err
}

// ListCopies returns all names, in the order of their fields.
func (b *Bucket) ListCopies(ctx context.Context) (names []CopyName, _ error) {
	for object, err := range b.List(ctx, copyFolder, "") {
		if err != nil {
			return nil, err
		}
		var n CopyName
		if fmt.Sscanf(object, copyFolder+"%d-%d-%t-%d-%d-%x", &n.Incarnation, &n.Head, &n.IsJob, &n.First, &n.Last, &n.hash); n.String() == object {
			names = append(names, n)
		}
	}
	return names, nil
}
