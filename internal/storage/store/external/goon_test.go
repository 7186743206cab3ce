//go:build linux

package external_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/note"

	"github.com/jackc/pgx/v5"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
	"github.com/sliceproof/sliceproof/internal/storage/translog"
)

// lose deletes the objects whose names begin with one of the prefixes.
func lose(t *testing.T, config *cluster.Config, prefixes ...string) {
	for _, prefix := range prefixes {
		check(objects.Delete(t.Context(), config.Cluster+"/", func(name string) bool { return strings.HasPrefix(name, prefix) }))
	}
}

func marker(number int) string  { return fmt.Sprintf("heads/%012d", number) }
func segment(number int) string { return fmt.Sprintf("segments/%012d", number) }

func putSegment(t *testing.T, config *cluster.Config, head store.Head, data []byte) {
	check((&blobs.Bucket{Bucket: bucketOf(config)}).WriteSegment(t.Context(), head, data))
}

// withLog founds a cluster, and decides the requests from 1 to 4 in a segment each.
func withLog(t *testing.T) (*cluster.Config, store.Version) {
	config := found(t, shared.Primary)
	s := open(t, config)
	v := storetest.Activate(t.Context(), s, "v1")
	decide(t, s, v, 1, 2, 3, 4)
	return config, v
}

func goOn(t *testing.T, config *cluster.Config) error {
	_, err := open(t, config).GoOn(t.Context())
	return err
}

func TestAGoOnThatIsRefusedForAGapStopsNoCluster(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	lose(t, config, segment(3), segment(4))
	if err := goOn(t, config); err == nil || !strings.Contains(err.Error(), "lacks segment 3") {
		t.Errorf("the refusal is %v", err)
	}
	conn := must(pgx.Connect(t.Context(), config.External.Database))
	defer conn.Close(t.Context())
	var why string
	if check(conn.QueryRow(t.Context(), `SELECT record->>'Old' FROM sliceproof.state`).Scan(&why)); why != "" {
		t.Errorf("the database serves nobody, since %s", why)
	}
}

func TestGoOnFindsTheSegmentsWhoseMarkersAreLost(t *testing.T) {
	t.Parallel()
	for _, lost := range [][]string{{marker(2)}, {marker(4)}, {"heads/"}} {
		config, _ := withLog(t)
		orphan, head := (&store.Segment{Number: 2, Parent: store.Digest(must(bucketOf(config).Get(t.Context(), marker(1))))}).Encode()
		putSegment(t, config, head, orphan)
		execute(t, config, `DROP SCHEMA sliceproof CASCADE`)
		lose(t, config, lost...)
		check(goOn(t, config))
		if f := must(open(t, config).Fsck(t.Context(), func(int, int) {})); len(f.Problems) > 0 || f.Outcomes != 4 {
			t.Errorf("without %v, fsck found %+v", lost, f)
		}
	}
}

func TestGoOnRefusesAGapInTheSegments(t *testing.T) {
	t.Parallel()
	for _, lost := range [][]string{{marker(2), segment(2)}, {"heads/", segment(2), segment(3)}, {marker(3), segment(3), segment(4)}} {
		config, _ := withLog(t)
		execute(t, config, `DROP SCHEMA sliceproof CASCADE`)
		lose(t, config, lost...)
		if err := goOn(t, config); err == nil {
			t.Errorf("it went on without %v", lost)
		}
	}
}

func TestAMissingMarkerHidesNoLoss(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	s := open(t, config)
	v := storetest.Activate(t.Context(), s, "v1")
	must(s.Accept(t.Context(), storetest.Request(1, v), v))
	must(s.Accept(t.Context(), storetest.Request(2, v), v))
	restore := snapshot(t, config)
	decide(t, s, v, 1, 2)
	restore()
	lose(t, config, marker(1))
	refuses(t, open(t, config), "lacks segment 2")
}

func TestAMissingIncarnationHidesNoLaterOne(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	restore := snapshot(t, config)
	check(goOn(t, config))
	check(goOn(t, config))
	restore()
	lose(t, config, "incarnations/2")
	refuses(t, open(t, config), "3 has begun")
	check(goOn(t, config))
	if i := must(open(t, config).Incarnation(t.Context())); i.Counter != 4 {
		t.Errorf("it went on in incarnation %d", i.Counter)
	}
}

