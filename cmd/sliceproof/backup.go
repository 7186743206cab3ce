package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/sliceproof/sliceproof/internal/admin/access"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/storage/store/connect"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/internal/storage/store/history"
)

func init() {
	commands = append(commands, &struct {
		Backup backupCmd `cmd:"" logged:"" group:"operators" help:"Write or update a backup, while the cluster runs."`
	}{})
}

type backupCmd struct {
	clusterDir
	Out string `required:"" placeholder:"B" help:"The backup's folder, or s3://BUCKET/FOLDER?endpoint=… for a bucket with Object Lock. An earlier backup there is brought up to date."`

	Follow bool           `group:"A bucket" help:"Keep the backup up to date, until this is stopped."`
	Every  *time.Duration `group:"A bucket" placeholder:"30s" help:"How often --follow updates the backup."`
	Lock   *time.Duration `group:"A bucket" placeholder:"35d" help:"For how long nobody, you included, can delete what an update needs. An erasure takes up to 1.6 times as long to reach the bucket."`
	Cache  string         `group:"A bucket" type:"path" placeholder:"DIR" help:"A folder for a copy of the backup's index, which is as large as a store's. Default: in the user's cache."`
	// Reread mends damage anywhere in a large backup. It is off because it downloads all of history. Turn it on once fsck has found such damage.
	// Every update of a folder reads it all. See journal/a-backup-is-what-a-restore-reads.md.
	Reread bool `group:"A bucket" help:"Read every object back, and mend any that is damaged. By default each is looked for, and a GiB is read."`
}

func (c *backupCmd) Run(ctx context.Context, con *console) error {
	operator, err := loadAdmin(c.Dir)
	switch isBucket := history.IsBucket(c.Out); {
	case err != nil:
	case !isBucket && isURL(c.Out):
		err = usageError(fmt.Errorf("%s is neither a folder nor like 's3://BUCKET?endpoint=…'", c.Out))
	case !isBucket && (c.Follow || c.Lock != nil || c.Cache != ""):
		err = usageError(errors.New("--follow, --lock and --cache need a bucket: --out 's3://BUCKET?endpoint=…'"))
	case c.Every != nil && (!c.Follow || *c.Every <= 0):
		err = usageError(errors.New("--every needs --follow, and must be positive"))
	case isBucket && c.Follow:
		err = c.follow(ctx, con)
	case isBucket:
		err = c.toBucket(ctx, con)
	default:
		c.Out = kong.ExpandPath(c.Out)
		err = c.toFolder(ctx, con, operator)
	}
	if errors.Is(err, store.ErrUnavailable) {
		return unreachableError(err)
	}
	return err
}

// isURL is for a path that would otherwise become a folder on this machine, while the operator believes that it is far away.
func isURL(path string) bool { return strings.Contains(path, "://") }

func (c *backupCmd) toFolder(ctx context.Context, con *console, operator *cluster.Config) error {
	var m *history.Manifest
	err := withStorage(operator, func(storage history.Storage, credentials *rpc.Credentials) (err error) {
		if m, err = history.Take(ctx, c.Out, withFirstTokens{storage, c.Dir}); err == nil {
			c.note(ctx, con, operator, credentials, m.Time)
		}
		return err
	})
	if err == nil {
		c.conclude(ctx, con, m, time.Time{})
	}
	return err
}

func (c *backupCmd) conclude(ctx context.Context, con *console, m *history.Manifest, lockedUntil time.Time) {
	if err := access.Remember(ctx, c.Dir); err != nil {
		con.note("the backup is whole, but cluster.json lacks the latest revocations, which a restore of an earlier one would need: %v", err)
	}
	c.report(con, m, lockedUntil)
}

func (c *backupCmd) report(con *console, m *history.Manifest, lockedUntil time.Time) {
	result, lock := describeBackup(m), ""
	if !lockedUntil.IsZero() {
		result["locked_until"], lock = lockedUntil, " It is locked until "+lockedUntil.Format(time.RFC3339)+"."
	}
	con.result(result, "%s holds %d segments, and all else that was acknowledged before %s.%s", c.Out, m.Inventory.Head.Number, m.Time.Format(time.RFC3339), lock)
}

// note tells the cluster of a backup. One update of a bucket says that nothing follows the cluster any more, unless that goes on to say otherwise.
func (c *backupCmd) note(ctx context.Context, con *console, operator *cluster.Config, credentials *rpc.Credentials, at time.Time) {
	stores, closeStores, err := connect.Store(operator, credentials)
	if err == nil {
		defer closeStores()
		noting, cancel := context.WithTimeout(ctx, operatorPatience)
		defer cancel()
		if err = store.NoteBackup(noting, stores, store.AnyBackup, at); !c.Follow {
			at = time.Time{}
		}
		if err == nil && history.IsBucket(c.Out) {
			err = store.NoteBackup(noting, stores, store.FollowingBackup, at)
		}
	}
	if err != nil && ctx.Err() == nil {
		con.note("the backup is whole, but the cluster's status will not show it: %v", err)
	}
}

// withFirstTokens adds to a cluster's ledger what only its folder has.
type withFirstTokens struct {
	history.Storage
	dir string
}

func (s withFirstTokens) Contents(ctx context.Context) (*store.Contents, error) {
	c, err := s.Storage.Contents(ctx)
	if err == nil {
		c.FirstTokens, _ = access.FirstTokens(s.dir) // a folder with only the operator's keys has none
	}
	return c, err
}

// withStorage reads a running cluster, on either kind of storage.
func withStorage(operator *cluster.Config, use func(history.Storage, *rpc.Credentials) error) error {
	credentials, err := rpc.LoadOperator(operator)
	if err != nil {
		return err
	}
	defer credentials.Close()
	if operator.External == nil {
		return use(admin.NewRunning(operator, credentials), credentials)
	}
	return withExternal(operator, func(s *external.Store) error { return use(external.NewReader(s), credentials) })
}

func describeBackup(m *history.Manifest) map[string]any {
	head := m.Inventory.Head
	return map[string]any{
		"cluster": m.Incarnation.Cluster, "incarnation": m.Incarnation.Counter, "time": m.Time,
		"segments": head.Number, "head": fmt.Sprintf("%x", head.Hash),
	}
}
