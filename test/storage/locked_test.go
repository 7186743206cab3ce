//go:build linux

package storage

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/storage/store/history/locked"
	"github.com/sliceproof/sliceproof/test/checker/servers"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// A disaster is a cluster under load, which `backup --follow` copies to a locked bucket.
type disaster struct {
	encrypted
	server servers.Bucket
	locked *servers.Locked

	mu       sync.Mutex
	answered map[string]answered // by ID
}

type answered struct {
	at     time.Time
	result string
}

// Each cluster loses every node, its folder, its storage and every name in the backup's bucket. Only the master key is left.
func TestComingBackFromLosingEverything(t *testing.T) {
	t.Parallel()
	for _, kinds := range [][2]string{{"builtin", "builtin"}, {"cold", "cold"}, {"external", "builtin"}, {"builtin", "external"}} {
		t.Run(kinds[0]+" to "+kinds[1], func(t *testing.T) {
			t.Parallel()
			storage := &e2e.Storage{}
			if slices.Contains(kinds[:], "external") {
				storage = e2e.StartStorage(t)
			} else {
				storage.Bucket = e2e.StartBucket(t)
			}
			flags := func(kind string) string {
				if kind == "external" {
					return storage.Flags(t, "lost")
				}
				return map[string]string{"builtin": "--stores 3", "cold": "--stores 3 --hot 1s --cold " + storage.Bucket.URL()}[kind]
			}
			d := &disaster{server: storage.Bucket, locked: e2e.Must(storage.Bucket.CreateLocked(t.Context())), answered: map[string]answered{}}
			key := writeKey(t, t.TempDir()+"/old.key")
			d.Network = e2e.StartNetworkOn(t, flags(kinds[0]), "--master-key", key)
			d.play(t, key, func() string { return flags(kinds[1]) })
		})
	}
}

// --accept-loss may have been asked for, and given, for another reason.
func TestARestoreNamesWhatItsBackupLacks(t *testing.T) {
	t.Parallel()
	n, bucket := startEmpty(t, "builtin"), e2e.Must(e2e.StartBucket(t).CreateLocked(t.Context())).StartFickle()
	defer bucket.Close()
	for range 2 {
		n.Run(t, 0, nil, "backup --dir cluster --lock 1h --out", bucket.URL)
	}
	bucket.Doom(e2e.Must(bucket.Versions(t.Context(), "backup/manifests/000000000002"))[0].VersionID, servers.Damaged)
	n.Run(t, 0, nil, "init --dir new --tenants 0 --base-port", e2e.Must(deploy.FreeBlock()))
	var restored struct{ Losses []string }
	if n.Run(t, 0, &restored, "restore --dir new --accept-loss", bucket.URL); len(restored.Losses) != 1 {
		t.Errorf("it names the losses %q", restored.Losses)
	}
}

func TestAFollowerWaitsForABucketThatIsDownAsItStarts(t *testing.T) {
	t.Parallel()
	server := e2e.StartBucket(t)
	d := &disaster{encrypted: startEmpty(t, "builtin"), locked: e2e.Must(server.CreateLocked(t.Context()))}
	front := e2e.Must(server.StartFront("127.0.0.1"))
	defer front.Close()
	front.Set(servers.Refusing)
	d.locked.URL = strings.Replace(front.URL, "claims", servers.LockedName, 1)
	defer d.follow(t)()
	e2e.Eventually(t, func() bool { return strings.Contains(string(d.Read("follower.log")), "503") })
	if said := string(d.Read("follower.log")); !strings.Contains(said, "not up to date") {
		t.Fatal(said)
	}
	front.Set(servers.Faithful)
	e2e.Eventually(t, func() bool { return strings.Contains(string(d.Read("follower.log")), "The backup has") })
}

