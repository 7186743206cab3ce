package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/submit"
	"github.com/sliceproof/sliceproof/receipt"
)

func init() {
	commands = append(commands, &struct {
		Submit submitCmd `cmd:"" help:"Score one request or a file of them, and verify every receipt. Run it again to resume."`
	}{})
}

type submitCmd struct {
	File       string           `arg:"" help:"A request file, or many, one a line."`
	Name       string           `help:"The model's name, for requests that give none."`
	Model      []receipt.Digest `required:"" placeholder:"COMMITMENT" help:"The versions whose results are acceptable."`
	Out        string           `required:"" placeholder:"DIR" help:"Where results.jsonl and <id>.receipt go."`
	NoReceipts bool             `help:"Verify the receipts without keeping them."`

	Tenant  string   `help:"Your name, which every receipt must carry."`
	Gateway []string `env:"SLICEPROOF_GATEWAYS" placeholder:"URL" help:"The gateways."`
	Token   string   `env:"SLICEPROOF_TOKEN" help:"Your token. Prefer the variable: others can see a command line."`
	CA      string   `name:"ca" env:"SLICEPROOF_CA" placeholder:"FILE" help:"The authority of the gateways' certificates, if not a public one."`
	Dir     string   `placeholder:"D" help:"Take the gateways, the authority and the token of --tenant from D/cluster.json."`
}

func (c *submitCmd) Run(ctx context.Context, con *console) error {
	tenant, err := c.connect()
	if err != nil {
		return err
	}
	bar := con.bar("verified")
	s, err := submit.Job{
		Client: tenant, Tenant: c.Tenant, Pinned: c.Model,
		File: c.File, Model: c.Name, Out: c.Out, NoReceipts: c.NoReceipts, Progress: bar.Set,
	}.Run(ctx)
	bar.Close()
	if err != nil && s.Verified+s.Errors == 0 && ctx.Err() == nil {
		return clientError(err)
	}

	var text strings.Builder
	if s.Requests == 1 && s.Verified == 1 {
		for _, t := range s.First.Outputs {
			fmt.Fprintf(&text, "%s = %v\n", t.Name, t.Data)
		}
	}
	con.result(s, "%s%d of %d verified, in %s", &text, s.Verified, s.Requests, filepath.Join(c.Out, submit.ResultsFile))
	switch {
	case ctx.Err() != nil:
		return unreachableError(errors.New("interrupted; run it again to resume"))
	case err != nil:
		return clientError(err)
	case s.Errors > 0:
		return fmt.Errorf("%d requests have no result; the first is %s", s.Errors, s.FirstError)
	}
	return nil
}

func (c *submitCmd) connect() (*client.Client, error) {
	config := client.Config{Gateways: c.Gateway, Token: c.Token, Tenant: c.Tenant, Pinned: client.Pins{c.Name: c.Model}}
	if c.Dir != "" {
		o, err := clusterDir{c.Dir}.operator()
		if err != nil {
			return nil, err
		}
		config.Gateways, config.Token, config.RootCAs = o.Gateways, o.Tenants[c.Tenant], o.roots
	} else if roots, err := loadRoots(c.CA); err != nil {
		return nil, err
	} else {
		config.RootCAs = roots
	}
	if len(config.Gateways) == 0 || config.Token == "" {
		return nil, usageError(errors.New("give --gateway and a token, or --dir and one of its tenants"))
	}
	tenant, err := client.New(config)
	if err != nil {
		return nil, usageError(err)
	}
	return tenant, nil
}
