//go:build linux

package storage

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
	"github.com/sliceproof/sliceproof/test/e2e"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

type storage struct{ *e2e.Storage }

func TestExternalStorage(t *testing.T) {
	t.Parallel()
	s := storage{e2e.StartStorage(t)}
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
	n := e2e.StartNetwork(t)
	var model struct{ Commitment string }
	n.Run(t, 0, nil, "model generate m.onnx --layers 2 --width 16 --requests claims.jsonl --count 3")
	n.Run(t, 0, &model, "model publish m.onnx --name fraud --activate --dir cluster")
	claims := strings.Split(string(n.Read("claims.jsonl")), "\n")
	put := func(i, want int) []byte {
		return n.Request(t, 0, want, "PUT", fmt.Sprint("claim-", i), `{"model": "fraud",`+claims[i][1:])
	}
	outcome := func(i int) (answer []byte) {
		e2e.Eventually(t, func() bool {
			code, body := n.Call(n.Layout.Tenants["insurer-01"], "GET", fmt.Sprint(n.Layout.Gateways[1], "/v1/requests/claim-", i, "?wait=60"), "")
			answer = body
			return code == 200
		})
		return answer
	}
	stop := func(role cluster.Role) {
		for _, node := range n.Nodes(role) {
			e2e.Check(t, n.Kill(node.Name))
		}
	}
	put(0, 202)
	done, receipt := outcome(0), n.Request(t, 0, 200, "GET", "claim-0/receipt", "")
	e2e.Check(t, os.WriteFile(n.Path("inclusion"), n.Request(t, 0, 200, "GET", "claim-0/inclusion", ""), 0o666))
	n.Run(t, 0, nil, "backup --dir cluster --out early")
	var guest struct{ Token string }
	n.Run(t, 0, &guest, "tenant add guest --dir cluster")
	put(1, 202) // which the batching holds back for long enough, as a rule, to be open in the backup
	stop(cluster.Prover)
	stop(cluster.Gateway)
	n.Run(t, 0, nil, "backup --dir cluster --out last")

	flags := s.Flags(t, "outgrown")
	n.Run(t, 1, nil, "restore last --dir cluster --accept-loss", flags) // the stores are running
	n.Run(t, 1, nil, "restore early --dir cluster", flags)              // they are newer
	n.Run(t, 0, nil, "restore last --dir cluster", flags)
	n.Run(t, 0, nil, "restore last --dir cluster", flags) // as after an interruption
	stop(cluster.Store)
	n.Layout = e2e.Must(deploy.Load(n.Path("cluster")))
	if len(n.Nodes(cluster.Store)) > 0 {
		t.Fatal("the cluster still lists its stores")
	}
	if bytes.Contains(n.Read("cluster/admin.log"), []byte(servers.Password)) {
		t.Error("admin.log has the database's password")
	}
	n.StartAll(t)

	if !bytes.Equal(put(0, 200), done) || !bytes.Equal(n.Request(t, 1, 200, "GET", "claim-0/receipt", ""), receipt) {
		t.Error("an outcome or a receipt has changed")
	}
	e2e.Eventually(t, func() bool {
		code, _ := n.Call(n.Layout.Tenants["insurer-01"], "PUT", n.Layout.Gateways[0]+"/v1/requests/claim-2", `{"model": "fraud",`+claims[2][1:])
		return code == 200
	})
	if answer := outcome(1); !bytes.Contains(answer, []byte(`"done"`)) {
		t.Errorf("the open request ended in %s", answer)
	}
	if code, body := n.Call(guest.Token, "GET", n.Layout.Gateways[0]+"/v1/requests/none", ""); code != 404 {
		t.Errorf("the added tenant gets %d %s", code, body)
	}
	var report audit.Report
	if n.Run(t, 0, &report, "audit --dir cluster --checkpoint inclusion --model", model.Commitment); report.Verified != 3 || len(report.Restores) != 1 {
		t.Errorf("the audit says %+v", report)
	}
	n.Run(t, 0, nil, "fsck --dir cluster")
	e2e.Check(t, s.Bucket.Delete(t.Context(), "", func(name string) bool { return strings.Contains(name, "/models/"+model.Commitment) }))
	n.Run(t, 1, nil, "fsck --dir cluster") // the bucket has lost the model's files
	n.Run(t, 0, nil, "model publish m.onnx --name fraud --dir cluster")
	n.Run(t, 0, nil, "fsck --dir cluster")
	n.Run(t, 0, nil, "store migrate --dir cluster")
	n.Run(t, 1, nil, "backup --dir cluster --out other")
	n.Run(t, 1, nil, "restore last --dir cluster --accept-loss") // it would undo claim-2

	// The bucket loses a segment that the move brought, and a later result keeps its place in the log.
	inclusion := n.Request(t, 0, 200, "GET", "claim-2/inclusion", "")
	e2e.Check(t, s.Bucket.Delete(t.Context(), "", func(name string) bool { return strings.Contains(name, "/segments/000000000001-") }))
	stop(cluster.Gateway)
	for _, gateway := range n.Nodes(cluster.Gateway) {
		e2e.Check(t, n.Start(gateway.Name))
	}
	e2e.Eventually(t, func() bool {
		_, body := n.Call(n.Layout.Tenants["insurer-01"], "GET", n.Layout.Gateways[0]+"/v1/requests/claim-2/inclusion", "")
		return bytes.Equal(body, inclusion)
	})

	// A gateway whose password is no longer right says so once, in its log and in the status.
	e2e.Check(t, s.Primary.Query(t.Context(), "ALTER ROLE sliceproof PASSWORD 'changed'"))
	defer s.Primary.Query(t.Context(), fmt.Sprintf("ALTER ROLE sliceproof PASSWORD '%s'", servers.Password))
	stop(cluster.Gateway)
	gateway := n.Nodes(cluster.Gateway)[0]
	e2e.Check(t, n.Start(gateway.Name))
	const cause = "password authentication failed"
	e2e.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), e2e.Patience)
		defer cancel()
		var status client.Status
		status, _ = n.Admin.Status(ctx)
		return len(status.Stores) > 0 && strings.Contains(status.Stores[0].Detail, cause) && !status.Ready &&
			bytes.Contains(e2e.Must(os.ReadFile(gateway.LogPath())), []byte(cause))
	})
}

