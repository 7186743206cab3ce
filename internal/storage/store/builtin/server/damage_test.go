package server_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/fsck"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

func (d *drill) files(i int, pattern string) []string {
	paths := must(filepath.Glob(filepath.Join(d.nodes[i].Data, pattern)))
	if len(paths) == 0 {
		d.t.Fatalf("%s has no %s", d.nodes[i].Name, pattern)
	}
	return paths
}

func flip(path string, offset int64) {
	f := must(os.OpenFile(path, os.O_RDWR, 0))
	defer f.Close()
	var b [1]byte
	must(f.ReadAt(b[:], offset))
	b[0] ^= 1
	must(f.WriteAt(b[:], offset))
}

const segmentFiles = "archive/segments/*/*.seg"

// stopForFsck stops a store as soon as all are redundant. The load goes on meanwhile.
func (d *drill) stopForFsck(i int) (problems func() []string) {
	d.awaitRedundant()
	d.stop(i)
	return func() []string { return d.fsck(i, archive.Inventory{}).Problems }
}

func TestADamagedFileIsNoticedAndRepaired(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	l := d.load()
	for turn, c := range []struct {
		name    string
		archive bool
		harm    func(i int)
	}{
		{"a flipped segment", true, func(i int) { flip(d.files(i, segmentFiles)[2], 100) }},
		{"a cut segment", true, func(i int) { check(os.Truncate(d.files(i, segmentFiles)[0], 10)) }},
		{"a missing segment", true, func(i int) { check(os.Remove(d.files(i, segmentFiles)[1])) }},
		{"swapped segments", true, func(i int) { f := d.files(i, segmentFiles); check(os.Rename(f[3], f[4])) }},
		{"a flipped blob", true, func(i int) { flip(d.files(i, "archive/blobs/*")[0], 0) }},
		{"a missing blob", true, func(i int) { check(os.Remove(d.files(i, "archive/blobs/*")[0])) }},
		{"a flipped index", true, func(i int) { flip(d.files(i, "archive/index/*.sst")[0], 200) }},
		{"a missing index file", true, func(i int) { check(os.Remove(d.files(i, "archive/index/*.sst")[0])) }},
		{"a flipped segment and no index", true, func(i int) {
			flip(d.files(i, segmentFiles)[2], 100)
			check(os.RemoveAll(d.files(i, "archive/index")[0]))
		}},
		{"a flipped Raft log", false, func(i int) { flip(d.files(i, "state/*.log")[len(d.files(i, "state/*.log"))-1], 300) }},
		{"a cut table of the state", false, func(i int) { check(os.Truncate(d.files(i, "state/*.sst")[0], 100)) }},
	} {
		i := turn % 3
		problems := d.stopForFsck(i)
		c.harm(i)
		if found := problems(); len(found) == 0 {
			t.Errorf("with %s, fsck found %q", c.name, found)
		}
		if !c.archive { // a store that joins would not even look at these files
			d.kill(d.all()...)
			d.start((i+1)%3, (i+2)%3)
		}
		d.start(i)
		if found := d.stopForFsck(i)(); len(found) > 0 {
			t.Errorf("after the repair of %s, fsck found %q", c.name, found)
		}
		d.start(i)
		d.awaitRedundant()
	}
	l.settle()
}

func TestRunningStoresMendEachOther(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	l := d.load()
	d.awaitRedundant()
	for i := range 3 { // each segment is left with one sound copy, and no store is whole
		flip(d.files(i, segmentFiles)[i], 50)
		flip(d.files(i, segmentFiles)[(i+1)%3], 50)
	}
	l.auditAll()
	eventually(t, "all are repaired", func() bool {
		return !slices.ContainsFunc(d.all(), func(i int) bool {
			f := d.fsck(i, archive.Inventory{})
			return len(f.Problems) > 0
		})
	})
	l.settle()
}

