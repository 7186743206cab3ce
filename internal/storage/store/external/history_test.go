//go:build linux

package external_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
	"github.com/sliceproof/sliceproof/test/checker/servers"
)

func execute(t *testing.T, config *cluster.Config, sql string) {
	conn := must(pgx.Connect(t.Context(), config.External.Database))
	defer conn.Close(t.Context())
	must(conn.Exec(t.Context(), sql))
}

// snapshot copies every table, and returns a function that puts the copies back.
func snapshot(t *testing.T, config *cluster.Config) (restore func()) {
	const eachTable = `DO $$ DECLARE name text; BEGIN
		FOR name IN SELECT tablename FROM pg_tables WHERE schemaname = 'sliceproof' LOOP EXECUTE format('%s', name); END LOOP; END $$`
	execute(t, config, `CREATE SCHEMA copy;`+fmt.Sprintf(eachTable, `CREATE TABLE copy.%1$I AS TABLE sliceproof.%1$I`))
	return func() {
		execute(t, config, fmt.Sprintf(eachTable, `DELETE FROM sliceproof.%1$I; INSERT INTO sliceproof.%1$I TABLE copy.%1$I`))
	}
}

// decide accepts and finishes a request for each ID, in a segment each.
func decide(t *testing.T, s store.Store, v store.Version, ids ...int) {
	for _, id := range ids {
		must(s.Accept(t.Context(), storetest.Request(id, v), v))
		must(s.Finish(t.Context(), storetest.Results("proof", storetest.Request(id, v))))
	}
}

func stateOf(t *testing.T, s store.Store, id int) store.State {
	return must(s.Read(t.Context(), storetest.Request(id, store.Version{}).Header.Key)).State
}

// refuses demands that a read has no answer, and that the health says why.
func refuses(t *testing.T, s store.Store, why string) {
	t.Helper()
	unanswered(t, func(ctx context.Context) error { _, err := s.Read(ctx, store.Key{}); return err },
		func(ctx context.Context) { awaitDetail(ctx, s, why) })
}

func TestAGatewayNoticesLostCommitsAndTellsTheOthers(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	s := open(t, config)
	v := storetest.Activate(t.Context(), s, "v1")
	restore := snapshot(t, config)
	must(s.Accept(t.Context(), storetest.Request(1, v), v))
	restore()
	refuses(t, s, "a gateway had seen")
	refuses(t, open(t, config), "a gateway had seen")
}

// No outcome is among the lost commits, and no gateway has kept running.
func TestANewGatewayNoticesAnyLostChange(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(context.Context, store.Store, store.Version){
		"an acceptance": func(ctx context.Context, s store.Store, v store.Version) {
			must(s.Accept(ctx, storetest.Request(1, v), v))
		},
		"a publication": func(ctx context.Context, s store.Store, v store.Version) { check(s.Publish(ctx, "other", v.Model)) },
		"a switch": func(ctx context.Context, s store.Store, v store.Version) {
			check(storetest.Switch(ctx, s, v.Model))
		},
		"a revocation": func(ctx context.Context, s store.Store, _ store.Version) {
			must(s.Tokens(ctx, store.Tokens{Revoked: map[string]bool{"token": true}}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := found(t, shared.Primary)
			s := open(t, config)
			v := storetest.Activate(t.Context(), s, "v1")
			restore := snapshot(t, config)
			change(t.Context(), s, v)
			restore()
			refuses(t, open(t, config), "that the bucket has marked")
			check(goOn(t, config))
			decide(t, open(t, config), v, 2)
		})
	}
}

// The request is committed, but only the database knows of it. A read must not confirm it either.
func TestARequestIsNotConfirmedBeforeItsMarker(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	v := storetest.Activate(t.Context(), open(t, config), "v1")
	refused := make(chan struct{})
	s := open(t, proxied(t, config, func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodPut {
			return false
		}
		w.WriteHeader(http.StatusServiceUnavailable)
		select {
		case refused <- struct{}{}:
		default:
		}
		return true
	}))
	r := storetest.Request(1, v)
	for _, call := range []func(context.Context) error{
		func(ctx context.Context) error { _, err := s.Accept(ctx, r, v); return err },
		func(ctx context.Context) error { _, err := s.Read(ctx, r.Header.Key); return err },
	} {
		unanswered(t, call, func(ctx context.Context) {
			for range 3 {
				select {
				case <-refused:
				case <-ctx.Done():
				}
			}
		})
	}
}

func TestGoOnKeepsEveryOutcome(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	s := open(t, config)
	bound := s.UntilNewIncarnation(t.Context())
	v := storetest.Activate(t.Context(), s, "v1")
	decide(t, s, v, 1)
	must(s.Accept(t.Context(), storetest.Request(2, v), v))
	must(s.Accept(t.Context(), storetest.Request(3, v), v))
	restore := snapshot(t, config)
	decide(t, s, v, 2, 4)
	must(s.Accept(t.Context(), storetest.Request(5, v), v))
	restore()
	refuses(t, open(t, config), "lacks segment 2") // a new process has only the bucket to tell it

	if head := must(open(t, config).GoOn(t.Context())); head.Number != 3 {
		t.Fatalf("went on from segment %d", head.Number)
	}
	if _, err := s.Head(t.Context()); err == nil || !errors.Is(context.Cause(bound), store.ErrNewIncarnation) {
		t.Errorf("a gateway of the old incarnation got %v", err)
	}
	s = open(t, config)
	for id, want := range map[int]store.State{1: store.Decided, 2: store.Decided, 3: store.Open, 4: store.Decided, 5: store.Open} {
		if got := stateOf(t, s, id); got != want {
			t.Errorf("request %d is in state %d", id, got)
		}
	}
	decide(t, s, v, 3)
	if f := must(s.Fsck(t.Context(), func(int, int) {})); len(f.Problems) > 0 || f.Outcomes != 4 {
		t.Errorf("fsck found %+v", f)
	}
}