func (d *disaster) play(t *testing.T, masterKey string, newStorage func() string) {
	d.fill(t)
	d.Refused(t, "no Object Lock", "backup --dir cluster --out", d.server.URL())
	d.Run(t, 2, nil, "backup --dir cluster --out folder --follow")
	d.Refused(t, "no finished backup", "restore --dir cluster --master-key", masterKey, map[bool]string{true: "--stores store-1"}[len(d.Nodes(cluster.Store)) > 0], d.locked.URL)
	stopFollowing := d.follow(t)
	stopLoad := d.load(t)

	var late struct{ Token string }
	d.Run(t, 0, &late, "tenant add latecomer --dir cluster")
	d.Run(t, 0, nil, "tenant revoke insurer-03 --dir cluster")
	d.awaitBackedUp(t)
	d.Run(t, 0, nil, "tenant erase insurer-02 --accept-loss --dir cluster")
	d.Run(t, 0, nil, "keys replace certificates --dir cluster")
	everything := func() string {
		return d.served(t, "insurer-01") + string(d.answer(t, "insurer-01", 200, "GET", "jobs/hush-hush/results?receipts=true", ""))
	}
	before := everything()
	e2e.Check(t, os.WriteFile(d.Path("checkpoint"), d.answer(t, "insurer-01", 200, "GET", "checkpoint", ""), 0o600))
	backedUp := d.awaitBackedUp(t)
	e2e.Eventually(t, func() bool { return d.Metric(d.Nodes(cluster.Gateway)[0], "sliceproof_backup_lag_seconds") > 0 })

	e2e.Check(t, d.locked.Wipe(t.Context(), ""))
	stopLoad()
	old := d.destroy(t)
	stopFollowing()
	e2e.Check(t, d.locked.Wipe(t.Context(), ""))
	e2e.Check(t, d.server.Delete(t.Context(), "", func(string) bool { return true }))

	began := time.Now()
	var restored struct {
		LostFrom time.Time `json:"lost_from"`
	}
	d.Run(t, 0, nil, "init --dir cluster --gateways 2 --provers 3 --tenants 0 --base-port", e2e.Must(deploy.FreeBlock()), "--deadline", e2e.Patience,
		"--master-key", writeKey(t, d.Path("new.key")), newStorage())
	front := e2e.Must(d.server.StartFront("127.0.0.1"))
	defer front.Close()
	d.Layout = e2e.Must(deploy.Load(d.Path("cluster")))
	servesFirst := len(d.Nodes(cluster.Store)) > 0
	if servesFirst {
		front.Set(servers.NoWholePacks)
	}
	d.Run(t, 0, &restored, "restore --dir cluster --master-key", masterKey, strings.Replace(front.URL, "claims", servers.LockedName, 1))
	d.Layout = e2e.Must(deploy.Load(d.Path("cluster")))
	d.StartAll(t)
	e2e.Check(t, os.WriteFile(d.Path("new.jsonl"), []byte(d.claims[2]), 0o666))
	d.Run(t, 0, nil, "submit new.jsonl --name fraud --tenant latecomer --out receipts --dir cluster --model", d.model)
	t.Logf("the first verified result came %v after init began", time.Since(began))

	if restored.LostFrom.Before(backedUp) {
		t.Errorf("the status said that all until %v was backed up, and the restore that all from %v is lost", backedUp, restored.LostFrom)
	}
	if tenants := slices.Sorted(maps.Keys(d.Layout.Tenants)); !slices.Equal(tenants, []string{"insurer-01", "insurer-04", "latecomer"}) {
		t.Errorf("the new cluster has tokens for %v", tenants)
	}
	for _, token := range append(slices.Collect(maps.Values(old.Tenants)), old.AdminToken, late.Token) {
		if code, _ := d.Call(token, "GET", d.Layout.Gateways[0]+"/v1/requests/claim-0", ""); code != 401 {
			t.Errorf("an old token gets %d", code)
		}
	}
	checkAll := func() {
		if everything() != before {
			t.Error("old results are served differently")
		}
		d.checkAnswers(t, restored.LostFrom)
		d.Run(t, 0, nil, "audit --dir cluster --checkpoint checkpoint --log-key", old.LogKey, "--model", d.model)
	}
	checkAll()
	d.Refused(t, "use a new folder", "backup --dir cluster --out", d.locked.URL)
	d.Run(t, 0, nil, "backup --dir cluster --lock 1h --out", d.locked.Folder("second"))
	if !servesFirst {
		return
	}
	inBackup := func() bool {
		return slices.ContainsFunc(d.AwaitProvers(t, 3).Stores, func(s api.Store) bool { return s.InBackup > 0 })
	}
	if !inBackup() {
		t.Error("the status does not say that the backup is still needed")
	}
	front.Set(servers.Faithful)
	e2e.Eventually(t, func() bool { return !inBackup() })
	front.Set(servers.Refusing)
	checkAll()
	d.Run(t, 0, nil, "fsck --dir cluster")
}

