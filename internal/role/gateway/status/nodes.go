package status

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/report"
)

// answerTime is how long a node has to show that it is up.
const answerTime = time.Second

// nodes asks each member of the roster what it is. Gateways need no way to the provers, so the scheduler answers for those.
func (h *Handler) nodes(ctx context.Context) []api.Node {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	members := h.Credentials.Roster().Members
	nodes := make([]api.Node, len(members))
	var asking sync.WaitGroup
	for i, m := range members {
		nodes[i] = api.Node{Name: m.Name, Role: string(m.Role()), Zone: m.Zone}
		if m.Role() != cluster.Prover {
			asking.Go(func() { h.ask(ctx, m, &nodes[i]) })
		}
	}
	provers := h.liveProvers(ctx)
	asking.Wait()
	for _, p := range provers {
		nodes = slices.DeleteFunc(nodes, func(n api.Node) bool { return n.Name == p.Name })
		if !h.Credentials.Roster().Bars(p.Name, cluster.Prover) {
			nodes = append(nodes, api.Node{Name: p.Name, Role: string(cluster.Prover), Zone: p.Zone, Release: p.Release, Up: true})
		}
	}
	slices.SortFunc(nodes, func(a, b api.Node) int {
		return cmp.Or(strings.Compare(a.Role, b.Role), len(a.Name)-len(b.Name), strings.Compare(a.Name, b.Name))
	})
	return nodes
}

func (h *Handler) ask(ctx context.Context, m cluster.Member, n *api.Node) {
	peer := cluster.Peer{Name: m.Name, Addr: m.Addr}
	for _, store := range h.Credentials.Stores() {
		if store.Name == m.Name {
			peer = store // which may have been replaced
		}
	}
	if d, err := rpc.DescribeCall.Call(ctx, h.Credentials, peer, &struct{}{}); err == nil {
		n.Zone, n.Release, n.Up = d.Zone, d.Release, true
	}
	if n.Up && m.Role() == cluster.Gateway {
		ready, err := readyCall.Call(ctx, h.Credentials, peer, &struct{}{})
		n.Refusing = err == nil && !*ready
	}
}

func (h *Handler) liveProvers(ctx context.Context) []report.ProverView {
	if h.Scheduler.Status().Scheduler == "" {
		return nil
	}
	snapshot, err := h.Scheduler.Snapshot(ctx)
	if err != nil {
		return nil
	}
	return snapshot.Provers
}

// outlastsAnyZone reports whether the loss of any one zone would leave a majority of the stores, and a node of each other
// role. A node with no zone might be in the lost one.
func outlastsAnyZone(nodes []api.Node) bool {
	zones, stores := map[string]bool{}, 0
	for _, n := range nodes {
		if zones[n.Zone] = true; n.Role == string(cluster.Store) {
			stores++
		}
	}
	for lost := range zones {
		left := map[cluster.Role]int{}
		for _, n := range nodes {
			if n.Up && n.Zone != lost && n.Zone != "" {
				left[cluster.Role(n.Role)]++
			}
		}
		if stores > 0 && 2*left[cluster.Store] <= stores || min(left[cluster.Gateway], left[cluster.Scheduler], left[cluster.Sealer], left[cluster.Prover]) == 0 {
			return false
		}
	}
	return true
}
