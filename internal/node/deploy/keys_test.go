package deploy

import (
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
)

// stoppedCluster lays out a cluster on ports at which nothing answers.
func stoppedCluster(t *testing.T) (dir string, _ *keyring) {
	dir, plan := t.TempDir(), smallPlan
	plan.BasePort = must(FreeBlock())
	return dir, must(loadKeyring(dir, must(Init(dir, plan))))
}

func gatewaysNoticeKey(dir string) pki.NoticeKey {
	var keys pki.Keys
	must(0, cluster.ReadJSON(filepath.Join(dir, "gateway-1", cluster.KeysFile), &keys))
	return keys.NoticeKey
}

func TestAMissingNoticeSecretGivesNodesNoKeyThatAnyoneHas(t *testing.T) {
	dir, k := stoppedCluster(t)
	k.secrets.NoticeSecret = ""
	must(0, k.saveSecrets())
	_, err := ReplaceKey(t.Context(), dir, AdminToken, nil)
	if bytes.Equal(gatewaysNoticeKey(dir), pki.NoticeSecret("").Key()) || err == nil || !strings.Contains(err.Error(), "notice_secret") {
		t.Errorf("the nodes were given the key of an empty secret, or the operator was not told: %v", err)
	}
	k.secrets.NoticeSecret = "as the error advises"
	must(0, k.saveSecrets())
	must(ReplaceKey(t.Context(), dir, Certificates, nil))
	if !bytes.Equal(gatewaysNoticeKey(dir), k.secrets.NoticeSecret.Key()) {
		t.Error("the nodes were not given the new key")
	}
}

func TestAStolenNoticeSecretCanBeReplaced(t *testing.T) {
	dir, stolen := stoppedCluster(t)
	for _, kind := range []KeyKind{Authority, AdminToken, EnrolmentToken, LogKey} {
		must(ReplaceKey(t.Context(), dir, kind, nil))
		must(RetireKey(t.Context(), dir, kind, true))
	}
	if bytes.Equal(gatewaysNoticeKey(dir), stolen.secrets.NoticeSecret.Key()) {
		t.Error("every kind of key has been replaced, and the nodes still take the old folder's notices")
	}
}

// A certificate from a clock that is two days ahead is not valid until tomorrow, and every node would take it.
func TestNoCertificateIsIssuedByAWrongClock(t *testing.T) {
	dir, _ := stoppedCluster(t)
	var behind atomic.Int64
	config := serveKeys(t, dir, "gateway-1", func() time.Time { return time.Now().Add(-time.Duration(behind.Load())) })
	for _, by := range []time.Duration{48 * time.Hour, -400 * 24 * time.Hour} {
		behind.Store(int64(by))
		for _, kind := range []KeyKind{Certificates, Authority} {
			before := must(os.ReadFile(config.Keys))
			_, err := ReplaceKey(t.Context(), dir, kind, nil)
			if err == nil || !strings.Contains(err.Error(), "clock") || !bytes.Equal(before, must(os.ReadFile(config.Keys))) {
				t.Errorf("replacing the %s with a clock that is %v ahead: %v", kind, by, err)
			}
		}
	}
	must(ReplaceKey(t.Context(), dir, AdminToken, nil))
	behind.Store(int64(time.Hour))
	must(ReplaceKey(t.Context(), dir, Certificates, nil))
}

// The operator may be working on the host of the gateway whose clock is wrong.
func TestOneGatewayOfTwoDoesNotVouchForAClock(t *testing.T) {
	dir, plan := t.TempDir(), smallPlan
	plan.BasePort, plan.Gateways = must(FreeBlock()), 2
	must(Init(dir, plan))
	serveKeys(t, dir, "gateway-1", nil)
	serveKeys(t, dir, "gateway-2", func() time.Time { return time.Now().Add(-48 * time.Hour) })
	if _, err := ReplaceKey(t.Context(), dir, Authority, nil); err == nil || !strings.Contains(err.Error(), "clock") {
		t.Errorf("got %v", err)
	}
}

