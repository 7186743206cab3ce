//go:build linux

package test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/audit"
	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/deploy"
	"github.com/sliceproof/sliceproof/internal/durable"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/external"
	"github.com/sliceproof/sliceproof/test/checker/servers"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

// storage is a running database and bucket.
type storage struct {
	*servers.Pair
	bucket servers.Bucket
}

// flags name a new database, and the bucket.
func (s storage) flags(t *testing.T, name string) string {
	check(t, s.Primary.Create(t.Context(), name))
	return fmt.Sprint("--database ", servers.URL(name, s.Primary), " --blobs ", s.bucket.URL())
}

func TestExternalStorage(t *testing.T) {
	if os.Getenv("SLICEPROOF_PYTHON") == "" {
		t.Skip("needs the servers that make test installs, and SLICEPROOF_PYTHON")
	}
	t.Parallel()
	dir, port := t.TempDir(), func() int { return must(deploy.FreePort()) }
	s := storage{bucket: servers.Bucket{Dir: filepath.Join(dir, "bucket"), Host: "127.0.0.1"}}
	for i := range s.bucket.Ports {
		s.bucket.Ports[i] = port()
	}
	t.Cleanup(must(s.bucket.Start(t.Context())))
	s.Pair = must(servers.StartPair(t.Context(), dir, "127.0.0.1", [2]int{port(), port()}))
	t.Cleanup(s.Stop)
	t.Run("a cluster outgrows its stores", s.outgrow)
	t.Run("the stores run from another folder", s.moveFromAfar)
	t.Run("the stores have left their first folder", s.moveFromAStaleFolder)
	t.Run("a move ends among the configurations", s.finishMove)
	t.Run("a half-finished move is given up", s.giveUpMove)
	t.Run("two databases hold the backup", s.moveToAnEarlierLoad)
	t.Run("a gateway is left behind", func(t *testing.T) { s.leaveGatewayBehind(t, "behind", true) })
	t.Run("a gateway is left behind, alone", func(t *testing.T) { knownbug.Expect(t, "X45"); s.leaveGatewayBehind(t, "alone", false) })
	t.Run("the database of a half-finished move is lost", s.loseDatabaseDuringMove)
	t.Run("a go-on uses no counter again", s.goOnAboveAForgottenCounter)
	t.Run("two moves run at once", s.moveTwiceAtOnce)
	t.Run("a store is started during the move", s.startDuringMove)
	t.Run("another cluster's revocations shut out no prover", s.loadRevocations)
	t.Run("each mistake gets one line", s.mistakes) // last, since it changes the database's settings
}

