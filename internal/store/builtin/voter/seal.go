package voter

import (
	"os"
	"path/filepath"

	"github.com/sliceproof/sliceproof/internal/durable"
)

const sealNote = "sealed"

// NoteSeal records a committed seal beside the state, so that it outlasts the loss of that.
func NoteSeal(data string) error { return durable.WriteFile(filepath.Join(data, sealNote)) }

// SealNoted reports whether NoteSeal is seen to have been called.
func SealNoted(data string) bool {
	_, err := os.Stat(filepath.Join(data, sealNote))
	return err == nil
}
