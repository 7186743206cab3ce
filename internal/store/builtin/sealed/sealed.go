// Package sealed keeps a small value in a file that ends in the value's SHA-256.
//
// It promises that a file is replaced in one step, and that a damaged one is never read as
// a value. It imports only codec and durable.
package sealed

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

// Save replaces the file at path, durably.
func Save(path string, v any) error {
	data := codec.Marshal(v)
	hash := sha256.Sum256(data)
	return durable.WriteFile(path, data, hash[:])
}

// Load reads what Save wrote.
func Load(path string, v any) error {
	file, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	end := len(file) - sha256.Size
	if end < 0 || sha256.Sum256(file[:end]) != [sha256.Size]byte(file[end:]) {
		return fmt.Errorf("%s %w", path, ErrDamaged)
	}
	return codec.Unmarshal(file[:end], v)
}
