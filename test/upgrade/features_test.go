package upgrade

// This file has a release record an archive in testdata, and migrates those of 0.2.1 and 0.3.0. A released archive never changes.
//
//	go test ./test/upgrade -run RecordFeatures -record 0.3.0
//
// An archive has a stopped cluster on each kind of storage, and its backup. Each has a master key, a canary, a target, a private model,
// a retired version, an erased tenant, a finished job, and an open request and job. The built-in stores have cold packs.
// All keys and tokens in it were made for the test.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/release"
	"github.com/sliceproof/sliceproof/test/checker/servers"
	"github.com/sliceproof/sliceproof/test/e2e"
)

var recordFeatures = flag.String("record", "", "the release whose archive to record")

const featuresArchive = "testdata/0.2.1.tar.zst"

func TestRecordFeatures(t *testing.T) {
	if *recordFeatures == "" {
		t.Skip("it only writes the test data, and needs -record")
	}
	root, cold, external := t.TempDir(), e2e.StartBucket(t), e2e.StartStorage(t)
	program, stores := e2e.Binary(), "--stores 4"
	if *recordFeatures != release.Current {
		program, stores = e2e.Release(t, *recordFeatures), "--stores 3"
	}
	recordWithFeatures(t, program, filepath.Join(root, "builtin"), stores+" --hot 1s --cold "+cold.URL(), cold)
	recordWithFeatures(t, program, filepath.Join(root, "external"), external.Flags(t, "claims"), external.Bucket)
	e2e.Check(t, external.Primary.Dump("claims", filepath.Join(root, "external/open/database.sql")))
	pack(t, root, "testdata/"+*recordFeatures+".tar.zst")
}

func recordWithFeatures(t *testing.T, program, out, flags string, bucket servers.Bucket) {
	n := newNetwork(t, t.TempDir())
	n.Program = program
	write(t, n.Path("master.key"), bytes.Repeat([]byte("5a"), 32))
	n.Run(t, 0, nil, "init --dir cluster --gateways 1 --provers 2 --tenants 3 --deadline 10m --master-key master.key --base-port", e2e.Must(deploy.FreeBlock()), flags)
	n.start(t)
	f := facts{Recorded: time.Now(), Commitments: map[string]string{}, Requests: map[string]string{"done": claim("done", 1)}, Answers: map[string][32]byte{}}
	for seed, role := range []string{"retired", "canary", "active"} {
		f.Commitments[role] = publish(t, n.Network, "fraud", seed+1)
	}
	n.Run(t, 0, nil, "model retire fraud --dir cluster", f.Commitments["retired"])
	n.Run(t, 0, nil, "model activate fraud --dir cluster --target-latency 3s", f.Commitments["active"])
	n.Run(t, 0, nil, "model activate fraud --dir cluster --tenants insurer-02", f.Commitments["canary"])
	n.Run(t, 0, nil, "model publish fraud.onnx --name secret --slices 2 --activate --tenants insurer-01 --dir cluster")

	n.submit(t, "done?wait=600", claim("done", 1), 200)
	n.call(t, "PUT", "/v1/jobs/finished?model=fraud&wait=600", claim("a", 1)+claim("b", 0))
	for _, tenant := range []string{"insurer-02", "insurer-03"} {
		e2e.Eventually(t, func() bool {
			code, _ := n.Call(n.Layout.Tenants[tenant], "PUT", n.Layout.Gateways[0]+"/v1/requests/done?wait=5", claim("done", 1))
			return code == 200
		})
	}
	n.Run(t, 0, nil, "tenant erase insurer-03 --accept-loss --dir cluster")
	for _, path := range []string{"requests/done", "requests/done/receipt", "jobs/finished/results?receipts=true", "models/" + f.Commitments["active"] + "/card"} {
		f.Answers["/v1/"+path] = sha256.Sum256(n.get(t, "/v1/"+path))
	}
	write(t, filepath.Join(out, "checkpoint"), n.get(t, "/v1/checkpoint"))
	e2e.Eventually(t, func() bool {
		return !slices.ContainsFunc(n.AwaitProvers(t, 2).Stores, func(s api.Store) bool { return strings.HasPrefix(s.Name, "store") && s.Cold < s.Segments })
	})

	for _, prover := range n.Nodes(cluster.Prover) {
		e2e.Must(n.Freeze(prover.Name))
	}
	n.submit(t, "open", claim("open", 1), 202)
	if code, answer := n.call(t, "PUT", "/v1/jobs/open?model=fraud&service_class=bulk", claim("a", 1)+claim("b", 0)); code != 202 {
		t.Fatalf("%d %s", code, answer)
	}
	for _, prover := range n.Nodes(cluster.Prover) {
		e2e.Check(t, n.Kill(prover.Name))
	}
	n.Run(t, 0, nil, "backup --dir cluster --out", filepath.Join(out, "backup"))
	n.stop(t)
	e2e.Check(t, os.CopyFS(filepath.Join(out, "open/cluster"), os.DirFS(n.Path("cluster"))))
	e2e.Check(t, bucket.Download(t.Context(), filepath.Join(out, "open/bucket")))
	e2e.Check(t, cluster.WriteJSON(filepath.Join(out, "facts.json"), f))
}

