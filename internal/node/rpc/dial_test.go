package rpc_test

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
)

func copyOf(t *testing.T, dir string) string {
	copied := t.TempDir()
	must(0, os.CopyFS(copied, os.DirFS(dir)))
	return copied
}

// serveStreams runs a node whose answers begin at once and never end.
func serveStreams(t *testing.T, config *cluster.Config) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	c, l, done := must(rpc.LoadCredentials(config)), must(net.Listen("tcp", config.Listen)), make(chan error)
	go func() {
		done <- c.Serve(ctx, l, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.(http.Flusher).Flush()
			<-r.Context().Done()
		}))
		close(done)
	}()
	stop = func() { cancel(); <-done }
	t.Cleanup(stop)
	return stop
}

// stream opens a call to such a node. The function that it returns waits for the call to be cut.
func stream(t *testing.T, from *rpc.Credentials, to cluster.Peer) (isCut func() bool, _ error) {
	ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
	t.Cleanup(cancel)
	response, err := from.Client(to).Do(must(http.NewRequestWithContext(ctx, "GET", "https://"+to.Addr, nil)))
	return func() bool {
		defer response.Body.Close()
		response.Body.Read(make([]byte, 1))
		return ctx.Err() == nil
	}, err
}

// The old machine may be cut off from the operator alone, or its key may have been stolen.
func TestAReplacedStoreIsNotCalled(t *testing.T) {
	t.Parallel()
	dir := layOut(t)
	old, config := load(dir, "store-1"), load(dir, "gateway-1")
	serveStreams(t, old)
	gateway := serve(t, config)
	isCut := must(stream(t, gateway, old.Self()))
	successor := cluster.Peer{Name: old.Name, Addr: old.Addr, Generation: 1}
	must(rpc.ReplacedCall.Call(t.Context(), must(rpc.LoadCredentials(load(dir, "admin"))), config.Self(), &successor))
	for _, peer := range []cluster.Peer{old.Self(), successor} {
		if _, err := stream(t, gateway, peer); err == nil {
			t.Errorf("the replaced store was called as %v", peer)
		}
	}
	if !isCut() {
		t.Error("a call to the replaced store went on")
	}
}

func TestACallToANodeEndsWhenItsAuthorityIsRetired(t *testing.T) {
	t.Parallel()
	dir := layOut(t)
	thief := load(copyOf(t, dir), "store-1")
	thief.Addr = (&net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: must(deploy.FreePort())}).String()
	thief.Listen = thief.Addr
	serveStreams(t, thief)
	isCut := must(stream(t, serve(t, load(dir, "gateway-1")), thief.Self()))
	must(deploy.ReplaceKey(t.Context(), dir, deploy.Authority, nil))
	must(deploy.RetireKey(t.Context(), dir, deploy.Authority, true))
	if !isCut() {
		t.Error("the call went on")
	}
}

func TestACommandOutlastsAReplacementOfTheAuthority(t *testing.T) {
	t.Parallel()
	dir := layOut(t)
	store := load(dir, "store-1")
	serve(t, store)
	operator := must(rpc.LoadOperator(must(deploy.LoadAdmin(dir))))
	defer operator.Close()
	must(whoCall.Call(t.Context(), operator, store.Self(), &struct{}{}))
	must(deploy.ReplaceKey(t.Context(), dir, deploy.Authority, nil))
	must(deploy.RetireKey(t.Context(), dir, deploy.Authority, true))
	for end := time.Now().Add(20 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		if _, err := whoCall.Call(t.Context(), operator, store.Self(), &struct{}{}); err == nil {
			return
		} else if time.Now().After(end) {
			t.Fatal(err)
		}
	}
}

// shorten has a node's certificate expire soon, and returns when.
func shorten(dir string, node *cluster.Config, life time.Duration) time.Time {
	var authority pki.Pair
	must(0, authority.UnmarshalText(must(os.ReadFile(dir+"/ca.key"))))
	keys, key := must(pki.ParseKeys(must(os.ReadFile(node.Keys)))), pki.NewKey()
	template := *keys.Node.Leaf
	template.NotAfter, template.PublicKey = time.Now().Add(life), key.Public()
	keys.Node = must(pki.NewPair(key, [][]byte{must(x509.CreateCertificate(rand.Reader, &template, authority.Leaf, key.Public(), authority.PrivateKey))}))
	must(0, cluster.WriteJSON(node.Keys, keys))
	return keys.Node.Leaf.NotAfter
}

// Otherwise the cluster would say that it is ready until its first lost connection, and then never recover.
func TestNoConnectionOutlastsItsCertificates(t *testing.T) {
	for _, short := range []string{"store-1", "gateway-1"} {
		t.Run(short, func(t *testing.T) {
			t.Parallel()
			dir := layOut(t)
			store := load(dir, "store-1")
			for life := 2 * time.Second; ; life *= 2 {
				end := shorten(dir, load(dir, short), life)
				stop := serveStreams(t, store)
				isCut, err := stream(t, must(rpc.LoadCredentials(load(dir, "gateway-1"))), store.Self())
				if err != nil && time.Now().After(end) { // the machine was too slow
					stop()
					continue
				}
				if err != nil || !isCut() || time.Until(end) > time.Second {
					t.Errorf("the call was not cut as the certificate expired: %v", err)
				}
				return
			}
		})
	}
}
