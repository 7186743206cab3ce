// Package migrate brings a stopped cluster of an earlier release up to this one.
//
// It promises to change no card, outcome, receipt or segment's hash, and to delete only what it has encrypted or prepared. Each step
// looks at what there is, and does only what is missing. So it may be killed and run again, and run after any upgrade. Only the steps
// for release 0.1.0 read the log, so the stop does not grow with the results. It grows with the versions, and with the jobs that have not been filed.
// It may import deploy, the stores, and all that compiles a model.
package migrate

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
)

type step func(context.Context, *migration) error

// steps are run in order. Each must do nothing if it has been done, and be safe to kill. A step for a new format goes between begin
// and finish, where no gateway or scheduler of any release can use the storage. Before begin, the earlier release can still run.
var steps = []step{
	checkStopped,
	connectToStorage,
	runStores,
	checkDrained,
	begin,
	giveMasterKey,
	failUnprovableWork,
	encryptFirstRelease,
	fileEndedJobs,
	findSuccessors,
	switchToSuccessors,
	dropUnneededSuccessors,
	warnOfEarlierPreparations,
	noteCodes,
	addRoles,
	drawBackupKey,
	useThisProgram,
	finish,
}

// preparations are run beside a running cluster of an earlier release. They do the slow work of the steps, and leave nothing that the
// earlier release would mind. They may make only the calls that test/upgrade shows each release to answer.
var preparations = []step{
	connectToStorage,
	findSuccessors,
	searchForPlainAhead,
}

// Options are what the operator may choose.
type Options struct {
	// Prepare runs only the preparations.
	Prepare bool
	// AcceptLoss fails the open work that only the earlier release could finish.
	AcceptLoss bool
	// Compile is proof.Compile, which may keep its results.
	Compile func(ctx context.Context, m *model.Model, cuts []int) (*proof.Manifest, error)
	// These are the hosts of the nodes that release 0.1.0 did not have. By default they are the gateways'.
	SchedulerHosts, SealerHosts []string
	// MasterKeys has the one that the cluster is to have, if any.
	MasterKeys []pki.MasterKey
}

// storage is what lies below the vault.
type storage interface {
	store.Store
	store.Formatted
	store.Converter
}

// patience bounds a small call to the stores, and the wait for their quorum.
const patience = time.Minute

// patiently makes some small calls.
func patiently[T any](ctx context.Context, calls func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return calls(ctx)
}

// A migration is one run of the steps.
type migration struct {
	Options
	dir    string
	layout *deploy.Layout
	admin  *cluster.Config
	note   func(format string, args ...any)

	// These are set by connectToStorage. The first two are the same, except in tests.
	stores  store.Store
	vault   *vault.Vault
	storage storage
	ledger  store.Ledger

	// localData has the folders of the stores that run in this process.
	localData []string
	// found is the storage's format before this run.
	found store.Format
	// compiling lets one version at a time take the memory for that.
	compiling sync.Mutex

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
	todo := steps
	if m.Prepare {
		todo = preparations
	}
	for _, step := range todo {
		if err := step(ctx, m); ctx.Err() != nil {
			return m.report, fmt.Errorf("the migration is not complete, so run it again: %w", context.Cause(ctx))
		} else if err != nil {
			return m.report, err
		}
	}
	return m.report, nil
}

// begin shuts the earlier releases out, even a node that checkStopped could not reach.
// A store fences its own folder once it has the format, which a store that lags may not before it is stopped.
func begin(ctx context.Context, m *migration) error {
	err := m.raiseFormat(ctx, store.Migrating)
	for i := 0; i < len(m.localData) && err == nil; i++ {
		err = voter.Fence(m.localData[i])
	}
	return err
}

// drawBackupKey is for a folder of release 0.3.0 or earlier, which left that to each copy that a backup ran from.
func drawBackupKey(_ context.Context, m *migration) error { return deploy.DrawBackupKey(m.dir) }

// finish lets this release's nodes in. A version that has no successor does not hold it up, since only a running cluster can replace one.
func finish(ctx context.Context, m *migration) error { return m.raiseFormat(ctx, store.CurrentFormat) }

func (m *migration) raiseFormat(ctx context.Context, to store.Format) (err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if m.report.Format, err = m.storage.RaiseFormat(ctx, to); err == nil && m.report.Format > store.CurrentFormat {
		err = m.report.Format.Check()
	}
	if database, ok := m.storage.(*external.Store); ok && err == nil {
		m.report.Tables, err = database.Migrate(ctx)
	}
	return err
}
