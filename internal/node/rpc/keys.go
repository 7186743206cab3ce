package rpc

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
)

// A node uses whatever its keys.json holds, and reads that again every second. The operator may
// replace the file by any means, or have the node replace it.

// Every node answers these calls.
var (
	// SetKeysCall returns once the node uses the given keys.json, and has it on disk.
	SetKeysCall = Method[[]byte, struct{}]{Path: "/cluster/set-keys", Callers: []cluster.Role{cluster.Admin}}
	// KeysCall says which keys the node uses.
	KeysCall = Method[struct{}, KeysReport]{Path: "/cluster/keys", Callers: []cluster.Role{cluster.Admin}}
)

// A KeysReport has the SHA-256 of a node's keys.json, and when each of its certificates expires.
type KeysReport struct {
	File    [32]byte
	Expires map[string]time.Time
}

// Keys returns the keys that are in use. They may be replaced at any time, so call it again for each use.
func (c *Credentials) Keys() *pki.Keys { return c.keys.Load() }

// Report has a node's credentials log what the operator does to it, and publish when its certificates
// expire. Call it before Serve.
func (c *Credentials) Report(log *slog.Logger, metrics prometheus.Registerer) {
	c.log = log
	expiry := prometheus.NewDesc("sliceproof_certificate_expiry_timestamp_seconds",
		"When the node's certificate, its authority's or a gateway's public one expires.", []string{"of"}, nil)
	metrics.MustRegister(prometheus.CollectorFunc(func(samples chan<- prometheus.Metric) {
		for of, at := range c.expiries() {
			samples <- prometheus.MustNewConstMetric(expiry, prometheus.GaugeValue, float64(at.Unix()), of)
		}
	}))
}

func (c *Credentials) expiries() map[string]time.Time {
	keys := c.Keys()
	expires := map[string]time.Time{}
	if len(keys.Trusted) > 0 {
		expires["authority"] = keys.Trusted[0].NotAfter
	}
	if keys.Node != nil {
		expires["node"] = keys.Node.Leaf.NotAfter
	}
	if public := c.publicCertificate(); public != nil {
		expires["public"] = public.Leaf.NotAfter
	}
	return expires
}

// followKeys reads the key files again every second until ctx ends. While they are unreadable, the node uses the
// last good keys.
func (c *Credentials) followKeys(ctx context.Context) {
	var reported string
	for process.Sleep(ctx, time.Second) {
		err := errors.Join(c.readKeys(nil), c.readPublic())
		if err != nil && err.Error() != reported {
			c.log.Warn("the node goes on with the keys that it has", "error", err)
		}
		reported = fmt.Sprint(err)
	}
}

// ErrOldCopy refuses keys from a folder that lacks a change which the node has seen.
var ErrOldCopy = &Error{"old-copy", "the node has seen a change of keys that the operator's folder lacks"}

// readKeys starts using keys.json if it has changed. It first replaces the file with wanted, unless that is nil.
func (c *Credentials) readKeys(wanted []byte) error {
	c.disk.Lock()
	defer c.disk.Unlock()
	file, err := os.ReadFile(c.config.Keys)
	write := wanted != nil && !bytes.Equal(file, wanted)
	if write {
		file = wanted
	} else if err != nil || c.keysFile != nil && bytes.Equal(file, c.keysFile) {
		return err
	}
	keys, err := c.parseOwn(file)
	if err == nil {
		err = c.checkNotOld(keys, write)
	}
	if err == nil {
		err = c.checkValid(keys)
	}
	if err == nil && write {
		err = c.writeFile(c.config.Keys, file)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", c.config.Keys, err)
	}
	c.keepMasterKeys(keys)

	c.changing.Lock()
	defer c.changing.Unlock()
	keys, retired := c.merge(keys) // afresh, since more may have been retired during the write
	usable := keys.Without(retired)
	c.keysFile, c.held = file, keys
	c.retired.Store(&retired)
	c.use(usable)
	c.log.Info("the keys have changed", "authorities", len(usable.Trusted), "expires", c.expiries())
	return nil
}

// merge returns what the node would hold, and know to be retired, with a file's keys. It needs c.changing.
func (c *Credentials) merge(file *pki.Keys) (*pki.Keys, pki.Retirements) {
	keys := new(*file)
	retired := c.retired.Load().Under(keys).With(keys.NoticeKeys, slices.Concat(keys.Retired, c.heard))
	if c.held != nil && c.config.Name == cluster.Replica {
		// A replica keeps what it was given when it enrolled, which may be newer than its file.
		keys.Node, keys.Trusted = c.held.Node, slices.Clone(keys.Trusted)
		for _, root := range c.held.Trusted {
			if !slices.ContainsFunc(keys.Trusted, root.Equal) {
				keys.Trusted = append(keys.Trusted, root)
			}
		}
	}
	return keys, retired
}

