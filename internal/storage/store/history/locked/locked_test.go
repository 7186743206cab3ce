//go:build linux

package locked_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
	"github.com/sliceproof/sliceproof/internal/storage/store/history"
	"github.com/sliceproof/sliceproof/internal/storage/store/history/locked"
	"github.com/sliceproof/sliceproof/test/checker/servers"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// A rig is a made-up cluster, and the folder of a bucket that has its backup. Each segment has one request of each of two tenants.
type rig struct {
	*testing.T
	bucket *servers.Locked
	folder string
	// tier is the cold tier of the archives that are restored, and may be nil.
	tier        *cold.Tier
	lock        time.Duration
	key         byte
	earlierKeys []ed25519.PrivateKey
	contents    store.Contents
	segments    [][]byte
	blobs       map[store.Digest][]byte
	// give may change what the cluster gives of a segment.
	give    func(number uint64, data []byte) ([]byte, error)
	fetched atomic.Int64
}

var tenants = []string{"acme", "rival"}

func keyOf(tenant string, segment uint64) store.Key {
	return store.Key{Tenant: tenant, ID: fmt.Sprint("claim-", segment)}
}

func sectionOf(tenant string, segment uint64) []byte {
	return fmt.Appendf(nil, "the section of %s in segment %d, which is longer than a hash", tenant, segment)
}

// decide gives each segment its number as its period.
func (r *rig) decide(count int) {
	for range count {
		number := r.contents.Head.Number + 1
		s := store.Segment{Number: number, Parent: r.contents.Head.Hash, Period: store.Period{Time: int64(number)}, Payload: []byte("a seal")}
		for _, tenant := range tenants {
			s.Outcomes = append(s.Outcomes, store.Outcome{Header: store.Header{Key: keyOf(tenant, number)}})
			s.Sections = append(s.Sections, sectionOf(tenant, number))
		}
		data, head := s.Encode()
		r.segments, r.contents.Head = append(r.segments, data), head
	}
}

func (r *rig) dispose(d store.Disposal) {
	r.contents.Keyring = store.Keyring{ID: 1, Serial: r.contents.Keyring.Serial + 1, Disposal: d}
}

func (r *rig) addFile(name string) store.Digest {
	data := []byte("the file " + name)
	hash := sha256.Sum256(data)
	r.blobs[hash], r.contents.Files = data, append(r.contents.Files, store.FileBlobs{File: store.ModelKey{Name: name}, Blobs: []store.Digest{hash}})
	return hash
}

func (r *rig) Contents(context.Context) (*store.Contents, error) {
	c := r.contents
	c.Files = slices.Clone(c.Files)
	return &c, nil
}

func (*rig) StopIfLacking(context.Context, *store.Contents) error { return nil }

func (r *rig) Get(_ context.Context, blob store.Blob) ([]byte, error) {
	if data, has := r.blobs[blob.Hash]; blob.Number == 0 && has {
		return data, nil
	} else if blob.Number == 0 {
		return nil, archive.ErrMissing
	}
	r.fetched.Add(1)
	data, _ := r.contents.Keyring.Disposal.Thin(r.segments[blob.Number-1])
	if r.give != nil {
		return r.give(blob.Number, data)
	}
	return data, nil
}

func (r *rig) url() string { return r.bucket.Folder(r.folder) }

func (r *rig) writer() (*locked.Writer, error) {
	return locked.NewWriter(r.Context(), r.url(), locked.Options{Lock: r.lock, Key: keyFrom(r.key), EarlierKeys: r.earlierKeys, Cache: r.TempDir()})
}

func keyFrom(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, 32))
}

// try does what one run of the command does.
func (r *rig) try() (u history.Update, _ error) {
	w, err := r.writer()
	if err == nil {
		u, err = history.CompleteBucket(r.Context(), w, r, history.Scope{}, func(history.Update) {})
	}
	if err == nil {
		_, err = w.Sweep(r.Context(), u.Report)
	}
	return u, errors.Join(err, u.Trouble, u.Losses)
}

