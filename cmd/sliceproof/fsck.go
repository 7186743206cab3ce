package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/deploy"
	"github.com/sliceproof/sliceproof/internal/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/store/fsck"
	"github.com/sliceproof/sliceproof/internal/store/history"
)

func init() {
	commands = append(commands, &struct {
		Fsck fsckCmd `cmd:"" group:"operators" help:"Check stores' data from end to end. Changes nothing."`
	}{})
}

type fsckCmd struct {
	Data   []string `arg:"" optional:"" type:"path" help:"Stores' data folders, or backups of them."`
	Dir    string   `type:"path" help:"A cluster's folder: check its storage, against what the cluster has committed if it is running."`
	Stores []string `placeholder:"STORE" help:"The stores that run from that folder. Needed if the cluster is on several hosts."`
}

func (c *fsckCmd) Run(ctx context.Context, con *console) error {
	var want archive.Inventory
	answered := false
	if c.Dir != "" {
		operator, err := loadAdmin(c.Dir)
		if err != nil {
			return err
		}
		if operator.External != nil && len(c.Data) == 0 {
			return fsckExternal(ctx, con, operator)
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
		f, err := checkFolder(ctx, data, func(inUse bool) (_ archive.Inventory, err error) {
			if answered || !inUse {
				return want, nil
			}
			committed, err := committedFor(ctx, data)
			if err != nil {
				unsure = append(unsure, fmt.Errorf("%s is in use, and the cluster can't be asked where its log should end: %w", data, err))
			}
			return committed, nil
		})
		if err != nil {
			return err
		}
		line := fmt.Sprintf("%s: %d segments, %d results, %d failures, %d model blobs", data, f.Segments, f.Results, f.Failures, f.Blobs)
		if !f.IndexChecked && len(f.Problems) == 0 && !history.Is(data) {
			line += "; running, so it checks its own index and state"
		}
		archives[data], lines = f, append(lines, line)
		for _, p := range slices.Concat(f.Problems, f.Lacks) {
			problems = append(problems, data+": "+p)
		}
	}
	if len(problems) > 0 {
		con.note("%s", strings.Join(lines, "\n"))
		return fmt.Errorf("found damage, which a running store repairs from its peers:\n%s", strings.Join(problems, "\n"))
	}
	if len(unsure) > 0 {
		con.note("%s", strings.Join(lines, "\n"))
		return unreachableError(fmt.Errorf("%w\nIts files are sound, but the last may be missing: stop the store, and check it again", errors.Join(unsure...)))
	}
	con.result(map[string]any{"archives": archives}, "%s\nNo damage.", strings.Join(lines, "\n"))
	return nil
}

// checkFolder checks a backup or a store's data.
func checkFolder(ctx context.Context, dir string, wanted func(inUse bool) (archive.Inventory, error)) (*fsck.Findings, error) {
	if history.Is(dir) {
		return history.Fsck(ctx, dir)
	}
	return admin.FsckAgainst(ctx, dir, wanted)
}

// committedFor asks the cluster as the store whose folder holds data.
func committedFor(ctx context.Context, data string) (archive.Inventory, error) {
	config, err := cluster.LoadConfig(filepath.Join(filepath.Dir(data), cluster.ConfigFile))
	if err != nil {
		return archive.Inventory{}, err
	}
	return admin.Committed(ctx, config)
}
