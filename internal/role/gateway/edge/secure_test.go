package edge

import (
	"crypto/tls"
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/turns"
)

func certificate() *tls.Certificate {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	return &server.TLS.Certificates[0]
}

// An operator's key of RSA takes several milliseconds for each signature.
func TestAHandshakeIsChargedWhatItTakes(t *testing.T) {
	const takes = 4 * time.Millisecond
	var made atomic.Int64
	dear := certificate()
	secure := &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		made.Add(1)
		time.Sleep(takes)
		return dear, nil
	}}
	withSecurePort(t, secure, 20000, func(p *port) {
		for range 50 {
			go tls.Client(p.connect(net.IPv4(10, 0, 0, 1)), &tls.Config{InsecureSkipVerify: true}).Handshake()
			time.Sleep(2 * takes)
		}
		if n := made.Load(); n == 0 || n > int64(turns.RoundWork/takes)+1 {
			t.Errorf("%d were made in one round", n)
		}
	})
}

func TestACallerCannotPickADearKeyExchange(t *testing.T) {
	withSecurePort(t, &tls.Config{Certificates: []tls.Certificate{*certificate()}}, 20000, func(p *port) {
		for curve, cheap := range map[tls.CurveID]bool{
			tls.X25519: true, tls.X25519MLKEM768: true, tls.CurveP256: true, tls.CurveP384: false, tls.CurveP521: false, tls.SecP384r1MLKEM1024: false,
		} {
			c := tls.Client(p.connect(net.IPv4(10, 0, 0, 1)), &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{curve}})
			if err := c.Handshake(); (err == nil) != cheap {
				t.Errorf("%v: %v", curve, err)
			}
		}
	})
}
