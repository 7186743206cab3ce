package edge

import (
	"crypto/tls"
	"errors"
	"net"

	"github.com/sliceproof/sliceproof/internal/base/turns"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
)

var errLongMessage = errors.New("too much of TLS's own messages")

// A secureConn is TLS that reads at most limit.MaxTLSRead bytes before it yields some text. By itself, TLS would gather
// a certificate of 256 KiB, in the handshake or after it, and only then see that it had asked for none.
type secureConn struct {
	*tls.Conn
	below  *boundedConn
	socket *pacedSocket
}

func newSecureConn(socket *pacedSocket, config *tls.Config) secureConn {
	socket.handshake.Store(&turns.Handshake{Queue: socket.c.l.turns, Who: *socket.c.caller.Load()})
	below := &boundedConn{Conn: socket}
	return secureConn{tls.Server(below, config), below, socket}
}

func (c secureConn) Read(p []byte) (int, error) {
	c.below.left = limit.MaxTLSRead
	if h := c.socket.handshake.Load(); h != nil {
		c.Handshake() // whose error Read returns too
		c.socket.handshake.Store(nil)
		c.socket.c.opening.Add(int64(h.End()))
	}
	return c.Conn.Read(p)
}

type boundedConn struct {
	net.Conn
	left int
}

func (c *boundedConn) Read(p []byte) (int, error) {
	if c.left == 0 {
		return 0, errLongMessage
	}
	n, err := c.Conn.Read(p[:min(len(p), c.left)])
	c.left -= n
	return n, err
}
