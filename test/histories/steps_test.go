//go:build linux

package histories

// This file has the steps that take a cluster forward.

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

func hasNewProtocol() bool {
	return *subject == "" && (*newProtocol || receipt.Protocol > e2e.LastReleasedProtocol)
}

// mayFailOpenWork is the flag that a migration needs if the tenants have not paused.
func mayFailOpenWork() string {
	if hasNewProtocol() {
		return "--accept-loss"
	}
	return ""
}

// migrate may prepare first, and may stop the old cluster as a crash would.
func (w *world) migrate() {
	hadNoKeys := w.release == firstRelease
	w.useRelease(*subject)
	if *subject == "" && w.toss() {
		w.persist("store migrate --prepare", w.dir())
	}
	if w.toss() {
		w.kill(w.Layout.Nodes...)
	}
	e2e.Check(w.t, w.Close())
	if hadNoKeys && w.toss() {
		w.masterKey = w.drawKey()
	}
	w.persist("store migrate", mayFailOpenWork(), w.dir(), w.masterKey.flag())
	w.start(w.load()...)
	w.publish()
	if *subject == "" && !slices.ContainsFunc(w.sent, func(r request) bool { return r.isJob && w.kept[r].result == "" }) {
		w.awaitFiled(1)
	}
}

// generateModel lets two versions in three take claims of any length, where the release can. The tenants send four values.
// In every ninth world those versions are transformers, which compile more slowly.
func (w *world) generateModel() {
	seed := len(w.compiled) + 1
	w.model = w.Path(fmt.Sprint("model-", seed, ".onnx"))
	if w.release == "" && len(w.compiled)%3 != 1 {
		w.hasLengths.Store(true)
		file := synth.Total(uint64(seed), 4, 2, 4, 9)
		if w.seed%9 == 0 {
			file = synth.Encoder{Vocabulary: 256, Width: 8, Hidden: 16, Heads: 2, Layers: 1, Lengths: []int{4, 9}, Seed: uint64(seed), Floats: true}.Generate()
		}
		e2e.Check(w.t, os.WriteFile(w.model, e2e.Must(importer.Exact(file)), 0o600))
		return
	}
	size := "--layers 1"
	if w.hasShards() {
		size = "--layers 3 --width 300"
	}
	w.must("model generate --inputs 4 --outputs 4", size, "--seed", seed, w.model)
}

// hasShards reports whether the history's networks have a layer that is large enough for shards. Its period is prime to that of the
// releases and the kinds of storage.
func (w *world) hasShards() bool { return w.seed%5 > 1 }

// publishing gives a model the cuts that its migration would. Earlier releases cut several layers into two slices at least.
func (w *world) publishing() string {
	if w.hasShards() {
		return "model publish --slices 2"
	}
	return "model publish --slices 1"
}

// publish makes the operator's model the active one under both names, as a cluster that has gone back may need.
func (w *world) publish() {
	w.awaitReady()
	w.activate()
}

func (w *world) activate() {
	for _, name := range []string{"fraud", secondModel} {
		_, active := w.as(w.tenants[0], "").call("GET", "/v2/models/"+name, "")
		if version := w.compiled[w.model+w.release]; version == "" || !strings.Contains(active, version) {
			w.compiled[w.model+w.release] = w.must(w.publishing(), "--activate --name", name, w.model, w.dir()).Commitment
		}
	}
}

func (w *world) replaceModel() {
	w.publish()
	old := w.compiled[w.model+w.release]
	w.generateModel()
	w.publish()
	if w.release == "" || w.database != "" { // since an earlier release's built-in stores refuse this one's client
		w.learnWeights(old)
	}
	w.retire(old)
}

func (w *world) retire(version string) {
	for _, model := range w.must("model list", w.dir()).Models {
		if slices.Contains(model.Versions, version) {
			w.persist("model retire", model.Name, version, w.eitherWay())
		}
	}
	w.deleted[version] = true
}

// A masterKey is zero for a cluster that has none.
type masterKey struct {
	keyring.Key
	file string
}

func (k masterKey) flag() string {
	if k.file == "" {
		return ""
	}
	return "--master-key " + k.file
}

func (w *world) drawKey() masterKey {
	k := masterKey{keyring.NewKey(), w.Path(fmt.Sprint("master-", w.steps, "-", w.random.Int32(), ".key"))}
	e2e.Check(w.t, os.WriteFile(k.file, fmt.Appendf(nil, "%x\n", k.Key), 0o600))
	return k
}

// replaceKey may do so several times, so that either of two histories can have the longer line of keyrings.
func (w *world) replaceKey() {
	w.steal(w.masterKey.Key)
	for range 1 + w.random.IntN(4) {
		w.masterKey = w.drawKey()
		w.persist("keys replace master-key", w.dir(), w.masterKey.flag())
	}
}