func (r *rig) backUp() history.Update {
	r.Helper()
	u, err := r.try()
	e2e.Check(r.T, err)
	return u
}

func (r *rig) expectFailure(err error, words string) {
	r.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		r.Fatalf("got %v, and want %q", err, words)
	}
}

func (r *rig) restore(b *locked.Backup) *archive.Archive {
	dir := r.TempDir()
	e2e.Check(r.T, (&archive.Copy{Dir: dir, From: b.Get, Log: b.FetchIndex}).Extend(r.Context(), archive.InventoryOf(e2e.Must(b.Contents(false)))))
	a := e2e.Must(archive.Open(dir, r.tier, slog.New(slog.DiscardHandler)))
	r.Cleanup(func() { a.Close() })
	for e2e.Must(a.Advance()) {
	}
	return a
}

// copyBack makes one pass, with some other stores to ask.
func (r *rig) copyBack(a *archive.Archive, peers ...*archive.Archive) {
	copies := func(segment archive.Item) (held []archive.Held) {
		for _, peer := range peers {
			held = append(held, e2e.Must(peer.Get(segment)))
		}
		return held
	}
	for a.CopyBack(r.Context(), copies) {
	}
}

// expectWhole restores the backup to an archive, and requires just what the cluster has: first from the bucket, and then once it is copied back.
func (r *rig) expectWhole(asOf time.Time) *locked.Backup {
	r.Helper()
	b, err := locked.Open(r.Context(), r.url(), asOf)
	e2e.Check(r.T, err)
	c, a := e2e.Must(b.Contents(false)), r.restore(b)
	if head, _ := a.Head(); head != r.contents.Head || len(c.Files) != len(r.contents.Files) {
		r.Fatalf("the backup has %d segments and %d files, and the cluster %d and %d", head.Number, len(c.Files), r.contents.Head.Number, len(r.contents.Files))
	}
	d := r.contents.Keyring.Disposal
	for _, copiedBack := range []bool{false, true} {
		for i, whole := range r.segments {
			number := uint64(i + 1)
			statuses, _, _ := a.Lookup([]store.Key{keyOf("acme", number)})
			if spent := statuses[0].Segment == number; spent == (int64(number) < d.Before) {
				r.Fatalf("the ID in segment %d is spent: %t", number, spent)
			}
			if want, _ := d.Thin(whole); copiedBack || i%37 == 0 {
				if got, err := a.Segment(r.Context(), number); !bytes.Equal(got, want) {
					r.Fatalf("segment %d is not the cluster's: %v", number, err)
				}
			}
		}
		r.copyBack(a)
	}
	if left, trouble := a.InBackup(); left > 0 {
		r.Fatalf("%d segments were not copied back: %v", left, trouble)
	} else if moved, _ := a.Cold(); moved > 0 {
		r.Fatalf("segment %d still has a stub", moved)
	}
	return b
}

func (r *rig) versions(within string) []minio.ObjectInfo {
	return e2e.Must(r.bucket.Versions(r.Context(), r.folder+"/backup/"+within))
}

func (r *rig) has(needle []byte) bool {
	return slices.ContainsFunc(r.versions(""), func(v minio.ObjectInfo) bool { return bytes.Contains(e2e.Must(r.bucket.Read(r.Context(), v)), needle) })
}

// pause lets the bucket's dates tell what came before from what comes after, and returns a time in between.
func pause() time.Time {
	between := time.Now()
	time.Sleep(1100 * time.Millisecond)
	return between
}

