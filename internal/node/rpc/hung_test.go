package rpc_test

import (
	"context"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
)

// hangReads puts a pipe in a file's place, and returns once begin has made someone read it. That read lasts until end is called, or the test ends.
func hangReads(t *testing.T, path string, begin func()) (end func()) {
	must(0, os.Remove(path))
	must(0, syscall.Mkfifo(path, 0o600))
	go begin()
	pipe := must(os.OpenFile(path, os.O_WRONLY, 0))
	end = sync.OnceFunc(func() { os.Remove(path); pipe.Close() })
	t.Cleanup(end)
	return end
}

func returns(t *testing.T, what string, f func()) {
	t.Helper()
	var done atomic.Bool
	go func() { f(); done.Store(true) }()
	eventually(t, what, done.Load)
}

// missedRetirement returns a gateway that has two tokens for the admin, and the operator's folder, in which the first is retired.
func missedRetirement(t *testing.T) (gateway *cluster.Config, dir string) {
	dir = layOut(t)
	must(deploy.ReplaceKey(t.Context(), dir, deploy.AdminToken, nil))
	gateway = load(copyOf(t, dir), "gateway-1")
	must(deploy.RetireKey(t.Context(), dir, deploy.AdminToken, true))
	return gateway, dir
}

func TestAKeyIsRetiredWhileAReadOfTheKeysHangs(t *testing.T) {
	t.Parallel()
	config, dir := missedRetirement(t)
	gateway, notices := serve(t, config), must(rpc.LoadCredentials(load(dir, "admin"))).Keys().Retired
	before := len(gateway.Keys().AdminTokens)
	hangReads(t, config.Keys, func() {})
	returns(t, "the gateway heard of the retirement", func() { gateway.HearOfRetired(notices, true) })
	if after := len(gateway.Keys().AdminTokens); before != 2 || after != 1 {
		t.Errorf("the admin had %d tokens, and has %d", before, after)
	}
}

func TestAKeyThatIsRetiredDuringAWriteOfTheKeysStaysRetired(t *testing.T) {
	t.Parallel()
	config, dir := missedRetirement(t)
	gateway, admin := must(rpc.LoadCredentials(config)), must(rpc.LoadCredentials(load(dir, "admin")))
	begun, ended := make(chan bool), make(chan error, 1)
	frozen, thaw := context.WithCancel(t.Context())
	defer thaw()
	gateway.WriteKeysWith(func(path string, parts ...[]byte) error {
		close(begun)
		<-frozen.Done()
		return durable.WriteFile(path, parts...)
	})
	go gateway.Serve(t.Context(), must(net.Listen("tcp", config.Listen)), nil)
	go func() {
		_, err := rpc.SetKeysCall.Call(t.Context(), admin, config.Self(), new(append(must(os.ReadFile(config.Keys)), '\n')))
		ended <- err
	}()
	<-begun
	returns(t, "the gateway heard of the retirement", func() { gateway.HearOfRetired(admin.Keys().Retired, true) })
	during := len(gateway.Keys().AdminTokens)
	thaw()
	must(0, <-ended)
	if after := len(gateway.Keys().AdminTokens); during != 1 || after != 1 {
		t.Errorf("the admin had %d tokens during the write, and %d after it", during, after)
	}
}

func TestTheOperatorRetiresAKeyWhileTheDiskHangs(t *testing.T) {
	t.Parallel()
	config, dir := missedRetirement(t)
	gateway, admin := serve(t, config), must(rpc.LoadCredentials(load(dir, "admin")))
	end, keys := hangReads(t, config.Keys, func() {}), must(os.ReadFile(load(dir, "gateway-1").Keys))
	var calling sync.WaitGroup
	calling.Go(func() { rpc.SetKeysCall.Call(t.Context(), admin, config.Self(), &keys) })
	eventually(t, "the gateway dropped the token", func() bool { return len(gateway.Keys().AdminTokens) == 1 })
	end()
	calling.Wait() // The gateway now writes its keys, which must not race with the removal of its folder.
}

// A gateway that can make no calls hears of no revocation.
func TestANodeMakesCallsWhileItSavesAStoresReplacement(t *testing.T) {
	t.Parallel()
	dir := layOut(t)
	config, prover := load(dir, "gateway-1"), load(dir, "prover-1")
	gateway, admin, successor := serve(t, config), must(rpc.LoadCredentials(load(dir, "admin"))), config.Stores[0]
	serve(t, prover)
	successor.Generation++
	hangReads(t, config.Path, func() { rpc.ReplacedCall.Call(t.Context(), admin, config.Self(), &successor) })
	var err error
	returns(t, "the gateway made a call", func() { _, err = whoCall.Call(t.Context(), gateway, prover.Self(), &struct{}{}) })
	if err != nil || !slices.Contains(gateway.Stores(), successor) {
		t.Errorf("the gateway's stores are %v, and its call got %v", gateway.Stores(), err)
	}
}
