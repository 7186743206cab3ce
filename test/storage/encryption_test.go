//go:build linux

package storage

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// An encrypted is a cluster with a master key. Its first tenant has a result and a job, and its second a result.
type encrypted struct {
	history
	// folders returns all that its storage has written.
	folders func() []string
}

func TestEncryption(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"builtin", "external"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			e := startEmpty(t, kind)
			e.fill(t)
			e.checkNothingIsReadable(t)
			e.checkWrongKeysAreRefused(t)
			e.replaceKeyUnderLoadAndKills(t)
			e.erase(t)
			e.restoreElsewhere(t)
		})
	}
}

func writeKey(t *testing.T, path string) string {
	e2e.Check(t, os.WriteFile(path, fmt.Appendf(nil, "%x\n", keyring.NewKey()), 0o600))
	return path
}

func startEmpty(t *testing.T, kind string, more ...string) (e encrypted) {
	flags, key := "--stores 3", writeKey(t, filepath.Join(t.TempDir(), "key"))
	e.folders = func() []string { return e2e.Must(filepath.Glob(e.Path("cluster/store-*"))) }
	if kind == "external" {
		s := e2e.StartStorage(t)
		flags, e.folders = s.Flags(t, "encrypted"), func() []string {
			objects := t.TempDir()
			e2e.Check(t, s.Bucket.Download(t.Context(), objects))
			e2e.Check(t, s.Primary.Query(t.Context(), "CHECKPOINT"))
			return []string{objects, s.Primary.Dir}
		}
	}
	e.Network = e2e.StartNetworkOn(t, flags, "--master-key", key, strings.Join(more, " "))
	e2e.Check(t, os.Rename(key, e.Path("first.key")))
	return e
}

func (e *encrypted) publish(t *testing.T) {
	var model struct{ Commitment string }
	e.Run(t, 0, nil, "model generate m.onnx --layers 2 --width 64 --requests claims.jsonl --count 3")
	e.Run(t, 0, &model, "model publish m.onnx --name fraud --activate --dir cluster")
	e.model, e.claims = model.Commitment, strings.Split(string(e.Read("claims.jsonl")), "\n")
}

func (e *encrypted) fill(t *testing.T) {
	e.publish(t)
	e.answer(t, "insurer-01", 200, "PUT", "requests/claim-0?wait=60", e.body(0))
	e.answer(t, "insurer-02", 200, "PUT", "requests/claim-0?wait=60", e.body(0))
	e.answer(t, "insurer-01", 200, "PUT", "jobs/hush-hush?model=fraud&wait=60", e.claims[1])
}

// answer repeats a call until it has the wanted code. Until then it may only be pending, busy or unanswered.
func (e encrypted) answer(t *testing.T, tenant string, want int, method, path, body string) (answer []byte) {
	t.Helper()
	e2e.Eventually(t, func() bool {
		var code int
		code, answer = e.Call(e.Layout.Tenants[tenant], method, e.Layout.Gateways[0]+"/v1/"+path, body)
		if code != want && (code == 202 || code == 429 || code == 503 || code == 0) {
			return false
		}
		if code != want {
			t.Errorf("%s %s: %d %s", method, path, code, answer)
		}
		return true
	})
	return answer
}

// served returns all that a tenant is given of its first claim, but for the checkpoint.
func (e encrypted) served(t *testing.T, tenant string) string {
	proof, _, _ := bytes.Cut(e.answer(t, tenant, 200, "GET", "requests/claim-0/inclusion", ""), []byte("\n\n"))
	return fmt.Sprintf("%s%s%s", e.answer(t, tenant, 200, "GET", "requests/claim-0", ""), e.answer(t, tenant, 200, "GET", "requests/claim-0/receipt", ""), proof)
}

// secrets returns some bytes of each thing that must not be stored.
func (e encrypted) secrets(t *testing.T) map[string][]byte {
	key, onnx := bytes.TrimSpace(e.Read("first.key")), e.Read("m.onnx")
	secrets := map[string][]byte{
		"an ID": []byte("claim-"), "a job's name": []byte("hush-"), "the master key": key, "its bytes": e2e.Must(hex.DecodeString(string(key))),
	}
	for at := 0; at+16 < len(onnx); at += len(onnx) / 16 {
		if window := onnx[at:][:16]; len(slices.Compact(slices.Sorted(slices.Values(window)))) > 12 && !utf8.Valid(window) {
			secrets[fmt.Sprint("the weights at ", at)] = window
		}
	}
	if len(secrets) < 10 {
		t.Fatal("too few weights were found")
	}
	secrets["the hash of the model's file"] = new(sha256.Sum256(onnx))[:]
	card := e2e.Must(receipt.ParseCard(e.answer(t, "insurer-01", 200, "GET", "models/"+e.model+"/card", "")))
	for i := range 3 {
		request := e2e.Must(receipt.ParseRequest([]byte(e.claims[i])))
		claim := e2e.Must(card.Quantize(request))
		for name, digest := range map[string]receipt.Digest{"raw digest": claim.Raw, "commitment": claim.Commitment(), "fingerprint": request.Fingerprint()} {
			secrets[fmt.Sprintf("the %s of claim %d", name, i)] = digest[:16]
		}
		secrets[fmt.Sprint("the codes of claim ", i)] = claim.Codes[:16]
	}
	return secrets
}

