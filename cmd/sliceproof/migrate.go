package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/sliceproof/sliceproof/internal/admin/migrate"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

type migrateCmd struct {
	clusterDir
	Prepare bool `help:"Beside the running old cluster, compile the versions and print their new commitments, so that the stop is short."`
	// AcceptLoss spares a second stop, which is a gain that has no figure. It is off because each failure spends an ID. Turn it on if
	// the tenants can't pause, and can send a claim again. See journal/one-stop.md.
	AcceptLoss     bool     `help:"Fail the open requests and jobs whose versions get new commitments."`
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
	compile := func(ctx context.Context, m *model.Model, cuts []int) (*proof.Manifest, error) {
		kept := openKept(m, cuts)
		if manifest := kept.get(); manifest != nil {
			return manifest, nil
		}
		manifest, err := proof.Compile(ctx, m, cuts, nil)
		if err == nil {
			kept.put(manifest)
		}
		return manifest, err
	}
	options := migrate.Options{
		Prepare: c.Prepare, AcceptLoss: c.AcceptLoss, Compile: compile,
		SchedulerHosts: c.SchedulerHosts, SealerHosts: c.SealerHosts, MasterKeys: masters,
	}
	report, err := migrate.Run(ctx, c.Dir, options, con.note)
	if errors.Is(err, store.ErrUnavailable) && c.Prepare {
		return unreachableError(fmt.Errorf("--prepare needs the old cluster to be running: %w", err))
	} else if errors.Is(err, store.ErrUnavailable) {
		return unreachableError(err)
	} else if err != nil {
		return err
	}

	commitments, versions := map[string]receipt.Digest{}, []migratedVersion{}
	var lines []string
	var failure error
	becomes, unchanged, next := "is now", "No commitment has changed.", "The cluster is migrated. Have the tenants pin any new commitments beside the old, and start the nodes."
	if c.Prepare {
		becomes, unchanged, next = "will be", "No commitment will change.", "Have the tenants pin any new commitments beside the old. "+
			"Then let the open work of those versions finish, stop the nodes, and run this without --prepare."
	}
	for _, v := range report.Versions {
		line := migratedVersion{Name: v.Name, Old: v.Old}
		if v.Err == nil {
			line.New, line.Flags = v.Successor.Commitment(), fmt.Sprint("--slices ", v.Successor.Slices)
			if migrate.Exact(v.Successor) {
				line.Flags += " --exact"
			}
			commitments[v.Old.String()] = line.New
			lines = append(lines, fmt.Sprintf("%s %v %s %v (%s)", v.Name, v.Old, becomes, line.New, line.Flags))
		} else {
			line.Error = v.Err.Error()
			con.note("warning: %s %v was not compiled again, and its results stay readable: %v", v.Name, v.Old, v.Err)
		}
		versions = append(versions, line)
		switch {
		case errors.Is(v.Err, store.ErrUnavailable):
			failure = unreachableError(fmt.Errorf("%s %v is not migrated, so run this again: %w", v.Name, v.Old, v.Err))
		case v.Stranded && failure == nil && c.Prepare:
			failure = fmt.Errorf("the active version of %s can't be compiled again: activate another before the stop", v.Name)
		case v.Stranded && failure == nil:
			failure = fmt.Errorf("the active version of %s could not be compiled again, and all else is migrated. "+
				"Start the nodes, and activate another version: until then that name takes no new request", v.Name)
		}
	}
	result := map[string]any{"commitments": commitments, "versions": versions}
	if !c.Prepare {
		result["format"], result["failed"] = report.Format, report.Failed
	}
	if report.Tables > 0 {
		result["version"] = report.Tables
	}
	con.result(result, "%s", cmp.Or(strings.Join(lines, "\n"), unchanged))
	if failure == nil {
		con.note("%s", next)
	}
	return failure
}
