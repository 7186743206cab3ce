package main

import (
	"context"
	"errors"
	"path/filepath"
	"strings"

	"github.com/sliceproof/sliceproof/internal/access"
)

func init() {
	commands = append(commands, &struct {
		Prover struct {
			Add    addProverCmd    `cmd:"" logged:"" help:"Lay out one more prover, and print its command. Nothing needs a restart."`
			Revoke revokeProverCmd `cmd:"" logged:"" help:"Revoke a prover's certificate, so that it gets no more work, claims or models."`
		} `cmd:"" group:"operators" help:"Add and revoke provers."`
	}{})
}

type addProverCmd struct {
	clusterDir
	Host string `help:"The address by which the other nodes reach its host. Default: loopback."`
	Port int    `help:"Its port; the next is for metrics. Default: the next on that host."`
}

func (c *addProverCmd) Run(ctx context.Context, con *console) error {
	if c.Port < 0 || c.Port >= 65535 {
		return usageError(errors.New("--port is out of range"))
	}
	if _, err := loadLayout(c.Dir); err != nil {
		return err
	}
	n, unchecked, err := access.AddProver(ctx, c.Dir, c.Host, c.Port)
	if err != nil {
		return err
	}
	outlook := "It takes work as soon as it is up."
	if unchecked != nil {
		outlook = "Unless this folder is an old copy, it takes work as soon as it is up."
		con.note("warning: the stores did not answer, so if this folder is an old copy, the name %s may be in use or revoked: %v", n.Name, unchecked)
	}
	con.result(map[string]any{"node": n}, "Added %s. With the folder %s on %s, run:\n  %s\n%s",
		n.Name, filepath.Dir(n.Config), n.Host, strings.Join(n.Argv, " "), outlook)
	return nil
}

type revokeProverCmd struct {
	Name string `arg:"" help:"The prover, such as prover-3."`
	clusterDir
}

func (c *revokeProverCmd) Run(ctx context.Context, con *console) error {
	err := accessError(access.RevokeProver(ctx, c.Dir, c.Name))
	if err == nil {
		con.result(map[string]any{"prover": c.Name}, "Revoked the certificate of %s. No scheduler gives it work again.", c.Name)
	}
	return err
}
