// Package rig runs a cluster's nodes as processes of this machine, for a benchmark or a test that
// means to kill them. Unlike "sliceproof up", it promises to restart nothing unless asked.
//
// It may import the public client and packages wan, deploy, daemon and cluster.
package rig

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/daemon"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/tool/rig/wan"
)

// A Rig is safe for concurrent use.
type Rig struct {
	Layout *deploy.Layout
	// ProverCores, if not zero, is each prover's GOMAXPROCS.
	ProverCores int
	// Env has more variables for every node's environment.
	Env []string
	// Network, if not nil, has the regions in which the nodes run. A node's host says which is its own.
	Network *wan.Network

	mu      sync.Mutex
	running map[string]*child
}

type child struct {
	cmd    *exec.Cmd
	exited chan struct{}
	err    error
}

// Nodes returns the nodes of a role.
func (r *Rig) Nodes(role cluster.Role) []deploy.Node {
	return slices.DeleteFunc(slices.Clone(r.Layout.Nodes), func(n deploy.Node) bool { return n.Role != role })
}

// Node returns the named node, or the zero Node.
func (r *Rig) Node(name string) deploy.Node {
	if i := slices.IndexFunc(r.Layout.Nodes, func(n deploy.Node) bool { return n.Name == name }); i >= 0 {
		return r.Layout.Nodes[i]
	}
	return deploy.Node{}
}

// Region is the number of the region whose address a node has, or -1.
func Region(node deploy.Node) int {
	for region := range wan.Regions {
		if wan.Address(region).String() == node.Host {
			return region
		}
	}
	return -1
}

// Start starts the named node, with flags after its argv.
func (r *Rig) Start(name string, flags ...string) error {
	node := r.Node(name)
	if node.Name == "" {
		return fmt.Errorf("no node is named %q", name)
	}
	return r.start(node, flags)
}

func (r *Rig) start(node deploy.Node, flags []string) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.running[node.Name] != nil {
		return fmt.Errorf("%s is not a stopped node", node.Name)
	}
	log, err := os.OpenFile(node.LogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(node.Argv[0], slices.Concat(node.Argv[1:], flags)...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, dieWithParent()
	cmd.Env = append(os.Environ(), r.Env...)
	if node.Role == cluster.Prover && r.ProverCores > 0 {
		cmd.Env = append(cmd.Env, fmt.Sprint("GOMAXPROCS=", r.ProverCores))
	}
	if r.Network != nil {
		err = r.Network.In(Region(node), cmd.Start)
	} else {
		err = cmd.Start()
	}
	if err != nil {
		return err
	}
	p := &child{cmd: cmd, exited: make(chan struct{})}
	go func() {
		p.err = cmd.Wait()
		close(p.exited)
	}()
	if r.running == nil {
		r.running = map[string]*child{}
	}
	r.running[node.Name] = p
	return nil
}

// Kill ends a node as a crash would.
func (r *Rig) Kill(name string) error {
	p, err := r.take(name)
	if err != nil {
		return err
	}
	p.cmd.Process.Kill()
	<-p.exited
	return nil
}

// Freeze stops a node where it is, until thaw is called. To the others it is then as silent as if it were cut off.
func (r *Rig) Freeze(name string) (thaw func() error, _ error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.running[name]
	if p == nil {
		return nil, fmt.Errorf("%s is not a running node", name)
	}
	return func() error { return p.cmd.Process.Signal(thawSignal) }, p.cmd.Process.Signal(freezeSignal)
}

// Stop sends a node SIGTERM. It is an error if the node doesn't then stop cleanly,
// or had stopped by itself.
func (r *Rig) Stop(name string) error { return r.stopWithin(name, daemon.StopTime) }

func (r *Rig) stopWithin(name string, notice time.Duration) error {
	p, err := r.take(name)
	if err != nil {
		return err
	}
	select {
	case <-p.exited:
		return fmt.Errorf("%s had stopped by itself: %v", name, p.cmd.ProcessState)
	default:
	}
	p.cmd.Process.Signal(syscall.SIGTERM)
	select {
	case <-p.exited:
	case <-time.After(notice):
		p.cmd.Process.Kill()
		<-p.exited
	}
	if p.err != nil {
		return fmt.Errorf("%s did not stop cleanly: %w", name, p.err)
	}
	return nil
}

func (r *Rig) take(name string) (*child, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.running[name]
	if p == nil {
		return nil, fmt.Errorf("%s is not a running node", name)
	}
	delete(r.running, name)
	return p, nil
}

// Close stops every node that is running.
func (r *Rig) Close() error {
	var wg sync.WaitGroup
	r.mu.Lock()
	errs := make([]error, len(r.running))
	for i, name := range slices.Sorted(maps.Keys(r.running)) {
		wg.Go(func() { errs[i] = r.Stop(name) })
	}
	r.mu.Unlock()
	wg.Wait()
	return errors.Join(errs...)
}

// Await returns the first status that satisfies ok.
func Await(ctx context.Context, admin *client.Client, ok func(client.Status) bool) (client.Status, error) {
	for {
		status, err := admin.Status(ctx)
		if err == nil && ok(status) {
			return status, nil
		}
		select {
		case <-time.After(100 * time.Millisecond):
		case <-ctx.Done():
			return status, fmt.Errorf("gave up waiting for the cluster, at %+v: %w", status, errors.Join(ctx.Err(), err))
		}
	}
}

// PID returns the process ID of a node that is running.
func (r *Rig) PID(name string) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.running[name].cmd.Process.Pid
}
