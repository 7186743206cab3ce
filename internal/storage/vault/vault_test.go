package vault

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func start(t *testing.T) (context.Context, store.Store, store.Version) {
	t.Parallel()
	below := storetest.Start(t, deploy.Plan{}).Client()
	return t.Context(), below, storetest.Activate(t.Context(), below, "v1")
}

func fail(ctx context.Context, v *Vault, rs ...store.Request) {
	var d body.Draft
	for _, r := range rs {
		d.Failures = append(d.Failures, body.Failure{Request: &r, Reason: "too late"})
	}
	must(v.Decide(ctx, d, nil, time.Now()))
}

func TestVaultsThatBeginTogetherAcceptARequestOnce(t *testing.T) {
	ctx, below, version := start(t)
	statuses := make([]store.Status, 8)
	var gateways sync.WaitGroup
	for i := range statuses {
		r := storetest.Request(0, version)
		r.Header.Fingerprint[31], r.Raw[0], r.Codes = byte(i), 7, bytes.Repeat([]byte{9}, store.MaxCodes)
		gateways.Go(func() { statuses[i] = storetest.AcceptPatiently(ctx, New(below, NoMaster), r, version) })
	}
	gateways.Wait()
	v := New(below, NoMaster)
	batch := store.Batch{ID: "b", Rows: 4, Seed: store.Digest{1}, Members: []store.Key{statuses[0].Header.Key}}
	must(0, v.RecordBatch(ctx, batch))
	open := must(store.Listing(ctx, v))
	r := open.Accepted[0]
	if len(open.Accepted) != 1 || r.Raw != (store.Digest{7}) || bytes.Count(r.Codes, []byte{9}) != store.MaxCodes || !reflect.DeepEqual(open.Batches, []store.Batch{batch}) {
		t.Fatalf("%d requests are open, in %+v", len(open.Accepted), open.Batches)
	}
	for i, status := range statuses {
		if status.Header != r.Header || status.Fresh != (i == int(r.Header.Fingerprint[31])) {
			t.Errorf("gateway %d was told %+v", i, status)
		}
	}
	fail(ctx, v, r)
	want := store.Status{State: store.Decided, Header: r.Header, Segment: 1, Failure: "too late"}
	if got := must(v.Accept(ctx, storetest.Request(0, version), version)); got != want || must(v.Read(ctx, r.Header.Key)) != want {
		t.Errorf("its outcome is %+v", got)
	}
}

func TestTheIDsOfTheFirstReleaseStaySpent(t *testing.T) {
	ctx, below, version := start(t)
	old, rival := storetest.Request(0, version), storetest.Request(0, version)
	rival.Header.Fingerprint[0]++
	must(below.Accept(ctx, old, version))
	for _, state := range []store.State{store.Open, store.Decided} {
		v := New(below, NoMaster)
		read, set := must(v.Read(ctx, old.Header.Key)), must(v.AcceptAll(ctx, []store.Request{storetest.Request(1, version), rival}, version))
		if read.State != state || read.Header != old.Header || set[0].Known() || set[1] != read || must(v.Accept(ctx, rival, version)) != read {
			t.Errorf("it is read as %+v, and sent again as %+v", read, set)
		}
		if _, err := v.Job(ctx, old.Header.Key); !errors.Is(err, store.ErrNotFound) || state == store.Open && must(v.StoredRing(ctx)) != nil {
			t.Errorf("a job is read as %v, or a keyring has been made with nothing to encrypt", err)
		}
		must(below.Keyring(ctx, keyring.New(true).Wrap(keyring.NoMaster))) // as release 0.2.0 may have
		fail(ctx, v, must(store.Listing(ctx, v)).Accepted...)
	}
}

func TestTheFirstRingKnowsOfPlainOpenRequests(t *testing.T) {
	ctx, below, version := start(t)
	must(below.Accept(ctx, storetest.Request(0, version), version))
	if err := New(below, NoMaster).CheckEncrypted(ctx); !errors.Is(err, ErrPlain) {
		t.Errorf("their IDs would be free: %v", err)
	}
}

