package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/tool/receiptdir"
	"github.com/sliceproof/sliceproof/internal/tool/scorefile"
	"github.com/sliceproof/sliceproof/internal/tool/submit"
)

func init() {
	commands = append(commands, &struct {
		Fetch fetchCmd `cmd:"" group:"tenants" help:"Wait for a job's results, and verify every receipt. Run it again to resume."`
	}{})
}

type fetchCmd struct {
	Job   jobName  `required:"" placeholder:"NAME" help:"What submit's --job was."`
	Name  string   `help:"The model's name, if it is to be checked too."`
	Model []string `required:"" placeholder:"[NAME=]COMMITMENT" help:"The versions whose results are acceptable."`
	resultFlags
	WaitLimit time.Duration `help:"Give up once no outcome has come for this long. By default it waits for ever."`
	tenantFlags
}

func (c *fetchCmd) Run(ctx context.Context, con *console) error {
	job, err := c.job(c.tenantFlags, c.Model, c.Name)
	if err != nil {
		return usageError(err)
	}
	job.Name, job.WaitLimit = string(c.Job), c.WaitLimit
	summary, err := runJob(ctx, con, job)
	if err != nil {
		return err
	}
	if summary.Untied {
		con.note("note: the job was not sent from %s, so only the operator says that these are all of its claims, and as they were sent", c.Out)
	}
	if summary.MarksUnknown {
		con.note("note: %s does not say which inputs were marked, so any score may mean nothing: submit the same file again to find out", c.Out)
	}
	return reportSubmission(con, submitReport{Summary: summary})
}

// resultFlags say how results are checked, and where they go.
type resultFlags struct {
	Out     string `required:"" placeholder:"DIR" help:"The folder of receipts. It never holds claims or salts."`
	Results string `placeholder:"FILE" help:"Where the results go, a line for each request. The default is DIR/results.jsonl."`
	Scores  string `placeholder:"FILE.csv" help:"Also write them as a table, which a spreadsheet opens safely."`
	// NoReceipts saves the folder's disk, about 1.6 KB a claim besides the seals (journal/log.md). It is off because nothing is then
	// left to audit, and a second run fetches every result again. Turn it on if only the scores are wanted. See also
	// journal/bugs/fixed/Y2-a-refusal-passed-for-a-failure.md.
	NoReceipts bool `help:"Verify the receipts without keeping them."`

	LogKey string `env:"SLICEPROOF_LOG_KEY" placeholder:"KEY" help:"The cluster's log_key, and after commas any retired ones. With it, each result must be in the log."`
	// AcceptNewLog lets a folder be used again after the log has changed, which is a gain that has no figure. It is off because a
	// rewritten log looks the same. Turn it on for one run, once the operator has explained a restore. See
	// journal/bugs/fixed/Y1-a-false-signature-line-hid-a-fork.md.
	AcceptNewLog bool `help:"Continue after a restore or an alarm, though the log is inconsistent with the folder's checkpoint or acceptances."`
}

func (f resultFlags) job(tenant tenantFlags, commitments []string, name string) (job submit.Job, err error) {
	job = submit.Job{Model: name, Out: f.Out, Results: f.Results, Scores: f.Scores, NoReceipts: f.NoReceipts, AcceptNewLog: f.AcceptNewLog}
	if f.Out == "" {
		return job, errors.New("--out can't be empty")
	}
	if base := filepath.Base(f.Results); slices.Contains([]string{receiptdir.ListFile, scorefile.OutlinesFile, submit.JobsFile, submit.AcceptancesFile, submit.CheckpointFile}, base) {
		return job, fmt.Errorf("--results: the name %s is for receipts", base)
	}
	if f.Scores != "" && (filepath.Ext(f.Scores) != ".csv" || resolve(f.Scores) == resolve(f.Results)) {
		return job, errors.New("--scores must name a .csv file, and another than --results")
	}
	if job.Config, err = tenant.clientConfig(f.LogKey); err != nil {
		return job, err
	}
	if job.Config.Pinned, err = parsePins(commitments, name); err != nil {
		return job, fmt.Errorf("--model: %w", err)
	}
	return job, nil
}

// runJob shows the progress, and says what to do about an error.
func runJob(ctx context.Context, con *console, job submit.Job) (submit.Summary, error) {
	bar := con.bar(map[bool]string{false: "verified", true: "sent"}[job.Detach])
	job.Progress, job.Busy = bar.Set, func(note string) { bar.Close(); con.note("%s", note) }
	job.Waiting = func() { con.note("waiting for another run to finish with %s", job.Out) }
	summary, err := job.Run(ctx)
	bar.Close()
	switch {
	case err != nil && ctx.Err() != nil:
		return summary, errSubmitInterrupted
	case errors.Is(err, client.ErrFork) || errors.Is(err, client.ErrNewIncarnation):
		return summary, fmt.Errorf("%w\nKeep both checkpoints, and ask the operator. To go on all the same, add --accept-new-log", err)
	case errors.Is(err, submit.ErrEvidence):
		return summary, fmt.Errorf("%w\nKeep the folder, and ask the operator. To go on all the same, add --accept-new-log", err)
	case errors.Is(err, submit.ErrGaveUp):
		return summary, unreachableError(err)
	case err != nil:
		return summary, clientError(err)
	case job.Config.LogKey == "" && !job.Detach:
		con.note("note: without --log-key, the results were not checked against the network's log")
	}
	return summary, nil
}
