package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/deploy"
	"github.com/sliceproof/sliceproof/internal/durable"
	"github.com/sliceproof/sliceproof/internal/keyring"
	"github.com/sliceproof/sliceproof/internal/pki"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/vault"
)

// readMasterKey returns the one in a file, or none if path is empty.
func readMasterKey(path string) ([]pki.MasterKey, error) {
	if path == "" {
		return nil, nil
	}
	var key pki.MasterKey
	text, err := readAtMost(path, 1<<10)
	if err == nil {
		err = key.UnmarshalText(text)
	}
	if err == nil && key == (pki.MasterKey{}) {
		err = errors.New("it is all zeros, and must be random")
	}
	if err != nil {
		return nil, usageError(fmt.Errorf("--master-key: %w", err))
	}
	return []pki.MasterKey{key}, nil
}

// masterKeysOf returns those of the cluster in a folder.
func masterKeysOf(dir string) ([]pki.MasterKey, error) {
	operator, err := deploy.LoadAdmin(dir)
	if err != nil {
		return nil, err
	}
	return deploy.MasterKeys(operator)
}

// addMasterKey saves a key that it draws in a file of its own, since each backup needs the key of its day.
func addMasterKey(ctx context.Context, con *console, dir, path string) (deploy.Untold, error) {
	if path == "" {
		path = filepath.Join(dir, fmt.Sprintf("master-%s-%.4s.key", time.Now().UTC().Format("20060102T150405Z"), rand.Text()))
		if err := durable.WriteFile(path, fmt.Appendf(nil, "%x\n", keyring.NewKey())); err != nil {
			return nil, err
		}
		con.note("The new master key is in %s. Keep a copy apart from the backups: without it nothing can be read.", path)
	}
	keys, err := readMasterKey(path)
	if err != nil {
		return nil, err
	}
	return deploy.AddMasterKey(ctx, dir, keys[0])
}

// fitKeyring returns a backup's keyring as the operator's cluster can open it, or says why it can't be.
// backups has the backup's own master key, if that was given.
func fitKeyring(record store.Keyring, operator *cluster.Config, backups []pki.MasterKey) (store.Keyring, error) {
	held, err := deploy.MasterKeys(operator)
	if err != nil || record.Serial == 0 {
		return record, err
	}
	own := vault.Given(held...)()
	ring, master, err := keyring.Open(record, slices.Concat(own, vault.Given(backups...)(), vault.NoMaster())...)
	switch {
	case master != keyring.NoMaster && len(held) == 0, err != nil && len(held)+len(backups) == 0:
		return record, errors.New("the backup is encrypted under a master key, and this cluster has none: lay it out with `init --master-key FILE`")
	case err != nil:
		return record, fmt.Errorf("%w; name the key that the cluster had when the backup was taken, with --master-key", err)
	}
	if slices.Contains(own, master) {
		return record, nil
	}
	return ring.Renewed().Wrap(own[0]), nil // so that the backup's master key reads nothing later
}
