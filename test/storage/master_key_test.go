//go:build linux

package storage

import (
	"bytes"
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/test/e2e"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

// One store is restored in the operator's folder, and the others on a host that has no master key.
func TestABackupFromBeforeTheMasterKeyIsRestoredApart(t *testing.T) {
	t.Parallel()
	e := startEmpty(t, "builtin")
	e.publish(t)
	e.answer(t, "insurer-01", 200, "PUT", "requests/claim-0?wait=60", e.body(0))
	before := e.served(t, "insurer-01")
	e.Run(t, 0, nil, "backup --dir cluster --out first")
	e.Run(t, 0, nil, "keys replace master-key --dir cluster --master-key", writeKey(t, e.Path("second.key")))
	e.Refused(t, "has been retired", "keys replace master-key --dir cluster --master-key first.key --keep-old")
	e2e.Check(t, e.Close())
	e.Refused(t, "already has another master key", "store migrate --dir cluster --master-key first.key")
	e.Refused(t, "has been retired", "init --dir new --from cluster --master-key first.key")

	e2e.Check(t, os.Mkdir(e.Path("host"), 0o700))
	for _, name := range []string{"cluster.json", "store-2", "store-3"} {
		e2e.Check(t, os.Symlink(e.Path("cluster/"+name), e.Path("host/"+name)))
	}
	const onHost = "restore first --dir host --stores store-2,store-3 --accept-loss"
	e.Refused(t, "--for-hosts", onHost)
	e.Refused(t, "under another master key", "restore first --dir cluster --for-hosts")
	e.Run(t, 0, nil, "restore first --dir cluster --for-hosts --master-key first.key")
	e.Run(t, 0, nil, onHost)
	e.Run(t, 0, nil, "restore first --dir cluster --stores store-1 --accept-loss --master-key first.key")
	if e.StartAll(t); e.served(t, "insurer-01") != before {
		t.Error("a result has changed")
	}
	e.Run(t, 0, nil, "backup --dir cluster --out second")
	e.Refused(t, "under another master key", "audit second --master-key first.key --model", e.model)
	e.Run(t, 0, nil, "audit second --master-key second.key --model", e.model)
}

func TestARestorePutsNothingUnderARetiredMasterKey(t *testing.T) {
	t.Parallel()
	e := startEmpty(t, "builtin")
	e.Run(t, 0, nil, "keys replace master-key --dir cluster --master-key", writeKey(t, e.Path("second.key"))) // which makes a keyring
	e.Run(t, 0, nil, "backup --dir cluster --out earlier")
	e.Run(t, 0, nil, "init --dir new --from cluster --base-port", e2e.Must(deploy.FreeBlock()), "--provers 1")
	e.Run(t, 0, nil, "init --dir database --from cluster --base-port 0", e2e.StartStorage(t).Flags(t, "claims"))
	e.copyFolder(t, "cluster", "copy")
	e.Run(t, 0, nil, "keys replace master-key --dir cluster --master-key", writeKey(t, e.Path("third.key")))
	e.Run(t, 0, nil, "backup --dir cluster --out later")
	e2e.Check(t, e.Close())
	for _, args := range []string{"earlier --dir new", "later --dir new", "later --dir database", "later --dir copy", "later --dir copy --for-hosts"} {
		e.Refused(t, "must read nothing later", "restore --accept-loss --master-key third.key", args)
	}

	// The refusal's advice works, even with another key than the backup's.
	e.Run(t, 3, nil, "keys replace master-key --dir copy --keep-old --master-key", writeKey(t, e.Path("fourth.key")))
	e.Run(t, 0, nil, "restore later --dir copy --accept-loss --master-key third.key")
	const audit = "audit copy/store-1/data --model 1111111111111111111111111111111111111111111111111111111111111111 --master-key"
	e.Refused(t, "under another master key", audit, "second.key")
}

func TestAGoOnFromBeforeTheMasterKeyLeavesAClusterThatStarts(t *testing.T) {
	t.Parallel()
	e := startEmpty(t, "builtin")
	e.publish(t)
	e.answer(t, "insurer-01", 200, "PUT", "requests/claim-0?wait=60", e.body(0))
	before := e.served(t, "insurer-01")
	e2e.Check(t, e.Close())
	stores := e.Nodes(cluster.Store)
	for _, store := range stores {
		e2e.Check(t, exec.Command("cp", "-a", store.Data, e.Path(store.Name)).Run())
	}
	e.StartAll(t)
	e.Run(t, 0, nil, "keys replace master-key --dir cluster --master-key", writeKey(t, e.Path("second.key")))
	e2e.Check(t, e.Close())
	for _, store := range stores[:2] {
		e2e.Check(t, os.RemoveAll(store.Data))
		e2e.Check(t, os.Rename(e.Path(store.Name), store.Data))
		e2e.Check(t, e.Start(store.Name))
		e2e.Eventually(t, func() bool { return e.Probe(store, "/livez") == 200 })
	}
	const goOn = "store go-on --dir cluster --accept-loss --without store-3"
	e2e.Eventually(t, func() bool {
		command := e.Command(t.Context(), goOn)
		command.Run()
		return command.ProcessState.ExitCode() != 3
	})
	e.Refused(t, "store go-on", "fsck --dir cluster --stores store-1")
	e.Refused(t, "--master-key", goOn)
	e.Run(t, 0, nil, goOn, "--master-key first.key")
	e2e.Check(t, e.Close())
	if e.StartAll(t); e.served(t, "insurer-01") != before {
		t.Error("a result has changed")
	}
	e.Run(t, 0, nil, "backup --dir cluster --out later")
	e.Refused(t, "under another master key", "audit later --master-key first.key --model", e.model)
}

// copyFolder leaves out the nodes' data.
func (e encrypted) copyFolder(t *testing.T, from, to string) {
	const script = `mkdir -p "$1" && tar -C "$0" -c --exclude data --exclude node.log . | tar -C "$1" -x`
	e2e.Check(t, exec.Command("sh", "-c", script, e.Path(from), e.Path(to)).Run())
}

func TestAnOldFolderBringsNoRetiredMasterKeyBack(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"builtin", "external"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			e := startEmpty(t, kind)
			e.Run(t, 0, nil, "keys replace master-key --dir cluster") // which makes a keyring
			e.Run(t, 0, nil, "backup --dir cluster --out earlier")
			e.copyFolder(t, "cluster", "copy")
			e.Run(t, 0, nil, "keys replace master-key --dir cluster --master-key", writeKey(t, e.Path("present.key")))
			if said, _ := e.Command(t.Context(), "store go-on --accept-loss --dir copy --master-key present.key").CombinedOutput(); !bytes.Contains(said, []byte("an old copy")) {
				t.Errorf("a go-on says %s", said)
			}
			e.Run(t, 0, nil, "fsck --dir cluster") // which fails unless the present key opens the data
			for _, node := range e.Layout.Nodes {
				e2e.Check(t, e.Kill(node.Name))
			}
			e.copyFolder(t, "copy", "cluster")
			e.Refused(t, "must read nothing later", "restore earlier --dir cluster --accept-loss")
		})
	}
}

