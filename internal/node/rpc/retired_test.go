package rpc_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
)

var keyKinds = []deploy.KeyKind{deploy.Authority, deploy.AdminToken, deploy.EnrolmentToken, deploy.LogKey}

func eventually(t *testing.T, what string, ok func() bool) {
	t.Helper()
	for start := time.Now(); !ok(); time.Sleep(20 * time.Millisecond) {
		if time.Since(start) > 45*time.Second {
			t.Fatal("it never happened that", what)
		}
	}
}

func countKeys(k *pki.Keys) int {
	return len(k.Trusted) + len(k.AdminTokens) + len(k.EnrolmentTokens) + len(k.LogKeys)
}

// The log's key spends days between its two steps, so a nightly backup of the folder is often such a copy.
func TestACopyMadeBeforeARetirementChangesNoKeys(t *testing.T) {
	for _, kind := range keyKinds {
		dir := layOut(t)
		config := load(dir, "gateway-1")
		gateway := serve(t, config)
		must(deploy.ReplaceKey(t.Context(), dir, kind, nil))
		old := copyOf(t, dir)
		must(deploy.RetireKey(t.Context(), dir, kind, true))
		newest, file := gateway.Keys(), must(os.ReadFile(load(old, "gateway-1").Keys))
		if _, err := rpc.SetKeysCall.Call(t.Context(), must(rpc.LoadCredentials(load(old, "admin"))), config.Self(), &file); err == nil {
			t.Errorf("the gateway took a file with the retired %s", kind)
		}
		// A counter of steps would not do: the copy could catch up by steps of its own.
		for _, next := range []deploy.KeyKind{deploy.Certificates, deploy.AdminToken, deploy.AdminToken} {
			if _, err := deploy.ReplaceKey(t.Context(), old, next, nil); err == nil || gateway.Keys() != newest {
				t.Errorf("a copy with the retired %s replaced the %s: %v", kind, next, err)
			}
		}
	}
}

func TestAnOldFileBringsNoRetiredKeyBackToARunningNode(t *testing.T) {
	t.Parallel()
	dir := layOut(t)
	config := load(dir, "gateway-1")
	gateway := serve(t, config)
	for _, kind := range keyKinds {
		must(deploy.ReplaceKey(t.Context(), dir, kind, nil))
	}
	old := must(os.ReadFile(config.Keys))
	for _, kind := range keyKinds {
		must(deploy.RetireKey(t.Context(), dir, kind, true))
	}
	newest := gateway.Keys()
	must(0, os.WriteFile(config.Keys, old, 0o600))
	eventually(t, "the file was read", func() bool { return gateway.Keys() != newest })
	if n := countKeys(gateway.Keys()); n != len(keyKinds) {
		t.Errorf("the gateway uses %d keys", n)
	}
}

// runNode does what every role does with its credentials.
func runNode(t *testing.T, c *rpc.Credentials, addr string) {
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	go c.Serve(ctx, must(net.Listen("tcp", addr)), http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	go c.FollowRetirements(ctx)
}

func TestANodeThatWasNotToldLearnsOfARetiredAuthority(t *testing.T) {
	t.Parallel()
	dir := layOut(t)
	serve(t, load(dir, "gateway-1"))
	stolen := []tls.Certificate{must(rpc.LoadCredentials(load(dir, "admin"))).Keys().Node.Certificate}
	first := copyOf(t, dir)
	must(deploy.ReplaceKey(t.Context(), dir, deploy.Authority, nil))
	second := copyOf(t, dir)

	replica := load(second, cluster.Replica)
	replica.Addr = (&net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: must(deploy.FreePort())}).String()
	enrolled := must(rpc.LoadCredentials(replica))
	must(enrolled.Enrol(t.Context(), pki.NewKey()))
	runNode(t, enrolled, replica.Addr)
	if !post(replica, stolen, "h2", "/other") {
		t.Fatal("the old authority was refused before its retirement")
	}
	must(deploy.RetireKey(t.Context(), dir, deploy.Authority, true))

	// The others start afterwards, from old folders.
	nodes := []*cluster.Config{load(first, "store-1"), load(second, "prover-1")}
	for _, node := range nodes {
		runNode(t, must(rpc.LoadCredentials(node)), node.Listen)
	}
	for _, node := range append(nodes, replica) {
		eventually(t, node.Name+" refused the retired authority", func() bool { return !post(node, stolen, "h2", "/other") })
	}
	if !post(replica, []tls.Certificate{must(rpc.LoadCredentials(load(dir, "admin"))).Keys().Node.Certificate}, "h2", "/other") {
		t.Error("the replica refuses the new authority too")
	}
}