func (s storage) outgrow(t *testing.T) {
	n := startNetwork(t)
	var model struct{ Commitment string }
	n.run(t, 0, nil, "model generate m.onnx --layers 2 --width 16 --requests claims.jsonl --count 3")
	n.run(t, 0, &model, "model publish m.onnx --name fraud --activate --dir cluster")
	claims := strings.Split(string(n.read("claims.jsonl")), "\n")
	put := func(i, want int) []byte {
		return n.request(t, 0, want, "PUT", fmt.Sprint("claim-", i), `{"model": "fraud",`+claims[i][1:])
	}
	outcome := func(i int) (answer []byte) {
		eventually(t, func() bool {
			code, body := n.call(n.Layout.Tenants["insurer-01"], "GET", fmt.Sprint(n.Layout.Gateways[1], "/v1/requests/claim-", i, "?wait=60"), "")
			answer = body
			return code == 200
		})
		return answer
	}
	stop := func(role cluster.Role) {
		for _, node := range n.Nodes(role) {
			check(t, n.Kill(node.Name))
		}
	}
	put(0, 202)
	done, receipt := outcome(0), n.request(t, 0, 200, "GET", "claim-0/receipt", "")
	check(t, os.WriteFile(n.path("inclusion"), n.request(t, 0, 200, "GET", "claim-0/inclusion", ""), 0o666))
	n.run(t, 0, nil, "backup --dir cluster --out early")
	var guest struct{ Token string }
	n.run(t, 0, &guest, "tenant add guest --dir cluster")
	put(1, 202) // which the batching holds back for long enough, as a rule, to be open in the backup
	stop(cluster.Prover)
	stop(cluster.Gateway)
	n.run(t, 0, nil, "backup --dir cluster --out last")

	flags := s.flags(t, "outgrown")
	n.run(t, 1, nil, "restore last --dir cluster --accept-loss", flags) // the stores are running
	n.run(t, 1, nil, "restore early --dir cluster", flags)              // they are newer
	n.run(t, 0, nil, "restore last --dir cluster", flags)
	n.run(t, 0, nil, "restore last --dir cluster", flags) // as after an interruption
	stop(cluster.Store)
	n.Layout = must(deploy.Load(n.path("cluster")))
	if len(n.Nodes(cluster.Store)) > 0 {
		t.Fatal("the cluster still lists its stores")
	}
	if bytes.Contains(n.read("cluster/admin.log"), []byte(servers.Password)) {
		t.Error("admin.log has the database's password")
	}
	n.startAll(t)

	if !bytes.Equal(put(0, 200), done) || !bytes.Equal(n.request(t, 1, 200, "GET", "claim-0/receipt", ""), receipt) {
		t.Error("an outcome or a receipt has changed")
	}
	eventually(t, func() bool {
		code, _ := n.call(n.Layout.Tenants["insurer-01"], "PUT", n.Layout.Gateways[0]+"/v1/requests/claim-2", `{"model": "fraud",`+claims[2][1:])
		return code == 200
	})
	if answer := outcome(1); !bytes.Contains(answer, []byte(`"done"`)) {
		t.Errorf("the open request ended in %s", answer)
	}
	if code, body := n.call(guest.Token, "GET", n.Layout.Gateways[0]+"/v1/requests/none", ""); code != 404 {
		t.Errorf("the added tenant gets %d %s", code, body)
	}
	var report audit.Report
	if n.run(t, 0, &report, "audit --dir cluster --checkpoint inclusion --model", model.Commitment); report.Verified != 3 || len(report.Restores) != 1 {
		t.Errorf("the audit says %+v", report)
	}
	n.run(t, 0, nil, "fsck --dir cluster")
	check(t, s.bucket.Delete(t.Context(), "", func(name string) bool { return strings.Contains(name, "/models/"+model.Commitment) }))
	n.run(t, 1, nil, "fsck --dir cluster") // the bucket has lost the model's files
	n.run(t, 0, nil, "model publish m.onnx --name fraud --dir cluster")
	n.run(t, 0, nil, "fsck --dir cluster")
	n.run(t, 0, nil, "store migrate --dir cluster")
	n.run(t, 1, nil, "backup --dir cluster --out other")
	n.run(t, 1, nil, "restore last --dir cluster --accept-loss") // it would undo claim-2

	// The bucket loses a segment that the move brought, and a later result keeps its place in the log.
	inclusion := n.request(t, 0, 200, "GET", "claim-2/inclusion", "")
	check(t, s.bucket.Delete(t.Context(), "", func(name string) bool { return strings.Contains(name, "/segments/000000000001-") }))
	stop(cluster.Gateway)
	for _, gateway := range n.Nodes(cluster.Gateway) {
		check(t, n.Start(gateway.Name))
	}
	eventually(t, func() bool {
		_, body := n.call(n.Layout.Tenants["insurer-01"], "GET", n.Layout.Gateways[0]+"/v1/requests/claim-2/inclusion", "")
		return bytes.Equal(body, inclusion)
	})

	// A gateway whose password is no longer right says so once, in its log and in the status.
	check(t, s.Primary.Query(t.Context(), "ALTER ROLE sliceproof PASSWORD 'changed'"))
	defer s.Primary.Query(t.Context(), fmt.Sprintf("ALTER ROLE sliceproof PASSWORD '%s'", servers.Password))
	stop(cluster.Gateway)
	gateway := n.Nodes(cluster.Gateway)[0]
	check(t, n.Start(gateway.Name))
	const cause = "password authentication failed"
	eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		var status client.Status
		status, _ = n.admin.Status(ctx)
		return len(status.Stores) > 0 && strings.Contains(status.Stores[0].Detail, cause) && !status.Ready &&
			bytes.Contains(must(os.ReadFile(gateway.LogPath())), []byte(cause))
	})
}

