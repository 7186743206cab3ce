//go:build linux

// Package kubernetes installs the Helm chart on a real control plane, and has podman run its pods, on a real
// PostgreSQL and S3 server. No kubelet runs: see agent. `make check-kubernetes` runs it.
//
// The API server, etcd, the controllers, the scheduler, Helm, Prometheus and the autoscaler are real, and the namespace
// enforces the restricted Pod Security Standard. The agent enforces no limits on memory or CPU. A hosts file, written
// from the real EndpointSlices, stands in for DNS and kube-proxy. The metrics adapter is a stand-in too.
package kubernetes

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/tool/load"
	"github.com/sliceproof/sliceproof/test/checker/servers"
)

var image = flag.String("image", "", "the archive that make image writes")

const (
	namespace = "scoring"
	zoneLabel = "topology.kubernetes.io/zone"
	publicURL = "https://sliceproof." + namespace + ".svc:8440"
)

// A release is the chart, installed.
type release struct {
	agent *agent
	model string // the commitment
}

// prepare starts all that the chart needs, in a new folder. It can be called once in a process.
func prepare(t *testing.T) *release {
	if *image == "" {
		t.Skip("make check-kubernetes runs this")
	}
	dir := must(os.MkdirTemp("", "sliceproof-kubernetes-"))
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the logs are in", dir)
		} else {
			os.RemoveAll(dir)
		}
	})
	check(t, os.Symlink(must(filepath.Abs("../../deploy")), filepath.Join(dir, "deploy")))
	t.Chdir(dir)
	t.Setenv("SLICEPROOF_SALT_KEY", "salt.key")
	isolate(t)
	loadImage(t)
	startStorage(t)
	startControlPlane(t)
	startPrometheus(t)
	startAdapter(t)
	return &release{agent: startAgent(t)}
}

func TestChart(t *testing.T) {
	r := prepare(t)
	for _, chapter := range []struct {
		name string
		test func(*testing.T)
	}{
		{"Install", r.install},
		{"EachNodeHasOnlyItsOwnKeys", r.ownKeys},
		{"ScoreAClaim", r.score},
		{"TheBudgetKeepsAGateway", r.evict},
		{"UpgradeUnderLoad", r.upgrade},
		{"ReplaceKeysUnderLoad", r.replaceKeys},
		{"ProversFollowTheLoad", r.autoscale},
		{"TheDashboardHasData", r.dashboard},
		{"ReplaceARevokedNode", r.replaceRevoked},
		{"AddASealer", r.addSealer},
		{"IdleSealersStop", r.shedSealers},
	} {
		if !t.Run(chapter.name, chapter.test) {
			t.Log(run(t, "kubectl get pods,hpa,pdb,events"))
			return
		}
	}
}

// loadImage gives podman a store of its own, which holds only the image.
func loadImage(t *testing.T) {
	run(t, `printf '[storage]\ndriver = "vfs"\ngraphroot = "%%s/images"\nrunroot = "/run/images"\n' "$PWD" >storage.conf
		printf '[containers]\ndefault_ulimits = []\n[engine]\nruntime = "crun"\ncgroup_manager = "cgroupfs"\nevents_logger = "none"\n' >containers.conf`)
	t.Setenv("CONTAINERS_STORAGE_CONF", must(filepath.Abs("storage.conf")))
	t.Setenv("CONTAINERS_CONF", must(filepath.Abs("containers.conf")))
	run(t, "podman load --input %s", *image)
}

// startStorage starts PostgreSQL, with a synchronous standby, and SeaweedFS.
func startStorage(t *testing.T) {
	dir := must(os.Getwd())
	pair := must(servers.StartPair(t.Context(), dir, bridge, [2]int{5432, 5433}))
	t.Cleanup(pair.Stop)
	check(t, pair.Primary.Create(t.Context(), "claims"))
	// As on RDS, the database's certificate has an authority of its own.
	run(t, `openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout %[1]s/server.key -out %[1]s/server.crt \
			-subj /CN=database -addext subjectAltName=IP:%[2]s
		chown --reference %[1]s %[1]s/server.key
		cp %[1]s/server.crt database.crt`, pair.Primary.Dir, bridge)
	check(t, pair.Primary.Set(t.Context(), "ssl", "on"))
	t.Setenv("PGSSLROOTCERT", filepath.Join(dir, "database.crt"))
	bucket := servers.Bucket{Dir: filepath.Join(dir, "bucket"), Host: bridge, Ports: [8]int{8333, 8334, 8335, 8336, 8337, 8338, 8339, 8340}}
	t.Cleanup(must(bucket.Start(t.Context())))
	t.Setenv("PGPASSWORD", servers.Password)
	t.Setenv("DATABASE", "postgres://sliceproof@"+bridge+"/claims?sslmode=verify-full")
	t.Setenv("BLOBS", bucket.URL())
}

