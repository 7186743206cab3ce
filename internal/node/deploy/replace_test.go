package deploy

import (
	"net"
	"testing"
	"time"
)

// A replacement waits for seconds to see that the old store is gone. Meanwhile a timer may replace the admin's
// token, and if cluster.json lost the new one, retiring would bring the old one back.
func TestReplacingAStoreLosesNoOtherChange(t *testing.T) {
	dir := t.TempDir()
	if _, err := Init(dir, Plan{Stores: 1, Gateways: 1, Deadline: time.Minute}); err != nil {
		t.Fatal(err)
	}
	admin, _ := LoadAdmin(dir)
	old, err := net.Listen("tcp", admin.Stores[0].Addr)
	if err != nil {
		t.Fatal(err)
	}
	defer old.Close()
	edited := make(chan error)
	go func() {
		if ping, err := old.Accept(); err == nil {
			defer ping.Close()
		}
		edited <- Edit(dir, func(l *Layout) error { l.AdminToken = "new"; return nil })
	}()
	if _, _, err := Replace(t.Context(), dir, "store-1", "", 0); err != nil {
		t.Fatal(err)
	}
	if err := <-edited; err != nil {
		t.Fatal(err)
	}
	if l, _ := Load(dir); l.AdminToken != "new" {
		t.Error("cluster.json has lost the admin's new token")
	}
}
