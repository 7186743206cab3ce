package admin

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/incarnation"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/member"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
	"github.com/sliceproof/sliceproof/internal/storage/store/fsck"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
)

// Fsck checks a store's data folder, and that its archive holds all of want. A running store
// checks its own index and replicated state.
func Fsck(ctx context.Context, data string, want archive.Inventory) (*fsck.Findings, error) {
	return FsckAgainst(ctx, data, archive.Scope{}, func(bool) (archive.Inventory, error) { return want, nil })
}

// FsckAgainst is Fsck for a caller that finds out what the archive should hold once it knows whether the folder is in use.
func FsckAgainst(ctx context.Context, data string, scope archive.Scope, wanted func(inUse bool) (archive.Inventory, error)) (*fsck.Findings, error) {
	dir := filepath.Join(data, archive.Folder)
	if _, err := os.Stat(dir); err != nil {
		return &fsck.Findings{Problems: []string{"there is no archive: " + err.Error()}}, nil
	}
	// Checks take turns, or one would take the other for a running store.
	if unlock, err := durable.LockDir(dir); err == nil {
		defer unlock()
	}
	lock, err := durable.LockFolder(data)
	if err == nil {
		defer lock.Close()
	}
	stopped := !errors.Is(err, durable.ErrLocked)
	want, err := wanted(!stopped)
	if err != nil {
		return nil, err
	}
	record, unread := incarnation.Load(data)
	_, err = os.Stat(filepath.Join(dir, "index"))
	noIndexYet := record.Restored() && errors.Is(err, fs.ErrNotExist) // its first start builds one
	scope.Tier = cmp.Or(TierOf(data), scope.Tier)
	findings, err := archive.Check(ctx, dir, want, stopped && !noIndexYet, scope)
	if err != nil {
		return nil, err
	}
	findings.IndexChecked = findings.IndexChecked || stopped && noIndexYet
	if unread != nil {
		findings.Problems = append(findings.Problems, "the record of the incarnation: "+unread.Error())
	}
	if !stopped {
		return findings, nil
	}
	err = voter.Check(data, func(view *state.View) error {
		named, err := member.ReadInventory(view)
		archive.FindLacking(findings, dir, named)
		if err != nil || len(findings.Problems)+len(findings.Lacks) > 0 {
			return err
		}
		catalog, err := view.Catalog()
		if err == nil {
			findings.Lacks = modelfile.Lacking(ctx, &catalog, named.Files, archive.FolderSource(dir, named.Keyring))
		}
		return err
	})
	if err != nil {
		findings.Problems = append(findings.Problems, err.Error())
	}
	return findings, nil
}

// TierOf returns the cold tier of the store whose folder holds data, or nil if that can't be told.
func TierOf(data string) (tier *cold.Tier) {
	if config, err := cluster.LoadConfig(filepath.Join(filepath.Dir(data), cluster.ConfigFile)); err == nil {
		tier, _ = cold.Open(config)
	}
	return tier
}

// Health asks the stores themselves. It is the zero value if the caller's keys can't be read.
func Health(ctx context.Context, config *cluster.Config) store.Health {
	credentials, err := rpc.LoadCredentials(config)
	if err != nil {
		return store.Health{}
	}
	defer credentials.Close()
	return builtin.NewClient(config, credentials).Health(ctx)
}

// Committed asks a running cluster what every archive should hold. A log that has
// lost its last segments is a sound log, so only this shows such a loss for certain.
func Committed(ctx context.Context, config *cluster.Config) (archive.Inventory, error) {
	credentials, err := rpc.LoadCredentials(config)
	if err != nil {
		return archive.Inventory{}, err
	}
	defer credentials.Close()
	for _, peer := range config.Stores {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		inventory, err := member.InventoryCall.Call(ctx, credentials, peer, &builtin.None{})
		if cancel(); err == nil {
			// Archives take a moment to follow a commit. Health waits for that.
			builtin.NewClient(config, credentials).Health(context.WithoutCancel(ctx))
			return inventory.Inventory, nil
		}
	}
	return archive.Inventory{}, store.ErrUnavailable
}

// Lacking returns a line for each version whose files a running cluster no longer lists, since a go-on has given them up.
func Lacking(ctx context.Context, config *cluster.Config) ([]string, error) {
	credentials, err := rpc.LoadCredentials(config)
	if err != nil {
		return nil, err
	}
	defer credentials.Close()
	stores := NewRunning(config, credentials)
	if config.Role == cluster.Store { // whose calls must name its incarnation
		record, err := incarnation.Load(config.Data)
		if err != nil {
			return nil, err
		}
		stores.client.DialWith(incarnation.Dialer{Dialer: credentials, Current: func() incarnation.Record { return record }})
	}
	asking, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	catalog, err := stores.client.Catalog(asking)
	if err != nil {
		return nil, err
	}
	named, unnamed := Committed(asking, config)
	later, err := stores.client.Catalog(asking)
	if err := cmp.Or(unnamed, err); err != nil {
		return nil, err
	}
	for name, versions := range catalog.Published { // one may have been retired meanwhile
		catalog.Published[name] = slices.DeleteFunc(versions, func(v store.Digest) bool { return later.Lives[v].Floor != catalog.Lives[v].Floor })
	}
	return modelfile.Lacking(ctx, catalog, named.Files, stores), nil
}
