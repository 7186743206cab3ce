package access

// A command that works through a gateway may have no cluster's folder. So it keeps its copy of the restrictions in the user's own.

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/gofrs/flock"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func keptFile(clusterID string) (string, error) {
	home, err := os.UserConfigDir()
	return filepath.Join(home, "sliceproof", "restrictions", filepath.Base(clusterID)+".json"), err
}

// Keep adds a gateway's answer to the user's copy.
func Keep(r api.Restrictions) error {
	var news store.Tokens
	if err := json.Unmarshal(r.Record, &news); err != nil {
		return err
	}
	return keep(r.Cluster, news)
}

func keep(clusterID string, news store.Tokens) error {
	path, err := keptFile(clusterID)
	if err == nil {
		err = durable.MakeDir(filepath.Dir(path))
	}
	if err != nil {
		return err
	}
	lock := flock.New(filepath.Join(filepath.Dir(path), "lock"))
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Unlock()
	all, _ := readKept(clusterID) // one that is damaged is replaced
	all.Merge(news)
	data, err := json.Marshal(all)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, data)
}

// kept returns the user's copy of a cluster's restrictions, which may be empty.
func kept(clusterID string) (store.Tokens, error) {
	all, err := readKept(clusterID)
	// Only the cluster's folder has the successors of keys and nodes, so only that may retire them.
	for _, prefix := range []string{store.RetiredKey(""), store.MasterKeyEntry(""), store.NodeEntry("")} {
		maps.DeleteFunc(all.Revoked, func(entry string, _ bool) bool { return strings.HasPrefix(entry, prefix) })
	}
	return all, err
}

func readKept(clusterID string) (none store.Tokens, _ error) {
	path, homeless := keptFile(clusterID)
	if homeless != nil {
		return none, nil
	}
	var all store.Tokens
	if err := cluster.ReadJSON(path, &all); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
		return none, fmt.Errorf("%w: mend or delete that copy of the cluster's revocations", err)
	}
	return all.Restrictions(), nil
}
