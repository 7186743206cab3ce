package deploy

// The master key is replaced as other keys are, but between the two steps the stored ring is put under the new one.
// So at every moment, each node has the key that the ring is under.

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
)

// holdsMasterKey is false for the stores, whose disks the key protects.
func holdsMasterKey(role cluster.Role) bool { return role.UsesStores() && role != cluster.Store }

var errRetiredMasterKey = errors.New("that master key has been retired, and must read nothing later: choose another. " +
	"To read a backup that was taken under it, give it to `restore --master-key`")

func (l *Layout) hasRetired(key pki.MasterKey) bool {
	return slices.Contains(l.RetiredMasterKeys, key.Fingerprint())
}

// AddMasterKey is ReplaceKey for a master key of the operator's choice. It may be the cluster's first.
func AddMasterKey(ctx context.Context, dir string, key pki.MasterKey) (untold Untold, err error) {
	err = editKeys(dir, MasterKey, nil, func(k *keyring, holders []*cluster.Config) (err error) {
		if k.layout.hasRetired(key) {
			return errRetiredMasterKey
		}
		if err := k.survey(ctx).forKeys(); err != nil {
			return err
		}
		if len(k.secrets.MasterKeys) == 0 {
			k.secrets.MasterKeys = []pki.MasterKey{{}}
		}
		k.secrets.MasterKeys = append(slices.DeleteFunc(k.secrets.MasterKeys, func(old pki.MasterKey) bool { return old == key }), key)
		k.secrets.Step()
		if err := k.saveSecrets(); err != nil {
			return err
		}
		untold, err = k.distribute(ctx, holders, false)
		return err
	})
	return untold, err
}

// RetireMasterKeys is RetireKey, with the function that puts the stored ring under the newest.
func RetireMasterKeys(ctx context.Context, dir string, force bool, rewrap func(pki.MasterKey) error) (Untold, error) {
	return retireKey(ctx, dir, MasterKey, force, func(k *keyring) error {
		all := k.secrets.MasterKeys
		if len(all) == 0 {
			return errors.New("the cluster has no master key: 'keys replace master-key' gives it one")
		}
		if err := rewrap(all[len(all)-1]); err != nil {
			return err
		}
		for _, old := range all[:len(all)-1] {
			k.layout.RetiredMasterKeys = append(k.layout.RetiredMasterKeys, old.Fingerprint())
			k.layout.MasterKeySince, k.layout.Keyrings = time.Now().UTC(), nil
		}
		if err := k.layout.save(k.dir); err != nil {
			return err
		}
		k.secrets.MasterKeys = all[len(all)-1:]
		k.secrets.Step()
		return k.saveSecrets()
	})
}

// MasterKeys returns those in a node's or the operator's keys.json.
func MasterKeys(c *cluster.Config) ([]pki.MasterKey, error) {
	var keys pki.Keys
	err := cluster.ReadJSON(c.Keys, &keys)
	return keys.MasterKeys, err
}
