package main

import (
	"context"
	"errors"
	"path/filepath"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/sliceproof/sliceproof/internal/admin/access"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
)

func init() {
	commands = append(commands, &struct {
		Gateway   roleCmd `cmd:"" group:"operators" help:"Add and revoke gateways."`
		Scheduler roleCmd `cmd:"" group:"operators" help:"Add and revoke schedulers."`
		Sealer    roleCmd `cmd:"" group:"operators" help:"Add and revoke sealers."`
		Prover    roleCmd `cmd:"" group:"operators" help:"Add and revoke provers."`
	}{})
}

type roleCmd struct {
	Add    addNodeCmd    `cmd:"" logged:"" help:"Lay out one more, and print its command. Nothing needs a restart."`
	Revoke revokeNodeCmd `cmd:"" logged:"" help:"Revoke one's certificate, so that no other node calls or answers it."`
}

// namedRole is the role that a command is for, which is its first word.
type namedRole struct{ role cluster.Role }

// AfterApply is called by the parser.
func (w *namedRole) AfterApply(line *kong.Context) error {
	w.role = cluster.Role(line.Selected().Parent.Name)
	return nil
}

type addNodeCmd struct {
	namedRole
	clusterDir
	Host string `help:"The address by which the other nodes reach its host. Default: loopback."`
	Port int    `help:"The first of its two ports. Default: the next on that host."`
	Zone string `help:"Default: the zone that has fewest of its role."`
}

func (c *addNodeCmd) Run(ctx context.Context, con *console) error {
	if c.Port < 0 || c.Port >= 65535 {
		return usageError(errors.New("--port is out of range"))
	}
	if _, err := loadLayout(c.Dir); err != nil {
		return err
	}
	if err := deploy.UseThisProgram(c.Dir); err != nil {
		return err
	}
	n, unchecked, err := access.AddNode(ctx, c.Dir, c.role, deploy.Place{Host: c.Host, Port: c.Port, Zone: c.Zone})
	if err != nil {
		return err
	}
	outlook := "It takes work as soon as it is up."
	if unchecked != nil {
		outlook = "Unless this folder is an old copy, it takes work as soon as it is up."
		con.note("warning: the stores did not answer, so if this folder is an old copy, the name %s may be in use or revoked: %v", n.Name, unchecked)
		if c.role.UsesStores() {
			con.note("warning: the other nodes will know of it only once they start with their node.json from %s.", c.Dir)
		}
	} else {
		adoptRetention(ctx, con, c.Dir, n.Name)
	}
	con.result(map[string]any{"node": n}, "Added %s. With the folder %s on %s, run:\n  %s\n%s",
		n.Name, filepath.Dir(n.Config), n.Host, strings.Join(n.Argv, " "), outlook)
	return nil
}

type revokeNodeCmd struct {
	namedRole
	Name string `arg:"" help:"The node, such as prover-3 or sealer-2."`
	clusterDir
}

func (c *revokeNodeCmd) Run(ctx context.Context, con *console) error {
	err := accessError(access.RevokeNode(ctx, c.Dir, c.role, c.Name))
	if err == nil && c.role.UsesStores() {
		con.note("It may still have keys to the storage or the log. If it was stolen, replace those too: see docs/guides/keys.md.")
	}
	if err == nil {
		adoptRetention(ctx, con, c.Dir, "")
		con.result(map[string]any{string(c.role): c.Name}, "Revoked the certificate of %s. It gets no work again.", c.Name)
	}
	return err
}

func adoptRetention(ctx context.Context, con *console, dir, added string) {
	changed, err := access.AdoptRetention(ctx, dir, added)
	if len(changed) > 0 {
		con.note("The node.json of %s had another retention than the cluster runs with, and now has that.", strings.Join(changed, ", "))
	}
	if err != nil {
		con.note("warning: check the retention in any node.json before you copy it to its host: %v", err)
	}
}
