package rpc

import (
	"context"
	"crypto"
	"crypto/x509"
	"errors"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
)

// A replica is a prover whose folder holds a token in place of a certificate, so that any number can
// start from one folder. It makes a key that never leaves its memory, and a gateway certifies that.

// enrolCall needs no certificate.
var enrolCall = Method[enrolment, enrolled]{Path: "/cluster/enrol", Callers: []cluster.Role{""}, MaxRequest: 1 << 10}

type enrolment struct {
	Token, Host string
	PublicKey   []byte
}

type enrolled struct {
	Chain   [][]byte
	Trusted []byte
	Notices pki.NoticeKeys
}

// ErrEnrolmentToken refuses a replica whose token is wrong or has been retired.
var ErrEnrolmentToken = &Error{"enrolment-token", "the gateways do not accept this enrolment token"}

// enrolTime bounds a call to enrol.
const enrolTime = 3 * time.Second

// Enrol gets a replica a certificate for key from whichever gateway first gives one, and returns its name.
// The replica then trusts the authorities that the gateway does. It may enrol again at any time.
func (c *Credentials) Enrol(ctx context.Context, key crypto.Signer) (name string, _ error) {
	// The token and the authorities may have been replaced. If the file can't be read, the last good one serves.
	c.readKeys(nil)
	c.changing.Lock()
	keys := c.Keys()
	if len(keys.Trusted) == 0 {
		keys = c.held // a retired authority still vouches for the next
	}
	c.changing.Unlock()
	public, err := x509.MarshalPKIXPublicKey(key.Public())
	if err != nil {
		return "", err
	}
	host, _ := os.Hostname()
	call := enrolCall.Prepare(&enrolment{keys.EnrolmentToken, host, public})

	ctx, cancel := context.WithTimeout(ctx, enrolTime)
	defer cancel()
	type answer struct {
		reply *enrolled
		err   error
	}
	gateways := c.Gateways()
	answers := make(chan answer, len(gateways))
	for _, gateway := range gateways {
		go func() {
			reply, err := call(ctx, anonymous{keys.Trusted}, gateway)
			answers <- answer{reply, err}
		}()
	}
	var failures []error
	for range gateways {
		a := <-answers
		if a.err == nil {
			return c.useEnrolled(key, a.reply)
		}
		failures = append(failures, a.err)
	}
	return "", errors.Join(failures...)
}

func (c *Credentials) useEnrolled(key crypto.Signer, reply *enrolled) (name string, _ error) {
	pair, err := pki.NewPair(key, reply.Chain)
	var trusted pki.Roots
	if err := errors.Join(err, trusted.UnmarshalText(reply.Trusted)); err != nil {
		return "", err
	}
	c.changing.Lock()
	defer c.changing.Unlock()
	c.held = new(*c.held)
	c.held.Node, c.held.Trusted, c.held.NoticeKeys = pair, trusted, reply.Notices
	c.use(c.held.Without(*c.retired.Load()))
	return pair.Leaf.Subject.CommonName, nil
}

// anonymous is the Dialer of one who has no certificate. It speaks HTTP/1.1, which tells a gateway to ask for none.
type anonymous struct{ trusted pki.Roots }

func (a anonymous) Client(to cluster.Peer) *http.Client {
	secure := clientTLS(&pki.Keys{Trusted: a.trusted}, to)
	secure.NextProtos = []string{enrolProtocol}
	return &http.Client{Transport: &http.Transport{TLSClientConfig: secure, DisableKeepAlives: true}}
}

const enrolProtocol = "http/1.1"

// strangersHandler answers those who have shown a gateway no certificate.
func (c *Credentials) strangersHandler() http.Handler {
	mux := http.NewServeMux()
	historyCall.Handle(mux, c.tellHistory)
	enrolCall.Handle(mux, func(_ context.Context, _ pki.Identity, e *enrolment) (*enrolled, error) {
		if c.unsure.Load() {
			return nil, errors.New("this gateway has yet to hear from the stores, and can't check the token")
		}
		keys := c.Keys()
		if len(keys.Trusted) == 0 || len(keys.EnrolmentTokens) == 0 {
			return nil, errors.New("this gateway has only keys that have been retired")
		}
		if !slices.Contains(keys.EnrolmentTokens, cluster.HashToken(e.Token)) {
			return nil, ErrEnrolmentToken
		}
		name, chain, err := keys.CertifyReplica(e.Host, e.PublicKey)
		if err != nil {
			return nil, err
		}
		c.log.Info("certified a replica", "prover", name)
		trusted, err := keys.Trusted.MarshalText()
		return &enrolled{chain, trusted, keys.NoticeKeys}, err
	})
	return mux
}
