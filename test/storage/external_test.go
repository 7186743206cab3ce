//go:build linux

package storage

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/internal/storage/translog"
	"github.com/sliceproof/sliceproof/test/checker/servers"
	"github.com/sliceproof/sliceproof/test/e2e"
)

type storage struct{ *e2e.Storage }

func TestExternalStorage(t *testing.T) {
	t.Parallel()
	s := storage{e2e.StartStorage(t)}
	t.Run("a cluster outgrows its stores", s.outgrow)
	t.Run("a cluster returns to stores", func(t *testing.T) { move(t, s.Flags(t, "former"), "--stores 3") })
	t.Run("a cluster changes its database", func(t *testing.T) { move(t, s.Flags(t, "first"), s.Flags(t, "second")) })
	t.Run("a new database waits for its backup", s.awaitRestore)
	t.Run("the old cluster goes on during a restore", s.changeDuringRestore)
	t.Run("a go-on does not need a silent gateway", s.goOnBesideASilentGateway)
	t.Run("a go-on refuses a bucket that the nodes have left", s.goOnInAFormerBucket)
	t.Run("a go-on uses no counter again", s.goOnAboveAForgottenCounter)
	t.Run("a lost database undoes no revocation", s.keepRevocations)
	t.Run("each mistake gets one line", s.mistakes) // last, since it changes the database's settings
}

func (s storage) outgrow(t *testing.T) {
	old, n := move(t, "--stores 3", s.Flags(t, "outgrown"))
	expectAnotherService(t, old, n)
	old.Refused(t, "no longer moves in place", "restore last --dir cluster --accept-loss", s.Flags(t, "inplace"))
	for _, log := range []string{"cluster/admin.log", "new/admin.log"} {
		if bytes.Contains(n.Read(log), []byte(servers.Password)) {
			t.Errorf("%s has the database's password", log)
		}
	}
	e2e.Check(t, s.Bucket.Delete(t.Context(), "", func(name string) bool { return strings.Contains(name, "/models/"+n.model) }))
	n.Run(t, 1, nil, "fsck --dir new") // the bucket has lost the model's files
	n.Run(t, 0, nil, "model publish m.onnx --name fraud --dir new")
	n.Run(t, 0, nil, "fsck --dir new")
	n.Refused(t, "these nodes are running", "store migrate --dir new")
	n.Run(t, 0, nil, "backup --dir new --out other")
	n.Run(t, 0, nil, "fsck other")
	n.Run(t, 1, nil, "restore last --dir new --accept-loss") // it would undo claim-2

	// The bucket loses a segment that the move brought, and a later result keeps its place in the log.
	inclusion := n.Request(t, 0, 200, "GET", "claim-2/inclusion", "")
	e2e.Check(t, s.Bucket.Delete(t.Context(), "", func(name string) bool { return strings.Contains(name, "/segments/000000000001-") }))
	kill(t, n.Network, cluster.Gateway)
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
	kill(t, n.Network, cluster.Gateway)
	gateway := n.Nodes(cluster.Gateway)[0]
	e2e.Check(t, n.Start(gateway.Name))
	const cause = "password authentication failed"
	e2e.Eventually(t, func() bool {
		var status client.Status
		_, body := n.Call(n.Layout.AdminToken, "GET", n.Layout.Gateways[0]+"/v1/admin/status", "")
		json.Unmarshal(body, &status)
		return len(status.Stores) > 0 && strings.Contains(status.Stores[0].Detail, cause) && !status.Ready &&
			bytes.Contains(e2e.Must(os.ReadFile(gateway.LogPath())), []byte(cause))
	})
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

// An empty database would take every old ID for a new one.
func (s storage) awaitRestore(t *testing.T) {
	n := successor(t, backedUp(t), "new", s.Flags(t, "awaiting"))
	ready := func() bool {
		database := e2e.Must(external.Open(e2e.Must(deploy.LoadAdmin(n.Path("new")))))
		defer database.Close()
		return database.Health(t.Context()).Ready
	}
	n.Refused(t, "a restore has not finished", "store go-on --dir new --accept-loss")
	if ready() {
		t.Fatal("it serves before it has the backup")
	}
	n.Run(t, 0, nil, "restore last --dir new --accept-loss")
	e2e.Eventually(t, ready)
}

func (s storage) changeDuringRestore(t *testing.T) {
	old := backedUp(t)
	running := old.Command(t.Context(), "node --config cluster/store-1/node.json")
	e2e.Check(t, running.Start())
	defer func() { running.Process.Kill(); running.Wait() }()
	var restoring atomic.Bool
	endpoint := fmt.Sprint("http://127.0.0.1:", s.Bucket.Ports[0])
	onward := httputil.NewSingleHostReverseProxy(e2e.Must(url.Parse(endpoint)))
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if restoring.Swap(false) {
			old.Command(t.Context(), "tenant add guest --dir cluster").Run()
		}
		onward.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	n := successor(t, old, "new", strings.Replace(s.Flags(t, "during"), endpoint, proxy.URL, 1))
	restoring.Store(true)
	n.Refused(t, "do not start the new cluster yet", "restore last --dir new")
	n.Run(t, 0, nil, "backup --dir cluster --out last")
	n.Run(t, 0, nil, "restore last --dir new")
}

// A gateway that is silent may be cut off, and would go on serving what a go-on gives up.
func (s storage) goOnBesideASilentGateway(t *testing.T) {
	n := &e2e.Network{Dir: t.TempDir()}
	n.Run(t, 0, nil, "init --dir cluster --gateways 1 --provers 0 --base-port", e2e.Must(deploy.FreeBlock()), s.Flags(t, "silent"))
	silent := e2e.Must(net.Listen("tcp", e2e.Must(deploy.LoadAdmin(n.Path("cluster"))).Gateways[0].Addr))
	defer silent.Close()
	n.Run(t, 0, nil, "store go-on --dir cluster --accept-loss")
	n.Run(t, 0, nil, "store go-on --dir cluster --accept-loss --without gateway-1")
}

func (s storage) goOnInAFormerBucket(t *testing.T) {
	n := &e2e.Network{Dir: t.TempDir()}
	n.Run(t, 0, nil, "init --dir cluster --gateways 1 --provers 0 --base-port", e2e.Must(deploy.FreeBlock()), s.Flags(t, "moved"))
	var marked atomic.Bool
	endpoint := fmt.Sprint("http://127.0.0.1:", s.Bucket.Ports[0])
	onward := httputil.NewSingleHostReverseProxy(e2e.Must(url.Parse(endpoint)))
	replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		query := r.URL.Query()
		if last := query.Get("prefix") + "000000000007"; marked.Load() && strings.HasSuffix(query.Get("prefix"), "/heads/") && query.Get("start-after") < last {
			fmt.Fprintf(w, "<ListBucketResult><Name>claims</Name><IsTruncated>false</IsTruncated><Contents><Key>%s</Key></Contents></ListBucketResult>", last)
		} else {
			onward.ServeHTTP(w, r)
		}
	}))
	defer replica.Close()
	const config = "cluster/gateway-1/node.json"
	e2e.Check(t, os.WriteFile(n.Path(config), bytes.ReplaceAll(n.Read(config), []byte(endpoint), []byte(replica.URL)), 0o600))
	n.Run(t, 0, nil, "store go-on --dir cluster --accept-loss") // since it is only another way to the same bucket
	marked.Store(true)
	n.Refused(t, "gateway-1/node.json has 7", "store go-on --dir cluster --accept-loss")

	// Only the nodes' own hosts have the new URL, and a scheduler has stored a segment there.
	marked.Store(false)
	scheduler := e2e.Must(external.Open(e2e.Must(cluster.LoadConfig(n.Path(config)))))
	defer scheduler.Close()
	scheduler.KeepLeaves(translog.Leaves(nil))
	e2e.Must(scheduler.Finish(t.Context(), store.Finish{Notices: [][]byte{{1}}}))
	e2e.Check(t, os.WriteFile(n.Path(config), bytes.ReplaceAll(n.Read(config), []byte(replica.URL), []byte(endpoint)), 0o600))
	marked.Store(true)
	n.Refused(t, "last segment has 7", "store go-on --dir cluster --accept-loss")
}

