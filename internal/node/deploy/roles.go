package deploy

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

// AddRoles gives a stopped cluster of release 0.1.0, whose gateways did that work themselves, a scheduler and a sealer for
// each gateway. With no hosts given they go on the gateways'. It returns the new nodes, or none if the cluster has the
// roles. It writes cluster.json last, so if it is interrupted it may be run again.
func AddRoles(dir string, schedulerHosts, sealerHosts []string) (added []Node, _ error) {
	err := Edit(dir, func(l *Layout) error {
		if slices.ContainsFunc(l.Nodes, func(n Node) bool { return n.Role == cluster.Scheduler }) {
			return nil
		}
		admin, err := LoadAdmin(l.Dir)
		if err != nil {
			return err
		}
		gateway, err := cluster.LoadConfig(filepath.Join(l.Dir, admin.Gateways[0].Name, cluster.ConfigFile))
		if err != nil {
			return err
		}
		keys, err := loadKeyring(l.Dir, l)
		if err != nil {
			return err
		}
		old := len(l.Nodes)
		configs, schedulers := l.placeRoles(admin, gateway, schedulerHosts, sealerHosts)
		for _, c := range configs {
			c.Schedulers = schedulers
			if err := keys.writeNode(c, filepath.Join(l.Dir, c.Name)); err != nil {
				return err
			}
		}
		added = l.Nodes[old:]
		var all cluster.Roster
		for _, n := range l.Nodes {
			m, err := n.Member()
			if err == nil {
				all.Members = append(all.Members, m)
			} else if n.Role != cluster.Store { // whose folder needs no change
				return err
			}
		}
		return l.relist(all)
	})
	return added, err
}

// placeRoles lists the new nodes. They take their settings from a gateway, where the operator may have changed them.
func (l *Layout) placeRoles(admin, gateway *cluster.Config, schedulerHosts, sealerHosts []string) (configs []*cluster.Config, schedulers []cluster.Peer) {
	var gatewayHosts []string
	for _, g := range admin.Gateways {
		gatewayHosts = append(gatewayHosts, hostOf(g.Addr))
	}
	place := func(role cluster.Role, i int, hosts []string) *cluster.Config {
		hosts = hostsOr(hosts, gatewayHosts)
		c, host := workerConfig(fmt.Sprintf("%s-%d", role, i+1), role, gateway), hosts[i%len(hosts)]
		l.add(c, host, l.nextPort(admin, host))
		configs = append(configs, c)
		return c
	}
	for i := range gatewayHosts {
		c := place(cluster.Scheduler, i, schedulerHosts)
		c.Cluster, c.Stores, c.External, c.TargetLatency = gateway.Cluster, gateway.Stores, gateway.External, gateway.TargetLatency
		schedulers = append(schedulers, c.Self())
	}
	for i := range gatewayHosts {
		place(cluster.Sealer, i, sealerHosts)
	}
	return configs, schedulers
}
