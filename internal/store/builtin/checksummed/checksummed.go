// Package checksummed writes and reads files that end in the SHA-256 of their contents.
//
// It promises that a file is replaced in one step, and that the contents of a damaged one are never
// returned. It imports only codec and durable.
package checksummed

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"

	"github.com/sliceproof/sliceproof/internal/codec"
	"github.com/sliceproof/sliceproof/internal/durable"
)

// ErrDamaged means that a file does not match its hash.
var ErrDamaged = errors.New("does not match its hash")

// Write replaces the file at path, durably. hash is the SHA-256 of data, which most callers have already.
func Write(path string, data []byte, hash [sha256.Size]byte) error {
	return durable.WriteFile(path, data, hash[:])
}

// Read returns what Write was given.
func Read(path string) (data []byte, hash [sha256.Size]byte, _ error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, hash, err
	}
	end := len(file) - sha256.Size
	if end < 0 || sha256.Sum256(file[:end]) != [sha256.Size]byte(file[end:]) {
		return nil, hash, fmt.Errorf("%s %w", path, ErrDamaged)
	}
	return file[:end], [sha256.Size]byte(file[end:]), nil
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