// The operator's folder is on the store's host, but the store runs from a copy, as under systemd.
func (s storage) moveFromAfar(t *testing.T) {
	n := &network{dir: t.TempDir()}
	n.run(t, 0, nil, "init --dir cluster --stores 1 --gateways 1 --provers 0 --base-port", must(deploy.FreeBlock()))
	check(t, exec.Command("cp", "-a", n.path("cluster/store-1"), n.path("copy")).Run())
	running := n.command(t.Context(), "node --config copy/node.json")
	check(t, running.Start())
	stop := func() { running.Process.Kill(); running.Wait() }
	defer stop()
	for _, command := range []string{"backup --out early", "tenant add guest", "backup --out last"} {
		eventually(t, func() bool { return n.command(t.Context(), command, "--dir cluster").Run() == nil })
	}

	flags := s.flags(t, "afar")
	n.run(t, 1, nil, "restore last --dir cluster --accept-loss", flags) // the store answers
	stop()
	n.run(t, 1, nil, "restore early --dir cluster", flags) // it can't be inspected
	n.run(t, 0, nil, "restore last --dir cluster --accept-loss", flags)
	n.run(t, 1, nil, "restore early --dir cluster", flags) // the database has the later backup
}

// leaveFolder runs a store from the operator's folder, and then from a copy. The first backup is of the one, and the second of
// the other, which then adds a tenant.
func leaveFolder(t *testing.T) *network {
	n := &network{dir: t.TempDir()}
	n.run(t, 0, nil, "init --dir cluster --stores 1 --gateways 1 --provers 0 --base-port", must(deploy.FreeBlock()))
	runFrom := func(folder string, commands ...string) {
		running := n.command(t.Context(), "node --config", folder+"/node.json")
		check(t, running.Start())
		defer func() { running.Process.Kill(); running.Wait() }()
		for _, command := range commands {
			eventually(t, func() bool { return n.command(t.Context(), command, "--dir cluster").Run() == nil })
		}
	}
	runFrom("cluster/store-1", "backup --out first")
	check(t, exec.Command("cp", "-a", n.path("cluster/store-1"), n.path("copy")).Run())
	runFrom("copy", "backup --out second", "tenant add guest")
	return n
}

func (s storage) moveFromAStaleFolder(t *testing.T) {
	n, flags := leaveFolder(t), s.flags(t, "stale")
	n.run(t, 1, nil, "restore second --dir cluster", flags)
	n.run(t, 0, nil, "restore second --dir cluster --accept-loss", flags)
}

// backedUp lays out a cluster with one store, runs some commands, and stops it after a backup named "last".
func backedUp(t *testing.T, commands ...string) *network {
	n := &network{dir: t.TempDir()}
	n.run(t, 0, nil, "init --dir cluster --stores 1 --gateways 1 --provers 1 --base-port", must(deploy.FreeBlock()))
	for _, node := range []string{"store-1", "gateway-1"} {
		running := n.command(t.Context(), "node --config", "cluster/"+node+"/node.json")
		check(t, running.Start())
		defer func() { running.Process.Kill(); running.Wait() }()
	}
	for _, command := range append(commands, "backup --out last") {
		eventually(t, func() bool { return n.command(t.Context(), command, "--dir cluster").Run() == nil })
	}
	return n
}

