package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/sliceproof/sliceproof/internal/admin/access"
	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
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
	ForHosts  bool     `help:"Restore nothing, but note in cluster.json what the stores' hosts need for another cluster's backup, or one from before the present master key."`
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
	operator, _ := deploy.LoadAdmin(c.Dir) // a store's host need not have the operator's folder
	var stores []*cluster.Config
	var err error
	if c.ForHosts {
		return c.prepareHosts(ctx, con)
	} else if operator == nil || operator.External == nil {
		if stores, err = deploy.Stores(c.Dir, c.Stores); err != nil {
			return usageError(err)
		}
	}
	m, err := c.open(ctx, con)
	if err != nil {
		return err
	}
	identity := append(stores, operator)[0].Cluster
	isOwn := m.Incarnation.Cluster == identity
	checkLast := func() error {
		if isOwn || c.AcceptLoss {
			return nil
		}
		if err := c.checkNothingIsLeftOut(ctx, m); err != nil {
			return fmt.Errorf("%w, and run this again; or to leave out whatever came after the backup, add --accept-loss", err)
		}
		return nil
	}
	if err := checkLast(); err != nil {
		return err
	}
	held, err := m.Contents(false)
	if err != nil {
		return fmt.Errorf("the backup is damaged: %w", err)
	}
	revoked, err := access.Remembered(c.Dir, held)
	if err != nil && !c.AcceptLoss {
		return fmt.Errorf("%w; or to do without its list of revocations, add --accept-loss", err)
	}
	erasures := access.ListedErasures(c.Dir, held)
	together := operator != nil && len(stores) == len(operator.Stores)
	if err := c.fitKeys(ctx, con, m, held, operator, together); err != nil {
		return err
	}
	inherited, ended := access.Inherited(ctx, c.Dir, held)
	if revoked.Merge(inherited); !c.AsOf.end.IsZero() {
		revoked.Merge(access.Tightened(ctx, c.Dir, held, revoked))
		warnOfLaterLimits(con, held, revoked)
	}
	if m.EndedInNew = ended; !isOwn {
		if together { // or else --for-hosts does
			if err := c.keepSettings(con, held); err != nil {
				return err
			}
		}
		if m.IssuedInNew, err = c.carryTokens(held, revoked, together); err != nil {
			return err
		}
	}
	result, next := describeBackup(m), "Start every node."
	var tokens *store.Tokens
	if stores == nil {
		err = withExternal(operator, func(s *external.Store) error {
			bar := con.bar("loaded")
			defer bar.Close()
			held, err := deploy.MasterKeys(operator)
			if err != nil {
				return err
			}
			// Other storage may have been loaded from this backup too, and must be seen to be behind.
			loader := external.Loader{Store: s, Above: admin.CounterByClock(), Progress: bar.Set, Presumed: erasures.Presumed}
			loader.Unite = func(a, b store.Keyring) store.Keyring { return keyring.Unite(a, b, vault.Given(held...)()...) }
			if err := m.Restore(ctx, identity, loader, c.AcceptLoss, revoked); err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(ctx, operatorPatience)
			defer cancel()
			tokens, _ = s.Tokens(ctx, store.Tokens{}) // only to list them
			return nil
		})
	} else {
		next = "Restore the stores on any other hosts, and then start every node."
		tokens, err = c.toStores(ctx, con, m, operator, stores, revoked, result)
	}
	if err != nil {
		return err
	}
	if err := checkLast(); err != nil { // since the copying may take hours
		return fmt.Errorf("do not start the new cluster yet: %w", err)
	}
	if when := m.Time.Format(time.RFC3339); isOwn {
		con.note("warning: all that came after %s is undone. Check the active versions. IDs used since then are free. "+
			"Revocations, erasures and limits stay, if you made them on this machine, or if this folder, the old data or a gateway's disk has them.", when)
		if tokens != nil {
			working := access.Working(c.Dir, tokens)
			result["tokens"] = working
			con.note("These tokens work again, so revoke any that should not: %s.", cmp.Or(strings.Join(working, ", "), "none"))
		}
	} else if c.KeepTokens {
		con.note("The cluster goes on from another's backup of %s, and takes its tenants' tokens, but no other token or certificate. Switch that one off for good. "+
			"Revoke again any token that was revoked since. `token revoke TENANT.kept` ends only a tenant's old first token. The tenants need the log's key and ca.pem from the new cluster's folder.", when)
	} else {
		con.note("The cluster goes on from another's backup of %s, and takes none of its tokens or certificates. Switch that one off for good. "+
			"The tenants need their tokens, the log's key and ca.pem from the new cluster's folder.", when)
	}
	if result["lost_from"] = m.Time; m.Locked != nil {
		con.note("Whatever was accepted from %s on is lost, which is the last %v. Ask the tenants to send it again: its IDs are free.",
			m.Time.Format(time.RFC3339), time.Since(m.Time).Round(time.Second))
	}
	if m.Locked != nil && stores != nil {
		con.note("The stores serve old results from the backup's bucket while they copy them, so give them its keys. Keep the backup until `status` no longer asks for that.")
	}
	warnOfUndoneDeletions(con)
	if revoked.Merge(*cmp.Or(tokens, new(store.Tokens))); m.Locked != nil {
		warnOfLaterErasures(con, held, revoked)
	}
	for _, tenant := range erasures.Doubtful {
		con.note("warning: release 0.2.0 erased %s, and may have added it again before this backup. If it did not, run `tenant erase` again.", tenant)
	}
	if last := m.Beyond(); last > 0 {
		con.note("warning: the backup's folder also has segments up to %d, from an update that was interrupted. They were not restored, "+
			"and may be the last copies of their results: keep the folder, and write later backups to a new one.", last)
	}
	if result["needs_migration"] = held.Format < store.CurrentFormat; held.Format < store.CurrentFormat {
		next = "The backup is of an earlier release. Once all the storage is restored, run `sliceproof store migrate`, and then start the nodes."
	}
	con.result(result, "Restored %d segments. %s", m.Inventory.Head.Number, next)
	return nil
}

