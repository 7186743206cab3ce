//go:build linux

package locked_test

// These tests overlap the Writers, move the bucket's clock, and take away what is locked.

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
	"github.com/sliceproof/sliceproof/internal/storage/store/history"
	"github.com/sliceproof/sliceproof/internal/storage/store/history/locked"
	"github.com/sliceproof/sliceproof/test/checker/servers"
	"github.com/sliceproof/sliceproof/test/e2e"
)

var faultTests = map[string]func(*rig){
	"passes over a late manifest":         passesOverALateManifest,
	"outlasts a clock that is set back":   outlastsAClockThatIsSetBack,
	"orders the first format by ledgers":  ordersTheFirstFormatByLedgers,
	"is not swept by a stale writer":      isNotSweptByAStaleWriter,
	"takes a repeated write for its own":  takesARepeatedWriteForItsOwn,
	"is handed on to another key":         isHandedOnToAnotherKey,
	"mends any object that is lost":       func(r *rig) { mendsAnyObject(r, servers.Lost) },
	"mends any object that is damaged":    func(r *rig) { mendsAnyObject(r, servers.Damaged) },
	"is mended as it is followed":         isMendedAsItIsFollowed,
	"names a damaged last manifest":       namesADamagedLastManifest,
	"names a lost card":                   namesALostCard,
	"is restored without a lost pack":     isRestoredWithoutALostPack,
	"stays mended beside a follower":      staysMendedBesideAFollower,
	"needs its keyring":                   needsItsKeyring,
	"takes a segment that has come back":  takesASegmentThatHasComeBack,
	"goes on past a lost piece":           goesOnPastALostPiece,
	"serves on after its packs are swept": servesOnAfterItsPacksAreSwept,
	"sweeps past a refusal":               sweepsPastARefusal,
	"is read again after an outage":       isReadAgainAfterAnOutage,
}

// fickle applies to all of the rig's later calls through its URL.
func (r *rig) fickle() *servers.Fickle {
	f := r.bucket.StartFickle()
	r.Cleanup(f.Close)
	r.bucket = f.Locked
	return f
}

// copyOf is the cluster as it now is.
func (r *rig) copyOf() *rig {
	return &rig{T: r.T, bucket: r.bucket, folder: r.folder, lock: r.lock, contents: r.contents, segments: r.segments, blobs: r.blobs}
}

func (r *rig) fsck() []string {
	m, err := history.OpenBucket(r.Context(), r.url(), time.Time{})
	if err != nil {
		return []string{err.Error()}
	}
	return e2e.Must(m.Check(r.Context())).Problems
}

func passesOverALateManifest(r *rig) {
	f := r.fickle()
	r.decide(5)
	r.backUp()
	for _, change := range []func(){func() { r.decide(3) }, func() { r.addFile("weights"); r.contents.Promises++ }} {
		held, release := f.HoldManifest()
		slow := r.copyOf()
		var running sync.WaitGroup
		running.Go(func() { slow.try() })
		<-held
		change()
		r.backUp()
		pause()
		release()
		running.Wait()
		r.expectWhole(time.Time{})
		if _, err := slow.try(); !errors.Is(err, history.ErrRefused) {
			r.Errorf("a Writer goes on from the late manifest: %v", err)
		}
	}
}

func outlastsAClockThatIsSetBack(r *rig) {
	f := r.fickle()
	f.Ahead.Store(int64(10 * time.Minute))
	w := e2e.Must(r.writer())
	for range 20 { // more than are read by their dates
		r.decide(1)
		e2e.Must(history.UpdateBucket(r.Context(), w, r))
	}
	f.Ahead.Store(0)
	for range 2 {
		r.decide(1)
		r.backUp()
		r.expectWhole(time.Time{})
	}
}

// Release 0.3.0 went on from the last by date. So its later manifests have one serial number, which a follower has passed.
func ordersTheFirstFormatByLedgers(r *rig) {
	f, follower := r.fickle(), e2e.Must(r.writer())
	update := func(w *locked.Writer) {
		r.decide(1)
		e2e.Check(r.T, w.Copy(r.Context(), e2e.Must(r.Contents(r.Context())), r))
		e2e.Check(r.T, w.CommitInFirstFormat(r.Context(), r))
	}
	f.Ahead.Store(int64(10 * time.Minute))
	update(follower)
	f.Ahead.Store(0)
	first, second := e2e.Must(r.writer()), e2e.Must(r.writer())
	for _, w := range []*locked.Writer{follower, follower, follower, first, second} {
		update(w)
	}
	r.expectWhole(time.Time{})
	r.decide(1)
	r.backUp()
	r.expectWhole(time.Time{})
}