// A folder in a file's place stands for a disk that gives errors, and has lost nothing.
func TestStoresComeBackOnceTheirFilesCanBeReadAgain(t *testing.T) {
	for _, stores := range []int{1, 3} {
		t.Run(fmt.Sprint(stores), func(t *testing.T) {
			t.Parallel()
			d := layOut(t, stores).begin()
			d.decide("kept", "kept")
			// Each meets the error while the others are paused. Otherwise they could mend it before they had met theirs.
			for i := range stores {
				d.pause(i)
			}
			for i := range stores {
				path := d.files(i, "state/watermark")[0]
				check(errors.Join(os.Rename(path, path+".kept"), os.Mkdir(path, 0o700)))
				d.resume(i)
				d.await("it has met the error", func(h store.Health) bool { return h.Stores[i].Phase == store.Waiting })
				d.pause(i)
			}
			for i := range stores {
				d.resume(i)
			}
			d.await("none votes", func(h store.Health) bool {
				return !slices.ContainsFunc(h.Stores, func(s store.StoreHealth) bool { return s.Phase == store.Voting })
			})
			for i := range stores {
				path := d.files(i, "state/watermark")[0]
				d.pause(i)
				check(errors.Join(os.Remove(path), os.Rename(path+".kept", path)))
				d.resume(i)
			}
			d.awaitRedundant()
			d.expect("kept", "kept")
		})
	}
}

// The store goes on serving outcomes, so a gateway with an old disk must still hear of the revocation from it.
func TestAStoreThatCannotReadItsStateStillTellsOfRevocations(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	must(d.client.Tokens(d.ctx, store.Tokens{Revoked: map[string]bool{"token": true}}))
	path := d.files(0, "state/watermark")[0]
	d.pause(0)
	check(errors.Join(os.Remove(path), os.Mkdir(path, 0o700)))
	d.resume(0)
	d.await("it stops voting", func(h store.Health) bool { return h.Stores[0].Phase == store.Waiting })
	if known := d.awaitLease(d.startGateway()).Tokens; !known.Revoked["token"] {
		t.Errorf("it tells of %v", known)
	}
}

// rebuildBeside returns an only store of some segments, which must rebuild its index beside some damaged segments.
func rebuildBeside(t *testing.T, segments int, damaged ...int) *drill {
	d := layOut(t, 1).begin()
	must(d.vault().WritingRing(d.ctx))
	for i := 1; i <= segments; i++ {
		d.decide(fmt.Sprint(i), "proof")
	}
	d.awaitRedundant()
	d.stop(0)
	for _, number := range damaged {
		flip(d.files(0, segmentFiles)[number-1], 100)
	}
	check(os.RemoveAll(d.files(0, "archive/index")[0]))
	d.start(0)
	d.await("it has a quorum", func(h store.Health) bool { return h.Stores[0].Quorum })
	return d
}

func TestADamagedSegmentHidesNoLaterOne(t *testing.T) {
	t.Parallel()
	d := rebuildBeside(t, 6, 1)
	for range 2 {
		d.expect("2", "proof")
		d.expect("6", "proof")
		ctx, cancel := context.WithTimeout(d.ctx, time.Second)
		if status, err := d.client.Read(ctx, request("1", d.version).Header.Key); err == nil {
			t.Errorf("the request in the damaged segment is given as %+v", status)
		}
		cancel()
		d.stop(0)
		d.start(0)
	}
}

func TestTwoDamagedSegmentsHideNoneBetweenThem(t *testing.T) {
	t.Parallel()
	rebuildBeside(t, 6, 2, 5).expectSoon("1", "3", "4", "6")
}

// Only the copies of the headers lead to them.
func TestTwoMissingSegmentsHideNoneBetweenThem(t *testing.T) {
	t.Parallel()
	d := rebuildBeside(t, 6)
	d.stop(0)
	files := d.files(0, segmentFiles)
	check(errors.Join(os.Remove(files[1]), os.Remove(files[4]), os.RemoveAll(d.files(0, "archive/index")[0])))
	d.start(0)
	d.expect("6", "proof")
	ctx, cancel := context.WithTimeout(d.ctx, 3*time.Second)
	defer cancel()
	if _, err := d.client.Read(ctx, request("4", d.version).Header.Key); err != nil {
		t.Error(err)
	}
}

func (d *drill) expectSoon(ids ...string) {
	for _, id := range ids {
		ctx, cancel := context.WithTimeout(d.ctx, time.Minute)
		defer cancel()
		if _, err := d.client.Read(ctx, request(id, d.version).Header.Key); err != nil {
			d.t.Fatalf("%s: %v", id, err)
		}
		d.expect(id, "proof")
	}
}

