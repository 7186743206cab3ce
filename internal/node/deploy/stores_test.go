package deploy

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

func onHosts(t *testing.T, stores, gateways string) string {
	dir := t.TempDir()
	must(Init(dir, Plan{
		Stores: 3, Gateways: 1, Deadline: time.Minute, BasePort: 8440, StoreHosts: strings.Fields(stores), GatewayHosts: strings.Fields(gateways),
	}))
	return dir
}

func TestAClusterOnOneHostNeedsNoNamesWhateverItsStoresHold(t *testing.T) {
	for _, hosts := range []string{"", "192.0.2.1", "127.0.0.1 127.0.0.2 localhost"} {
		dir := onHosts(t, hosts, hosts) // the first store is as init left it
		must(0, os.RemoveAll(filepath.Join(dir, "store-2", "data")))
		must(0, os.Remove(filepath.Join(dir, LayoutFile)))
		if stores, err := Stores(dir, nil); len(stores) != 3 {
			t.Errorf("on %q there are %d stores: %v", hosts, len(stores), err)
		}
	}
}

func TestOnSeveralHostsOnlyTheNamedStoresAreTaken(t *testing.T) {
	for _, dir := range []string{onHosts(t, "192.0.2.1 127.0.0.1 192.0.2.3", "127.0.0.1"), onHosts(t, "192.0.2.1", "192.0.2.2")} {
		if _, err := Stores(dir, nil); err == nil || !strings.Contains(err.Error(), "--stores") {
			t.Errorf("with no names: %v", err)
		}
		if stores := must(Stores(dir, []string{"store-2", "store-2"})); len(stores) != 1 || stores[0].Name != "store-2" {
			t.Errorf("one name gives %d stores", len(stores))
		}
		for _, name := range []string{"store-4", "gateway-1"} {
			if _, err := Stores(dir, []string{"store-1", name}); err == nil {
				t.Errorf("%s passes for a store", name)
			}
		}
	}
}

func TestAStoreIsNotOverlookedBecauseAFileCannotBeRead(t *testing.T) {
	for _, name := range []string{"store-1", "store-2"} {
		dir := onHosts(t, "", "")
		loop(filepath.Join(dir, name, cluster.ConfigFile))
		if stores, err := Stores(dir, nil); err == nil {
			t.Errorf("without %s there are %d stores", name, len(stores))
		}
		must(Stores(dir, []string{"store-3"}))
	}
}