func TestARunningGatewayDoesNotUndoAGoOn(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	s := open(t, config)
	bound := s.UntilNewIncarnation(t.Context())
	v := storetest.Activate(t.Context(), s, "v1")
	restore := snapshot(t, config)
	decide(t, s, v, 1)
	restore()
	lose(t, config, marker(1), segment(1), "changes/")
	check(goOn(t, config))

	ctx, cancel := context.WithTimeout(t.Context(), hang)
	defer cancel()
	if s.Head(ctx); !errors.Is(context.Cause(bound), store.ErrNewIncarnation) {
		t.Fatalf("the gateway did not start afresh: %+v", s.Health(t.Context()))
	}
	must(open(t, config).Head(ctx))
}

// A bucket's replica is behind the database, and a gateway starts on it before the operator has gone on.
func TestGoOnGoesBackToABucketThatIsBehind(t *testing.T) {
	t.Parallel()
	config, v := withLog(t)
	lose(t, config, marker(3), segment(3), marker(4), segment(4))
	refuses(t, open(t, config), "the bucket lacks segment 4")
	check(goOn(t, config))
	s := open(t, config)
	decide(t, s, v, 5)
	if f := must(s.Fsck(t.Context(), func(int, int) {})); len(f.Problems) > 0 || f.Outcomes != 3 || stateOf(t, s, 3) != store.Absent {
		t.Errorf("fsck found %+v", f)
	}
}

func TestGoOnRefusesAMarkedHeadWithNoSegment(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	lose(t, config, segment(4))
	if err := goOn(t, config); err == nil || !strings.Contains(err.Error(), "segment 4") {
		t.Errorf("go-on returned %v", err)
	}
}

// pad adds segments that decide nothing, until the log has so many.
func pad(t *testing.T, s store.Store, segments uint64) {
	for must(s.Finish(t.Context(), store.Finish{Notices: [][]byte{{1}}})) < segments {
	}
}

// The results in a lost segment are gone, but later ones still get their checkpoints. The 256th names a cached subtree.
func TestTheLogGoesOnPastALostSegment(t *testing.T) {
	t.Parallel()
	key, _, err := note.GenerateKey(rand.Reader, "log")
	check(err)
	signers := func() []note.Signer { return []note.Signer{must(note.NewSigner(key))} }
	for _, rebuilt := range []bool{false, true} {
		config, _ := withLog(t)
		s := open(t, config)
		pad(t, s, 258)
		if rebuilt {
			execute(t, config, `DROP SCHEMA sliceproof CASCADE`)
			check(goOn(t, config))
		}
		ctx, cancel := context.WithTimeout(t.Context(), hang)
		defer cancel()
		want := must(translog.New(open(t, config), nil, nil, signers).Checkpoint(ctx, 258))
		execute(t, config, `DELETE FROM sliceproof.cached_values`)
		lose(t, config, segment(2), segment(256), marker(256), segment(257))

		for range 2 { // the second finds the cached subtree
			s = open(t, config)
			log := translog.New(s, nil, nil, signers)
			log.Consult(s)
			if got, err := log.Checkpoint(ctx, 258); !bytes.Equal(got, want) {
				t.Fatalf("the checkpoint is missing or has changed: %v", err)
			}
		}
	}
}

// fullCache is a store in whose cache nothing should be missing.
type fullCache struct {
	store.Store
	t *testing.T
}

func (s fullCache) PutCached(_ context.Context, _ store.Digest, name string, _ []byte) error {
	s.t.Errorf("the gateway had to compute %s", name)
	return nil
}

func TestGoOnLeavesNoSubtreeForAGatewayToHash(t *testing.T) {
	t.Parallel()
	key, _, err := note.GenerateKey(rand.Reader, "log")
	check(err)
	signers := func() []note.Signer { return []note.Signer{must(note.NewSigner(key))} }
	config, _ := withLog(t)
	s := open(t, config)
	pad(t, s, 513)
	execute(t, config, `DROP SCHEMA sliceproof CASCADE`)
	check(goOn(t, config))
	s = open(t, config)
	hashes := func(stores translog.Stores) []byte {
		log := translog.New(stores, nil, nil, signers)
		return append(must(log.Checkpoint(t.Context(), 513)), must(log.Consistency(t.Context(), 256, 513))...)
	}
	got := hashes(fullCache{s, t})
	execute(t, config, `DELETE FROM sliceproof.cached_values`)
	if !bytes.Equal(got, hashes(s)) {
		t.Error("the hashes that go-on cached are not the log's")
	}
}

