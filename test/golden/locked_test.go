//go:build linux

package golden

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"flag"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/history"
	"github.com/sliceproof/sliceproof/internal/storage/store/history/locked"
	"github.com/sliceproof/sliceproof/test/checker/servers"
	"github.com/sliceproof/sliceproof/test/e2e"
)

var newLocked = flag.String("write-locked", "", "a file to which to write a locked backup of this program's format")

// A version is one of a bucket's. The files locked-1 and locked-2 have all of a backup of the thin log, as releases 0.3.0 and 0.3.1 wrote it.
type version struct {
	Key, ID string
	Data    []byte
}

// thinCluster is the storage that was backed up.
type thinCluster struct{}

const weights = "a model's blob"

func (thinCluster) Contents(context.Context) (*store.Contents, error) {
	c := &store.Contents{Cluster: "golden", Format: store.CurrentFormat, Head: store.BlobOf(6, read("thin/6.seg")), FirstTokens: map[string]string{"hash": "acme"}}
	c.Files = []store.FileBlobs{{File: store.ModelKey{Name: "weights"}, Blobs: []store.Digest{sha256.Sum256([]byte(weights))}}}
	return c, codec.Unmarshal(read("thin/keyring"), &c.Keyring)
}

func (thinCluster) StopIfLacking(context.Context, *store.Contents) error { return nil }

func (thinCluster) Get(_ context.Context, blob store.Blob) ([]byte, error) {
	if blob.Number == 0 {
		return []byte(weights), nil
	}
	return read("thin/%d.seg", blob.Number), nil
}

func writeLocked(t *testing.T) {
	ctx := t.Context()
	bucket := e2e.Must(e2e.StartBucket(t).CreateLocked(ctx))
	w := e2e.Must(locked.NewWriter(ctx, bucket.URL, locked.Options{Lock: time.Hour, Key: ed25519.NewKeyFromSeed(make([]byte, 32)), Cache: t.TempDir(),
		EarlierKeys: []ed25519.PrivateKey{ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32))}}))
	e2e.Must(history.UpdateBucket(ctx, w, thinCluster{}))
	var all []version
	for _, v := range e2e.Must(bucket.Versions(ctx, "backup/")) {
		all = append(all, version{v.Key, v.VersionID, e2e.Must(bucket.Read(ctx, v))})
	}
	e2e.Check(t, os.WriteFile(*newLocked, codec.Marshal(all), 0o666))
}

// serve is a bucket that has some versions under their own IDs, which no real one can be given.
func serve(t *testing.T, versions []version) (url string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		query := r.URL.Query()
		if query.Has("versions") {
			fmt.Fprint(w, "<ListVersionsResult>")
			defer fmt.Fprint(w, "</ListVersionsResult>")
		}
		for _, v := range versions {
			if query.Has("versions") && strings.HasPrefix(v.Key, query.Get("prefix")) {
				fmt.Fprintf(w, "<Version><Key>%s</Key><VersionId>%s</VersionId><LastModified>2027-01-10T00:00:00Z</LastModified></Version>", v.Key, v.ID)
			} else if query.Get("versionId") == v.ID && strings.HasSuffix(r.URL.Path, v.Key) {
				http.ServeContent(w, r, "", time.Now(), bytes.NewReader(v.Data))
			}
		}
	}))
	t.Cleanup(server.Close)
	servers.SetKeys()
	return "s3://backups?region=nowhere&endpoint=" + server.URL
}

func TestALockedBackup(t *testing.T) {
	if *newLocked != "" {
		writeLocked(t)
	}
	for _, name := range []string{"locked-1", "locked-2"} {
		t.Run(name, func(t *testing.T) { readLocked(t, name) })
	}
}

func readLocked(t *testing.T, name string) {
	var versions []version
	e2e.Check(t, codec.Unmarshal(read("%s", name), &versions))
	ctx, dir := t.Context(), filepath.Join(t.TempDir(), archive.Folder)
	b := e2e.Must(locked.Open(ctx, serve(t, versions), time.Time{}))
	if f := e2e.Must(b.Check(ctx, e2e.Must(b.Contents(false)), true, func([]byte) {})); f.Mendable() || f.Read != 6 || f.Unanswered != nil {
		t.Errorf("its check finds %+v", f)
	}
	got, want := e2e.Must(b.Contents(true)), e2e.Must(thinCluster{}.Contents(ctx))
	if got.Cluster != want.Cluster || got.Head != want.Head || got.FirstTokens["hash"] != "acme" || !bytes.Equal(got.Keyring.Wrapped, want.Keyring.Wrapped) {
		t.Errorf("its ledger is %+v", got)
	}
	e2e.Check(t, (&archive.Copy{Dir: dir, From: b.Get, Log: b.FetchIndex}).Extend(ctx, archive.InventoryOf(got)))
	a := e2e.Must(archive.Open(dir, nil, slog.New(slog.DiscardHandler)))
	defer a.Close()
	if head, _ := a.Head(); head != want.Head || !a.HasBlob(want.Files[0].Blobs[0]) {
		t.Fatalf("its index ends at segment %d, or it lacks the model", head.Number)
	}
	spent := 0
	for number := uint64(1); number <= want.Head.Number; number++ {
		data := read("thin/%d.seg", number)
		if !bytes.Equal(e2e.Must(a.Segment(ctx, number)), data) {
			t.Errorf("its segment %d differs", number)
		}
		statuses, _, _ := a.Lookup(store.Keys(e2e.Must(store.ParseSegment(data)).Outcomes))
		for _, status := range statuses {
			if spent++; status.Segment != number {
				t.Errorf("an ID of segment %d is not spent", number)
			}
		}
	}
	if spent == 0 {
		t.Error("no ID was looked up")
	}
}