func TestALockedBackup(t *testing.T) {
	bucket := e2e.Must(e2e.StartBucket(t).CreateLocked(t.Context()))
	run := func(name string, test func(*rig)) {
		t.Run(name, func(t *testing.T) {
			r := &rig{T: t, bucket: bucket, folder: strings.ReplaceAll(name, " ", "-"), lock: time.Hour, blobs: map[store.Digest][]byte{}}
			r.contents = store.Contents{Cluster: "c", Format: store.CurrentFormat}
			r.dispose(store.Disposal{})
			test(r)
		})
	}
	run("saves its progress", savesItsProgress)
	run("finds a loss beyond its sample", findsALossBeyondItsSample)
	for name, test := range faultTests {
		run(name, func(r *rig) { r.Parallel(); test(r) })
	}
	for name, test := range map[string]func(*rig){
		"fetches only what is new":        fetchesOnlyWhatIsNew,
		"outlasts the keys of its bucket": outlastsAnIntruderInTheBucket,
		"outlasts an intruder everywhere": outlastsAnIntruderEverywhere,
		"outlasts an unreadable manifest": outlastsAnUnreadableManifest,
		"distrusts a clock that is ahead": distrustsAClockThatIsAhead,
		"tells an outage from a refusal":  tellsAnOutageFromARefusal,
		"refuses another history":         refusesAnotherHistory,
		"asks again for what it lacks":    asksAgainForWhatItLacks,
		"keeps its locks":                 keepsItsLocks,
		"forgets in the end":              forgetsInTheEnd,
		"mends itself":                    mendsItself,
		"is thinned as it is copied back": isThinnedAsItIsCopiedBack,
		"may be lost too soon":            isLostBeforeItIsCopiedBack,
		"keeps up with jobs":              keepsUpWithJobs,
	} {
		run(name, func(r *rig) { r.Parallel(); test(r) })
	}
}

func fetchesOnlyWhatIsNew(r *rig) {
	r.backUp()
	r.expectWhole(time.Time{})
	r.addFile("weights")
	for _, count := range []int{1, 97, 1, 1, 0, 230, 3} {
		r.decide(count)
		r.fetched.Store(0)
		if r.backUp(); r.fetched.Load() > int64(count)+1 { // the one shows that the log extends the backup's
			r.Errorf("%d new segments took %d calls", count, r.fetched.Load())
		}
	}
	if b := r.expectWhole(time.Time{}); b.Indexed() != 330 || !b.Meddled.IsZero() {
		r.Errorf("the index ends at segment %d, and meddling was seen at %v", b.Indexed(), b.Meddled)
	}
}

func savesItsProgress(r *rig) {
	locked.ShortenTurns(r.T)
	r.decide(1610)
	if u := e2e.Must(history.UpdateBucket(r.Context(), e2e.Must(r.writer()), r)); !u.Unfinished {
		r.Fatal("one turn has copied all")
	}
	_, err := locked.Open(r.Context(), r.url(), time.Time{})
	r.expectFailure(err, "no finished backup")
	if r.backUp(); r.fetched.Load() > 1610 {
		r.Errorf("it took %d calls", r.fetched.Load())
	}
	b := e2e.Must(locked.Open(r.Context(), r.url(), time.Time{}))
	for i, want := range r.segments {
		if got, err := b.Get(r.Context(), store.Blob{Number: uint64(i + 1)}); !bytes.Equal(got, want) {
			r.Fatalf("segment %d is not the cluster's: %v", i+1, err)
		}
	}
}