// The database is whole, and the bucket's replica lacks a marker in the midst of the log.
func TestAMissingMarkerHidesNoResult(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	lose(t, config, marker(2), marker(3))
	ctx, cancel := context.WithTimeout(t.Context(), hang)
	defer cancel()
	if _, err := open(t, config).Segment(ctx, 2); err != nil {
		t.Error(err)
	}
	if f := must(open(t, config).Fsck(t.Context(), func(int, int) {})); len(f.Problems) > 0 {
		t.Errorf("fsck found %q", f.Problems)
	}
}

// addRival puts a segment in the bucket that lost its race, and would have failed the same requests.
func addRival(t *testing.T, config *cluster.Config, number int) {
	rival := must(open(t, config).Segment(t.Context(), uint64(number)))
	rival.Payload, rival.Outcomes[0].Failure, rival.Incarnation.Counter = nil, "too late", 1
	data, head := rival.Encode()
	putSegment(t, config, head, data)
}

// Only the database knows which of the two third segments was shown.
func TestGoOnGoesBackNoFurtherThanItMust(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	addRival(t, config, 3)
	lose(t, config, marker(3), marker(4), segment(4))
	if done := must(open(t, config).GoOn(t.Context())); done.Number != 3 || done.GivenUp != 1 {
		t.Fatalf("go-on says %+v", done)
	}
	if third := must(open(t, config).Segment(t.Context(), 3)); third.Payload == nil {
		t.Error("it took the rival")
	}
}

func TestGoOnTakesNoRivalOfASegmentThatWasShown(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	shown := fmt.Sprintf("%s-%x", segment(4), must(bucketOf(config).Get(t.Context(), marker(4))))
	addRival(t, config, 4)
	lose(t, config, marker(4), shown)
	for _, givenUp := range []uint64{1, 0} {
		done := must(open(t, config).GoOn(t.Context()))
		if done.GivenUp != givenUp || stateOf(t, open(t, config), 4) != store.Absent {
			t.Errorf("go-on says %+v, and should have given up %d and left no other outcome", done, givenUp)
		}
	}
}

func TestGoOnTakesNoneOfSeveralRivals(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	addRival(t, config, 4)
	lose(t, config, marker(4))
	execute(t, config, `DROP SCHEMA sliceproof CASCADE`)
	if done := must(open(t, config).GoOn(t.Context())); done.Number != 3 || done.Rivals != 2 {
		t.Errorf("go-on says %+v", done)
	}
}

// The database lost the rival's commit, just after its child's header was written. The fourth segment took its place, and was shown.
func TestGoOnTakesNoRivalOnTheWordOfAnUncommittedChild(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	data, rival := (&store.Segment{Number: 4, Parent: store.Digest(must(bucketOf(config).Get(t.Context(), marker(3)))), Notices: [][]byte{{1}}}).Encode()
	putSegment(t, config, rival, data)
	data, child := (&store.Segment{Number: 5, Parent: rival.Hash, Notices: [][]byte{{2}}}).Encode()
	putSegment(t, config, child, data)
	lose(t, config, marker(4))
	emptyDatabase(t, config)
	if err := goOn(t, config); err == nil || !strings.Contains(err.Error(), marker(4)) {
		t.Errorf("go-on returned %v", err)
	}
}

// An earlier segment is missing too, which is no reason to forget more.
func TestGoOnKeepsTheOutcomesBeforeTheBucketsLastSegment(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	lose(t, config, marker(2), marker(3), marker(4), segment(2), segment(4))
	check(goOn(t, config))
	if s := open(t, config); stateOf(t, s, 2) != store.Decided || stateOf(t, s, 3) != store.Decided {
		t.Error("an ID is free again")
	}
}

