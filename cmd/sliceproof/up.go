package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/connect"
)

func init() {
	commands = append(commands, &struct {
		Up upCmd `cmd:"" group:"operators" help:"Run every node as its own process until interrupted, after init if that is needed."`
	}{})
}

type upCmd struct {
	Init initCmd `embed:""`
	Host string  `group:"Many hosts" help:"Run only the nodes that were placed on this host."`

	initFlags []string // the flags of init that were given, other than --dir
}

// AfterApply is called by the parser.
func (c *upCmd) AfterApply(line *kong.Context) error {
	for _, p := range line.Path {
		if p.Flag != nil && !slices.Contains([]string{"dir", "host", "json"}, p.Flag.Name) {
			c.initFlags = append(c.initFlags, "--"+p.Flag.Name)
		}
	}
	return nil
}

func (c *upCmd) Run(ctx context.Context, con *console) error {
	layout, err := deploy.Load(c.Init.Dir)
	laidOut := err == nil
	if errors.Is(err, fs.ErrNotExist) {
		if c.Init.From != "" {
			return usageError(errors.New("--from is for init: restore the backup before you run the new cluster"))
		}
		layout, err = c.Init.layOut(ctx, con)
	}
	if err != nil {
		return err
	}
	nodes := slices.DeleteFunc(layout.Nodes, func(n deploy.Node) bool { return c.Host != "" && n.Host != c.Host })
	if len(nodes) == 0 {
		return fmt.Errorf("no node was placed on %s", c.Host)
	}
	provers := 0
	for _, n := range nodes {
		if n.Host != nodes[0].Host && !net.ParseIP(n.Host).IsLoopback() {
			return usageError(errors.New("this cluster is on several hosts: run up on each, with --host"))
		}
		if err := checkPorts(n); err != nil {
			return err
		}
		if n.Role == cluster.Prover {
			provers++
		}
	}
	if err := deploy.Adopt(c.Init.Dir, nodes); err != nil {
		return err
	}
	con.noteIfSlow()
	self, err := os.Executable()
	if err != nil {
		return err
	}

	if laidOut && len(c.initFlags) > 0 {
		con.note("%s holds a cluster already, which stays as it was laid out. Ignoring %s.", c.Init.Dir, strings.Join(c.initFlags, " "))
	}
	con.note("Running %d nodes. Gateways: %s\nTokens are in %s/cluster.json, and each node's log in its folder there. Interrupt to stop.",
		len(nodes), strings.Join(layout.Gateways, " "), c.Init.Dir)
	count, err := deploy.CountRun(nodes)
	if err != nil {
		con.note("warning: this run could not be counted, so an earlier copy of the folder would not be known to be old: %v", err)
	}
	defer deploy.CountRun(nodes)
	ctx, refuse := context.WithCancelCause(ctx)
	defer refuse(nil)
	if slices.ContainsFunc(nodes, func(n deploy.Node) bool { return n.Role == cluster.Gateway }) {
		go stopIfUnmigrated(ctx, c.Init.Dir, refuse)
	}
	deploy.Launcher{
		Log: slog.New(slog.NewTextHandler(con.neverBlock(), nil)),
		Prepare: func(n deploy.Node, cmd *exec.Cmd) {
			deploy.CountStore(n, count)
			cmd.Path, cmd.Err = self, nil // the binary may have moved since init
			// Each prover would otherwise take every core for its own, and overstate the capacity.
			if n.Role == cluster.Prover && os.Getenv("GOMAXPROCS") == "" {
				cmd.Env = append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", (runtime.GOMAXPROCS(0)+provers-1)/provers))
			}
		},
	}.Up(ctx, nodes)
	if err := context.Cause(ctx); errors.Is(err, store.ErrFormat) {
		return err
	}
	con.result(map[string]int{"stopped": len(nodes)}, "Stopped.")
	return nil
}

// stopIfUnmigrated saves the operator from finding that out in the nodes' logs. It needs the operator's own folder.
func stopIfUnmigrated(ctx context.Context, dir string, stop context.CancelCauseFunc) {
	operator, err := deploy.LoadAdmin(dir)
	if err != nil {
		return
	}
	credentials, err := rpc.LoadOperator(operator)
	if err != nil {
		return
	}
	defer credentials.Close()
	stores, closeStores, err := connect.Store(operator, credentials)
	if err != nil {
		return
	}
	defer closeStores()
	ctx, cancel := context.WithTimeout(ctx, operatorPatience)
	defer cancel()
	if format, err := stores.(store.Formatted).RaiseFormat(ctx, store.Unnumbered); err == nil && format.Check() != nil {
		stop(format.Check())
	}
}

// checkPorts turns a node that would fail again and again into one clear error.
func checkPorts(n deploy.Node) error {
	config, err := cluster.LoadOwnConfig(n.Config)
	if err != nil {
		return err
	}
	for _, addr := range []string{config.Listen, config.PublicListen, config.MetricsListen} {
		if addr == "" {
			continue
		}
		l, err := net.Listen("tcp", addr)
		if err != nil {
			return fmt.Errorf("%s can't start; is the cluster up already? %w", n.Name, err)
		}
		l.Close()
	}
	return nil
}