// firstRelease is storage whose segments seem to be of release 0.1.0.
type firstRelease struct{ store.Store }

func (firstRelease) Head(context.Context) (uint64, error) { return 1, nil }

func (firstRelease) Headings(context.Context, uint64, int) ([]store.Heading, error) {
	var h store.Heading
	h.Format1 = true
	return []store.Heading{h}, nil
}

func TestTheFirstRingKnowsOfPlainOutcomes(t *testing.T) {
	ctx, below, _ := start(t)
	if !must(New(firstRelease{below}, NoMaster).WritingRing(ctx)).Record().PlainIDs {
		t.Error("their IDs would be free")
	}
}

func TestARivalThatIsKnownInTheClearRefusesOnlyANewRequest(t *testing.T) {
	ctx, below, version := start(t)
	v, old, known, fresh := New(firstRelease{below}, NoMaster), storetest.Request(0, version), storetest.Request(1, version), storetest.Request(2, version)
	must(v.Accept(ctx, known, version))
	must(below.Accept(ctx, old, version))
	known.Unless, fresh.Unless = old.Header.Key, old.Header.Key
	if status, err := v.Accept(ctx, known, version); err != nil || status.State != store.Open {
		t.Errorf("a known request got %v, %v", status.State, err)
	}
	if _, err := v.Accept(ctx, fresh, version); !errors.Is(err, store.ErrSwitched) {
		t.Errorf("a new request got %v", err)
	}
}

// keyless is storage that has lost its keyring.
type keyless struct{ store.Store }

func (keyless) Keyring(_ context.Context, next store.Keyring) (store.Keyring, error) {
	return next, nil
}

func TestALostRingFreesNoID(t *testing.T) {
	ctx, below, version := start(t)
	v, r := New(below, NoMaster), storetest.Request(0, version)
	must(v.Accept(ctx, r, version))
	for range 2 {
		_, accepting := New(keyless{below}, NoMaster).Accept(ctx, r, version)
		_, reading := New(keyless{below}, NoMaster).Read(ctx, r.Header.Key)
		if !errors.Is(accepting, ErrKeysLost) || !errors.Is(reading, ErrKeysLost) {
			t.Errorf("accepting: %v; reading: %v", accepting, reading)
		}
		fail(ctx, v, r)
	}
}

func TestARequestThatComesAfterItsTenantsErasureHoldsUpNobody(t *testing.T) {
	ctx, below, version := start(t)
	late, other := storetest.Request(0, version), storetest.Request(1, version)
	other.Header.Key.Tenant = "rival"
	v := New(below, NoMaster)
	must(v.Accept(ctx, other, version))
	must(0, New(below, NoMaster).Erase(ctx, late.Header.Key.Tenant))
	must(v.Accept(ctx, late, version)) // with the ring that it had

	var listed []int
	following, stop := context.WithCancel(ctx)
	defer stop()
	v.Follow(following, func(c store.Change) {
		if c.Reset {
			listed = append(listed, len(c.Accepted))
			must(v.offer(ctx, store.Keyring{})) // as Watch would
		} else if stop(); c.Open != 1 {
			t.Errorf("%d requests are said to be open", c.Open)
		}
	})
	if fail(ctx, v, late, other); !reflect.DeepEqual(listed, []int{2, 1}) || must(v.Read(ctx, other.Header.Key)).State != store.Decided {
		t.Errorf("the listings had %v requests", listed)
	}
	if _, err := v.Read(ctx, late.Header.Key); !errors.Is(err, keyring.ErrErased) {
		t.Errorf("the erased tenant's request: %v", err)
	}
}

