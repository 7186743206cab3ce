package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
	"github.com/sliceproof/sliceproof/internal/storage/store/connect"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
	"github.com/sliceproof/sliceproof/internal/tool/audit"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

func init() {
	commands = append(commands, &struct {
		Audit auditCmd `cmd:"" group:"checking" help:"Verify a folder of receipts, or every result in the archive, and report by model version."`
	}{})
}

type auditCmd struct {
	Folder string           `arg:"" optional:"" help:"A folder of receipts, or a store's data folder or a copy of it."`
	Dir    string           `placeholder:"D" help:"A running cluster's folder: audit its archive, or hold <folder> to what it has committed."`
	Model  []receipt.Digest `required:"" placeholder:"COMMITMENT" help:"The approved versions, from your own records. A result of any other is a problem."`
	Rows   string           `placeholder:"OUT.parquet" help:"Write each verified result as a row, for questions in SQL."`

	Claims  []string `group:"Folders of receipts" sep:"none" placeholder:"TABLE" help:"Each result must be of the row with its ID in one of these files, which are as submit takes them."`
	SaltKey string   `group:"Folders of receipts" placeholder:"FILE" help:"The tenant's key, from which the salts of those claims were derived."`
	// AllowUnchecked is as in audit.Options, which says why it is off.
	AllowUnchecked bool `group:"Folders of receipts" help:"Pass a file of scores that may have lost some, or their marks, since an early release wrote it, or it was moved or renamed."`
	tableFlags     `group:"Folders of receipts"`

	MasterKey string       `group:"Archives" type:"path" placeholder:"FILE" help:"The master key that the archive is under. The default is that of --dir."`
	From      moment       `group:"Archives" placeholder:"WHEN" help:"The period's start: a day in UTC, such as 2027-01-31, or a time as in RFC 3339."`
	To        moment       `group:"Archives" placeholder:"WHEN" help:"Its end. A day is included."`
	Head      []audit.Head `group:"Archives" placeholder:"NUMBER:HASH" help:"The head that an earlier audit printed. Shows any change to the log up to there. What follows it is verified too, up to the period's end with --dir."`
	// PeriodOnly is as in audit.Log, which says why it is off.
	PeriodOnly bool `group:"Archives" help:"With --dir or --gateway, don't read earlier periods. That is quicker, and misses an ID that has an outcome there too."`

	Checkpoint  []string `group:"Archives" sep:"none" placeholder:"FILE" help:"A checkpoint or inclusion file that the archive must extend."`
	Acceptances []string `group:"Archives" sep:"none" placeholder:"FILE" help:"The body of a 202 on each line. Each must have its outcome."`
	LogKey      string   `group:"Archives" placeholder:"KEY" help:"The log's key, and after commas any retired keys that signed those. The default is that of --dir. For a folder of receipts, it dates the --rows."`

	Gateway []string              `group:"From outside" placeholder:"URL" help:"Audit the period through a gateway, with --log-key, and an auditor's token in SLICEPROOF_TOKEN."`
	CA      string                `group:"From outside" name:"ca" env:"SLICEPROOF_CA" placeholder:"FILE" help:"The authority of its certificate, if not a public one."`
	Witness []logproof.WitnessKey `group:"From outside" placeholder:"KEY" help:"A witness that must have cosigned the log, or dated every receipt of a folder."`
}

// A moment is an instant, or a whole day.
type moment struct{ start, end time.Time }

func (m *moment) UnmarshalText(text []byte) error {
	if day, err := time.Parse(time.DateOnly, string(text)); err == nil {
		*m = moment{day, day.AddDate(0, 0, 1)}
	} else if instant, err := time.Parse(time.RFC3339, string(text)); err == nil {
		*m = moment{instant, instant}
	} else {
		return fmt.Errorf("%q is like neither 2027-01-31 nor 2027-01-31T09:00:00Z", text)
	}
	return nil
}

