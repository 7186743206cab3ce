package rpc

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/pki"
)

// Caller says who sent a request that came through Credentials.Serve.
func Caller(r *http.Request) pki.Identity { return pki.IdentityOf(r.TLS) }

// Credentials let a node call its peers and be called by them. They keep one
// HTTP/2 connection to each peer, and are safe for concurrent use.
type Credentials struct {
	cert       tls.Certificate
	roots      *x509.CertPool
	configPath string
	role       cluster.Role
	gateways   []cluster.Peer
	now        func() time.Time

	mu         sync.Mutex
	stores     []cluster.Peer             // replaced, never changed in place
	callers    sync.Map                   // of the *http.Request that stores are making
	transports map[string]*http.Transport // by the peer's name
}

// LoadCredentials loads a node's certificate and key.
func LoadCredentials(c *cluster.Config) (*Credentials, error) {
	cert, err := tls.LoadX509KeyPair(c.Cert, c.Key)
	if err != nil {
		return nil, err
	}
	ca, err := os.ReadFile(c.CA)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(ca) {
		return nil, fmt.Errorf("%s holds no certificate", c.CA)
	}
	now := c.WallClock
	if now == nil {
		now = time.Now
	}
	return &Credentials{
		cert: cert, roots: roots, configPath: c.Path, role: c.Role, gateways: c.Gateways, now: now,
		stores: c.Stores, transports: map[string]*http.Transport{},
	}, nil
}

// Certificate returns the node's own certificate.
func (c *Credentials) Certificate() *x509.Certificate { return c.cert.Leaf }

// PublicTLS is the configuration of a gateway's public port.
func (c *Credentials) PublicTLS() *tls.Config {
	return &tls.Config{Certificates: []tls.Certificate{c.cert}, MinVersion: tls.VersionTLS12}
}

// http2 pings, since a peer that loses power or is cut off closes nothing.
//
// Between provers it seldom does. Each has a connection to most of the others, and
// their calls have short limits of their own.
func http2(betweenProvers bool) *http.HTTP2Config {
	quiet := 3 * time.Second
	if betweenProvers {
		quiet = 45 * time.Second
	}
	return &http.HTTP2Config{
		MaxConcurrentStreams:          1000,
		MaxReadFrameSize:              256 << 10,
		MaxReceiveBufferPerConnection: 4<<20 - 1,
		MaxReceiveBufferPerStream:     2 << 20,
		SendPingTimeout:               quiet,
		PingTimeout:                   7 * time.Second,
		WriteByteTimeout:              20 * time.Second,
	}
}

// Serve answers the cluster's nodes on l until ctx ends, which also ends the
// contexts of the calls in progress. It returns nil after a clean stop.
func (c *Credentials) Serve(ctx context.Context, l net.Listener, h http.Handler) error {
	limits := http2(c.role == cluster.Prover)
	if c.role != cluster.Store {
		limits.MaxConcurrentStreams = maxProverStreams
	}
	// Callers close their idle connections, and pings find the dead ones. With an IdleTimeout,
	// net/http would keep for that long the buffers of each one that was closed with a stream open.
	server := &http.Server{
		Handler:   c.withReplacement(h),
		ConnState: c.identify,
		TLSConfig: &tls.Config{
			Certificates: []tls.Certificate{c.cert},
			ClientCAs:    c.roots,
			ClientAuth:   tls.RequireAndVerifyClientCert,
			MinVersion:   tls.VersionTLS13,
		},
		HTTP2: limits,
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, conn)
		},
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: 10 * time.Second,
		MaxHeaderBytes:    8 << 10,
		ErrorLog:          log.New(io.Discard, "", 0), // or strangers could fill the log
	}
	defer server.Close()
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.ServeTLS(limitStrangers(l, strangerLimit()), "", ""); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (c *Credentials) clientTLS(to cluster.Peer) *tls.Config {
	return &tls.Config{
		Certificates: []tls.Certificate{c.cert},
		RootCAs:      c.roots,
		ServerName:   pki.ServerName(to.Name),
		MinVersion:   tls.VersionTLS13,
	}
}

// Client returns an HTTP client that talks to none but the named peer, at URLs
// that begin "https://" + to.Addr. Most callers want a Method instead.
func (c *Credentials) Client(to cluster.Peer) *http.Client {
	c.mu.Lock()
	defer c.mu.Unlock()
	t := c.transports[to.Name]
	if t == nil {
		t = &http.Transport{
			TLSClientConfig:     c.clientTLS(to),
			DialContext:         (&net.Dialer{Timeout: 3 * time.Second}).DialContext,
			TLSHandshakeTimeout: 10 * time.Second,
			IdleConnTimeout:     100 * time.Second,
			ForceAttemptHTTP2:   true,
			DisableCompression:  true,
			HTTP2:               http2(c.role == cluster.Prover && !slices.ContainsFunc(c.gateways, func(g cluster.Peer) bool { return g.Name == to.Name })),
		}
		c.transports[to.Name] = t
	}
	return &http.Client{
		Transport:     t,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// Close closes the connections that are not in use.
func (c *Credentials) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, t := range c.transports {
		t.CloseIdleConnections()
	}
}