func TestALostRingFreesNoJobsName(t *testing.T) {
	ctx, below, version := start(t)
	v, key := New(below, NoMaster), store.Key{Tenant: "acme", ID: "night"}
	upload := must(v.BeginUpload(ctx, key.Tenant))
	piece := store.Piece{Span: store.Span{First: 1, Count: 1}, Hash: must(v.PutPiece(ctx, upload, []byte("a line")))}
	must(v.AcceptJob(ctx, store.Job{Key: key, ModelName: "fraud", Model: version.Model, Lines: 1, Upload: upload.Number, Period: upload.Period, Pieces: []store.Piece{piece}}, version))
	if _, err := New(keyless{below}, NoMaster).Job(ctx, key); !errors.Is(err, ErrKeysLost) {
		t.Error(err)
	}
}

// Logs and backups keep a batch's record. It has the IDs, and the seed with which a leaf confirms a guess.
func TestAnErasureAlsoLocksTheBatchesThatItsTenantWasIn(t *testing.T) {
	ctx, below, version := start(t)
	v, keys := New(below, NoMaster), []store.Key{}
	for i, tenant := range []string{"acme", "erased", "rival"} {
		r := storetest.Request(i, version)
		r.Header.Key.Tenant = tenant
		keys = append(keys, must(v.Accept(ctx, r, version)).Header.Key)
	}
	must(0, v.RecordBatch(ctx, store.Batch{ID: "with", Members: keys}))
	must(0, v.RecordBatch(ctx, store.Batch{ID: "without", Members: []store.Key{keys[2], keys[0]}}))
	kept := must(store.Listing(ctx, below)).Batches
	must(0, v.Erase(ctx, "erased"))

	var read []string
	for _, b := range kept {
		if showBatch(must(New(below, NoMaster).Ring(ctx)), &b) == nil {
			read = append(read, b.ID)
		}
	}
	if !reflect.DeepEqual(read, []string{"without"}) {
		t.Errorf("the ring opens the batches %q", read)
	}
}

func TestNoStoredHashConfirmsAGuessAtWeights(t *testing.T) {
	ctx, below, _ := start(t)
	model, weights := store.Digest{1}, []byte("some weights")
	must(0, modelfile.Put(ctx, New(below, NoMaster), model, weights, func(io.Writer) error { return nil }))
	if hash := sha256.Sum256(weights); bytes.Contains(must(below.File(ctx, model, store.ONNXFile)), hash[:]) {
		t.Error("the list of the pieces has the weights' plain hash")
	}
}

// robbed is later storage, as a thief sees it who has a ring from before.
type robbed struct {
	store.Store
	ring store.Keyring
}

func (r robbed) Keyring(context.Context, store.Keyring) (store.Keyring, error) { return r.ring, nil }

func TestTheRingNeverGoesBackUnderARetiredMasterKey(t *testing.T) {
	ctx, below, _ := start(t)
	old, next := keyring.NewKey(), keyring.NewKey()
	operator := New(below, func() []keyring.Key { return []keyring.Key{old, next} })
	must(0, operator.Rewrap(ctx, next))
	must(0, operator.AnnounceRetired(ctx, next))
	if err := operator.Rewrap(ctx, old); err == nil || must(operator.StoredRing(ctx)).Master() != next {
		t.Error("going back ended with", err)
	}
}

