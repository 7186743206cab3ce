package rpc

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
)

// A node holds those that it calls to the same rules as its callers, for as long as the connection lasts. Some calls,
// such as Raft's streams, never end by themselves.

// A dialed connection is one that this node has opened, and whose handshake is done.
type dialed struct {
	net.Conn
	owner  *Credentials
	chains [][]*x509.Certificate
	expiry *time.Timer
}

func (d *dialed) Close() error {
	if _, listed := d.owner.dialed.LoadAndDelete(d); listed {
		d.expiry.Stop()
	}
	return d.Conn.Close()
}

func (c *Credentials) dial(ctx context.Context, to cluster.Peer, addr string) (net.Conn, error) {
	plain, err := (&net.Dialer{Timeout: 3 * time.Second}).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	d, config := &dialed{Conn: plain, owner: c}, clientTLS(c.Keys(), to)
	config.NextProtos = []string{"h2", "http/1.1"}
	secure := tls.Client(d, config)
	if err := secure.HandshakeContext(ctx); err != nil {
		plain.Close()
		return nil, err
	}
	d.chains = secure.ConnectionState().VerifiedChains
	d.expiry = closeAtExpiry(plain, d.chains)
	c.dialed.Store(d, nil) // before the check, so that hangUp sees to any later change
	if err := c.checkPeer(d.chains); err != nil {
		d.Close()
		return nil, err
	}
	return secure, nil
}

func (c *Credentials) checkPeer(chains [][]*x509.Certificate) error {
	switch {
	case !c.Keys().Trusted.Anchor(chains):
		return errors.New("its certificate is of an authority that has been retired")
	case c.Revoked(pki.IdentityOf(&tls.ConnectionState{VerifiedChains: chains})):
		return errors.New("it has been revoked")
	case c.isReplaced(chains[0][0]):
		return errors.New("its certificate is that of a store that has been replaced")
	}
	return nil
}

// hangUp closes the connections to the peers that this node would no longer call.
func (c *Credentials) hangUp() {
	for d := range c.dialed.Range {
		if d := d.(*dialed); c.checkPeer(d.chains) != nil {
			d.Close()
		}
	}
}

// closeAtExpiry ends a connection with its peer's certificate. The timer takes no notice of later jumps of the clock.
func closeAtExpiry(conn net.Conn, chains [][]*x509.Certificate) *time.Timer {
	return time.AfterFunc(time.Until(pki.Expiry(chains)), func() { conn.Close() })
}
