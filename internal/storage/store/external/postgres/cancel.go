package postgres

// When a call is given up, pgx opens another connection to have the call cancelled, and hangs up on that after 15 s. PgBouncer before
// 1.20.1 exits if that happens while the server is silent, and the outage then lasts until somebody starts PgBouncer again.

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// cancelPatience outlasts PgBouncer's own waits for a server.
const cancelPatience = 10 * time.Minute

// awaitCancels takes the configuration of one connection. Whatever pgx dials with it after the login is a request to cancel.
func awaitCancels(c *pgconn.Config) {
	var loggedIn atomic.Bool
	c.AfterConnect = func(context.Context, *pgconn.PgConn) error { loggedIn.Store(true); return nil }
	dial := c.DialFunc
	c.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil || !loggedIn.Load() {
			return conn, err
		}
		conn.SetDeadline(time.Now().Add(cancelPatience))
		return fixedDeadline{conn}, nil
	}
}

type fixedDeadline struct{ net.Conn }

func (fixedDeadline) SetDeadline(time.Time) error { return nil }
