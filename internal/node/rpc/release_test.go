package rpc_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/release"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
)

// The peer is of another release, as a caller and then as a server.
func TestAReleaseThatCannotRunBesideThisOneIsRefusedByName(t *testing.T) {
	dir := layOut(t)
	store, gateway := load(dir, "store-1"), load(dir, "gateway-1")
	own := serve(t, store)
	certificates := []tls.Certificate{must(rpc.LoadCredentials(gateway)).Keys().Node.Certificate}
	caller := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{Certificates: certificates, InsecureSkipVerify: true}}}
	for span, refused := range map[string]string{release.Span: "", release.Oldest + " 9.0.0": "", "": "0.1.0", "0.2.0 0.2.1": "0.2.1", "9.0.0 10.0.0": "10.0.0"} {
		want := "gateway-1 has release " + refused + ", which can't run beside " + release.Current + ": stop every node, run `sliceproof store migrate`"
		request := must(http.NewRequest("POST", "https://"+store.Addr+"/other", nil))
		request.Header.Set("Sliceproof-Release", span)
		response := must(caller.Do(request))
		body := must(io.ReadAll(response.Body))
		if refused == "" && response.StatusCode != 200 || refused != "" && !bytes.Contains(body, []byte(want)) {
			t.Errorf("a caller of %q gets %d %q", span, response.StatusCode, body)
		}

		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Sliceproof-Release", span) }))
		server.TLS = &tls.Config{Certificates: certificates}
		server.StartTLS()
		_, err := rpc.Post(t.Context(), own, cluster.Peer{Name: gateway.Name, Addr: server.Listener.Addr().String()}, "/other", nil)
		if refused == "" && err != nil || refused != "" && !(errors.Is(err, rpc.ErrRelease) && strings.Contains(err.Error(), want)) {
			t.Errorf("a call to a server of %q gives %v", span, err)
		}
		server.Close()
	}
}
