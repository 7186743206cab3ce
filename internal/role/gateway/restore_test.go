package gateway

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	stores "github.com/sliceproof/sliceproof/internal/storage/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
)

// copyFolder copies the store's data to a backup, or back, while the store is stopped.
func (h *harness) copyFolder(to, from string) {
	h.StopStore("store-1")
	h.must(os.RemoveAll(to))
	h.must(os.CopyFS(to, os.DirFS(from)))
	h.StartStore("store-1")
}

// run starts the real gateway, which starts afresh in each incarnation.
func (h *harness) run() *front {
	config := h.Config("gateway-1")
	ctx, cancel := context.WithCancel(h.t.Context())
	done := make(chan error)
	go func() { done <- Run(ctx, config, slog.New(slog.NewTextHandler(h.t.Output(), nil))) }()
	f := &front{h: h, addr: config.PublicListen, stop: sync.OnceFunc(func() { cancel(); h.must(<-done) })}
	h.t.Cleanup(f.stop)
	return f
}

func (f *front) await(who, line string, code int) {
	until(func() bool { return f.call(who, line, "").code == code })
}

// The only store is put back to a copy of its disk, so an ID would be free again.
func TestAGatewayStopsStoresThatHaveGoneBack(t *testing.T) {
	for _, gateway := range []string{"keeps running", "restarts"} {
		t.Run(gateway, func(t *testing.T) {
			h := newHarness(t)
			card := h.activate(1)
			data, image := h.Config("store-1").Data, filepath.Join(t.TempDir(), "image")
			h.copyFolder(image, data)
			h.WaitRedundant()
			g := h.start()
			g.call(alice, "PUT /v1/requests/a", claim("1")).is(202)
			h.finish(card, nil, "a")
			g.call(alice, "GET /v1/requests/a", "").is(200)
			if gateway == "restarts" {
				h.must(g.lease.Renew(t.Context()))
				g.stop()
			}
			h.copyFolder(data, image)
			if gateway == "restarts" {
				g = h.start()
			}
			until(func() bool {
				g.call(alice, "PUT /v1/requests/b", claim("2")).is(503)
				return strings.Contains(g.call(tokens.Admin, "GET /v1/admin/status", "").is(200).body, "store go-on --accept-loss")
			})
			g.stop()

			// The stores remember that, whatever becomes of the gateway.
			h.loseGatewaysDisk()
			h.StopStore("store-1")
			h.StartStore("store-1")
			g = h.run()
			g.await(tokens.Admin, "GET /v1/admin/status", 200)
			g.call(alice, "GET /v1/requests/a", "").is(503)
			until(func() bool { return stores.GoOn(t.Context(), h.Config("admin"), nil) == nil })
			g.await(alice, "GET /v1/requests/a", 404)
		})
	}
}

func TestAGatewayForgetsWhatARestoreUndid(t *testing.T) {
	h := newHarness(t)
	version := h.activate(1).Commitment()
	h.must(h.stores.PutFile(t.Context(), version, store.ManifestFile, nil))
	h.must(modelfile.Put(t.Context(), h.stores, version, nil, func(io.Writer) error { return nil }))
	backup := t.TempDir()
	h.must(storetest.Backup(t.Context(), h.Config("admin"), backup))
	accept := func(values string, ids ...string) { // at a gateway that needs no scheduler
		other := h.start()
		defer other.stop()
		for _, id := range ids {
			until(func() bool { return other.call(alice, "PUT /v1/requests/"+id, claim(values)).code == 202 })
		}
	}
	accept("1", "a")
	h.fail("a")
	g := h.run()
	outcome := func(id string) string {
		var r reply
		until(func() bool { r = g.call(alice, "GET /v1/requests/"+id+"?wait=60", ""); return r.code == 200 })
		return r.is(200, `"id":"`+id+`"`).body
	}
	undone := outcome("a")

	h.StopStore("store-1")
	allowForks := storetest.NoForks()
	_, err := storetest.Restore(t.Context(), nil, backup, []*cluster.Config{h.Config("store-1")}, true)
	allowForks()
	h.must(err)
	h.StartStore("store-1")
	g.await(alice, "GET /v1/requests/a", 404)

	// The new segment has the old one's number.
	h.stores = vault.New(h.Client(), vault.NoMaster)
	accept("2", "a", "b")
	h.fail("a")
	h.fail("b")
	if outcome("b"); outcome("a") == undone {
		t.Error("it still gives the outcome that was undone")
	}
}