func TestAnOldRingReadsNothingThatIsWrittenUnderANewMasterKey(t *testing.T) {
	ctx, below, version := start(t)
	old, next := keyring.NewKey(), keyring.NewKey()
	held := []keyring.Key{old, next}
	masters := func() []keyring.Key { return held }
	gateway, slow := New(below, masters), New(below, func() []keyring.Key { return []keyring.Key{old, next} })
	before, after := storetest.Request(0, version), storetest.Request(1, version)
	must(gateway.Accept(ctx, before, version))
	stolen := must(slow.Ring(ctx))
	must(0, New(below, masters).Rewrap(ctx, next))
	held = held[1:]

	must(gateway.Accept(ctx, after, version))
	must(0, gateway.PutFile(ctx, version.Model, store.ManifestFile, []byte("weights")))
	stored, own := must(store.Listing(ctx, below)).Accepted[1], must(keyOf(stolen, after.Header.Key.Tenant))
	stored.Period.Generation = stolen.Current()
	if _, err := own.showRequest(stored); err == nil || own.showHeader(stored.Header, after.Header.Key, stolen.Current()) == after.Header {
		t.Error("the old ring reads a new request, or its header")
	}
	if status := must(slow.Read(ctx, after.Header.Key)); status.Header != after.Header {
		t.Errorf("a gateway that has yet to drop the old key reads %+v", status)
	}
	fail(ctx, gateway, must(store.Listing(ctx, gateway)).Accepted...)
	s := must(below.Segment(ctx, 1))
	s.Period.Generation = stolen.Current()
	_, rows := must(body.Open(s, stolen)).Rows(after.Header.Key.Tenant)
	_, file := New(robbed{below, stolen.Record()}, func() []keyring.Key { return []keyring.Key{old} }).File(ctx, version.Model, store.ManifestFile)
	if !errors.Is(rows, keyring.ErrUnreadable) || !errors.Is(file, keyring.ErrNewer) {
		t.Errorf("with the old ring, the rows give %v, and the file %v", rows, file)
	}
	for _, r := range []store.Request{before, after} {
		if status := must(slow.Accept(ctx, r, version)); status.State != store.Decided || status.Header != r.Header {
			t.Errorf("sent again, it is %+v", status)
		}
	}
}

func TestNoSwitchIsLeftOutOfTheLog(t *testing.T) {
	ctx, below, first := start(t) // whose gateway was killed before its notice
	v, second := New(below, NoMaster), store.Digest{2}
	must(0, v.Publish(ctx, "fraud", second))
	for _, tenants := range [][]string{{"acme", "rival"}, nil} {
		s := store.Switch{Name: "fraud", Model: second, Tenants: tenants, After: must(v.Catalog(ctx)).Active.Last("fraud"), Nonce: fmt.Sprint(tenants)}
		must(0, errors.Join(v.Activate(ctx, s), v.Activate(ctx, s)))
	}
	var logged []string
	for number := range must(v.Head(ctx)) {
		for _, record := range must(v.Segment(ctx, number+1)).Notices {
			s := logproof.ParseNotice(record).(logproof.Switch)
			logged = append(logged, fmt.Sprintln(s.Name, s.Model == first.Model, s.Tenants))
		}
	}
	if !slices.Equal(logged, []string{"fraud true []\n", "fraud false [acme rival]\n", "fraud false []\n"}) {
		t.Errorf("the log has %q", logged)
	}
}

func TestAnOutcomeIsDatedAfterTheOutageThatHeldItUp(t *testing.T) {
	t.Parallel()
	ctx, stores := t.Context(), storetest.Start(t, deploy.Plan{})
	v := New(stores.Client(), NoMaster)
	version := storetest.Activate(ctx, v.Store, "v1")
	r := storetest.Request(0, version)
	must(v.Accept(ctx, r, version))
	stores.StopStore("store-1")
	var deciding sync.WaitGroup
	deciding.Go(func() { fail(ctx, v, r) })
	time.Sleep(datesLast)
	during := time.Now()
	time.Sleep(datesLast)
	stores.StartStore("store-1")
	deciding.Wait()
	if dated := must(store.LogTime(ctx, v)); dated.Before(during) {
		t.Errorf("it is dated %v before the outage's middle", during.Sub(dated))
	}
}

// narrow storage takes a second for each MiB.
type narrow struct{ store.Store }

func (narrow) Finish(_ context.Context, f store.Finish) (uint64, error) {
	if time.Sleep(time.Duration(len(f.Sections[0])>>20) * time.Second); f.Stale() {
		return 0, store.ErrStale
	}
	return 1, nil
}

func TestALargeSegmentIsStoredAtTheFirstTry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if err := New(narrow{}, NoMaster).finishFresh(t.Context(), store.Finish{Sections: [][]byte{make([]byte, 17<<20)}}); err != nil {
			t.Error(err)
		}
	})
}
