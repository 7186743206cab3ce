//go:build linux

// Package faults runs a cluster in the lab, and breaks it by a seeded schedule.
//
// A schedule stays within what is promised: it destroys no more than a minority
// of the disks between two reports of full redundancy. It never helps the cluster
// back: it undoes the harm, and demands that the rest happen by itself. Only the
// faults of restore.go go further, and do what the operator's guide says.
//
// Of the project it imports only clients, history, lab, planted and servers.
package faults

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/test/checker/clients"
	"github.com/sliceproof/sliceproof/test/checker/history"
	"github.com/sliceproof/sliceproof/test/checker/lab"
	"github.com/sliceproof/sliceproof/test/checker/servers"
)

// Relisting is what a scheduler logs when its open requests are not the stores'.
const Relisting = "lost count of the open requests"

// Size is the cluster to lay out.
type Size struct {
	Stores int `default:"5" enum:"3,4,5,6" help:"Storage nodes."`
	// External checks the other kind of storage, with faults of its own. Three planted bugs can be caught only with it. It is off
	// because it needs the servers of make servers, and leaves out the built-in stores' faults. Turn it on after a change to
	// internal/storage/store/external, as make check-external does. See journal/external-storage.md.
	External bool `xor:"storage" help:"In place of the stores, run PostgreSQL under Patroni, and an S3 server."`
	// Hot puts most results in a cold bucket, under any of the stores' faults. Two planted bugs can be caught only with it. It is off
	// because it needs the servers of make servers. Turn it on after a change to the archive, as make check-cold does. See journal/tiers.md.
	Hot      time.Duration `xor:"storage" help:"Give the stores a cold tier, to which they move what is this old."`
	Gateways int           `default:"2" help:"Gateways, and as many schedulers and sealers."`
	// GatewayCores lets a flood from the same machine outrun a gateway. That gain was not measured. It is off because gateways use
	// all their cores in service. Turn it on for the floods. See journal/strict-checker.md.
	GatewayCores int           `help:"Each gateway's cores. By default, all."`
	Provers      int           `default:"4" help:"Provers."`
	ProverCores  []int         `default:"2" help:"Each prover's cores, in turn. The last figure holds for the rest."`
	ShareCores   int           `help:"Confine all the provers to so many cores, unknown to them, as containers on one host are."`
	Spares       int           `help:"How many of the provers start only with the fault add-spare-provers."`
	Tenants      int           `default:"40" help:"Tenants."`
	Deadline     time.Duration `default:"90s" help:"The cluster's deadline."`
}

// A Cluster is real nodes on the lab's hosts.
type Cluster struct {
	operator *clients.Operator
	network  *lab.Network
	nodes    map[string]*node
	// identities has each node's role and index.
	identities map[string]history.Harm

	deadline    time.Duration
	sharedCores int
	replaced    map[string]int // how often each kind of key has been

	stores, gateways, schedulers, sealers, provers, spares []string
	helpers                                                []string // the other hosts of external storage, or of a cold tier

	hot  time.Duration
	cold *servers.Front // nil if there is no cold tier
}

type node struct {
	lab.Process
	config string
	data   string
	port   string // the address of its metrics
	dials  lab.Dials
	// A store or a gateway has a disk. A store has copies of its data, from the oldest to the newest.
	disk    *lab.Disk
	copies  []string
	choke   atomic.Pointer[choke] // from when the last byte of its disk is taken
	mayExit atomic.Bool           // once, since its files were damaged while it ran
}

func names(role string, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprintf("%s-%d", role, i+1))
	}
	return names
}