func isNotSweptByAStaleWriter(r *rig) {
	r.decide(5)
	stale := r.copyOf()
	stale.lock = 4 * time.Second
	w := e2e.Must(stale.writer())
	r.decide(5)
	r.briefly()()
	var u history.Update
	e2e.Eventually(r.T, func() (written bool) {
		var err error
		u, err = history.UpdateBucket(r.Context(), w, stale)
		return err == nil
	})
	w.Sweep(r.Context(), u.Report)
	r.expectWhole(time.Time{})
}

func takesARepeatedWriteForItsOwn(r *rig) {
	r.fickle().Intercept(func(w http.ResponseWriter, call *http.Request, bucket http.Handler) {
		if call.Method == http.MethodPut && strings.Contains(call.URL.Path, "/manifests/") {
			body, _ := io.ReadAll(call.Body)
			first := call.Clone(call.Context())
			first.Body, call.Body = io.NopCloser(bytes.NewReader(body)), io.NopCloser(bytes.NewReader(body))
			bucket.ServeHTTP(httptest.NewRecorder(), first)
		}
		bucket.ServeHTTP(w, call)
	})
	r.decide(1)
	r.backUp()
	if versions, b := r.versions("manifests/"), r.expectWhole(time.Time{}); len(versions) != 2 || !b.Meddled.IsZero() {
		r.Errorf("among %d versions, meddling was seen at %v", len(versions), b.Meddled)
	}
}

func isHandedOnToAnotherKey(r *rig) {
	for _, keys := range [][]byte{{1}, {2, 1}, {2}, {1}, {2}} {
		r.key, r.earlierKeys = keys[0], nil
		for _, earlier := range keys[1:] {
			r.earlierKeys = append(r.earlierKeys, keyFrom(earlier))
		}
		r.decide(1)
		r.backUp()
		if b := r.expectWhole(time.Time{}); !b.Meddled.IsZero() {
			r.Errorf("with the keys %v, meddling was seen", keys)
		}
	}
	r.key, r.earlierKeys = 3, []ed25519.PrivateKey{keyFrom(4)} // an intruder can endorse only itself
	r.backUp()
	_, err := locked.Open(r.Context(), r.url(), time.Time{})
	r.expectFailure(err, "another key has signed")
}

// Each turn has a backup of its own, and strikes another of its objects.
func mendsAnyObject(r *rig, fate servers.Fate) {
	f, folder := r.fickle(), r.folder
	r.addFile("weights")
	r.contents.FirstTokens = map[string]string{"hash": "acme"}
	r.decide(101)
	for i, count := 0, 1; i < count; i++ {
		r.folder = fmt.Sprint(folder, i)
		r.backUp()
		all := r.versions("")
		struck := all[i]
		if f.Doom(struck.VersionID, fate); len(r.fsck()) == 0 {
			r.Errorf("fsck passes a backup with %s %s", struck.Key, fate)
		}
		r.backUp()
		b := r.expectWhole(time.Time{})
		if problems := r.fsck(); len(problems) > 0 || b.Indexed() != 101 || e2e.Must(b.Contents(false)).FirstTokens["hash"] != "acme" {
			r.Errorf("with %s %s, an update leaves %q, an index up to %d, or no tokens", struck.Key, fate, problems, b.Indexed())
		}
		count = len(all)
	}
}

// follow does what the command does, until the test ends.
func (r *rig) follow(warn func(error)) *history.Upkeep {
	w := e2e.Must(r.writer())
	upkeep := history.NewUpkeep(w, history.Scope{}, warn)
	ctx, cancel := context.WithCancel(r.Context())
	var running sync.WaitGroup
	running.Go(func() { upkeep.Run(ctx) })
	running.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(300 * time.Millisecond) {
			if u, err := history.UpdateBucket(ctx, w, r); err == nil {
				upkeep.After(u)
			}
		}
	})
	r.Cleanup(func() { cancel(); running.Wait() })
	return upkeep
}

func isMendedAsItIsFollowed(r *rig) {
	f := r.fickle()
	r.decide(5)
	r.backUp()
	f.Doom(r.versions("packs/")[0].VersionID, servers.Damaged)
	m := e2e.Must(history.OpenBucket(r.Context(), r.url(), time.Time{}))
	r.expectFailure(m.Restore(r.Context(), "c", nil, false), "has lost segments 1 to 5")
	var warned atomic.Bool
	upkeep := r.follow(func(error) { warned.Store(true) })
	e2e.Eventually(r.T, func() bool { return warned.Load() && upkeep.Damage() == nil })
	r.expectWhole(time.Time{})
}