// The operator's folder is on the store's host, but the store runs from a copy, as under systemd.
func (s storage) moveFromAfar(t *testing.T) {
	n := &e2e.Network{Dir: t.TempDir()}
	n.Run(t, 0, nil, "init --dir cluster --stores 1 --gateways 1 --provers 0 --base-port", e2e.Must(deploy.FreeBlock()))
	e2e.Check(t, exec.Command("cp", "-a", n.Path("cluster/store-1"), n.Path("copy")).Run())
	running := n.Command(t.Context(), "node --config copy/node.json")
	e2e.Check(t, running.Start())
	stop := func() { running.Process.Kill(); running.Wait() }
	defer stop()
	for _, command := range []string{"backup --out early", "tenant add guest", "backup --out last"} {
		e2e.Eventually(t, func() bool { return n.Command(t.Context(), command, "--dir cluster").Run() == nil })
	}

	flags := s.Flags(t, "afar")
	n.Run(t, 1, nil, "restore last --dir cluster --accept-loss", flags) // the store answers
	stop()
	n.Run(t, 1, nil, "restore early --dir cluster", flags) // it can't be inspected
	n.Run(t, 0, nil, "restore last --dir cluster --accept-loss", flags)
	n.Run(t, 1, nil, "restore early --dir cluster", flags) // the database has the later backup
}

// leaveFolder runs a store from the operator's folder, and then from a copy. The first backup is of the one, and the second of
// the other, which then adds a tenant.
func leaveFolder(t *testing.T) *e2e.Network {
	n := &e2e.Network{Dir: t.TempDir()}
	n.Run(t, 0, nil, "init --dir cluster --stores 1 --gateways 1 --provers 0 --base-port", e2e.Must(deploy.FreeBlock()))
	runFrom := func(folder string, commands ...string) {
		running := n.Command(t.Context(), "node --config", folder+"/node.json")
		e2e.Check(t, running.Start())
		defer func() { running.Process.Kill(); running.Wait() }()
		for _, command := range commands {
			e2e.Eventually(t, func() bool { return n.Command(t.Context(), command, "--dir cluster").Run() == nil })
		}
	}
	runFrom("cluster/store-1", "backup --out first")
	e2e.Check(t, exec.Command("cp", "-a", n.Path("cluster/store-1"), n.Path("copy")).Run())
	runFrom("copy", "backup --out second", "tenant add guest")
	return n
}