func TestASecondGoOnSaysWhatTheFirstGaveUp(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	lose(t, config, marker(4), segment(4))
	cutShort := proxied(t, config, func(w http.ResponseWriter, r *http.Request) bool {
		last := r.Method == http.MethodPut && strings.Contains(r.URL.Path, "incarnations/")
		if last {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return last
	})
	if err := goOn(t, cutShort); err == nil {
		t.Fatal("the first was not cut short")
	}
	if done := must(open(t, config).GoOn(t.Context())); done.GivenUp != 1 {
		t.Errorf("go-on says %+v", done)
	}
}

// The first go-on frees the fourth ID. The database that knew so is then lost too.
func TestGoOnTakesNoRivalThatAnEarlierOnePassedOver(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	shown := fmt.Sprintf("%s-%x", segment(4), must(bucketOf(config).Get(t.Context(), marker(4))))
	addRival(t, config, 4)
	lose(t, config, marker(4), shown)
	check(goOn(t, config))
	execute(t, config, `DROP SCHEMA sliceproof CASCADE`)
	if done := must(open(t, config).GoOn(t.Context())); done.Number != 3 || stateOf(t, open(t, config), 4) != store.Absent {
		t.Errorf("go-on took the rival, and says %+v", done)
	}
}

func TestGoOnKeepsTheSegmentThatTheLastIncarnationBeganAt(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	addRival(t, config, 4)
	check(goOn(t, config))
	lose(t, config, marker(4))
	execute(t, config, `DROP SCHEMA sliceproof CASCADE`)
	if done := must(open(t, config).GoOn(t.Context())); done.Number != 4 {
		t.Fatalf("go-on says %+v", done)
	}
	if fourth := must(open(t, config).Segment(t.Context(), 4)); fourth.Payload == nil {
		t.Error("it took the rival")
	}
}

// The slower of two is held up at its last look at the bucket, while the other runs from start to end.
func TestAGoOnThatIsOvertakenLeavesTheDatabaseServing(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	var overtaken atomic.Bool
	slow := proxied(t, config, func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == "GET" && strings.HasSuffix(r.URL.Query().Get("prefix"), segment(5)) && !overtaken.Swap(true) {
			check(goOn(t, config))
		}
		return false
	})
	if goOn(t, slow) == nil || !overtaken.Load() {
		t.Fatal("the slower one was not overtaken")
	}
	ctx, cancel := context.WithTimeout(t.Context(), hang)
	defer cancel()
	must(open(t, config).Head(ctx))
}

// Nobody touches the first database, and its gateway keeps running.
func TestADatabaseThatAGoOnLeftBehindConfirmsNothing(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]func(context.Context, *external.Store, store.Version) error{
		"an acceptance": func(ctx context.Context, s *external.Store, v store.Version) error {
			_, err := s.Accept(ctx, storetest.Request(2, v), v)
			return err
		},
		"an outcome": func(ctx context.Context, s *external.Store, v store.Version) error {
			_, err := s.Finish(ctx, storetest.Results("proof", storetest.Request(1, v)))
			return err
		},
	} {
		config, next := found(t, shared.Primary), newConfig(t, shared.Primary)
		s := open(t, config)
		v := storetest.Activate(t.Context(), s, "v1")
		must(s.Accept(t.Context(), storetest.Request(1, v), v))
		next.Cluster, next.External.Blobs = config.Cluster, config.External.Blobs
		check(goOn(t, next))
		soon, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if call(soon, s, v) == nil {
			t.Fatalf("the first database has confirmed %s", name)
		}
		refuses(t, s, "2 has begun")
		must(open(t, next).Head(t.Context()))
	}
}

// The first database's process has written nothing since the go-on, as when it refuses work as busy.
func TestADatabaseThatAGoOnLeftBehindAnswersNoRead(t *testing.T) {
	t.Parallel()
	config, next := found(t, shared.Primary), newConfig(t, shared.Primary)
	ofRequest, ofJob := open(t, config), open(t, config)
	stateOf(t, ofRequest, 1)
	stateOf(t, ofJob, 1)
	next.Cluster, next.External.Blobs = config.Cluster, config.External.Blobs
	check(goOn(t, next))
	unnoticed := snapshot(t, config)
	if _, err := ofRequest.Read(timeLimit(t, 2*time.Second), store.Key{}); !errors.Is(err, store.ErrUnavailable) {
		t.Errorf("the read of a request returned %v", err)
	}
	unnoticed()
	if _, err := ofJob.Job(timeLimit(t, 2*time.Second), store.Key{}); !errors.Is(err, store.ErrUnavailable) {
		t.Errorf("the read of a job returned %v", err)
	}
}

