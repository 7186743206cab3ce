//go:build linux

package storage

import (
	"os"
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// An operator who finds that there was an intruder leaves out --keep-tokens. The hosts must not then take the tokens that were noted earlier.
func TestEachHostIsRestoredWithTheTokensThatItIsToldToKeep(t *testing.T) {
	t.Parallel()
	e := startEmpty(t, "builtin")
	oldToken := e.Layout.Tenants["insurer-01"]
	e.Run(t, 0, nil, "backup --dir cluster --out earlier")
	e.Run(t, 0, nil, "backup --dir cluster --out later")
	e2e.Check(t, e.Close())
	e2e.Check(t, os.Rename(e.Path("cluster"), e.Path("lost")))
	e.Run(t, 0, nil, "init --dir cluster --tenants 0 --provers 3 --master-key first.key --base-port", e2e.Must(deploy.FreeBlock()))

	const onHost = "restore --dir cluster --stores"
	e.Run(t, 0, nil, "restore earlier --dir cluster --for-hosts --keep-tokens")
	e.Run(t, 2, nil, onHost, "store-1 earlier")
	e.Run(t, 2, nil, onHost, "store-1 later")
	e.Run(t, 0, nil, "restore earlier --dir cluster --for-hosts")
	e.Run(t, 2, nil, onHost, "store-1 earlier --keep-tokens")
	e.Run(t, 0, nil, onHost, "store-1 earlier")
	e.Run(t, 0, nil, onHost, "store-2,store-3 earlier")

	e.Layout = e2e.Must(deploy.Load(e.Path("cluster")))
	e.StartAll(t)
	e.answer(t, "insurer-01", 200, "GET", "models", "")
	if code, _ := e.Call(oldToken, "GET", e.Layout.Gateways[0]+"/v1/models", ""); code != 401 {
		t.Errorf("an old token gets %d", code)
	}
}
