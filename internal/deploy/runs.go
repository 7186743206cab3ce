package deploy

// A copy of a cluster's folder can't tell that it is old, and the newer folder may have been moved anywhere. So each start
// and stop of a cluster is counted twice: in the stores' data, which a copy takes along, and in the user's configuration
// folder, which it does not. The data is written first, so a crash never makes the newest folder look old.

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/cluster"
)

const runsFile = "runs"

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
	if found, _ := exists(record); found {
		err = readRecord(record, &count)
	}
	return stores, count, record, err
}

// CountRun must be called before the nodes start, and after they have stopped. Adopt then refuses any earlier copy of their data.
// It does what it can, since a service's user may have no folder to write in, and a full disk must not keep a store from starting.
func CountRun(nodes []Node) {
	stores, count, record, err := runs(nodes)
	if err != nil {
		return
	}
	for _, n := range stores { // which may have run for another user, or on another machine
		own, _ := ownRuns(n)
		count = max(count, own)
	}
	counted := false
	for _, n := range stores {
		if hasRun, _ := exists(filepath.Join(n.Data, "archive")); (hasRun || isUnused(n)) && cluster.WriteJSON(filepath.Join(n.Data, runsFile), count+1) == nil {
			counted = true
		}
	}
	if counted {
		cluster.WriteJSON(record, count+1)
	}
}

func isUnused(n Node) bool {
	unused, _ := exists(filepath.Join(n.Data, cluster.FoundingMarker))
	return unused
}

// ownRuns returns a store's count. Data that was emptied or restored has none.
func ownRuns(n Node) (count uint64, has bool) {
	err := cluster.ReadJSON(filepath.Join(n.Data, runsFile), &count)
	return count, err == nil || errors.Is(err, fs.ErrNotExist) && isUnused(n)
}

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

// checkRuns refuses if the stores that have a count are all older than what this user has run. A store that has data and no count
// has been restored, and the folder then runs. An empty one shows nothing.
func checkRuns(dir string, nodes []Node) error {
	stores, count, record, err := runs(nodes)
	if err != nil || len(stores) == 0 {
		return err
	}
	old := false
	for _, n := range stores {
		own, has := ownRuns(n)
		if hasData, _ := exists(filepath.Join(n.Data, "archive")); has && own >= count || !has && hasData {
			return nil
		}
		old = old || has
	}
	if !old {
		return nil
	}
	return fmt.Errorf("%s is an old copy: the cluster has run on this machine since it was made, so it may lack results. Run the "+
		"newer folder. If that is gone for good, restore its latest backup here, or accept the loss by deleting %s", dir, record)
}