// An output is too short to search for. Package body's tests search for long ones.
func (e encrypted) checkNothingIsReadable(t *testing.T) {
	// With no seal, a request and a job stay open, in a recorded batch. The job comes first, since it is refused once the sealers are missed.
	e.answer(t, "insurer-01", 202, "PUT", "jobs/hush-again?model=fraud", e.claims[2])
	var thaws []func() error
	for _, sealer := range e.Nodes(cluster.Sealer) {
		thaws = append(thaws, e2e.Must(e.Freeze(sealer.Name)))
	}
	e.answer(t, "insurer-01", 202, "PUT", "requests/claim-2", e.body(2))
	e.answer(t, "insurer-01", 202, "GET", "jobs/hush-again?wait=3", "")
	e.Run(t, 0, nil, "backup --dir cluster --out first")
	secrets := e.secrets(t)
	for _, folder := range append(e.folders(), e.Path("first")) {
		hasTenant := false // which is no secret, and shows that the search can find something
		filepath.WalkDir(folder, func(path string, _ fs.DirEntry, _ error) error {
			data, _ := os.ReadFile(path) // it may be a folder, or just have been deleted
			for name, secret := range secrets {
				if bytes.Contains(data, secret) {
					t.Errorf("%s has %s", path, name)
				}
			}
			hasTenant = hasTenant || bytes.Contains(data, []byte("insurer-01"))
			return nil
		})
		if !hasTenant {
			t.Errorf("%s has nothing of the first tenant", folder)
		}
	}
	for _, thaw := range thaws {
		e2e.Check(t, thaw())
	}
	e.answer(t, "insurer-01", 200, "GET", "jobs/hush-again?wait=60", "")
}

func (e encrypted) checkWrongKeysAreRefused(t *testing.T) {
	writeKey(t, e.Path("wrong.key"))
	e.Refused(t, "under a master key, and none was given", "audit first --model", e.model)
	e.Refused(t, "under another master key", "audit first --master-key wrong.key --model", e.model)
	e.Refused(t, "32 random bytes in hex", "init --dir other --master-key cluster/ca.pem")
	e.Run(t, 0, nil, "audit first --master-key first.key --model", e.model)
	e.Run(t, 0, nil, "fsck first")

	e2e.Check(t, e.Kill("gateway-1"))
	keys := e.Read("cluster/gateway-1/keys.json")
	for want, edit := range map[string][2]string{
		"under another master key": {string(e.Read("first.key")[:64]), string(e.Read("wrong.key")[:64])},
		"none was given":           {"master_keys", "something_else"},
	} {
		e2e.Check(t, os.WriteFile(e.Path("cluster/gateway-1/keys.json"), bytes.Replace(keys, []byte(edit[0]), []byte(edit[1]), 1), 0o600))
		e.Refused(t, want, "node --config cluster/gateway-1/node.json")
	}
	e2e.Check(t, os.WriteFile(e.Path("cluster/gateway-1/keys.json"), keys, 0o600))
	e2e.Check(t, e.Start("gateway-1"))
	e.AwaitProvers(t, 3)
}

func (e encrypted) restart(t *testing.T, roles ...cluster.Role) {
	for _, role := range roles {
		kill(t, e.Network, role)
		for _, node := range e.Nodes(role) {
			e2e.Check(t, e.Start(node.Name))
		}
	}
	e.AwaitProvers(t, 3)
}

func (e encrypted) replaceKeyUnderLoadAndKills(t *testing.T) {
	before := e.served(t, "insurer-01")
	var stop atomic.Bool
	var load sync.WaitGroup
	load.Go(func() {
		sent := 0
		for ; !stop.Load(); sent++ {
			id := fmt.Sprint("load-", sent)
			e.answer(t, "insurer-03", 200, "PUT", "requests/"+id+"?wait=60", strings.Replace(e.body(0), "claim-0", id, 1))
		}
		for i := range sent {
			e.answer(t, "insurer-03", 200, "GET", fmt.Sprintf("requests/load-%d/receipt", i), "")
		}
	})
	defer load.Wait()
	defer stop.Store(true)
	// Each run gets longer, until one finishes. After each, a gateway that remembers nothing must be able to read.
	for life, finished := 8*time.Millisecond, false; !finished; life += life / 2 {
		replace := e.Command(t.Context(), "keys replace master-key --dir cluster")
		e2e.Check(t, replace.Start())
		killing := time.AfterFunc(life, func() { replace.Process.Kill() })
		if finished = replace.Wait() == nil; killing.Stop() && !finished {
			t.Fatal("a replacement failed by itself")
		}
		if e.restart(t, cluster.Gateway); e.served(t, "insurer-01") != before {
			t.Fatal("a result has changed")
		}
	}
	e.Run(t, 0, nil, "keys replace master-key --dir cluster --master-key", writeKey(t, e.Path("second.key")))
	e.restart(t, cluster.Gateway, cluster.Scheduler)
	for _, file := range e2e.Must(filepath.Glob(e.Path("cluster/*/keys.json"))) {
		if bytes.Contains(e2e.Must(os.ReadFile(file)), e.Read("first.key")[:64]) {
			t.Errorf("%s still has the first key", file)
		}
	}
	e.Run(t, 0, nil, "backup --dir cluster --out second")
	e.Refused(t, "under another master key", "audit second --master-key first.key --model", e.model)
	e.Run(t, 0, nil, "audit second --master-key second.key --model", e.model)
}