func TestAClusterThatIsRestoredUnderARetiredMasterKeyIsNotReady(t *testing.T) {
	t.Parallel()
	e := startEmpty(t, "builtin")
	e.fill(t)
	e.Run(t, 0, nil, "backup --dir cluster --out earlier")
	e2e.Check(t, e.Close())
	e2e.Check(t, exec.Command("cp", "-a", e.Path("cluster"), e.Path("copy")).Run())
	e.StartAll(t)
	e.Run(t, 0, nil, "keys replace master-key --dir cluster")
	e2e.Check(t, e.Close())

	// Only the gateways' hosts still know of that.
	e2e.Check(t, cmp.Or(os.Rename(e.Path("cluster"), e.Path("hosts")), os.Rename(e.Path("copy"), e.Path("cluster"))))
	restore := e.Command(t.Context(), "restore earlier --dir cluster --accept-loss")
	restore.Env = append(restore.Env, "XDG_CONFIG_HOME="+t.TempDir(), "HOME="+t.TempDir())
	if said, err := restore.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	for _, gateway := range e.Nodes(cluster.Gateway) {
		e2e.Check(t, cmp.Or(os.RemoveAll(gateway.Data), os.Rename(e.Path("hosts/"+gateway.Name+"/data"), gateway.Data)))
	}
	e.StartAll(t)
	e2e.Eventually(t, func() bool {
		code, _ := e.Call(e.Layout.Tenants["insurer-01"], "GET", e.Layout.Gateways[0]+"/v1/requests/claim-0", "")
		return code == 503
	})
	e2e.Eventually(t, func() bool {
		status := e.AwaitProvers(t, 3)
		return !status.Ready && strings.Contains(status.Keys, "keys replace master-key")
	})
	e.Run(t, 0, nil, "keys replace master-key --dir cluster")
	e2e.Eventually(t, func() bool { return e.AwaitProvers(t, 3).Ready })
	e.answer(t, "insurer-01", 200, "GET", "requests/claim-0", "")
}

