package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
	"github.com/sliceproof/sliceproof/internal/storage/store/fsck"
	"github.com/sliceproof/sliceproof/internal/storage/store/history"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
)

func init() {
	commands = append(commands, &struct {
		Fsck fsckCmd `cmd:"" group:"operators" help:"Check stores' data from end to end. On external storage it also repairs the bucket's markers, and deletes erased or expired rows that have come back."`
	}{})
}

type fsckCmd struct {
	Data   []string `arg:"" optional:"" help:"Stores' data folders, or backups of them: folders, or s3:// URLs."`
	Dir    string   `type:"path" help:"A cluster's folder: check its storage, against what the cluster has committed if it is running."`
	Stores []string `placeholder:"STORE" help:"The stores that run from that folder. Needed if the cluster is on several hosts."`
	From   moment   `placeholder:"WHEN" help:"Check only the outcomes from then on: a day in UTC, or a time as in RFC 3339."`
	// AllPacks finds damage within old packs. It is off because it downloads all of history. Turn it on if the bucket is in doubt. See journal/tiers.md.
	AllPacks bool `help:"Read every pack in the cold bucket, or every object of a locked backup. By default each is looked for, and a GiB is read."`
}

func (c *fsckCmd) Run(ctx context.Context, con *console) error {
	for i, data := range c.Data {
		switch isBucket := history.IsBucket(data); {
		case isBucket && !c.From.start.IsZero():
			return usageError(errors.New("--from needs a folder"))
		case !isBucket && isURL(data):
			return usageError(fmt.Errorf("%s is neither a folder nor like 's3://BUCKET?endpoint=…'", data))
		case !isBucket:
			c.Data[i] = kong.ExpandPath(data)
		}
	}
	var want archive.Inventory
	var operator *cluster.Config
	answered, scope := false, archive.Scope{From: c.From.start, AllPacks: c.AllPacks}
	if c.Dir != "" {
		var err error
		if operator, err = c.whoAsks(); err != nil {
			return err
		}
		if operator.External != nil && len(c.Data) == 0 {
			return fsckExternal(ctx, con, operator, c.From.start)
		}
		if scope.Tier, err = cold.Open(operator); err != nil {
			return err
		}
		if len(c.Data) == 0 || len(c.Stores) > 0 {
			stores, err := deploy.Stores(c.Dir, c.Stores)
			if err != nil {
				return usageError(err)
			}
			for _, s := range stores {
				c.Data = append(c.Data, s.Data)
			}
		}
		want, err = admin.Committed(ctx, operator)
		if answered = err == nil; !answered {
			con.note("The cluster does not answer, so each archive is checked on its own.")
		}
	}
	if len(c.Data) == 0 || c.Dir == "" && len(c.Stores) > 0 {
		return usageError(errors.New("name a store's data folder or a backup, or with --dir a cluster"))
	}

	archives := map[string]*fsck.Findings{}
	var lines, problems []string
	var unsure []error
	for _, data := range c.Data {
		if scope.Named = func() (archive.Inventory, error) { return committedFor(ctx, data) }; answered {
			scope.Named = func() (archive.Inventory, error) { return admin.Committed(ctx, operator) }
		}
		f, err := checkFolder(ctx, data, scope, func(inUse bool) (_ archive.Inventory, err error) {
			if answered || !inUse {
				return want, nil
			}
			committed, err := committedFor(ctx, data)
			if err != nil {
				unsure = append(unsure, fmt.Errorf("%s is in use, and the cluster can't be asked where its log should end: %w\n"+
					"Its files are sound, but the last may be missing: stop the store, and check it again", data, err))
			}
			return committed, nil
		})
		if errors.Is(err, store.ErrUnavailable) && history.IsBucket(data) {
			unsure = append(unsure, fmt.Errorf("%s could not be checked: %w", data, err))
			continue
		} else if errors.Is(err, store.ErrUnavailable) {
			unsure = append(unsure, fmt.Errorf("%s has no damage, but its packs could not be checked: %w", data, err))
			continue
		} else if err != nil {
			return err
		}
		if locked := checkKeys(f, operator); locked && answered && operator.Role == cluster.Admin && !isBackup(data) {
			return errLockedStorage
		}
		line := fmt.Sprintf("%s: %d segments, %d results, %d failures, %d model blobs", data, f.Segments, f.Results, f.Failures, f.Blobs)
		if line += describeLost(f); f.Skipped > 0 {
			line += fmt.Sprintf("; the first %d segments are left out", f.Skipped)
		}
		if history.IsBucket(data) {
			line = fmt.Sprintf("%s: %d segments, and %d of those were read", data, f.Segments, f.Segments-f.Unread)
		} else if f.Cold > 0 {
			line += fmt.Sprintf("; %d segments are in the cold bucket, and %d of those were read", f.Cold, f.Cold-f.Unread)
		}
		if !f.IndexChecked && len(f.Problems) == 0 && !isBackup(data) {
			line += "; running, so it checks its own index and state"
		}
		archives[data], lines = f, append(lines, line)
		for _, p := range slices.Concat(f.Problems, f.Lacks) {
			problems = append(problems, data+": "+p)
		}
	}
	if len(problems) > 0 {
		con.note("%s", strings.Join(lines, "\n"))
		return fmt.Errorf("found damage, which a running store repairs from its peers, and an update of a backup from its cluster:\n%s", strings.Join(problems, "\n"))
	}
	if answered {
		lacking, err := admin.Lacking(ctx, operator)
		if len(lacking) > 0 {
			return fmt.Errorf("found damage:\n%s", strings.Join(lacking, "\n"))
		} else if err != nil {
			unsure = append(unsure, fmt.Errorf("the cluster can't be asked which files its versions need: %w", err))
		}
	}
	if len(unsure) > 0 {
		con.note("%s", strings.Join(lines, "\n"))
		return unreachableError(errors.Join(unsure...))
	}
	con.result(map[string]any{"archives": archives}, "%s\nNo damage.", strings.Join(lines, "\n"))
	return nil
}