// warnOfLaterErasures is the operator's chance to refuse an intruder's erasures, which the old nodes' disks may have passed on.
func warnOfLaterErasures(con *console, backup *store.Contents, known store.Tokens) {
	later := slices.DeleteFunc(known.Erased(), func(tenant string) bool { return backup.Tokens.Revoked[store.ErasedEntry(tenant)] })
	if slices.Sort(later); len(later) > 0 {
		con.note("warning: these tenants were erased after the backup, and will be again once the nodes start: %s. If an intruder may have done that, "+
			"start nothing. Restore on a clean machine, into a cluster that is laid out without --from.", strings.Join(later, ", "))
	}
}

func warnOfLaterLimits(con *console, backup *store.Contents, known store.Tokens) {
	if later := slices.Sorted(maps.Keys(known.Beyond(backup.Tokens).Limits)); len(later) > 0 {
		con.note("warning: the limits of these tenants and models changed after the backup, and only what restricts is kept of that: %s.", strings.Join(later, ", "))
	}
}

// keepSettings says what a new cluster will not get of a backup's cluster. It starts no deletion that nobody has asked for,
// since the retention may have been lengthened after the backup.
func (c *restoreCmd) keepSettings(con *console, backup *store.Contents) error {
	own, old, err := access.KeepRetention(c.Dir, backup)
	if err != nil {
		return err
	}
	describe := func(retention time.Duration) string {
		if retention == 0 {
			return "none"
		}
		return cluster.Duration{Duration: retention}.String()
	}
	if own != old {
		con.note("warning: the backup's cluster had the retention %s, and this one has %s. To change that, set `retention` in the node.json "+
			"of each gateway and scheduler before you start them.", describe(old), describe(own))
	}
	if access.LacksFirstTokens(c.Dir, backup) {
		con.note("warning: a backup from before 0.3.0 lacks the tenants that its cluster was laid out with, so those keep no token, and may get no new one. " +
			"Lay this cluster out with --from, or give each a token with `tenant add`.")
	}
	return nil
}

// warnOfUndoneDeletions ends a command that may have taken the cluster back to before an erasure or an expiry.
func warnOfUndoneDeletions(con *console) {
	con.note("The cluster erases again each tenant whose erasure is still recorded anywhere. If every such record was lost, run `tenant erase` again.")
	con.note("Any outcomes that had expired may be back too. They are deleted again only if this cluster has a retention.")
}

// fitKeys makes sure that the cluster will be able to read the backup, and gives no node the backup's master key. Stores that
// are not restored together must all get one keyring, so cluster.json carries that to their hosts.
func (c *restoreCmd) fitKeys(ctx context.Context, con *console, m *history.Manifest, held *store.Contents, operator *cluster.Config, together bool) error {
	record := m.Inventory.Keyring
	given, err := readMasterKey(c.MasterKey)
	if err != nil {
		return err
	}
	layout, _ := deploy.Load(c.Dir) // a store's host need not have it
	layout, name := cmp.Or(layout, new(deploy.Layout)), fmt.Sprintf("%x", sha256.Sum256(record.Wrapped))
	switch {
	case layout.Keyrings[name] != nil:
		if err := codec.Unmarshal(layout.Keyrings[name], &m.Inventory.Keyring); err != nil || operator == nil {
			return err
		}
		record = m.Inventory.Keyring
	case operator == nil && record.Serial > 0 && (given != nil || m.Time.Before(layout.MasterKeySince)):
		return errors.New("the backup is from before the present master key, which this host lacks. In the operator's folder, first run `restore --for-hosts`, " +
			"with --master-key if the backup had one. Then copy its cluster.json here, and run this again without --master-key")
	case operator == nil:
		return nil
	}
	m.Inventory.Keyring, err = fitKeyring(record, operator, given, access.RetiredMasterKeys(ctx, layout, held))
	if err != nil || record.Serial == 0 || !c.ForHosts && (together || m.Inventory.Keyring.Serial == record.Serial) {
		return err
	}
	con.note("Copy cluster.json to each store's host before you restore there, since it now has the backup's keyring.")
	return deploy.Edit(c.Dir, func(l *deploy.Layout) error {
		l.Keyrings = map[string][]byte{name: codec.Marshal(m.Inventory.Keyring)}
		return nil
	})
}

