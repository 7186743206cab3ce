//go:build linux

package external_test

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/postgres"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
	"github.com/sliceproof/sliceproof/test/checker/servers"
)

// likeAurora starts a server with no standby, on which the role may not ask about the write-ahead log.
func likeAurora(t *testing.T) (servers.Database, *cluster.Config) {
	t.Parallel()
	lone := startLone(t)
	config := newConfig(t, lone)
	admin := must(pgx.Connect(t.Context(), lone.AdminURL(config.Cluster)))
	defer admin.Close(t.Context())
	must(admin.Exec(t.Context(), `REVOKE EXECUTE ON FUNCTION pg_current_wal_insert_lsn, pg_current_wal_lsn, pg_stat_get_wal_senders FROM PUBLIC`))
	return lone, config
}

func startLone(t *testing.T, settings ...string) servers.Database {
	lone := servers.Database{Dir: filepath.Join(t.TempDir(), "lone"), Host: "127.0.0.1", Port: must(deploy.FreePort())}
	check(lone.Init())
	t.Cleanup(must(servers.Start(lone.Argv(settings...), lone.Dir+".log")))
	check(lone.AddRole(t.Context()))
	return lone
}

func TestATrialAsksNothingOfTheWriteAheadLog(t *testing.T) {
	_, config := likeAurora(t)
	config.External.Trial = true
	if err := open(t, config).Found(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestReplicatedDisksNeedTheOperatorsWordAndFsync(t *testing.T) {
	server, config := likeAurora(t)
	if err := open(t, config).Found(t.Context()); !errors.Is(err, postgres.ErrUnsafe) || !strings.Contains(err.Error(), "--replicated-disks") {
		t.Fatalf("without the operator's word: %v", err)
	}
	config.External.ReplicatedDisks = true
	s := open(t, config)
	check(s.Found(t.Context()))
	v := storetest.Activate(t.Context(), s, "v1")
	must(s.Accept(t.Context(), storetest.Request(1, v), v))
	eventually(t, "it is redundant", func() bool { return s.Health(t.Context()).Redundant })

	check(server.Set(t.Context(), "fsync", "off"))
	ctx, cancel := context.WithTimeout(t.Context(), hang)
	defer cancel()
	if health := awaitDetail(ctx, s, "fsync is off"); health.Ready || ctx.Err() != nil {
		t.Errorf("with fsync off: %+v", health)
	}
}

func TestTheStandbyIsSeenThroughPgBouncer(t *testing.T) {
	pair := ownPair(t)
	pooled, stop, err := pair.Primary.StartPooler(t.Context(), must(deploy.FreePort()))
	check(err)
	t.Cleanup(stop)
	if err := open(t, newConfig(t, pooled)).Found(t.Context()); err != nil {
		t.Fatal(err)
	}
	pair.Primary = pooled
	confirmsNothing(t, pair, "walreceiver", func() { freeze(t, pair.Standby, "walreceiver") })
}