// The intruder's manifests are whole, and name a ledger that extends the true one.
func outlastsAnIntruderInTheBucket(r *rig) {
	r.decide(5)
	r.backUp()
	oldest := r.versions("manifests/")[0]
	r.decide(5)
	r.backUp()
	before := pause()

	e2e.Check(r.T, r.bucket.Wipe(r.Context(), r.folder+"/"))
	replayed := string(e2e.Must(r.bucket.Read(r.Context(), oldest)))
	for _, name := range []string{oldest.Key, strings.Replace(oldest.Key, "000000000001", "000000000009", 1), oldest.Key + "0"} {
		e2e.Check(r.T, r.bucket.Put(r.Context(), name, replayed))
	}
	if b := r.expectWhole(time.Time{}); b.Meddled.Before(before.Add(-time.Second)) {
		r.Errorf("the meddling began at %v, and was seen at %v", before, b.Meddled)
	}

	r.key, r.contents.Tokens = 1, store.Tokens{Issued: map[string]string{"the intruder's": "acme"}}
	r.backUp()
	_, err := locked.Open(r.Context(), r.url(), time.Time{})
	r.expectFailure(err, "another key has signed")
	isTrue := func(b *locked.Backup) {
		if issued := e2e.Must(b.Contents(false)).Tokens.Issued; len(issued) > 0 {
			r.Errorf("the backup has the tokens %v", slices.Collect(maps.Keys(issued)))
		}
	}
	isTrue(r.expectWhole(before))

	pause()
	r.key, r.contents.Tokens = 0, store.Tokens{}
	r.decide(5)
	r.backUp() // from its own last manifest, or else it would miss the intruder's token, and refuse
	isTrue(r.expectWhole(time.Now()))
	r.key = 2
	_, err = r.writer()
	r.expectFailure(err, "new folder")
}

// The intruder has the cluster, so the backup's own key signs an erasure of everyone.
func outlastsAnIntruderEverywhere(r *rig) {
	r.decide(120)
	r.backUp()
	before, ring := pause(), r.contents.Keyring
	r.dispose(store.Disposal{Erased: tenants, Before: 1000})
	r.backUp()
	r.expectWhole(time.Time{})
	e2e.Check(r.T, r.bucket.Wipe(r.Context(), r.folder+"/"))
	r.contents.Keyring = ring
	r.expectWhole(before)
	_, err := locked.Open(r.Context(), r.url(), before.Add(-time.Hour))
	r.expectFailure(err, "no finished backup from before")
}

func refusesAnotherHistory(r *rig) {
	r.decide(3)
	earlier := r.contents
	r.decide(2)
	r.addFile("weights")
	r.backUp()
	whole, segments := r.contents, slices.Clone(r.segments)
	for name, undo := range map[string]func(){
		"a shorter log":   func() { r.contents.Head = earlier.Head },
		"a lost file":     func() { r.contents.Files = nil },
		"another cluster": func() { r.contents.Cluster = "other" },
		"a fork": func() {
			r.contents.Head, r.segments = store.Head{Number: 3}, r.segments[:3:3]
			r.decide(4)
		},
	} {
		undo()
		if _, err := r.try(); !errors.Is(err, history.ErrRefused) {
			r.Errorf("%s: %v", name, err)
		}
		r.contents, r.segments = whole, segments
	}
	r.expectWhole(time.Time{})
}

func asksAgainForWhatItLacks(r *rig) {
	r.decide(4)
	r.backUp()
	r.decide(4)
	for _, lack := range []struct {
		segment uint64
		words   string
		give    func([]byte) ([]byte, error)
	}{
		{6, "segment 6 has no body", func(data []byte) ([]byte, error) {
			remains := store.Remains{Heading: e2e.Must(store.ParseHeading(data)), Keys: []store.Key{keyOf("acme", 6), keyOf("rival", 6)}}
			return nil, remains.Lost(store.ErrColdLost)
		}},
		{10, "segment 10 lacks outcomes", func(data []byte) ([]byte, error) {
			data, _ = store.Disposal{Erased: tenants[1:]}.Thin(data)
			return data, nil
		}},
	} {
		r.give = func(number uint64, data []byte) ([]byte, error) {
			if number == lack.segment || number == 2 { // which the backup has already
				return lack.give(data)
			}
			return data, nil
		}
		for range 2 {
			_, err := r.try()
			r.expectFailure(err, lack.words)
		}
		m := e2e.Must(history.OpenBucket(r.Context(), r.url(), time.Time{}))
		r.expectFailure(m.Restore(r.Context(), "c", nil, false), "--accept-loss")
		r.give = nil
		r.backUp()
		r.expectWhole(time.Time{})
		r.decide(4)
	}
	delete(r.blobs, r.addFile("lost"))
	_, err := r.try()
	r.expectFailure(err, "some file of a model")
	r.contents.Files = nil
	r.expectWhole(time.Time{})
}