// The database and the bucket both lose a go-on. Whatever still has its counter must be seen to be behind the next.
func (s storage) goOnAboveAForgottenCounter(t *testing.T) {
	n, clock := backedUp(t), func() uint64 { return uint64(time.Now().Unix()) }
	n.HTTP = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	before := clock()
	n.Run(t, 0, nil, "init --dir new --gateways 1 --provers 0 --base-port", e2e.Must(deploy.FreeBlock()), s.Flags(t, "forgotten"))
	n.Run(t, 0, nil, "restore last --dir new")
	operator, saved := e2e.Must(deploy.LoadAdmin(n.Path("new"))), n.Path("new/admin/incarnations")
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
		n.Run(t, 0, nil, "store go-on --dir new --accept-loss")
		if begun := counter(); begun <= forgotten {
			t.Fatalf("with %s as a witness, incarnation %d follows %d", witness, begun, forgotten)
		}
	}
	moved := counter()
	if moved <= before {
		t.Errorf("the restore began incarnation %d, as one into other storage might have", moved)
	}
	e2e.Eventually(t, func() bool { return clock() >= moved })
	forgetAndGoOn("the clock")

	// As if by a clock that was a year ahead.
	database := e2e.Must(external.Open(operator))
	e2e.Must(database.GoOnAbove(t.Context(), uint64(time.Now().AddDate(1, 0, 0).Unix())))
	database.Close()
	n.Run(t, 0, nil, "store go-on --dir new --accept-loss")
	forgetAndGoOn("the operator's folder")

	e2e.Check(t, os.Remove(saved))
	gateway := n.Command(t.Context(), "node --config new/gateway-1/node.json")
	e2e.Check(t, gateway.Start())
	defer func() { gateway.Process.Kill(); gateway.Wait() }()
	layout := e2e.Must(deploy.Load(n.Path("new")))
	e2e.Eventually(t, func() bool {
		code, _ := n.Call(layout.Tenants["insurer-01"], "GET", layout.Gateways[0]+"/v1/requests/none", "")
		return code == 404
	})
	forgetAndGoOn("a gateway")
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
