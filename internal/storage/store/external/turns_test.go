//go:build linux

package external_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/role/gateway/contact"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

func slowCommits(t *testing.T, config *cluster.Config, seconds float64) {
	execute(t, config, fmt.Sprintf(`CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(%v); RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER slow AFTER UPDATE OF counter ON sliceproof.state INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slow()`, seconds))
}

func TestASlowDatabaseIsBusyAndNotLost(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	s := open(t, config)
	v := storetest.Activate(ctx, s, "v1")
	slowCommits(t, config, 2.2)
	must(s.Head(ctx))
	soon, cancel := context.WithTimeout(ctx, limit.StoreTime)
	defer cancel()
	if _, err := s.Accept(soon, storetest.Request(1, v), v); !errors.Is(err, store.ErrBusy) {
		t.Errorf("a request that might not be confirmed in time got %v", err)
	}
	if contact.New(s).Slack() < 4*time.Second {
		t.Error("the gateway would give up each reading of the tokens")
	}
	eventually(t, "the status says slow", func() bool {
		must(s.Head(ctx))
		database := s.Health(ctx).Stores[0]
		return database.Phase == store.Serving && strings.Contains(database.Detail, "slow")
	})
}

func TestADatabaseThatSuddenlySlowsIsBusyAndNotLost(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "T3")
	config, ctx := found(t, shared.Primary), t.Context()
	s := open(t, config)
	v := storetest.Activate(ctx, s, "v1")
	slowCommits(t, config, 4)
	soon, cancel := context.WithTimeout(ctx, limit.StoreTime)
	defer cancel()
	if _, err := s.Accept(soon, storetest.Request(1, v), v); err != nil && !errors.Is(err, store.ErrBusy) {
		t.Errorf("the first request got %v", err)
	}
}

// A gateway may answer busy only once it has read that the ID is new.
func TestAVerySlowDatabaseAnswersAReadInTime(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	s := open(t, config)
	must(s.Head(ctx))
	slowCommits(t, config, 4.5)
	must(s.Head(ctx))
	go s.Head(ctx) // as the heartbeat does
	time.Sleep(100 * time.Millisecond)
	const clientsPatience = 15 * time.Second
	soon, cancel := context.WithTimeout(ctx, min(limit.StoreTime+contact.New(s).Slack(), clientsPatience))
	defer cancel()
	if _, err := s.Read(soon, store.Key{ID: "new"}); err != nil {
		t.Error(err)
	}
}

func TestABucketWhoseWritesAreSlowIsReady(t *testing.T) {
	t.Parallel()
	s := &candidate{Store: open(t, proxied(t, found(t, shared.Primary), func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == "PUT" {
			time.Sleep(2200 * time.Millisecond)
		}
		return false
	}))}
	check(s.PutFile(t.Context(), store.Digest{}, "name", nil))
	ready := 0
	eventually(t, "it stays ready", func() bool {
		s.elect(t, "only")
		if ready++; !s.Health(t.Context()).Ready {
			ready = 0
		}
		return ready == 4
	})
}

// Each commit takes 300 ms, so with a transaction for each call these would take half a minute, and most would time out.
func TestCallsThatWaitShareASlowCommit(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	s := open(t, config)
	must(s.Head(t.Context()))
	slowCommits(t, config, 0.3)
	conn := must(pgx.Connect(t.Context(), config.External.Database))
	defer conn.Close(t.Context())
	commits := func() (n int) {
		check(conn.QueryRow(t.Context(), `SELECT counter FROM sliceproof.state`).Scan(&n))
		return n
	}
	const each = 25
	before := commits()
	var calls sync.WaitGroup
	for i := range each {
		calls.Go(func() { must(s.Catalog(t.Context())) })
		calls.Go(func() { must(s.Tokens(t.Context(), store.Tokens{})) })
		calls.Go(func() { must(s.Elect(t.Context(), store.ElectRequest{Holder: "gateway", Token: "token"})) })
		calls.Go(func() { check(s.PutCached(t.Context(), store.Digest{}, fmt.Sprint(i), []byte{byte(i)})) })
	}
	calls.Wait()
	if n := commits() - before; n > each {
		t.Errorf("%d calls took %d commits", 4*each, n)
	}
	if leader := must(s.Elect(t.Context(), store.ElectRequest{})); leader.Heartbeat < each {
		t.Errorf("%d of %d renewals took effect", leader.Heartbeat, each)
	}
}

// Each cancellation needs a transaction of its own.
func TestOneTenantsCallsAboutJobsHoldUpNobodyElse(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	s := open(t, config)
	v := storetest.Activate(t.Context(), s, "v1")
	slowCommits(t, config, 0.05)
	const flood = 600
	var answered atomic.Int32
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range flood {
		calls.Go(func() { s.CancelJob(ctx, store.Key{Tenant: "loud", ID: "night"}, time.Now()); answered.Add(1) })
	}
	eventually(t, "the flood is under way", func() bool { return answered.Load() > 2 })
	must(s.Accept(ctx, storetest.Request(1, v), v))
	must(s.BeginUpload(ctx, "quiet"))
	if n := answered.Load(); n == flood {
		t.Errorf("the others waited for all %d cancellations", n)
	}
}

// Each of these reads the tokens and writes them back, so two in one transaction would lose a change.
func TestChangesMadeAtOnceAreAllKept(t *testing.T) {
	t.Parallel()
	s := open(t, found(t, shared.Primary))
	var calls sync.WaitGroup
	for i := range 20 {
		calls.Go(func() { must(s.Tokens(t.Context(), store.Tokens{Revoked: map[string]bool{fmt.Sprint(i): true}})) })
	}
	calls.Wait()
	if revoked := must(s.Tokens(t.Context(), store.Tokens{})).Revoked; len(revoked) != 20 {
		t.Errorf("only %v are revoked", revoked)
	}
}

// Callers leave at every stage of a transaction that they share. The race detector sees if it then writes to their variables.
func TestACallerWhoLeavesDisturbsNoOther(t *testing.T) {
	t.Parallel()
	s := open(t, found(t, shared.Primary))
	check(s.PutCached(t.Context(), store.Digest{}, "name", []byte("value")))
	var calls sync.WaitGroup
	for i := range 8 {
		calls.Go(func() {
			for j := range 30 {
				ctx, cancel := context.WithTimeout(t.Context(), []time.Duration{hang, time.Duration(j) * 200 * time.Microsecond}[i%2])
				value, err := s.Cached(ctx, store.Digest{}, "name")
				if cancel(); string(value) != "value" && (err == nil || i%2 == 0) {
					t.Errorf("the read gave %q and %v", value, err)
				}
			}
		})
	}
	calls.Wait()
}

// If a transaction held the row until the standby answered, a slow standby's delay would add up over the gateways.
func TestGatewaysWaitForTheStandbySideBySide(t *testing.T) {
	pair := ownPair(t)
	config := found(t, pair.Primary)
	var gateways []store.Store
	for i := range 6 {
		gateways = append(gateways, open(t, config))
		must(gateways[i].Head(t.Context()))
	}
	pair.StopStandby()
	ctx, cancel := context.WithTimeout(t.Context(), hang)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	for _, s := range gateways {
		calls.Go(func() {
			if _, err := s.Head(ctx); err == nil {
				t.Error("a read was answered with no standby")
			}
		})
	}
	if err := pair.Primary.Await(ctx, `SELECT count(*) >= 6 FROM pg_stat_activity WHERE wait_event = 'SyncRep'`); err != nil {
		t.Error(err)
	}
}
