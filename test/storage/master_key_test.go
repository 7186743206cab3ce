//go:build linux

package storage

import (
	"os"
	"testing"

	"github.com/sliceproof/sliceproof/test/e2e"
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
