// Package receiptdir keeps many receipts in a folder, with each card and each proof
// stored once. docs/guides/clients.md describes the format.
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
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/cache"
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
	text    []byte
	damaged bool
}

// A Reader reads a folder as it was when the Reader was made. Its Receipt method is
// safe for concurrent use.
type Reader struct {
	// Entries are in the order of their lines.
	Entries []*Entry

	dir    string
	shared *cache.Cache[receipt.Digest, []byte]
}

func newReader(dir string) *Reader {
	return &Reader{dir: dir, shared: cache.New[receipt.Digest, []byte](64<<20, time.Hour)}
}

// Read reads a folder's list. It takes no lock and writes nothing.
func Read(dir string) (*Reader, error) {
	list, err := ReadFile(filepath.Join(dir, ListFile), math.MaxInt64)
	if err != nil {
		return nil, err
	}
	r := newReader(dir)
	for text := range bytes.Lines(list) {
		e := &Entry{text: text}
		e.damaged = !bytes.HasSuffix(text, []byte("\n")) || json.Unmarshal(text, &e.record) != nil ||
			e.Tenant == "" || e.ID == ""
		r.Entries = append(r.Entries, e)
	}
	return r, nil
}

// Receipt puts an entry's receipt together.
func (r *Reader) Receipt(ctx context.Context, e *Entry) ([]byte, error) {
	if e.damaged {
		return nil, errors.New("the line is damaged, or was cut short")
	}
	start, err := r.part(ctx, e.Start)
	if err != nil {
		return nil, err
	}
	proof, err := r.part(ctx, e.Proof)
	if err != nil {
		return nil, err
	}
	return slices.Concat(start, e.Own, proof), nil
}

// Inclusion puts an entry's inclusion file together.
func (r *Reader) Inclusion(ctx context.Context, e *Entry) ([]byte, error) {
	if e.Leaf == nil {
		return nil, errors.New("no inclusion file was kept")
	}
	shared, err := r.part(ctx, e.Log)
	if err != nil {
		return nil, err
	}
	in, err := logproof.ParseInclusion(shared)
	if err != nil {
		return nil, err
	}
	in.Leaf, err = logproof.ParseLeaf(e.Leaf)
	return in.Bytes(), err
}

func (r *Reader) part(ctx context.Context, name receipt.Digest) ([]byte, error) {
	return r.shared.Get(ctx, name, func(context.Context) ([]byte, int, error) {
		part, err := ReadFile(r.partPath(name), receipt.MaxSize)
		if err == nil && sha256.Sum256(part) != name {
			return nil, 0, fmt.Errorf("%s is damaged", r.partPath(name))
		}
		return part, len(part), err
	})
}

func (r *Reader) partPath(name receipt.Digest) string {
	return filepath.Join(r.dir, sharedDir, name.String())
}

// ReadFile reads a file of a folder that somebody else may have made. It looks before
// it opens, because reading a pipe would never end.
func ReadFile(path string, limit int64) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() || info.Size() > limit {
		return nil, fmt.Errorf("%q is too large, or not a plain file", path)
	}
	return os.ReadFile(path)
}
