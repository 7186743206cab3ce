package server_test

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/deploy"
	"github.com/sliceproof/sliceproof/internal/durable"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/builtin/admin"
)

func TestReplacingAStore(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3)
	gateway := d.config("gateway-1")
	credentials := must(rpc.LoadCredentials(gateway))
	d.client = builtin.NewClient(gateway, credentials)
	go credentials.Serve(d.ctx, must(net.Listen("tcp", gateway.Listen)), nil)

	// The old machine has its own copy of the folder.
	here, old := d.nodes[1], filepath.Join(t.TempDir(), "old")
	check(os.CopyFS(old, os.DirFS(filepath.Dir(here.Config))))
	d.nodes[1].Config = filepath.Join(old, "node.json")
	l := d.begin().load()
	if _, _, err := deploy.Replace(d.ctx, d.dir, "store-2", "", 0); err == nil {
		t.Fatal("a running store was replaced")
	}

	d.pause(1) // it only seems to be gone
	zombie := d.running[1]
	t.Cleanup(func() { zombie.Process.Kill(); zombie.Wait() })
	successor, untold, err := deploy.Replace(d.ctx, d.dir, "store-2", "localhost", must(deploy.FreePort()))
	if check(err); len(untold) > 0 {
		t.Fatalf("%v were not told", untold)
	}
	d.resume(1)
	d.nodes[1] = *successor
	d.edit(1, func(c *cluster.Config) { c.MetricsListen = "" })
	d.start(1)
	d.awaitRedundant()

	oldConfig := must(cluster.LoadConfig(filepath.Join(old, "node.json")))
	if _, err := builtin.HealthCall.Call(d.ctx, must(rpc.LoadCredentials(oldConfig)), oldConfig.Stores[0], &builtin.None{}); err == nil {
		t.Error("the old store's certificate still works")
	}
	d.kill(0) // the successor is needed for a quorum
	l.progress()
	d.kill(d.all()...)
	d.start(d.all()...)
	l.settle()
}

func TestGoingOnWithoutAStore(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	l, operator := d.load(), d.config("admin")
	if admin.GoOn(d.ctx, operator, nil) == nil {
		t.Fatal("a healthy cluster was restarted")
	}
	d.kill(d.all()...)
	d.start(1, 2)
	d.await("they say whom they wait for", func(h store.Health) bool {
		return strings.Contains(h.Stores[1].Detail, "from store-1,") && h.Stores[2].Phase == store.Waiting
	})
	if err := admin.GoOn(d.ctx, operator, nil); !errors.Is(err, store.ErrUnavailable) {
		t.Fatalf("going on without naming the missing store: %v", err)
	}
	check(admin.GoOn(d.ctx, operator, []string{"store-1"}))
	l.progress()
	d.start(0)
	l.settle()
}

// Two of three disks are lost, which is more than is promised. The third has an
// archive that is ahead of its state, and nothing in it may be undone.
func TestGoingOnFromOneDisk(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	restore := d.backUp(2)
	r := request(1, d.version)
	must(d.client.Accept(d.ctx, r, d.version))
	must(d.client.Finish(d.ctx, results("proof", r)))
	d.awaitRedundant()
	d.kill(d.all()...)
	kept, archive := filepath.Join(t.TempDir(), "archive"), filepath.Join(d.nodes[2].Data, "archive")
	check(os.Rename(archive, kept))
	restore()
	check(errors.Join(os.RemoveAll(archive), os.Rename(kept, archive)))
	d.wipe(0, 1)
	d.start(d.all()...)
	d.expectWaiting()

	eventually(t, "they go on", func() bool { return admin.GoOn(d.ctx, d.config("admin"), nil) == nil })
	d.awaitRedundant()
	if s := must(d.client.Read(d.ctx, r.Header.Key)); s.State != store.Decided || must(d.client.Head(d.ctx)) != 1 {
		t.Errorf("the outcome is now %+v", s)
	}
}

func TestAStoreThatStartsDuringAnFsckWaitsForIt(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1)
	lock := must(durable.LockFolder(d.nodes[0].Data))
	d.start(0)
	eventually(t, "it has met the lock", func() bool {
		return strings.Contains(string(must(os.ReadFile(d.nodes[0].LogPath()))), durable.ErrLocked.Error())
	})
	check(lock.Close())
	d.awaitRedundant()
}
