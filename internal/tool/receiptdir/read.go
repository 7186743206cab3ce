// Package receiptdir keeps many receipts in a folder, with each card and each proof
// stored once. These are its files, with those that submit keeps beside them:
//
//   - receipts.jsonl has a line for each receipt: tenant, id, start, own and proof. The receipt is the file
//     shared/<start>, then the bytes that own gives in base64, then the file shared/<proof>. If the log was
//     checked, a line also has log and leaf, which make its inclusion file.
//   - *.receipts.jsonl.zst is the same for one job, compressed with Zstandard. A line leaves out the ends of own
//     and leaf that an earlier line had: see tails.go. It ends with an index: see index.go.
//   - shared/ has each version's card, and each batch's proof and checkpoint. Each file is named by its SHA-256.
//   - dated/ has, under the name of a batch's checkpoint and a number from 0, the same path under checkpoints that witnesses have cosigned.
//   - jobs.jsonl has each job's signed acceptance, with the digest of its lines. acceptances.jsonl has that of each
//     request with no result yet, and is saved twice a second. audit --acceptances reads either.
//   - checkpoint is the largest checkpoint that a run has accepted. checkpoint-before-* is one that was damaged, or
//     that --accept-new-log set aside.
//   - salted-* is an empty file for each tenant. Its name tells one salt key from another, and shows nothing of it.
//   - begun-* is an empty file for each name under which jobs were about to be sent.
//   - set-aside.txt has any lines of receipts.jsonl that were found damaged.
//   - results.jsonl has the scores, and outlines.json says which rows each such file had: see package scorefile.
//
// The folder holds nothing but receipts, so it can be handed to a regulator. The package promises to
// give back each receipt's bytes as they were put in, but not that they verify: whoever reads a
// receipt must check it.
//
// It may import receipt and logproof.
package receiptdir