func (c *auditCmd) Run(ctx context.Context, con *console) error {
	switch {
	case c.Gateway == nil && c.Witness != nil && (c.Folder == "" || c.LogKey == ""):
		return errIdleWitness
	case c.Folder == "" && c.Dir == "" && c.Gateway == nil:
		return usageError(errors.New("name a folder of receipts or a store's data folder, or with --dir or --gateway a running cluster"))
	case !c.To.end.IsZero() && !c.From.start.Before(c.To.end):
		return usageError(errors.New("--from must come before --to"))
	case c.Gateway == nil && c.LogKey != "" && len(c.Checkpoint)+len(c.Acceptances) == 0 && (c.Rows == "" && c.Witness == nil || c.Folder == ""):
		return errIdleLogKey
	case c.Claims != nil && (c.Folder == "" || c.Gateway != nil):
		return errClaimsNeedReceipts
	}
	options, err := c.options()
	if err != nil {
		return err
	}
	bar := con.bar("audited")
	options.Progress = bar.Set
	report, err := c.audit(ctx, options)
	bar.Close()
	if errors.Is(err, audit.ErrUnreachable) {
		return unreachableError(err)
	} else if err != nil {
		return err
	}
	con.result(report, "%s", c.describe(report))
	if report.ProblemCount > 0 {
		return fmt.Errorf("the audit failed; problems found: %d", report.ProblemCount)
	}
	return nil
}

var (
	errIdleLogKey         = usageError(errors.New("--log-key would check nothing: it is for --checkpoint, --acceptances and the --rows or --witness of a folder of receipts"))
	errIdleWitness        = usageError(errors.New("--witness needs --log-key, and --gateway or a folder of receipts"))
	errClaimsNeedReceipts = usageError(errors.New("--claims is for a folder of receipts"))
)

func (c *auditCmd) options() (audit.Options, error) {
	options := audit.Options{Models: c.Model, Rows: c.Rows, AllowUnchecked: c.AllowUnchecked}
	isClaims := func(path string) bool { return resolve(path) == resolve(c.Rows) }
	switch {
	case c.Rows != "" && (filepath.Ext(c.Rows) != ".parquet" || slices.ContainsFunc(c.Claims, isClaims)):
		return options, usageError(errors.New("--rows must name a .parquet file, and another than --claims"))
	case c.SaltKey != "" && c.Claims == nil:
		return options, usageError(errors.New("--salt-key needs --claims"))
	case c.Claims == nil:
		return options, nil
	}
	for _, path := range c.Claims { // before the receipts, which may take minutes
		if _, err := os.Stat(path); err != nil {
			return options, err
		}
	}
	if options.Claims = (&audit.Claims{Tables: c.Claims, Decimal: c.tableFlags.options().Decimal}); c.SaltKey == "" {
		return options, nil
	}
	key, err := client.ReadSaltKey(c.SaltKey)
	if err == nil {
		options.Claims.Salt = key.Salt
	}
	return options, err
}

