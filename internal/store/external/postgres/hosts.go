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

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"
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
	hosts := len(hostsOf(&db.Pool.Config().ConnConfig.Config))
	for range hosts {
		conn, err := db.connect(ctx)
		if err == nil {
			var used bool
			if err = conn.QueryRow(ctx, `SELECT to_regclass('sliceproof.state') IS NOT NULL`).Scan(&used); used || hosts == 1 {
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

// CheckListed returns ErrUnsafe if one of the URL's hosts is a standby that could lack a confirmed commit when it takes over.
// It judges only those that answer.
func (db *DB) CheckListed(ctx context.Context) error {
	hosts := hostsOf(&db.Pool.Config().ConnConfig.Config)
	var primary Settings
	if db.trust.Trial || len(hosts) == 1 || db.Pool.QueryRow(ctx, `SELECT `+settingsColumns).Scan(primary.fields()...) != nil {
		return nil
	}
	var asking errgroup.Group
	for _, host := range hosts {
		asking.Go(func() error {
			config := db.Pool.Config().ConnConfig
			useHosts(&config.Config, host)
			config.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsStandby
			conn, err := pgx.ConnectConfig(ctx, config)
			if err != nil {
				return nil
			}
			defer conn.Close(ctx)
			var fsync bool
			// A reader that shares the primary's disks, as on Aurora, receives no log.
			switch err := conn.QueryRow(ctx, `SELECT current_setting('fsync')::boolean FROM pg_stat_wal_receiver`).Scan(&fsync); {
			case err == nil && !fsync:
				return fmt.Errorf("%w, since fsync is off on the standby %s:%d", ErrUnsafe, config.Host, config.Port)
			case err == nil && strings.TrimSpace(primary.standbys) == "":
				return fmt.Errorf("%w, since no commit waits for the standby %s:%d: take that out of the URL", ErrUnsafe, config.Host, config.Port)
			}
			return nil
		})
	}
	return asking.Wait()
}

var errDeposed = errors.New("a commit was given up, since another server has made one meanwhile")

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
