package server_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/kv"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/test/seeded"
)

// These tests harm a store from outside, and judge it by its answers. Few know what its files are.

var flips = flag.Int("flips", 9, "how many times TestDamageAnywhere damages a store")

// checkpointFolder has hard links to the state's tables while a store scrubs them.
const checkpointFolder = "state.checkpoint"

// contents reads the files in a store's folder, except those that hold nothing or were set aside.
// It gives each file under one name, since a bit that is flipped under two is as it was.
func (d *drill) contents(i int) map[string][]byte {
	files := map[string][]byte{}
	filepath.WalkDir(d.nodes[i].Data, func(path string, e fs.DirEntry, err error) error {
		if filepath.Base(path) == checkpointFolder {
			return fs.SkipDir
		}
		if err != nil || e.IsDir() || e.Name() == "ballast" || strings.Contains(strings.TrimPrefix(path, d.dir), "damaged") {
			return nil
		}
		if data, _ := os.ReadFile(path); len(bytes.TrimRight(data, "\x00")) > 0 {
			files[path] = bytes.TrimRight(data, "\x00")
		}
		return nil
	})
	return files
}

// flipEvery flips the last bit of each copy of some bytes in a store's files.
func (d *drill) flipEvery(i int, text []byte) { d.flipEveryIn(i, "", text) }

// flipEveryIn does so only in the files whose names end with suffix.
func (d *drill) flipEveryIn(i int, suffix string, text []byte) {
	eventually(d.t, fmt.Sprintf("%q is on disk", text), func() (found bool) {
		for path, data := range d.contents(i) {
			for at := 0; strings.HasSuffix(path, suffix) && bytes.Contains(data[at:], text); found = true {
				at += bytes.Index(data[at:], text) + len(text)
				flip(path, int64(at-1))
			}
		}
		return found
	})
}

// A witness knows some facts, and asks each store by itself for them.
type witness struct {
	d       *drill
	ask     *rpc.Credentials
	open    store.Request
	tokens  store.Tokens
	catalog store.Catalog
	asked   int
	// gateway is not the load's, whose queue rightly says busy while the stores restart. So it has no excuse for a refusal.
	gateway *builtin.Client
}

func (d *drill) witness() *witness {
	config := d.config("gateway-1")
	w := &witness{gateway: builtin.NewClient(config, must(rpc.LoadCredentials(config))), d: d, ask: must(rpc.LoadCredentials(d.config("gateway-1"))), open: request("left-open-0", d.version)}
	d.t.Cleanup(w.ask.Close)
	w.open.Codes = []byte("the input of the open request")
	must(d.client.Accept(d.ctx, w.open, d.version))
	w.tokens = *must(d.client.Tokens(d.ctx, store.Tokens{Issued: map[string]string{"hash-of-token": "insurer-06"}}))
	w.catalog = *must(d.client.Catalog(d.ctx))
	return w
}

// answer returns nil if a store gives none, which a damaged one may.
func answer[Request, Reply any](w *witness, i int, m rpc.Method[Request, Reply], request Request) *Reply {
	ctx, cancel := context.WithTimeout(w.d.ctx, time.Second)
	defer cancel()
	reply, _ := m.Call(ctx, w.ask, w.ask.Stores()[i], &request)
	return reply
}

// question fails the test if any store gives a wrong answer.
func (w *witness) question() {
	t := w.d.t
	t.Helper()
	// A new request makes every store act on the active version.
	w.asked++
	fresh := request(fmt.Sprint("question-", w.asked), w.d.version)
	if _, err := w.gateway.Accept(w.d.ctx, fresh, w.d.version); err != nil {
		t.Fatalf("a new request: %v", err)
	}
	keys := []store.Key{w.open.Header.Key, fresh.Header.Key, request("left-open-1", w.d.version).Header.Key}
	for i, n := range w.d.nodes {
		if got := answer(w, i, builtin.ReadCall, keys); got != nil {
			if s := *got; s[0].Header != w.open.Header || s[1].Header != fresh.Header || s[2].State != store.Absent {
				t.Fatalf("%s has two open requests and an unknown one in states %d, %d, %d", n.Name, s[0].State, s[1].State, s[2].State)
			}
		}
		if got := answer(w, i, builtin.FollowCall, builtin.Cursor{}); got != nil {
			if len(got.Accepted) == 0 || !bytes.Equal(got.Accepted[0], codec.Marshal(w.open)) {
				t.Fatalf("%s lists another request as the oldest", n.Name)
			}
		}
		if got := answer(w, i, builtin.TokensCall, store.Tokens{}); got != nil && !reflect.DeepEqual(*got, w.tokens) {
			t.Fatalf("%s has the tokens %v", n.Name, *got)
		}
		if got := answer(w, i, builtin.CatalogCall, builtin.CatalogUpdate{}); got != nil && !reflect.DeepEqual(*got, w.catalog) {
			t.Fatalf("%s has the catalog %v", n.Name, *got)
		}
	}
}