func (e encrypted) erase(t *testing.T) {
	neighbours, token := e.served(t, "insurer-02"), e.Layout.Tenants["insurer-01"]
	e2e.Check(t, os.WriteFile(e.Path("checkpoint"), e.answer(t, "insurer-02", 200, "GET", "checkpoint", ""), 0o600))
	e.Refused(t, "--accept-loss", "tenant erase insurer-01 --dir cluster")
	e.Refused(t, "has no token", "tenant erase nobody --dir cluster --accept-loss")
	e.Request(t, 0, 202, "PUT", "claim-1", e.body(1)) // which must get its outcome first
	e.Run(t, 0, nil, "tenant erase insurer-01 --dir cluster --accept-loss")
	e.Run(t, 0, nil, "tenant erase insurer-01 --dir cluster --accept-loss") // as after an interruption
	e.eraseThroughAGateway(t)
	e.Refused(t, "has been erased", "tenant add insurer-01 --dir cluster")
	e.restart(t, cluster.Gateway, cluster.Scheduler)
	if code, _ := e.Call(token, "GET", e.Layout.Gateways[0]+"/v1/requests/claim-0", ""); code != 401 || e.served(t, "insurer-02") != neighbours {
		t.Errorf("the erased tenant gets %d, or its neighbour's result has changed", code)
	}
	e.answer(t, "insurer-02", 200, "PUT", "requests/claim-1?wait=60", e.body(1))
	e.answer(t, "insurer-02", 200, "GET", "requests", "")
	e.Run(t, 0, nil, "backup --dir cluster --out second")
	e.Run(t, 0, nil, "fsck second")
	for _, archive := range []string{"--dir cluster", e.FromOutside(), "second --master-key second.key --log-key " + e.Layout.LogKey} {
		var report struct{ Erased int }
		if e.Run(t, 0, &report, "audit", archive, "--checkpoint checkpoint --model", e.model); report.Erased != 6 {
			t.Errorf("audit %s counts %d erased outcomes", archive, report.Erased)
		}
	}
}

func (e encrypted) eraseThroughAGateway(t *testing.T) {
	gateway := e.Layout.Gateways[0]
	e.FromOutside() // which gives the commands the admin's token
	var added struct{ Token string }
	e.Run(t, 0, &added, "tenant add leaver --gateway", gateway)
	if code, _ := e.Call(added.Token, "PUT", gateway+"/v1/requests/claim-1", e.body(1)); code != 202 {
		t.Fatalf("its request got %d", code)
	}
	e.Refused(t, "--accept-loss", "tenant erase leaver --gateway", gateway)
	if code, _ := e.Call(e.Layout.AdminToken, "DELETE", gateway+"/v1/admin/tenants/leaver", ""); code != 400 {
		t.Errorf("an erasure that was not confirmed got %d", code)
	}
	e.Refused(t, "there is no tenant", "tenant erase nobody --accept-loss --gateway", gateway)
	e.Run(t, 0, nil, "tenant erase leaver --accept-loss --gateway", gateway)
	e.Run(t, 0, nil, "tenant erase leaver --accept-loss --gateway", gateway)
	e.Refused(t, "has been erased", "tenant add leaver --gateway", gateway)
}

func (e encrypted) restoreElsewhere(t *testing.T) {
	before := e.served(t, "insurer-02")
	e2e.Check(t, e.Close())
	e.Run(t, 0, nil, "init --dir keyless --stores 1 --base-port 0") // --from would give it the key
	e.Refused(t, "this cluster has none", "restore first --dir keyless --accept-loss --master-key first.key")
	next := encrypted{history: history{successor(t, e.Network, "new", "--stores 3 --master-key wrong.key"), e.model, e.claims}}
	next.Refused(t, "under another master key", "restore first --dir new --accept-loss")
	next.Run(t, 0, nil, "restore first --dir new --accept-loss --master-key first.key")
	if next.StartAll(t); next.served(t, "insurer-02") != before {
		t.Error("a result has changed")
	}
	// The backup is from before the erasure, and has a request and a job of that tenant open.
	next.answer(t, "insurer-02", 200, "PUT", "requests/claim-1?wait=60", e.body(1))
	next.Refused(t, "has been erased", "tenant add insurer-01 --dir new")
	next.awaitErasure(t, "new")
	next.Run(t, 0, nil, "tenant erase insurer-01 --dir new --accept-loss")
	next.Run(t, 0, nil, "audit --dir new --model", e.model)
}