// fromTheGuide returns the commands under one of its headings.
func fromTheGuide(heading string) string {
	_, guide, _ := strings.Cut(string(must(os.ReadFile("deploy/../docs/guides/kubernetes.md"))), "## "+heading+"\n")
	_, commands, _ := strings.Cut(guide, "```sh\n")
	commands, _, _ = strings.Cut(commands, "```")
	return commands
}

// makePublicCertificate writes NAME.crt, which signs itself, and NAME.key, and has the operator trust it.
func makePublicCertificate(t *testing.T, name string, days int) {
	run(t, `openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days %[2]d -keyout %[1]s.key -out %[1]s.crt \
			-subj /CN=%[1]s -addext subjectAltName=DNS:sliceproof.%[3]s.svc
		cat %[1]s.crt >>public-ca.pem`, name, days, namespace)
}

func (r *release) install(t *testing.T) {
	makePublicCertificate(t, "tls", 90)
	run(t, "helm lint --strict deploy/chart/ --set monitoring.operator=true")
	run(t, "kubectl create serviceaccount storage; kubectl create secret generic database-ca --from-file ca.crt=database.crt")
	const values = `{prover: {cores: 1}, sealer: {cores: 2}, monitoring: {dashboard: true},
  gateway: {serviceAccountName: storage, databaseCA: database-ca}}`
	run(t, "echo '%s' >values.yaml; PUBLIC_URL=%s\n%s", values, publicURL, fromTheGuide("Install"))
	run(t, `[ "$(kubectl get pods --field-selector spec.serviceAccountName=storage --output name | cut -d- -f2 | uniq | xargs)" = "gateway scheduler" ]`)
	r.awaitProvers(t, 2)
	await(t, `[ "$(sliceproof status --dir cluster --json | grep -Eo '"zone": ?"west"' | wc -l)" = 8 ]`) // every pod has its host's
	run(t, "! grep 'read-only file system' sliceproof-*.log")                                            // a gateway that can't save its tokens only warns

	// Neither the authority's key nor a token of the operator's or of a tenant's may have left the operator's folder.
	var layout struct {
		Admin   string `json:"admin_token"`
		Tenants map[string]string
	}
	check(t, json.Unmarshal(must(os.ReadFile("cluster/cluster.json")), &layout))
	_, authority, _ := strings.Cut(string(must(os.ReadFile("cluster/ca.key"))), "BEGIN PRIVATE KEY-----\n")
	authority, _, _ = strings.Cut(authority, "\n")
	for name, files := range must(readSecrets()) {
		text := fmt.Sprintf("%s", files)
		if strings.Contains(text, authority) || strings.Contains(text, layout.Admin) || strings.Contains(text, layout.Tenants["insurer-01"]) {
			t.Errorf("the Secret %s holds what only the operator should", name)
		}
		if name == "sliceproof-prover" && (strings.Contains(text, "PRIVATE KEY") || strings.Contains(text, "postgres")) {
			t.Error("the provers' Secret holds a key, or names the database")
		}
	}
}

// ownKeys looks for the nodes' keys among the files that each node's process can see.
func (r *release) ownKeys(t *testing.T) {
	var pods struct{ Items []pod }
	check(t, get("pods --selector app.kubernetes.io/component!=prover", &pods))
	all := must(readSecrets())
	for _, p := range pods.Items {
		seen := run(t, "find /proc/$(podman inspect --format {{.State.Pid}} %s)/root/{etc,var} -type f -name '*.json' -exec cat {} +", p.nameOf(p.Spec.Containers[0]))
		for _, other := range pods.Items {
			name := other.Metadata.Name
			if has := strings.Contains(seen, strings.TrimSpace(string(all[name]["keys.json"]))); has != (name == p.Metadata.Name) {
				t.Errorf("%s has the keys of %s: %v", p.Metadata.Name, name, has)
			}
		}
	}
}

