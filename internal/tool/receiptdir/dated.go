package receiptdir

// This file keeps the witnesses' dates of a folder's batches. A date is kept beside the batch's first inclusion file, and never
// replaced, since the earliest is worth the most.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

const datedDir = "dated"

func (r *Reader) datedPath(name receipt.Digest) string {
	return filepath.Join(r.dir, datedDir, name.String())
}

// sharedInclusion returns an inclusion file with no leaf.
func (r *Reader) sharedInclusion(ctx context.Context, name receipt.Digest) (*logproof.Inclusion, error) {
	shared, err := r.part(ctx, name)
	if err != nil {
		return nil, err
	}
	return logproof.ParseInclusion(shared.Bytes())
}

// DatedInclusion is Inclusion, under the cosigned checkpoint if the entry's batch has one.
func (r *Reader) DatedInclusion(ctx context.Context, e *Entry) ([]byte, error) {
	file, err := r.Inclusion(ctx, e)
	if err != nil {
		return nil, err
	}
	shared, err := ReadFile(r.datedPath(e.Log), logproof.MaxInclusionSize)
	if errors.Is(err, fs.ErrNotExist) {
		return file, nil
	} else if err != nil {
		return nil, err
	}
	first, _ := logproof.ParseInclusion(file) // which Inclusion has just made
	dated, err := logproof.ParseInclusion(shared)
	if err != nil || dated.Entry != first.Entry || dated.Index != first.Index {
		return nil, fmt.Errorf("%s is damaged: put it back from a copy, or delete it and date the folder again", r.datedPath(e.Log))
	}
	dated.Leaf = first.Leaf
	return dated.Bytes(), nil
}

// Date passes each batch's inclusion file that has no date yet to date, a few at once, and keeps what that returns. It goes on
// after logproof.ErrNotIncluded, which a batch gets that a restore has lost, and counts those batches as left.
func (w *Writer) Date(ctx context.Context, date func(ctx context.Context, inclusion []byte) ([]byte, error)) (dated, left int, _ error) {
	r, dir := w.reader, filepath.Join(w.reader.dir, datedDir)
	parts, err := os.ReadDir(filepath.Join(r.dir, sharedDir))
	if err = errors.Join(err, durable.MakeDir(dir), removePartial(dir)); err != nil {
		return 0, 0, err
	}
	var kept, lost atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(4)
	for _, part := range parts {
		name, err := receipt.ParseDigest(part.Name())
		if _, missing := os.Stat(r.datedPath(name)); err != nil || missing == nil || ctx.Err() != nil {
			continue
		}
		file, err := ReadFile(r.partPath(name), logproof.MaxInclusionSize) // which refuses a seal unread
		if err != nil || !logproof.IsInclusion(file) {
			continue
		}
		group.Go(func() error {
			switch file, err := date(ctx, file); {
			case errors.Is(err, logproof.ErrNotIncluded), errors.Is(err, logproof.ErrMalformed):
				lost.Add(1)
				return nil
			case err != nil:
				return err
			default:
				kept.Add(1)
				return durable.WriteFile(r.datedPath(name), file)
			}
		})
	}
	err = group.Wait()
	return int(kept.Load()), int(lost.Load()), err
}