func TestAGoOnFailsIfTheFolderHasGoneBackPastAMasterKeyWithTheStores(t *testing.T) {
	t.Parallel()
	e := putBackPastAMasterKey(t)
	for _, store := range e.Nodes(cluster.Store)[:2] {
		e2e.Check(t, e.Start(store.Name))
	}
	const goOn = "store go-on --dir cluster --accept-loss --without store-3"
	e2e.Eventually(t, func() bool {
		command := e.Command(t.Context(), goOn)
		said, _ := command.CombinedOutput()
		code := command.ProcessState.ExitCode()
		if code != 3 && (code != 1 || !bytes.Contains(said, []byte("a master key that has been retired"))) {
			t.Fatalf("the go-on exits %d, and says %s", code, said)
		}
		return code != 3
	})
	e2e.Check(t, e.Close())
	e.StartAll(t)
	e.Run(t, 0, nil, "keys replace master-key --dir cluster --master-key present.key")
	e.Run(t, 0, nil, "fsck --dir cluster")
}

func TestAMasterKeyIsReplacedWithAStoreAwayThoughOtherKeysWereRetired(t *testing.T) {
	t.Parallel()
	e := startEmpty(t, "builtin")
	e.Run(t, 0, nil, "keys replace enrolment-token --dir cluster")
	e2e.Check(t, e.Stop("store-2"))
	e.Run(t, 0, nil, "keys replace master-key --dir cluster --master-key", writeKey(t, e.Path("second.key")))
	e.Run(t, 3, nil, "keys retire enrolment-token --dir cluster")
}

// A node or a command that is killed while it writes a file of keys leaves a draft of it.
func TestNoDraftKeepsARetiredKey(t *testing.T) {
	t.Parallel()
	e := startEmpty(t, "builtin")
	e.Run(t, 0, nil, "keys replace master-key --dir cluster --master-key", writeKey(t, e.Path("second.key")))
	files := []string{"ca.key", "cluster.json", "admin/keys.json", "store-1/keys.json", "gateway-1/keys.json", "gateway-1/master-keys.json"}
	for _, file := range files {
		folder, name := filepath.Split("cluster/" + file)
		e2e.Check(t, os.WriteFile(e.Path(folder+durable.TempPrefix+name+"-1"), e.Read(folder+name), 0o600))
	}
	e.Run(t, 0, nil, "keys replace master-key --dir cluster --master-key", writeKey(t, e.Path("third.key")))
	e.Run(t, 0, nil, "keys replace authority --dir cluster")
	for _, file := range files {
		folder, name := filepath.Split("cluster/" + file)
		if _, err := os.Stat(e.Path(folder + durable.TempPrefix + name + "-1")); err == nil {
			t.Errorf("a draft of %s is left", file)
		}
	}
}

// The user's own copy of the restrictions knows of the retirement, but only a go-on reads that.
func TestAClusterThatIsPutBackPastAMasterKeySaysSo(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "KNO21")
	e := putBackPastAMasterKey(t)
	e.StartAll(t)
	if said, err := e.Command(t.Context(), "status --dir cluster").CombinedOutput(); !bytes.Contains(said, []byte("retired")) {
		t.Errorf("it runs under the retired key, and status says (%v):\n%s", err, said)
	}
}

// putBackPastAMasterKey returns a stopped cluster whose folder and disks are from before its master key became present.key.
func putBackPastAMasterKey(t *testing.T) encrypted {
	e := startEmpty(t, "builtin")
	e.Run(t, 0, nil, "keys replace master-key --dir cluster") // which makes a keyring
	e2e.Check(t, e.Close())
	e2e.Check(t, exec.Command("cp", "-a", e.Path("cluster"), e.Path("copy")).Run())
	e.StartAll(t)
	e.Run(t, 0, nil, "keys replace master-key --dir cluster --master-key", writeKey(t, e.Path("present.key")))
	e2e.Check(t, e.Close())
	e2e.Check(t, os.RemoveAll(e.Path("cluster")))
	e2e.Check(t, os.Rename(e.Path("copy"), e.Path("cluster")))
	return e
}
