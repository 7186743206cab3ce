package blobs

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
)

// PieceFolder begins the name of every job's piece.
const PieceFolder = "pieces/"

// PieceName names the object that holds a piece.
func PieceName(hash store.Digest) string { return PieceFolder + hex.EncodeToString(hash[:]) }

// ReadPiece returns a piece only if it matches its hash.
func (b *Bucket) ReadPiece(ctx context.Context, hash store.Digest) ([]byte, error) {
	data, err := b.Get(ctx, PieceName(hash))
	if err == nil && sha256.Sum256(data) != hash {
		return nil, fmt.Errorf("%s is %w", PieceName(hash), bucket.ErrDamaged)
	}
	return data, err
}

// ListPieces lists all that the bucket has.
func (b *Bucket) ListPieces(ctx context.Context) (hashes []store.Digest, _ error) {
	for object, err := range b.List(ctx, PieceFolder, "") {
		if err != nil {
			return nil, err
		}
		if hash, err := hex.DecodeString(strings.TrimPrefix(object, PieceFolder)); err == nil && len(hash) == sha256.Size {
			hashes = append(hashes, store.Digest(hash))
		}
	}
	return hashes, nil
}

// DeletePiece does nothing if the piece is not there.
func (b *Bucket) DeletePiece(ctx context.Context, hash store.Digest) error {
	return b.Delete(ctx, PieceName(hash))
}
