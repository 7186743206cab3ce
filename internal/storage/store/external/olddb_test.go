//go:build linux

package external_test

// These tests bring back a database from an earlier point of the cluster's history.

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

func countRows(t *testing.T, config *cluster.Config, table string) (count int) {
	conn := must(pgx.Connect(t.Context(), config.External.Database))
	defer conn.Close(t.Context())
	check(conn.QueryRow(t.Context(), `SELECT count(*) FROM sliceproof.`+table).Scan(&count))
	return count
}

func emptyDatabase(t *testing.T, config *cluster.Config) {
	execute(t, config, `DROP SCHEMA sliceproof CASCADE`)
}

// An oldLog is a cluster of release 0.1.0. Each of its segments decides the request of the same number.
type oldLog struct {
	t       *testing.T
	config  *cluster.Config
	version store.Version
	plain   []*store.Segment
	head    store.Head
}

func newOldLog(t *testing.T) *oldLog {
	config := found(t, shared.Primary)
	return &oldLog{t: t, config: config, version: storetest.Activate(t.Context(), open(t, config), "v1")}
}

func (l *oldLog) grow() {
	s := &store.Segment{Number: l.head.Number + 1, Parent: l.head.Hash, Payload: []byte("proof"), Format1: true}
	s.Outcomes = []store.Outcome{{Header: storetest.Request(int(s.Number), l.version).Header}}
	data, head := s.Encode()
	putSegment(l.t, l.config, head, data)
	check(bucketOf(l.config).Put(l.t.Context(), blobs.MarkerName(head.Number), head.Hash[:]))
	check(goOn(l.t, l.config))
	l.plain, l.head = append(l.plain, s), head
}

func hashed(key store.Key) store.Key {
	hash := sha256.Sum256([]byte(key.ID))
	return store.Key{Tenant: key.Tenant, ID: string(hash[:12])}
}

func (l *oldLog) migrate() {
	s, ctx := open(l.t, l.config), l.t.Context()
	must(s.Keyring(ctx, store.Keyring{ID: 1, Serial: 1, PlainIDs: true}))
	for _, old := range l.plain {
		_, head := old.Encode()
		outcome := old.Outcomes[0]
		outcome.Header.Key = hashed(outcome.Header.Key)
		twin := &store.Segment{Number: old.Number, Parent: old.Parent, Was: head.Hash, Outcomes: []store.Outcome{outcome}}
		twin.Root = twin.Leaves().Root()
		data, _ := twin.Encode()
		check(s.PutTwin(ctx, data))
	}
	must(s.Keyring(ctx, store.Keyring{ID: 1, Serial: 2, Disposal: store.Disposal{Converted: l.head.Number}}))
	must(s.Purge(ctx))
}

func (l *oldLog) expectOnlyHashes() {
	l.t.Helper()
	s := open(l.t, l.config)
	for _, old := range l.plain {
		key := old.Outcomes[0].Header.Key
		if must(s.Read(l.t.Context(), key)).Known() || must(s.Read(l.t.Context(), hashed(key))).Segment != old.Number {
			l.t.Errorf("request %d is known by its plain ID, or not by its hash", old.Number)
		}
		if must(s.Segment(l.t.Context(), old.Number)).Format1 {
			l.t.Errorf("segment %d is in the clear", old.Number)
		}
	}
}

func TestADatabaseFromBeforeTheMigrationFreesNoID(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"go-on", "restore"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			l := newOldLog(t)
			l.grow()
			must(open(t, l.config).Accept(t.Context(), storetest.Request(2, l.version), l.version))
			goBack := snapshot(t, l.config)
			l.grow()
			l.migrate()
			m := must(backUp(t, open(t, l.config), t.TempDir()))
			if goBack(); command == "go-on" {
				check(goOn(t, l.config))
			} else {
				execute(t, l.config, `DELETE FROM sliceproof.open_requests`) // for which it would refuse
				check(m.Restore(t.Context(), l.config.Cluster, external.Loader{Store: open(t, l.config)}, true))
			}
			l.expectOnlyHashes()
		})
	}
}

func TestABackupFromBeforeTheMigrationFreesNoID(t *testing.T) {
	t.Parallel()
	l := newOldLog(t)
	l.grow()
	must(open(t, l.config).Keyring(t.Context(), store.Keyring{ID: 1, Serial: 1, PlainIDs: true}))
	m := must(backUp(t, open(t, l.config), t.TempDir()))
	l.migrate()
	emptyDatabase(t, l.config)
	check(m.Restore(t.Context(), l.config.Cluster, external.Loader{Store: open(t, l.config)}, true))
	l.expectOnlyHashes()
}

