package main

import (
	"context"
	"errors"
	"path/filepath"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/sliceproof/sliceproof/internal/access"
	"github.com/sliceproof/sliceproof/internal/cluster"
)

func init() {
	commands = append(commands, &struct {
		Prover struct {
			Add    addWorkerCmd    `cmd:"" logged:"" help:"Lay out one more prover, and print its command. Nothing needs a restart."`
			Revoke revokeWorkerCmd `cmd:"" logged:"" help:"Revoke a prover's certificate, so that it gets no more work, claims or models."`
		} `cmd:"" group:"operators" help:"Add and revoke provers."`
		Sealer struct {
			Add    addWorkerCmd    `cmd:"" logged:"" help:"Lay out one more sealer, and print its command. Nothing needs a restart."`
			Revoke revokeWorkerCmd `cmd:"" logged:"" help:"Revoke a sealer's certificate, so that it gets no more work, claims or models."`
		} `cmd:"" group:"operators" help:"Add and revoke sealers."`
	}{})
}

// workerRole is the role that a command is for, which is its first word.
type workerRole struct{ role cluster.Role }

// AfterApply is called by the parser.
func (w *workerRole) AfterApply(line *kong.Context) error {
	w.role = cluster.Role(line.Selected().Parent.Name)
	return nil
}

type addWorkerCmd struct {
	workerRole
	clusterDir
	Host string `help:"The address by which the other nodes reach its host. Default: loopback."`
	Port int    `help:"Its port; the next is for metrics. Default: the next on that host."`
}

func (c *addWorkerCmd) Run(ctx context.Context, con *console) error {
	if c.Port < 0 || c.Port >= 65535 {
		return usageError(errors.New("--port is out of range"))
	}
	if _, err := loadLayout(c.Dir); err != nil {
		return err
	}
	n, unchecked, err := access.AddWorker(ctx, c.Dir, c.role, c.Host, c.Port)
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

type revokeWorkerCmd struct {
	workerRole
	Name string `arg:"" help:"The node, such as prover-3 or sealer-2."`
	clusterDir
}

func (c *revokeWorkerCmd) Run(ctx context.Context, con *console) error {
	err := accessError(access.RevokeWorker(ctx, c.Dir, c.role, c.Name))
	if err == nil {
		con.result(map[string]any{string(c.role): c.Name}, "Revoked the certificate of %s. No scheduler gives it work again.", c.Name)
	}
	return err
}
