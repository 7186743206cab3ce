package deploy

// This file keeps the keys that sign the manifests of a locked backup. No node has them, and a restore does not need them.
//
// The operator runs `backup` from a copy of the cluster's folder, and replaces that copy now and then. If the new copy had another key, a
// restore would take that for an intruder's. So the cluster's own folder has the key from the start. A copy that lacks it signs with a
// stand-in, which the backup's machine remembers, and which endorses the cluster's key once that arrives.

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

// The two have different names, so that a folder which is copied over another keeps the stand-in.
func backupKeyPath(dir string) string {
	return filepath.Join(dir, string(cluster.Admin), "manifests.key")
}
func standInPath(dir string) string { return filepath.Join(dir, string(cluster.Admin), "backup.key") }

// DrawBackupKey gives a cluster's own folder the key, unless it has one.
func DrawBackupKey(dir string) error { return drawKey(backupKeyPath(dir)) }

// BackupKey returns the cluster's key. If the folder lacks that, it returns the stand-in, and draws one if it must.
func BackupKey(dir string) (ed25519.PrivateKey, error) {
	key, err := readKey(backupKeyPath(dir))
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	if err := drawKey(standInPath(dir)); err != nil {
		return nil, err
	}
	return readKey(standInPath(dir))
}

// StandInKeys returns the folder's stand-in, and all that earlier calls have left in a folder that outlasts it.
func StandInKeys(dir, memory string) (keys []ed25519.PrivateKey, _ error) {
	key, err := readKey(standInPath(dir))
	if err == nil {
		err = saveKey(filepath.Join(memory, fmt.Sprintf("%.8x.key", key.Public())), key.Seed())
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, path := range durable.Glob(memory, "*.key") {
		if key, err = readKey(path); err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}

func drawKey(path string) error {
	seed := make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	return saveKey(path, seed)
}

// saveKey replaces none, and so takes a read-only folder that has one.
func saveKey(path string, seed []byte) error {
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	if err := durable.CreateFile(path, fmt.Appendf(nil, "%x\n", seed)); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

func readKey(path string) (ed25519.PrivateKey, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	seed, err := hex.DecodeString(strings.TrimSpace(string(text)))
	if err != nil || len(seed) != ed25519.SeedSize {
		return nil, fmt.Errorf("%s is damaged: put it back, or delete it", path)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}