func TestGoOnFromAnEmptyDatabase(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	s := open(t, config)
	decide(t, s, storetest.Activate(t.Context(), s, "v1"), 1, 2)
	execute(t, config, `DROP SCHEMA sliceproof CASCADE`)
	s = open(t, config)
	refuses(t, s, "it is empty")
	must(s.GoOn(t.Context()))
	if stateOf(t, s, 2) != store.Decided || must(s.Incarnation(t.Context())).Counter != 2 {
		t.Error("the outcome is lost, or the incarnation is not new")
	}
}

func TestADatabaseOfAnOldIncarnationIsRefused(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	restore := snapshot(t, config)
	must(open(t, config).GoOn(t.Context()))
	restore()
	refuses(t, open(t, config), "2 has begun")
}

// A scheduler commits a segment, and pauses. The database is restored and goes on, and the marker comes late.
func TestASegmentThatLosesItsMarkerIsNeverShown(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	objects := must(bucket.Open(config.External.Blobs, config.Cluster, bucket.Once))
	s := open(t, config)
	v := storetest.Activate(t.Context(), s, "v1")
	restore := snapshot(t, config)
	decide(t, s, v, 1)
	late := must(objects.Get(t.Context(), "heads/000000000001"))

	// The same database, with a bucket that has no marker yet.
	restore()
	config.External.Blobs = strings.Replace(config.External.Blobs, "?", "/other?", 1)
	other := must(bucket.Open(config.External.Blobs, config.Cluster, bucket.Once))
	s = open(t, config)
	check(s.Found(t.Context()))
	decide(t, s, v, 2)
	name := fmt.Sprintf("segments/000000000001-%x", late)
	for _, name := range []string{name, must(objects.Next(t.Context(), "bodies/", ""))} {
		check(other.Put(t.Context(), name, must(objects.Get(t.Context(), name))))
	}
	check(other.Put(t.Context(), "heads/000000000001", late))

	s = open(t, config)
	if status, err := s.Read(t.Context(), storetest.Request(2, v).Header.Key); err == nil {
		t.Fatalf("an outcome off the marked chain was shown: %+v", status)
	}
	must(s.GoOn(t.Context()))
	if s = open(t, config); stateOf(t, s, 1) != store.Decided || stateOf(t, s, 2) != store.Absent {
		t.Error("the database does not follow the markers")
	}
}

func TestOnlyASegmentThatAHeadLeadsToIsServed(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	s := open(t, config)
	orphan, head := (&store.Segment{Number: 1, Payload: []byte("a deposed scheduler's")}).Encode()
	putSegment(t, config, head, orphan)
	decide(t, s, storetest.Activate(t.Context(), s, "v1"), 1)
	if segment := must(open(t, config).Segment(t.Context(), 1)); string(segment.Payload) != "proof" {
		t.Errorf("segment 1 is %q", segment.Payload)
	}
}

func TestFsckFindsDamage(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	s, objects := open(t, config), must(bucket.Open(config.External.Blobs, config.Cluster, bucket.Once))
	decide(t, s, storetest.Activate(t.Context(), s, "v1"), 1, 2, 3)
	execute(t, config, `UPDATE sliceproof.outcomes SET segment = 2 WHERE segment = 3`)
	check(objects.Put(t.Context(), "heads/000000000002", nil))
	first := must(objects.Get(t.Context(), "heads/000000000001"))
	check(objects.Put(t.Context(), fmt.Sprintf("segments/%012d-%x", 1, first), []byte("other bytes")))
	if f := must(s.Fsck(t.Context(), func(int, int) {})); len(f.Problems) != 3 {
		t.Errorf("fsck found %q", f.Problems)
	}
}

// The database goes back while an acceptance's marker is on its way, so the first gateway to compare finds nothing
// amiss. That one then makes more commits than were lost, and a marker of the same name.
func TestALossIsNoticedThoughOthersHaveCommittedSince(t *testing.T) {
	pair := ownPair(t)
	config := found(t, pair.Primary)
	v := storetest.Activate(t.Context(), open(t, config), "v1")
	restore := snapshot(t, config)
	sent, arrive := make(chan struct{}), make(chan struct{})
	noteSent := sync.OnceFunc(func() { close(sent) })
	slow := open(t, proxied(t, config, func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut {
			noteSent()
			<-arrive
		}
		return false
	}))
	ctx, giveUp := context.WithTimeout(t.Context(), hang)
	defer giveUp()
	accepted := make(chan error, 1)
	go func() { _, err := slow.Accept(ctx, storetest.Request(1, v), v); accepted <- err; giveUp() }()
	<-sent

	restore()
	pair.StopPrimary()
	pair.StopPrimary = must(servers.Start(pair.Primary.Argv(), pair.Primary.Dir+".log"))
	other := open(t, config)
	must(other.Accept(t.Context(), storetest.Request(2, v), v))
	for range 10 {
		must(other.Head(t.Context()))
	}
	close(arrive)
	awaitDetail(ctx, other, "a gateway had seen")
	giveUp()
	if err := <-accepted; err == nil {
		t.Error("a request that was lost has been confirmed")
	}
	refuses(t, other, "a gateway had seen")
}
