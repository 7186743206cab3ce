package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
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

var errOldFolder = errors.New("the master key has been replaced since this folder was laid out or copied, and the old one must read nothing later. " +
	"Lay the new cluster out again, or use the newest folder. If that is lost, first run `keys replace master-key --master-key FILE --keep-old` here")

// fitKeyring returns an earlier keyring as the operator's cluster can open it, or says why it can't be.
// given has the keyring's own master key, if that was named. The folder may not have heard that its own is among the retired.
func fitKeyring(record store.Keyring, operator *cluster.Config, given []pki.MasterKey, retired []string) (store.Keyring, error) {
	held, err := deploy.MasterKeys(operator)
	if err != nil {
		return record, err
	}
	ring, master, err := keyring.Open(record, vault.Given(slices.Concat(held, given, []pki.MasterKey{{}})...)()...)
	own := slices.DeleteFunc(vault.Given(held...)(), func(key keyring.Key) bool { return slices.Contains(retired, pki.MasterKey(key).Fingerprint()) })
	var old error
	if len(own) == 0 {
		old = errOldFolder
	}
	switch {
	case record.Serial == 0:
		return record, old
	case master != keyring.NoMaster && len(held) == 0, err != nil && len(held)+len(given) == 0:
		return record, errors.Join(old, errors.New("the backup is encrypted under a master key, and this cluster has none: lay it out with `init --master-key FILE`"))
	case old != nil:
		return record, old
	case err != nil:
		return record, fmt.Errorf("%w; name the key that the cluster had when the backup was taken or the disks were copied, with --master-key", err)
	case slices.Contains(own, master):
		return record, nil
	}
	return ring.Renewed().Wrap(own[0]), nil // so that the earlier master key reads nothing later
}

// fitStoredKeyring is fitKeyring for one that nodes may be using. It takes that from under a master key only if the key is known to be retired.
func fitStoredKeyring(record store.Keyring, operator *cluster.Config, given []pki.MasterKey, retired []string) (store.Keyring, error) {
	fitted, err := fitKeyring(record, operator, given, retired)
	if _, _, locked := keyring.Open(record, keyring.NoMaster); locked != nil && fitted.Serial != record.Serial && given != nil && !slices.Contains(retired, given[0].Fingerprint()) {
		return record, errors.New("nothing shows that the named master key is older than this folder's. Use the newest folder. " +
			"If this is that one, take a backup, and restore it with --master-key")
	}
	return fitted, err
}
