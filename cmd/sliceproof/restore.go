package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/alecthomas/kong"

	"github.com/sliceproof/sliceproof/internal/admin/access"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/internal/storage/store/history"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
)

func init() {
	commands = append(commands, &struct {
		Restore restoreCmd `cmd:"" logged:"" group:"operators" help:"Restore a backup to its stopped cluster, or into a new one."`
	}{})
}

type restoreCmd struct {
	Backup    string   `arg:"" placeholder:"B" help:"The backup's folder, or its s3:// URL."`
	Dir       string   `required:"" type:"path" placeholder:"D" help:"The cluster's folder, or on a store's host the one that holds the store's own."`
	Stores    []string `placeholder:"STORE" help:"The stores that run from that folder. Needed if the cluster is on several hosts."`
	Without   []string `placeholder:"NODE" help:"The other stores that the command asks you to name. Make sure that they are switched off."`
	MasterKey string   `type:"path" placeholder:"FILE" help:"The master key that the backup was taken under, if the cluster now has another."`
	ForHosts  bool     `help:"Restore nothing, but make the checks and note in cluster.json the keys, tokens and revocations that the stores' hosts need."`
	AsOf      moment   `placeholder:"TIME" help:"Pass over all that was written to the bucket after this time, as in RFC 3339. Name one from before any intruder."`
	// KeepTokens spares each tenant a change of its token. It is off because a new cluster is often laid out after a theft.
	// Turn it on if no token can have been stolen. See journal/locked-backup.md.
	KeepTokens bool `help:"Let the tenants' old tokens work in a new cluster. Never after an intruder."`
	// AcceptLoss lets a restore go over stores that hold more than the backup, which is a gain that has no figure. It is off because
	// that undoes confirmed results. Turn it on when the stores' present state is worse than the backup. See journal/incarnations.md
	// and journal/bugs/fixed/S2-a-refused-restore-undid-results.md.
	AcceptLoss bool `help:"Confirm that whatever the cluster did after the backup is to be undone."`

	// These are taken only to say what has replaced them.
	Database string `hidden:""`
	Blobs    string `hidden:""`
	Trial    bool   `hidden:""`
}

func (c *restoreCmd) Run(ctx context.Context, con *console) error {
	if c.AsOf.start != c.AsOf.end { // A day's end comes after that day's intruder, and so may its start in UTC.
		return usageError(errors.New("--as-of needs a time of day and its zone, as in 2027-01-31T09:00:00Z"))
	}
	err := c.restore(ctx, con)
	if history.IsBucket(c.Backup) && errors.Is(err, store.ErrUnavailable) {
		return unreachableError(err)
	}
	return err
}

func (c *restoreCmd) open(ctx context.Context, con *console) (*history.Manifest, error) {
	if !history.IsBucket(c.Backup) {
		return history.Open(c.Backup)
	}
	m, err := history.OpenBucket(ctx, c.Backup, c.AsOf.end)
	if err == nil && (c.AsOf.end.IsZero() || m.Locked.Meddled.Before(c.AsOf.end)) {
		warnOfMeddling(con, m.Locked)
	}
	return m, err
}