func (s storage) finishMove(t *testing.T) {
	n, flags, other := backedUp(t), s.flags(t, "half"), s.flags(t, "second")
	running := n.command(t.Context(), "node --config cluster/store-1/node.json")
	check(t, running.Start())
	defer func() { running.Process.Kill(); running.Wait() }()
	eventually(t, func() bool { return n.command(t.Context(), "backup --out last --dir cluster").Run() == nil })
	refused := func(want, command, flags string) {
		t.Helper()
		n.refused(t, want, command, "--dir cluster", flags)
	}
	check(t, os.Rename(n.path("cluster/gateway-1"), n.path("away")))
	refused("copy it back", "restore last", flags)
	check(t, os.Rename(n.path("away"), n.path("cluster/gateway-1")))
	n.run(t, 0, nil, "backup --out last --dir cluster") // the stores are not sealed

	const operator, gateway = "cluster/admin/node.json", "cluster/gateway-1/node.json"
	before := map[string][]byte{operator: n.read(operator), gateway: n.read(gateway)}
	putBack := func(name string) { check(t, os.WriteFile(n.path(name), before[name], 0o600)) }
	n.run(t, 0, nil, "restore last --dir cluster", flags)
	// A second load would be refused if a gateway had served, and here it would begin a new incarnation.
	incarnation := func() store.Incarnation {
		database := must(external.Open(must(deploy.LoadAdmin(n.path("cluster")))))
		defer database.Close()
		return must(database.Incarnation(t.Context()))
	}
	first := incarnation()

	putBack(operator) // as if the move had been killed before its last step
	refused("sealed them", "backup --out last", "")
	refused("has put gateway-1 on other", "restore last", other)
	putBack(gateway) // as in an old copy of the operator's folder
	refused("has sealed the stores", "restore last", other)
	n.run(t, 0, nil, "restore last --dir cluster", flags)
	putBack(operator)
	running.Process.Kill()
	running.Wait()
	n.run(t, 0, nil, "restore last --dir cluster --accept-loss", flags)
	if must(deploy.LoadAdmin(n.path("cluster"))).External == nil || incarnation() != first {
		t.Error("the move was not finished, or loaded the backup again")
	}
}

func (s storage) giveUpMove(t *testing.T) {
	n, flags := backedUp(t), s.flags(t, "givenup")
	running := n.command(t.Context(), "node --config cluster/store-1/node.json")
	check(t, running.Start())
	stop := func() { running.Process.Kill(); running.Wait() }
	defer stop()
	eventually(t, func() bool { return n.command(t.Context(), "backup --out last --dir cluster").Run() == nil })
	const operator = "cluster/admin/node.json"
	before := n.read(operator)
	n.run(t, 0, nil, "restore last --dir cluster", flags)
	check(t, os.WriteFile(n.path(operator), before, 0o600)) // as if the move had been killed before its last step
	stop()
	err := n.command(t.Context(), "restore last --dir cluster --accept-loss").Run()
	if err == nil && len(must(deploy.MovedGateways(n.path("cluster")))) > 0 {
		t.Error("the stores may serve again, while a gateway is on external storage")
	}
	check(t, os.RemoveAll(n.path("cluster/store-1/data"))) // so that only the gateway shows the move
	for _, command := range []string{"restore last", "store go-on"} {
		n.refused(t, "can't be taken back", command, "--accept-loss --dir cluster")
	}

	// The move can still go to other storage. A gateway whose host has the first one's configuration then gets no answer.
	first := must(external.Open(must(cluster.LoadConfig(n.path("cluster/gateway-1/node.json")))))
	defer first.Close()
	n.run(t, 0, nil, "restore last --dir cluster --accept-loss", inFolder("instead", s.flags(t, "instead")))
	if first.Health(t.Context()).Ready {
		t.Error("both databases serve")
	}
}