var facts = map[string]func(*witness) []byte{
	"a tenant":           func(*witness) []byte { return []byte("insurer-06") },
	"a token":            func(*witness) []byte { return []byte("hash-of-token") },
	"the active version": func(w *witness) []byte { return w.d.version.Model[:] },
	"an ID":              func(w *witness) []byte { return []byte(w.open.Header.Key.ID) },
	"an input":           func(w *witness) []byte { return w.open.Codes },
}

func TestAFlippedFactIsNeverAnAnswer(t *testing.T) {
	t.Parallel()
	for name, fact := range facts {
		t.Run(name, func(t *testing.T) { flipAFact(t, fact, "", func(*drill) {}) })
		// A store never reads its write-ahead log to answer, and damage there would hide the rest.
		t.Run(name+" in a table", func(t *testing.T) { flipAFact(t, fact, ".sst", (*drill).writeTables) })
	}
}

// writeTables restarts every store at once, so that each keeps its files and moves its write-ahead log into tables.
func (d *drill) writeTables() {
	d.kill(d.all()...)
	d.start(d.all()...)
	d.awaitRedundant()
}

// interruptScrub leaves in a stopped store's folder what a kill during a scrub does: a second name for each table.
func (d *drill) interruptScrub(i int) {
	dir := filepath.Join(d.nodes[i].Data, checkpointFolder)
	check(os.RemoveAll(dir))
	check(os.Mkdir(dir, 0o700))
	for _, table := range d.files(i, "state/*.sst") {
		check(os.Link(table, filepath.Join(dir, filepath.Base(table))))
	}
}

func flipAFact(t *testing.T, fact func(*witness) []byte, suffix string, prepare func(*drill)) {
	t.Parallel()
	d := layOut(t, 3).begin()
	w := d.witness()
	time.Sleep(time.Second) // for the stores to write out what they hold in memory
	prepare(d)
	d.flipEveryIn(0, suffix, fact(w))
	eventually(t, "it has set its state aside", func() bool {
		w.question()
		return len(must(filepath.Glob(filepath.Join(d.nodes[0].Data, "damaged*")))) > 0
	})
	d.awaitRedundant()
	w.question()

	// A stopped store's damage must not outlast a full restart, even if its log is the best.
	time.Sleep(time.Second)
	prepare(d)
	d.kill(d.all()...)
	d.interruptScrub(0)
	d.flipEveryIn(0, suffix, fact(w))
	if len(d.fsck(0, archive.Inventory{}).Problems) == 0 {
		t.Error("fsck finds nothing")
	}
	d.start(d.all()...)
	d.awaitRedundant()
	w.question()
	d.stop(0)
	if found := d.fsck(0, archive.Inventory{}).Problems; len(found) > 0 {
		t.Errorf("after the repair, fsck finds %q", found)
	}
}

// The damaged store leads, so it is the one that a follower that has fallen far behind is sent.
func TestDamageDoesNotSpreadToAStoreThatLags(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).wire().begin()
	w := d.witness()
	lag := func() (leader, follower int) {
		leader = d.leader()
		follower = (leader + 1) % 3
		d.cutOff(follower)
		for i := range 2500 {
			answer(w, leader, builtin.CachedCall, builtin.CachedValue{Data: fmt.Append(nil, i)})
		}
		return leader, follower
	}
	unharmed := func(i int) {
		t.Helper()
		if aside := must(filepath.Glob(filepath.Join(d.nodes[i].Data, "damaged*"))); len(aside) > 0 {
			t.Fatalf("%s was not touched, and has set aside %v", d.nodes[i].Name, aside)
		}
	}
	// What a follower writes after it has been sent a sound state must be sound too.
	_, follower := lag()
	d.reconnect(follower)
	d.awaitRedundant()
	w.question()
	d.awaitRedundant()
	unharmed(follower)
	d.stop(follower)
	if found := d.fsck(follower, archive.Inventory{}).Problems; len(found) > 0 {
		t.Errorf("fsck finds %q", found)
	}
	d.start(follower)
	d.awaitRedundant()

	leader, follower := lag()
	d.flipEvery(leader, []byte("insurer-06"))
	d.reconnect(follower)
	eventually(t, "the follower has caught up", func() bool {
		h := answer(w, follower, builtin.HealthCall, builtin.HealthQuery{})
		return h != nil && h.CaughtUp
	})
	w.question()
	d.awaitRedundant()
	w.question()
	unharmed(follower)
}

func TestALoneStoreIsNotRedundantAndStopsOnDamage(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	if d.client.Health(d.ctx).Redundant {
		t.Error("one store is reported redundant")
	}
	d.witness()
	d.flipEvery(0, []byte("insurer-06"))
	for range 2 { // while it runs, and when it starts again
		eventually(t, "it exits", func() bool { return !runs(d.running[0].Process.Pid) })
		if d.running[0].Wait() == nil {
			t.Error("it exited with no error")
		}
		kept := false
		for _, data := range d.contents(0) {
			kept = kept || bytes.Contains(data, []byte("insurer-07"))
		}
		if !kept {
			t.Error("its damaged state is gone")
		}
		d.start(0)
	}
}

