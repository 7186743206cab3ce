package voter

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/consensus"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/kv"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
)

func TestADiskThatHasGoneBackIsNotRememberedUntilItsVoterRuns(t *testing.T) {
	t.Parallel()
	data, image := written(t), filepath.Join(t.TempDir(), "image")
	check(os.CopyFS(image, os.DirFS(filepath.Join(data, stateFolder))))
	d := openDisk(data, 1)
	expect := func(when string, want bool) (term uint64) {
		t.Helper()
		_, term, err := d.Position()
		if check(err); d.Remembers() != want {
			t.Errorf("%s it remembers: %v", when, !want)
		}
		return term
	}
	must(d.Start(expect("after a restart", false)+1, nil)).Stop() // which changes only the term
	expect("after its voter has run", true)
	check(errors.Join(os.RemoveAll(d.dir), os.Rename(image, d.dir)))
	expect("with an old disk", false)
	expect("at the next reading", false)

	v := must(d.Start(0, nil))
	v.MarkDamaged(errors.New("a fault"))
	v.Stop()
	expect("after a fault", false)
}

func TestAnIntentLastsUntilTheVoterStarts(t *testing.T) {
	t.Parallel()
	data := written(t)
	d := openDisk(data, 1)
	check(errors.Join(d.NoteIntent(recovery.Intent{Term: 9, Counter: 2}), d.NoteIntent(recovery.Intent{Term: 10, Counter: 1})))
	if d = openDisk(data, 1); d.Intent() != (recovery.Intent{Term: 10, Counter: 2}) {
		t.Errorf("after a restart the intent is %v", d.Intent())
	}
	must(d.Start(10, nil)).Stop()
	if d = openDisk(data, 1); d.Intent() != (recovery.Intent{}) {
		t.Errorf("after a start the intent is %v", d.Intent())
	}
}

func TestACopyOfALogHasItsTailAndItsTerm(t *testing.T) {
	t.Parallel()
	from := openDisk(written(t), 1)
	// Give the log a tail, by putting the state back to the one that a cluster is founded with.
	db := must(from.open(from.dir, false, nil))
	unapplyAll(t, db)
	check(db.Close())
	last, _, err := from.Position()
	check(err)
	var snapshot bytes.Buffer
	check(from.WriteSnapshot(&snapshot, true))

	config := &cluster.Config{Name: "store-2", Data: t.TempDir(), Stores: []cluster.Peer{{Name: "store-1"}, {Name: "store-2"}}}
	to := must(OpenDisk(config, 1, 0, slog.New(slog.DiscardHandler)))
	if _, err := to.DownloadLog(bytes.NewReader(snapshot.Bytes()), recovery.Position{Term: last.Term, Index: last.Index + 1}, 99); err == nil {
		t.Error("a log that ends too soon is taken")
	}
	for length := range snapshot.Len() {
		if _, err := to.DownloadLog(bytes.NewReader(snapshot.Bytes()[:length]), last, 99); err == nil {
			t.Fatalf("the first %d bytes are taken", length)
		} else if length > 40 {
			break
		}
	}
	seed := must(to.DownloadLog(&snapshot, last, 99))
	if promised := must(seed.Promised()); len(promised.Cached) != 6 {
		t.Errorf("the seed promises %d values", len(promised.Cached))
	}
	check(to.Install(seed))
	if got, term, err := to.Position(); got != last || term != 99 || to.Meta().Applied != state.Founded {
		t.Errorf("the copy ends at %v in term %d, has applied %v, and gives %v", got, term, to.Meta().Applied, err)
	}
	must(to.Start(99, func(context.Context, int) (net.Conn, error) { return nil, errors.New("alone") })).Stop()
}

func unapplyAll(t *testing.T, db *kv.DB) {
	check(db.DeleteRange([]byte("a"), []byte{0xff}, nil)) // the log's keys begin with capitals
	check(state.Found(db.DB))
	if log := must(consensus.ReadLog(db.DB, state.Founded)); len(log.After(1)) != 6 {
		t.Fatal("the log has been trimmed")
	}
}

// Later releases must read this file as it is.
func TestTheIntentsFormat(t *testing.T) {
	t.Parallel()
	const golden = "a2645465726d1b000000020000000067436f756e74657203" +
		"0174588b00ef8cb4b05afe72d629a65148153eaf5b0faa3d1cef75aabeb68b23"
	data, intent := t.TempDir(), recovery.Intent{Term: 2 << 32, Counter: 3}
	check(openDisk(data, 1).NoteIntent(intent))
	if got := hex.EncodeToString(must(os.ReadFile(filepath.Join(data, "intent")))); got != golden || openDisk(data, 1).Intent() != intent {
		t.Errorf("the file is %s, and reads as %v", got, openDisk(data, 1).Intent())
	}
}
