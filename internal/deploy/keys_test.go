package deploy

import (
	"bytes"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/pki"
	"github.com/sliceproof/sliceproof/internal/rpc"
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
	config := must(cluster.LoadConfig(filepath.Join(dir, "gateway-1", cluster.ConfigFile)))
	config.WallClock = func() time.Time { return time.Now().Add(-time.Duration(behind.Load())) }
	gateway := must(rpc.LoadCredentials(config))
	defer gateway.Close()
	go gateway.Serve(t.Context(), must(net.Listen("tcp", config.Listen)), http.NotFoundHandler())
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