func namesADamagedLastManifest(r *rig) {
	f := r.fickle()
	for range 2 {
		r.decide(1)
		r.backUp()
	}
	f.Doom(r.versions("manifests/000000000002")[0].VersionID, servers.Damaged)
	m := e2e.Must(history.OpenBucket(r.Context(), r.url(), time.Time{}))
	r.expectFailure(m.Restore(r.Context(), "c", nil, false), "a later manifest")
	r.backUp()
	r.expectWhole(time.Time{})
}

// A target is storage that copies every segment, as a database does.
type target func(number uint64, data []byte, err error)

func (each target) Load(ctx context.Context, c *store.Contents, blobs store.Blobs, _ bool) error {
	for number := uint64(1); number <= c.Head.Number; number++ {
		data, err := blobs.Get(ctx, store.Blob{Number: number})
		each(number, data, err)
	}
	return nil
}

// A retired version has no other file, and no result can be read without its card.
func namesALostCard(r *rig) {
	f, card := r.fickle(), r.addFile(store.CardFile)
	r.decide(1)
	r.backUp()
	f.Doom(r.versions(fmt.Sprintf("objects/%x", card))[0].VersionID, servers.Lost)
	m := e2e.Must(history.OpenBucket(r.Context(), r.url(), time.Time{}))
	r.expectFailure(m.Restore(r.Context(), "c", target(func(uint64, []byte, error) {}), false), "the card of version")
}

// The second pack is lost before the backup is judged. The third is lost afterwards, so nobody has consented to that.
func isRestoredWithoutALostPack(r *rig) {
	f := r.fickle()
	for range 3 {
		r.decide(2)
		r.backUp()
	}
	packs := r.versions("packs/")
	f.Doom(packs[1].VersionID, servers.Lost)
	m := e2e.Must(history.OpenBucket(r.Context(), r.url(), time.Time{}))
	e2e.Check(r.T, m.Restore(r.Context(), "c", target(func(number uint64, data []byte, err error) {
		f.Doom(packs[2].VersionID, servers.Lost)
		lost, hasRemains := errors.AsType[*store.LostBody](err)
		keepsIDs := hasRemains && slices.Contains(e2e.Must(lost.Read(r.Context())).Keys, keyOf("acme", number))
		if bytes.Equal(data, r.segments[number-1]) != (number <= 2) || keepsIDs != (number == 3 || number == 4) {
			r.Errorf("segment %d has %d bytes, and keeps its IDs: %t. %v", number, len(data), keepsIDs, err)
		}
	}), true))
}

// The follower makes no check of its own, which in a large backup would not read what is damaged.
func staysMendedBesideAFollower(r *rig) {
	f, weights := r.fickle(), r.addFile("weights")
	r.decide(5)
	r.backUp()
	follower := e2e.Must(r.writer())
	f.Doom(r.versions("packs/")[0].VersionID, servers.Damaged)
	f.Doom(r.versions(fmt.Sprintf("objects/%x", weights))[0].VersionID, servers.Damaged)
	r.backUp()
	r.decide(1)
	e2e.Must(history.UpdateBucket(r.Context(), follower, r))
	r.expectWhole(time.Time{})
	if problems := r.fsck(); len(problems) > 0 {
		r.Errorf("the follower's update leaves %q", problems)
	}
}

func needsItsKeyring(r *rig) {
	r.decide(1)
	r.contents.Keyring = store.Keyring{}
	_, err := r.try()
	r.expectFailure(err, "no keyring")
	m := e2e.Must(history.OpenBucket(r.Context(), r.url(), time.Time{}))
	r.expectFailure(m.Restore(r.Context(), "c", nil, true), "no keyring")
}

// Nothing was left of the segment's IDs, so the backup's index must learn those too.
func takesASegmentThatHasComeBack(r *rig) {
	r.decide(5)
	r.contents.Keyring.GivenUp.Losses = []store.Loss{{First: 3, Last: 3, FreesIDs: true}}
	r.give = func(number uint64, data []byte) ([]byte, error) {
		if number == 3 {
			return nil, store.Remains{Heading: e2e.Must(store.ParseHeading(data))}.Lost(store.ErrColdLost)
		}
		return data, nil
	}
	r.backUp()
	r.give = nil
	r.backUp()
	r.expectWhole(time.Time{})
}

func goesOnPastALostPiece(r *rig) {
	piece := []byte("a piece")
	job := store.Job{Key: keyOf("acme", 0), Lines: 1, Pieces: []store.Piece{{Hash: sha256.Sum256(piece), Span: store.Span{First: 1, Count: 1}}}}
	r.contents.Jobs = []store.JobStatus{{Job: job, Number: 1}}
	r.decide(5)
	_, err := r.try()
	r.expectFailure(err, "lost a piece")
	m := e2e.Must(history.OpenBucket(r.Context(), r.url(), time.Time{}))
	if r.expectFailure(m.Restore(r.Context(), "c", nil, false), "lost a piece"); m.Inventory.Head != r.contents.Head {
		r.Error("the results were not backed up")
	}
	r.blobs[job.Pieces[0].Hash] = piece
	r.backUp()
	r.expectWhole(time.Time{})
}

