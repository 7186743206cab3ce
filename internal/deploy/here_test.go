package deploy

import (
	"os"
	"path/filepath"
	"testing"
	"time"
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