// Once an authority has expired, its cross-certificate no longer vouches for the next.
func TestAReplicaTakesUpTheAuthoritiesInItsFile(t *testing.T) {
	t.Parallel()
	dir, other := layOut(t), layOut(t)
	serve(t, load(other, "gateway-1"))
	config := load(dir, cluster.Replica)
	config.Gateways = load(other, cluster.Replica).Gateways
	replica := must(rpc.LoadCredentials(config))
	must(0, os.WriteFile(config.Keys, must(os.ReadFile(load(other, cluster.Replica).Keys)), 0o600))
	if _, err := replica.Enrol(t.Context(), pki.NewKey()); err != nil {
		t.Error(err)
	}
}

func TestARetirementWaitsForAnInterruptedReplacement(t *testing.T) {
	for _, kind := range keyKinds {
		// The command is killed while it waits for a gateway that is paused: at its first call, or at its second.
		for calls := 1; calls <= 2; calls++ {
			dir := layOut(t)
			config := load(dir, "gateway-1")
			before, paused := must(rpc.LoadCredentials(config)).Keys(), must(net.Listen("tcp", config.Listen))
			ended := make(chan bool)
			go func() { deploy.ReplaceKey(t.Context(), dir, kind, nil); paused.Close(); close(ended) }()
			killed := dir
			for range calls {
				if call, err := paused.Accept(); err == nil {
					killed = copyOf(t, dir)
					call.Close()
				}
			}
			paused.Close()
			<-ended

			gateway := serve(t, load(killed, "gateway-1"))
			_, err := deploy.RetireKey(t.Context(), killed, kind, true)
			if _, untold := errors.AsType[deploy.Untold](err); err != nil && !untold {
				must(deploy.ReplaceKey(t.Context(), killed, kind, nil))
				must(deploy.RetireKey(t.Context(), killed, kind, true))
			}
			now := gateway.Keys()
			if countKeys(now) != len(keyKinds) || now.Trusted[0].Equal(before.Trusted[0]) && slices.Equal(now.AdminTokens, before.AdminTokens) &&
				slices.Equal(now.EnrolmentTokens, before.EnrolmentTokens) && now.LogSigners()[0].KeyHash() == before.LogSigners()[0].KeyHash() {
				t.Errorf("after %d calls, the old %s was said to be retired, and was kept", calls, kind)
			}
		}
	}
}

// The copy would give the store a certificate that every other node refuses.
func TestACopyMadeBeforeAStoreWasReplacedChangesNoKeys(t *testing.T) {
	dir := layOut(t)
	old, config := copyOf(t, dir), load(dir, "gateway-1")
	serve(t, config)
	successor := load(dir, "store-1")
	successor.Stores[0].Generation++
	must(0, cluster.SaveStore(successor.Path, successor.Stores[0]))
	must(0, cluster.SaveStore(load(dir, "admin").Path, successor.Stores[0]))
	must(deploy.ReplaceKey(t.Context(), dir, deploy.Certificates, []string{"store-1"}))
	store := serve(t, successor)

	// The store refuses such a certificate by itself. Once a gateway knows, the command does not even begin.
	if _, err := deploy.ReplaceKey(t.Context(), old, deploy.Certificates, []string{"store-1"}); err == nil || pki.Generation(store.Keys().Node.Leaf) != 1 {
		t.Errorf("the store was given an earlier generation's certificate: %v", err)
	}
	must(rpc.ReplacedCall.Call(t.Context(), must(rpc.LoadCredentials(load(dir, "admin"))), config.Self(), &successor.Stores[0]))
	if _, err := deploy.ReplaceKey(t.Context(), old, deploy.AdminToken, nil); err == nil {
		t.Error("the copy replaced the admin's token")
	}
}

// The node was cut off while the authority was replaced and retired with --force, so it never trusted two.
func TestARunningNodeThatMissedBothStepsLearnsOfARetiredAuthority(t *testing.T) {
	t.Parallel()
	dir := layOut(t)
	stolen := []tls.Certificate{must(rpc.LoadCredentials(load(dir, "admin"))).Keys().Node.Certificate}
	store, gateway := load(copyOf(t, dir), "store-1"), load(dir, "gateway-1")
	store.Addr = (&net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: must(deploy.FreePort())}).String()
	calls := &countedListener{Listener: must(net.Listen("tcp", gateway.Listen))}
	go must(rpc.LoadCredentials(gateway)).Serve(t.Context(), calls, nil)
	credentials := must(rpc.LoadCredentials(store))
	credentials.AskAboutKeysEvery(50 * time.Millisecond)
	runNode(t, credentials, store.Addr)
	eventually(t, "the store asked about its keys", func() bool { return calls.accepted.Load() > 0 })
	if !post(store, stolen, "h2", "/other") {
		t.Fatal("the authority was refused before its retirement")
	}
	must(deploy.ReplaceKey(t.Context(), dir, deploy.Authority, nil))
	must(deploy.RetireKey(t.Context(), dir, deploy.Authority, true))
	eventually(t, "the store refused the retired authority", func() bool { return !post(store, stolen, "h2", "/other") })
}

