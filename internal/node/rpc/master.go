package rpc

// A node may have the only copy of the master key, as when the operator's folder is lost. A keys.json that was made from an
// older copy of that folder must not take it away. So the node keeps its master keys in a second file.

import (
	"path/filepath"
	"slices"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
)

const masterKeysFile = "master-keys.json"

type keptMasterKeys struct {
	Keys []pki.MasterKey `json:"master_keys"`
	Step string          `json:"step"` // of the pki.History that they came with
}

// keepMasterKeys adds the node's master keys to a file's, if that has never heard of them. Otherwise the file's take their place.
// It needs c.disk.
func (c *Credentials) keepMasterKeys(file *pki.Keys) {
	if c.config.Role != cluster.Gateway && c.config.Role != cluster.Scheduler {
		return
	}
	kept, path := &c.masterKeys, filepath.Join(filepath.Dir(c.config.Keys), masterKeysFile)
	if c.Keys() == nil && cluster.ReadJSON(path, kept) != nil {
		*kept = keptMasterKeys{}
	}
	switch {
	case len(kept.Keys) > 0 && !file.Has(kept.Step) && !slices.Contains(file.MasterKeys, kept.Keys[len(kept.Keys)-1]):
		c.log.Warn("keys.json is from a copy of the operator's folder that lacks the master key, so the node keeps that", "in", path)
		file.MasterKeys = slices.Concat(kept.Keys, file.MasterKeys)
	case !slices.Equal(kept.Keys, file.MasterKeys):
		*kept = keptMasterKeys{file.MasterKeys, file.Last()}
		cluster.WriteJSON(path, kept) // a pod's folder is read-only, and it has only its memory
	}
}
