package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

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
	"github.com/sliceproof/sliceproof/internal/storage/witness"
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

	MasterKey string       `group:"Archives" type:"path" placeholder:"FILE" help:"The master key that the archive is under. The default is that of --dir."`
	From      moment       `group:"Archives" placeholder:"WHEN" help:"The period's start: a day in UTC, such as 2027-01-31, or a time as in RFC 3339."`
	To        moment       `group:"Archives" placeholder:"WHEN" help:"Its end. A day is included."`
	Head      []audit.Head `group:"Archives" placeholder:"NUMBER:HASH" help:"The head that an earlier audit printed. Shows any change to the log up to there. What follows it is verified too, up to the period's end with --dir."`
	// PeriodOnly is as in audit.Log, which says why it is off.
	PeriodOnly bool `group:"Archives" help:"With --dir or --gateway, don't read earlier periods. That is quicker, and misses an ID that has an outcome there too."`

	Checkpoint  []string `group:"Archives" sep:"none" placeholder:"FILE" help:"A checkpoint or inclusion file that the archive must extend."`
	Acceptances []string `group:"Archives" sep:"none" placeholder:"FILE" help:"The body of a 202 on each line. Each must have its outcome."`
	LogKey      string   `group:"Archives" placeholder:"KEY" help:"The log's key, and after commas any retired keys that signed those. The default is that of --dir."`

	Gateway []string      `group:"From outside" placeholder:"URL" help:"Audit the period through a gateway, with --log-key, and an auditor's token in SLICEPROOF_TOKEN."`
	CA      string        `group:"From outside" name:"ca" env:"SLICEPROOF_CA" placeholder:"FILE" help:"The authority of its certificate, if not a public one."`
	Witness []witness.Key `group:"From outside" placeholder:"KEY" help:"A witness that must have cosigned the log."`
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
	case c.Gateway == nil && c.Witness != nil:
		return usageError(errors.New("--witness needs --gateway"))
	case c.Folder == "" && c.Dir == "" && c.Gateway == nil:
		return usageError(errors.New("name a folder of receipts or a store's data folder, or with --dir or --gateway a running cluster"))
	case !c.To.end.IsZero() && !c.From.start.Before(c.To.end):
		return usageError(errors.New("--from must come before --to"))
	case c.Gateway == nil && c.LogKey != "" && len(c.Checkpoint)+len(c.Acceptances) == 0:
		return usageError(errors.New("--log-key would check nothing: it is for --checkpoint and --acceptances, and verify checks an inclusion file"))
	}
	bar := con.bar("audited")
	report, err := c.audit(ctx, audit.Options{Models: c.Model, Progress: bar.Set})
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
	case files != nil:
		files.Tier = cmp.Or(admin.TierOf(c.Folder), admin.TierOf(filepath.Dir(c.Folder)), tier)
		log.Source, log.Last, log.Ends = files, files.Last, append(log.Ends, audit.Head(files.Indexed))
		log.Running, log.Reach, log.AdmitsLoss = nil, nil, false
		return log.Audit(ctx, options)
	case len(receipts) == 0:
		return nil, fmt.Errorf("%s holds no receipts, and is not a store's data; for a cluster, use --dir", c.Folder)
	case len(log.Heads)+len(log.Ends)+len(c.Checkpoint)+len(c.Acceptances) > 0 || !log.From.IsZero() || !log.Until.IsZero():
		return nil, usageError(errors.New("of the flags, only --model is for a folder of receipts: the others are for archives"))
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
		file, err := readAtMost(path, logproof.MaxInclusionSize)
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

