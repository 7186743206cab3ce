package rpc

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
)

// A node may have missed a retirement, or have started from an old folder. So it does not take its keys.json alone for
// the truth: it never uses a key that it has heard to be retired. Gateways hear that from the stores, and every node from
// the gateways (docs/design/keys.md).

// historyCall needs no certificate, since the caller's may be of a retired authority. It takes fingerprints.
var historyCall = Method[[]string, KeysHistory]{Path: "/cluster/keys-history", Callers: []cluster.Role{""}, MaxRequest: 8 << 10}

// A KeysHistory is what a gateway knows of the cluster's keys.
type KeysHistory struct {
	// Retired has the notices of those of the caller's keys that have been. Unless Sure, the stores may know of more.
	Retired []string
	Sure    bool
	// LastStep is that of the gateway's keys.json, and Replacements the sum of the stores' generations.
	LastStep     string
	Replacements int
	// Time is the gateway's wall clock.
	Time time.Time
}

// AskHistory asks a gateway about some keys, whose authorities must vouch for it.
func AskHistory(ctx context.Context, keys *pki.Keys, gateway cluster.Peer) (*KeysHistory, error) {
	ctx, cancel := context.WithTimeout(ctx, enrolTime)
	defer cancel()
	return historyCall.Call(ctx, anonymous{keys.Trusted}, gateway, new(keys.Fingerprints()))
}

// AskTime reads a gateway's clock, however wrong the caller's own is, and even if the certificates have expired.
func AskTime(ctx context.Context, trusted pki.Roots, gateway cluster.Peer) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, enrolTime)
	defer cancel()
	h, err := historyCall.Call(ctx, timeless{trusted}, gateway, &[]string{})
	if err != nil {
		return time.Time{}, err
	}
	if h.Time.IsZero() {
		return h.Time, errors.New("the gateway is of a release that does not tell its time")
	}
	return h.Time, nil
}

// timeless is anonymous, but judges a chain at the time when its newest certificate began.
type timeless anonymous

func (t timeless) Client(to cluster.Peer) *http.Client {
	client := anonymous(t).Client(to)
	secure := client.Transport.(*http.Transport).TLSClientConfig
	secure.InsecureSkipVerify = true // VerifyConnection takes its place
	secure.VerifyConnection = func(state tls.ConnectionState) error {
		options := x509.VerifyOptions{Roots: secure.RootCAs, DNSName: secure.ServerName, Intermediates: pki.Roots(state.PeerCertificates).Pool()}
		for _, c := range slices.Concat(state.PeerCertificates, t.trusted) {
			if c.NotBefore.After(options.CurrentTime) && c.NotBefore.Before(state.PeerCertificates[0].NotAfter) {
				options.CurrentTime = c.NotBefore
			}
		}
		_, err := state.PeerCertificates[0].Verify(options)
		return err
	}
	return client
}

func (c *Credentials) tellHistory(_ context.Context, _ pki.Identity, held *[]string) (*KeysHistory, error) {
	h := &KeysHistory{Sure: !c.unsure.Load(), LastStep: c.Keys().Last(), Replacements: cluster.Replacements(c.Stores()), Time: c.WallClock()}
	retired := *c.retired.Load()
	for _, key := range *held {
		if notice := retired[key]; notice != "" {
			h.Retired = append(h.Retired, notice)
		}
	}
	return h, nil
}

// FollowRetirements asks the other gateways in turn, until ctx ends. It asks seldom once one is sure and the node trusts
// only one authority. It never stops, since a node that is cut off can miss both steps of a replacement.
func (c *Credentials) FollowRetirements(ctx context.Context) {
	var settled *pki.Keys // of which a gateway was sure
	var until time.Time
	for i := 0; ; i++ {
		others := slices.DeleteFunc(c.Gateways(), func(g cluster.Peer) bool { return g.Name == c.config.Name })
		if keys := c.Keys(); (keys != settled || time.Now().After(until)) && len(keys.Trusted) > 0 && len(others) > 0 {
			if h, err := AskHistory(ctx, keys, others[i%len(others)]); err == nil {
				c.retire(h.Retired)
				if h.Sure && len(keys.Trusted) == 1 {
					settled, until = keys, time.Now().Add(c.settledPause)
				}
			} else if i+1 < len(others) && ctx.Err() == nil {
				continue // until the first answer, a thief may be let in
			}
		}
		if !process.Sleep(ctx, 2*time.Second) {
			return
		}
	}
}

// HearOfRetired gives a gateway's credentials the notices that it has saved, or that the stores have. Until it is
// sure, which takes the stores' answer, it certifies no replica.
func (c *Credentials) HearOfRetired(notices []string, sure bool) {
	c.changing.Lock()
	c.heard = notices
	c.changing.Unlock()
	c.retire(notices)
	c.unsure.Store(!sure)
}

func (c *Credentials) retire(notices []string) {
	c.changing.Lock()
	defer c.changing.Unlock()
	retired := c.retired.Load().With(c.held.NoticeKeys, notices)
	c.retired.Store(&retired)
	if next, now := c.held.Without(retired), c.Keys(); !slices.Equal(next.Fingerprints(), now.Fingerprints()) || next.CanSign() != now.CanSign() {
		c.log.Warn("keys.json holds keys that have been retired, which the node no longer uses", "none_left_of", next.Lost)
		c.use(next)
	}
}