// Otherwise the gateways would disagree for good, and no command could revoke a token that only they know of.
func TestAGatewayGivesBackTheTokensThatARestoreUndid(t *testing.T) {
	h := newHarness(t)
	backup := t.TempDir()
	err := storetest.Backup(t.Context(), h.Config("admin"), backup)
	h.must(err)
	h.Tenants["second"] = "alice's second token"
	h.revoke(alice)
	h.change(store.Tokens{Issued: map[string]string{cluster.HashToken(h.Tenants["second"]): alice}})
	h.start().stop()

	h.StopStore("store-1")
	allowForks := storetest.NoForks()
	_, err = storetest.Restore(t.Context(), nil, backup, []*cluster.Config{h.Config("store-1")}, true)
	allowForks()
	h.must(err)
	h.StartStore("store-1")
	g := h.start()
	g.call(alice, "GET /v1/models", "").is(401)
	until(func() bool {
		held, err := h.Client().Tokens(t.Context(), store.Tokens{})
		return err == nil && len(held.Issued) > 0
	})
	g.stop()
	h.loseGatewaysDisk()
	fresh := h.start()
	fresh.await("second", "GET /v1/models", 200)
	fresh.call(alice, "GET /v1/models", "").is(401)
}

func TestAGatewayThatStartsAfreshRemembersAReplacedStore(t *testing.T) {
	h := newHarness(t)
	config := h.Config("gateway-1")
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- Run(ctx, config, slog.New(slog.NewTextHandler(t.Output(), nil))) }()
	defer func() { stop(); h.must(<-done) }()
	g := &front{h: h, addr: config.PublicListen}
	awaitOrigin := func(suffix string) {
		t.Helper()
		for start := time.Now(); ; time.Sleep(50 * time.Millisecond) {
			r := g.call(alice, "GET /v1/checkpoint", "")
			if r.code == 200 && strings.HasPrefix(r.body, cluster.LogPrefix+strings.ToLower(config.Cluster)+suffix) {
				return
			} else if time.Since(start) > time.Minute {
				t.Fatalf("got %d %s", r.code, r.body)
			}
		}
	}
	awaitOrigin("\n") // the key's name, as C2SP has it

	backup := t.TempDir()
	err := storetest.Backup(ctx, h.Config("admin"), backup)
	h.must(err)
	h.StopStore("store-1")
	_, port, _ := net.SplitHostPort(h.Config("store-1").Addr)
	if l, err := net.Listen("tcp", "127.0.0.2:"+port); err != nil || l.Close() != nil {
		t.Skip("there is no second loopback address")
	}
	_, _, err = deploy.Replace(ctx, h.Dir, "store-1", "127.0.0.2", 0)
	h.must(err)
	restored, err := storetest.Restore(ctx, h.Config("admin"), backup, []*cluster.Config{h.Config("store-1")}, true)
	h.must(err)
	h.StartStore("store-1")
	awaitOrigin(fmt.Sprintf("/%d-", restored.Counter+1))
}

// The first gateway and the only store run from a folder that has missed that store's replacement.
func TestAGatewayHearsOfAReplacementFromAnother(t *testing.T) {
	t.Parallel()
	c := storetest.Start(t, deploy.Plan{Gateways: 2, Tenants: 1})
	h, log, newer := &harness{Cluster: c, t: t}, slog.New(slog.NewTextHandler(t.Output(), nil)), t.TempDir()
	run := func(config *cluster.Config) (stop func()) {
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan error)
		go func() { done <- Run(ctx, config, log) }()
		return func() { cancel(); h.must(<-done) }
	}
	awaitCheckpoint := func(config *cluster.Config, code int, patience time.Duration) {
		t.Helper()
		g := &front{h: h, addr: config.PublicListen}
		for start := time.Now(); g.call(alice, "GET /v1/checkpoint", "").code != code; time.Sleep(50 * time.Millisecond) {
			if time.Since(start) > patience {
				t.Fatalf("%s does not answer %d", config.Name, code)
			}
		}
	}
	h.StopStore("store-1")
	h.must(os.CopyFS(newer, os.DirFS(h.Dir)))
	_, _, err := deploy.Replace(t.Context(), newer, "store-1", "", 0)
	h.must(err)
	h.StartStore("store-1")
	missed := h.Config("gateway-1")
	defer run(missed)()
	awaitCheckpoint(missed, 200, time.Minute)
	told, err := cluster.LoadConfig(filepath.Join(newer, "gateway-2", cluster.ConfigFile))
	h.must(err)
	defer run(told)()
	awaitCheckpoint(missed, 503, 30*time.Second)
	if saved, err := cluster.LoadConfig(missed.Path); err != nil || saved.Stores[0].Generation == 0 {
		t.Errorf("the replacement was not saved: %v", err)
	}
}

// The backup is from before the revocation, and no node that remembers it has started yet.
func TestAGatewayWithAnEmptyDiskTakesNoTokenThatWasRevokedBeforeARestore(t *testing.T) {
	h := newHarness(t)
	backup := t.TempDir()
	h.must(storetest.Backup(t.Context(), h.Config("admin"), backup))
	h.revoke(alice)
	h.StopStore("store-1")
	allowForks := storetest.NoForks()
	_, err := storetest.Restore(t.Context(), nil, backup, []*cluster.Config{h.Config("store-1")}, true)
	allowForks()
	h.must(err)
	h.StartStore("store-1")
	g := h.start()
	g.await(bob, "GET /v1/models", 200)
	g.call(alice, "GET /v1/models", "").is(401)
}
