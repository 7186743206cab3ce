package rpc_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
)

func steal(dir string) (stolen pki.NoticeSecrets) {
	must(0, cluster.ReadJSON(filepath.Join(dir, "gateway-secrets.json"), &stolen))
	return stolen
}

func replaceAndRetire(t *testing.T, dir string, kinds ...deploy.KeyKind) {
	for _, kind := range kinds {
		must(deploy.ReplaceKey(t.Context(), dir, kind, nil))
		must(deploy.RetireKey(t.Context(), dir, kind, true))
	}
}

// giveKeys has a running gateway take up the keys.json of another folder.
func giveKeys(t *testing.T, gateway *rpc.Credentials, config *cluster.Config, dir string) {
	before := gateway.Keys()
	must(0, os.WriteFile(config.Keys, must(os.ReadFile(load(dir, config.Name).Keys)), 0o600))
	eventually(t, "the file was read", func() bool { return gateway.Keys().Last() != before.Last() })
}

func TestAStolenSecretRetiresNoLaterKey(t *testing.T) {
	t.Parallel()
	dir := layOut(t)
	stolen, old := steal(dir), load(copyOf(t, dir), "gateway-1")
	replaceAndRetire(t, dir, deploy.LogKey, deploy.Authority, deploy.AdminToken, deploy.EnrolmentToken)
	told, untold := must(rpc.LoadCredentials(load(dir, "gateway-1"))), serve(t, old)
	var forged []string
	for _, key := range told.Keys().Fingerprints() {
		forged = append(forged, stolen.NoticeSecret.Retire(key))
	}
	told.HearOfRetired(forged, true)
	untold.HearOfRetired(forged, true)
	if lost := told.Keys().Lost; len(lost) > 0 {
		t.Fatalf("the thief retired the %v", lost)
	}
	giveKeys(t, untold, old, dir)
	if lost := untold.Keys().Lost; len(lost) > 0 {
		t.Errorf("the thief retired the %v at a gateway that was given them late", lost)
	}
}

// The gateway could not check the notice when it heard it, since that key's secret is later than its file.
func TestAKeyThatWasHeardToBeRetiredIsNotTakenUpLater(t *testing.T) {
	t.Parallel()
	dir := layOut(t)
	config := load(copyOf(t, dir), "gateway-1")
	replaceAndRetire(t, dir, deploy.AdminToken)
	must(deploy.ReplaceKey(t.Context(), dir, deploy.AdminToken, nil))
	between := copyOf(t, dir)
	must(deploy.RetireKey(t.Context(), dir, deploy.AdminToken, true))
	gateway := serve(t, config)
	gateway.HearOfRetired(must(rpc.LoadCredentials(load(dir, "admin"))).Keys().Retired, true)
	giveKeys(t, gateway, config, between)
	if n := len(gateway.Keys().AdminTokens); n != 1 {
		t.Errorf("the gateway takes %d admin's tokens", n)
	}
}

func TestAReplicaHearsOfTheRetirementOfAnAuthorityThatItsFileLacks(t *testing.T) {
	t.Parallel()
	dir := layOut(t)
	gateway, replica := serve(t, load(dir, "gateway-1")), must(rpc.LoadCredentials(load(copyOf(t, dir), cluster.Replica)))
	replaceAndRetire(t, dir, deploy.Authority)
	must(deploy.ReplaceKey(t.Context(), dir, deploy.Authority, nil))
	must(replica.Enrol(t.Context(), pki.NewKey()))
	must(deploy.RetireKey(t.Context(), dir, deploy.Authority, true))
	replica.HearOfRetired(gateway.Keys().Retired, true)
	if n := len(replica.Keys().Trusted); n != 1 {
		t.Errorf("the replica trusts %d authorities", n)
	}
}

func TestAStolenSecretReplacesNoStoreOnceItsAuthorityIsRetired(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(deploy.Init(dir, deploy.Plan{Stores: 3, Gateways: 1, Deadline: time.Minute}))
	keysOf := func(name string) *pki.Keys { return must(rpc.LoadCredentials(load(dir, name))).Keys() }
	stolen, first := steal(dir), keysOf("store-1")
	must(deploy.ReplaceKey(t.Context(), dir, deploy.Authority, nil))
	second := keysOf("store-1")
	if _, _, err := deploy.Replace(t.Context(), dir, "store-2", "", 0); err != nil {
		t.Fatal(err)
	}
	must(deploy.RetireKey(t.Context(), dir, deploy.Authority, true))

	successor, last := load(dir, "admin").Stores[1], keysOf("store-1")
	for step, keys := range []*pki.Keys{first, second, last} {
		if !keys.SignedSuccessor(successor) {
			t.Errorf("a store that has taken %d steps refuses the true replacement", step)
		}
	}
	successor.Generation++
	successor.Signature = stolen.SignSuccessor(last.Trusted, successor)
	if last.SignedSuccessor(successor) {
		t.Error("the thief replaced a store")
	}
}