func (s storage) moveFromAStaleFolder(t *testing.T) {
	n, flags := leaveFolder(t), s.Flags(t, "stale")
	n.Run(t, 1, nil, "restore second --dir cluster", flags)
	n.Run(t, 0, nil, "restore second --dir cluster --accept-loss", flags)
}

// backedUp lays out a cluster with one store, runs some commands, and stops it after a backup named "last".
func backedUp(t *testing.T, commands ...string) *e2e.Network {
	n := &e2e.Network{Dir: t.TempDir()}
	n.Run(t, 0, nil, "init --dir cluster --stores 1 --gateways 1 --provers 1 --base-port", e2e.Must(deploy.FreeBlock()))
	for _, node := range []string{"store-1", "gateway-1"} {
		running := n.Command(t.Context(), "node --config", "cluster/"+node+"/node.json")
		e2e.Check(t, running.Start())
		defer func() { running.Process.Kill(); running.Wait() }()
	}
	for _, command := range append(commands, "backup --out last") {
		e2e.Eventually(t, func() bool { return n.Command(t.Context(), command, "--dir cluster").Run() == nil })
	}
	return n
}

func (s storage) finishMove(t *testing.T) {
	n, flags, other := backedUp(t), s.Flags(t, "half"), s.Flags(t, "second")
	running := n.Command(t.Context(), "node --config cluster/store-1/node.json")
	e2e.Check(t, running.Start())
	defer func() { running.Process.Kill(); running.Wait() }()
	e2e.Eventually(t, func() bool { return n.Command(t.Context(), "backup --out last --dir cluster").Run() == nil })
	refused := func(want, command, flags string) {
		t.Helper()
		n.Refused(t, want, command, "--dir cluster", flags)
	}
	e2e.Check(t, os.Rename(n.Path("cluster/gateway-1"), n.Path("away")))
	refused("copy it back", "restore last", flags)
	e2e.Check(t, os.Rename(n.Path("away"), n.Path("cluster/gateway-1")))
	n.Run(t, 0, nil, "backup --out last --dir cluster") // the stores are not sealed

	const operator, gateway = "cluster/admin/node.json", "cluster/gateway-1/node.json"
	before := map[string][]byte{operator: n.Read(operator), gateway: n.Read(gateway)}
	putBack := func(name string) { e2e.Check(t, os.WriteFile(n.Path(name), before[name], 0o600)) }
	n.Run(t, 0, nil, "restore last --dir cluster", flags)
	// A second load would be refused if a gateway had served, and here it would begin a new incarnation.
	incarnation := func() store.Incarnation {
		database := e2e.Must(external.Open(e2e.Must(deploy.LoadAdmin(n.Path("cluster")))))
		defer database.Close()
		return e2e.Must(database.Incarnation(t.Context()))
	}
	first := incarnation()

	putBack(operator) // as if the move had been killed before its last step
	refused("sealed them", "backup --out last", "")
	refused("has put gateway-1 on other", "restore last", other)
	putBack(gateway) // as in an old copy of the operator's folder
	refused("has sealed the stores", "restore last", other)
	n.Run(t, 0, nil, "restore last --dir cluster", flags)
	putBack(operator)
	running.Process.Kill()
	running.Wait()
	n.Run(t, 0, nil, "restore last --dir cluster --accept-loss", flags)
	if e2e.Must(deploy.LoadAdmin(n.Path("cluster"))).External == nil || incarnation() != first {
		t.Error("the move was not finished, or loaded the backup again")
	}
}

