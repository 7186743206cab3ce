package deploy

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

// Stores returns the configurations of the named stores, from their folders in dir. With no names it returns all of a cluster
// whose nodes are on one host. It fails for any other, since a folder does not show whether its store runs here or from a copy.
func Stores(dir string, names []string) (stores []*cluster.Config, err error) {
	if len(names) == 0 {
		if names, err = storesOfOneHost(dir); err != nil {
			return nil, fmt.Errorf("%w: name the stores that run from %s with --stores", err, dir)
		}
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		c, err := cluster.LoadConfig(filepath.Join(dir, name, cluster.ConfigFile))
		if err != nil {
			return nil, fmt.Errorf("%w: name the stores that run from %s with --stores", err, dir)
		}
		if c.Role != cluster.Store {
			return nil, fmt.Errorf("%s is not a store", name)
		}
		stores = append(stores, c)
	}
	return stores, nil
}

// storesOfOneHost reads the first store's configuration, since a host need not have cluster.json.
func storesOfOneHost(dir string) (names []string, _ error) {
	c, err := cluster.LoadConfig(filepath.Join(dir, string(cluster.Store)+"-1", cluster.ConfigFile))
	if err != nil {
		return nil, err
	}
	own := hostOf(c.Addr)
	for _, p := range slices.Concat(c.Stores, c.Gateways) {
		if host := hostOf(p.Addr); host != own && !(isLoopback(host) && isLoopback(own)) {
			return nil, fmt.Errorf("the cluster is on several hosts, such as %s and %s", own, host)
		}
	}
	for _, p := range c.Stores {
		names = append(names, p.Name)
	}
	return names, nil
}
