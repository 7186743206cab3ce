package rpc_test

import (
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
)

func TestACallerCannotMakeAHandshakeDear(t *testing.T) {
	dir, foreign := t.TempDir(), t.TempDir()
	for _, dir := range []string{dir, foreign} {
		must(deploy.Init(dir, deploy.Plan{Stores: 1, Gateways: 1, Provers: 1, Deadline: time.Minute}))
	}
	server, l := load(dir, "store-1"), must(net.Listen("tcp", "127.0.0.1:0"))
	go must(rpc.LoadCredentials(server)).Serve(t.Context(), l, http.NotFoundHandler())
	keys := must(rpc.LoadCredentials(load(dir, "gateway-1"))).Keys()
	own, other := keys.Node.Certificate, must(rpc.LoadCredentials(load(foreign, "gateway-1"))).Keys().Node.Certificate
	for _, c := range []struct {
		what   string
		shown  tls.Certificate
		curves []tls.CurveID
		served bool
	}{
		{"a node", own, nil, true},
		{"a dear curve", own, []tls.CurveID{tls.CurveP521, tls.CurveP384}, false},
		{"a chain that repeats a name", tls.Certificate{Certificate: slices.Repeat(own.Certificate, 2), PrivateKey: own.PrivateKey}, nil, false},
		// The node checks the chain by itself, to bound the work. It must refuse all that TLS would.
		{"no certificate", tls.Certificate{}, nil, false},
		{"another cluster's node", other, nil, false},
		{"a node's certificate without its key", tls.Certificate{Certificate: own.Certificate, PrivateKey: other.PrivateKey}, nil, false},
		{"a node's certificate behind another", tls.Certificate{Certificate: slices.Concat(other.Certificate, own.Certificate), PrivateKey: other.PrivateKey}, nil, false},
	} {
		secure := rpc.ClientTLS(keys, server.Self())
		secure.CurvePreferences = c.curves
		secure.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.shown, nil }
		client := http.Client{Transport: &http.Transport{TLSClientConfig: secure, ForceAttemptHTTP2: true}}
		answer, err := client.Get("https://" + l.Addr().String())
		if err == nil {
			answer.Body.Close()
		}
		if client.CloseIdleConnections(); (err == nil) != c.served {
			t.Errorf("%s: %v", c.what, err)
		}
	}
}