// A move with --accept-loss seals nothing. The store and the second gateway are then started on their own host, from the old folder.
func (s storage) leaveGatewayBehind(t *testing.T, database string, hearsOfIt bool) {
	n := &network{dir: t.TempDir(), http: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}}
	n.run(t, 0, nil, "init --dir cluster --stores 1 --gateways 2 --provers 0 --base-port", must(deploy.FreeBlock()))
	layout := must(deploy.Load(n.path("cluster")))
	check(t, os.CopyFS(n.path("host"), os.DirFS(n.path("cluster"))))
	start := func(folder string) (stop func(), log string) {
		running, output := n.command(t.Context(), "node --config", folder+"/node.json"), must(os.CreateTemp(n.dir, "log"))
		defer output.Close()
		running.Stdout, running.Stderr = output, output
		check(t, running.Start())
		stop = func() { running.Process.Kill(); running.Wait() }
		t.Cleanup(stop)
		return stop, output.Name()
	}
	stop, _ := start("host/store-1")
	eventually(t, func() bool { return n.command(t.Context(), "backup --out last --dir cluster").Run() == nil })
	stop()
	n.run(t, 0, nil, "restore last --dir cluster --accept-loss", s.flags(t, database))
	stayedBehind := func(log string) bool { return bytes.Contains(must(os.ReadFile(log)), []byte("has moved")) }
	if hearsOfIt {
		stopFirst, _ := start("cluster/gateway-1")
		stopSecond, log := start("host/gateway-2")
		eventually(t, func() bool { return stayedBehind(log) })
		stopFirst()
		stopSecond()
	}
	start("host/store-1")
	_, log := start("host/gateway-2")
	eventually(t, func() bool {
		if code, _ := n.call(layout.Tenants["insurer-01"], "GET", layout.Gateways[1]+"/v1/requests/none", ""); code == 404 {
			t.Fatal("the gateway answers from the stores")
		}
		return stayedBehind(log)
	})
}

func (s storage) loseDatabaseDuringMove(t *testing.T) {
	n, flags := backedUp(t), s.flags(t, "lost")
	check(t, os.CopyFS(n.path("old"), os.DirFS(n.path("cluster"))))
	n.run(t, 0, nil, "restore last --dir cluster --accept-loss", flags)
	database := must(external.Open(must(deploy.LoadAdmin(n.path("cluster")))))
	check(t, database.Publish(t.Context(), "fraud", store.Digest{}))
	database.Close()
	empty := s.flags(t, "empty")
	n.refused(t, "store go-on", "restore last --dir old --accept-loss", empty)
	n.run(t, 0, nil, "store go-on --dir old --accept-loss")

	// A gateway that is silent may be cut off, and would go on serving what a go-on gives up.
	silent := must(net.Listen("tcp", must(deploy.LoadAdmin(n.path("old"))).Gateways[0].Addr))
	defer silent.Close()
	n.refused(t, "gateway-1 can't be told", "store go-on --dir old --accept-loss")
	n.run(t, 0, nil, "store go-on --dir old --accept-loss --without gateway-1")
}

// The database and the bucket both lose a go-on. Whatever still has its counter must be seen to be behind the next.
func (s storage) goOnAboveAForgottenCounter(t *testing.T) {
	n, clock := backedUp(t), func() uint64 { return uint64(time.Now().Unix()) }
	n.http = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	before := clock()
	n.run(t, 0, nil, "restore last --dir cluster --accept-loss", s.flags(t, "forgotten"))
	operator, saved := must(deploy.LoadAdmin(n.path("cluster"))), n.path("cluster/admin/incarnations")
	counter := func() uint64 {
		database := must(external.Open(operator))
		defer database.Close()
		return must(database.Incarnation(t.Context())).Counter
	}
	forgetAndGoOn := func(witness string) {
		t.Helper()
		forgotten := counter()
		check(t, s.bucket.Delete(t.Context(), operator.Cluster+"/", func(name string) bool {
			return strings.HasPrefix(name, "incarnations/") && name != "incarnations/1"
		}))
		conn := must(pgx.Connect(t.Context(), operator.External.Database))
		defer conn.Close(t.Context())
		must(conn.Exec(t.Context(), `DROP SCHEMA sliceproof CASCADE`))
		n.run(t, 0, nil, "store go-on --dir cluster --accept-loss")
		if begun := counter(); begun <= forgotten {
			t.Fatalf("with %s as a witness, incarnation %d follows %d", witness, begun, forgotten)
		}
	}
	moved := counter()
	if moved <= before {
		t.Errorf("the move began incarnation %d, as one to other storage might have", moved)
	}
	eventually(t, func() bool { return clock() >= moved })
	forgetAndGoOn("the clock")

	// As if by a clock that was a year ahead.
	database := must(external.Open(operator))
	must(database.GoOnAbove(t.Context(), uint64(time.Now().AddDate(1, 0, 0).Unix())))
	database.Close()
	n.run(t, 0, nil, "store go-on --dir cluster --accept-loss")
	forgetAndGoOn("the operator's folder")

	check(t, os.Remove(saved))
	gateway := n.command(t.Context(), "node --config cluster/gateway-1/node.json")
	check(t, gateway.Start())
	defer func() { gateway.Process.Kill(); gateway.Wait() }()
	layout := must(deploy.Load(n.path("cluster")))
	eventually(t, func() bool {
		code, _ := n.call(layout.Tenants["insurer-01"], "GET", layout.Gateways[0]+"/v1/requests/none", "")
		return code == 404
	})
	forgetAndGoOn("a gateway")
}

