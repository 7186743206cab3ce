package rpc

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/base/pulse"
	"github.com/sliceproof/sliceproof/internal/base/turns"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
)

// Caller says who sent a request that came through Credentials.Serve.
func Caller(r *http.Request) pki.Identity { return pki.IdentityOf(r.TLS) }

// Credentials let a node call its peers and be called by them. They keep one
// HTTP/2 connection to each peer for each lane, and are safe for concurrent use.
type Credentials struct {
	// Turns shares the node's cores among the strangers at its own port, and the callers at any other that it has.
	Turns turns.Queue

	config       cluster.Config
	log          *slog.Logger
	callsEarlier bool // see CallEarlierReleases
	// These pace the warnings that a replica was refused, and a node of another release.
	crowded, mismatched rate.Sometimes
	roster              atomic.Pointer[cluster.Roster] // replaced while mu is held, and never changed in place

	// disk is held while the node's files are read or written. It is taken before the other locks, which are never held
	// across such work, so that a disk that hangs holds up no revocation.
	disk       sync.Mutex
	writeFile  func(path string, parts ...[]byte) error // durable.WriteSecret, except in tests
	masterKeys keptMasterKeys

	keys          atomic.Pointer[pki.Keys]
	foreignPublic atomic.Pointer[tls.Certificate]
	changing      sync.Mutex                      // held while the keys in use are changed
	keysFile      []byte                          // from which held came; replaced while disk is held too
	held          *pki.Keys                       // keys, with the retired ones still among them
	heard         []string                        // the stores' notices, of which a later keys.json may verify more
	retired       atomic.Pointer[pki.Retirements] // replaced while changing is held, and never changed in place
	unsure        atomic.Bool                     // whether a gateway has yet to hear what the stores know to be retired
	settledPause  time.Duration                   // between calls about keys that a gateway was sure of
	stopFollowing func()                          // nil but for LoadOperator's

	pulses  pulse.Watcher[cluster.Peer]
	starved func() bool // may be nil

	mu        sync.Mutex
	stores    []cluster.Peer   // replaced, never changed in place
	callers   sync.Map         // of the *http.Request that stores are making
	dialed    sync.Map         // of *dialed
	links     map[string]*link // by the peer's name
	listeners []*listener
}

// LoadCredentials loads a node's keys. A replica must then Enrol.
func LoadCredentials(config *cluster.Config) (*Credentials, error) {
	c := &Credentials{config: *config, log: slog.New(slog.DiscardHandler), stores: config.Stores, links: map[string]*link{}}
	c.crowded.Interval, c.settledPause = time.Minute, 30*time.Second
	c.mismatched.Interval = 10 * time.Second
	c.roster.Store(new(config.Roster()))
	c.pulses.Probe, c.pulses.Linger = c.probe, pulseLinger
	c.writeFile = durable.WriteSecret
	if c.config.WallClock == nil {
		c.config.WallClock = time.Now
	}
	c.retired.Store(&pki.Retirements{})
	if err := errors.Join(c.readKeys(nil), c.readPublic()); err != nil {
		return nil, err
	}
	return c, nil
}

// LoadOperator is LoadCredentials for a command that may outlast a replacement of the keys. It follows keys.json until Close.
func LoadOperator(config *cluster.Config) (*Credentials, error) {
	c, err := LoadCredentials(config)
	if err == nil {
		var ctx context.Context
		ctx, c.stopFollowing = context.WithCancel(context.Background())
		go c.followKeys(ctx)
	}
	return c, err
}

// http2 turns on pings, since a peer that loses power or is cut off never closes its connections.
//
// Provers ping each other rarely. Each has a connection to most of the others, and their calls have short limits
// of their own.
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
// contexts of the calls in progress. It returns nil after a clean stop. Meanwhile it follows the node's keys.
func (c *Credentials) Serve(ctx context.Context, l net.Listener, h http.Handler) error {
	limits := http2(c.config.Role == cluster.Prover)
	if c.config.Role != cluster.Store {
		limits.MaxConcurrentStreams = maxProverStreams
	}
	// The server has no IdleTimeout: callers close their idle connections, and pings find the dead ones. With one,
	// net/http would hold a connection's buffers until the timeout if the connection was closed with a stream
	// open.
	server := &http.Server{
		Handler:   c.guard(h),
		ConnState: c.identify,
		TLSConfig: &tls.Config{GetConfigForClient: c.serverTLS},
		HTTP2:     limits,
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
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go c.followKeys(ctx)
	limited := limitStrangers(l, strangerLimit())
	limited.replicaLimit = c.config.ReplicaLimit()
	limited.secure, limited.handshakes = true, &c.Turns
	c.mu.Lock()
	c.listeners = append(c.listeners, limited)
	c.mu.Unlock()
	if err := server.ServeTLS(limited, "", ""); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (c *Credentials) serverTLS(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	keys := c.Keys()
	config := &tls.Config{
		Certificates: []tls.Certificate{keys.Node.Certificate},
		ClientCAs:    keys.Trusted.Pool(),
		ClientAuth:   tls.RequireAnyClientCert,
		VerifyPeerCertificate: func(chain [][]byte, _ [][]*x509.Certificate) (err error) {
			hello.Conn.(*conn).chains, err = keys.Trusted.VerifyCaller(chain)
			return err
		},
		CurvePreferences: turns.Curves,
		NextProtos:       []string{"h2", "http/1.1"},
		MinVersion:       tls.VersionTLS13,
		// A resumed session would outlast its authority.
		SessionTicketsDisabled: true,
	}
	// Enrolment needs no certificate. It is allowed only over HTTP/1.1, which has one call at a time on a
	// connection, so that an unauthenticated caller can tie up little of a gateway's memory.
	if keys.Issuer != nil && slices.Equal(hello.SupportedProtos, []string{enrolProtocol}) {
		config.ClientAuth, config.VerifyPeerCertificate = tls.NoClientCert, nil
	}
	return config, nil
}

func clientTLS(keys *pki.Keys, to cluster.Peer) *tls.Config {
	config := &tls.Config{RootCAs: keys.Trusted.Pool(), ServerName: pki.ServerName(to.Name), MinVersion: tls.VersionTLS13}
	if keys.Node != nil {
		config.Certificates = []tls.Certificate{keys.Node.Certificate}
	}
	return config
}

// Client returns an HTTP client that talks to none but the named peer, at URLs
// that begin "https://" + to.Addr. Most callers want a Method instead.
func (c *Credentials) Client(to cluster.Peer) *http.Client {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.links[to.Name] == nil {
		c.links[to.Name] = c.newLink(to)
	}
	return &http.Client{
		Transport:     released{c.links[to.Name], c, to.Name},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// Close closes the connections that are not in use.
func (c *Credentials) Close() {
	if c.stopFollowing != nil {
		c.stopFollowing()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.links {
		l.closeIdle()
	}
}
