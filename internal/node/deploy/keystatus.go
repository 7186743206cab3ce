package deploy

import (
	"context"
	"crypto/sha256"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
)

// A KeysStatus is what the running nodes say of their keys.
type KeysStatus struct {
	Nodes []NodeKeys `json:"nodes"`
	// Unretired lists the kinds of which an earlier key still works.
	Unretired []KeyKind `json:"unretired"`
	// Interrupted lists the kinds whose replacement must be run again.
	Interrupted []KeyKind `json:"interrupted,omitempty"`
	// Lost lists the kinds of which the folder has only retired keys, as when it has been put back from a backup.
	Lost []string `json:"lost,omitempty"`
}

// NodeKeys are one node's.
type NodeKeys struct {
	Name string `json:"name"`
	// Current says that the node uses the keys.json that the operator's folder has for it, and that this has the newest keys.
	Current bool                 `json:"current"`
	Expires map[string]time.Time `json:"expires,omitempty"`
	Error   string               `json:"error,omitempty"`
}

// KeysOf asks every node about its keys. It returns ErrOldCopy if the folder is one.
func KeysOf(ctx context.Context, dir string) (*KeysStatus, error) {
	l, err := Load(dir)
	if err != nil {
		return nil, err
	}
	k, err := loadKeyring(dir, l)
	if err != nil {
		return nil, err
	}
	holders, err := k.holders(Certificates, nil)
	if err != nil {
		return nil, err
	}
	survey := k.survey(ctx)
	if err := survey.forKeys(); err != nil {
		return nil, err
	}
	status := &KeysStatus{Unretired: k.unretired(), Interrupted: k.secrets.Replacing, Lost: k.keys().Without(survey.retired).Lost}
	var mu sync.Mutex
	failed, err := callNodes(ctx, dir, holders, func(ctx context.Context, admin *rpc.Credentials, c *cluster.Config) error {
		report, err := rpc.KeysCall.Call(ctx, admin, c.Self(), &struct{}{})
		if err != nil {
			return err
		}
		file, _ := os.ReadFile(c.Keys) // a node is not current with a file that is missing
		mu.Lock()
		defer mu.Unlock()
		status.Nodes = append(status.Nodes, NodeKeys{Name: c.Name, Current: report.File == sha256.Sum256(file) && k.isNewest(c, file), Expires: report.Expires})
		return nil
	})
	for name, err := range failed {
		status.Nodes = append(status.Nodes, NodeKeys{Name: name, Error: err.Error()})
	}
	slices.SortFunc(status.Nodes, func(a, b NodeKeys) int { return strings.Compare(a.Name, b.Name) })
	return status, err
}

// isNewest is false of a node's file if a command was interrupted before it wrote that.
func (k *keyring) isNewest(c *cluster.Config, file []byte) bool {
	want := k.keys()
	if c.Role != cluster.Gateway {
		want.Secrets = pki.Secrets{}
	}
	keys, err := pki.ParseKeys(file)
	return err == nil && slices.Equal(keys.Fingerprints(), want.Fingerprints()) &&
		(!holdsMasterKey(c.Role) || slices.Equal(keys.MasterKeys, k.secrets.MasterKeys))
}

// Unretired lists the kinds of which the operator's folder has an earlier key.
func Unretired(dir string) ([]KeyKind, error) {
	k, err := loadKeyring(dir, nil)
	if err != nil {
		return nil, err
	}
	return k.unretired(), nil
}

// RetiredNotices returns those of the keys that have been retired from this folder.
func RetiredNotices(dir string) ([]string, error) {
	k, err := loadKeyring(dir, nil)
	if err != nil {
		return nil, err
	}
	return k.secrets.Retired, nil
}

func (k *keyring) unretired() []KeyKind {
	counts := map[KeyKind]int{
		Authority: len(k.authority.Trusted), LogKey: len(k.secrets.LogKeys), MasterKey: len(k.secrets.MasterKeys),
		AdminToken: len(k.secrets.AdminTokens), EnrolmentToken: len(k.secrets.EnrolmentTokens),
	}
	maps.DeleteFunc(counts, func(_ KeyKind, n int) bool { return n < 2 })
	return append([]KeyKind{}, slices.Sorted(maps.Keys(counts))...)
}