// inFolder makes flags name a folder of their bucket.
func inFolder(folder, flags string) string {
	return strings.Replace(flags, "?endpoint", "/"+folder+"?endpoint", 1)
}

// refused requires a command to fail, and to say something.
func (n *network) refused(t *testing.T, want string, args ...any) {
	t.Helper()
	if out, err := n.command(t.Context(), args...).CombinedOutput(); err == nil || !bytes.Contains(out, []byte(want)) {
		t.Fatalf("%s: %v, %s; want %q", args[0], err, out, want)
	}
}

// through makes flags name a proxy of the bucket, which calls f before it passes a call on.
func (s storage) through(t *testing.T, flags string, f func(*http.Request)) string {
	endpoint := fmt.Sprint("http://127.0.0.1:", s.bucket.Ports[0])
	onward := httputil.NewSingleHostReverseProxy(must(url.Parse(endpoint)))
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { f(r); onward.ServeHTTP(w, r) }))
	t.Cleanup(proxy.Close)
	if !strings.Contains(flags, endpoint) {
		t.Fatal("the proxy would be passed by")
	}
	return strings.Replace(flags, endpoint, proxy.URL, 1)
}

// The second move runs from a copy of the folder, and to its end, while the first is loading. They share the bucket.
func (s storage) moveTwiceAtOnce(t *testing.T) {
	n, first, second := backedUp(t), s.flags(t, "overtaken"), s.flags(t, "overtaking")
	check(t, os.CopyFS(n.path("copy"), os.DirFS(n.path("cluster"))))
	running := n.command(t.Context(), "node --config cluster/store-1/node.json")
	check(t, running.Start())
	defer func() { running.Process.Kill(); running.Wait() }()
	eventually(t, func() bool { return n.command(t.Context(), "backup --out last --dir cluster").Run() == nil })
	overtake := sync.OnceValue(func() error { return n.command(t.Context(), "restore last --dir copy", second).Run() })
	n.refused(t, "has sealed the stores", "restore last --dir cluster", s.through(t, first, func(*http.Request) { overtake() }))
	check(t, overtake())
	config := must(deploy.LoadAdmin(n.path("copy")))
	for name, serves := range map[string]bool{"overtaking": true, "overtaken": false} {
		config.External.Database = servers.URL(name, s.Primary)
		database := must(external.Open(config))
		defer database.Close()
		if serves {
			eventually(t, func() bool { return database.Health(t.Context()).Ready })
		} else if database.Health(t.Context()).Ready {
			t.Error("both databases serve")
		}
	}
}

