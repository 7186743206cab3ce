package deploy

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/sliceproof/sliceproof/internal/cluster"
)

// StoresHere returns the configurations of the named stores in dir, or with no names of those on this host.
// The operator's folder has every store's configuration. There a store is taken to be elsewhere if its data is
// still as Init left it or Replace or Adopt has moved it, and its address is not one of this host's.
func StoresHere(dir string, names []string) (stores []*cluster.Config, _ error) {
	folders, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, folder := range folders {
		c, err := cluster.LoadConfig(filepath.Join(dir, folder.Name(), cluster.ConfigFile))
		if err != nil || c.Role != cluster.Store {
			continue
		}
		if slices.Contains(names, c.Name) || len(names) == 0 && isHere(dir, c) {
			stores = append(stores, c)
		}
	}
	if len(stores) < max(1, len(names)) {
		return nil, fmt.Errorf("%s has no such stores on this host", dir)
	}
	return stores, nil
}

// elsewhereFile is beside the data of a store whose founding marker Adopt has taken away.
func elsewhereFile(data string) string { return filepath.Join(filepath.Dir(data), "runs-elsewhere") }

func isHere(dir string, c *cluster.Config) bool {
	unused, _ := exists(filepath.Join(c.Data, cluster.FoundingMarker))
	operators, _ := exists(filepath.Join(dir, string(cluster.Admin)))
	replaced := slices.ContainsFunc(c.Stores, func(p cluster.Peer) bool { return p.Name == c.Name && p.Generation > 0 })
	adopted, _ := exists(elsewhereFile(c.Data))
	if !unused && !adopted && !(replaced && operators) {
		return true
	}
	l, err := net.Listen("tcp", net.JoinHostPort(hostOf(c.Addr), "0"))
	if err == nil {
		l.Close()
	}
	return err == nil
}

// HasRunHere reports whether a store's data should be on this machine. The operator's folder keeps a founding marker,
// or nothing, for a store that runs elsewhere.
func HasRunHere(n Node) bool {
	entries, err := os.ReadDir(n.Data)
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return true
	case len(entries) == 0:
		return n.Host == "localhost" || net.ParseIP(n.Host).IsLoopback()
	}
	return !slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() == cluster.FoundingMarker })
}