// awaitProvers waits until the Deployment has so many pods, and the scheduler as many provers.
func (r *release) awaitProvers(t *testing.T, n int) {
	t.Helper()
	await(t, `[ "$(kubectl get pods --selector app.kubernetes.io/component=prover --no-headers | wc -l)" = %[1]d ]
		sliceproof status --dir cluster --json | grep -Eq '"provers": ?%[1]d\b'`, n)
}

// score calls the Service as a tenant would, and verifies a receipt again offline.
func (r *release) score(t *testing.T) {
	var published struct{ Commitment string }
	run(t, "sliceproof model generate fraud.onnx --parameters 2000000 --layers 8 --requests claims.jsonl --count 3")
	check(t, json.Unmarshal([]byte(run(t, "sliceproof model publish fraud.onnx --name fraud --dir cluster --json")), &published))
	r.model = published.Commitment
	t.Log(run(t, `sliceproof model activate fraud %[1]s --dir cluster >&2
		sliceproof submit claims.jsonl --name fraud --model %[1]s --out receipts --tenant insurer-01 --dir cluster >&2
		sliceproof extract receipts claim-0 --out claim-0.receipt >&2
		sliceproof verify claim-0.receipt --model %[1]s --tenant insurer-01 --id claim-0`, r.model))
}

// offer starts a load. The function that it returns waits for the end, and requires that
// every request was either refused or verified in time.
func offer(t *testing.T, flags string) (finish func() load.Report) {
	var out string
	done := make(chan error, 1)
	go func() {
		var err error
		out, err = shell("sliceproof load fraud.onnx --name fraud --dir cluster --burst 1 --json %s", flags)
		done <- err
	}()
	return func() (report load.Report) {
		t.Helper()
		check(t, <-done)
		check(t, json.Unmarshal([]byte(out), &report))
		t.Logf("%d offered: %d verified, %d refused, %d late; p99 %.1f s", report.Offered, report.Verified, report.Refused, report.Late, report.P99)
		if report.Late > 0 || report.Verified == 0 || report.Verified+report.Refused != report.Offered {
			t.Error(out)
		}
		return report
	}
}

// evict shows that one gateway serves alone, and can't be evicted until the other is back.
func (r *release) evict(t *testing.T) {
	const evict = `kubectl create --raw /api/v1/namespaces/` + namespace + `/pods/%[1]s/eviction --filename - \
		<<<'{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "%[1]s"}}'`
	r.agent.frozen.Store(true)
	run(t, evict, "sliceproof-gateway-1")
	await(t, "kubectl get pod sliceproof-gateway-1 --no-headers | grep Pending")
	if _, err := shell(evict, "sliceproof-gateway-2"); err == nil || !strings.Contains(err.Error(), "disruption budget") {
		t.Fatalf("evicting the last gateway gave %v", err)
	}
	run(t, "sliceproof status --dir cluster --wait 10m")
	offer(t, "--rate 5 --count 10")()
	r.agent.frozen.Store(false)
	run(t, "kubectl wait pod sliceproof-gateway-1 --for condition=Ready --timeout 10m")
}

// upgrade replaces every pod.
func (r *release) upgrade(t *testing.T) {
	const pods = "kubectl get pods --output jsonpath='{.items[*].metadata.uid}'"
	old := strings.Fields(run(t, pods))
	start, finish := time.Now(), offer(t, "--rate 20 --duration 2m")
	run(t, "helm upgrade sliceproof deploy/chart --reuse-values --set logLevel=debug --wait --timeout 10m")
	await(t, "! %s | grep -E '%s'", pods, strings.Join(old, "|"))
	if took := time.Since(start); took > 2*time.Minute {
		t.Errorf("the upgrade took %v, and so outlasted the load", took)
	}
	finish()
	r.awaitProvers(t, 2)
}