func (s storage) moveToAnEarlierLoad(t *testing.T) {
	n, first := backedUp(t), s.flags(t, "abandoned")
	second := inFolder("used", s.flags(t, "used"))
	before := map[string][]byte{}
	for _, name := range []string{"cluster/admin/node.json", "cluster/gateway-1/node.json"} {
		before[name] = n.read(name)
	}
	putBack := func() {
		for name, data := range before {
			check(t, os.WriteFile(n.path(name), data, 0o600))
		}
	}
	// The first move loads the backup and seals nothing, like one that is cut off from the stores meanwhile.
	check(t, os.CopyFS(n.path("copy"), os.DirFS(n.path("cluster"))))
	n.run(t, 0, nil, "restore last --dir copy --accept-loss", first)
	running := n.command(t.Context(), "node --config cluster/store-1/node.json")
	check(t, running.Start())
	defer func() { running.Process.Kill(); running.Wait() }()
	eventually(t, func() bool { return n.command(t.Context(), "backup --out last --dir cluster").Run() == nil })
	n.run(t, 0, nil, "restore last --dir cluster", second)
	putBack() // as in an old copy of the operator's folder
	if n.command(t.Context(), "restore last --dir cluster", first).Run() == nil {
		t.Error("the move passed to other storage than the one that the stores were sealed for")
	}
	n.refused(t, "has sealed the stores", "restore last --dir cluster", strings.Replace(second, "/used?endpoint", "?endpoint", 1)) // the first's bucket
	n.run(t, 0, nil, "restore last --dir cluster", second)
}

func (s storage) startDuringMove(t *testing.T) {
	n, flags := backedUp(t), s.flags(t, "during")
	n.run(t, 0, nil, "restore last --dir cluster --accept-loss", s.through(t, flags, func(*http.Request) {
		if lock, err := durable.LockFolder(n.path("cluster/store-1/data")); err == nil {
			lock.Close()
			t.Error("the store could start during the move")
		}
	}))
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if out, _ := n.command(ctx, "node --config cluster/store-1/node.json").CombinedOutput(); !bytes.Contains(out, []byte("has moved")) {
		t.Errorf("the store started after the move: %s", out)
	}
}

func (s storage) loadRevocations(t *testing.T) {
	n := backedUp(t, "prover revoke prover-1")
	n.run(t, 0, nil, "init --dir new --gateways 1 --provers 1 --base-port", must(deploy.FreeBlock()), s.flags(t, "revocations"))
	n.run(t, 0, nil, "restore last --dir new")
	database := must(external.Open(must(deploy.LoadAdmin(n.path("new")))))
	defer database.Close()
	if must(database.Tokens(t.Context(), store.Tokens{})).Revoked[store.RevokedProver("prover-1")] {
		t.Error("the new cluster's prover is revoked")
	}
}

// The backup and the folder are equally old, and the real store is stopped. The move should refuse before it calls the database.
func TestTheMoveNoticesAStaleFolderBesideAStaleBackup(t *testing.T) {
	out, _ := leaveFolder(t).command(t.Context(), "restore first --dir cluster --database postgres://127.0.0.1:1/none --blobs s3://none").CombinedOutput()
	if !bytes.Contains(out, []byte("--accept-loss")) {
		t.Errorf("the move went on: %s", out)
	}
}

// The store is restored on another host, so its data holds nothing that could lead it to the operator's folder.
func TestTheMoveNoticesAStoreThatWasRestoredElsewhere(t *testing.T) {
	n := backedUp(t)
	check(t, os.CopyFS(n.path("host/store-1"), os.DirFS(n.path("cluster/store-1"))))
	n.run(t, 0, nil, "restore last --dir host")
	running := n.command(t.Context(), "node --config host/store-1/node.json")
	check(t, running.Start())
	eventually(t, func() bool { return n.command(t.Context(), "tenant add guest --dir cluster").Run() == nil })
	running.Process.Kill()
	running.Wait()
	if out := n.tryMove(t); !bytes.Contains(out, []byte("--accept-loss")) {
		t.Errorf("the move went on: %s", out)
	}
}

// The first folder is out of sight, as it is from another host.
func TestAStoreRunsWhereverItsFolderIsTaken(t *testing.T) {
	n := backedUp(t)
	check(t, os.CopyFS(n.path("host/store-1"), os.DirFS(n.path("cluster/store-1"))))
	check(t, os.Rename(n.path("cluster"), n.path("afar")))
	running := n.command(t.Context(), "node --config host/store-1/node.json")
	check(t, running.Start())
	defer func() { running.Process.Kill(); running.Wait() }()
	eventually(t, func() bool { return n.command(t.Context(), "tenant add guest --dir afar").Run() == nil })
}