// A replica of the bucket has got the last keyring, and not yet the twin.
func TestGoOnIndexesNoPlainIDThatNobodyWouldLookFor(t *testing.T) {
	t.Parallel()
	l := newOldLog(t)
	l.grow()
	l.migrate()
	data, head := l.plain[0].Encode()
	putSegment(t, l.config, head, data)
	emptyDatabase(t, l.config)
	if err := goOn(t, l.config); err == nil || !strings.Contains(err.Error(), "segment 1 ") {
		t.Errorf("go-on returned %v", err)
	}
}

func TestGoOnCountsAgainWhatADumpLacks(t *testing.T) {
	t.Parallel()
	for _, tables := range []string{"tallies", "usage", "tallies, sliceproof.usage"} {
		t.Run(tables, func(t *testing.T) {
			t.Parallel()
			config, v := withLog(t)
			s := open(t, config)
			must(s.Finish(t.Context(), store.Finish{Notices: [][]byte{{1}}, Expiry: store.Position{Segment: 1}}))
			goBack := snapshot(t, config)
			decide(t, s, v, 5)
			execute(t, config, `TRUNCATE sliceproof.`+tables)
			if f := must(s.Fsck(t.Context(), func(int, int) {})); len(f.Problems) == 0 {
				t.Error("fsck finds nothing")
			}
			refuses(t, open(t, config), "partly restored")
			goBack()
			execute(t, config, `TRUNCATE sliceproof.`+tables)
			check(goOn(t, config))
			s = open(t, config)
			kept := must(s.Positions(t.Context(), "insurer-01", store.Position{Segment: 2}, 99))
			if done, _ := counted(t, s); done != 5 || len(kept) != 4 {
				t.Errorf("%d of 5 results are counted, and %d of 4 listed", done, len(kept))
			}
			if f := must(s.Fsck(t.Context(), func(int, int) {})); len(f.Problems) > 0 {
				t.Errorf("fsck finds %q", f.Problems)
			}
		})
	}
}

func acceptJob(t *testing.T, s store.Store, name string, v store.Version, lines int) store.Job {
	j := storetest.Upload(t.Context(), s, name, v, lines)
	j.Period.Time = 30
	return must(s.AcceptJob(t.Context(), j, v)).Job
}

// decideLines makes a segment as a scheduler does.
func decideLines(t *testing.T, s store.Store, j store.Job, period int64, lines ...int) {
	f := storetest.Lines(j, lines...)
	f.Sections, f.Period.Time, f.Incarnation = [][]byte{[]byte("rows")}, period, must(s.Incarnation(t.Context()))
	f.Seed = sha256.Sum256(fmt.Append(nil, j.Accepted, lines))
	for i := range f.Outcomes {
		f.Outcomes[i].Class = j.Class
	}
	must(s.Finish(t.Context(), f))
}

// expireAll deletes the outcomes so far, which must be of a period before 20. Older open work holds the inputs' keys back.
func expireAll(t *testing.T, s *external.Store) {
	last := must(s.Head(t.Context()))
	must(s.Finish(t.Context(), store.Finish{Notices: [][]byte{{1}}, Expiry: store.Position{Time: 10, Segment: last}}))
	must(s.Keyring(t.Context(), store.Keyring{ID: 1, Serial: 1, PlainIDs: true, Disposal: store.Disposal{Before: 20}}))
	for number := range last {
		maintainUntil(t, s, func() bool { return must(s.Segment(t.Context(), number+1)).Expired() })
	}
}