func TestEveryFeatureOutlastsANewProtocol(t *testing.T) {
	t.Parallel()
	for kind := range exits {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			n := unpackFrom(t, featuresArchive, kind, "open")
			n.Program = e2e.NextProtocol()
			n.Refused(t, "requests are open (3), and no version was changed", migrate)
			n.killMigration(t, "compiling", 1, "--accept-loss")
			checkEarlierReleasesAreShutOut(t, n.Network)
			n.startRefused(t)
			n.stop(t)
			n.killMigration(t, "compiling", 2)
			n.checkFeatures(t, true, true)
		})
	}
}

func TestTheEarlierReleaseFinishesTheWorkThatStoppedAMigration(t *testing.T) {
	t.Parallel()
	for kind := range exits {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			n := unpackFrom(t, featuresArchive, kind, "open")
			n.Program = e2e.NextProtocol()
			n.Refused(t, "Start the nodes with the release that accepted them", migrate)
			n.startWith(t, e2e.Release(t, "0.2.1"))
			n.outcome(t, "open")
			n.get(t, "/v1/jobs/open?wait=600")
			n.stop(t)
			n.checkFeatures(t, true, false)
		})
	}
}

func TestEveryFeatureOutlastsARestoreOfAnOldBackup(t *testing.T) {
	t.Parallel()
	for kind := range exits {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			n := unpackFrom(t, featuresArchive, kind, "open")
			var restored struct {
				NeedsMigration bool `json:"needs_migration"`
			}
			if n.Run(t, 0, &restored, "restore old/backup --dir cluster --accept-loss"); !restored.NeedsMigration {
				t.Error("the restore does not say what is left to do")
			}
			n.restored = true
			n.startRefused(t)
			n.stop(t)
			n.Refused(t, "requests are open (3), and no version was changed. The release that accepted them can no longer use this storage", migrate)
			n.Run(t, 0, nil, migrate, "--accept-loss")
			n.checkFeatures(t, true, true)
		})
	}
}

// Its open work is finished too, for as long as the protocol stays that of 0.3.0.
func TestWhatRelease030StoredOpens(t *testing.T) {
	t.Parallel()
	for kind := range exits {
		for _, from := range []string{"disks", "backup"} {
			t.Run(kind+" from "+from, func(t *testing.T) {
				t.Parallel()
				n := unpackFrom(t, "testdata/0.3.0.tar.zst", kind, "open")
				if n.restored = from == "backup"; n.restored {
					n.Run(t, 0, nil, "restore old/backup --dir cluster --accept-loss")
				}
				n.checkFeatures(t, false, false)
			})
		}
	}
}

// checkFeatures migrates the recorded cluster, and starts it.
func (n *network) checkFeatures(t *testing.T, newProtocol, openWorkFails bool) {
	var m migration
	if n.Run(t, 0, &m, migrate); newProtocol != (len(m.Versions) == 3 && len(m.Commitments) == 2) {
		t.Fatalf("the migration says %+v", m)
	}
	now := func(role string) string { return cmp.Or(m.Commitments[n.Commitments[role]], n.Commitments[role]) }
	n.start(t)
	for path, want := range n.Answers {
		if answer := n.get(t, path); sha256.Sum256(answer) != want {
			t.Errorf("%s has changed: %.200q", path, answer)
		}
	}
	n.submit(t, "done", claim("done", 0), 409)

	want := map[bool]string{true: "send the claim again under a new ID", false: `"status":"done"`}[openWorkFails]
	n.call(t, "GET", "/v1/jobs/open?wait=600", "")
	for path, count := range map[string]int{"/v1/requests/open?wait=600": 1, "/v1/jobs/open/results": 2} {
		if answer := string(n.get(t, path)); strings.Count(answer, want) != count || newProtocol && strings.Contains(answer, now("active")) {
			t.Errorf("%s is %s", path, answer)
		}
	}
	for _, c := range []struct{ tenant, model, want string }{
		{"insurer-01", "fraud", now("active")}, {"insurer-02", "fraud", now("canary")},
		{"insurer-01", "secret", now("active")}, {"insurer-02", "secret", "404"}, {"insurer-03", "fraud", "401"},
	} {
		var answer string
		e2e.Eventually(t, func() bool {
			request := strings.Replace(claim(c.model, 1), `"model": "fraud"`, `"model": "`+c.model+`"`, 1)
			code, body := n.Call(n.Layout.Tenants[c.tenant], "PUT", n.Layout.Gateways[0]+"/v1/requests/"+c.model+"?wait=5", request)
			answer = fmt.Sprintf("%d %s", code, body)
			return !slices.Contains([]int{0, 202, 429, 503}, code)
		})
		if !strings.Contains(answer, c.want) || strings.Contains(answer, `"failed"`) {
			t.Errorf("%s gets of %s: %s", c.tenant, c.model, answer)
		}
	}
	if models := text(n.AwaitProvers(t, 2).Models); !strings.Contains(models, `"target_latency_seconds":3`) {
		t.Errorf("the target is lost: %s", models)
	}
	all := slices.Concat(slices.Collect(maps.Values(n.Commitments)), slices.Collect(maps.Values(m.Commitments)))
	audit := "audit --dir cluster --model " + strings.Join(all, ",")
	if !n.restored {
		audit += " --checkpoint old/checkpoint"
	}
	for _, command := range []string{audit, "fsck --dir cluster", "backup --dir cluster --out new", "fsck new"} {
		n.Run(t, 0, nil, command)
	}
}
