package deploy

import (
	"path/filepath"
	"reflect"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

func memberOf(c *cluster.Config) cluster.Member {
	return cluster.Member{Name: c.Name, Addr: c.Addr, Zone: c.Zone}
}

// Member reads what the other nodes need to know of n.
func (n Node) Member() (cluster.Member, error) {
	c, err := cluster.LoadConfig(n.Config)
	if err != nil {
		return cluster.Member{}, err
	}
	return memberOf(c), nil
}

// relist changes the lists of nodes in each configuration. Running nodes hear of the change from the stores, so this is for
// the operator's own commands, and for a node that starts when none that it used to list is left.
func (l *Layout) relist(news cluster.Roster) error {
	names := []string{string(cluster.Admin), cluster.Replica}
	for _, n := range l.Nodes {
		names = append(names, n.Name)
	}
	for _, name := range names {
		// A folder may have been moved to its host.
		if err := relistOne(filepath.Join(l.Dir, name, cluster.ConfigFile), news); err != nil && !isAbsent(err) {
			return err
		}
	}
	return nil
}

func relistOne(path string, news cluster.Roster) error {
	var before cluster.Config
	if err := cluster.ReadJSON(path, &before); err != nil {
		return err
	}
	c, roster := before, before.Roster().With(news)
	if c.Gateways = roster.Peers(cluster.Gateway); c.Role != cluster.Store {
		c.Schedulers = roster.Peers(cluster.Scheduler)
	}
	if c.Role == cluster.Gateway {
		c.Members = roster.Members
	}
	if reflect.DeepEqual(before, c) {
		return nil
	}
	return cluster.WriteJSON(path, &c)
}