func (c *restoreCmd) restore(ctx context.Context, con *console) error {
	if c.Database != "" || c.Blobs != "" || c.Trial {
		return usageError(fmt.Errorf("a cluster no longer moves in place. Lay out a new one with `sliceproof init --dir NEW --from %s "+
			"--database … --blobs …`, and restore the backup into that", c.Dir))
	}
	if !history.IsBucket(c.Backup) {
		if c.Backup = kong.ExpandPath(c.Backup); !c.AsOf.end.IsZero() {
			return usageError(errors.New("--as-of needs a bucket, since a folder has only its last backup"))
		}
	}
	r := &restoration{restoreCmd: c, con: con}
	var err error
	r.operator, err = loadAdmin(c.Dir)
	if _, isAbsent := errors.AsType[*fs.PathError](err); err != nil && (c.ForHosts || !isAbsent) { // a store's host need not have the operator's folder
		return err
	}
	if !c.ForHosts && (r.operator == nil || r.operator.External == nil) {
		if r.stores, err = deploy.Stores(c.Dir, c.Stores); err != nil {
			return usageError(err)
		}
	}
	if r.backup, err = c.open(ctx, con); err != nil {
		return err
	}
	if r.held, err = r.backup.Contents(false); err != nil {
		return fmt.Errorf("the backup is damaged: %w", err)
	}
	if err := r.settleTerms(ctx); err != nil {
		return err
	}
	result := describeBackup(r.backup)
	if c.ForHosts {
		con.result(result, "Nothing has been restored yet. Copy cluster.json to each store's host, and restore there.")
		return nil
	}
	r.backup.IssuedInNew, r.backup.EndedInNew, r.head = r.Issued, r.Ended, r.backup.Inventory.Head.Number
	if r.stores == nil {
		err = withExternal(r.operator, func(s *external.Store) error { return r.toExternal(ctx, s) })
	} else {
		err = r.toStores(ctx, result)
	}
	if err != nil {
		return err
	}
	if err := r.checkLast(ctx); err != nil { // since the copying may take hours
		return fmt.Errorf("do not start the new cluster yet: %w", err)
	}
	r.report(result)
	return nil
}

// A restoration is one run of the command.
type restoration struct {
	*restoreCmd
	con *console
	// operator is nil on a store's host that lacks the operator's folder.
	operator *cluster.Config
	// stores are those to restore. There are none on PostgreSQL, or with --for-hosts.
	stores []*cluster.Config
	backup *history.Manifest
	held   *store.Contents

	terms
	erasures access.Erasures
	// unkept has the hashes of the tokens of another cluster's backup that this cluster does not take.
	unkept []string

	// These are the storage's last segment and its tokens, after the restore. The tokens are nil if they could not be read.
	head   uint64
	tokens *store.Tokens
}

// identity is the cluster that takes the backup.
func (r *restoration) identity() string { return append(r.stores, r.operator)[0].Cluster }

func (r *restoration) isOwn() bool { return r.backup.Incarnation.Cluster == r.identity() }

// together reports whether this run restores all of the storage, from the operator's folder.
func (r *restoration) together() bool {
	return !r.ForHosts && r.operator != nil && len(r.stores) == len(r.operator.Stores)
}

func (r *restoration) toExternal(ctx context.Context, s *external.Store) error {
	bar := r.con.bar("loaded")
	defer bar.Close()
	masters, err := deploy.MasterKeys(r.operator)
	if err != nil {
		return err
	}
	// Other storage may have been loaded from this backup too, and must be seen to be behind.
	loader := external.Loader{Store: s, Above: admin.CounterByClock(), Progress: bar.Set, Presumed: r.erasures.Presumed, AsOf: !r.AsOf.end.IsZero(), Unkept: r.unkept}
	loader.Unite = func(a, b store.Keyring) store.Keyring { return keyring.Unite(a, b, vault.Given(masters...)()...) }
	if err := r.backup.Restore(ctx, r.identity(), loader, r.AcceptLoss, r.Since); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, operatorPatience)
	defer cancel()
	r.tokens, _ = s.Tokens(ctx, store.Tokens{}) // only to list them
	r.head, err = s.Head(ctx)
	return err
}

func (r *restoration) toStores(ctx context.Context, result map[string]any) error {
	done, err := admin.NewStopped(r.operator, r.stores, r.Without...)
	if err == nil {
		err = r.backup.Restore(ctx, r.identity(), done, r.AcceptLoss, r.Since)
	}
	if err != nil {
		return err
	}
	var names []string
	for _, s := range r.stores {
		names = append(names, s.Name)
		if aside := done.Aside[s.Name]; aside != "" {
			r.con.note("Restored %s. Its old data is in %s.", s.Name, aside)
		} else {
			r.con.note("Restored %s.", s.Name)
		}
	}
	if err := deploy.CountRestore(r.Dir, names, done.Aside); err != nil {
		r.con.note("warning: `up` may refuse this folder as an old copy: %v", err)
	}
	result["stores"], result["old_data"], r.tokens = names, done.Aside, &done.Tokens
	return nil
}