// The next update is not due for a quarter of an hour.
func TestAFollowerBacksARevocationUpAtOnce(t *testing.T) {
	t.Parallel()
	d := &disaster{encrypted: startEmpty(t, "builtin"), locked: e2e.Must(e2e.StartBucket(t).CreateLocked(t.Context()))}
	defer d.followEvery(t, "15m")()
	updates := func() int { return strings.Count(string(d.Read("follower.log")), "The backup has") }
	e2e.Eventually(t, func() bool { return updates() > 0 })
	d.Run(t, 0, nil, "tenant revoke insurer-01 --dir cluster")
	e2e.Eventually(t, func() bool {
		backup := e2e.Must(locked.Open(t.Context(), d.locked.URL, time.Time{}))
		return len(e2e.Must(backup.Contents(false)).Tokens.Revoked) > 0
	})
	d.Run(t, 0, nil, "fsck", d.locked.URL)
}

func (d *disaster) follow(t *testing.T) (stop func()) { return d.followEvery(t, "1s") }

func (d *disaster) followEvery(t *testing.T, pause string) (stop func()) {
	said := e2e.Must(os.Create(d.Path("follower.log")))
	follower := d.Command(t.Context(), "backup --dir cluster --follow --lock 1h --every", pause, "--out", d.locked.URL)
	follower.Stderr, follower.SysProcAttr = said, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	e2e.Check(t, follower.Start())
	stop = sync.OnceFunc(func() {
		follower.Process.Signal(syscall.SIGTERM)
		if err := follower.Wait(); err != nil || t.Failed() {
			t.Errorf("backup --follow ended with %v:\n%s", err, d.Read("follower.log"))
		}
	})
	t.Cleanup(stop)
	return stop
}

func (d *disaster) bodyAs(claim int, id string) string {
	return strings.Replace(d.body(claim), fmt.Sprint("claim-", claim), id, 1)
}

// load has some clients send requests, and notes when each had its result.
func (d *disaster) load(t *testing.T) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	token, gateway := d.Layout.Tenants["insurer-01"], d.Layout.Gateways[0]
	for client := range 8 {
		clients.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				id := fmt.Sprint("load-", client, "-", i)
				code, result := d.Call(token, "PUT", gateway+"/v1/requests/"+id+"?wait=60", d.bodyAs(0, id))
				if d.mu.Lock(); code == 200 {
					d.answered[id] = answered{time.Now(), string(result)}
				}
				d.mu.Unlock()
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	stop = func() { cancel(); clients.Wait() }
	t.Cleanup(stop)
	return stop
}

// awaitBackedUp waits until the status says that the backup has all from before the call, and one more result of the load.
func (d *disaster) awaitBackedUp(t *testing.T) time.Time {
	count := func() int { d.mu.Lock(); defer d.mu.Unlock(); return len(d.answered) }
	before := count()
	e2e.Eventually(t, func() bool { return count() > before })
	var status api.Status
	now := time.Now()
	e2e.Eventually(t, func() bool {
		_, body := d.Call(d.Layout.AdminToken, "GET", d.Layout.Gateways[0]+"/v1/admin/status", "")
		return json.Unmarshal(body, &status) == nil && status.FollowedUntil.After(now)
	})
	return status.FollowedUntil
}

func (d *disaster) destroy(t *testing.T) *deploy.Layout {
	for _, node := range d.Layout.Nodes {
		e2e.Check(t, d.Kill(node.Name))
	}
	e2e.Check(t, os.Rename(d.Path("cluster"), t.TempDir()+"/destroyed"))
	return d.Layout
}

// checkAnswers requires every result from before the lost period. A later one may be gone, but not different.
func (d *disaster) checkAnswers(t *testing.T, lostFrom time.Time) {
	token, requests, kept := d.Layout.Tenants["insurer-01"], d.Layout.Gateways[0]+"/v1/requests/", 0
	for id, a := range d.answered {
		if a.at.After(lostFrom) {
			continue
		}
		kept++
		if result := d.answer(t, "insurer-01", 200, "GET", "requests/"+id, ""); string(result) != a.result {
			t.Errorf("%s was %s, and is %s", id, a.result, result)
		}
		if code, answer := d.Call(token, "PUT", requests+id, d.bodyAs(1, id)); code != 409 {
			t.Errorf("the ID %s is not spent: %d %s", id, code, answer)
		}
	}
	if kept == 0 {
		t.Error("no result of the load was backed up")
	}
}