func (s storage) giveUpMove(t *testing.T) {
	n, flags := backedUp(t), s.Flags(t, "givenup")
	running := n.Command(t.Context(), "node --config cluster/store-1/node.json")
	e2e.Check(t, running.Start())
	stop := func() { running.Process.Kill(); running.Wait() }
	defer stop()
	e2e.Eventually(t, func() bool { return n.Command(t.Context(), "backup --out last --dir cluster").Run() == nil })
	const operator = "cluster/admin/node.json"
	before := n.Read(operator)
	n.Run(t, 0, nil, "restore last --dir cluster", flags)
	e2e.Check(t, os.WriteFile(n.Path(operator), before, 0o600)) // as if the move had been killed before its last step
	stop()
	err := n.Command(t.Context(), "restore last --dir cluster --accept-loss").Run()
	if err == nil && len(e2e.Must(deploy.MovedGateways(n.Path("cluster")))) > 0 {
		t.Error("the stores may serve again, while a gateway is on external storage")
	}
	e2e.Check(t, os.RemoveAll(n.Path("cluster/store-1/data"))) // so that only the gateway shows the move
	for _, command := range []string{"restore last", "store go-on"} {
		n.Refused(t, "can't be taken back", command, "--accept-loss --dir cluster")
	}

	// The move can still go to other storage. A gateway whose host has the first one's configuration then gets no answer.
	first := e2e.Must(external.Open(e2e.Must(cluster.LoadConfig(n.Path("cluster/gateway-1/node.json")))))
	defer first.Close()
	n.Run(t, 0, nil, "restore last --dir cluster --accept-loss", inFolder("instead", s.Flags(t, "instead")))
	if first.Health(t.Context()).Ready {
		t.Error("both databases serve")
	}
}

// A move with --accept-loss seals nothing. The store and the second gateway are then started on their own host, from the old folder.
func (s storage) leaveGatewayBehind(t *testing.T, database string, hearsOfIt bool) {
	n := &e2e.Network{Dir: t.TempDir(), HTTP: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}}
	n.Run(t, 0, nil, "init --dir cluster --stores 1 --gateways 2 --provers 0 --base-port", e2e.Must(deploy.FreeBlock()))
	layout := e2e.Must(deploy.Load(n.Path("cluster")))
	e2e.Check(t, os.CopyFS(n.Path("host"), os.DirFS(n.Path("cluster"))))
	start := func(folder string) (stop func(), log string) {
		running, output := n.Command(t.Context(), "node --config", folder+"/node.json"), e2e.Must(os.CreateTemp(n.Dir, "log"))
		defer output.Close()
		running.Stdout, running.Stderr = output, output
		e2e.Check(t, running.Start())
		stop = func() { running.Process.Kill(); running.Wait() }
		t.Cleanup(stop)
		return stop, output.Name()
	}
	stop, _ := start("host/store-1")
	e2e.Eventually(t, func() bool { return n.Command(t.Context(), "backup --out last --dir cluster").Run() == nil })
	stop()
	n.Run(t, 0, nil, "restore last --dir cluster --accept-loss", s.Flags(t, database))
	stayedBehind := func(log string) bool { return bytes.Contains(e2e.Must(os.ReadFile(log)), []byte("has moved")) }
	if hearsOfIt {
		stopFirst, _ := start("cluster/gateway-1")
		stopSecond, log := start("host/gateway-2")
		e2e.Eventually(t, func() bool { return stayedBehind(log) })
		stopFirst()
		stopSecond()
	}
	start("host/store-1")
	_, log := start("host/gateway-2")
	e2e.Eventually(t, func() bool {
		if code, _ := n.Call(layout.Tenants["insurer-01"], "GET", layout.Gateways[1]+"/v1/requests/none", ""); code == 404 {
			t.Fatal("the gateway answers from the stores")
		}
		return stayedBehind(log)
	})
}

func (s storage) loseDatabaseDuringMove(t *testing.T) {
	n, flags := backedUp(t), s.Flags(t, "lost")
	e2e.Check(t, os.CopyFS(n.Path("old"), os.DirFS(n.Path("cluster"))))
	n.Run(t, 0, nil, "restore last --dir cluster --accept-loss", flags)
	database := e2e.Must(external.Open(e2e.Must(deploy.LoadAdmin(n.Path("cluster")))))
	e2e.Check(t, database.Publish(t.Context(), "fraud", store.Digest{}))
	database.Close()
	empty := s.Flags(t, "empty")
	n.Refused(t, "store go-on", "restore last --dir old --accept-loss", empty)
	n.Run(t, 0, nil, "store go-on --dir old --accept-loss")

	// A gateway that is silent may be cut off, and would go on serving what a go-on gives up.
	silent := e2e.Must(net.Listen("tcp", e2e.Must(deploy.LoadAdmin(n.Path("old"))).Gateways[0].Addr))
	defer silent.Close()
	n.Refused(t, "gateway-1 can't be told", "store go-on --dir old --accept-loss")
	n.Run(t, 0, nil, "store go-on --dir old --accept-loss --without gateway-1")
}

