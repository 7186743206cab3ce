// Package clients is everyone who uses a cluster during a run: the tenants, over
// HTTP, and the operator, at the command line. They use only what the
// documentation offers, and write down all that they send and get.
//
// Of the project it imports only history and receipt.
package clients

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// A Layout is cluster.json.
type Layout struct {
	Gateways   []string
	Tenants    map[string]string
	AdminToken string `json:"admin_token"`
	CA         string
	LogKey     string `json:"log_key"`
	Deadline   string
	Nodes      []Node
}

// A Node is one process of a cluster.
type Node struct {
	Name, Role, Host, Config, Data, Metrics string
	Argv                                    []string
}

// An Operator runs the sliceproof command.
type Operator struct {
	*history.Recorder
	Binary, Dir string
	// Patience is how long the cluster may take over something that it owes. It
	// tells "never" from "late", and measures no speed.
	Patience time.Duration
}

// Layout reads cluster.json.
func (o *Operator) Layout() (l Layout, err error) {
	err = readJSON(filepath.Join(o.Dir, "cluster.json"), &l)
	return l, err
}

// Run runs a command, and decodes what it prints into result, unless that is nil.
func (o *Operator) Run(ctx context.Context, result any, args ...string) error {
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, o.Binary, append(args, "--json")...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return fmt.Errorf("sliceproof %v: %w: %s", args, err, bytes.TrimSpace(stderr.Bytes()))
	} else if result == nil {
		return nil
	}
	return json.Unmarshal(out, result)
}

// Fsck checks the cluster's storage. All stores run from its folder, though each has a network of its own.
func (o *Operator) Fsck(ctx context.Context) error {
	l, err := o.Layout()
	if err != nil {
		return err
	}
	args := []string{"fsck", "--dir", o.Dir}
	for _, n := range l.Nodes {
		if n.Role == "store" {
			args = append(args, "--stores", n.Name)
		}
	}
	return o.Run(ctx, nil, args...)
}

// exitCode is that of an error of Run. A command that was killed, like one that
// exits 3, may or may not have had its effect.
func exitCode(err error) int {
	if err == nil {
		return 0
	} else if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.Exited() {
		return exit.ExitCode()
	}
	return 3
}

// Status is what `sliceproof status` prints.
type Status struct {
	Ready, Redundant, Restartable bool
	Scheduler                     string
	Provers                       int
	Stores                        []StoreStatus
}

// A StoreStatus is one store's part of it.
type StoreStatus struct {
	Name, Phase, Detail string
	Segments, Cold      uint64
}

// Await demands a status that satisfies good, and returns the last that it saw.
func (o *Operator) Await(ctx context.Context, p history.Promise, what string, good func(Status) bool) (s Status, err error) {
	err = o.Demand(ctx, p, what, func(ctx context.Context) error {
		s = Status{}
		if err := o.Run(ctx, &s, "status", "--dir", o.Dir); err != nil || good(s) {
			return err
		}
		return fmt.Errorf("the status was %+v", s)
	})
	return s, err
}

// ErrUnmet ends a run early. The history has the reason.
var ErrUnmet = errors.New("the cluster did not do what it owes")

// Demand calls try until it succeeds, and records a broken promise if patience runs out.
func (o *Operator) Demand(ctx context.Context, p history.Promise, what string, try func(context.Context) error) error {
	d := history.Demand{Span: history.Span{From: o.Now()}, Promise: p, What: what}
	patient, cancel := context.WithTimeout(ctx, o.Patience)
	defer cancel()
	var last error
	for err := try(patient); err != nil; err = try(patient) {
		if last == nil || patient.Err() == nil {
			last = err
		}
		if !Sleep(patient, 300*time.Millisecond) {
			d.Unmet = last.Error()
			break
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	d.To = o.Now()
	o.record(d)
	if d.Unmet != "" {
		return fmt.Errorf("%w: %s", ErrUnmet, what)
	}
	return nil
}

// DemandOnce is Demand for what can't be tried again.
func (o *Operator) DemandOnce(ctx context.Context, p history.Promise, what string, try func(context.Context) error) error {
	d := history.Demand{Span: history.Span{From: o.Now()}, Promise: p, What: what}
	patient, cancel := context.WithTimeout(ctx, o.Patience)
	defer cancel()
	err := try(patient)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if d.To = o.Now(); err != nil {
		d.Unmet, err = err.Error(), fmt.Errorf("%w: %s", ErrUnmet, what)
	}
	o.record(d)
	return err
}

func (o *Operator) record(d history.Demand) {
	o.Edit(func(h *history.History) { h.Demands = append(h.Demands, d) })
}

// Sleep reports whether d passed before ctx ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
