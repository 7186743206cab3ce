package receiptdir

// A job's receipts have a list of their own, which is written whole and compressed.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json/v2"
	"errors"
	"fmt"
	"io"
	"iter"
	"path/filepath"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// PackedSuffix ends the name of a job's list.
const PackedSuffix = ".receipts.jsonl.zst"

// pageBytes of lines are parsed at once, on all cores.
const window, pageBytes = 1 << 20, 1 << 20

// An Item is a request's receipt, and its inclusion file, which may be nil.
type Item struct {
	Key
	receipt.Parts
	Inclusion *logproof.Proved
}

// Pack writes the named list, in place of any other, if fill adds something and returns nil. It is then durable.
func (w *Writer) Pack(ctx context.Context, name string, fill func(add func([]Item) error) error) error {
	empty := errEmpty
	// The lines of a list that this one replaces are among its own, in the same order.
	nextOld, stop := iter.Pull2(w.reader.Packed(name))
	defer stop()
	old, _, _ := nextOld()
	err := durable.Replace(filepath.Join(w.reader.dir, name+PackedSuffix), func(file io.Writer) error {
		packer, _ := zstd.NewWriter(file, zstd.WithWindowSize(window), zstd.WithEncoderLevel(zstd.SpeedFastest)) // the options are valid
		tails, ids := newTails(), index{}
		err := fill(func(items []Item) error {
			if len(items) > 0 {
				empty = nil
			}
			records, errs := make([]packedRecord, len(items)), make([]error, len(items))
			parallel.For(len(items), func(i int) { records[i].record, errs[i] = w.record(ctx, items[i]) })
			if err := cmp.Or(errs...); err != nil {
				return err
			}
			for i := range records {
				if old != nil && old.Key == items[i].Key {
					w.inherit(ctx, &records[i].record, old)
					old, _, _ = nextOld()
				}
				records[i], ids = tails.pack(records[i].record), ids.with(items[i].ID)
			}
			lines := make([][]byte, len(items)+1)
			parallel.For(len(items), func(i int) { lines[i], errs[i] = json.Marshal(&records[i]) })
			_, err := packer.Write(bytes.Join(lines, []byte("\n")))
			return cmp.Or(cmp.Or(errs...), err)
		})
		stop() // since not every system can replace a file that is open
		if err := cmp.Or(err, packer.Close(), empty); err != nil {
			return err
		}
		_, err = file.Write(ids.frame())
		return err
	})
	if errors.Is(err, errEmpty) {
		return nil
	}
	return err
}

var errEmpty = errors.New("it is empty")

// Reader reads the folder's packed lists and shared parts.
func (w *Writer) Reader() *Reader { return w.reader }

// Packed yields the entries of the named list. An error ends them.
func (r *Reader) Packed(name string) iter.Seq2[*Entry, error] { return r.packedAfter(name, 0) }

// packedAfter passes over so many lines. The next must have no tail from those.
func (r *Reader) packedAfter(name string, passed int) iter.Seq2[*Entry, error] {
	return func(yield func(*Entry, error) bool) {
		path := filepath.Join(r.dir, name+PackedSuffix)
		if err := decompress(path, func(text io.Reader) error { return unpack(text, filepath.Base(path), passed, yield) }); err != nil {
			yield(nil, fmt.Errorf("%q can't be read: %w", path, err))
		}
	}
}

func decompress(path string, read func(text io.Reader) error) error {
	file, err := openPlain(path)
	if err != nil {
		return err
	}
	defer file.Close()
	text, err := zstd.NewReader(file, zstd.WithDecoderMaxWindow(window))
	if err != nil {
		return err
	}
	defer text.Close()
	return read(text)
}

func unpack(text io.Reader, list string, passed int, yield func(*Entry, error) bool) error {
	lines, count := scanPages(text), 0
	for tails := newTails(); lines.Scan(); {
		texts := slices.Collect(bytes.Lines(lines.Bytes()))
		skipped := min(len(texts), max(0, passed-count))
		texts, count = texts[skipped:], count+skipped
		page, errs := make([]packedRecord, len(texts)), make([]error, len(texts))
		parallel.For(len(page), func(i int) { errs[i] = json.Unmarshal(texts[i], &page[i]) })
		for i, packed := range page {
			count++
			r, ok := tails.unpack(packed)
			if !ok || errs[i] != nil || !r.named() {
				return fmt.Errorf("line %d is damaged", count)
			}
			if !yield(&Entry{record: r, List: list, Line: count}, nil) {
				return nil
			}
		}
	}
	if count == 0 {
		return cmp.Or(lines.Err(), errEmpty)
	}
	return lines.Err()
}
