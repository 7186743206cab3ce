package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/sliceproof/sliceproof/internal/cluster"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// run starts the only member of a new cluster, and writes enough keys for a tree of several pages.
func run(t *testing.T) (*Disk, *Server) {
	dir := t.TempDir()
	must(cluster.Init(dir, cluster.Plan{Stores: 1, Gateways: 1, Deadline: time.Minute}))
	config := must(cluster.LoadConfig(filepath.Join(dir, "store-1", "node.json")))
	d := must(OpenDisk(config, 1, func() []cluster.Peer { return config.Stores }, slog.New(slog.DiscardHandler)))
	s := must(d.Start())
	for !s.Led() {
		time.Sleep(10 * time.Millisecond)
	}
	for i := range 24 {
		must(s.Put(t.Context(), fmt.Sprint("key-", i%20), strings.Repeat("v", 200)))
	}
	must(s.Delete(t.Context(), "key-3"))
	must(s.Compact(t.Context(), 23))
	s.etcd.Backend().ForceCommit()
	return d, s
}

// eachFlip calls check with each of some bits of a file flipped in turn.
func eachFlip(path string, masks []byte, check func(offset int)) {
	data := bytes.TrimRight(must(os.ReadFile(path)), "\x00")
	f := must(os.OpenFile(path, os.O_RDWR, 0))
	defer f.Close()
	for offset, b := range data {
		if window := data[max(0, offset-32):min(len(data), offset+32)]; bytes.Count(window, []byte{b}) == len(window) {
			continue // the middle of a value, or of unused space
		}
		for _, mask := range masks {
			must(f.WriteAt([]byte{b ^ mask}, int64(offset)))
			check(offset)
		}
		must(f.WriteAt([]byte{b}, int64(offset)))
	}
}

func TestAFlipInAStoppedDatabaseIsFoundOrHarmless(t *testing.T) {
	t.Parallel()
	d, s := run(t)
	s.Stop()
	path := datadir.ToBackendFileName(d.dir)
	f := must(os.Open(path))
	defer f.Close()
	records := func() (all string) {
		walkDatabase(f, func(bucket, key, value []byte) error {
			if bytes.Equal(bucket, schema.Key.Name()) || bytes.Equal(key, summaryKey) {
				all += string(key) + string(value)
			}
			return nil
		})
		return all
	}
	want, found := records(), 0
	eachFlip(path, []byte{1}, func(offset int) {
		if _, _, err := verify(f); err != nil {
			found++
		} else if records() != want {
			t.Fatalf("a flip at %d changes the records, and is not found", offset)
		}
	})
	if found == 0 || !strings.Contains(want, "key-19") {
		t.Errorf("%d flips were found, in %d bytes of records", found, len(want))
	}
}

// A log that seems shorter is like an old disk, which a round allows for. One that seems longer would win it.
func TestAFlipNeverMakesALogBetter(t *testing.T) {
	t.Parallel()
	d, s := run(t)
	s.Stop()
	want, term, err := d.Position()
	if err := errors.Join(err, d.RaiseTerm(term+1)); err != nil {
		t.Fatal(err)
	}
	path := must(filepath.Glob(filepath.Join(datadir.ToWALDir(d.dir), "*.wal")))[0]
	if err := os.Truncate(path, 32<<10); err != nil { // the rest is zeros
		t.Fatal(err)
	}
	eachFlip(path, []byte{1, 4}, func(offset int) {
		got, gotTerm, err := d.Position()
		if err != nil && !errors.Is(err, ErrNoLog) || want.Before(got) || gotTerm > term+1 {
			t.Fatalf("with a flip at %d, the log ends at %v, not %v, in term %d: %v", offset, got, want, gotTerm, err)
		}
	})
}

// The comparison would fail on this member alone, and no value would be read that gave it away.
func TestAFlipInARevisionIsFoundWhenATransactionComparesIt(t *testing.T) {
	t.Parallel()
	d, s := run(t)
	defer s.Stop()
	kv := must(s.Get(t.Context(), "key-19")).Kvs[0]
	path := datadir.ToBackendFileName(d.dir)
	record := fmt.Appendf(nil, "key-19\x10%c\x18%c", kv.CreateRevision, kv.ModRevision)
	damaged := bytes.ReplaceAll(must(os.ReadFile(path)), record, append(record[:len(record)-1:len(record)-1], byte(kv.ModRevision^1)))
	f := must(os.OpenFile(path, os.O_RDWR, 0))
	defer f.Close()
	must(f.Write(damaged))

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	same := clientv3.Compare(clientv3.ModRevision("key-19"), "=", kv.ModRevision)
	if reply, err := s.Txn(ctx).If(same).Then(clientv3.OpPut("key-0", "")).Commit(); err == nil || s.Damage() == nil {
		t.Errorf("the transaction's reply is %v, and the damage is %v", reply, s.Damage())
	}
}
