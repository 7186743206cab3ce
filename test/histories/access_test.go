//go:build linux

package histories

// This file has the steps that take access away. Nothing undoes those, since some copy of each always survives in a history.

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

type token struct {
	name, secret string
	step         int // that issued it
}

type accounts struct {
	tenants []string // that have not been erased. The first always keeps its token
	erased  []string
	tokens  map[string]token    // one that works, by tenant
	spare   map[string][]string // the secrets that a restore may or may not have lost, by tenant
	revoked []string            // secrets
	issued  int

	// These say who may not use the second model: by their own limits, and by its list of tenants.
	limited, unlisted map[string]bool
}

const secondModel = "pricing"

// openAccounts gives out the tokens of a cluster that has just been laid out.
func (w *world) openAccounts() {
	if w.tenants == nil {
		w.accounts = accounts{tokens: map[string]token{}, spare: map[string][]string{}, limited: map[string]bool{}, unlisted: map[string]bool{}}
		w.tenants = slices.Sorted(maps.Keys(w.Layout.Tenants))
	}
	for _, tenant := range w.tenants {
		w.tokens[tenant] = token{name: tenant, secret: w.Layout.Tenants[tenant]}
	}
}

func (w *world) as(tenant, gateway string) caller { return caller{w, w.tokens[tenant].secret, gateway} }

// eitherWay returns the flag by which a command finds the cluster.
func (w *world) eitherWay() string {
	way := pick(w, []string{w.dir(), "--gateway " + pick(w, w.Layout.Gateways)})
	w.note("with %s", strings.Fields(way)[0])
	return way
}

func (w *world) issue(tenant string) {
	w.issued++
	name := fmt.Sprint("token-", w.issued)
	w.tokens[tenant] = token{name, w.must("token add --role tenant --tenant", tenant, name, w.eitherWay()).Token, w.steps}
}

// reissueSince replaces the tokens that storage from the start of some step lacks.
func (w *world) reissueSince(step int) {
	for _, tenant := range w.tenants {
		if t := w.tokens[tenant]; t.step >= step {
			w.spare[tenant] = append(w.spare[tenant], t.secret)
			w.issue(tenant)
		}
	}
}

func (w *world) expectRevoked(tenant string) {
	w.revoked = append(append(w.revoked, w.spare[tenant]...), w.tokens[tenant].secret)
	delete(w.spare, tenant)
}

func (w *world) revoke() {
	tenant := pick(w, w.tenants[1:])
	if old := w.tokens[tenant]; w.toss() {
		w.note("the token %s of %s", old.name, tenant)
		w.persist("token revoke", old.name, w.eitherWay())
		w.revoked = append(w.revoked, old.secret)
	} else {
		w.note("the tenant %s", tenant)
		w.persist("tenant revoke", tenant, w.eitherWay())
		w.expectRevoked(tenant)
	}
	w.issue(tenant)
}

func (w *world) erase() {
	if last := len(w.tenants) - 1; last > 1 {
		w.persist("tenant erase --accept-loss", w.tenants[last], w.eitherWay())
		w.expectRevoked(w.tenants[last])
		w.tenants, w.erased = w.tenants[:last], append(w.erased, w.tenants[last])
	}
}

// restrict takes the second model from a tenant, or gives it back.
func (w *world) restrict() {
	tenant := pick(w, w.tenants[1:])
	if w.toss() {
		w.limited[tenant] = !w.limited[tenant]
		w.note("limited: %v", w.limited)
		w.persist("tenant add", tenant, "--models", map[bool]string{true: "fraud", false: "fraud," + secondModel}[w.limited[tenant]], w.eitherWay())
	} else {
		w.unlisted[tenant] = !w.unlisted[tenant]
		w.note("unlisted: %v", w.unlisted)
		listed := slices.DeleteFunc(slices.Clone(w.tenants), func(tenant string) bool { return w.unlisted[tenant] })
		w.persist(w.publishing(), "--name", secondModel, w.model, "--tenants", strings.Join(listed, ","), w.eitherWay())
	}
}

func (w *world) checkAccess(gateway string) {
	for i, secret := range w.revoked {
		if code, answer := (caller{w, secret, gateway}).call("GET", "/v2/models/fraud", ""); code != 401 {
			w.t.Fatalf("revoked token %d of %d gets %d %s", i+1, len(w.revoked), code, answer)
		}
	}
	for _, tenant := range w.erased {
		if code, answer := (caller{w, w.Layout.AdminToken, gateway}).call("PUT", "/v1/admin/tenants/"+tenant, "{}"); code/100 != 4 {
			w.t.Fatalf("adding the erased tenant %s gets %d %s", tenant, code, answer)
		}
	}
	for _, tenant := range w.tenants {
		want := map[bool]int{true: 404, false: 200}[w.limited[tenant] || w.unlisted[tenant]]
		if code, answer := w.as(tenant, gateway).call("GET", "/v2/models/"+secondModel, ""); code != want {
			w.t.Fatalf("%s asks for the restricted model, and gets %d %s, not %d", tenant, code, answer, want)
		}
	}
}