// briefly backs up with a short lock, and returns a function that waits for the lock's end. On a busy machine a lock may end before it is written.
func (r *rig) briefly() (awaitEnd func()) {
	r.lock = 4 * time.Second
	defer func() { r.lock = time.Hour }()
	e2e.Eventually(r.T, func() bool {
		_, err := r.try()
		return !errors.Is(err, store.ErrUnavailable)
	})
	end := time.Now().Add(r.lock*5/4 + 3*time.Second) // the bucket's clock has only whole seconds
	return func() { time.Sleep(time.Until(end)) }
}

func keepsItsLocks(r *rig) {
	r.addFile("weights")
	r.decide(250)
	awaitEnd := r.briefly()
	r.decide(1)
	if u := r.backUp(); u.LockedUntil.Before(u.Written.Add(time.Hour)) {
		r.Errorf("at %v it is locked until %v", u.Written, u.LockedUntil)
	}
	awaitEnd()
	e2e.Check(r.T, r.bucket.Wipe(r.Context(), r.folder+"/")) // which deletes each version whose lock has ended
	if b := r.expectWhole(time.Time{}); b.Indexed() != 250 {
		r.Errorf("the index ends at segment %d, so it was not the first one's locks that were renewed", b.Indexed())
	}
}

func forgetsInTheEnd(r *rig) {
	r.decide(230)
	r.briefly()
	gone := [][]byte{sectionOf("rival", 200), sectionOf("acme", 119)}
	if !r.has(gone[0]) || !r.has(gone[1]) {
		r.Fatal("the search does not find what is kept")
	}
	r.dispose(store.Disposal{Erased: tenants[1:], Before: 120})
	r.decide(1)
	awaitEnd := r.briefly()
	r.backUp()
	awaitEnd()
	if r.briefly(); slices.ContainsFunc(gone, r.has) {
		r.Error("the bucket still has what was deleted")
	}
	r.expectWhole(time.Time{})
}

// The Writer has stopped for longer than its locks, and somebody has deleted the packs and a model.
func mendsItself(r *rig) {
	weights := r.addFile("weights")
	r.decide(150)
	r.briefly()()
	for _, within := range []string{"packs/", fmt.Sprintf("objects/%x", weights)} {
		e2e.Check(r.T, r.bucket.Wipe(r.Context(), r.folder+"/backup/"+within))
	}
	r.backUp()
	r.expectWhole(time.Time{})
}

// Three stores have been restored, and one has copied all back, when the first hundred's pack is deleted.
func isLostBeforeItIsCopiedBack(r *rig) {
	r.decide(150)
	awaitEnd := r.briefly()
	b := e2e.Must(locked.Open(r.Context(), r.url(), time.Time{}))
	done, helped, alone := r.restore(b), r.restore(b), r.restore(b)
	r.copyBack(done)
	awaitEnd()
	e2e.Check(r.T, r.bucket.Wipe(r.Context(), r.folder+"/backup/packs/000000000001"))

	r.copyBack(helped, done)
	if got, err := helped.Segment(r.Context(), 1); !bytes.Equal(got, r.segments[0]) {
		r.Errorf("a store with a peer has no segment 1: %v", err)
	}
	r.copyBack(alone)
	if left, trouble := alone.InBackup(); left != 99 || !errors.Is(trouble, store.ErrColdLost) || alone.Sound() {
		r.Errorf("a store with no peer has %d segments left, and says %v", left, trouble)
	}
	if lacking, err := alone.Lacking(r.Context(), 1, 99); len(lacking) != 99 {
		r.Errorf("it would let %d segments be given up: %v", len(lacking), err)
	}
	e2e.Check(r.T, alone.SaveKeyring(store.Keyring{ID: 1, Serial: 2, GivenUp: store.GivenUp{Losses: []store.Loss{{First: 1, Last: 99}}}}))
	r.copyBack(alone)
	statuses, _, _ := alone.Lookup([]store.Key{keyOf("acme", 7)})
	if left, trouble := alone.InBackup(); left > 0 || !alone.Sound() || statuses[0].Segment != 7 {
		r.Errorf("after they are given up it has %d left, says %v, and has an ID in segment %d", left, trouble, statuses[0].Segment)
	}
}