// The database and the bucket both lose a go-on. Whatever still has its counter must be seen to be behind the next.
func (s storage) goOnAboveAForgottenCounter(t *testing.T) {
	n, clock := backedUp(t), func() uint64 { return uint64(time.Now().Unix()) }
	n.HTTP = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	before := clock()
	n.Run(t, 0, nil, "restore last --dir cluster --accept-loss", s.Flags(t, "forgotten"))
	operator, saved := e2e.Must(deploy.LoadAdmin(n.Path("cluster"))), n.Path("cluster/admin/incarnations")
	counter := func() uint64 {
		database := e2e.Must(external.Open(operator))
		defer database.Close()
		return e2e.Must(database.Incarnation(t.Context())).Counter
	}
	forgetAndGoOn := func(witness string) {
		t.Helper()
		forgotten := counter()
		e2e.Check(t, s.Bucket.Delete(t.Context(), operator.Cluster+"/", func(name string) bool {
			return strings.HasPrefix(name, "incarnations/") && name != "incarnations/1"
		}))
		conn := e2e.Must(pgx.Connect(t.Context(), operator.External.Database))
		defer conn.Close(t.Context())
		e2e.Must(conn.Exec(t.Context(), `DROP SCHEMA sliceproof CASCADE`))
		n.Run(t, 0, nil, "store go-on --dir cluster --accept-loss")
		if begun := counter(); begun <= forgotten {
			t.Fatalf("with %s as a witness, incarnation %d follows %d", witness, begun, forgotten)
		}
	}
	moved := counter()
	if moved <= before {
		t.Errorf("the move began incarnation %d, as one to other storage might have", moved)
	}
	e2e.Eventually(t, func() bool { return clock() >= moved })
	forgetAndGoOn("the clock")

	// As if by a clock that was a year ahead.
	database := e2e.Must(external.Open(operator))
	e2e.Must(database.GoOnAbove(t.Context(), uint64(time.Now().AddDate(1, 0, 0).Unix())))
	database.Close()
	n.Run(t, 0, nil, "store go-on --dir cluster --accept-loss")
	forgetAndGoOn("the operator's folder")

	e2e.Check(t, os.Remove(saved))
	gateway := n.Command(t.Context(), "node --config cluster/gateway-1/node.json")
	e2e.Check(t, gateway.Start())
	defer func() { gateway.Process.Kill(); gateway.Wait() }()
	layout := e2e.Must(deploy.Load(n.Path("cluster")))
	e2e.Eventually(t, func() bool {
		code, _ := n.Call(layout.Tenants["insurer-01"], "GET", layout.Gateways[0]+"/v1/requests/none", "")
		return code == 404
	})
	forgetAndGoOn("a gateway")
}

// inFolder makes flags name a folder of their bucket.
func inFolder(folder, flags string) string {
	return strings.Replace(flags, "?endpoint", "/"+folder+"?endpoint", 1)
}

// through makes flags name a proxy of the bucket, which calls f before it passes a call on.
func (s storage) through(t *testing.T, flags string, f func(*http.Request)) string {
	endpoint := fmt.Sprint("http://127.0.0.1:", s.Bucket.Ports[0])
	onward := httputil.NewSingleHostReverseProxy(e2e.Must(url.Parse(endpoint)))
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { f(r); onward.ServeHTTP(w, r) }))
	t.Cleanup(proxy.Close)
	if !strings.Contains(flags, endpoint) {
		t.Fatal("the proxy would be passed by")
	}
	return strings.Replace(flags, endpoint, proxy.URL, 1)
}

// The second move runs from a copy of the folder, and to its end, while the first is loading. They share the bucket.
func (s storage) moveTwiceAtOnce(t *testing.T) {
	n, first, second := backedUp(t), s.Flags(t, "overtaken"), s.Flags(t, "overtaking")
	e2e.Check(t, os.CopyFS(n.Path("copy"), os.DirFS(n.Path("cluster"))))
	running := n.Command(t.Context(), "node --config cluster/store-1/node.json")
	e2e.Check(t, running.Start())
	defer func() { running.Process.Kill(); running.Wait() }()
	e2e.Eventually(t, func() bool { return n.Command(t.Context(), "backup --out last --dir cluster").Run() == nil })
	overtake := sync.OnceValue(func() error { return n.Command(t.Context(), "restore last --dir copy", second).Run() })
	n.Refused(t, "has sealed the stores", "restore last --dir cluster", s.through(t, first, func(*http.Request) { overtake() }))
	e2e.Check(t, overtake())
	config := e2e.Must(deploy.LoadAdmin(n.Path("copy")))
	for name, serves := range map[string]bool{"overtaking": true, "overtaken": false} {
		config.External.Database = servers.URL(name, s.Primary)
		database := e2e.Must(external.Open(config))
		defer database.Close()
		if serves {
			e2e.Eventually(t, func() bool { return database.Health(t.Context()).Ready })
		} else if database.Health(t.Context()).Ready {
			t.Error("both databases serve")
		}
	}
}