func (w *world) replaceOtherKey() {
	kinds := []string{"authority", "certificates", "admin-token", "enrolment-token", "log-key"}
	if w.condition&withNoProver != 0 { // the first two need every node
		kinds = kinds[2:]
	}
	kind := pick(w, kinds)
	w.note("%s", kind)
	w.persist("keys replace", kind, w.dir())
	if kind == "log-key" {
		w.persist("keys retire", kind, w.dir())
	}
	w.load()
}

// addNode may then revoke the oldest of that role.
func (w *world) addNode() {
	if w.addedNodes++; w.addedNodes > 8 { // for which the cluster's block has ports
		return
	}
	role := pick(w, []cluster.Role{cluster.Gateway, cluster.Gateway, cluster.Scheduler, cluster.Scheduler, cluster.Sealer, cluster.Prover})
	before := w.Nodes(role)
	w.must(role, "add", w.dir())
	w.load()
	w.note("%s comes", w.Nodes(role)[len(before)].Name)
	w.start(w.Nodes(role)[len(before)])
	if w.toss() || len(before) > 1 || role == cluster.Sealer || role == cluster.Prover {
		w.note("%s goes", before[0].Name)
		w.kill(before[0])
		w.must(role, "revoke", before[0].Name, w.dir())
		w.load()
	}
	w.awaitReady()
}

const shortRetention = time.Second

func (w *world) setRetention(retention time.Duration, nodes ...deploy.Node) {
	w.kill(nodes...)
	for _, node := range nodes {
		var c cluster.Config
		e2e.Check(w.t, cluster.ReadJSON(node.Config, &c))
		c.Retention.Duration = retention
		e2e.Check(w.t, cluster.WriteJSON(node.Config, &c))
	}
	w.start(nodes...)
	w.awaitReady()
}

func (w *world) expireAll() {
	var inBackup []store.Heading // of which no copy has a file
	if w.front != nil {
		inBackup = w.headings(0)
	}
	w.setRetention(shortRetention, w.readers()...)
	maps.DeleteFunc(w.kept, func(r request, o outcome) bool {
		if o.result != "" && slices.Contains(w.tenants, r.tenant) {
			w.await(func() error {
				if code, answer := w.as(r.tenant, "").read(r, 0); code != 404 {
					return fmt.Errorf("%v does not expire: %d %s", r, code, answer)
				}
				return nil
			})
		}
		return o.result != ""
	})
	time.Sleep(time.Duration(w.random.IntN(3)) * time.Second) // in which the keys and the bytes may or may not go
	w.setRetention(0, w.readers()...)
	for _, name := range w.copies[len(w.copies)-1].segments {
		w.deleted[name] = true
	}
	for _, h := range inBackup {
		w.deleted[fmt.Sprintf("%x", h.Body)] = true
	}
}

// runWithOldRetention gives one node a node.json that is out of date.
func (w *world) runWithOldRetention() {
	stale := pick(w, w.readers())
	w.note("%s", stale.Name)
	w.setRetention(shortRetention, stale)
	time.Sleep(2 * shortRetention)
	w.setRetention(0, stale)
}

// move goes to either kind of storage.
func (w *world) move() {
	old, from, folder := w.Rig, w.folder, w.Path(fmt.Sprint("moved-", w.steps))
	w.unlessDown(w.readers(), w.Stop)
	w.persist("backup", w.dir(), "--out", folder)
	defer old.Close()
	w.Rig = newRig()
	w.layOut(w.toss(), "--from", from)
	w.note("its database is %q", w.database)
	w.persist("restore", w.dir(), folder)
	e2e.Check(w.t, old.Close())
	for _, tenant := range w.tenants {
		w.expectRevoked(tenant)
	}
	w.openAccounts()
	w.start(w.load()...)
	w.awaitReady()
	w.backups, w.copies, w.bucketFolder = nil, nil, ""
	w.backUp()
}

func (w *world) runCheckers() {
	w.awaitCopiedBack()
	w.must("fsck", w.dir())
	approved := strings.Join(slices.Compact(slices.Sorted(maps.Values(w.compiled))), ",")
	if report := w.must("audit", w.dir(), "--rows rows.parquet --model", approved); (len(report.Losses) > 0) != (w.losses > 0) {
		w.t.Fatalf("%d losses were given up, and the audit reports %v", w.losses, report.Losses)
	}
	if w.losses > 0 && len(w.must("audit --gateway", w.Layout.Gateways[0], "--log-key", w.Layout.LogKeys(), "--model", approved).Losses) == 0 {
		w.t.Fatal("an audit from outside reports no loss")
	}
}
