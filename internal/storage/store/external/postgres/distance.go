package postgres

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/sliceproof/sliceproof/internal/base/process"
)

const (
	// nearRoundTrip is more than a round trip within one region takes.
	nearRoundTrip = 10 * time.Millisecond
	measureEvery  = 500 * time.Millisecond
)

// A Distance says whether the primary is in this process's region. The zero value says that it is not.
type Distance struct{ near atomic.Bool }

// Near reports whether the present primary has ever answered within a region's round trip. So a busy machine does not come to seem far.
func (d *Distance) Near() bool { return d.near.Load() }

// Measure keeps the distance up to date, until ctx ends.
func (d *Distance) Measure(ctx context.Context, db *DB) {
	var server any
	for pause := time.Duration(0); process.Sleep(ctx, pause); pause = measureEvery {
		asking, cancel := context.WithTimeout(ctx, 2*time.Second)
		db.Pool.AcquireFunc(asking, func(conn *pgxpool.Conn) error {
			sent := time.Now()
			if err := conn.Ping(asking); err != nil {
				return err
			}
			answerer := conn.Conn().PgConn().CustomData()[serverKey]
			d.near.Store(time.Since(sent) <= nearRoundTrip || answerer == server && d.Near())
			server = answerer
			return nil
		})
		cancel()
	}
}
