package state

import (
	"bytes"
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"log/slog"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/kv"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
	"github.com/sliceproof/sliceproof/test/seeded"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func emptyDB(t *testing.T) *pebble.DB {
	db := must(kv.Open(t.TempDir(), &pebble.Options{}, slog.New(slog.DiscardHandler), kv.Owner{}))
	t.Cleanup(func() { check(db.Close()) })
	return db.DB
}

// A story applies commands to a new state one at a time, and keeps them.
type story struct {
	*Machine
	entries []Entry
	results []Result
	version store.Version
}

func found(t *testing.T) *Machine {
	db := emptyDB(t)
	check(Found(db))
	return must(NewMachine(db))
}

func begin(t *testing.T) *story {
	s := &story{Machine: found(t)}
	s.activate(1)
	return s
}

func (s *story) do(c Command) Result {
	e := Entry{recovery.Position{Term: 1, Index: s.Meta().Applied.Index + 1}, c.Encode()}
	result := must(s.Apply([]Entry{e}))[0]
	s.entries, s.results = append(s.entries, e), append(s.results, result)
	return result
}

func read[T any](m *Machine, f func(*View) (T, error)) T {
	v := must(NewView(m.db))
	defer v.Close()
	return must(f(v))
}

func (s *story) activate(model byte) {
	update := builtin.CatalogUpdate{Name: "fraud", Model: store.Digest{model}}
	s.do(Command{Catalog: &update})
	update.Switch = fmt.Sprint(len(s.entries))
	s.do(Command{Catalog: &update})
	s.version = read(s.Machine, func(v *View) (store.Version, error) { return v.ActiveFor("fraud", "") })
}

func key(id int) store.Key { return store.Key{Tenant: "acme", ID: fmt.Sprint(id)} }

func (s *story) accept(checked uint64, ids ...int) Result {
	return s.do(Command{Accept: s.newAccept(checked, ids...)})
}

func (s *story) newAccept(checked uint64, ids ...int) *Accept {
	a := &Accept{Checked: checked}
	for _, id := range ids {
		header := store.Header{Key: key(id), ModelName: "fraud", Model: s.version.Model}
		request := store.Request{Header: header, Codes: []byte{byte(id)}, Accepted: time.Unix(1e9, 0).UTC()}
		a.Candidates = append(a.Candidates, NewCandidate(&builtin.Submission{Request: request, Since: s.version.Since}))
	}
	return a
}

func commit(at Meta, ids ...int) Command {
	segment := &store.Segment{Number: at.Head.Number + 1, Parent: at.Head.Hash, Time: time.Unix(1e9, 0).UTC()}
	for _, id := range ids {
		segment.Outcomes = append(segment.Outcomes, store.Outcome{Header: store.Header{Key: key(id)}})
	}
	_, head := segment.Encode()
	return Command{Commit: NewCommit(at, segment, head, []string{"batch"})}
}

func (s *story) status(id int) store.Status {
	return read(s.Machine, func(v *View) (store.Status, error) { return v.Status(key(id)) })
}

func TestAProposerThatIsBehindIsCaughtByTheWindowOrRefused(t *testing.T) {
	s := begin(t)
	if got := s.accept(0, 0, 0).Recorded; !reflect.DeepEqual(got, []bool{true, false}) {
		t.Fatalf("one key twice in a group: %v", got)
	}
	s.do(commit(s.Meta(), 0))
	for id := 1; id <= window; id++ {
		if result := s.accept(0, 0, id); result.Refused || result.Recorded[0] || !result.Recorded[1] {
			t.Fatalf("within the window, at segment %d: %+v", id, result)
		}
		s.do(commit(s.Meta(), id))
	}
	if s.status(0).State != store.Absent || s.status(1).Segment != 2 {
		t.Error("the horizon has not passed exactly the first segment")
	}
	if !s.accept(0, 0).Refused || s.accept(1, 100).Refused {
		t.Error("the horizon does not decide who is refused")
	}
}

func TestOneKnownKeyKeepsItsWholeSetOut(t *testing.T) {
	s := begin(t)
	command := s.newAccept(0, 1, 2, 1, 3, 4, 5, 6)
	command.With = map[int]int{1: 2, 4: 1}
	if got := s.do(Command{Accept: command}).Recorded; !reflect.DeepEqual(got, []bool{true, false, false, false, true, true, true}) {
		t.Errorf("it recorded %v", got)
	}
}

func TestACommitNeedsItsParentAndItsEpoch(t *testing.T) {
	s := begin(t)
	s.accept(0, 1, 2)
	start := s.Meta()
	s.do(Command{Barrier: &Barrier{}})
	if !s.do(commit(start, 1)).Refused || !s.do(Command{Link: &Link{Epoch: start.Epoch}}).Refused {
		t.Error("copies from an earlier epoch were counted")
	}
	start = s.Meta()
	if s.do(commit(start, 1)).Refused || !s.do(commit(start, 2)).Refused {
		t.Error("a parent does not have exactly one child")
	}
	records := read(s.Machine, func(v *View) ([][]byte, error) { r, _, err := v.Records(0, 1<<20); return r, err })
	if meta := s.Meta(); len(records) != 1 || meta.Open != 1 || meta.OpenBytes != int64(len(records[0])) {
		t.Errorf("%d records are left, and are counted as %+v", len(records), meta)
	}
}

func TestASealFitsOnlyItsBackupAndEndsAllPromises(t *testing.T) {
	s := begin(t)
	early := SealAt(s.Meta())
	s.accept(0, 1)
	last, elsewhere := SealAt(s.Meta()), SealAt(s.Meta())
	elsewhere.Incarnation.Counter++
	if !s.do(Command{Seal: &early}).Refused || !s.do(Command{Seal: &elsewhere}).Refused || s.Meta().Sealed {
		t.Fatal("the seal of another state was taken")
	}
	s.do(Command{Barrier: &Barrier{}})
	if first, again := s.do(Command{Seal: &last}), s.do(Command{Seal: &last}); first.Refused || again.Refused {
		t.Fatal("the seal was refused")
	}
	sealed := s.Meta()
	for _, c := range []Command{
		{Accept: s.newAccept(0, 2)}, commit(sealed, 1), {Link: &Link{Epoch: sealed.Epoch}},
		{Catalog: &builtin.CatalogUpdate{Name: "other"}}, {Tokens: &store.Tokens{Revoked: map[string]bool{"0": true}}},
	} {
		if !s.do(c).Sealed || SealAt(s.Meta()) != last || s.Meta().Sum != sealed.Sum {
			t.Errorf("a sealed state took %+v", c)
		}
	}
	s.do(Command{Begin: &Begin{Incarnation: recovery.Incarnation{Counter: 2, Value: 1}, Head: sealed.Head}})
	if !s.accept(0, 2).Sealed || s.do(Command{Seal: &last}).Refused {
		t.Error("a new incarnation has ended the seal, or changed it")
	}
}

func TestASealHasOneDestination(t *testing.T) {
	s := begin(t)
	first, second := SealAt(s.Meta()).To("first"), SealAt(s.Meta()).To("second")
	if s.do(Command{Seal: &first}).Refused || !s.do(Command{Seal: &second}).Refused || SealAt(s.Meta()) != first {
		t.Errorf("the seal is %+v", SealAt(s.Meta()))
	}
}

// everyKind tells a story with each kind of command, in an order that seed decides.
func everyKind(t *testing.T, seed uint64, steps int) *story {
	s, random := begin(t), rand.New(rand.NewPCG(seed, 0))
	file := store.ModelKey{Name: "card"}
	for step := range steps {
		meta, id := s.Meta(), random.IntN(steps/2)
		switch step % 11 {
		case 0, 1:
			s.accept(meta.Head.Number, id, id+1, id+2)
		case 2:
			s.do(commit(meta, id, id+1))
		case 3:
			s.do(Command{Batch: &Batch{ID: "batch", Record: [][]byte{{1}, nil}[id%2]}})
		case 4:
			s.do(Command{Link: &Link{Epoch: meta.Epoch, List: builtin.FileBlobs{File: file, Blobs: []store.Digest{{byte(id)}}}}})
		case 5:
			s.do(Command{Cached: &builtin.CachedValue{Name: file, Data: []byte{byte(id)}}})
		case 6:
			s.activate(byte(id % 3))
		case 7:
			s.do(Command{Tokens: &store.Tokens{Issued: map[string]string{fmt.Sprint(id): "acme"}, Revoked: map[string]bool{"0": true}}})
		case 8:
			s.do(Command{Elect: &store.ElectRequest{Holder: "gateway-1", Token: fmt.Sprint(id % 2)}})
		case 9:
			s.do(Command{Barrier: &Barrier{}})
		case 10:
			head := store.Head{Number: meta.Head.Number - min(meta.Head.Number, uint64(id%2))}
			s.do(Command{Begin: &Begin{recovery.Incarnation{Counter: uint64(step), Value: 1}, head, []store.ModelKey{file}[:id%2], nil, nil}})
		}
	}
	return s
}

// One store applies entries one at a time. Another gets them in bursts, and is replaced by copies of itself.
func TestTheSameCommandsGiveTheSameState(t *testing.T) {
	s, other, random := everyKind(t, 1, 2000), found(t), rand.New(rand.NewPCG(2, 0))
	for from := 0; from < len(s.entries); {
		to := min(from+1+random.IntN(60), len(s.entries))
		if results := must(other.Apply(s.entries[from:to])); !reflect.DeepEqual(results, s.results[from:to]) {
			t.Fatalf("the results of entries %d to %d differ", from, to)
		}
		if random.IntN(8) == 0 {
			db := emptyDB(t)
			must(LoadSnapshot(db, bytes.NewReader(snapshot(other))))
			other = must(NewMachine(db))
		}
		index := s.entries[to-1].Position.Index
		if must(other.Digest(t.Context(), index)) != must(s.Digest(t.Context(), index)) {
			t.Fatalf("the states differ at entry %d", index)
		}
		from = to
	}
	if !bytes.Equal(snapshot(other), snapshot(s.Machine)) || s.Meta().Horizon == 0 {
		t.Error("the states differ, or the story is too short")
	}
}

func snapshot(m *Machine) []byte {
	var b bytes.Buffer
	return read(m, func(v *View) ([]byte, error) {
		err := errors.Join(v.Verify(), v.WriteSnapshot(&b))
		return b.Bytes(), err
	})
}

func TestADamagedSnapshotIsRefused(t *testing.T) {
	sound := snapshot(everyKind(t, 1, 11).Machine)
	inspect := func(data []byte) (Meta, error) { return readSnapshot(bytes.NewReader(data), newCollector(true).add) }
	meta, err := inspect(sound)
	check(err)
	for i := range sound {
		if _, err := inspect(sound[:i]); err == nil {
			t.Fatalf("it passes when cut to %d bytes", i)
		}
		flipped := bytes.Clone(sound)
		flipped[i] ^= 1 << (i % 8)
		// The names of Meta's own fields are not values, and their case does not matter.
		if got, err := inspect(flipped); err == nil && got.digest() != meta.digest() {
			t.Fatalf("it passes with byte %d flipped", i)
		}
	}
}

// Pebble keeps a tombstone for each deleted key until a compaction, and under load there are millions.
func TestFrequentReadsDoNotWalkOverDecidedRequests(t *testing.T) {
	s, ids := begin(t), seeded.New(t, "order").Perm(1000)
	s.accept(0, ids...)
	s.accept(0, 1000)
	s.do(commit(s.Meta(), ids...))
	steps := func(f func(*View)) int {
		return read(s.Machine, func(v *View) (int, error) {
			f(v)
			return v.it.Stats().ForwardStepCount[pebble.InternalIterCall], nil
		})
	}
	if n := steps(func(v *View) { must(v.Files()) }); n > 10 {
		t.Errorf("listing no files took %d steps", n)
	}
	var oldest time.Time
	findOldest := func(v *View) { oldest = must(s.OldestOpen(v)) }
	steps(findOldest)
	if n := steps(findOldest); n > 10 || oldest.Unix() != 1e9 {
		t.Errorf("finding the oldest request again took %d steps, and gave %v", n, oldest)
	}
	s.do(commit(s.Meta(), 1000))
	if steps(findOldest); !oldest.IsZero() {
		t.Errorf("with none open, the oldest is of %v", oldest)
	}
	s.accept(2, 1001)
	if steps(findOldest); oldest.IsZero() {
		t.Error("a later request is not found")
	}
}

// Pebble's default logger writes to standard error, where an operator who restores a backup would see it.
func TestWritingASnapshotLogsNothing(t *testing.T) {
	sound := snapshot(everyKind(t, 1, 11).Machine)
	var logged bytes.Buffer
	defer log.SetOutput(log.Writer())
	log.SetOutput(&logged)
	must(WriteContents(io.Discard, must(ReadContents(bytes.NewReader(sound), true))))
	if logged.Len() > 0 {
		t.Errorf("it logged %q", &logged)
	}
}

// update saves writing those files by hand, which was not measured. It is off because it would hide a change of format. Turn it on
// after a change that you meant. It has no journal entry.
var update = flag.Bool("update", false, "write the examples in testdata again")

// Stores of two releases must apply a command alike, so these examples may never change their meaning.
// Each line is a command, and the digest of the state after it.
func TestTheExamplesOfVersionOne(t *testing.T) {
	const path = "testdata/commands-1.txt"
	if *update {
		s, text := everyKind(t, 1, 22), ""
		for _, e := range s.entries {
			text += fmt.Sprintf("%x %016x\n", e.Command, must(s.Digest(t.Context(), e.Position.Index)))
		}
		check(os.WriteFile(path, []byte(text), 0o666))
	}
	m := foundUnnumbered(t)
	for line := range strings.Lines(string(must(os.ReadFile(path)))) {
		command, want, _ := strings.Cut(strings.TrimSpace(line), " ")
		at := recovery.Position{Term: 1, Index: m.Meta().Applied.Index + 1}
		must(m.Apply([]Entry{{at, must(hex.DecodeString(command))}}))
		if got := fmt.Sprintf("%016x", must(m.Digest(t.Context(), at.Index))); got != want {
			t.Fatalf("after entry %d the digest is %s, and was %s", at.Index, got, want)
		}
	}
	next := recovery.Position{Term: 1, Index: m.Meta().Applied.Index + 1}
	if _, err := m.Apply([]Entry{{next, []byte{LastVersion + 1, 0xa0}}}); err == nil {
		t.Error("a command of a later version was applied")
	}
}

func TestASwitchWithAConditionIsMadeOnce(t *testing.T) {
	s := begin(t)
	for i, want := range []Result{{}, {Refused: true, Overtaken: true}} {
		c := Command{Catalog: &builtin.CatalogUpdate{Name: "fraud", Model: store.Digest{1}, Switch: fmt.Sprint("switch ", i), After: &s.version.Since}}
		if got := s.do(c); !reflect.DeepEqual(got, want) {
			t.Errorf("switch %d gave %+v", i, got)
		}
	}
}

// foundUnnumbered returns the state with which the releases before 0.3.0 began.
func foundUnnumbered(t *testing.T) *Machine {
	db := found(t).db
	check(db.Set(metaTable.key(""), codec.Marshal(Meta{Version: version, Applied: Founded}), nil))
	return must(NewMachine(db))
}

func TestTheFormatOnlyRises(t *testing.T) {
	m := foundUnnumbered(t)
	for i, step := range [][2]store.Format{{store.Migrating, store.Migrating}, {store.CurrentFormat, store.CurrentFormat}, {store.Migrating, store.CurrentFormat}} {
		must(m.Apply([]Entry{{recovery.Position{Term: 1, Index: uint64(i + 2)}, Command{Format: &step[0]}.Encode()}}))
		if got := must(ReadContents(bytes.NewReader(snapshot(m)), false)).Format; got != step[1] {
			t.Errorf("after a raise to %d the format is %d", step[0], got)
		}
	}
}

// Every backup and restore goes through store.Contents. A table that they leave out is lost, so each one must be named here.
func TestContentsKeepEveryTableThatMustLast(t *testing.T) {
	tables := func(snapshot []byte) map[table]int {
		counts := map[table]int{}
		must(readSnapshot(bytes.NewReader(snapshot), func(key, _ []byte) error { counts[table(key[0])]++; return nil }))
		return counts
	}
	first := snapshot(everyKind(t, 1, 11).Machine)
	before := must(ReadContents(bytes.NewReader(first), true))
	var second, third bytes.Buffer
	must(WriteContents(&second, before))
	after := must(ReadContents(bytes.NewReader(second.Bytes()), true))
	must(WriteContents(&third, after))
	if !bytes.Equal(second.Bytes(), third.Bytes()) {
		t.Error("a restore of a restore is another state")
	}
	for _, c := range []*store.Contents{before, after} {
		c.Changes = slices.Compact(slices.Sorted(slices.Values(c.Changes)))
	}
	if !reflect.DeepEqual(before, after) {
		t.Errorf("%+v became %+v", before, after)
	}
	kept := tables(second.Bytes())
	for name := range tables(first) {
		if kept[name] == 0 && !slices.Contains([]table{batchTable, leaderTable, recentTable, entryTable}, name) {
			t.Errorf("the table %c is lost", name)
		}
	}
}
