package rpc_test

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/release"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
)

var whoCall = rpc.Method[struct{}, pki.Identity]{Path: "/who", Callers: []cluster.Role{cluster.Gateway, cluster.Prover, cluster.Admin}}

// serve runs a node that answers whoCall, and 200 on any other path.
func serve(t *testing.T, config *cluster.Config) *rpc.Credentials {
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(http.ResponseWriter, *http.Request) {})
	whoCall.Handle(mux, func(_ context.Context, from pki.Identity, _ *struct{}) (*pki.Identity, error) { return &from, nil })
	c := must(rpc.LoadCredentials(config))
	go c.Serve(t.Context(), must(net.Listen("tcp", config.Listen)), mux)
	return c
}

func layOut(t *testing.T) string {
	dir := t.TempDir()
	must(deploy.Init(dir, deploy.Plan{Stores: 1, Gateways: 1, Provers: 1, Deadline: time.Minute}))
	return dir
}

// post calls a node with any certificates, in HTTP/2 or else in HTTP/1.1, and reports whether its handler was reached.
func post(to *cluster.Config, certificates []tls.Certificate, protocol, path string) bool {
	transport := &http.Transport{
		TLSClientConfig:   &tls.Config{Certificates: certificates, InsecureSkipVerify: true, NextProtos: []string{protocol}},
		ForceAttemptHTTP2: protocol == "h2", DisableKeepAlives: true,
	}
	request := must(http.NewRequest("POST", "https://"+to.Addr+path, nil))
	request.Header.Set("Sliceproof-Release", release.Span)
	response, err := (&http.Client{Transport: transport}).Do(request)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func TestAStrangerCanOnlyEnrol(t *testing.T) {
	dir := layOut(t)
	for _, name := range []string{"gateway-1", "store-1", "prover-1"} {
		node := load(dir, name)
		serve(t, node)
		if post(node, nil, "h2", "/other") || post(node, nil, "http/1.1", "/other") {
			t.Errorf("%s answered a stranger", name)
		}
	}
	replica, key := must(rpc.LoadCredentials(load(dir, cluster.Replica))), pki.NewKey()
	name := must(replica.Enrol(t.Context(), key))
	if id := must(whoCall.Call(t.Context(), replica, load(dir, "prover-1").Self(), &struct{}{})); *id != (pki.Identity{Name: name, Role: cluster.Prover}) {
		t.Errorf("%s is known as %v", name, id)
	}
	if must(replica.Enrol(t.Context(), key)) != name || must(replica.Enrol(t.Context(), pki.NewKey())) == name {
		t.Error("a replica's name does not go with its key")
	}
}

func TestAGatewaysIssuerCertifiesOnlyReplicas(t *testing.T) {
	dir := layOut(t)
	store := load(dir, "store-1")
	serve(t, store)
	keys := must(rpc.LoadCredentials(load(dir, "gateway-1"))).Keys()
	forge := func(name string, role cluster.Role, hosts []string, ips ...net.IP) *pki.Pair {
		key, template := pki.NewKey(), &x509.Certificate{
			Subject:  pkix.Name{CommonName: name, OrganizationalUnit: []string{string(role)}},
			DNSNames: hosts, IPAddresses: ips, NotAfter: time.Now().Add(time.Hour),
		}
		der := must(x509.CreateCertificate(rand.Reader, template, keys.Issuer.Leaf, key.Public(), keys.Issuer.PrivateKey))
		return must(pki.NewPair(key, [][]byte{der, keys.Issuer.Leaf.Raw}))
	}
	for id, want := range map[pki.Identity]bool{
		{Name: "a.replica", Role: cluster.Prover}:  true,
		{Name: "a.replica", Role: cluster.Admin}:   false,
		{Name: "prover-1", Role: cluster.Prover}:   false,
		{Name: "gateway-1", Role: cluster.Gateway}: false,
	} {
		if post(store, []tls.Certificate{forge(id.Name, id.Role, nil).Certificate}, "h2", "/other") != want {
			t.Errorf("whether it can certify %v is %v", id, !want)
		}
	}
	issuers := pki.Roots{keys.Issuer.Leaf}.Pool()
	for host, want := range map[string]bool{pki.ServerName("a.replica"): true, pki.ServerName("store-1"): false, "api.example": false, "10.0.0.1": false, "::1": false} {
		pair := forge("a.replica", cluster.Prover, []string{host})
		if ip := net.ParseIP(host); ip != nil {
			pair = forge("a.replica", cluster.Prover, nil, ip)
		}
		if _, err := pair.Leaf.Verify(x509.VerifyOptions{DNSName: host, Roots: keys.Trusted.Pool(), Intermediates: issuers}); (err == nil) != want {
			t.Errorf("a server's certificate for %s: %v", host, err)
		}
	}
}

func TestAGatewaysPublicKeyOpensNoNode(t *testing.T) {
	dir := layOut(t)
	store := load(dir, "store-1")
	serve(t, store)
	gateway := must(rpc.LoadCredentials(load(dir, "gateway-1")))
	public := must(gateway.PublicTLS().GetCertificate(nil))
	if post(store, []tls.Certificate{*public}, "h2", "/other") || !post(store, []tls.Certificate{gateway.Keys().Node.Certificate}, "h2", "/other") {
		t.Error("the store takes the public certificate, or refuses the node's")
	}
}

func TestAGatewayFollowsItsFiles(t *testing.T) {
	dir := layOut(t)
	config, other := load(dir, "gateway-1"), must(pki.NewAuthority(t.TempDir(), nil))
	config.PublicCert = filepath.Join(dir, "public.pem")
	config.PublicKey = config.PublicCert
	var gateway *rpc.Credentials
	for _, host := range []string{"first.example", "second.example"} {
		must(0, os.WriteFile(config.PublicCert, must(must(other.IssuePublic(host)).MarshalText()), 0o600))
		if gateway == nil {
			gateway = serve(t, config)
		}
		for !slices.Contains(must(gateway.PublicTLS().GetCertificate(nil)).Leaf.DNSNames, host) {
			time.Sleep(10 * time.Millisecond)
		}
	}

	keys := *gateway.Keys()
	keys.AdminTokens = []string{"another"}
	must(0, cluster.WriteJSON(config.Keys, &keys))
	for !slices.Contains(gateway.Keys().AdminTokens, "another") {
		time.Sleep(10 * time.Millisecond)
	}
}

func TestOnlyTheOperatorSetsKeysAndOnlyTheNodesOwn(t *testing.T) {
	dir := layOut(t)
	store := load(dir, "store-1")
	serve(t, store)
	own := must(os.ReadFile(store.Keys))
	set := func(caller string, file []byte) error {
		_, err := rpc.SetKeysCall.Call(t.Context(), must(rpc.LoadCredentials(load(dir, caller))), store.Self(), &file)
		return err
	}
	if err := set("gateway-1", own); !errors.Is(err, rpc.ErrForbidden) {
		t.Errorf("from a gateway: %v", err)
	}
	for _, file := range [][]byte{must(os.ReadFile(load(dir, "prover-1").Keys)), must(os.ReadFile(load(dir, cluster.Replica).Keys)), own[:len(own)/2]} {
		if set("admin", file) == nil || !slices.Equal(must(os.ReadFile(store.Keys)), own) {
			t.Errorf("the store took %.40q", file)
		}
	}
	must(0, set("admin", own))
}

func TestACallInProgressEndsOnlyWhenItsAuthorityIsRetired(t *testing.T) {
	dir := layOut(t)
	store, began, finish := load(dir, "store-1"), make(chan bool), make(chan bool)
	mux := http.NewServeMux()
	whoCall.Handle(mux, func(ctx context.Context, from pki.Identity, _ *struct{}) (*pki.Identity, error) {
		began <- true
		select {
		case <-finish:
		case <-ctx.Done():
		}
		return &from, nil
	})
	go must(rpc.LoadCredentials(store)).Serve(t.Context(), must(net.Listen("tcp", store.Listen)), mux)
	old, ended := must(rpc.LoadCredentials(load(dir, "gateway-1"))), make(chan error)
	for range 2 {
		go func() {
			_, err := whoCall.Call(t.Context(), old, store.Self(), &struct{}{})
			ended <- err
		}()
		<-began
	}

	if untold := must(deploy.ReplaceKey(t.Context(), dir, deploy.Authority, nil)); untold["store-1"] != nil {
		t.Fatal(untold)
	}
	finish <- true
	if err := <-ended; err != nil {
		t.Errorf("the new authority cut a call: %v", err)
	}
	must(deploy.RetireKey(t.Context(), dir, deploy.Authority, true))
	if <-ended == nil {
		t.Error("a call outlasted its authority")
	}
}

// A timer that renews certificates may run from a copy of the operator's folder, or the folder may have been restored.
func TestAnOldCopyOfTheFolderBringsNoRetiredKeyBack(t *testing.T) {
	for _, kind := range []deploy.KeyKind{deploy.AdminToken, deploy.EnrolmentToken, deploy.LogKey} {
		dir, old := layOut(t), t.TempDir()
		if err := os.CopyFS(old, os.DirFS(dir)); err != nil {
			t.Fatal(err)
		}
		gateway := serve(t, load(dir, "gateway-1"))
		must(deploy.ReplaceKey(t.Context(), dir, kind, nil))
		must(deploy.RetireKey(t.Context(), dir, kind, false))
		newest := gateway.Keys()
		_, err := deploy.ReplaceKey(t.Context(), old, deploy.Certificates, []string{"gateway-1"})
		if !errors.Is(err, deploy.ErrOldCopy) || gateway.Keys() != newest {
			t.Errorf("the gateway took the retired %s", kind)
		}
	}
}

// Nothing bounds the names that one token gives, so SECURITY.md's remedy must end them all without knowing any.
func TestANewTokenAndANewAuthorityEndAllOfAThiefsNames(t *testing.T) {
	dir, stolen := layOut(t), t.TempDir()
	if err := os.CopyFS(stolen, os.DirFS(dir)); err != nil {
		t.Fatal(err)
	}
	gateway := load(dir, "gateway-1")
	serve(t, gateway)
	enrol := func(from string) (*rpc.Credentials, error) {
		replica := must(rpc.LoadCredentials(load(from, cluster.Replica)))
		t.Cleanup(replica.Close)
		_, err := replica.Enrol(t.Context(), pki.NewKey())
		return replica, err
	}
	admitted := func(replicas ...*rpc.Credentials) (n int) {
		for _, replica := range replicas {
			// post trusts any server, as a thief would.
			if post(gateway, []tls.Certificate{replica.Keys().Node.Certificate}, "h2", "/other") {
				n++
			}
		}
		return n
	}
	replace := func(kind deploy.KeyKind) {
		must(deploy.ReplaceKey(t.Context(), dir, kind, nil))
		must(deploy.RetireKey(t.Context(), dir, kind, true))
	}

	var names []*rpc.Credentials
	for range 20 {
		names = append(names, must(enrol(stolen)))
	}
	replace(deploy.EnrolmentToken)
	if _, err := enrol(stolen); !errors.Is(err, rpc.ErrEnrolmentToken) {
		t.Errorf("the old token got %v", err)
	}
	if n := admitted(names...); n != len(names) {
		t.Errorf("a new token alone left %d of the names", n)
	}
	replace(deploy.Authority)
	if n := admitted(names...); n > 0 {
		t.Errorf("%d names outlasted their authority", n)
	}
	if admitted(must(enrol(dir))) != 1 {
		t.Error("a replica with the new folder was refused")
	}
}
