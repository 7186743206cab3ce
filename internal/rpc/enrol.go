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

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/pki"
)

// A replica is a prover whose folder holds a token in place of a certificate, so that any number can
// start from one folder. It makes a key that never leaves its memory, and a gateway certifies that.

// enrolCall is the only call that needs no certificate.
var enrolCall = Method[enrolment, enrolled]{Path: "/cluster/enrol", Callers: []cluster.Role{""}, MaxRequest: 1 << 10}

type enrolment struct {
	Token, Host string
	PublicKey   []byte
}

type enrolled struct {
	Chain   [][]byte
	Trusted []byte
}

// ErrEnrolmentToken refuses a replica whose token is wrong or has been retired.
var ErrEnrolmentToken = &Error{"enrolment-token", "the gateways do not accept this enrolment token"}

// enrolTime bounds a call to enrol.
const enrolTime = 3 * time.Second

// Enrol gets a replica a certificate for key from whichever gateway first gives one, and returns its name.
// The replica then trusts the authorities that the gateway does. It may enrol again at any time.
func (c *Credentials) Enrol(ctx context.Context, key crypto.Signer) (name string, _ error) {
	// The token is read afresh, since it may have been replaced.
	var folder pki.Keys
	if err := cluster.ReadJSON(c.config.Keys, &folder); err != nil {
		return "", err
	}
	public, err := x509.MarshalPKIXPublicKey(key.Public())
	if err != nil {
		return "", err
	}
	host, _ := os.Hostname()
	call := enrolCall.Prepare(&enrolment{folder.EnrolmentToken, host, public})

	ctx, cancel := context.WithTimeout(ctx, enrolTime)
	defer cancel()
	type answer struct {
		reply *enrolled
		err   error
	}
	answers := make(chan answer, len(c.config.Gateways))
	for _, gateway := range c.config.Gateways {
		go func() {
			reply, err := call(ctx, anonymous{c.Keys().Trusted}, gateway)
			answers <- answer{reply, err}
		}()
	}
	var failures []error
	for range c.config.Gateways {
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
	keys := &pki.Keys{Node: pair}
	if err := errors.Join(err, keys.Trusted.UnmarshalText(reply.Trusted)); err != nil {
		return "", err
	}
	c.use(keys)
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
	enrolCall.Handle(mux, func(_ context.Context, _ pki.Identity, e *enrolment) (*enrolled, error) {
		keys := c.Keys()
		if !slices.Contains(keys.EnrolmentTokens, cluster.HashToken(e.Token)) {
			return nil, ErrEnrolmentToken
		}
		name, chain, err := keys.CertifyReplica(e.Host, e.PublicKey)
		if err != nil {
			return nil, err
		}
		c.log.Info("certified a replica", "prover", name)
		trusted, err := keys.Trusted.MarshalText()
		return &enrolled{chain, trusted}, err
	})
	return mux
}