// harm flips bits in some of a store's files, or cuts one short, or deletes one, and says what it did.
func (d *drill) harm(i int, random *rand.Rand) (done []string) {
	// Each folder is as likely as any other, or nearly all harm would go to the segments.
	files, folders := d.contents(i), map[string][]string{}
	for _, path := range slices.Sorted(maps.Keys(files)) {
		folders[filepath.Dir(path)] = append(folders[filepath.Dir(path)], path)
	}
	choices := slices.Sorted(maps.Keys(folders))
	folder := folders[choices[random.IntN(len(choices))]]
	path := folder[random.IntN(len(folder))]
	data := files[path]
	switch random.IntN(8) {
	case 0:
		return []string{fmt.Sprint("deleted ", path, ": ", os.Remove(path))}
	case 1:
		size := random.Int64N(int64(len(data)))
		return []string{fmt.Sprint("cut ", path, " to ", size, ": ", os.Truncate(path, size))}
	}
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil // a running store has deleted it
	}
	defer f.Close()
	for range 1 << random.IntN(6) {
		offset, bit, b := random.Int64N(int64(len(data))), random.IntN(8), []byte{0}
		f.ReadAt(b, offset)
		b[0] ^= 1 << bit
		f.WriteAt(b, offset)
		done = append(done, fmt.Sprintf("%d.%d", offset, bit))
	}
	return append([]string{"flipped in " + path}, done...)
}

func TestDamageAnywhere(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	w := d.witness()
	l, seeds := d.load(), seeded.New(t, "damage")
	for turn := range *flips {
		// The files differ from run to run, and with them how many numbers a turn draws.
		random := rand.New(rand.NewPCG(seeds.Uint64(), 0))
		i := random.IntN(3)
		switch turn % 3 {
		case 0:
			t.Log("while running:", d.harm(i, random))
			for range 5 {
				w.question()
			}
			// The store may exit, but it may not hang. What it has not met it must find when it starts.
			d.await("it is sound or has exited", func(h store.Health) bool { return h.Sound || !runs(d.running[i].Process.Pid) })
			d.kill(i)
			d.start(i)
		case 1:
			d.stop(i)
			t.Log("while stopped:", d.harm(i, random))
			d.start(i)
		case 2: // so that its own files are used, and not replaced by a copy
			d.kill(d.all()...)
			t.Log("while all were stopped:", d.harm(i, random))
			d.start(d.all()...)
		}
		w.question()
		d.awaitRedundant()
		w.question()
		l.progress()
	}
	l.settle()
}

// Nothing reads these files while the store runs, except to check them.
func TestARunningStoreFindsDamageByItself(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	l := d.load()
	l.halt()
	d.stop(0) // which writes the index out
	d.start(0)
	d.awaitRedundant()
	damaged := map[string][]byte{}
	for path, data := range d.contents(0) {
		if slices.Contains([]string{".log", ".sst"}, filepath.Ext(path)) || filepath.Base(path) == "model-files" {
			flip(path, 40)
			data[40] ^= 1
			damaged[path] = data[:41]
		}
	}
	if len(damaged) < 3 {
		t.Fatalf("only %d files to damage", len(damaged))
	}
	for path, start := range damaged {
		eventually(t, path+" is replaced", func() bool { return !bytes.HasPrefix(d.contents(0)[path], start) })
	}
	d.awaitRedundant()
	l.auditAll()
	d.stop(0)
	if found := d.fsck(0, archive.Inventory{}).Problems; len(found) > 0 {
		t.Errorf("fsck finds %q", found)
	}
}

// This store's state has sound checksums, so only the digests can give it away.
func TestWithNoMajorityForAStateNobodyAnswers(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	w := d.witness()
	d.awaitRedundant()
	d.stop(1) // so that store 0 has a log as good as any, and is chosen
	d.kill(d.all()...)
	db := must(kv.Open(d.files(0, "state")[0], &pebble.Options{}, slog.New(slog.DiscardHandler), kv.Owner{}))
	// It applies its last entry again, as another command.
	meta := must(state.NewMachine(db.DB)).Meta()
	last := meta.Applied
	meta.Applied.Index--
	check(db.Set([]byte("m"), codec.Marshal(meta), pebble.Sync))
	command := state.Command{Tokens: &store.Tokens{Issued: map[string]string{"another-hash": "a stranger"}}}
	must(must(state.NewMachine(db.DB)).Apply([]state.Entry{{Position: last, Command: command.Encode()}}))
	check(db.Close())
	d.start(d.all()...)
	d.await("a recovery has chosen it", func(h store.Health) bool { return h.Stores[0].Phase == store.Voting })
	d.expectWaiting()
	d.await("it says why", func(h store.Health) bool { return strings.Contains(h.Stores[0].Detail, "no majority") })

	d.wipe(0)
	d.start(0)
	d.awaitRedundant()
	w.question()
}
