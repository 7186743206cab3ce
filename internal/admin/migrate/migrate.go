// Package migrate brings a stopped cluster of an earlier release up to this one.
//
// It promises to change no card, outcome, receipt or segment's hash, and to delete only what it has encrypted. It keeps no record of its progress: each step
// looks at what there is, and does only what is missing. So it may be killed and run again, and run after any upgrade.
// It may import deploy, the stores, and all that compiles a model.
package migrate

import (
	"context"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
)

// steps are run in order. Each must do nothing if it has been done, and be safe to kill. Until checkDrained has passed they must
// leave a cluster that the earlier release can still run, since only that can finish the open requests.
var steps = []func(context.Context, *migration) error{
	checkStopped,
	reachStores,
	checkDrained,
	giveMasterKey,
	encryptSegments,
	encryptModels,
	purge,
	compileVersions,
	addRoles,
	useThisProgram,
}

// Options are what the operator may choose.
type Options struct {
	// These are the hosts of the nodes that release 0.1.0 did not have. By default they are the gateways'.
	SchedulerHosts, SealerHosts []string
	// MasterKeys has the one that the cluster is to have, if any.
	MasterKeys []pki.MasterKey
}

// A migration is one run of the steps.
type migration struct {
	Options
	dir    string
	layout *deploy.Layout
	admin  *cluster.Config
	note   func(format string, args ...any)

	// These are set by reachStores. The first two are the same, except in tests.
	stores    store.Store
	vault     *vault.Vault
	ledger    store.Ledger
	converter store.Converter

	cleanups []func()
	fail     context.CancelCauseFunc
	report   Report
}

// Run migrates the cluster in dir, and tells note what it is doing. A version that can't be compiled is no
// error: the report names it.
func Run(ctx context.Context, dir string, options Options, note func(format string, args ...any)) (_ Report, err error) {
	m := &migration{Options: options, dir: dir, note: note}
	if m.layout, err = deploy.Load(dir); err != nil {
		return m.report, err
	}
	if m.admin, err = deploy.LoadAdmin(dir); err != nil {
		return m.report, err
	}
	ctx, m.fail = context.WithCancelCause(ctx)
	defer func() {
		m.fail(nil)
		for _, cleanup := range m.cleanups {
			cleanup()
		}
	}()
	for _, step := range steps {
		if err := step(ctx, m); ctx.Err() != nil {
			return m.report, fmt.Errorf("the migration is not complete, so run it again: %w", context.Cause(ctx))
		} else if err != nil {
			return m.report, err
		}
	}
	return m.report, nil
}