// The cluster has gone on in a replica, and a gateway still has the first bucket's URL.
func TestABucketThatAGoOnLeftBehindIsRefused(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	check(goOn(t, config))
	kept := must(bucketOf(config).Get(t.Context(), "incarnations/2"))
	lose(t, config, "incarnations/2")
	soon, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if _, err := open(t, config).Head(soon); err == nil {
		t.Fatal("the database is used with that bucket")
	}
	refuses(t, open(t, config), "the bucket lacks incarnation 2")
	check(bucketOf(config).Put(t.Context(), "incarnations/2", kept))
	must(open(t, config).Head(t.Context())) // so that left no mark on the database
}

// The bucket that was left behind has marked a segment that the new log lacks.
func TestABucketThatAGoOnLeftBehindDoesNotCloseTheDatabase(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	ctx, objects := t.Context(), bucketOf(config)
	check(goOn(t, config))
	healthy, stale := open(t, config), open(t, config)
	must(healthy.Head(ctx)) // so that it does not compare the two again
	lose(t, config, "incarnations/2")
	check(objects.Put(ctx, marker(4), make([]byte, 32)))
	refuses(t, stale, "the bucket lacks incarnation 2")
	stale.Summaries(timeLimit(t, time.Second), 4, 4)
	if detail := stale.Health(ctx).Stores[0].Detail; !strings.Contains(detail, "the bucket lacks incarnation 2") {
		t.Errorf("the stale gateway says %q", detail)
	}
	if _, err := stale.Segment(timeLimit(t, time.Second), 1); err == nil {
		t.Error("it reads segments by their numbers from that bucket")
	}
	if _, err := healthy.Head(timeLimit(t, 10*time.Second)); err != nil {
		t.Error(err)
	}
}

func timeLimit(t *testing.T, limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	t.Cleanup(cancel)
	return ctx
}

func TestADamagedMarkerIsMadeAgain(t *testing.T) {
	t.Parallel()
	for name, use := range map[string]func(context.Context, *external.Store) error{
		"a gateway": func(ctx context.Context, s *external.Store) error { _, err := s.Head(ctx); return err },
		"a read":    func(ctx context.Context, s *external.Store) error { _, err := s.Segment(ctx, 4); return err },
		"fsck": func(ctx context.Context, s *external.Store) error {
			_, err := s.Fsck(ctx, func(int, int) {})
			return err
		},
		"go-on": func(ctx context.Context, s *external.Store) error { _, err := s.GoOn(ctx); return err },
	} {
		config, _ := withLog(t)
		var mended atomic.Bool
		s := open(t, proxied(t, config, func(w http.ResponseWriter, r *http.Request) bool {
			if !strings.HasSuffix(r.URL.Path, marker(4)) || mended.Load() {
				return false
			}
			if r.Method == "PUT" {
				mended.Store(r.Header.Get("If-None-Match") == "")
				return false
			}
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			w.Write(make([]byte, 64))
			return true
		}))
		soon, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		if err := use(soon, s); err != nil || !mended.Load() {
			t.Fatalf("%s does not mend it: %v", name, err)
		}
	}
}

// Each wait calls setval, and asks for the position in the log. On a disk that stalls, one can take seconds.
func TestAGoOnSeldomWaitsForTheDisk(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	execute(t, config, `CREATE SEQUENCE public.waits MAXVALUE 5;
		CREATE FUNCTION public.setval(regclass, integer) RETURNS bigint
		RETURN CASE WHEN current_query() LIKE '%insert_lsn%' THEN nextval('public.waits') END`)
	if err := goOn(t, config); err != nil {
		t.Error(err)
	}
	if err := goOn(t, config); err == nil {
		t.Error("the waits are not counted")
	}
}

func TestADatabaseThatWasPartlyRestoredIsRefused(t *testing.T) {
	t.Parallel()
	for _, rows := range []string{"true", "segment = 2", "segment > 2"} {
		config, _ := withLog(t)
		execute(t, config, `DELETE FROM sliceproof.outcomes WHERE `+rows)
		if rows == "true" {
			refuses(t, open(t, config), "partly restored")
		}
		if err := goOn(t, config); err == nil || !strings.Contains(err.Error(), "partly restored") {
			t.Errorf("without the outcomes where %s, go-on returned %v", rows, err)
		}
		execute(t, config, `DROP SCHEMA sliceproof CASCADE`)
		check(goOn(t, config))
		if stateOf(t, open(t, config), 2) != store.Decided {
			t.Error("an outcome is lost")
		}
	}
}

