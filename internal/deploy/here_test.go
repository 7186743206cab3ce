package deploy

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

func TestAWipedStoreIsHereWhateverItsAddress(t *testing.T) {
	dir, hosts := t.TempDir(), []string{"192.0.2.1", "192.0.2.2", "127.0.0.1"}
	plan := Plan{Stores: 3, Gateways: 1, Deadline: time.Minute, BasePort: 8440, StoreHosts: hosts, GatewayHosts: hosts}
	if _, err := Init(dir, plan); err != nil {
		t.Fatal(err)
	}
	os.RemoveAll(filepath.Join(dir, "store-2", "data"))
	stores, err := StoresHere(dir, nil)
	if err != nil || len(stores) != 2 || stores[0].Name != "store-2" || stores[1].Name != "store-3" {
		t.Errorf("the stores here are %v, %v", stores, err)
	}
}

// Replace removes the founding marker from the operator's copy of the store's folder.
func TestAReplacedStoreIsWhereItsAddressIs(t *testing.T) {
	dir, hosts := t.TempDir(), []string{"127.0.0.1", "192.0.2.1", "127.0.0.1"}
	must(Init(dir, Plan{Stores: 3, Gateways: 1, Deadline: time.Minute, BasePort: 8440, StoreHosts: hosts, GatewayHosts: hosts}))
	path := filepath.Join(dir, "store-2", cluster.ConfigFile)
	successor := must(cluster.LoadConfig(path)).Stores[1]
	successor.Generation++
	must(0, errors.Join(cluster.SaveStore(path, successor), os.RemoveAll(filepath.Join(dir, "store-2", "data"))))
	if stores := must(StoresHere(dir, nil)); len(stores) != 2 {
		t.Errorf("the operator's host has %d stores", len(stores))
	}
	must(0, os.RemoveAll(filepath.Join(dir, "admin")))
	if stores := must(StoresHere(dir, nil)); len(stores) != 3 {
		t.Errorf("a host that was given the three folders has %d stores", len(stores))
	}
}

func TestAStoreThatRunsFromACopyIsWhereItsAddressIs(t *testing.T) {
	ownHome(t)
	dir, hosts := t.TempDir(), []string{"127.0.0.1", "192.0.2.1", "127.0.0.1"}
	must(Init(dir, Plan{Stores: 3, Gateways: 1, Deadline: time.Minute, BasePort: 8440, StoreHosts: hosts, GatewayHosts: hosts}))
	copied := copyOf(t, dir)
	must(0, Adopt(copied, must(Load(copied)).Nodes[2:3]))
	if stores := must(StoresHere(dir, nil)); len(stores) != 2 {
		t.Errorf("the operator's host has %d stores", len(stores))
	}
}

// A host was given a copy of the whole folder, after the first store had run from the original.
func TestAnotherHostsDataInACopyIsNotThatStore(t *testing.T) {
	dir, hosts := t.TempDir(), []string{"192.0.2.1", "127.0.0.1", "192.0.2.3"}
	must(Init(dir, Plan{Stores: 3, Gateways: 1, Deadline: time.Minute, BasePort: 8440, StoreHosts: hosts, GatewayHosts: hosts}))
	data := filepath.Join(dir, "store-1", "data")
	must(0, os.Rename(filepath.Join(data, cluster.FoundingMarker), filepath.Join(data, "incarnation")))
	if stores := must(StoresHere(copyOf(t, dir), nil)); len(stores) != 1 || stores[0].Name != "store-2" {
		t.Errorf("the second store's host has %d stores", len(stores))
	}
}

func TestAWipedStoreHasRunHereIfItsAddressIsThisHosts(t *testing.T) {
	for host, want := range map[string]bool{"127.0.0.1": true, "0.0.0.0": true, "192.0.2.1": false} { // every host can listen on the second
		if got := HasRunHere(Node{Host: host, Data: t.TempDir()}); got != want {
			t.Errorf("at %s it says %v", host, got)
		}
	}
}

func TestAStoreIsNotOverlookedBecauseAFileCannotBeRead(t *testing.T) {
	hosts := []string{"192.0.2.1", "127.0.0.1", "127.0.0.1"}
	for _, file := range []string{"store-2/node.json", "store-1/data", LayoutFile} {
		dir := t.TempDir()
		must(Init(dir, Plan{Stores: 3, Gateways: 1, Deadline: time.Minute, BasePort: 8440, StoreHosts: hosts, GatewayHosts: hosts}))
		loop(filepath.Join(dir, file))
		if stores, err := StoresHere(dir, nil); err == nil || errors.Is(err, ErrNoStores) {
			t.Errorf("without %s, there are %d stores here: %v", file, len(stores), err)
		}
		must(StoresHere(dir, []string{"store-3"}))
	}
}

func TestAnotherHostsDataInACopyAtTheSamePathIsNotThatStore(t *testing.T) {
	knownbug.Expect(t, "S95")
	dir, hosts := t.TempDir(), []string{"192.0.2.1", "127.0.0.1", "192.0.2.3"}
	must(Init(dir, Plan{Stores: 3, Gateways: 1, Deadline: time.Minute, BasePort: 8440, StoreHosts: hosts, GatewayHosts: hosts}))
	data := filepath.Join(dir, "store-1", "data")
	must(0, os.Rename(filepath.Join(data, cluster.FoundingMarker), filepath.Join(data, "incarnation")))
	if stores := must(StoresHere(dir, nil)); len(stores) != 1 {
		t.Errorf("the second store's host has %d stores", len(stores))
	}
}

func TestAStoreThatWasShippedAgainHasRunHere(t *testing.T) {
	knownbug.Expect(t, "S95")
	l := must(Init(t.TempDir(), smallPlan))
	if i := slices.IndexFunc(l.Nodes, func(n Node) bool { return n.Role == cluster.Store }); !HasRunHere(l.Nodes[i]) {
		t.Error("fsck would pass over it")
	}
}
