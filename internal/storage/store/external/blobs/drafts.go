package blobs

import (
	"context"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// draftFolder is within the pieces' folder, where the bucket's keys may delete.
const draftFolder = PieceFolder + "drafts/"

// A Draft is a body that no segment may have come to name. It has an empty object, named by String.
type Draft struct {
	Body store.Digest
	// Period is the Time of the body's store.Period.
	Period int64
}

func (d Draft) String() string { return fmt.Sprintf("%s%d-%x", draftFolder, d.Period, d.Body) }

// ListDrafts lists all that the bucket has.
func (b *Bucket) ListDrafts(ctx context.Context) (drafts []Draft, _ error) {
	for object, err := range b.List(ctx, draftFolder, "") {
		if err != nil {
			return nil, err
		}
		var d Draft
		var hash []byte
		fmt.Sscanf(object, draftFolder+"%d-%x", &d.Period, &hash)
		if copy(d.Body[:], hash); d.String() == object {
			drafts = append(drafts, d)
		}
	}
	return drafts, nil
}