// Two stores are restored. The backup's cluster erases a tenant, and so does the first store's.
func servesOnAfterItsPacksAreSwept(r *rig) {
	f := r.fickle()
	r.decide(5)
	r.backUp()
	b, old := e2e.Must(locked.Open(r.Context(), r.url(), time.Time{})), r.versions("packs/")[0]
	same, other := r.restore(b), r.restore(b)
	r.dispose(store.Disposal{Erased: tenants[1:]})
	r.backUp()
	f.Doom(old.VersionID, servers.Lost)
	e2e.Check(r.T, same.SaveKeyring(r.contents.Keyring))
	for a, wantLeft := range map[*archive.Archive]uint64{same: 0, other: 5} {
		for range 2 {
			if got, err := a.Segment(r.Context(), 3); !bytes.Contains(got, sectionOf("acme", 3)) {
				r.Fatalf("the other tenant's rows can't be read: %v", err)
			}
			r.copyBack(a)
		}
		if left, trouble := a.InBackup(); left != wantLeft || errors.Is(trouble, store.ErrColdLost) != (left > 0) {
			r.Errorf("%d segments are left, and not %d: %v", left, wantLeft, trouble)
		}
	}
}

// One manifest can never be deleted, and the first deletion of each pack fails.
func sweepsPastARefusal(r *rig) {
	f := r.fickle()
	r.decide(5)
	awaitEnd := r.briefly()
	r.dispose(store.Disposal{Erased: tenants[1:]})
	var refused sync.Map
	f.Intercept(func(w http.ResponseWriter, call *http.Request, bucket http.Handler) {
		if call.Method == http.MethodDelete {
			if _, again := refused.LoadOrStore(fmt.Sprint(call.URL), nil); !again || strings.Contains(call.URL.Path, "/manifests/") {
				w.WriteHeader(http.StatusForbidden)
				return
			}
		}
		bucket.ServeHTTP(w, call)
	})
	r.backUp()
	awaitEnd()
	f.Ahead.Store(int64(r.lock)) // so the old versions are old enough, and the next sweep is not due for a quarter of an hour
	r.follow(func(error) {})
	e2e.Eventually(r.T, func() bool {
		return !slices.ContainsFunc(r.versions("packs/"), func(v minio.ObjectInfo) bool {
			data, _ := r.bucket.Read(r.Context(), v)
			return bytes.Contains(data, sectionOf("rival", 3))
		})
	})
}

// A store with no room does not copy back, so nothing else calls the backup.
func isReadAgainAfterAnOutage(r *rig) {
	f := r.fickle()
	r.decide(5)
	r.backUp()
	a := r.restore(e2e.Must(locked.Open(r.Context(), r.url(), time.Time{})))
	f.Intercept(func(_ http.ResponseWriter, call *http.Request, _ http.Handler) { <-call.Context().Done() })
	ctx, cancel := context.WithTimeout(r.Context(), 3*time.Second)
	defer cancel()
	if _, err := a.Segment(ctx, 1); !errors.Is(err, store.ErrCold) {
		r.Fatal(err)
	}
	f.Intercept(nil)
	e2e.Eventually(r.T, func() bool {
		cold.ProbeBackups(r.Context())
		_, err := a.Segment(r.Context(), 1)
		return err == nil
	})
}

// With no room to read anything, only the listings show a loss.
func findsALossBeyondItsSample(r *rig) {
	locked.ReadNoSample(r.T)
	f := r.fickle()
	weights := r.addFile("weights")
	r.decide(101)
	r.backUp()
	packs := r.versions("packs/")
	f.Doom(packs[0].VersionID, servers.Lost)
	f.Doom(r.versions(fmt.Sprintf("objects/%x", weights))[0].VersionID, servers.Lost)
	f.Doom(packs[1].VersionID, servers.Damaged)
	m := e2e.Must(history.OpenBucket(r.Context(), r.url(), time.Time{}))
	for _, all := range []bool{false, true} {
		v := e2e.Must(m.Judge(r.Context(), history.Scope{AllObjects: all}))
		if len(v.Losses) != map[bool]int{false: 1, true: 2}[all] || len(v.Locked.LostBlobs) != 1 {
			r.Errorf("reading all: %t. It finds %q, and %d lost blobs", all, v.Losses, len(v.Locked.LostBlobs))
		}
	}
	e2e.Must(history.CompleteBucket(r.Context(), e2e.Must(r.writer()), r, history.Scope{AllObjects: true}, func(history.Update) {}))
	r.expectWhole(time.Time{})
}