type countedListener struct {
	net.Listener
	accepted atomic.Int32
}

func (l *countedListener) Accept() (net.Conn, error) {
	defer l.accepted.Add(1)
	return l.Listener.Accept()
}

// On a database, a gateway that missed a replacement still hears of the retirement. The replica would have been given
// a useless certificate, and no authority with which to enrol again.
func TestAGatewayWhoseAuthorityIsRetiredCertifiesNoReplica(t *testing.T) {
	t.Parallel()
	dir := layOut(t)
	old := copyOf(t, dir)
	must(deploy.ReplaceKey(t.Context(), dir, deploy.Authority, nil))
	must(deploy.RetireKey(t.Context(), dir, deploy.Authority, true))
	serve(t, load(old, "gateway-1")).HearOfRetired(must(rpc.LoadCredentials(load(dir, "admin"))).Keys().Retired, true)
	replica := must(rpc.LoadCredentials(load(old, cluster.Replica)))
	if _, err := replica.Enrol(t.Context(), pki.NewKey()); err == nil || errors.Is(err, rpc.ErrEnrolmentToken) {
		t.Errorf("the replica trusts %d authorities after enrolling: %v", len(replica.Keys().Trusted), err)
	}
}

// Otherwise a thief with a store's folder could shut every store out for good, and have the operator's folder taken for
// an old copy, in which no key can be replaced.
func TestAStoreCanPassOnOnlyTheOperatorsReplacements(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(deploy.Init(dir, deploy.Plan{Stores: 3, Gateways: 1, Deadline: time.Minute}))
	config, thief := load(copyOf(t, dir), "gateway-1"), must(rpc.LoadCredentials(load(dir, "store-1")))
	if _, _, err := deploy.Replace(t.Context(), dir, "store-2", "", 0); err != nil {
		t.Fatal(err)
	}
	gateway, successor := serve(t, config), load(dir, "admin").Stores[1]
	later, elsewhere, other := successor, successor, successor
	later.Generation, elsewhere.Addr, other.Name = 2*successor.Generation, "127.0.0.2:1", "store-3"
	for _, forged := range []cluster.Peer{later, elsewhere, other, {Name: "store-3", Generation: 1}} {
		if _, err := rpc.ReplacedCall.Call(t.Context(), thief, config.Self(), &forged); err == nil {
			t.Errorf("the gateway took a store's word for %v", forged)
		}
	}
	if _, err := rpc.ReplacedCall.Call(t.Context(), thief, config.Self(), &successor); err != nil || gateway.Stores()[1] != successor {
		t.Errorf("the gateway did not take the true replacement: %v", err)
	}
	if _, err := deploy.ReplaceKey(t.Context(), dir, deploy.Authority, nil); err != nil {
		t.Error(err)
	}
}

// A store or a prover with the old folder's keys would be shut out. And if the nodes had taken the old folder's store,
// the newest folder would have counted as an old copy too.
func TestAnOldCopyLaysOutNoStoreOrProver(t *testing.T) {
	t.Parallel()
	dir := layOut(t)
	gateway, copies := serve(t, load(dir, "gateway-1")), map[string]string{}
	for i := range 4 { // one more than the cross-certificates reach
		copies[fmt.Sprint("before replacement ", i+1)] = copyOf(t, dir)
		must(deploy.ReplaceKey(t.Context(), dir, deploy.Authority, nil))
		copies[fmt.Sprint("before retirement ", i+1)] = copyOf(t, dir)
		must(deploy.RetireKey(t.Context(), dir, deploy.Authority, true))
	}
	for when, old := range copies {
		if _, _, err := deploy.Replace(t.Context(), old, "store-1", "", 0); err == nil || gateway.Stores()[0].Generation > 0 {
			t.Errorf("a copy from %s replaced a store: %v", when, err)
		}
		if _, err := deploy.Add(t.Context(), old, cluster.Prover, deploy.Place{}, func(string) bool { return false }); err == nil {
			t.Errorf("a copy from %s added a prover", when)
		}
	}
	if _, err := deploy.ReplaceKey(t.Context(), dir, deploy.AdminToken, nil); err != nil {
		t.Error(err)
	}
}