func (s storage) moveToAnEarlierLoad(t *testing.T) {
	n, first := backedUp(t), s.Flags(t, "abandoned")
	second := inFolder("used", s.Flags(t, "used"))
	before := map[string][]byte{}
	for _, name := range []string{"cluster/admin/node.json", "cluster/gateway-1/node.json"} {
		before[name] = n.Read(name)
	}
	putBack := func() {
		for name, data := range before {
			e2e.Check(t, os.WriteFile(n.Path(name), data, 0o600))
		}
	}
	// The first move loads the backup and seals nothing, like one that is cut off from the stores meanwhile.
	e2e.Check(t, os.CopyFS(n.Path("copy"), os.DirFS(n.Path("cluster"))))
	n.Run(t, 0, nil, "restore last --dir copy --accept-loss", first)
	running := n.Command(t.Context(), "node --config cluster/store-1/node.json")
	e2e.Check(t, running.Start())
	defer func() { running.Process.Kill(); running.Wait() }()
	e2e.Eventually(t, func() bool { return n.Command(t.Context(), "backup --out last --dir cluster").Run() == nil })
	n.Run(t, 0, nil, "restore last --dir cluster", second)
	putBack() // as in an old copy of the operator's folder
	if n.Command(t.Context(), "restore last --dir cluster", first).Run() == nil {
		t.Error("the move passed to other storage than the one that the stores were sealed for")
	}
	n.Refused(t, "has sealed the stores", "restore last --dir cluster", strings.Replace(second, "/used?endpoint", "?endpoint", 1)) // the first's bucket
	n.Run(t, 0, nil, "restore last --dir cluster", second)
}

func (s storage) startDuringMove(t *testing.T) {
	n, flags := backedUp(t), s.Flags(t, "during")
	n.Run(t, 0, nil, "restore last --dir cluster --accept-loss", s.through(t, flags, func(*http.Request) {
		if lock, err := durable.LockFolder(n.Path("cluster/store-1/data")); err == nil {
			lock.Close()
			t.Error("the store could start during the move")
		}
	}))
	ctx, cancel := context.WithTimeout(t.Context(), e2e.Patience)
	defer cancel()
	if out, _ := n.Command(ctx, "node --config cluster/store-1/node.json").CombinedOutput(); !bytes.Contains(out, []byte("has moved")) {
		t.Errorf("the store started after the move: %s", out)
	}
}

func (s storage) loadRevocations(t *testing.T) {
	n := backedUp(t, "prover revoke prover-1")
	n.Run(t, 0, nil, "init --dir new --gateways 1 --provers 1 --base-port", e2e.Must(deploy.FreeBlock()), s.Flags(t, "revocations"))
	n.Run(t, 0, nil, "restore last --dir new")
	database := e2e.Must(external.Open(e2e.Must(deploy.LoadAdmin(n.Path("new")))))
	defer database.Close()
	if e2e.Must(database.Tokens(t.Context(), store.Tokens{})).Revoked[store.RevokedProver("prover-1")] {
		t.Error("the new cluster's prover is revoked")
	}
}

// The backup and the folder are equally old, and the real store is stopped. The move should refuse before it calls the database.
func TestTheMoveNoticesAStaleFolderBesideAStaleBackup(t *testing.T) {
	t.Parallel()
	out, _ := leaveFolder(t).Command(t.Context(), "restore first --dir cluster --database postgres://127.0.0.1:1/none --blobs s3://none").CombinedOutput()
	if !bytes.Contains(out, []byte("--accept-loss")) {
		t.Errorf("the move went on: %s", out)
	}
}