// The file of segment 4 is of another history too, and damaged. It names segment 3 as its parent, but nothing names it.
func TestADamagedSegmentOfAnotherHistoryVouchesForNothing(t *testing.T) {
	t.Parallel()
	other := otherHistory(t, "a", "b", "undone", "c")
	d := rebuildBeside(t, 6, 2)
	d.stop(0)
	d.copyIn(0, other[2])
	d.copyIn(0, other[3])
	flip(d.files(0, segmentFiles)[3], 200)
	check(os.RemoveAll(d.files(0, "archive/index")[0]))
	d.start(0)
	d.expect("5", "proof")
	d.expect("undone", "")
}

// Segments 2 and 4 are damaged, so nothing contradicts segment 3, which is of another history.
func TestASegmentOfAnotherHistoryBetweenTwoGapsIsNotServed(t *testing.T) {
	t.Parallel()
	path := otherHistory(t, "a", "b", "undone")[2]
	d := rebuildBeside(t, 6, 2, 4)
	d.stop(0)
	d.copyIn(0, path)
	check(os.RemoveAll(d.files(0, "archive/index")[0]))
	d.start(0)
	for _, id := range []string{"1", "5", "6"} {
		d.expect(id, "proof")
	}
	ctx, cancel := context.WithTimeout(d.ctx, 3*time.Second)
	defer cancel()
	if status, err := d.client.Read(ctx, request("undone", d.version).Header.Key); err == nil && status.State != store.Absent {
		t.Errorf("an outcome that was undone is in state %d", status.State)
	}
}

// The state has only the latest segments' IDs, so any other might be in the one that is damaged. Only an operator can free those.
func TestAnOnlyStoreAcceptsBesideADamagedSegment(t *testing.T) {
	t.Parallel()
	d := rebuildBeside(t, 316, 2, 315)
	d.expectSoon("1")
	ctx, cancel := context.WithTimeout(d.ctx, 3*time.Second)
	defer cancel()
	if status, err := d.client.Accept(ctx, request("2", d.version), d.version); err == nil {
		t.Fatalf("an ID that may be spent is %+v", status)
	}
	if got, want := d.giveUp(), []store.Loss{{First: 2, Last: 2, FreesIDs: true}, {First: 315, Last: 315}}; !slices.Equal(got, want) {
		t.Errorf("the losses are %+v", got)
	}
	d.expectAcceptance("new", time.Minute)
	d.expectGivenUp("315", 315)
	d.expectSoon("1", "3", "316")
}

func TestAnOnlyStoreThatIsKilledAcceptsBesideADamagedSegment(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	for i := range 50 {
		d.decide(fmt.Sprint(i), "proof")
	}
	d.kill(0)
	flip(d.files(0, segmentFiles)[1], 100)
	d.start(0)
	d.expectAcceptance("new", time.Minute)
}

// A publication that failed may leave a blob on one store only.
func TestADamagedBlobThatNothingNamesIsSetAside(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	d.awaitRedundant()
	d.stop(0)
	check(os.WriteFile(filepath.Join(d.nodes[0].Data, "archive", "blobs", strings.Repeat("ab", 32)), []byte("damaged"), 0o600))
	d.start(0)
	d.awaitRedundant()
	d.files(0, "archive/blobs/*.damaged")
}

// mountDisk gives a store that has not started a small one.
func (d *drill) mountDisk(i, size int) {
	const lazily = 2 // MNT_DETACH
	data := d.nodes[i].Data
	mount := exec.Command("mount", "-t", "tmpfs", "-o", fmt.Sprint("size=", size), "tmpfs", data)
	if err := errors.Join(storetest.Spawn(mount), mount.Wait()); err != nil {
		d.t.Skipf("a small disk needs the right to mount: %v", err)
	}
	// A process that another test is starting holds all our open files for a moment.
	d.t.Cleanup(func() { d.kill(d.all()...); check(syscall.Unmount(data, lazily)) })
	check(os.WriteFile(filepath.Join(data, "founding"), nil, 0o600))
}

func TestAFullStoreThatIsCutOffRefusesNothingForTheOthers(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).wire()
	d.mountDisk(2, 60<<20)
	storetest.SpareBallast(t, d.nodes[2].Data)
	d.begin()
	clients := []*builtin.Client{d.newClient(2), d.newClient(2), d.newClient(2), d.newClient(2), d.newClient(2)}
	for _, client := range clients {
		must(client.Head(d.ctx))
	}
	d.part(2, 0)
	d.part(2, 1)
	d.await("it is alone", func(h store.Health) bool { return h.Ready && h.Stores[2].Full && !h.Stores[2].Quorum })
	for _, client := range clients { // by the last, its survey has found the others silent
		time.Sleep(time.Second)
		if _, err := client.BeginUpload(d.ctx, "acme"); cmp.Or(err, client.PutFile(d.ctx, d.version.Model, "file", []byte("x"))) != nil {
			t.Fatalf("a job or a model was refused, though most stores have room: %v", err)
		}
	}
}

