package modelfile

import (
	"context"
	"errors"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// codesFile is one of a version's files if its trees take a categorical column's codes. The card can't say so, since the same ONNX
// file would then get another commitment than it has had.
const codesFile = "codes"

// NoteCodes stores the note that a version takes codes, unless it is there.
func NoteCodes(ctx context.Context, stores store.Models, model store.Digest) error {
	if noted, _ := TakesCodes(ctx, stores, model); noted {
		return nil
	}
	return stores.PutFile(ctx, model, codesFile, []byte(codesFile))
}

// TakesCodes reports whether a version has that note.
func TakesCodes(ctx context.Context, stores store.Models, model store.Digest) (bool, error) {
	_, err := stores.File(ctx, model, codesFile)
	if errors.Is(err, store.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}
