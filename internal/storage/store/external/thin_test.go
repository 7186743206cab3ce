package external_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

// acceptIn accepts a request in a period, and returns its result.
func acceptIn(t *testing.T, s store.Store, v store.Version, id int, period int64) store.Finish {
	r := storetest.Request(id, v)
	r.Period.Time = period
	must(s.Accept(t.Context(), r, v))
	f := storetest.Results("proof", r)
	f.Sections, f.Period = [][]byte{[]byte("rows")}, r.Period
	rand.Read(f.Seed[:]) // as a scheduler does, so no two segments have one body
	return f
}

func maintainUntil(t *testing.T, s *external.Store, done func() bool) {
	t.Helper()
	maintaining, stop := context.WithTimeout(t.Context(), 5*time.Minute)
	go func() {
		defer stop()
		for maintaining.Err() == nil && !done() {
			time.Sleep(50 * time.Millisecond)
		}
	}()
	if s.Maintain(maintaining); !done() {
		t.Fatal("what has no key was not deleted")
	}
}

func TestABodyThatWasNeverCommittedIsThinnedToo(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	s, objects := open(t, config), must(bucket.Open(config.External.Blobs, config.Cluster, bucket.Once))
	conn := must(pgx.Connect(ctx, config.External.Database))
	defer conn.Close(ctx)
	rows := func(table string) (count int) {
		check(conn.QueryRow(ctx, `SELECT count(*) FROM sliceproof.`+table).Scan(&count))
		return count
	}
	f := acceptIn(t, s, storetest.Activate(ctx, s, "v1"), 1, 10)
	must(s.Finish(ctx, f))
	f.Seed[0]++ // as a second scheduler's would be, which comes too late
	must(s.Finish(ctx, f))
	has := func(part string) bool {
		return bytes.Contains(must(objects.Get(ctx, blobs.BodyName(store.BodyHash(must(f.Body()))))), []byte(part))
	}
	if rows("drafts") != 1 || !has("rows") {
		t.Fatal("there are drafts of", rows("drafts"), "bodies")
	}
	disposal := store.Disposal{Erased: []string{"insurer-01"}}
	must(s.Keyring(ctx, store.Keyring{ID: 1, Serial: 1, PlainIDs: true, Disposal: disposal}))
	maintainUntil(t, s, func() bool { return !has("rows") && has("proof") })

	must(s.Finish(ctx, store.Finish{Notices: [][]byte{{1}}, Expiry: store.Position{Time: 10, Segment: 1}}))
	disposal.Before = 20
	must(s.Keyring(ctx, store.Keyring{ID: 1, Serial: 2, PlainIDs: true, Disposal: disposal}))
	maintainUntil(t, s, func() bool { return !has("proof") && rows("drafts")+rows("tallies") == 0 })
	if rows("usage") != 1 {
		t.Error("the usage has expired too")
	}
}

func TestABodyThatWasNeverCommittedIsThinnedAfterTheDatabaseIsLost(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	s, objects := open(t, config), must(bucket.Open(config.External.Blobs, config.Cluster, bucket.Once))
	f := acceptIn(t, s, storetest.Activate(ctx, s, "v1"), 1, 10)
	must(s.Finish(ctx, f))
	f.Seed[0]++
	must(s.Finish(ctx, f))
	if check(s.Sweep(ctx)); len(objectsWith(t, config, blobs.AbandonedDrafts, "")) != 1 || objectsWith(t, config, blobs.PieceFolder, "") != nil {
		t.Error("the body that was committed still counts as a draft, or the other does not")
	}
	execute(t, config, `DROP SCHEMA sliceproof CASCADE`)
	s = open(t, config)
	must(s.GoOn(ctx))

	must(s.Keyring(ctx, store.Keyring{ID: 1, Serial: 1, PlainIDs: true, Disposal: store.Disposal{Erased: []string{"insurer-01"}}}))
	maintainUntil(t, s, func() bool { return must(s.Segment(ctx, 1)).Sections[0] == nil }) // drafts are thinned before segments
	if bytes.Contains(must(objects.Get(ctx, blobs.BodyName(store.BodyHash(must(f.Body()))))), []byte("rows")) {
		t.Error("the bucket still has the erased tenant's rows")
	}
}