func TestFullDisksRefuseNewWorkAndLoseNothing(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3)
	d.smallDisks = true
	const size = 320 << 20
	for i := range d.nodes {
		d.mountDisk(i, size)
	}
	fill := func(i int, leave int64) {
		var fs syscall.Statfs_t
		check(syscall.Statfs(d.nodes[i].Data, &fs))
		f := must(os.OpenFile(filepath.Join(d.nodes[i].Data, "filler"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600))
		defer f.Close()
		f.Write(make([]byte, min(size, int64(fs.Bavail)*int64(fs.Bsize)-leave))) // the store is writing too
	}
	l := d.begin().load()
	early := request("early", d.version)
	must(d.client.Accept(d.ctx, early, d.version))

	fill(0, 40<<20)
	d.await("one is full", func(h store.Health) bool { return h.Stores[0].Full })
	l.progress()
	fill(1, 40<<20)
	fill(2, 40<<20)
	d.await("all are full", func(h store.Health) bool { return h.Stores[1].Full && h.Stores[2].Full && !h.Ready })
	eventually(t, "work is refused", func() bool {
		_, err := d.client.Accept(d.ctx, request(l.count(), d.version), d.version)
		return errors.Is(err, store.ErrFull)
	})
	if s := must(d.client.Accept(d.ctx, early, d.version)); s.State != store.Open {
		t.Errorf("a duplicate, on full disks: %+v", s)
	}
	must(d.client.Finish(d.ctx, results("proof", early)))

	// The power fails, and something else takes the last byte. The ballast lets them run.
	d.kill(d.all()...)
	for i := range 3 {
		fill(i, 0)
	}
	d.start(d.all()...)
	d.awaitRedundant()
	must(d.client.Read(d.ctx, early.Header.Key))

	// And then takes that room too.
	for i := range 3 {
		fill(i, 0)
	}
	time.Sleep(2 * time.Second)
	d.kill(d.all()...)
	for _, n := range d.nodes {
		check(os.Remove(filepath.Join(n.Data, "filler")))
	}
	d.start(d.all()...)
	l.settle()
}

func TestABallastThatTakesNoRoomIsMadeAgain(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1)
	path := filepath.Join(d.nodes[0].Data, "ballast")
	check(os.RemoveAll(path))
	check(os.WriteFile(path, nil, 0o600))
	check(os.Truncate(path, 64<<20)) // one hole, as a backup restores it
	d.begin()
	var file syscall.Stat_t
	if check(syscall.Stat(path, &file)); file.Blocks*512 < 64<<20 {
		t.Errorf("the ballast takes %d blocks", file.Blocks)
	}
}

func TestTheStateHoldsOnlyOpenWork(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	open, done := request("open", d.version), request("done", d.version)
	for _, r := range []store.Request{open, done} {
		must(d.client.Accept(d.ctx, r, d.version))
		check(d.client.RecordBatch(d.ctx, store.Batch{ID: r.Header.Key.ID, Members: []store.Key{r.Header.Key}}))
	}
	must(d.client.Finish(d.ctx, results("proof", done)))
	eventually(t, "one request and one batch are left", func() bool {
		return d.metric(1, "sliceproof_store_open_records") == 1 && d.metric(1, "sliceproof_store_batch_records") == 1
	})
	if s := must(d.client.Accept(d.ctx, done, d.version)); s.State != store.Decided {
		t.Errorf("a decided request was accepted again: %+v", s)
	}
}

func TestOneFsckDoesNotTakeAnotherForARunningStore(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	d.stop(0)
	defer storetest.NoForks()()
	second := make(chan *fsck.Findings, 1)
	must(admin.FsckAgainst(d.ctx, d.nodes[0].Data, archive.Scope{}, func(bool) (none archive.Inventory, _ error) {
		go func() { second <- must(admin.Fsck(d.ctx, d.nodes[0].Data, none)) }()
		time.Sleep(300 * time.Millisecond)
		return none, nil
	}))
	if !(<-second).IndexChecked {
		t.Error("it passed over the index and the state")
	}
}
