package voter

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/sliceproof/sliceproof/internal/durable"
)

const sealNote = "sealed"

// NoteSeal records a committed seal beside the state, so that it outlasts the loss of that.
func NoteSeal(data string) error { return durable.WriteFile(filepath.Join(data, sealNote)) }

// SealNoted reports whether NoteSeal has been called. It returns an error unless the answer is definite.
func SealNoted(data string) (bool, error) {
	_, err := os.Stat(filepath.Join(data, sealNote))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}
