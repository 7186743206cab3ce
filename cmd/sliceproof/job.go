package main

import (
	"context"
	"errors"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/tool/submit"
	"github.com/sliceproof/sliceproof/receipt"
)

func init() {
	commands = append(commands, &struct {
		Job struct {
			Status jobStatusCmd `cmd:"" help:"Say how far a job has come. Only fetch verifies its results."`
			Cancel jobCancelCmd `cmd:"" help:"Fail the lines of a job that have not started."`
		} `cmd:"" group:"tenants" help:"Follow or cancel what submit --job has sent."`
	}{})
}

// A jobName leaves room for the numbers of the jobs into which a file is cut.
type jobName string

func (n *jobName) UnmarshalText(text []byte) error {
	if *n = jobName(text); receipt.CheckID(string(text)+".1234567") != nil {
		return errors.New("must be 1 to 120 characters of A-Z a-z 0-9 . _ : -, the first a letter or digit")
	}
	return nil
}

type jobFlags struct {
	Name jobName `arg:"" help:"What submit's --job was."`
	tenantFlags
}

type (
	jobStatusCmd struct{ jobFlags }
	jobCancelCmd struct{ jobFlags }
)

func (c *jobStatusCmd) Run(ctx context.Context, con *console) error {
	return c.callEach(ctx, con, true, (*client.Client).JobStatus)
}

func (c *jobCancelCmd) Run(ctx context.Context, con *console) error {
	ended := false // A job that follows an input's last one is another's, whatever its name.
	return c.callEach(ctx, con, false, func(network *client.Client, ctx context.Context, id string) (client.JobStatus, error) {
		if ended {
			return client.JobStatus{}, client.ErrNotFound
		}
		job, err := network.CancelJob(ctx, id)
		ended = err == nil && !job.More
		return job, err
	})
}

func (f jobFlags) callEach(ctx context.Context, con *console, mustBeWhole bool, call func(*client.Client, context.Context, string) (client.JobStatus, error)) error {
	config, err := f.clientConfig("")
	if err != nil {
		return usageError(err)
	}
	network, err := client.New(config)
	if err != nil {
		return err
	}
	defer network.Close()
	jobs, err := submit.EachJob(ctx, network, string(f.Name), func(id string) (client.JobStatus, error) { return call(network, ctx, id) })
	if err != nil {
		return clientError(err)
	}
	status, sum := api.Done, api.Counts{}
	for _, job := range jobs {
		sum = api.Counts{Total: sum.Total + job.Counts.Total, Done: sum.Done + job.Counts.Done, Failed: sum.Failed + job.Counts.Failed}
		if job.Status != api.Done {
			status = api.Pending
		}
	}
	if err := submit.CheckLast(string(f.Name), jobs[len(jobs)-1]); err != nil && status == api.Done && mustBeWhole {
		return err
	}
	con.result(map[string]any{"status": status, "counts": sum, "jobs": jobs},
		"%s is %s: of %d lines, %d are done and %d have failed", f.Name, status, sum.Total, sum.Done, sum.Failed)
	return nil
}
