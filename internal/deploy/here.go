package deploy

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/cluster"
)

// ErrNoStores means that a folder is known to have none of the stores that were asked for.
var ErrNoStores = errors.New("has no such stores on this host")

// StoresHere returns the configurations of the named stores in dir, or with no names of those on this host.
func StoresHere(dir string, names []string) (stores []*cluster.Config, _ error) {
	folders, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, folder := range folders {
		c, err := cluster.LoadConfig(filepath.Join(dir, folder.Name(), cluster.ConfigFile))
		if len(names) == 0 && isUnread(folder.Name(), cluster.Store, err) {
			return nil, fmt.Errorf("%w: put that file back, or name the stores that are here with --stores", err)
		}
		if err != nil || c.Role != cluster.Store {
			continue
		}
		here := slices.Contains(names, c.Name)
		if len(names) == 0 {
			if here, err = isHere(dir, c); err != nil {
				return nil, fmt.Errorf("%w: name the stores that are here with --stores", err)
			}
		}
		if here {
			stores = append(stores, c)
		}
	}
	if len(stores) < max(1, len(names)) {
		return nil, fmt.Errorf("%s %w", dir, ErrNoStores)
	}
	return stores, nil
}

// isUnread reports whether err leaves it open what the configuration in a folder says, which is named for a node of that role.
func isUnread(folder string, role cluster.Role, err error) bool {
	return err != nil && !isAbsent(err) && nodeFolder.MatchString(folder) && strings.HasPrefix(folder, string(role))
}

// isHere takes a store's folder for the store itself, whatever its address, unless that folder may only stand for one that
// runs elsewhere. Then the address decides. Such a folder is one that is as Init left it; or, where all the nodes' folders are
// together, one that Adopt has emptied, one that Replace has written, or any in a copy whose stores have not all been adopted.
func isHere(dir string, c *cluster.Config) (bool, error) {
	if isThisHost(hostOf(c.Addr)) {
		return true, nil
	}
	standsIn, badMarker := exists(filepath.Join(c.Data, cluster.FoundingMarker))
	operators, badOperators := exists(filepath.Join(dir, string(cluster.Admin)))
	entries, badData := os.ReadDir(c.Data)
	l, badLayout := Load(dir)
	for _, err := range []error{badMarker, badOperators, badData, badLayout} {
		if err != nil && !isAbsent(err) {
			return false, err
		}
	}
	if badLayout == nil {
		standsIn = standsIn || badData == nil && len(entries) == 0 || len(l.CopyOf) > 0
	}
	if operators {
		standsIn = standsIn || slices.ContainsFunc(c.Stores, func(p cluster.Peer) bool { return p.Name == c.Name && p.Generation > 0 })
	}
	return !standsIn, nil
}

// InDoubt reports whether nothing shows that one of StoresHere is on this host: neither its address, nor an archive in its data.
// In the operator's folder that may be a wiped store behind a translated address, or all that is left of one that was shipped.
func InDoubt(dir string, c *cluster.Config) bool {
	hasRun, _ := exists(filepath.Join(c.Data, "archive")) // an error shows nothing either
	return mayHold(dir, LayoutFile, string(cluster.Admin)) && !hasRun && !isThisHost(hostOf(c.Addr))
}

func isThisHost(host string) bool {
	l, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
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
		return isThisHost(n.Host)
	}
	return !slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() == cluster.FoundingMarker })
}