func TestTheMoveRefusesBesideARunningGateway(t *testing.T) {
	n := backedUp(t)
	running := n.command(t.Context(), "node --config cluster/gateway-1/node.json")
	check(t, running.Start())
	defer func() { running.Process.Kill(); running.Wait() }()
	eventually(t, func() bool { return bytes.Contains(n.tryMove(t), []byte("gateway-1 is running")) })
}

func TestTheMoveRefusesBesideASilentGateway(t *testing.T) {
	t.Parallel()
	n := backedUp(t)
	silent := must(net.Listen("tcp", must(cluster.LoadConfig(n.path("cluster/gateway-1/node.json"))).Listen))
	defer silent.Close()
	if out := n.tryMove(t); !bytes.Contains(out, []byte("gateway-1")) {
		t.Errorf("the move went on: %s", out)
	}
	if out := n.tryMove(t, "--accept-loss --without gateway-1"); !bytes.Contains(out, []byte("database")) {
		t.Errorf("the move did not go on without a gateway that was named: %s", out)
	}
}

// tryMove returns what a move says whose database does not exist.
func (n *network) tryMove(t *testing.T, flags ...string) []byte {
	out, _ := n.command(t.Context(), "restore last --dir cluster --database postgres://127.0.0.1:1/none --blobs s3://none", strings.Join(flags, " ")).CombinedOutput()
	return out
}

func (s storage) mistakes(t *testing.T) {
	n := &network{dir: t.TempDir()}
	good := s.flags(t, "mistakes")
	refused := func(code int, want, flags string, env ...string) {
		t.Helper()
		cmd := n.command(t.Context(), "init --base-port 0 --dir refused", flags)
		var stderr strings.Builder
		cmd.Env, cmd.Stderr = append(os.Environ(), env...), &stderr
		cmd.Run()
		line := stderr.String()
		t.Log(line)
		if cmd.ProcessState.ExitCode() != code || strings.Count(line, "\n") != 1 || !strings.Contains(line, want) || strings.Contains(line, servers.Password) {
			t.Errorf("%s: %v, want %d and %q", flags, cmd.ProcessState, code, want)
		}
		if _, err := os.Stat(n.path("refused/cluster.json")); err == nil {
			t.Fatalf("%s: a cluster was laid out", flags)
		}
	}
	with := func(old, new any) string { return strings.Replace(good, fmt.Sprint(old), fmt.Sprint(new), 1) }
	refused(2, "both --database and --blobs", "--trial")
	refused(2, "has no stores", good+" --stores 3")
	refused(2, "URL is not like postgres://", with("postgres://", "mysql://"))
	refused(2, "URL is not like postgres://", with("@", "%zz@"))
	refused(2, "URL is not like s3://", with("s3://", "https://"))
	refused(2, "must begin with https://", with("http://", ""))
	refused(1, "password authentication failed", with("@", "x@"))
	refused(1, `database "other" does not exist`, with("/mistakes", "/other"))
	refused(1, "permission denied", with("/mistakes", "/postgres"))
	refused(1, "connection refused", with(fmt.Sprint(":", s.Primary.Port), ":1"))
	refused(1, "read only", with(fmt.Sprint(":", s.Primary.Port), fmt.Sprint(":", s.Standby.Port)))
	refused(1, "does not exist", with("s3://claims", "s3://other"))
	refused(1, "connection refused", with(fmt.Sprint(":", s.bucket.Ports[0]), ":1"))
	refused(1, "refused the keys", good, "AWS_SECRET_ACCESS_KEY=wrong")
	refused(1, "refused the keys", good, "AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=")

	check(t, s.Primary.Set(t.Context(), "synchronous_standby_names", ""))
	refused(1, "add --trial", good)
	n.run(t, 0, nil, "init --base-port 0 --dir trial --trial", good)
	refused(1, "holds another cluster", good+" --trial")
}
