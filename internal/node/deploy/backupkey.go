package deploy

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

// BackupKey returns the key that signs the manifests of a locked backup. It draws one if the cluster's folder has none.
// No node has the key, and a restore does not need it.
func BackupKey(dir string) (ed25519.PrivateKey, error) {
	path, seed := filepath.Join(dir, string(cluster.Admin), "backup.key"), make([]byte, ed25519.SeedSize)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		rand.Read(seed)
		if err := durable.CreateFile(path, fmt.Appendf(nil, "%x\n", seed)); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
		text, err = os.ReadFile(path)
	}
	if err != nil {
		return nil, err
	}
	if seed, err = hex.DecodeString(strings.TrimSpace(string(text))); err != nil || len(seed) != ed25519.SeedSize {
		return nil, fmt.Errorf("%s is damaged: put it back, or delete it", path)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}