func (c *auditCmd) describe(r *audit.Report) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, v := range r.Versions {
		fmt.Fprintf(table, "model %v\n  verified\t%d\n  tenants\t%d\n", v.Commitment, v.Verified, len(v.Tenants))
		if !v.First.IsZero() {
			fmt.Fprintf(table, "  failed\t%d\n  period\t%s to %s\n", v.Failed, v.First.Format(time.RFC3339), v.Last.Format(time.RFC3339))
		}
	}
	table.Flush()
	for _, p := range r.Problems {
		fmt.Fprintf(&text, "PROBLEM %s\n", p)
	}
	if more := r.ProblemCount - len(r.Problems); more > 0 {
		fmt.Fprintf(&text, "and %d more\n", more)
	}
	fmt.Fprintf(&text, "Results verified: %d. Problems: %d.", r.Verified, r.ProblemCount)
	if r.Saturated > 0 {
		first := r.SaturatedResults[0]
		fmt.Fprintf(&text, "\nResults that are marked, and whose outputs may mean nothing: %d, such as %s of %q.", r.Saturated, first.ID, first.Tenant)
	}
	if r.Repeats > 0 {
		fmt.Fprintf(&text, "\nReceipts for a request that was already counted: %d.", r.Repeats)
	}
	if len(r.ScoreFiles) > 0 {
		fmt.Fprintf(&text, "\nFiles of scores that were compared with the receipts: %s.", briefList("%q", r.ScoreFiles))
	}
	if r.Unlisted > 0 {
		fmt.Fprintf(&text, "\nReceipts whose scores are in none of those files, as after a run that was interrupted or wrote its scores elsewhere: %d.", r.Unlisted)
	}
	if r.Acceptances > 0 {
		fmt.Fprintf(&text, "\nAcceptances that have their outcome: %d.", r.Acceptances)
	}
	if r.DeletedAcceptances > 0 {
		fmt.Fprintf(&text, "\nAcceptances that can't be checked, since the log records a later erasure or expiry: %d.", r.DeletedAcceptances)
	}
	for _, s := range r.Switches {
		fmt.Fprintf(&text, "\nAt %s, %s was switched to %v for %s.", s.Time.Format(time.RFC3339), s.Name, s.Commitment, cmp.Or(strings.Join(s.Tenants, ", "), "all"))
	}
	if r.Expired > 0 {
		fmt.Fprintf(&text, "\nOutcomes that have expired, under a retention of at least %v: %d.", time.Duration(r.Retention*float64(time.Second)), r.Expired)
	}
	if r.Erased > r.Expired {
		fmt.Fprintf(&text, "\nOutcomes of erased tenants, which can't be verified: %d. They are of %q.", r.Erased-r.Expired, r.ErasedTenants)
	}
	if r.Unowned > 0 {
		fmt.Fprintf(&text, "\nOf those, release 0.1.0 logged %d with no owner, so only the operator says whose they were.", r.Unowned)
	}
	if r.Earlier > 0 {
		fmt.Fprintf(&text, "\nOutcomes that no earlier audit saw, and that are dated before the period: %d.", r.Earlier)
	}
	if r.Misdated > 0 {
		fmt.Fprintf(&text, "\nOutcomes whose dates are in doubt, because the clocks went back, and that another period may count too: %d.", r.Misdated)
	}
	for _, number := range r.Restores {
		fmt.Fprintf(&text, "\nThe cluster was restored before segment %d, and may have lost outcomes then.", number)
	}
	if r.Segments.Last > 0 {
		fmt.Fprintf(&text, "\nSegments read: %d to %d.", r.Segments.First, r.Segments.Last)
	}
	if c.PeriodOnly && r.Segments.First > 1 {
		text.WriteString(" Whether one of their IDs also has an earlier outcome was not checked: for that, leave out --period-only.")
	}
	if r.Checkpoint != "" {
		fmt.Fprintf(&text, "\nKeep the lines below in a file, for the next audit's --checkpoint.\n%s", strings.TrimSuffix(r.Checkpoint, "\n"))
	}
	if r.Head != nil {
		fmt.Fprintf(&text, "\nKeep this for the next audit: --head %v", r.Head)
	}
	return text.String()
}