func describeLost(f *fsck.Findings) string {
	if f.Lost == 0 {
		return ""
	}
	return fmt.Sprintf("; %d segments are lost", f.Lost)
}

// whoAsks returns the operator's configuration or, on a store's host, that store's.
func (c *fsckCmd) whoAsks() (*cluster.Config, error) {
	if _, err := os.Stat(filepath.Join(c.Dir, string(cluster.Admin))); errors.Is(err, fs.ErrNotExist) && len(c.Stores) > 0 {
		stores, err := deploy.Stores(c.Dir, c.Stores)
		if err != nil {
			return nil, usageError(err)
		}
		return stores[0], nil
	}
	return loadAdmin(c.Dir)
}

var errLockedStorage = errors.New("the stored keys are not under this folder's master key. Either the folder is an old copy, " +
	"or the storage has gone back: then run `store go-on`, with --master-key if the cluster had one at that time")

// checkKeys finds the segments whose key the keyring lacks, unless that is under a master key which is not at hand. operator may be nil.
// locked says that the operator's cluster can't open the keyring.
func checkKeys(f *fsck.Findings, operator *cluster.Config) (locked bool) {
	var held []pki.MasterKey
	if operator != nil {
		held, _ = deploy.MasterKeys(operator)
	}
	if ring, _, err := keyring.Open(f.Keyring, append(vault.Given(held...)(), keyring.NoMaster)...); err == nil {
		f.CheckKeys(func(generation uint32) bool { _, err := ring.Generation(generation); return err == nil })
	}
	_, _, err := keyring.Open(f.Keyring, vault.Given(held...)()...)
	return err != nil && !f.Keyring.IsNone()
}

func isBackup(data string) bool { return history.IsBucket(data) || history.Is(data) }

// checkFolder checks a backup or a store's data.
func checkFolder(ctx context.Context, dir string, scope archive.Scope, wanted func(inUse bool) (archive.Inventory, error)) (*fsck.Findings, error) {
	if history.IsBucket(dir) {
		m, err := history.OpenBucket(ctx, dir, time.Time{})
		if err != nil {
			return nil, err
		}
		return m.Fsck(ctx, history.Scope{AllObjects: scope.AllPacks})
	} else if history.Is(dir) {
		return history.Fsck(ctx, dir, scope.From)
	}
	return admin.FsckAgainst(ctx, dir, scope, wanted)
}

// committedFor asks the cluster as the store whose folder holds data.
func committedFor(ctx context.Context, data string) (archive.Inventory, error) {
	config, err := cluster.LoadConfig(filepath.Join(filepath.Dir(data), cluster.ConfigFile))
	if err != nil {
		return archive.Inventory{}, err
	}
	return admin.Committed(ctx, config)
}
