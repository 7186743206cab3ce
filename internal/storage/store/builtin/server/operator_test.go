package server_test

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/incarnation"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/kv"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/member"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/peers"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
)

func TestReplacingAStore(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3)
	gateway := d.config("gateway-1")
	credentials := must(rpc.LoadCredentials(gateway))
	d.client = builtin.NewClient(gateway, credentials)
	go credentials.Serve(d.ctx, must(net.Listen("tcp", gateway.Listen)), nil)
	scheduler := d.config("scheduler-1")
	go must(rpc.LoadCredentials(scheduler)).Serve(d.ctx, must(net.Listen("tcp", scheduler.Listen)), nil)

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
	if _, err := builtin.HealthCall.Call(d.ctx, must(rpc.LoadCredentials(oldConfig)), oldConfig.Stores[0], &builtin.HealthQuery{}); err == nil {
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

// unreachable gives a node's configuration a dead address for a store.
func (d *drill) unreachable(from string, i int) {
	path := filepath.Join(d.dir, from, cluster.ConfigFile)
	var c cluster.Config
	check(cluster.ReadJSON(path, &c))
	c.Stores[i].Addr = "127.0.0.1:1"
	check(cluster.WriteJSON(path, &c))
}

// The old machine is still running, and the leader does not hear of the replacement. If it went on counting the
// old machine's acknowledgements, an entry could be committed that most of the present stores lack.
func TestAStoreThatMissedAReplacementLearnsOfIt(t *testing.T) {
	for _, stores := range []int{3, 5} {
		t.Run(fmt.Sprint(stores), func(t *testing.T) {
			t.Parallel()
			d := layOut(t, stores)
			for i, n := range d.nodes { // each machine has its own copy of its folder
				machine := filepath.Join(t.TempDir(), "machine")
				check(os.CopyFS(machine, os.DirFS(filepath.Dir(n.Config))))
				d.nodes[i].Config = filepath.Join(machine, cluster.ConfigFile)
			}
			untold := d.begin().leader()
			gone := (untold + 1) % stores
			old, oldClient, untoldConfig := d.running[gone], d.client, d.nodes[untold].Config
			t.Cleanup(func() { old.Process.Kill(); old.Wait() })

			addr := d.config("admin").Stores[untold].Addr
			d.unreachable("admin", untold)
			d.unreachable("admin", gone)
			successor, _, err := deploy.Replace(d.ctx, d.dir, d.nodes[gone].Name, "localhost", must(deploy.FreePort()))
			check(err)
			d.nodes[gone] = *successor
			d.edit(gone, func(c *cluster.Config) { c.MetricsListen, c.Stores[untold].Addr = "", addr })
			d.start(gone)
			gateway := d.config("gateway-1")
			d.client = builtin.NewClient(gateway, must(rpc.LoadCredentials(gateway)))
			d.await("the successor votes", func(h store.Health) bool { return h.Stores[gone].Phase == store.Voting })

			for range 20 {
				if oldClient.Health(d.ctx).Stores[gone].Quorum {
					t.Fatal("the old machine is part of a quorum while its successor votes")
				}
				time.Sleep(100 * time.Millisecond)
			}
			d.awaitRedundant()
			if must(cluster.LoadConfig(untoldConfig)).Stores[gone] != gateway.Stores[gone] {
				t.Error("the store that was not told has not saved the replacement")
			}
		})
	}
}

// Stores soon tell each other, but safety does not rest on that.
func TestRaftsStreamsNeedTheSameGenerations(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	d.stop(0)
	open := func(generation int) error {
		config := d.config("store-1")
		config.Stores[2].Generation = generation
		conn, err := must(peers.Open(config, must(rpc.LoadCredentials(config)))).OpenStream(d.ctx, 1, member.RaftPath)
		if err == nil {
			conn.Close()
		}
		return err
	}
	eventually(t, "a stream opens", func() bool { return open(0) == nil })
	if open(1) == nil {
		t.Error("a store that has not heard of a replacement takes a stream from one that has")
	}
}

// The donor's majority may still count the joiner's old machine.
func TestADonorThatMissedAReplacementGivesTheSuccessorNoCopy(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	d.stop(0)
	config := d.config("store-1")
	joiner := must(peers.Open(config, must(rpc.LoadCredentials(config))))
	ask := func(generation int) error {
		request := member.SnapshotRequest{Barrier: true, Generations: recovery.Generations{generation}}
		body, _, err := member.RequestSnapshot(d.ctx, joiner, config.Stores[1], request)
		if err == nil {
			body.Close()
		}
		return err
	}
	eventually(t, "a copy is given", func() bool { return ask(0) == nil })
	if ask(1) == nil {
		t.Error("a store that has not heard of a replacement gives the successor a copy")
	}
}

func TestTwoCopiesOfTheOperatorsFolderMakeDifferentSuccessors(t *testing.T) {
	t.Parallel()
	d, copied := layOut(t, 3), filepath.Join(t.TempDir(), "copy")
	check(os.CopyFS(copied, os.DirFS(d.dir)))
	generation := func(dir string) int {
		_, _, err := deploy.Replace(d.ctx, dir, "store-2", "localhost", must(deploy.FreePort()))
		check(err)
		return must(deploy.LoadAdmin(dir)).Stores[1].Generation
	}
	if first, second := generation(d.dir), generation(copied); second <= first {
		t.Errorf("generation %d does not shut out generation %d", second, first)
	}
}

// The best log is on a store that was down for a while. Another store has every segment and a model's file, and no log.
func TestGoingOnKeepsTheLongestArchiveWhereverItIs(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	check(d.client.PutFile(d.ctx, d.version.Model, "kept", []byte("a file")))
	d.decide("early", "early")
	d.awaitRedundant()
	d.stop(0)
	d.decide("late", "late")
	d.await("the third has it", func(h store.Health) bool { return h.Stores[2].Segments == 2 })
	d.kill(d.all()...)
	d.wipe(1)
	check(os.RemoveAll(filepath.Join(d.nodes[0].Data, "archive", "blobs")))
	check(os.RemoveAll(filepath.Join(d.nodes[2].Data, "state")))
	d.start(d.all()...)
	d.goOn()
	if !slices.ContainsFunc(d.client.Health(d.ctx).Stores, func(s store.StoreHealth) bool { return s.Phase == store.Voting && s.Segments == 2 }) {
		t.Fatal("the command has succeeded, and no store that votes has the last result")
	}
	d.expect("late", "late")
	must(d.client.File(d.ctx, d.version.Model, "kept"))
	d.awaitRedundant()
}

// The recovery is cut short when one store has begun the incarnation, and another has entered it with no log yet.
func TestARecoveryThatBeginsAnIncarnationIsTakenUpAgain(t *testing.T) {
	t.Parallel()
	d, dir := layOut(t, 3).begin(), filepath.Join(t.TempDir(), "backup")
	d.decide("kept", "kept")
	check(d.takeBackup(dir))
	d.stop(d.all()...)
	check(d.restore(dir, false, d.all()...))

	// These are the disks that a kill leaves at that point.
	mark := must(incarnation.Load(d.nodes[0].Data))
	begun := mark
	begun.Incarnation = recovery.Incarnation{Counter: mark.Counter + 1, Value: 1}
	check(must(voter.OpenDisk(d.config("store-1"), mark.ID(), 0, slog.New(slog.DiscardHandler))).Carry(begun.ID()))
	check(errors.Join(begun.Save(d.nodes[0].Data), begun.Save(d.nodes[1].Data)))
	d.start(d.all()...)
	d.await("they have recovered, or given up", func(h store.Health) bool { return h.Sound || waitForGoOn(h) })
	if h := d.client.Health(d.ctx); waitForGoOn(h) {
		t.Fatalf("they wait for an operator: %+v", h.Stores)
	}
	d.expect("kept", "kept")
}

func waitForGoOn(h store.Health) bool {
	return !slices.ContainsFunc(h.Stores, func(s store.StoreHealth) bool {
		return !strings.Contains(s.Detail, recovery.ErrTooFewLogs.Error())
	})
}

func TestFsckFindsAnOldListOfTheModelsFiles(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	list := filepath.Join(d.nodes[0].Data, "archive", "model-files")
	var old []byte
	eventually(t, "the list is saved", func() bool { old, _ = os.ReadFile(list); return len(old) > 0 })
	check(d.client.PutFile(d.ctx, d.version.Model, "later", []byte("later")))
	eventually(t, "it is saved again", func() bool { return !slices.Equal(must(os.ReadFile(list)), old) })
	d.stop(0)
	if f := d.fsck(0, archive.Inventory{}); len(f.Problems)+len(f.Lacks) > 0 {
		t.Fatalf("the present list is taken for damage: %+v", f)
	}
	check(os.WriteFile(list, old, 0o600))
	if f := d.fsck(0, archive.Inventory{}); len(f.Lacks) == 0 {
		t.Error("the old list passes")
	}
}

func TestFsckFindsThatAStoreHasLostItsResults(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	d.decide("a", "proof")
	d.decide("b", "proof")
	d.awaitRedundant()
	d.kill(0)
	if f := d.fsck(0, archive.Inventory{}); len(f.Problems)+len(f.Lacks) > 0 {
		t.Fatalf("a kill is taken for damage: %+v", f)
	}
	dir := filepath.Join(d.nodes[0].Data, "archive")
	for _, lost := range [][]string{{"segments", "staged", "index"}, {"blobs", "model-files"}, {"."}} {
		image := filepath.Join(t.TempDir(), "image")
		check(os.CopyFS(image, os.DirFS(dir)))
		for _, name := range lost {
			check(os.RemoveAll(filepath.Join(dir, name)))
		}
		if slices.Contains(lost, "index") { // an empty one, as after a kill
			check(must(archive.Open(dir, nil, slog.New(slog.DiscardHandler))).Close())
		}
		if f := d.fsck(0, archive.Inventory{}); len(f.Problems)+len(f.Lacks) == 0 {
			t.Errorf("no damage is found without %v", lost)
		}
		check(errors.Join(os.RemoveAll(dir), os.Rename(image, dir)))
	}
}

func TestACopyOfTheStateRefusesNoCommit(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	operator := must(rpc.LoadCredentials(d.config("admin")))
	copyState := func() state.Meta {
		body, _, err := member.RequestSnapshot(d.ctx, operator, operator.Stores()[0], member.SnapshotRequest{Barrier: true})
		check(err)
		defer body.Close()
		db := must(kv.InMemory())
		defer db.Close()
		return must(state.LoadSnapshot(db, body))
	}
	first, second := copyState(), copyState()
	if second.Applied.Index <= first.Applied.Index {
		t.Error("the copy does not come after a new entry")
	}
	if second.Epoch != first.Epoch {
		t.Error("the copy changes the epoch, so a store that keeps failing to join would have every Commit refused")
	}
}

func TestAStoreThatRunsFromTheOperatorsFolderIsNotGivenItsSuccessorsKeys(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	d.pause(1)
	if _, _, err := deploy.Replace(d.ctx, d.dir, "store-2", "localhost", must(deploy.FreePort())); !errors.Is(err, durable.ErrLocked) {
		t.Errorf("got %v", err)
	}
}

func TestAReplacedMachineCopiesNothingWhileItsSuccessorIsSilent(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	d.kill(1)
	listen := d.config("store-2").Listen
	_, _, err := deploy.Replace(d.ctx, d.dir, "store-2", "localhost", must(deploy.FreePort()))
	check(err)
	d.decide("x", "proof")
	d.edit(1, func(c *cluster.Config) { c.Listen, c.MetricsListen = listen, "" }) // the old machine does not have the new address
	check(os.Remove(d.nodes[1].LogPath()))
	d.start(1)
	eventually(t, "it finds that it is not the store", func() bool {
		log := string(must(os.ReadFile(d.nodes[1].LogPath())))
		if strings.Contains(log, "msg=joined") || len(durable.Glob(d.nodes[1].Data, segmentFiles)) > 0 {
			t.Fatal("it has copied a result")
		}
		return strings.Contains(log, "can't reach itself")
	})
}

// As when a supervisor starts a replaced store again, from a folder that now has its successor's keys.
func TestASecondProcessWithAStoresKeysDoesNotJoin(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	first := d.running[1]
	t.Cleanup(func() { first.Process.Kill(); first.Wait() })
	d.edit(1, func(c *cluster.Config) { c.Listen, c.MetricsListen, c.Data = "127.0.0.1:0", "", t.TempDir() })
	check(os.Remove(d.nodes[1].LogPath()))
	d.start(1)
	eventually(t, "it finds that it is not the store", func() bool {
		log := string(must(os.ReadFile(d.nodes[1].LogPath())))
		if strings.Contains(log, "msg=joined") {
			t.Fatal("it has joined")
		}
		return strings.Contains(log, "another process")
	})
	d.kill(1)
}