func TestADatabaseThatWasRestoredWithoutATableWaitsForAGoOn(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	for id, table := range []string{"open_requests", "tokens", "active", "published", "switches"} {
		s := open(t, config)
		v := storetest.Activate(t.Context(), s, table)
		must(s.Accept(t.Context(), storetest.Request(id, v), v))
		must(s.Tokens(t.Context(), store.Tokens{Revoked: map[string]bool{table: true}}))
		execute(t, config, `DELETE FROM sliceproof.`+table)
		refuses(t, open(t, config), "the rows of the table "+table)
		check(goOn(t, config))
		must(open(t, config).Head(t.Context()))
	}
}

func TestTheFirstIncarnationsObjectMayBeLost(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	for _, when := range []string{"as the only one", "beside a later one"} {
		lose(t, config, "incarnations/1")
		if when == "beside a later one" && !firstHealth(t, config).Ready {
			t.Error("the storage is not ready")
		}
		if err := goOn(t, config); err != nil {
			t.Fatalf("%s: %v", when, err)
		}
	}
	lose(t, config, "")
	if goOn(t, config) == nil {
		t.Error("it went on in an empty bucket")
	}
}

// loseOnly deletes one object, and none whose name begins with its.
func loseOnly(t *testing.T, config *cluster.Config, lost string) {
	check(objects.Delete(t.Context(), config.Cluster+"/", func(name string) bool { return name == lost }))
}

func TestEitherObjectOfAnIncarnationMayBeLost(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	check(goOn(t, config))
	want := must(bucketOf(config).Get(t.Context(), "incarnations/2"))
	for _, lost := range []string{"incarnations/2", "incarnations/2.copy"} {
		for name, mend := range map[string]func(*external.Store){
			"the status": func(s *external.Store) {
				eventually(t, "the storage is redundant", func() bool { return s.Health(t.Context()).Redundant })
			},
			"fsck": func(s *external.Store) { must(s.Fsck(t.Context(), func(int, int) {})) },
		} {
			loseOnly(t, config, lost)
			s := open(t, config)
			if _, err := s.Head(timeLimit(t, 20*time.Second)); err != nil {
				t.Fatalf("without %s: %v", lost, err)
			}
			mend(s)
			eventually(t, name+" has made "+lost+" again", func() bool {
				got, _ := bucketOf(config).Get(t.Context(), lost)
				return bytes.Equal(got, want)
			})
		}
	}
}

// The gateway keeps serving, but would not once it or the database had restarted.
func TestTheStatusShowsThatBothObjectsOfTheIncarnationAreLost(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	check(goOn(t, config))
	s := open(t, config)
	must(s.Head(t.Context()))
	lose(t, config, "incarnations/2")
	if f := must(s.Fsck(t.Context(), func(int, int) {})); len(f.Problems) != 1 {
		t.Fatalf("fsck found %q", f.Problems)
	}
	eventually(t, "the status says so", func() bool {
		h := s.Health(t.Context())
		return !h.Redundant && strings.Contains(h.Stores[1].Detail, "store go-on")
	})
	check(goOn(t, config))
	must(open(t, config).Head(t.Context()))
}

func TestADamagedObjectOfAnIncarnationIsMadeAgain(t *testing.T) {
	t.Parallel()
	for name, use := range map[string]func(*external.Store) error{
		"fsck":  func(s *external.Store) error { _, err := s.Fsck(t.Context(), func(int, int) {}); return err },
		"go-on": func(s *external.Store) error { _, err := s.GoOn(t.Context()); return err },
	} {
		config, _ := withLog(t)
		check(goOn(t, config))
		size := len(must(bucketOf(config).Get(t.Context(), "incarnations/2"))) + len(store.Digest{})
		var mended atomic.Bool
		s := open(t, proxied(t, config, func(w http.ResponseWriter, r *http.Request) bool {
			if !strings.HasSuffix(r.URL.Path, "incarnations/2") || mended.Load() {
				return false
			}
			if r.Method == "PUT" {
				mended.Store(true)
				return false
			}
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			w.Write(make([]byte, size))
			return true
		}))
		if err := use(s); err != nil || !mended.Load() {
			t.Errorf("%s does not mend it: %v", name, err)
		}
	}
}
