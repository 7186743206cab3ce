package deploy

// A copy of a cluster's folder can't tell that it is old, and the newer folder may have been moved anywhere. So each start
// and stop of a cluster is counted twice: in the stores' data, which a copy takes along, and in the user's configuration
// folder, which it does not. The invariants:
//
//  1. A folder is current if one of its stores has at least the user's count. A count that is missing or can't be read is
//     zero. No other folder runs, unless its stores are all empty and so can answer nothing.
//  2. Only a current folder raises the user's count. Its data is written first, so a crash never makes it look old.
//  3. Only a restore that leaves no older store beside it makes another folder current. It does not raise the user's
//     count, so the live folder stays current, and the restored one grows old like any copy.

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

const (
	runsFile = "runs"
	// restoredFile holds the user's count when a store was restored beside an old one. It makes no folder current.
	restoredFile = "restored-at-run"
)

// runs returns the stores among the nodes, the user's count for their cluster, and its file. It returns no stores unless they
// are all that the cluster has, since an old store catches up from the others.
func runs(nodes []Node) (stores []Node, count uint64, record string, _ error) {
	stores = slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n.Role != cluster.Store })
	list, _, err := adopted(stores)
	if list == "" || err != nil {
		return nil, 0, "", err
	}
	config, err := cluster.LoadConfig(stores[0].Config)
	if err != nil || len(stores) < len(config.Stores) {
		return nil, 0, "", err
	}
	record = strings.TrimSuffix(list, ".json") + ".runs"
	err = readRecord(record, &count)
	return stores, count, record, err
}

// highestRuns returns the highest count in the stores' data, and the errors of those that can't be read.
func highestRuns(stores []Node) (highest uint64, unread error) {
	for _, n := range stores {
		var own uint64
		if err := cluster.ReadJSON(filepath.Join(n.Data, runsFile), &own); err == nil {
			highest = max(highest, own)
		} else if !isAbsent(err) {
			unread = errors.Join(unread, err)
		}
	}
	return highest, unread
}

// CountRun must be called before the nodes start, and after they have stopped. Adopt then refuses any earlier copy of their data.
// It returns the count that it gave the stores, or zero. The nodes may run after an error, since a service's user may have
// no folder to write in, and a full disk must not keep a store from starting.
func CountRun(nodes []Node) (count uint64, failure error) {
	stores, users, record, err := runs(nodes)
	own, unread := highestRuns(stores) // which may have run for another user, or on another machine
	if err != nil || own < users {
		return 0, cmp.Or(err, unread)
	}
	for _, n := range stores {
		if err := cluster.WriteJSON(filepath.Join(n.Data, runsFile), own+1); err != nil {
			failure = err
		} else {
			count = own + 1
		}
	}
	if count == 0 {
		return 0, failure
	}
	return count, cluster.WriteJSON(record, count)
}

// CountStore must be called before each start of a node, with the count from CountRun. A store whose disk has been replaced
// meanwhile, by an empty or an old one, gets that count. It catches up, and may be the only one left when the folder next runs.
func CountStore(n Node, count uint64) {
	if n.Role != cluster.Store {
		return
	}
	if own, _ := highestRuns([]Node{n}); own < count {
		cluster.WriteJSON(filepath.Join(n.Data, runsFile), count) // if that fails, another store's count must do
	}
}

// CountRestore must be called once the named stores in dir have been restored. aside has the folders of their former data.
// After an error, Adopt may refuse the folder.
func CountRestore(dir string, names []string, aside map[string]string) error {
	l, err := Load(dir)
	if errors.Is(err, fs.ErrNotExist) { // a store's host, on which nothing is counted
		return nil
	} else if err != nil {
		return err
	}
	stores, count, _, err := runs(l.Nodes)
	if err != nil {
		return err
	}
	var restored, former []Node
	var old []string
	for _, n := range stores {
		if own, _ := highestRuns([]Node{n}); slices.Contains(names, n.Name) {
			restored = append(restored, n)
		} else if own < count && !isEmpty(n) && !restoredAt(n, count) {
			old = append(old, n.Name)
		}
	}
	if len(old) > 0 {
		for _, n := range restored {
			err = errors.Join(err, cluster.WriteJSON(filepath.Join(n.Data, restoredFile), count))
		}
		return errors.Join(fmt.Errorf("the data of %s is old, and could outvote the backup: restore that too", strings.Join(old, " and ")), err)
	}
	for _, folder := range aside { // the user who runs the cluster may be another
		former = append(former, Node{Data: folder})
	}
	own, _ := highestRuns(former)
	for _, n := range restored {
		err = errors.Join(err, cluster.WriteJSON(filepath.Join(n.Data, runsFile), max(count, own)))
	}
	return err
}

func restoredAt(n Node, count uint64) bool {
	var at uint64
	return cluster.ReadJSON(filepath.Join(n.Data, restoredFile), &at) == nil && at == count
}

func isEmpty(n Node) bool { return !mayHold(n.Data, runsFile, "archive", cluster.FoundingMarker) }

// withoutSpares leaves out the stores' folders that are known to be older than the nodes' own. A spare copy may have been
// put where the cluster once ran, and checkRuns keeps that from running.
func withoutSpares(folders []string, nodes []Node) []string {
	stores, count, _, _ := runs(nodes)
	return slices.DeleteFunc(slices.Clone(folders), func(folder string) bool {
		return slices.ContainsFunc(stores, func(n Node) bool {
			var own, other uint64
			err := errors.Join(cluster.ReadJSON(filepath.Join(n.Data, runsFile), &own), cluster.ReadJSON(filepath.Join(folder, "data", runsFile), &other))
			return err == nil && n.Name == filepath.Base(folder) && other < count && count <= own
		})
	})
}

// checkRuns refuses a folder that is not current, unless its stores are all empty.
func checkRuns(dir string, nodes []Node) error {
	stores, count, record, err := runs(nodes)
	if err != nil {
		return err
	}
	own, unread := highestRuns(stores)
	if own >= count || !slices.ContainsFunc(stores, func(n Node) bool { return !isEmpty(n) }) {
		return nil
	}
	if unread != nil {
		return fmt.Errorf("%s may be an old copy, which would lack results: %w. If that lasts, and you are sure that this folder "+
			"is the one that ran last, delete %s", dir, unread, record)
	}
	return fmt.Errorf("%s is an old copy: the cluster has run on this machine since it was made, so it may lack results. Run the "+
		"newer folder. If that is gone for good, restore its latest backup to every store here, or accept the loss by deleting %s", dir, record)
}
