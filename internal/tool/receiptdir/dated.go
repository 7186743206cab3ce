package receiptdir

// This file keeps the witnesses' dates of a folder's batches. A date is kept beside the batch's first inclusion file, and never
// replaced, since the earliest is worth the most. A batch has several if a witness was down at first, or was added later.
// It may have several first files too, since one that is fetched again has the signature of the log's present key.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

const datedDir = "dated"

func (r *Reader) datedPath(name receipt.Digest, number int) string {
	return filepath.Join(r.dir, datedDir, fmt.Sprint(name, ".", number))
}

// sharedInclusion returns an inclusion file with no leaf.
func (r *Reader) sharedInclusion(ctx context.Context, name receipt.Digest) (*logproof.Inclusion, error) {
	shared, err := r.part(ctx, name)
	if err != nil {
		return nil, err
	}
	return logproof.ParseInclusion(shared.Bytes())
}

// dates returns a batch's inclusion files under cosigned checkpoints, with no leaf, in the order in which they were kept.
func (r *Reader) dates(name receipt.Digest, first *logproof.Inclusion) (kept []*logproof.Inclusion, _ error) {
	for {
		path := r.datedPath(name, len(kept))
		file, err := ReadFile(path, logproof.MaxInclusionSize)
		if errors.Is(err, fs.ErrNotExist) {
			return kept, nil
		} else if err != nil {
			return nil, err
		}
		dated, err := logproof.ParseInclusion(file)
		if err != nil || dated.Entry != first.Entry || dated.Index != first.Index || logproof.ClaimedDate(dated.Checkpoint).IsZero() {
			return nil, fmt.Errorf("%s is damaged: put it back from a copy, or delete it and date the folder again", path)
		}
		kept = append(kept, dated)
	}
}

// A firstFile is a batch's inclusion file as it was fetched, with no leaf.
type firstFile struct {
	name receipt.Digest
	text []byte
}

// firstFiles lists those of all the folder's batches.
func (r *Reader) firstFiles() (files []firstFile, _ error) {
	parts, err := os.ReadDir(filepath.Join(r.dir, sharedDir))
	for _, part := range parts {
		name, err := receipt.ParseDigest(part.Name())
		if err != nil {
			continue
		}
		if text, err := ReadFile(r.partPath(name), logproof.MaxInclusionSize); err == nil && logproof.IsInclusion(text) { // which refuses a seal unread
			files = append(files, firstFile{name, text})
		}
	}
	return files, err
}

// namesByIndex lists the first files' names by their places in the log.
func (r *Reader) namesByIndex() (map[int64][]receipt.Digest, error) {
	files, err := r.firstFiles()
	names := map[int64][]receipt.Digest{}
	for _, file := range files {
		if in, err := logproof.ParseInclusion(file.text); err == nil {
			names[in.Index] = append(names[in.Index], file.name)
		}
	}
	return names, err
}

// allFiles returns each inclusion file that the folder has of an entry's batch, dated or not. first is the entry's own.
func (r *Reader) allFiles(ctx context.Context, e *Entry, first *logproof.Inclusion) ([]*logproof.Inclusion, error) {
	own, err := r.dates(e.Log, first)
	names, unlisted := r.firstNames()
	if err := cmp.Or(err, unlisted); err != nil {
		return nil, err
	}
	all := append([]*logproof.Inclusion{first}, own...)
	for _, name := range names[first.Index] {
		other, err := r.sharedInclusion(ctx, name)
		if name == e.Log || err != nil || other.Entry != first.Entry {
			continue
		}
		dates, err := r.dates(name, other)
		if err != nil {
			return nil, err
		}
		all = append(append(all, other), dates...)
	}
	return all, nil
}

// Unlogged counts the receipts that have no inclusion file, and so can't be dated.
func (w *Writer) Unlogged() (n int, _ error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for e, err := range w.reader.All() {
		if err != nil {
			return n, err
		} else if e.Leaf == nil {
			n++
		}
	}
	return n, nil
}

// DatedInclusion is Inclusion, under the earliest of the batch's checkpoints that all the witnesses have cosigned. It also returns
// the time by which they had. Given no witnesses, it takes the date that is said to be earliest, or else the file with no date.
func (r *Reader) DatedInclusion(ctx context.Context, e *Entry, witnesses []logproof.WitnessKey) (_ []byte, earliest time.Time, _ error) {
	file, err := r.Inclusion(ctx, e)
	if err != nil {
		return nil, earliest, err
	}
	first, _ := logproof.ParseInclusion(file) // which Inclusion has just made
	all, err := r.allFiles(ctx, e, first)
	if err != nil {
		return nil, earliest, err
	}
	var lacking error
	for _, in := range all {
		at, err := dateOf(in.Checkpoint, witnesses)
		if err != nil {
			lacking = err
		} else if !at.IsZero() && (earliest.IsZero() || at.Before(earliest)) {
			in.Leaf = first.Leaf
			file, earliest = in.Bytes(), at
		}
	}
	if earliest.IsZero() && lacking != nil {
		return nil, earliest, fmt.Errorf("%w; sliceproof date gets the folder the witnesses' cosignatures", lacking)
	}
	return file, earliest, nil
}

func dateOf(checkpoint []byte, witnesses []logproof.WitnessKey) (latest time.Time, _ error) {
	if len(witnesses) == 0 {
		return logproof.ClaimedDate(checkpoint), nil
	}
	for _, witness := range witnesses {
		_, at, err := witness.Cosignature(checkpoint)
		if err != nil {
			return time.Time{}, err
		} else if at.After(latest) {
			latest = at
		}
	}
	return latest, nil
}

// Date has date put each batch's inclusion file under a cosigned checkpoint, a few at once, and keeps the results. It skips a batch to
// whose dates the checkpoint adds nothing. It goes on after logproof.ErrNotIncluded, which a batch gets that is later than the checkpoint
// or that a restore has lost, and counts such a batch as left unless it has a date already.
func (w *Writer) Date(ctx context.Context, checkpoint []byte, date func(ctx context.Context, inclusion, checkpoint []byte) ([]byte, error)) (dated, left int, _ error) {
	r, dir := w.reader, filepath.Join(w.reader.dir, datedDir)
	files, err := r.firstFiles()
	if err = errors.Join(err, durable.MakeDir(dir), removePartial(dir)); err != nil {
		return 0, 0, err
	}
	var kept, lost atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(4)
	for _, f := range files {
		name, file := f.name, f.text
		if ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			first, err := logproof.ParseInclusion(file)
			if err != nil {
				lost.Add(1)
				return nil
			}
			earlier, err := r.dates(name, first)
			isAsGood := func(in *logproof.Inclusion) bool { return !logproof.AddsDate(checkpoint, in.Checkpoint) }
			if err != nil || slices.ContainsFunc(earlier, isAsGood) {
				return err
			}
			switch file, err := date(ctx, file, checkpoint); {
			case errors.Is(err, logproof.ErrNotIncluded), errors.Is(err, logproof.ErrMalformed):
				if len(earlier) == 0 {
					lost.Add(1)
				}
				return nil
			case err != nil:
				return err
			default:
				kept.Add(1)
				return durable.WriteFile(r.datedPath(name, len(earlier)), file)
			}
		})
	}
	err = group.Wait()
	return int(kept.Load()), int(lost.Load()), err
}
