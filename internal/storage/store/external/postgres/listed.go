package postgres

// A role without pg_read_all_stats can't see who confirmed a commit. If a subscriber or an archiver may have, it looks for the commit on the
// URL's other hosts. Their positions in the log would prove nothing, since one that follows a newer primary has a later position without
// the commit. So it reads the state's row, which has the counter of the last commit, and the start of the server that made it.

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/sliceproof/sliceproof/internal/base/process"
)

const hasCommit = `SELECT pg_is_in_recovery(), pg_postmaster_start_time(),
	(SELECT count(*) > 0 FROM sliceproof.state WHERE one AND counter >= $1 AND (record->>'Server')::bigint = $2)`

// openListed returns a pool for each of the hosts of another. None connects until it is used.
func openListed(primary *pgxpool.Pool) (listed []*pgxpool.Pool, _ error) {
	for i := range hostsOf(&primary.Config().ConnConfig.Config) {
		config := primary.Config()
		useHosts(&config.ConnConfig.Config, hostsOf(&config.ConnConfig.Config)[i])
		config.MaxConns, config.MinConns, config.MinIdleConns = 1, 0, 0
		config.BeforeConnect, config.ConnConfig.ValidateConnect = nil, nil
		pool, err := pgxpool.NewWithConfig(context.Background(), config)
		if err != nil {
			return nil, err
		}
		listed = append(listed, pool)
	}
	return listed, nil
}

// awaitListed reports whether as many listed standbys have a transaction as it should wait for, or else all of them.
func (db *DB) awaitListed(ctx context.Context, t *Txn) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan int64, len(db.listed))
	for _, host := range db.listed {
		go func() { answers <- awaitReplay(ctx, host, t) }()
	}
	have := map[int64]bool{} // two hosts may be one server
	for range db.listed {
		select {
		case standby := <-answers:
			if standby != 0 {
				have[standby] = true
			}
		case <-ctx.Done():
			return false
		}
		if len(have) > 0 && len(have) >= min(t.Settings.needed(), len(db.listed)-1) {
			return true
		}
	}
	return false
}

// awaitReplay returns the time at which a standby started, once it has a transaction. It returns 0 if the host fails, or is no standby.
func awaitReplay(ctx context.Context, host *pgxpool.Pool, t *Txn) int64 {
	for pause := time.Millisecond / 4; ; pause = min(2*pause, 50*time.Millisecond) {
		var standby, has bool
		var started time.Time
		err := host.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
			// To cancel a query closes its connection, and the first answer would do so to all the other hosts'.
			ctx, cancel := context.WithTimeout(context.Background(), conn.Conn().Config().ConnectTimeout)
			defer cancel()
			return conn.QueryRow(ctx, hasCommit, t.Counter, t.Started.UnixMicro()).Scan(&standby, &started, &has)
		})
		switch {
		case err != nil || !standby:
			return 0
		case has:
			return started.UnixMicro()
		case !process.Sleep(ctx, pause):
			return 0
		}
	}
}
