package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/durable"
)

// MovedGateways returns the external storage of each gateway that has some, by the gateway's name. It fails unless every
// configuration that MoveToExternal will change can be read.
func MovedGateways(dir string) (map[string]*cluster.External, error) {
	l, err := Load(dir)
	if err != nil {
		return nil, err
	}
	moved := map[string]*cluster.External{}
	for _, name := range l.gatewayNames() {
		var c cluster.Config
		if err := cluster.ReadJSON(filepath.Join(dir, name, cluster.ConfigFile), &c); err != nil {
			return nil, fmt.Errorf("the move changes the configuration of %s, so copy it back from its host: %w", name, err)
		}
		if c.External != nil {
			moved[name] = c.External
		}
	}
	return moved, nil
}

// GatewayOnExternal names a gateway in a folder that is on external storage, if there is one. The folder may be
// a host's, with only some of the nodes.
func GatewayOnExternal(dir string) (name string, unread error) {
	folders, err := os.ReadDir(dir)
	if err != nil && !isAbsent(err) {
		return "", err
	}
	for _, folder := range folders {
		var c cluster.Config
		switch err := cluster.ReadJSON(filepath.Join(dir, folder.Name(), cluster.ConfigFile), &c); {
		case isUnread(folder.Name(), cluster.Gateway, err):
			unread = fmt.Errorf("%w. That file would show whether the cluster has moved to external storage: put it back, or if "+
				"you are sure that no move has begun, rename %s for now", err, folder.Name())
		case err == nil && c.Role == cluster.Gateway && c.External != nil:
			return c.Name, nil
		}
	}
	return "", unread
}

func (l *Layout) gatewayNames() (names []string) {
	for _, n := range l.Nodes {
		if n.Role == cluster.Gateway {
			names = append(names, n.Name)
		}
	}
	return names
}

// MoveToExternal puts external storage in the place of a cluster's stores, in the gateways' and the operator's
// configurations. The stores' folders stay as they are. It may be run again if it is interrupted.
func MoveToExternal(dir string, external *cluster.External) error {
	unlock, err := durable.LockDir(dir) // as Edit does, which would save cluster.json last
	if err != nil {
		return err
	}
	defer unlock()
	l, err := Load(dir)
	if err != nil {
		return err
	}
	l.Nodes = slices.DeleteFunc(l.Nodes, func(n Node) bool { return n.Role == cluster.Store })
	if err := l.save(dir); err != nil {
		return err
	}
	// The operator's configuration is changed last, since commands read it to learn whether the move is done.
	for _, name := range append(l.gatewayNames(), string(cluster.Admin)) {
		path := filepath.Join(dir, name, cluster.ConfigFile)
		var c cluster.Config
		if err := cluster.ReadJSON(path, &c); err != nil {
			return err
		}
		c.Stores, c.External = nil, external
		if err := cluster.WriteJSON(path, c); err != nil {
			return err
		}
	}
	return nil
}

// movedSuffix ends the name of the user's file which says that the cluster has run on external storage.
const movedSuffix = ".moved"

// noteMoved writes that file if a gateway among the nodes is on external storage. The move itself does not, since it may be
// a drill in a copy that never serves.
func noteMoved(nodes []Node) error {
	for _, n := range nodes {
		if n.Role != cluster.Gateway {
			continue
		}
		config, err := cluster.LoadConfig(n.Config)
		if err != nil {
			return err
		}
		if record := userRecord(config, movedSuffix); config.External != nil && record != "" {
			return cluster.WriteJSON(record, true)
		}
	}
	return nil
}

// checkNotMoved refuses to run a store once this user has run its cluster on external storage. The folder is then from before
// the move, and neither its stores nor its gateways need know of that.
func checkNotMoved(dir string, nodes []Node) error {
	i := slices.IndexFunc(nodes, func(n Node) bool { return n.Role == cluster.Store })
	if i < 0 {
		return nil
	}
	config, err := cluster.LoadConfig(nodes[i].Config)
	if err != nil {
		return err
	}
	record, moved := userRecord(config, movedSuffix), false
	if err := readRecord(record, &moved); err != nil || !moved {
		return err
	}
	return fmt.Errorf("%s is an old copy: the cluster has since run on external storage, so its stores may lack results. Run the "+
		"folder that was moved there. If that was a drill, and all that it did is to be lost, delete %s", dir, record)
}