// The store is restored on another host, so its data holds nothing that could lead it to the operator's folder.
func TestTheMoveNoticesAStoreThatWasRestoredElsewhere(t *testing.T) {
	t.Parallel()
	n := backedUp(t)
	e2e.Check(t, os.CopyFS(n.Path("host/store-1"), os.DirFS(n.Path("cluster/store-1"))))
	n.Run(t, 0, nil, "restore last --dir host")
	running := n.Command(t.Context(), "node --config host/store-1/node.json")
	e2e.Check(t, running.Start())
	e2e.Eventually(t, func() bool { return n.Command(t.Context(), "tenant add guest --dir cluster").Run() == nil })
	running.Process.Kill()
	running.Wait()
	if out := tryMove(t, n); !bytes.Contains(out, []byte("--accept-loss")) {
		t.Errorf("the move went on: %s", out)
	}
}

// The first folder is out of sight, as it is from another host.
func TestAStoreRunsWhereverItsFolderIsTaken(t *testing.T) {
	t.Parallel()
	n := backedUp(t)
	e2e.Check(t, os.CopyFS(n.Path("host/store-1"), os.DirFS(n.Path("cluster/store-1"))))
	e2e.Check(t, os.Rename(n.Path("cluster"), n.Path("afar")))
	running := n.Command(t.Context(), "node --config host/store-1/node.json")
	e2e.Check(t, running.Start())
	defer func() { running.Process.Kill(); running.Wait() }()
	e2e.Eventually(t, func() bool { return n.Command(t.Context(), "tenant add guest --dir afar").Run() == nil })
}

func TestTheMoveRefusesBesideARunningGateway(t *testing.T) {
	t.Parallel()
	n := backedUp(t)
	running := n.Command(t.Context(), "node --config cluster/gateway-1/node.json")
	e2e.Check(t, running.Start())
	defer func() { running.Process.Kill(); running.Wait() }()
	e2e.Eventually(t, func() bool { return bytes.Contains(tryMove(t, n), []byte("gateway-1 is running")) })
}

func TestTheMoveRefusesBesideASilentGateway(t *testing.T) {
	t.Parallel()
	n := backedUp(t)
	silent := e2e.Must(net.Listen("tcp", e2e.Must(cluster.LoadConfig(n.Path("cluster/gateway-1/node.json"))).Listen))
	defer silent.Close()
	if out := tryMove(t, n); !bytes.Contains(out, []byte("gateway-1")) {
		t.Errorf("the move went on: %s", out)
	}
	if out := tryMove(t, n, "--accept-loss --without gateway-1"); !bytes.Contains(out, []byte("database")) {
		t.Errorf("the move did not go on without a gateway that was named: %s", out)
	}
}

// tryMove returns what a move says whose database does not exist.
func tryMove(t *testing.T, n *e2e.Network, flags ...string) []byte {
	out, _ := n.Command(t.Context(), "restore last --dir cluster --database postgres://127.0.0.1:1/none --blobs s3://none", strings.Join(flags, " ")).CombinedOutput()
	return out
}

func (s storage) mistakes(t *testing.T) {
	n := &e2e.Network{Dir: t.TempDir()}
	good := s.Flags(t, "mistakes")
	refused := func(code int, want, flags string, env ...string) {
		t.Helper()
		cmd := n.Command(t.Context(), "init --base-port 0 --dir refused", flags)
		var stderr strings.Builder
		cmd.Env, cmd.Stderr = append(os.Environ(), env...), &stderr
		cmd.Run()
		line := stderr.String()
		t.Log(line)
		if cmd.ProcessState.ExitCode() != code || strings.Count(line, "\n") != 1 || !strings.Contains(line, want) || strings.Contains(line, servers.Password) {
			t.Errorf("%s: %v, want %d and %q", flags, cmd.ProcessState, code, want)
		}
		if _, err := os.Stat(n.Path("refused/cluster.json")); err == nil {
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
	refused(1, "connection refused", with(fmt.Sprint(":", s.Bucket.Ports[0]), ":1"))
	refused(1, "refused the keys", good, "AWS_SECRET_ACCESS_KEY=wrong")
	refused(1, "refused the keys", good, "AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=")

	e2e.Check(t, s.Primary.Set(t.Context(), "synchronous_standby_names", ""))
	refused(1, "add --trial", good)
	n.Run(t, 0, nil, "init --base-port 0 --dir trial --trial", good)
	refused(1, "holds another cluster", good+" --trial")
}