func TestAnOldJobTakesNoLaterJobsLines(t *testing.T) {
	t.Parallel()
	for _, scene := range []string{"expiry", "expiry under 0.2.0", "go-on", "go-on under 0.2.0"} {
		t.Run(scene, func(t *testing.T) {
			t.Parallel()
			config, ctx := found(t, shared.Primary), t.Context()
			s := open(t, config)
			first := acceptJob(t, s, "night", storetest.Activate(ctx, s, "v1"), 2)
			goBack := snapshot(t, config)
			if strings.HasPrefix(scene, "expiry") {
				decideLines(t, s, first, 10, 1, 2)
				expireAll(t, s)
			} else {
				emptyDatabase(t, config)
				check(goOn(t, config))
			}
			s = open(t, config)
			decideLines(t, s, acceptJob(t, s, "night", storetest.Activate(ctx, s, "v1"), 2), 30, 1, 2)
			want := must(s.Job(ctx, first.Key))
			goBack()
			if strings.HasSuffix(scene, "0.2.0") {
				lose(t, config, "jobs/", copies)
				want.Job, want.Lost = store.Job{Key: first.Key}, true
			}
			check(goOn(t, config))
			got := must(open(t, config).Job(ctx, first.Key))
			if !got.Accepted.Equal(want.Accepted) || got.Lost != want.Lost || !reflect.DeepEqual(got.Runs, want.Runs) {
				t.Errorf("the job is %+v, and should be %+v", got, want)
			}
		})
	}
}

func TestAFinishedJobOutlastsItsDatabase(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	s := open(t, config)
	v := storetest.Activate(ctx, s, "v1")
	early, late, cancelled := acceptJob(t, s, "early", v, 3), acceptJob(t, s, "late", v, 1), acceptJob(t, s, "cancelled", v, 2)
	decideLines(t, s, late, 10, 1)
	decideLines(t, s, early, 10, 2)
	decideLines(t, s, cancelled, 10, 1)
	decideLines(t, s, early, 10, 1, 3)
	must(s.CancelJob(ctx, cancelled.Key, cancelled.Accepted))
	rest := storetest.Lines(cancelled, 2)
	rest.Outcomes[0].Failure, rest.Period.Time = store.Cancelled, 10
	must(s.Finish(ctx, rest))
	listing := func(config *cluster.Config) string {
		jobs := must(open(t, config).ListJobs(ctx, "insurer-01", 0, 9))
		for i := range jobs {
			jobs[i].Number = 0 // of which a restore keeps only the order
		}
		return fmt.Sprintf("%+v", jobs)
	}
	want, restored := listing(config), found(t, shared.Primary)
	check(must(backUp(t, s, t.TempDir())).Restore(ctx, restored.Cluster, external.Loader{Store: open(t, restored)}, false))
	for _, config := range []*cluster.Config{config, restored} {
		emptyDatabase(t, config)
		if check(goOn(t, config)); listing(config) != want {
			t.Fatalf("the jobs are\n%s\nand were\n%s", listing(config), want)
		}
	}

	expireAll(t, open(t, config))
	must(open(t, restored).Keyring(ctx, store.Keyring{ID: 1, Serial: 1, Disposal: store.Disposal{Erased: []string{"insurer-01"}}}))
	for _, config := range []*cluster.Config{config, restored} {
		maintainUntil(t, open(t, config), func() bool { return len(objectsWith(t, config, "jobs/", "insurer-01")) == 0 })
	}
}

func TestAGoOnKeepsTheJobsThatOutlastedAnExpiry(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	s := open(t, config)
	var goBack func()
	expect := storetest.OutlastAnExpiry(ctx, s, storetest.Activate(ctx, s, "v1"), func() { goBack = snapshot(t, config) })
	for number := range uint64(3) {
		maintainUntil(t, s, func() bool { return must(s.Segment(ctx, number+1)).Expired() })
	}
	goBack()
	check(goOn(t, config))
	expect(t, open(t, config))

	emptyDatabase(t, config)
	check(goOn(t, config))
	if j := must(open(t, config).Job(ctx, store.Key{Tenant: "insurer-01", ID: "long"})); j.Lost || j.Done != 1 || j.Failed != 1 {
		t.Errorf("with no database, the job whose first line has expired is %+v", j)
	}
}

// objectsWith names the objects of a folder that show some text.
func objectsWith(t *testing.T, config *cluster.Config, folder, text string) (names []string) {
	objects := bucketOf(config)
	defer objects.Close()
	for name, err := range objects.List(t.Context(), folder, "") {
		if check(err); strings.Contains(string(must(objects.Get(t.Context(), name))), text) {
			names = append(names, name)
		}
	}
	return names
}

// The database's last segment was never marked, and the cluster has gone on without it.
func TestAJobKeepsNoLineOfASegmentThatWasUndone(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	s := open(t, config)
	j := halfDone(t, s, "night", storetest.Activate(ctx, s, "v1"))
	rival, head := (&store.Segment{Number: 1, Notices: [][]byte{{1}}}).Encode()
	putSegment(t, config, head, rival)
	check(bucketOf(config).Put(ctx, marker(1), head.Hash[:]))
	check(goOn(t, config))
	if got := must(open(t, config).Job(ctx, j.Key)); got.Decided(1) {
		t.Errorf("the job is %+v", got)
	}
}

