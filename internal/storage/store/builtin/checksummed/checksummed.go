// Package checksummed writes and reads files that end in the SHA-256 of their contents.
//
// It promises that a file is replaced in one step, and that only Salvage returns the contents of a
// damaged one. It imports only codec and durable.
package checksummed

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/base/durable"
)

// ErrDamaged means that a file does not match its hash.
var ErrDamaged = errors.New("does not match its hash")

// Write replaces the file at path, durably. hash is the Sum of data, which most callers have already.
func Write(path string, data []byte, hash [sha256.Size]byte) error {
	return durable.WriteFile(path, data, hash[:])
}

// A Sum gives the hash of some contents. It is SHA-256, unless they have a hash of their own that covers all of them.
type Sum func([]byte) [sha256.Size]byte

// Read returns what Write was given with its SHA-256.
func Read(path string) (data []byte, hash [sha256.Size]byte, _ error) {
	return Sum(sha256.Sum256).Read(path)
}

// Read returns what Write was given.
func (sum Sum) Read(path string) (data []byte, hash [sha256.Size]byte, _ error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, hash, err
	}
	end := len(file) - sha256.Size
	if end < 0 || sum(file[:end]) != [sha256.Size]byte(file[end:]) {
		return nil, hash, fmt.Errorf("%s %w", path, ErrDamaged)
	}
	return file[:end], [sha256.Size]byte(file[end:]), nil
}

// Salvage returns whatever is left of the contents that were written with a hash. It returns nil unless the contents,
// or the hash at their end, still show that it is that file.
func (sum Sum) Salvage(path string, hash [sha256.Size]byte) []byte {
	file, err := os.ReadFile(path)
	end := len(file) - sha256.Size
	if err != nil || end < 0 || [sha256.Size]byte(file[end:]) != hash && sum(file[:end]) != hash {
		return nil
	}
	return file[:end]
}

// Save is Write for a value, which it encodes.
func Save(path string, v any) error {
	data := codec.Marshal(v)
	return Write(path, data, sha256.Sum256(data))
}

// Load reads what Save wrote.
func Load(path string, v any) error {
	data, _, err := Read(path)
	if err != nil {
		return err
	}
	return codec.Unmarshal(data, v)
}
