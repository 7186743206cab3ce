package postgres

// This file chooses among the URL's hosts. pgx takes the first that can write, and stops at one that lacks the database or the role.
// But a deposed primary can write, and so can a server that has come back empty.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// Host names the host that new connections try first.
func (db *DB) Host() uint32 { return db.turn.Load() }

// PassOver drops the connections, and has new ones begin at the next host, unless that has been done since Host gave this one.
func (db *DB) PassOver(host uint32) {
	if db.turn.CompareAndSwap(host, host+1) {
		db.Pool.Reset()
	}
}

// IsUnfit reports whether an error is a server's refusal, or shows it to be unsafe. Another of the hosts may be the right one.
func IsUnfit(err error) bool {
	_, refused := errors.AsType[*pgconn.PgError](err)
	return refused || errors.Is(err, ErrUnsafe) || errors.Is(err, errAlone)
}

// hostsOf returns the ways to each host. One may be listed twice, with TLS and then without.
func hostsOf(c *pgconn.Config) (hosts [][]*pgconn.FallbackConfig) {
	all := append([]*pgconn.FallbackConfig{{Host: c.Host, Port: c.Port, TLSConfig: c.TLSConfig}}, c.Fallbacks...)
	for i, h := range all {
		if i == 0 || h.Host != all[i-1].Host || h.Port != all[i-1].Port {
			hosts = append(hosts, nil)
		}
		hosts[len(hosts)-1] = append(hosts[len(hosts)-1], h)
	}
	return hosts
}

func useHosts(c *pgconn.Config, hosts ...[]*pgconn.FallbackConfig) {
	all := slices.Concat(hosts...)
	c.Host, c.Port, c.TLSConfig, c.Fallbacks = all[0].Host, all[0].Port, all[0].TLSConfig, all[1:]
}

// rotateHosts moves so many hosts from the front to the back.
func rotateHosts(c *pgconn.Config, turn uint32) {
	hosts := hostsOf(c)
	first := int(turn) % len(hosts)
	useHosts(c, slices.Concat(hosts[first:], hosts[:first])...)
}

// Connect returns a connection of the caller's own, for setting the database up. It refuses one that could lose a commit, and
// prefers a server that has the tables to one that is empty. The pool then uses the same server.
func (db *DB) Connect(ctx context.Context) (*pgx.Conn, error) {
	var failure error
	var empty []uint32
	for range db.hosts {
		conn, err := db.connect(ctx)
		if err == nil {
			var used bool
			if err = conn.QueryRow(ctx, `SELECT to_regclass('sliceproof.state') IS NOT NULL`).Scan(&used); used || db.hosts == 1 {
				return conn, nil
			}
			if conn.Close(ctx); err == nil {
				empty = append(empty, db.Host())
			}
		}
		failure = cmp.Or(failure, err)
		db.PassOver(db.Host())
	}
	if len(empty) == 0 {
		return nil, failure
	}
	db.turn.Store(empty[0])
	return db.connect(ctx)
}

// ErrAsynchronous may soon pass, since a failover tool names a standby only some seconds after it has joined.
var ErrAsynchronous = fmt.Errorf("%w, since no commit waits for a listed standby", ErrUnsafe)

// CheckListed returns ErrUnsafe if one of the URL's hosts is a standby that could lack a confirmed commit when it takes over.
// It judges only those that answer.
func (db *DB) CheckListed(ctx context.Context) error {
	if db.trust.Trial || db.hosts == 1 {
		return nil
	}
	before, err := db.confirming(ctx)
	if err != nil {
		return nil
	}
	listed := db.listedStandbys(ctx)
	var addresses []string
	for _, standby := range listed {
		if addresses = append(addresses, standby.address); !standby.fsync {
			return fmt.Errorf("%w, since fsync is off on the standby %s", ErrUnsafe, standby.address)
		}
	}
	after, err := db.confirming(ctx) // one may have joined or left meanwhile
	if left := min(leftOut(listed, before), leftOut(listed, after)); err == nil && left > 0 {
		slices.Sort(addresses)
		return fmt.Errorf("%w (%d of %s): name each in synchronous_standby_names, or take it out of the URL", ErrAsynchronous, left, strings.Join(addresses, ", "))
	}
	return nil
}

// confirming returns those of the primary's standbys that may confirm a commit.
func (db *DB) confirming(ctx context.Context) ([]sender, error) {
	var now Settings
	var senders []sender
	err := db.Pool.QueryRow(ctx, `SELECT `+sendersColumn+`, `+settingsColumns, "0/0").Scan(append([]any{&senders}, now.fields()...)...)
	return slices.DeleteFunc(senders, func(w sender) bool { return !now.isStandby(w) }), err
}

// leftOut returns how many of the listed standbys can't be among the senders.
func leftOut(listed map[int64]listedStandby, senders []sender) (count int) {
	free := map[string]int{}
	for _, w := range senders {
		free[w.Name]++
	}
	for _, standby := range listed {
		if free[standby.name]--; standby.name != "" && free[standby.name] < 0 {
			count++
		}
	}
	return max(count, len(listed)-len(senders))
}

type listedStandby struct {
	address string
	fsync   bool
	name    string // as the primary knows it, or empty if the role may not see that
}

// nameColumn takes only a name that the primary shows unchanged. The settings have an application_name before its fallback.
const nameColumn = `coalesce(substring(substring(conninfo from 'application_name=(.*)') from '^([!-~]{1,63}) [a-z_]+='), '')`

// listedStandbys returns the URL's hosts that answer and receive a log. Two may be one server, so they are by the time of its start.
func (db *DB) listedStandbys(ctx context.Context) map[int64]listedStandby {
	standbys := map[int64]listedStandby{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, host := range hostsOf(&db.Pool.Config().ConnConfig.Config) {
		asking.Go(func() {
			config := db.Pool.Config().ConnConfig
			useHosts(&config.Config, host)
			config.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsStandby
			conn, err := pgx.ConnectConfig(ctx, config)
			if err != nil {
				return
			}
			defer conn.Close(ctx)
			var started time.Time
			standby := listedStandby{address: fmt.Sprintf("%s:%d", config.Host, config.Port)}
			// A reader that shares the primary's disks, as on Aurora, receives no log.
			row := conn.QueryRow(ctx, `SELECT pg_postmaster_start_time(), current_setting('fsync')::boolean, `+nameColumn+` FROM pg_stat_wal_receiver`)
			if row.Scan(&started, &standby.fsync, &standby.name) == nil {
				mu.Lock()
				defer mu.Unlock()
				standbys[started.UnixMicro()] = standby
			}
		})
	}
	asking.Wait()
	return standbys
}

var errDeposed = errors.New("a commit was given up, since another server has made one meanwhile")

// serverKey is where a connection keeps the time at which its server started, which tells servers apart even behind one address.
const serverKey = "server"

// A reign lasts until another server confirms a commit. What still waits on the earlier one would only time out.
type reign struct {
	mu     sync.Mutex
	server any // a connection's serverKey
	over   context.Context
	end    context.CancelFunc
}

func (r *reign) context() context.Context {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.over == nil {
		r.over, r.end = context.WithCancel(context.Background())
	}
	return r.over
}

// confirmed records a commit that began in the reign of some context.
func (r *reign) confirmed(during context.Context, server any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if during != r.over {
		return
	}
	if r.server != nil && r.server != server {
		r.end()
		r.over = nil
	}
	r.server = server
}