// checkNotOld refuses an old copy of the keys. It is stricter with those that the operator has sent.
func (c *Credentials) checkNotOld(file *pki.Keys, sent bool) error {
	c.changing.Lock()
	defer c.changing.Unlock()
	keys, retired := c.merge(file)
	switch now, lost := c.Keys(), keys.Without(retired).Lost; {
	case now == nil:
	case sent && !keys.Has(now.Last()), sent && keys.Node != nil && now.Node != nil && pki.Generation(keys.Node.Leaf) < pki.Generation(now.Node.Leaf):
		return ErrOldCopy
	case len(lost) > len(now.Lost):
		return fmt.Errorf("it is an old copy, in which every %s has been retired", strings.Join(lost, " and "))
	}
	return nil
}

// checkValid refuses to give up a certificate that works for one that does not, as from an operator whose clock is wrong.
func (c *Credentials) checkValid(file *pki.Keys) error {
	now := time.Now()
	valid := func(p *pki.Pair) bool { return now.After(p.Leaf.NotBefore) && now.Before(p.Leaf.NotAfter) }
	if held := c.Keys(); held != nil && held.Node != nil && file.Node != nil && valid(held.Node) && !valid(file.Node) {
		return fmt.Errorf("its certificate is valid from %v to %v, and this node's clock says %v", file.Node.Leaf.NotBefore, file.Node.Leaf.NotAfter, now.UTC())
	}
	return nil
}

func (c *Credentials) parseOwn(file []byte) (*pki.Keys, error) {
	keys, err := pki.ParseKeys(file)
	if err != nil {
		return nil, err
	}
	return keys, c.checkOwn(keys)
}

// checkOwn refuses another node's keys, as when the wrong file was copied.
func (c *Credentials) checkOwn(keys *pki.Keys) error {
	switch {
	case keys.Node == nil && c.config.Name == cluster.Replica:
		return nil
	case keys.Node == nil || keys.Node.Leaf.Subject.CommonName != c.config.Name:
		return fmt.Errorf("these are not the keys of %s", c.config.Name)
	case c.config.Role == cluster.Gateway && (keys.Public == nil || keys.Issuer == nil || len(keys.LogKeys) == 0):
		return errors.New("some of a gateway's keys are missing")
	}
	return nil
}

// use makes new calls with the given keys. Calls in progress continue, unless the other end's authority is no longer
// trusted.
func (c *Credentials) use(keys *pki.Keys) {
	defer c.hangUp()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.keys.Store(keys)
	for _, l := range c.links {
		l.closeIdle()
	}
	clear(c.links)
	for _, l := range c.listeners {
		l.closeUntrusted(keys.Trusted)
	}
}

func (c *Credentials) setKeys(_ context.Context, _ pki.Identity, file *[]byte) (*struct{}, error) {
	// The file's retirements come into force at once, since the disk may hang.
	if keys, err := c.parseOwn(*file); err == nil && c.checkNotOld(keys, true) == nil {
		c.retire(keys.Retired)
	}
	return &struct{}{}, c.readKeys(*file)
}

func (c *Credentials) reportKeys(context.Context, pki.Identity, *struct{}) (*KeysReport, error) {
	c.changing.Lock()
	defer c.changing.Unlock()
	return &KeysReport{sha256.Sum256(c.keysFile), c.expiries()}, nil
}

// PublicTLS is the configuration of a gateway's public port.
func (c *Credentials) PublicTLS() *tls.Config {
	return &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.publicCertificate(), nil },
		MinVersion:     tls.VersionTLS12,
	}
}

func (c *Credentials) publicCertificate() *tls.Certificate {
	if foreign := c.foreignPublic.Load(); foreign != nil {
		return foreign
	}
	if own := c.Keys().Public; own != nil {
		return &own.Certificate
	}
	return nil
}

// readPublic reads the public certificate from another authority, if the configuration names one.
func (c *Credentials) readPublic() error {
	if c.config.PublicCert == "" {
		return nil
	}
	pair, err := tls.LoadX509KeyPair(c.config.PublicCert, c.config.PublicKey)
	if err != nil {
		return fmt.Errorf("the public certificate %s: %w", c.config.PublicCert, err)
	}
	if old := c.foreignPublic.Swap(&pair); old != nil && !old.Leaf.Equal(pair.Leaf) {
		c.log.Info("the public certificate has changed", "expires", pair.Leaf.NotAfter)
	}
	return nil
}