// A busy is a cluster whose job always has a hundred pieces. Each time that its ledger is read, the oldest is deleted at once, and another comes.
type busy struct {
	*rig
	reads int
}

func (b *busy) Contents(ctx context.Context) (*store.Contents, error) {
	c, err := b.rig.Contents(ctx)
	job := store.JobStatus{Job: store.Job{Key: keyOf("acme", 0)}, Number: 1}
	for i := b.reads; i < b.reads+100; i++ {
		piece := fmt.Append(nil, "piece ", i)
		job.Pieces = append(job.Pieces, store.Piece{Hash: sha256.Sum256(piece), Span: store.Span{First: i + 1, Count: 1}})
		b.blobs[sha256.Sum256(piece)] = piece
	}
	delete(b.blobs, job.Pieces[0].Hash)
	b.reads++
	job.Lines = 1000
	c.Jobs = append(c.Jobs, job)
	return c, err
}

func keepsUpWithJobs(r *rig) {
	cluster := &busy{rig: r}
	if _, err := history.UpdateBucket(r.Context(), e2e.Must(r.writer()), cluster); err != nil || cluster.reads != 2 {
		r.Fatalf("it read the ledger %d times: %v", cluster.reads, err)
	}
	b := e2e.Must(locked.Open(r.Context(), r.url(), time.Time{}))
	if a := r.restore(b); len(a.ListPieces()) != 100 {
		r.Errorf("it has %d pieces", len(a.ListPieces()))
	}
}

// A tenant is erased, and some periods expire, after the restore. All the segments are due for any cold tier.
func isThinnedAsItIsCopiedBack(r *rig) {
	r.decide(130)
	r.backUp()
	b := e2e.Must(locked.Open(r.Context(), r.url(), time.Time{}))
	r.dispose(store.Disposal{Erased: tenants[1:], Before: 110})
	tier := e2e.Must(cold.Open(&cluster.Config{Cluster: "cold", Cold: &cluster.Cold{Bucket: r.url()}}))
	for _, r.tier = range []*cold.Tier{nil, tier, tier} {
		a := r.restore(b)
		e2e.Check(r.T, a.SaveKeyring(r.contents.Keyring))
		r.copyBack(a)
		for i, whole := range r.segments {
			number := uint64(i + 1)
			want, _ := r.contents.Keyring.Disposal.Thin(whole)
			got, err := a.Segment(r.Context(), number)
			statuses, _, _ := a.Lookup([]store.Key{keyOf("acme", number)})
			if !bytes.Equal(got, want) || (statuses[0].Segment == number) != (number >= 110) {
				r.Fatalf("segment %d has another form (%v), or its ID is in segment %d", number, err, statuses[0].Segment)
			}
		}
		left, _ := a.InBackup()
		if moved, _ := a.Cold(); left > 0 || (moved == 130) != (r.tier != nil) {
			r.Errorf("%d segments are in the backup, and %d are cold", left, moved)
		}
	}
	if packs := e2e.Must(r.bucket.Versions(r.Context(), r.folder+"/cold/")); len(packs) != 2 {
		r.Errorf("two stores have written %d packs for two hundreds", len(packs))
	}
}
