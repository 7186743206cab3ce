package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/sliceproof/sliceproof/internal/admin/migrate"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

type migrateCmd struct {
	clusterDir
	SchedulerHosts []string `placeholder:"HOST" help:"For a cluster of 0.1.0: the hosts of its new schedulers. Default: the gateways'."`
	SealerHosts    []string `placeholder:"HOST" help:"The same for its new sealers."`
	MasterKey      string   `type:"path" placeholder:"FILE" help:"Give the cluster this master key, as init does, before its data is encrypted."`
}

// A migratedVersion has either a new commitment, with the flags of `model commit` that give it, or an error.
type migratedVersion struct {
	Name  string         `json:"name"`
	Old   receipt.Digest `json:"old"`
	New   receipt.Digest `json:"new,omitzero"`
	Flags string         `json:"flags,omitempty"`
	Error string         `json:"error,omitempty"`
}

func (c *migrateCmd) Run(ctx context.Context, con *console) error {
	if _, err := loadAdmin(c.Dir); err != nil {
		return err
	}
	masters, err := readMasterKey(c.MasterKey)
	if err != nil {
		return err
	}
	report, err := migrate.Run(ctx, c.Dir, migrate.Options{SchedulerHosts: c.SchedulerHosts, SealerHosts: c.SealerHosts, MasterKeys: masters}, con.note)
	if errors.Is(err, store.ErrUnavailable) {
		return unreachableError(err)
	} else if err != nil {
		return err
	}

	commitments, versions := map[string]receipt.Digest{}, []migratedVersion{}
	var lines []string
	var failure error
	for _, v := range report.Versions {
		line := migratedVersion{Name: v.Name, Old: v.Old}
		if v.Err == nil {
			line.New, line.Flags = v.Successor.Commitment(), fmt.Sprint("--slices ", v.Successor.Slices)
			if migrate.Exact(v.Successor) {
				line.Flags += " --exact"
			}
			commitments[v.Old.String()] = line.New
			lines = append(lines, fmt.Sprintf("%s %v is now %v (%s)", v.Name, v.Old, line.New, line.Flags))
		} else {
			line.Error = v.Err.Error()
			con.note("warning: %s %v was not compiled again, and its results stay readable: %v", v.Name, v.Old, v.Err)
		}
		versions = append(versions, line)
		switch {
		case errors.Is(v.Err, store.ErrUnavailable):
			failure = unreachableError(fmt.Errorf("%s %v is not migrated, so run this again: %w", v.Name, v.Old, v.Err))
		case v.Stranded && failure == nil:
			failure = fmt.Errorf("the active version of %s could not be compiled again, and all else is migrated. "+
				"Start the nodes, and activate another version: until then that name takes no new request", v.Name)
		}
	}
	result := map[string]any{"commitments": commitments, "versions": versions}
	if report.Tables > 0 {
		result["version"] = report.Tables
	}
	con.result(result, "%s", cmp.Or(strings.Join(lines, "\n"), "No commitment has changed."))
	if failure == nil {
		con.note("The cluster is migrated. Have the tenants pin any new commitments beside the old, and start the nodes.")
	}
	return failure
}
