//go:build linux

package external_test

// These tests lose a database while work is open.

import (
	"context"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

const copies = "pieces/open/"

// eachLoss plays a scene three times. The function that it is given takes the database back to the scene's start, or to nothing, and goes on.
func eachLoss(t *testing.T, scene func(t *testing.T, config *cluster.Config, v store.Version, loseDatabase func())) {
	t.Parallel()
	for _, way := range []string{"an old database", "an empty database", "a restore"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			config := found(t, shared.Primary)
			s := open(t, config)
			v := storetest.Activate(t.Context(), s, "v1")
			goBack, backup := snapshot(t, config), must(backUp(t, s, t.TempDir()))
			scene(t, config, v, func() {
				if way == "an old database" {
					goBack()
				} else {
					emptyDatabase(t, config)
				}
				if way == "a restore" {
					check(backup.Restore(t.Context(), config.Cluster, external.Loader{Store: open(t, config)}, true))
				} else {
					check(goOn(t, config))
				}
			})
		})
	}
}

func TestOpenWorkOutlastsTwoLossesOfItsDatabase(t *testing.T) {
	eachLoss(t, func(t *testing.T, config *cluster.Config, v store.Version, loseDatabase func()) {
		s, ctx := open(t, config), t.Context()
		requests := []store.Request{storetest.Request(1, v), storetest.Request(2, v), storetest.Request(3, v)}
		must(s.AcceptAll(ctx, requests[:2], v))
		must(s.Finish(ctx, storetest.Results("proof", requests[0])))
		begun, cancelled := acceptJob(t, s, "begun", v, 2), acceptJob(t, s, "cancelled", v, 1)
		acceptJob(t, s, "waiting", v, 1)
		decideLines(t, s, begun, 10, 1)
		must(s.CancelJob(ctx, cancelled.Key, cancelled.Accepted))
		must(s.Accept(ctx, requests[2], v))
		rival := requests[2]
		rival.Header.Fingerprint[0]++
		must(s.Accept(ctx, rival, v))
		jobs := must(s.ListJobs(ctx, "insurer-01", 0, 9))
		for range 2 {
			loseDatabase()
			s = open(t, config)
			if got := must(store.Listing(ctx, s)).Accepted; !reflect.DeepEqual(codec.Marshal(got), codec.Marshal(requests[1:])) {
				t.Fatalf("the open requests are %+v", got)
			}
			if got := must(s.ListJobs(ctx, "insurer-01", 0, 9)); !reflect.DeepEqual(got, jobs) {
				t.Fatalf("the jobs are\n%+v\nand were\n%+v", got, jobs)
			}
		}
		must(s.Finish(ctx, storetest.Results("proof", requests[1:]...)))
		if decideLines(t, s, begun, 10, 2); must(s.Job(ctx, begun.Key)).Done != 2 || stateOf(t, s, 3) != store.Decided {
			t.Error("the work has not ended")
		}
	})
}

