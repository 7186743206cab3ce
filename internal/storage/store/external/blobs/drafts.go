package blobs

import (
	"context"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// Nearly every draft is committed at once, so its object begins within the pieces' folder, where the bucket's keys may delete.
// That folder is for work in progress. The object of a draft that was abandoned moves out of it, and stays for good.
const NewDrafts, AbandonedDrafts = PieceFolder + "drafts/", "drafts/"

// A Draft is a body that no segment may have come to name. It has an empty object.
type Draft struct {
	Body store.Digest
	// Period is the Time of the body's store.Period.
	Period int64
}

// In names the draft's object in one of the two folders.
func (d Draft) In(folder string) string { return fmt.Sprintf("%s%d-%x", folder, d.Period, d.Body) }

// ListDrafts lists those of one folder.
func (b *Bucket) ListDrafts(ctx context.Context, folder string) (drafts []Draft, _ error) {
	for object, err := range b.List(ctx, folder, "") {
		if err != nil {
			return nil, err
		}
		var d Draft
		var hash []byte
		fmt.Sscanf(object, folder+"%d-%x", &d.Period, &hash)
		if copy(d.Body[:], hash); d.In(folder) == object {
			drafts = append(drafts, d)
		}
	}
	return drafts, nil
}