func TestAGatewayThatTellsNoTimeIsNotTakenToHaveAWrongOne(t *testing.T) {
	dir, _ := stoppedCluster(t)
	serveKeys(t, dir, "gateway-1", func() time.Time { return time.Time{} })
	if _, err := ReplaceKey(t.Context(), dir, Certificates, nil); err != nil {
		t.Error(err)
	}
}

// serveKeys runs as much of a node as answers the calls about its keys.
func serveKeys(t *testing.T, dir, name string, clock func() time.Time) *cluster.Config {
	config := must(cluster.LoadConfig(filepath.Join(dir, name, cluster.ConfigFile)))
	config.WallClock = clock
	node := must(rpc.LoadCredentials(config))
	t.Cleanup(node.Close)
	go node.Serve(t.Context(), must(net.Listen("tcp", config.Listen)), http.NotFoundHandler())
	return config
}

func TestANodeKeepsItsCertificateRatherThanTakeOneThatIsNotValidYet(t *testing.T) {
	dir, _ := stoppedCluster(t)
	config, key := serveKeys(t, dir, "store-1", nil), pki.NewKey()
	keys := must(pki.ParseKeys(must(os.ReadFile(config.Keys))))
	early := &x509.Certificate{Subject: keys.Node.Leaf.Subject, NotBefore: time.Now().Add(24 * time.Hour), NotAfter: keys.Node.Leaf.NotAfter}
	keys.Node = must(pki.NewPair(key, [][]byte{must(x509.CreateCertificate(rand.Reader, early, early, key.Public(), key))}))
	admin := must(rpc.LoadCredentials(must(LoadAdmin(dir))))
	defer admin.Close()
	if _, err := rpc.SetKeysCall.Call(t.Context(), admin, config.Self(), new(must(json.Marshal(keys)))); err == nil || !strings.Contains(err.Error(), "clock") {
		t.Errorf("got %v", err)
	}
}

func TestACopyFromBeforeARenewalIsAnOldCopy(t *testing.T) {
	for _, names := range [][]string{nil, {"store-1"}} {
		dir, _ := stoppedCluster(t)
		serveKeys(t, dir, "gateway-1", nil)
		old := filepath.Join(t.TempDir(), "old")
		must(0, os.CopyFS(old, os.DirFS(dir)))
		must(ReplaceKey(t.Context(), dir, Certificates, names))
		if _, err := ReplaceKey(t.Context(), old, AdminToken, nil); !errors.Is(err, ErrOldCopy) {
			t.Errorf("after renewing %v: %v", names, err)
		}
	}
}

func TestRunningAReplacementAgainShutsNoTenantOut(t *testing.T) {
	dir, k := stoppedCluster(t)
	tenants := k.authority.Trusted
	for run := range 6 {
		if run == 4 { // as a command that is killed at once leaves it
			k = must(loadKeyring(dir, nil))
			k.secrets.Replacing = []KeyKind{Authority}
			must(0, k.saveSecrets())
		}
		before := must(os.ReadFile(filepath.Join(dir, "ca.key")))
		_, err := ReplaceKey(t.Context(), dir, Authority, nil)
		if same := bytes.Equal(before, must(os.ReadFile(filepath.Join(dir, "ca.key")))); (err != nil) != (run >= 3) || same != (run >= 3) {
			t.Errorf("run %d: %v; the key is the same: %v", run, err, same)
		}
	}
	must(RetireKey(t.Context(), dir, Authority, true))
	public := must(pki.ParseKeys(must(os.ReadFile(filepath.Join(dir, "gateway-1", cluster.KeysFile))))).Public
	links := x509.NewCertPool()
	for _, der := range public.Certificate.Certificate {
		links.AddCert(must(x509.ParseCertificate(der)))
	}
	if _, err := public.Leaf.Verify(x509.VerifyOptions{Roots: tenants.Pool(), Intermediates: links}); err != nil {
		t.Error(err)
	}
	must(ReplaceKey(t.Context(), dir, Authority, nil))
}
