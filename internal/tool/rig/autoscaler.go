package rig

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/daemon"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
)

// An Autoscaler runs as many replicas as a figure says, spread evenly over the zones. It has no minimum and no memory. Like
// Kubernetes, it replaces a replica as soon as that is given notice. Each replica is a new process with nothing on disk.
type Autoscaler struct {
	Rig *Rig
	// Zones and Hosts may be empty. The replicas of each zone run on the host with the same index.
	Zones, Hosts []string
	// Flags returns those of a replica, which has the folder of that name in the cluster's.
	Flags func(name string) []string
	// Useful reports whether a replica has loaded its versions and done a task.
	Useful func(context.Context, deploy.Node) bool

	mu sync.Mutex
	// replicas are all that have been ordered, the oldest first.
	replicas []*replica
	err      error
	watching sync.WaitGroup
}

type replica struct {
	deploy.Node
	ordered, exited time.Time
	// useful is the time from the order until the replica was useful, or zero.
	useful time.Duration
	// noticed says that the replica has been told to stop.
	noticed bool
}

// Follow reads the figure at every period until ctx ends. A figure of zero means that no scheduler is elected, and changes nothing.
func (a *Autoscaler) Follow(ctx context.Context, period time.Duration, figure func(context.Context) int) {
	for process.Sleep(ctx, period) {
		if wanted := figure(ctx); wanted > 0 {
			a.Scale(ctx, wanted)
		}
	}
}

// Scale orders replicas, or stops the newest of the fullest zones, and does not wait for either.
func (a *Autoscaler) Scale(ctx context.Context, wanted int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.scale(ctx, wanted)
}

func (a *Autoscaler) scale(ctx context.Context, wanted int) {
	for a.err == nil && len(a.serving()) < wanted {
		a.err = a.order(ctx)
	}
	for serving := a.serving(); len(serving) > wanted; serving = a.serving() {
		slices.Reverse(serving)
		a.giveNotice(slices.MaxFunc(serving, func(x, y *replica) int { return a.inZone(x.Zone) - a.inZone(y.Zone) }), daemon.StopTime)
	}
}

// Reclaim takes back so many percent of the replicas, rounded up, and returns their names. It takes the oldest, whose keys are warm.
// It is an error if one has to be killed at the end of its notice.
func (a *Autoscaler) Reclaim(ctx context.Context, percent int, notice time.Duration) (names []string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	serving := a.serving()
	for _, r := range serving[:partOf(len(serving), percent)] {
		a.giveNotice(r, notice)
		names = append(names, r.Name)
	}
	a.scale(ctx, len(serving))
	return names
}

func (a *Autoscaler) serving() []*replica {
	return slices.DeleteFunc(slices.Clone(a.replicas), func(r *replica) bool { return r.noticed })
}

func (a *Autoscaler) inZone(zone string) int {
	return len(slices.DeleteFunc(a.serving(), func(r *replica) bool { return r.Zone != zone }))
}

func (a *Autoscaler) order(ctx context.Context) error {
	dir, name := a.Rig.Layout.Dir, fmt.Sprint("bought-", len(a.replicas)+1)
	r := &replica{ordered: time.Now(), Node: deploy.Node{Name: name, Role: cluster.Prover, Host: "127.0.0.1", Config: filepath.Join(dir, name, "node.json")}}
	if len(a.Zones) > 0 {
		r.Zone = slices.MinFunc(a.Zones, func(x, y string) int { return a.inZone(x) - a.inZone(y) })
	}
	if len(a.Hosts) > 0 {
		r.Host = a.Hosts[slices.Index(a.Zones, r.Zone)]
	}
	var addrs [2]string
	for i := range addrs {
		port, err := deploy.FreePort()
		if err != nil {
			return err
		}
		addrs[i] = net.JoinHostPort(r.Host, strconv.Itoa(port))
	}
	r.Metrics = "http://" + addrs[1] + "/metrics"
	r.Argv = []string{
		a.Rig.Layout.Nodes[0].Argv[0], "node", "--config", filepath.Join(dir, cluster.Replica, "node.json"),
		"--addr", addrs[0], "--metrics-listen", addrs[1], "--zone=" + r.Zone,
	}
	if err := os.MkdirAll(filepath.Dir(r.Config), 0o700); err != nil { // for its log
		return err
	}
	if err := a.Rig.start(r.Node, a.Flags(name)); err != nil {
		return err
	}
	a.replicas = append(a.replicas, r)
	a.watching.Go(func() { a.timeStart(ctx, r) })
	return nil
}

func (a *Autoscaler) timeStart(ctx context.Context, r *replica) {
	for done := false; !done && process.Sleep(ctx, 250*time.Millisecond); {
		useful := a.Useful(ctx, r.Node)
		a.mu.Lock()
		if done = useful || r.noticed; useful {
			r.useful = time.Since(r.ordered)
		}
		a.mu.Unlock()
	}
}

func (a *Autoscaler) giveNotice(r *replica, notice time.Duration) {
	r.noticed = true
	a.watching.Go(func() {
		err := a.Rig.stopWithin(r.Name, notice)
		a.mu.Lock()
		defer a.mu.Unlock()
		r.exited, a.err = time.Now(), errors.Join(a.err, err)
	})
}

// Paid is the core-seconds of all the replicas so far, each from its order to its exit.
func (a *Autoscaler) Paid() (coreSeconds float64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, r := range a.replicas {
		coreSeconds += cmp.Or(r.exited, time.Now()).Sub(r.ordered).Seconds() * float64(a.Rig.ProverCores)
	}
	return coreSeconds
}

// Starts lists the seconds in which the replicas that were ordered after some time became useful, in ascending order.
// It leaves out any that never did, and counts those as idle.
func (a *Autoscaler) Starts(since time.Time) (seconds []float64, idle int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, r := range a.replicas {
		switch {
		case r.ordered.Before(since):
		case r.useful == 0:
			idle++
		default:
			seconds = append(seconds, r.useful.Seconds())
		}
	}
	slices.Sort(seconds)
	return seconds, idle
}

// Wait returns what has gone wrong, once the replicas that were given notice have exited. The contexts of the other calls must
// have ended. The rig's Close stops the other replicas.
func (a *Autoscaler) Wait() error {
	a.watching.Wait()
	return a.err
}
