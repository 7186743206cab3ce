package main

// This file keeps compiled manifests in the user's cache folder, since compiling a large model takes longer than proving a few rows.

import (
	"crypto/sha256"
	"encoding/json"
	"io"
	"os"
	"path/filepath"

	"github.com/rogpeppe/go-internal/cache"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/proof"
)

// A keptManifest is the place of one manifest in the cache. The zero value holds none, and keeps none.
type keptManifest struct {
	cache *cache.Cache
	key   cache.ActionID
}

// openKept names a manifest by all that it is computed from, this program included. A cache that can't be used only costs time, so nothing here fails.
func openKept(m *model.Model, cuts []int) keptManifest {
	home, err := os.UserCacheDir()
	if err != nil {
		return keptManifest{}
	}
	// A manifest has the secret that blinds its card.
	dir := filepath.Join(home, "sliceproof", "manifests")
	if durable.MakeDir(dir) != nil {
		return keptManifest{}
	}
	c, err := cache.Open(dir)
	key := sha256.New()
	if err != nil || copyProgram(key) != nil || json.NewEncoder(key).Encode([]any{m.ProgramDigest(), m.Importer, m.Inputs, m.Outputs, m.Parameters, m.Salt, cuts}) != nil {
		return keptManifest{}
	}
	return keptManifest{c, cache.ActionID(key.Sum(nil))}
}

func copyProgram(w io.Writer) error {
	path, err := os.Executable()
	if err != nil {
		return err
	}
	program, err := os.Open(path)
	if err != nil {
		return err
	}
	defer program.Close()
	_, err = io.Copy(w, program)
	return err
}

// get returns nil if the manifest is missing or damaged.
func (k keptManifest) get() *proof.Manifest {
	if k.cache == nil {
		return nil
	}
	encoded, _, err := k.cache.GetBytes(k.key)
	if err != nil {
		return nil
	}
	manifest, _ := proof.ParseManifest(encoded)
	return manifest
}

// put also removes the manifests that nothing has used for five days.
func (k keptManifest) put(manifest *proof.Manifest) {
	if k.cache != nil {
		_ = k.cache.PutBytes(k.key, manifest.Bytes())
		_ = k.cache.Trim()
	}
}