func TestWhatHasExpiredStaysSoThroughEveryRepair(t *testing.T) {
	t.Parallel()
	config, ctx, dir := found(t, shared.Primary), t.Context(), t.TempDir()
	s := open(t, config)
	v := storetest.Activate(ctx, s, "v1")
	finish := func(id int, period int64) { must(s.Finish(ctx, acceptIn(t, s, v, id, period))) }
	finish(2, 10)
	first := storetest.Request(1, v)
	first.Period.Time, first.Accepted = 10, time.Unix(0, 10)
	must(s.Accept(ctx, first, v))
	before := must(backUp(t, s, t.TempDir())) // which has that one open
	finish(1, 10)
	must(s.Finish(ctx, store.Finish{Notices: [][]byte{{1}}, Expiry: store.Position{Time: 10, Segment: 2}}))
	finish(2, 30)
	must(s.Keyring(ctx, store.Keyring{ID: 1, Serial: 1, PlainIDs: true, Disposal: store.Disposal{Before: 20, Inputs: 20, Erased: []string{"insurer-01"}}}))
	maintainUntil(t, s, func() bool { return must(s.Segment(ctx, 4)).Sections[0] == nil })

	expect := func(when string, config *cluster.Config) {
		s := open(t, config)
		if f := must(s.Fsck(ctx, func(int, int) {})); stateOf(t, s, 1) != store.Absent || stateOf(t, s, 2) != store.Decided || len(f.Problems) > 0 {
			t.Fatalf("%s, an ID has the wrong state, or fsck finds %q", when, f.Problems)
		}
	}
	if expect("once it is thinned", config); !must(s.Segment(ctx, 2)).Expired() || must(s.Segment(ctx, 4)).Expired() {
		t.Error("other segments were thinned than had expired")
	}
	must(s.GoOn(ctx))
	expect("after a go-on", config)
	other := found(t, shared.Primary)
	check(must(backUp(t, open(t, config), dir)).Restore(ctx, other.Cluster, external.Loader{Store: open(t, other)}, false))
	expect("in a new cluster", other)
	execute(t, config, `DROP SCHEMA sliceproof CASCADE`)
	check(before.Restore(ctx, config.Cluster, external.Loader{Store: open(t, config)}, true))
	expect("after an earlier backup's restore beside the bucket", config)
}

// twoTenants makes a segment with rows of each, and returns the name of its body.
func twoTenants(t *testing.T, s store.Store) string {
	v := storetest.Activate(t.Context(), s, "v1")
	first, second := storetest.Request(1, v), storetest.Request(2, v)
	second.Header.Key.Tenant = "insurer-02"
	must(s.Accept(t.Context(), first, v))
	must(s.Accept(t.Context(), second, v))
	f := storetest.Results("proof", first, second)
	f.Sections = [][]byte{[]byte("first rows"), []byte("second rows")}
	must(s.Finish(t.Context(), f))
	return blobs.BodyName(store.BodyHash(must(f.Body())))
}

func erase(t *testing.T, s store.Store, tenants ...string) {
	must(s.Keyring(t.Context(), store.Keyring{ID: 1, Serial: uint64(len(tenants)), Disposal: store.Disposal{Erased: tenants}}))
}

func TestALateWriteBringsNoErasedRowsBack(t *testing.T) {
	t.Parallel()
	config, late := found(t, shared.Primary), make(chan *http.Request, 1)
	var held atomic.Bool
	s := open(t, proxied(t, config, func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodPut || !strings.Contains(r.URL.Path, "bodies/") || held.Swap(true) {
			return false
		}
		again := must(http.NewRequest(r.Method, "http://"+r.Host+r.RequestURI, bytes.NewReader(must(io.ReadAll(r.Body)))))
		again.Header = r.Header.Clone()
		late <- again
		w.WriteHeader(http.StatusGatewayTimeout)
		return true
	}))
	twoTenants(t, open(t, config))
	erase(t, s, "insurer-01")
	maintainUntil(t, s, func() bool { return len(late) > 0 })
	erase(t, s, "insurer-01", "insurer-02")
	gone := func() bool { return objectsWith(t, config, "bodies/", " rows") == nil }
	maintainUntil(t, s, gone)
	if must(http.DefaultClient.Do(<-late)).Body.Close(); !gone() {
		t.Error("the second tenant's rows are back")
	}
}

// An operator mends a lost object from a copy that is older than the erasure.
func TestAnObjectThatIsPutBackIsThinnedAgain(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	s, objects := open(t, config), bucketOf(config)
	name := twoTenants(t, s)
	whole := must(objects.Get(ctx, name))
	erase(t, s, "insurer-01")
	gone := func() bool { return objectsWith(t, config, "bodies/", "first rows") == nil }
	maintainUntil(t, s, func() bool { return countRows(t, config, `state WHERE record->>'Erased' = '1'`) == 1 })
	check(objects.Put(ctx, name, whole))
	if must(s.Fsck(ctx, func(int, int) {})); !gone() {
		t.Fatal("fsck has left the erased rows")
	}
	check(objects.Put(ctx, name, whole))
	maintainUntil(t, s, gone)
}

// PostgreSQL refuses to delete from a published table whose rows it can't name to the subscribers.
func TestAPublicationOfAllTablesStopsNoDeletion(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	admin := must(pgx.Connect(ctx, shared.Primary.AdminURL(config.Cluster)))
	defer admin.Close(ctx)
	must(admin.Exec(ctx, `CREATE PUBLICATION everything FOR ALL TABLES`))
	rows := must(admin.Query(ctx, `SELECT tablename FROM pg_tables WHERE schemaname = 'sliceproof'`))
	for _, table := range must(pgx.CollectRows(rows, pgx.RowTo[string])) {
		if _, err := admin.Exec(ctx, `DELETE FROM sliceproof.`+table+` WHERE false`); err != nil {
			t.Fatal(err)
		}
	}
	s := open(t, config)
	must(s.Finish(ctx, acceptIn(t, s, storetest.Activate(ctx, s, "v1"), 1, 10)))
	expireAll(t, s)
}