func TestAnOldDatabaseOpensNoRequestThatHasExpired(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	s := open(t, config)
	v := storetest.Activate(ctx, s, "v1")
	must(s.Finish(ctx, acceptIn(t, s, v, 1, 10)))
	slow := storetest.Request(3, v)
	slow.Class = service.Bulk
	must(s.Accept(ctx, slow, v))
	result := acceptIn(t, s, v, 2, 10)
	goBack := snapshot(t, config)
	must(s.Finish(ctx, result))
	expireAll(t, s)
	goBack()
	check(goOn(t, config))
	if s = open(t, config); stateOf(t, s, 2) != store.Absent || stateOf(t, s, 3) != store.Open {
		t.Error("the request that had ended is back, or the one that had not is gone")
	}
	if rows := countRows(t, config, `outcomes WHERE segment <= 2`); rows > 0 {
		t.Errorf("the index keeps %d rows that no segment names any more", rows)
	}
}

func TestRetiredWeightsGoAfterAGoOn(t *testing.T) {
	t.Parallel()
	for _, changes := range []int{0, 1} { // of the model's life, that the old database has
		config, ctx, model := found(t, shared.Primary), t.Context(), store.Digest{1}
		s := open(t, config)
		setRetired := func(retired bool) {
			check(s.ChangeLife(ctx, store.LifeChange{Model: model, Next: must(s.Catalog(ctx)).NextLife(model, "fraud", retired)}))
		}
		check(s.Publish(ctx, "fraud", model))
		var goBack func()
		for i, retired := range []bool{true, false} {
			if i == changes {
				goBack = snapshot(t, config)
			}
			check(s.PutFile(ctx, model, store.WeightsFile(model, uint64(i)), nil))
			setRetired(retired)
		}
		check(s.PutFile(ctx, model, store.WeightsFile(model, 2), nil))
		goBack()
		check(goOn(t, config))
		if s = open(t, config); must(s.Catalog(ctx)).Lives[model].Gone() != (changes == 1) {
			t.Errorf("after %d changes, the go-on has retired the model, or brought it back", changes)
		}
		setRetired(true)
		if left := must(bucketOf(config).Next(ctx, blobs.ModelFolder, "")); left != "" {
			t.Errorf("after %d changes, %s is left", changes, left)
		}
	}
}

// The deletion has failed after its commit, or a publication's write has arrived late.
func TestWeightsThatARetirementMissedAreDeleted(t *testing.T) {
	t.Parallel()
	config, ctx, model := found(t, shared.Primary), t.Context(), store.Digest{1}
	s, objects := open(t, config), bucketOf(config)
	check(s.Publish(ctx, "fraud", model))
	check(s.ChangeLife(ctx, store.LifeChange{Model: model, Next: must(s.Catalog(ctx)).NextLife(model, "fraud", true)}))
	check(s.PutFile(ctx, model, store.WeightsFile(model, 0), nil))
	go s.Maintain(ctx)
	eventually(t, "the weights are gone", func() bool { return must(objects.Next(ctx, blobs.ModelFolder, "")) == "" })
}

// Release 0.1.0 wrote each segment whole before its commit, and left those that lost.
func TestTheMigrationLeavesNoRivalInTheClear(t *testing.T) {
	t.Parallel()
	for _, mayDelete := range []bool{true, false} {
		l := newOldLog(t)
		l.grow()
		for _, number := range []uint64{1, 2} {
			data, head := (&store.Segment{Number: number, Payload: []byte("secret"), Format1: true}).Encode()
			putSegment(t, l.config, head, data)
		}
		l.config = proxied(t, l.config, func(w http.ResponseWriter, r *http.Request) bool {
			refused := r.Method == http.MethodDelete && !mayDelete
			if refused {
				w.WriteHeader(http.StatusForbidden)
			}
			return refused
		})
		l.migrate()
		if left := objectsWith(t, l.config, "", "secret"); left != nil {
			t.Errorf("%q are in the clear", left)
		}
		emptyDatabase(t, l.config)
		check(goOn(t, l.config))
		l.expectOnlyHashes()
	}
}