// NewCluster lays a cluster out with `sliceproof init`, and starts nothing.
func NewCluster(ctx context.Context, o *clients.Operator, size Size) (c *Cluster, err error) {
	c = &Cluster{
		operator: o, nodes: map[string]*node{}, replaced: map[string]int{}, deadline: size.Deadline, sharedCores: size.ShareCores,
		stores: names("store", size.Stores), gateways: names("gateway", size.Gateways), provers: names("prover", size.Provers),
		schedulers: names("scheduler", size.Gateways), sealers: names("sealer", size.Gateways),
	}
	roles := map[string][]string{"store": c.stores, "gateway": c.gateways, "scheduler": c.schedulers, "sealer": c.sealers, "prover": c.provers}
	if size.External {
		c.stores, c.helpers = names("database", 3), []string{bucketHost, etcdHost}
		delete(roles, "store")
	} else if c.hot = size.Hot; c.hot > 0 {
		c.helpers = []string{bucketHost}
	}
	c.identify()
	o.Edit(func(h *history.History) { h.Stores, h.Provers = len(c.stores), size.Provers-size.Spares })
	if c.network, err = lab.NewNetwork(slices.Concat(c.all(), c.helpers, []string{floodHost})); err != nil {
		return nil, err
	}
	for _, name := range c.all() {
		c.nodes[name] = &node{}
	}
	args := []string{"init", "--dir", o.Dir, fmt.Sprint("--tenants=", size.Tenants), fmt.Sprint("--deadline=", size.Deadline), fmt.Sprint("--base-port=", lab.BasePort)}
	for role, hosts := range roles {
		var addresses []string
		for _, name := range hosts {
			addresses = append(addresses, c.network.Address(name))
		}
		args = append(args, fmt.Sprintf("--%ss=%d", role, len(hosts)), fmt.Sprintf("--%s-hosts=%s", role, strings.Join(addresses, ",")))
	}
	for _, name := range slices.Concat(c.stores, c.gateways) {
		if c.nodes[name].disk, err = lab.NewDisk(filepath.Join(o.Dir, name)); err != nil {
			return nil, err
		}
	}
	if len(c.helpers) > 0 {
		start := c.startCold
		if size.External {
			start = c.startExternal
		}
		flags, err := start(ctx)
		if err != nil {
			return nil, err
		}
		args = append(args, flags...)
	}
	if err := errors.Join(o.Run(ctx, nil, args...), os.Mkdir(filepath.Join(o.Dir, "copies"), 0o777)); err != nil {
		return nil, err
	}
	layout, err := o.Layout()
	if err != nil {
		return nil, err
	}
	for _, listed := range layout.Nodes {
		n := c.nodes[listed.Name]
		n.Host, n.Argv, n.data, n.Log = listed.Name, listed.Argv, listed.Data, filepath.Join(o.Dir, listed.Name+".log")
		metrics, err := url.Parse(listed.Metrics)
		if err != nil {
			return nil, err
		}
		n.port, n.config = metrics.Host, listed.Config
		n.Crashed = func(err error) { c.crashed(n, err) }
		if n.dials, err = lab.NewDials(filepath.Join(o.Dir, listed.Name+".dials")); err != nil {
			return nil, err
		}
		n.Env = []string{n.dials.Env()}
		switch listed.Role {
		case "prover":
			cores := size.ProverCores[min(slices.Index(c.provers, listed.Name), len(size.ProverCores)-1)]
			n.Env = append(n.Env, fmt.Sprint("GOMAXPROCS=", cores))
		case "gateway":
			if size.GatewayCores > 0 {
				n.Env = append(n.Env, fmt.Sprint("GOMAXPROCS=", size.GatewayCores))
			}
			err = n.disk.Sync()
		case "store":
			// The first copy is of a disk that has never run, and may found a cluster.
			err = errors.Join(n.disk.Sync(), c.keepCopy(n))
		}
		if err != nil {
			return nil, err
		}
	}
	working := size.Provers - size.Spares
	c.provers, c.spares = c.provers[:working], c.provers[working:]
	return c, nil
}

func (c *Cluster) all() []string {
	return slices.Concat(c.stores, c.storeClients(), c.sealers, c.provers)
}