// carryTokens returns the tokens that a new cluster gets with another's backup. Stores that are not restored together must all
// get the same, so cluster.json carries them to their hosts. A host refuses if those are of another backup, or another choice of tokens.
func (c *restoreCmd) carryTokens(held *store.Contents, revoked store.Tokens, together bool) (map[string]string, error) {
	name := fmt.Sprint(held.Cluster, " ", held.Taken.UnixNano(), " keep-tokens=", c.KeepTokens)
	if !together && !c.ForHosts {
		layout, _ := deploy.Load(c.Dir) // a store's host need not have it
		carried := cmp.Or(layout, new(deploy.Layout)).Carried
		if carried[name] == nil && (c.KeepTokens || len(carried) > 0) {
			return nil, usageError(errors.New("in the operator's folder, first run `restore --for-hosts` with the same backup, --as-of and --keep-tokens " +
				"as here, and copy its cluster.json here"))
		}
		return carried[name], nil
	}
	issued, err := access.Carry(c.Dir, held, revoked, c.KeepTokens)
	if err != nil || together {
		return issued, err
	}
	return issued, deploy.Edit(c.Dir, func(l *deploy.Layout) error {
		l.Carried = map[string]map[string]string{name: issued}
		return nil
	})
}

func (c *restoreCmd) prepareHosts(ctx context.Context, con *console) error {
	operator, err := loadAdmin(c.Dir)
	if err != nil {
		return err
	}
	m, err := c.open(ctx, con)
	if err != nil {
		return err
	}
	held, err := m.Contents(false)
	if err == nil {
		err = c.fitKeys(ctx, con, m, held, operator, false)
	}
	if err == nil && held.Cluster != operator.Cluster {
		revoked, _ := access.Remembered(c.Dir, held) // whose failure stops each host's restore
		inherited, _ := access.Inherited(ctx, c.Dir, held)
		revoked.Merge(inherited)
		if _, err = c.carryTokens(held, revoked, false); err == nil {
			err = c.keepSettings(con, held)
		}
	}
	if err == nil {
		con.result(describeBackup(m), "Nothing has been restored yet.")
	}
	return err
}

// checkNothingIsLeftOut asks the cluster that was named to `init --from`, if there is one.
func (c *restoreCmd) checkNothingIsLeftOut(ctx context.Context, m *history.Manifest) error {
	layout, err := deploy.Load(c.Dir)
	if errors.Is(err, fs.ErrNotExist) || err == nil && layout.From == "" {
		return nil
	} else if err != nil {
		return fmt.Errorf("%w: put it back", err)
	}
	old, err := deploy.LoadAdmin(layout.From)
	switch {
	case err != nil:
		err = fmt.Errorf("%w: put it back", err)
	case old.Cluster != m.Incarnation.Cluster:
		err = fmt.Errorf("%s is not its backup: name one that is", c.Backup)
	default:
		err = withStorage(old, func(storage history.Storage, credentials *rpc.Credentials) error {
			if err := admin.CheckGatewaysOff(ctx, old, credentials); err != nil {
				return err
			} else if admin.StoresAreOff(ctx, old) {
				return errors.New("its storage can't show that the backup lacks nothing, since no store is running: start it")
			}
			return m.CheckLast(ctx, storage)
		})
	}
	if err != nil {
		return fmt.Errorf("the old cluster, in %s: %w", layout.From, err)
	}
	return nil
}

func (c *restoreCmd) toStores(
	ctx context.Context, con *console, m *history.Manifest, operator *cluster.Config, stores []*cluster.Config, revoked store.Tokens, result map[string]any,
) (*store.Tokens, error) {
	done, err := admin.NewStopped(operator, stores, c.Without...)
	if err == nil {
		err = m.Restore(ctx, stores[0].Cluster, done, c.AcceptLoss, revoked)
	}
	if err != nil {
		return nil, err
	}
	var names []string
	for _, s := range stores {
		names = append(names, s.Name)
		if aside := done.Aside[s.Name]; aside != "" {
			con.note("Restored %s. Its old data is in %s.", s.Name, aside)
		} else {
			con.note("Restored %s.", s.Name)
		}
	}
	if err := deploy.CountRestore(c.Dir, names, done.Aside); err != nil {
		con.note("warning: `up` may refuse this folder as an old copy: %v", err)
	}
	result["stores"], result["old_data"] = names, done.Aside
	return &done.Tokens, nil
}
