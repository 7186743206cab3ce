// Package edge is a gateway's public port. It promises that every connection and every HTTP/2 stream
// is charged to a tenant or to the strangers, whose share is bounded, before any handler runs. It also has
// its callers take turns, so that none can keep the cores from the others or from the gateway's own work.
package edge

import (
	"log/slog"
	"net/http"

	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
)

// NewServer returns a server for h, which can serve only a listener of this package.
// holder returns the holder of a request's token, or "".
func NewServer(h http.Handler, holder func(*http.Request) string, log *slog.Logger) *http.Server {
	// HTTP/2, with or without TLS, lets thousands of waits share a connection.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true) // TLS is the listener's business
	return &http.Server{
		Handler:           settling(inTurn(h, holder)),
		Protocols:         &protocols,
		ConnContext:       withConn,
		MaxHeaderBytes:    limit.MaxHeaders,
		ReadHeaderTimeout: limit.HeaderTime,
		ReadTimeout:       limit.BodyTime,
		IdleTimeout:       -1, // see noteState
		ConnState:         noteState,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: 1000, MaxReadFrameSize: 16 << 10, WriteByteTimeout: limit.WriteTime,
			MaxReceiveBufferPerConnection: limit.HTTP2Window, MaxReceiveBufferPerStream: limit.HTTP2Window,
		},
		DisableGeneralOptionsHandler: true,
		// Strangers' broken handshakes are not the operator's concern.
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
}
