//go:build linux

package external_test

import (
	"bytes"
	"io"
	"net"
	"strconv"
	"sync"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/test/checker/servers"
)

// tapped returns a way to a server on which each of a client's messages is shown to a function before it is passed on.
func tapped(t *testing.T, server servers.Database, newTap func() func([]byte)) servers.Database {
	link := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { link.Close() })
	relay := func(client net.Conn) {
		defer client.Close()
		far, err := net.Dial("tcp", net.JoinHostPort(server.Host, strconv.Itoa(server.Port)))
		if err != nil {
			return
		}
		defer far.Close()
		go func() { io.Copy(client, far); client.Close() }()
		io.Copy(io.MultiWriter(tap(newTap()), far), client)
	}
	go func() {
		for client, err := link.Accept(); err == nil; client, err = link.Accept() {
			go relay(client)
		}
	}()
	return servers.Database{Host: "127.0.0.1", Port: link.Addr().(*net.TCPAddr).Port}
}

type tap func([]byte)

func (f tap) Write(data []byte) (int, error) { f(data); return len(data), nil }

// When one of its processes dies, PostgreSQL loses the commits that it has not flushed, and keeps the time of its start.
func TestABackupHasNoCommitThatACrashOfABackendUndoes(t *testing.T) {
	pair := ownPair(t)
	config, ctx := found(t, pair.Primary), t.Context()
	direct := config.External.Database
	conn := must(pgx.Connect(ctx, direct))
	defer conn.Close(ctx)
	var logWriter int
	check(conn.QueryRow(ctx, `SELECT pid FROM pg_stat_activity WHERE backend_type = 'walwriter'`).Scan(&logWriter))
	commitUnflushed := sync.OnceFunc(func() {
		check(syscall.Kill(logWriter, syscall.SIGSTOP))
		must(conn.Exec(ctx, `SET synchronous_commit = off; UPDATE sliceproof.state SET record = jsonb_set(record, '{Changes}', '999')`))
	})
	crashed := false
	crash := sync.OnceFunc(func() {
		crashed = syscall.Kill(logWriter, syscall.SIGKILL) == nil
		conn.WaitForNotification(ctx) // which fails once the server has ended its sessions
	})
	config.External.Database = servers.URL(config.Cluster, tapped(t, pair.Primary, func() func([]byte) {
		inSnapshot := false
		return func(message []byte) {
			if bytes.Contains(message, []byte("LOCK keyring IN")) {
				commitUnflushed()
				inSnapshot = true
			} else if inSnapshot && bytes.Contains(message, []byte("ROLLBACK")) {
				crash()
			}
		}
	}))
	c, err := external.NewReader(open(t, config)).Contents(ctx)
	if crash(); !crashed {
		t.Fatal("the server did not crash")
	}
	config.External.Database = direct
	if later := must(external.NewReader(open(t, config)).Contents(ctx)); err == nil && c.Promises > later.Promises {
		t.Errorf("the backup has %d changes, and the database %d", c.Promises, later.Promises)
	}
}