// replaceKeys changes the authority and the public certificate through the Secrets.
func (r *release) replaceKeys(t *testing.T) {
	makePublicCertificate(t, "renewed", 180)
	old, finish := run(t, "cat cluster/ca.pem"), offer(t, "--rate 20 --duration 40s")
	// The agent passes a Secret on sooner than a kubelet does.
	run(t, "sleep 5; sleep() { command sleep 10; }\n%s", fromTheGuide("Replace a key"))
	run(t, `kubectl create secret tls sliceproof-tls --cert renewed.crt --key renewed.key --dry-run=client --output json | kubectl replace --filename -`)
	finish()
	if now := run(t, "cat cluster/ca.pem"); strings.Count(now, "BEGIN") != 1 || now == old {
		t.Errorf("the authorities are now\n%s", now)
	}
	await(t, `[ "$(sliceproof keys status --dir cluster | grep -c newest)" = 6 ]`) // two each of gateways, schedulers and sealers
	run(t, "cp renewed.crt public-ca.pem")
	r.awaitProvers(t, 2)
}

// autoscale lets the real autoscaler act on the scheduler's metric.
func (r *release) autoscale(t *testing.T) {
	run(t, `helm upgrade sliceproof deploy/chart --reuse-values --wait --timeout 10m \
		--set-json 'prover.autoscaling={"enabled": true, "min": 1, "max": 3, "scaleDownSeconds": 10}'`)
	r.awaitProvers(t, 1)
	finish := offer(t, "--rate 1000 --duration 90s")
	r.awaitProvers(t, 3)
	finish()
	if working := must(query(`count(sum by (pod) (sliceproof_prover_tasks_total{outcome="done"}) > 0)`)); len(working) != 1 || working[0].Value[1] != "3" {
		t.Errorf("the provers that did tasks number %v", working)
	}
	r.awaitProvers(t, 1)
}

// dashboard runs each panel's queries, and requires that nothing above has set off an alert.
func (r *release) dashboard(t *testing.T) {
	run(t, "sliceproof backup --dir cluster --out backup") // whose age a panel shows
	await(t, `promtool query instant http://127.0.0.1:9090 'sliceproof_backup_timestamp_seconds > 0' | grep -q backup`)
	var file struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	check(t, json.Unmarshal(must(os.ReadFile("deploy/chart/files/dashboard.json")), &file))
	variables := strings.NewReplacer("$namespace", namespace, "$__rate_interval", "30m")
	for _, panel := range file.Panels {
		for _, target := range panel.Targets {
			if len(must(query(variables.Replace(target.Expr)))) == 0 && !strings.Contains(target.Expr, "sliceproof_store_") {
				t.Errorf("%s gives nothing", target.Expr)
			}
		}
	}
	for _, alert := range must(query(`max_over_time(ALERTS{alertstate="firing"}[1h])`)) {
		t.Error("an alert fired:", alert.Metric)
	}
}

// awaitSealers waits until so many sealers' pods are ready, and the scheduler has as many sealers.
func (r *release) awaitSealers(t *testing.T, n int) {
	t.Helper()
	await(t, `[ "$(kubectl get statefulset sliceproof-sealer --output jsonpath='{.status.readyReplicas}/{.status.replicas}')" = %[1]d/%[1]d ]
		sliceproof status --dir cluster --json | grep -Eq '"sealers": ?%[1]d\b'`, n)
}

// replaceRevoked gives a revoked sealer's pod to a new sealer.
func (r *release) replaceRevoked(t *testing.T) {
	finish := offer(t, "--rate 20 --duration 30s")
	run(t, "%s", fromTheGuide("Replace a revoked node"))
	finish()
	r.awaitSealers(t, 2)
}

// addSealer raises a count, which must restart no pod.
func (r *release) addSealer(t *testing.T) {
	const pods = "kubectl get pods --selector app.kubernetes.io/component!=prover --output jsonpath='{.items[*].metadata.uid}'"
	old := strings.Fields(run(t, pods))
	run(t, `sliceproof sealer add --dir cluster --host sliceproof-sealer-3.sliceproof-sealer.%[1]s.svc --port 8440
		deploy/secrets.sh cluster sliceproof %[1]s
		helm upgrade sliceproof deploy/chart --reuse-values --set sealer.count=3 --wait --timeout 10m`, namespace)
	r.awaitSealers(t, 3)
	for _, uid := range old {
		run(t, "%s | grep -q %s", pods, uid)
	}
}

// shedSealers lets the real autoscaler act on the sealers' metric.
func (r *release) shedSealers(t *testing.T) {
	run(t, `helm upgrade sliceproof deploy/chart --reuse-values --wait --timeout 10m --set-json 'sealer.autoscaling={"enabled": true, "min": 1}'`)
	r.awaitSealers(t, 1)
	offer(t, "--rate 5 --count 10")()
}