import (
	"bytes"
	"context"
	"encoding/json/v2"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/cache"
	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

const (
	// ListFile has a line for each receipt.
	ListFile = "receipts.jsonl"
	// sharedDir holds the parts that receipts share, each named by its SHA-256.
	sharedDir = "shared"
)

// A Key names a request. Keys are never used as file names, because some file systems
// would take IDs that differ only in case for one.
type Key struct {
	Tenant string `json:"tenant"`
	ID     string `json:"id"`
}

func (k Key) named() bool { return k.Tenant != "" && k.ID != "" }

// record is a line of the list. Its receipt is the concatenation of the three parts
// that receipt.Split returns.
type record struct {
	Key
	Start receipt.Digest `json:"start"`
	Own   []byte         `json:"own"`
	Proof receipt.Digest `json:"proof"`
	// If it has an inclusion file: that file without its leaf, which a batch shares, and the leaf.
	Log  receipt.Digest `json:"log,omitzero"`
	Leaf []byte         `json:"leaf,omitempty"`
}

// An Entry is a line of the list, which may be damaged.
type Entry struct {
	record
	// List is the name of the file from which it was read, and Line counts from 1.
	List string
	Line int

	text    []byte
	damaged bool
}

// A Reader reads a folder as it was when the Reader was made. Its Receipt method is
// safe for concurrent use.
type Reader struct {
	// Entries are those of ListFile, in order. Lists names the packed lists.
	Entries []*Entry
	Lists   []string

	dir    string
	shared *cache.Cache[receipt.Digest, *receipt.Shared]
	// segments has an opened inclusion file for each shared part of one.
	segments *cache.Cache[receipt.Digest, opened]
	// firstNames calls namesByIndex once.
	firstNames func() (map[int64][]receipt.Digest, error)
}

func newReader(dir string) *Reader {
	r := &Reader{
		dir: dir, shared: cache.New[receipt.Digest, *receipt.Shared](64<<20, time.Hour), segments: cache.New[receipt.Digest, opened](1<<20, time.Hour),
	}
	r.firstNames = sync.OnceValues(r.namesByIndex)
	return r
}

// Read reads a folder's list. It takes no lock and writes nothing.
func Read(dir string) (*Reader, error) {
	r := Look(dir)
	list, err := ReadFile(filepath.Join(dir, ListFile), math.MaxInt64)
	if err != nil && (r.Lists == nil || !errors.Is(err, fs.ErrNotExist)) {
		return nil, err
	}
	r.Entries = parseEntries(list, 1)
	return r, nil
}

// Look is Read for a caller that takes ListFile a page at a time. The Reader has no Entries.
func Look(dir string) *Reader {
	r := newReader(dir)
	for _, path := range durable.Glob(dir, "*"+PackedSuffix) {
		r.Lists = append(r.Lists, strings.TrimSuffix(filepath.Base(path), PackedSuffix))
	}
	return r
}

func parseEntries(lines []byte, first int) (entries []*Entry) {
	for text := range bytes.Lines(lines) {
		entries = append(entries, &Entry{List: ListFile, Line: first + len(entries), text: text})
	}
	parallel.For(len(entries), func(i int) {
		e := entries[i]
		e.damaged = json.Unmarshal(e.text, &e.record) != nil || !e.named() || !bytes.HasSuffix(e.text, []byte("\n"))
	})
	return entries
}

// All yields the entries of every list, and an error for each packed one that can't be read to its end.
func (r *Reader) All() iter.Seq2[*Entry, error] {
	return func(yield func(*Entry, error) bool) {
		for _, e := range r.Entries {
			if !yield(e, nil) {
				return
			}
		}
		for _, name := range r.Lists {
			for e, err := range r.Packed(name) {
				if !yield(e, err) {
					return
				}
			}
		}
	}
}

// Receipt puts an entry's receipt together.
func (r *Reader) Receipt(ctx context.Context, e *Entry) ([]byte, error) {
	parts, err := r.Parts(ctx, e)
	if err != nil {
		return nil, err
	}
	return parts.Bytes(), nil
}

// Parts is Receipt, without a copy of the shared parts.
func (r *Reader) Parts(ctx context.Context, e *Entry) (parts receipt.Parts, err error) {
	if e.damaged {
		return parts, errors.New("the line is damaged, or was cut short")
	}
	if parts.Start, err = r.part(ctx, e.Start); err == nil {
		parts.Seal, err = r.part(ctx, e.Proof)
	}
	parts.Own = e.Own
	return parts, err
}

// Inclusion puts an entry's inclusion file together.
func (r *Reader) Inclusion(ctx context.Context, e *Entry) ([]byte, error) {
	if e.Leaf == nil {
		return nil, errors.New("no inclusion file was kept")
	}
	in, err := r.sharedInclusion(ctx, e.Log)
	if err != nil {
		return nil, err
	}
	in.Leaf, err = logproof.ParseLeaf(e.Leaf)
	return in.Bytes(), err
}

// An opened is a batch's verified inclusion file, and the time by which the witnesses had cosigned it.
type opened struct {
	*logproof.Proved
	witnessedAt time.Time
}

// Logged verifies that the log with the key holds an entry's receipt, and says where. Any witnesses must have dated the receipt.
// A Reader must always be given the same key and witnesses.
func (r *Reader) Logged(ctx context.Context, key *logproof.Key, witnesses []logproof.WitnessKey, e *Entry, parts receipt.Parts) (_ *logproof.Logged, witnessedAt time.Time, _ error) {
	batch, err := r.segments.Get(ctx, e.Log, func(ctx context.Context) (o opened, size int, _ error) {
		inclusion, err := r.Inclusion(ctx, e)
		if len(witnesses) > 0 {
			inclusion, o.witnessedAt, err = r.DatedInclusion(ctx, e, witnesses)
		}
		if err == nil {
			o.Proved, err = key.Open(inclusion)
		}
		return o, len(inclusion), err
	})
	if err != nil {
		return nil, time.Time{}, err
	}
	segment, err := batch.Sibling(e.Leaf)
	if err != nil {
		return nil, time.Time{}, err
	}
	return segment.Logged(), batch.witnessedAt, segment.Receipt(parts, nil)
}

func (r *Reader) part(ctx context.Context, name receipt.Digest) (*receipt.Shared, error) {
	return r.shared.Get(ctx, name, func(context.Context) (*receipt.Shared, int, error) {
		file, err := ReadFile(r.partPath(name), receipt.MaxSize)
		part := receipt.Share(file)
		if err == nil && part.Sum() != name {
			return nil, 0, fmt.Errorf("%s is damaged", r.partPath(name))
		}
		return part, len(file), err
	})
}

func (r *Reader) partPath(name receipt.Digest) string {
	return filepath.Join(r.dir, sharedDir, name.String())
}

// ReadFile reads a file of a folder that somebody else may have made. It looks before
// it opens, because reading a pipe would never end.
func ReadFile(path string, limit int64) ([]byte, error) {
	if err := checkPlain(path, limit); err != nil {
		return nil, err
	}
	return os.ReadFile(path)
}

func checkPlain(path string, limit int64) error {
	info, err := os.Stat(path)
	if err == nil && (!info.Mode().IsRegular() || info.Size() > limit) {
		return fmt.Errorf("%q is too large, or not a plain file", path)
	}
	return err
}
