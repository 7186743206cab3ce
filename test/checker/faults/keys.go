//go:build linux

package faults

import (
	"fmt"
	"path/filepath"

	"github.com/sliceproof/sliceproof/test/checker/clients"
	"github.com/sliceproof/sliceproof/test/checker/lab"
)

// These faults follow docs/guides/keys.md and replicas.md. The tenants are told nothing: they keep
// the authority's certificate and the log's key with which the run began.

// authoritiesOutlasted is how many replacements a tenant's copy of the authority is promised to outlast.
const authoritiesOutlasted = 3

// replaceKeys does so under load, at times while a node is down or all provers are replicas. Then the
// power may fail, since a node must have its keys on disk before it confirms them. A thief presents the retired keys before that, and after.
func replaceKeys(s *scene) {
	var stolen clients.StolenKeys
	s.do("steal the keys", func() (err error) { stolen, err = s.clients.StealKeys(s.ctx); return err })
	restore := func() {}
	if s.rng.IntN(2) == 0 {
		restore = s.swapInReplicas(s.provers)
	}
	var down []string
	if s.rng.IntN(2) == 0 {
		down = s.shuffled(without(s.ownNodes(), s.provers...))[:1]
	}
	s.kill(down...)
	kinds := s.shuffled([]string{"certificates", "enrolment-token", "admin-token", "log-key", "authority"})
	var replaced []string
	for _, kind := range kinds {
		if kind == "authority" && s.replaced[kind] == authoritiesOutlasted || kind == "log-key" && s.replaced[kind] == 1 {
			continue
		}
		s.replaced[kind]++
		replaced = append(replaced, kind)
		s.do("replace the "+kind, func() error { return s.clients.ReplaceKey(s.ctx, kind) })
		s.letWorkHappen()
	}
	// A node that was down finds its new keys in its folder, as if the operator had copied them there.
	s.start(down...)
	s.demandResult("with new keys")
	restore()
	s.awaitRedundancy()
	for _, kind := range without(kinds, "certificates", "log-key") {
		s.do("retire the old "+kind, func() error { return s.clients.RetireKey(s.ctx, kind) })
	}
	s.present(stolen, replaced)
	if s.rng.IntN(2) == 0 && !s.external() {
		s.cutAllPower()
	} else { // or the tenants would keep their connections, and never see a new certificate
		s.do("restart the gateways", s.restartGateways)
	}
	s.demandResult("with the old keys retired")
	s.present(stolen, replaced)
}

// present leaves out the kinds whose old keys still work, as documented.
func (s *scene) present(stolen clients.StolenKeys, replaced []string) {
	for _, kind := range without(replaced, "certificates", "log-key") {
		s.do("present the retired "+kind, func() error { return s.clients.ExpectRefusal(s.ctx, stolen, kind) })
	}
}

// ownNodes leaves out the database's servers.
func (s *scene) ownNodes() []string {
	if s.external() {
		return without(s.all(), s.stores...)
	}
	return s.all()
}

// churnReplicas leaves the work to replicas, which come back under new names on their old addresses.
func churnReplicas(s *scene) {
	restore := s.swapInReplicas(s.provers)
	for range 2 {
		s.linger(0, 4)
		gone := s.some(s.provers, len(s.provers)/2)
		s.kill(gone...)
		s.startReplicas(gone)
	}
	s.demandResult("from replicas")
	restore()
}

// swapInReplicas puts a replica on each prover's host, one at a time.
func (s *scene) swapInReplicas(provers []string) (restore func()) {
	for _, name := range provers {
		s.kill(name)
		s.startReplicas([]string{name})
	}
	s.await("the replicas have enrolled", func(status clients.Status) bool { return status.Provers >= len(provers) })
	return func() {
		s.kill(provers...)
		s.start(provers...)
	}
}

func (s *scene) startReplicas(hosts []string) {
	s.each("start a replica on", hosts, func(n *node) error {
		// Of two flags with one name, the later holds.
		return n.Start("--config", filepath.Join(s.clients.Dir, "replica", "node.json"),
			"--addr", fmt.Sprint(s.network.Address(n.Host), ":", lab.BasePort+9))
	})
	s.running(hosts...)
}
