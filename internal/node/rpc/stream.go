package rpc

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"net"
	"net/http"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/release"
)

// A stream is a connection of its own to a peer, begun as an HTTP/1.1 request so that the same
// handlers route and guard it. It is for small messages that must not wait behind large calls.

// OpenStream returns a stream to the handler at path, which must call AcceptStream.
func (c *Credentials) OpenStream(ctx context.Context, to cluster.Peer, path string, header http.Header) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	conn, err := (&tls.Dialer{Config: clientTLS(c.Keys(), to)}).DialContext(ctx, "tcp", to.Addr)
	if err != nil {
		return nil, err
	}
	keep := context.AfterFunc(ctx, func() { conn.Close() })
	r, err := http.NewRequest(http.MethodPost, "https://"+to.Addr+path, nil)
	if err != nil {
		return nil, err
	}
	maps.Copy(r.Header, header)
	r.Header.Set(releaseHeader, release.Span)
	if err := r.Write(conn); err != nil {
		return nil, err
	}
	// One byte at a time, so that nothing of the stream is read along with the response.
	response, err := http.ReadResponse(bufio.NewReader(oneByte{conn}), r)
	if err != nil {
		return nil, err
	}
	if err := c.checkRelease(to.Name, response.Header); err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusSwitchingProtocols || !keep() {
		return nil, fmt.Errorf("%s: %s: %s", to.Name, path, response.Status)
	}
	return conn, nil
}

type oneByte struct{ net.Conn }

func (c oneByte) Read(p []byte) (int, error) { return c.Conn.Read(p[:min(1, len(p))]) }

// AcceptStream takes over a request's connection. The handler should return only when it has closed that.
func AcceptStream(w http.ResponseWriter) (net.Conn, error) {
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, err
	}
	if _, err := conn.Write([]byte("HTTP/1.1 101 Switching Protocols\r\n" + releaseHeader + ": " + release.Span + "\r\n\r\n")); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}