func (c *auditCmd) audit(ctx context.Context, options audit.Options) (*audit.Report, error) {
	if c.Gateway != nil {
		return c.auditFromOutside(ctx, options)
	}
	log := audit.Log{Heads: c.Head, From: c.From.start, Until: c.To.end, PeriodOnly: c.PeriodOnly, Now: time.Now()}
	if err := c.readEvidence(&log); err != nil {
		return nil, err
	}
	masters, err := readMasterKey(c.MasterKey)
	if err != nil {
		return nil, err
	}
	log.Masters = vault.Given(masters...)
	var tier *cold.Tier
	if c.Dir != "" {
		operator, err := loadAdmin(c.Dir)
		if err == nil {
			tier, err = cold.Open(operator)
		}
		if err != nil {
			return nil, err
		}
		credentials, err := rpc.LoadOperator(operator)
		if err != nil {
			return nil, err
		}
		defer credentials.Close()
		if masters == nil {
			log.Masters = vault.MastersOf(credentials)
		}
		stores, closeStores, err := connect.Store(operator, credentials)
		if err != nil {
			return nil, err
		}
		defer closeStores()
		head, err := committedHead(ctx, operator, stores)
		if err != nil {
			return nil, unreachableError(err)
		}
		log.Source, log.Running, log.Ends = stores, stores, append(log.Ends, audit.Head(head))
		log.Reach = func(ctx context.Context) error { return reachStores(ctx, operator, stores) }
		if database, ok := stores.(*external.Store); ok {
			log.Source, log.AdmitsLoss = external.Examiner{Store: database}, true
		}
	}
	if c.Folder == "" {
		return log.Audit(ctx, options)
	}
	receipts, err := audit.Receipts(c.Folder)
	if err != nil {
		return nil, err
	}
	files, err := archive.NewReader(filepath.Join(c.Folder, "archive"))
	if err != nil {
		files, _ = archive.NewReader(c.Folder)
	}
	switch {
	case files != nil && len(receipts) > 0:
		// If the audit chose one, an attacker could add it to the folder to keep the other from being checked.
		return nil, fmt.Errorf("%s holds both receipts and an archive: keep them apart", c.Folder)
	case files != nil && c.Claims != nil:
		return nil, errClaimsNeedReceipts
	case files != nil && c.Witness != nil:
		return nil, errIdleWitness
	case files != nil && c.LogKey != "" && len(c.Checkpoint)+len(c.Acceptances) == 0:
		return nil, errIdleLogKey
	case files != nil:
		files.Tier = cmp.Or(admin.TierOf(c.Folder), admin.TierOf(filepath.Dir(c.Folder)), tier)
		log.Source, log.Last, log.Ends = files, files.Last, append(log.Ends, audit.Head(files.Indexed))
		log.Running, log.Reach, log.AdmitsLoss = nil, nil, false
		return log.Audit(ctx, options)
	case len(receipts) == 0:
		return nil, fmt.Errorf("%s holds no receipts, and is not a store's data; for a cluster, use --dir", c.Folder)
	case len(log.Heads)+len(log.Ends)+len(c.Checkpoint)+len(c.Acceptances) > 0 || !log.From.IsZero() || !log.Until.IsZero():
		return nil, usageError(errors.New("--dir, a period, --head, --checkpoint and --acceptances are for archives, and not for a folder of receipts"))
	case c.LogKey != "":
		options.Witnesses = c.Witness
		if options.LogKey, err = logproof.ParseKey(c.LogKey); err != nil {
			return nil, usageError(fmt.Errorf("--log-key: %w", err))
		}
	}
	return audit.Folder(ctx, c.Folder, receipts, options)
}

// externalTime bounds a question to PostgreSQL and S3, whose client would otherwise keep trying.
const externalTime = 10 * time.Second

// reachStores asks all that an audit reads from. On external storage, the head alone would not need the bucket.
func reachStores(ctx context.Context, operator *cluster.Config, stores store.Store) error {
	if database, ok := stores.(*external.Store); ok {
		ctx, cancel := context.WithTimeout(ctx, externalTime)
		defer cancel()
		return database.Reach(ctx)
	}
	_, err := committedHead(ctx, operator, stores)
	return err
}

func committedHead(ctx context.Context, operator *cluster.Config, stores store.Store) (store.Head, error) {
	if database, ok := stores.(*external.Store); ok {
		ctx, cancel := context.WithTimeout(ctx, externalTime)
		defer cancel()
		return database.Committed(ctx)
	}
	committed, err := admin.Committed(ctx, operator)
	if err != nil {
		err = fmt.Errorf("%w; a store's data folder can be audited without them", err)
	}
	return committed.Head, err
}

// readEvidence adds the checkpoints and the acceptances to log, if the log's key signed them.
func (c *auditCmd) readEvidence(log *audit.Log) error {
	if len(c.Checkpoint)+len(c.Acceptances) == 0 {
		return nil
	}
	if c.LogKey == "" && c.Dir != "" {
		layout, err := deploy.Load(c.Dir)
		if err != nil {
			return usageError(fmt.Errorf("--dir: %w", err))
		}
		c.LogKey = layout.LogKeys()
	}
	key, err := logproof.ParseKey(c.LogKey)
	if err != nil {
		return usageError(fmt.Errorf("--checkpoint and --acceptances need --log-key or --dir: %w", err))
	}
	for _, path := range c.Checkpoint {
		file, err := readLogFile(path)
		if err != nil {
			return err
		}
		checkpoint, err := audit.ReadCheckpoint(key, file)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		log.Checkpoints = append(log.Checkpoints, checkpoint)
	}
	for _, path := range c.Acceptances {
		file, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if err := log.ReadAcceptances(key, file); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}