// A result's card is served only if its version is published, and only such a version can be retired.
func TestGoOnPublishesTheBucketsVersionsAgain(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	s := open(t, config)
	retired, kept := storetest.Activate(ctx, s, "v1").Model, storetest.Activate(ctx, s, "v2").Model
	for _, model := range []store.Digest{retired, kept} {
		check(s.PutFile(ctx, model, store.NameFile("fraud"), []byte("fraud")))
		check(s.PutFile(ctx, model, store.WeightsFile(model, 0), nil))
	}
	check(s.PutFile(ctx, store.Digest{1}, store.CardFile, nil)) // of a publication that failed
	storetest.Retire(ctx, s, "fraud", retired, true)
	emptyDatabase(t, config)
	check(goOn(t, config))
	c := must(open(t, config).Catalog(ctx))
	if len(c.Published["fraud"]) != 2 || !c.Lives[retired].Gone() || c.Lives[kept].IsRetired("fraud") || len(c.Active) > 0 {
		t.Errorf("the catalog is %+v", c)
	}
}

func TestGoOnPublishesAVersionUnderEachOfItsNames(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	s := open(t, config)
	var models []store.Digest
	for _, label := range []string{"retired", "renamed", "active"} {
		models = append(models, storetest.Activate(ctx, s, label).Model)
	}
	for i, model := range models {
		if i < 2 {
			check(storetest.Retire(ctx, s, "fraud", model, true))
		}
		// The database has lost the publication that put these files.
		check(s.PutFile(ctx, model, store.NameFile("second"), []byte("second")))
		if i > 0 {
			check(s.PutFile(ctx, model, store.WeightsFile(model, must(s.Catalog(ctx)).Lives[model].Serial), nil))
		}
	}
	check(goOn(t, config))
	c := must(open(t, config).Catalog(ctx))
	for i, model := range models {
		if life := c.Lives[model]; len(c.NamesOf(model)) != 2 || life.IsRetired("fraud") != (i < 2) || life.IsRetired("second") != (i == 0) {
			t.Errorf("version %d has the names %v, and the life %+v", i, c.NamesOf(model), life)
		}
	}
}

// So a model that was private under release 0.2.0 stays so, when a go-on publishes it again.
func TestTheBucketGetsTheRestrictionsThatItLacks(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	s := open(t, config)
	check(s.Revoke(ctx, map[string]bool{"a token": true}))
	lose(t, config, "restrictions/")
	go s.Maintain(ctx)
	eventually(t, "the bucket has them", func() bool { return objectsWith(t, config, "restrictions/", "a token") != nil })
}

// A dump has its indexes last.
func TestGoOnRefusesADumpThatWasCutOffAfterItsRows(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	execute(t, config, `DROP INDEX sliceproof.positions`)
	if err := goOn(t, config); err == nil || !strings.Contains(err.Error(), "partly restored") {
		t.Errorf("go-on returned %v", err)
	}
}

func TestAFinishedJobOfTheEarlierReleaseOutlastsItsDatabase(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	s := open(t, config)
	j := acceptJob(t, s, "night", storetest.Activate(t.Context(), s, "v1"), 1)
	decideLines(t, s, j, 10, 1)
	lose(t, config, "jobs/", copies)  // which release 0.2.0 did not write
	storetest.FileAll(t.Context(), s) // as the migration does, before any node of this release can run
	emptyDatabase(t, config)
	if check(goOn(t, config)); must(open(t, config).Job(t.Context(), j.Key)).Lost {
		t.Error("the job is lost")
	}
}

func TestAnOpenRequestOutlastsItsDatabase(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	s := open(t, config)
	v := storetest.Activate(t.Context(), s, "v1")
	storetest.AcceptPatiently(t.Context(), s, storetest.Request(1, v), v)
	emptyDatabase(t, config)
	if check(goOn(t, config)); stateOf(t, open(t, config), 1) != store.Open {
		t.Error("the request is lost")
	}
}

func TestAGoOnBackToAnExpiredSegmentLeavesADatabaseThatServes(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	s := open(t, config)
	v := storetest.Activate(ctx, s, "v1")
	must(s.Finish(ctx, acceptIn(t, s, v, 1, 10)))
	expireAll(t, s)
	lose(t, config, marker(2), segment(2))
	check(goOn(t, config))
	if _, err := open(t, config).Head(timeLimit(t, hang)); err != nil {
		t.Error(err)
	}
}