// storeClients are the nodes that call the stores.
func (c *Cluster) storeClients() []string { return slices.Concat(c.gateways, c.schedulers) }

// minority is how many stores may be lost.
func (c *Cluster) minority() int { return (len(c.stores) - 1) / 2 }

// RealPowerLoss reports whether a power loss drops what was not synced.
func (c *Cluster) RealPowerLoss() bool { return c.nodes[c.stores[0]].disk.ForgetsUnsynced() }

// crashed counts as a failure, although the supervisor makes up for it. The
// exceptions are in choke.go and damage.go.
func (c *Cluster) crashed(n *node, err error) {
	if n.choke.Load().excuses(err) {
		log.Printf("with no byte left, %v", err)
		return
	}
	if _, exited := errors.AsType[*lab.Exit](err); exited && n.mayExit.Swap(false) {
		log.Printf("with its files damaged while it ran, %v", err)
		return
	}
	now := c.operator.Now()
	c.operator.Edit(func(h *history.History) {
		h.Demands = append(h.Demands, history.Demand{Span: history.Span{From: now, To: now}, Promise: history.Recovery, What: "nodes keep running", Unmet: err.Error()})
	})
}

// keepCopy copies a store's data, which must be at rest. It keeps the first copy and the last two.
func (c *Cluster) keepCopy(n *node) error {
	if len(n.copies) == 3 {
		os.RemoveAll(n.copies[1])
		n.copies = slices.Delete(n.copies, 1, 2)
	}
	path := filepath.Join(c.operator.Dir, "copies", fmt.Sprintf("%s-at-%dms", n.Host, c.operator.Now().Milliseconds()))
	n.copies = append(n.copies, path)
	return lab.Copy(n.data, path)
}

// Start starts every node, and waits until all are at work.
func (c *Cluster) Start(ctx context.Context) error {
	names := c.all()
	if c.external() { // the database has been running since before init
		names = without(names, c.stores...)
	}
	for _, name := range names {
		if err := c.nodes[name].Start(); err != nil {
			return err
		}
	}
	_, err := c.operator.Await(ctx, history.Recovery, "the cluster starts", func(s clients.Status) bool {
		return s.Ready && s.Redundant && s.Provers == len(c.provers)
	})
	if err != nil || c.sharedCores == 0 {
		return err
	}
	_, err = lab.Confine(c.sharedCores, c.processes(c.provers)...)
	return err
}

func (c *Cluster) processes(names []string) (processes []*lab.Process) {
	for _, name := range names {
		processes = append(processes, &c.nodes[name].Process)
	}
	return processes
}

// StarveStores makes the stores compete for two busy cores, until ctx ends.
func (c *Cluster) StarveStores(ctx context.Context) error {
	return lab.Starve(ctx, c.processes(c.stores)...)
}

// Strip prepares the last reading: a minority of the stores is lost for good, and the
// gateways are restarted so that they remember nothing.
func (c *Cluster) Strip(seed uint64) error {
	for i := range c.minority() {
		name := c.stores[(int(seed%100)+i)%len(c.stores)]
		c.begin(history.Stopped, name)
		c.nodes[name].Kill()
	}
	return c.restartGateways()
}

func (c *Cluster) restartGateways() (err error) {
	defer c.begin(history.Stopped, c.gateways...)()
	for _, name := range c.gateways {
		c.nodes[name].Kill()
		err = errors.Join(err, c.nodes[name].Start())
	}
	return err
}

// Stop kills every node, and reads the schedulers' logs for what their metrics lost at a restart.
func (c *Cluster) Stop() {
	for _, n := range c.nodes {
		n.Kill()
	}
	for _, name := range c.schedulers {
		text, _ := os.ReadFile(c.nodes[name].Log) // one that never started has none
		for line := range strings.Lines(string(text)) {
			if strings.Contains(line, Relisting) {
				c.operator.NoteRelisting(strings.TrimSpace(line))
			}
		}
	}
}