// The gateway that committed the work gets no further, as if it were killed.
func TestWorkThatAnotherGatewayConfirmsOutlastsItsDatabase(t *testing.T) {
	eachLoss(t, func(t *testing.T, config *cluster.Config, v store.Version, loseDatabase func()) {
		s, ctx := open(t, config), t.Context()
		r, j := storetest.Request(1, v), storetest.Upload(ctx, s, "night", v, 1)
		first := open(t, proxied(t, config, func(w http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodPut {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			return r.Method == http.MethodPut
		}))
		unanswered(t, func(ctx context.Context) error { _, err := first.Accept(ctx, r, v); return err }, func(context.Context) {
			eventually(t, "the request is committed", func() bool { return countRows(t, config, "open_requests") == 1 })
		})
		unanswered(t, func(ctx context.Context) error { _, err := first.AcceptJob(ctx, j, v); return err }, func(context.Context) {
			eventually(t, "the job is committed", func() bool { return countRows(t, config, "jobs") == 1 })
		})
		if stateOf(t, s, 1) != store.Open || !must(s.Job(ctx, j.Key)).Open() {
			t.Fatal("the work is not open")
		}
		loseDatabase()
		if s = open(t, config); stateOf(t, s, 1) != store.Open {
			t.Error("the request is lost")
		}
		if got, err := s.Job(ctx, j.Key); err != nil || !got.Open() {
			t.Errorf("the job is %+v: %v", got, err)
		}
	})
}

func TestAFinishedJobStaysCancelled(t *testing.T) {
	eachLoss(t, func(t *testing.T, config *cluster.Config, v store.Version, loseDatabase func()) {
		s, ctx := open(t, config), t.Context()
		j := acceptJob(t, s, "night", v, 2)
		decideLines(t, s, j, 10, 1)
		must(s.CancelJob(ctx, j.Key, j.Accepted))
		decideLines(t, s, j, 10, 2)
		for range 2 {
			check(s.Sweep(ctx))
			loseDatabase()
			s = open(t, config)
			if got := must(s.ListJobs(ctx, j.Key.Tenant, 0, 9)); len(got) != 1 || !got[0].Cancelled || got[0].Lost || got[0].Done != 2 {
				t.Fatalf("the jobs are %+v", got)
			}
		}
	})
}

// The expired segment no longer says which of the two requests it decided. The bucket has the copies of both, as a replica may.
func TestAnExpiryLeavesItKnownWhichRequestIsOpen(t *testing.T) {
	t.Parallel()
	for _, hasCopies := range []bool{true, false} {
		config, ctx := found(t, shared.Primary), t.Context()
		s := open(t, proxied(t, config, func(_ http.ResponseWriter, r *http.Request) bool {
			return r.Method == http.MethodDelete && strings.Contains(r.URL.Path, copies)
		}))
		v := storetest.Activate(ctx, s, "v1")
		slow, quick := storetest.Request(1, v), acceptIn(t, s, v, 2, 10)
		slow.Accepted, slow.Period.Time = time.Unix(0, 5), 30
		must(s.Accept(ctx, slow, v))
		goBack := snapshot(t, config)
		must(s.Finish(ctx, quick))
		if expireAll(t, s); hasCopies {
			emptyDatabase(t, config)
		} else {
			goBack()
			lose(t, config, copies)
		}
		check(goOn(t, config))
		if s = open(t, config); stateOf(t, s, 1) != store.Open || stateOf(t, s, 2) != store.Absent {
			t.Errorf("with copies %v, the open request is gone, or the one that had ended is back", hasCopies)
		}
	}
}

func TestOnlyOpenWorkKeepsItsCopy(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	s := open(t, config)
	v := storetest.Activate(ctx, s, "v1")
	must(s.Accept(ctx, storetest.Request("slow", v), v))
	acceptJob(t, s, "slow-job", v, 1)
	decide(t, s, v, 1)
	decideLines(t, s, acceptJob(t, s, "quick-job", v, 1), 10, 1)
	for range 2 { // the second time, in a new incarnation
		check(s.Sweep(ctx))
		if all, slow := objectsWith(t, config, copies, ""), objectsWith(t, config, copies, "slow"); len(all) != 2 || len(slow) != 2 {
			t.Fatalf("the copies are %q, of which %q have open work", all, slow)
		}
		check(goOn(t, config))
		s = open(t, config)
	}
}

// A go-on has done without the request, and its ID has answered 404. A replica then gets the copy.
func TestALateCopyOfAnEarlierIncarnationOpensNothing(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	s := open(t, config)
	v := storetest.Activate(ctx, s, "v1")
	must(s.Accept(ctx, storetest.Request(1, v), v))
	name := objectsWith(t, config, copies, "")[0]
	late := must(bucketOf(config).Get(ctx, name))
	lose(t, config, copies)
	for range 2 {
		emptyDatabase(t, config)
		if check(goOn(t, config)); stateOf(t, open(t, config), 1) != store.Absent {
			t.Error("the request is back")
		}
		check(bucketOf(config).Put(ctx, name, late))
	}
}

// Served time begins again in an empty database. So a later request's stamp may be below an earlier database's counter.
func TestReopenedWorkDoesNotExpireByAnOldDatabasesServedTime(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	for range 2 { // which wins the election, and then saves the count
		must(open(t, config).Elect(ctx, store.ElectRequest{Holder: "scheduler-1", Token: "token", Standing: store.Standing{Served: 2 * time.Hour}}))
	}
	goBack := snapshot(t, config)
	emptyDatabase(t, config)
	check(goOn(t, config))
	s := open(t, config)
	v := storetest.Activate(ctx, s, "v1")
	r := storetest.Request(1, v)
	r.Expires = time.Hour
	must(s.Accept(ctx, r, v))
	goBack()
	check(goOn(t, config))
	s = open(t, config)
	if served := must(s.Elect(ctx, store.ElectRequest{})).Served; served != 0 || stateOf(t, s, 1) != store.Open {
		t.Errorf("the request is in state %d, and has already lost %v of its hour", stateOf(t, s, 1), served)
	}
}
