package deploy

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

// replacedMasterKey returns a folder whose master key has been replaced by {2}, and a copy from before that has since taken a step of its own.
func replacedMasterKey(t *testing.T) (newest, old string) {
	newest, old = t.TempDir(), t.TempDir()
	_, err := Init(newest, Plan{Stores: 1, Gateways: 1, Deadline: time.Minute, MasterKeys: []pki.MasterKey{{1}}})
	err = errors.Join(err, os.CopyFS(old, os.DirFS(newest)))
	_, adding := AddMasterKey(t.Context(), newest, pki.MasterKey{2})
	_, retiring := RetireMasterKeys(t.Context(), newest, true, func(pki.MasterKey) error { return nil })
	_, renewing := ReplaceKey(t.Context(), old, Certificates, nil)
	if err := errors.Join(err, adding, retiring, renewing); err != nil {
		t.Fatal(err)
	}
	return newest, old
}

func TestAnOldFoldersKeysDoNotTakeANodesMasterKey(t *testing.T) {
	t.Parallel()
	newest, old := replacedMasterKey(t)
	held := func(from string) []pki.MasterKey {
		config, badConfig := cluster.LoadConfig(filepath.Join(newest, "gateway-1", cluster.ConfigFile))
		file, err := os.ReadFile(filepath.Join(from, "gateway-1", cluster.KeysFile))
		err = errors.Join(badConfig, err, os.WriteFile(config.Keys, file, 0o600))
		node, loading := rpc.LoadCredentials(config)
		if err := errors.Join(err, loading); err != nil {
			t.Fatal(err)
		}
		defer node.Close()
		return node.Keys().MasterKeys
	}
	held(newest)
	if !slices.Contains(held(old), pki.MasterKey{2}) {
		t.Error("the node has lost the present key")
	}
	_, adding := AddMasterKey(t.Context(), old, pki.MasterKey{2})
	held(old)
	_, replacing := AddMasterKey(t.Context(), old, pki.MasterKey{3})
	_, retiring := RetireMasterKeys(t.Context(), old, true, func(pki.MasterKey) error { return nil })
	if err := errors.Join(adding, replacing, retiring); err != nil || len(held(old)) != 1 {
		t.Errorf("the copy has been given that key, and can't retire it: %v", err)
	}
}

func TestAnOldFolderChangesNoSecretOfKubernetes(t *testing.T) {
	t.Parallel()
	newest, old := replacedMasterKey(t)
	kubectl := fmt.Sprintf("case $1 in get) base64 <'%s/gateway-1/keys.json' ;; apply) cat; echo applied ;; esac", newest)
	for dir, want := range map[string]bool{newest: true, old: false} {
		said, err := storeSecrets(t, dir, kubectl, map[string]string{"gateway-1": "gateway-1", "scheduler-1": "scheduler-1"})
		if (err == nil) != want || bytes.Contains(said, []byte("applied")) != want {
			t.Errorf("from the newest folder: %t; it ended with %v, and said %s", want, err, said)
		}
	}
}

func TestAMasterKeyThatTheEarlierReleaseRetiredIsRefused(t *testing.T) {
	knownbug.Expect(t, "SS7")
	dir, _ := replacedMasterKey(t)
	if err := Edit(dir, func(l *Layout) error { l.RetiredMasterKeys = nil; return nil }); err != nil { // which release 0.2.0 did not write
		panic(err)
	}
	if _, err := AddMasterKey(t.Context(), dir, pki.MasterKey{1}); err == nil {
		t.Error("it has become the cluster's again")
	}
}
