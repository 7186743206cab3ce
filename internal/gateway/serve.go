package gateway

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/process"
)

// drainTime is how long the calls in progress have to finish after SIGTERM.
const drainTime = 5 * time.Second

// serve answers the public on l until ctx ends, with TLS unless that is nil. It
// then ends every wait, and lets the calls in progress finish.
func (g *gateway) serve(ctx context.Context, l net.Listener, secure *tls.Config) error {
	// HTTP/2, with or without TLS, lets thousands of waits share a connection.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true) // TLS is the listener's business
	server := &http.Server{
		Handler:           settling(g.handler()),
		Protocols:         &protocols,
		ConnContext:       withConn,
		MaxHeaderBytes:    maxHeaders,
		ReadHeaderTimeout: headerTime,
		ReadTimeout:       bodyTime,
		IdleTimeout:       -1, // see noteState
		ConnState:         noteState,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: 1000, MaxReadFrameSize: 16 << 10, WriteByteTimeout: writeTime,
			MaxReceiveBufferPerConnection: http2Window, MaxReceiveBufferPerStream: http2Window,
		},
		DisableGeneralOptionsHandler: true,
		// Strangers' broken handshakes are not the operator's concern.
		ErrorLog: slog.NewLogLogger(g.log.Handler(), slog.LevelDebug),
	}
	l = newListener(l, secure, g.limits.budget, process.MaxFiles())

	ctx, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	g.readTokens(ctx) // before the first call, which may bring one that was revoked
	background.Go(func() { g.followTokens(ctx) })
	background.Go(func() { g.follow(ctx) })
	background.Go(func() {
		<-ctx.Done()
		close(g.stopping)
		draining, cancel := context.WithTimeout(context.Background(), drainTime)
		defer cancel()
		server.Shutdown(draining)
		server.Close()
	})

	err := server.Serve(l)
	if err == http.ErrServerClosed {
		return nil
	}
	return err
}
