//go:build linux

package histories

// This file has the step in which copies of refused calls arrive late.

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// deliverLateCopies has a cancellation and a retirement refused, and then takes away the reasons. Meanwhile a store is paused, which may
// hold a copy of either call. A copy of the retirement also comes through a gateway, as from a client that has moved its call to another.
func (w *world) deliverLateCopies() {
	w.publish()
	old, admin := w.compiled[w.model+w.release], w.as(w.tenants[0], "")
	admin.token = w.Layout.AdminToken
	job := request{w.tenants[0], fmt.Sprint(idPrefix, len(w.sent)), true}
	w.sent = append(w.sent, job)
	tenant := w.as(job.tenant, "")
	expect := func(c caller, want int, method, path string) string {
		code, answer := c.call(method, path, "")
		if code != want {
			w.t.Fatalf("%s %s gets %d %s", method, path, code, answer)
		}
		return answer
	}
	var seen api.Revision
	e2e.Check(w.t, json.Unmarshal([]byte(expect(admin, 200, "GET", "/v1/admin/revisions/model?name=fraud")), &seen))
	retirement := "/v1/admin/models/fraud/versions/" + old + "?revision=" + seen.Revision

	thawStore := func() error { return nil }
	if w.database == "" {
		paused := pick(w, w.stores())
		w.note("%s is paused", paused.Name)
		thawStore = e2e.Must(w.Freeze(paused.Name))
	}
	expect(tenant, 404, "POST", "/v1/jobs/"+job.id+"/cancel")
	expect(admin, 409, "DELETE", retirement)

	provers := w.Nodes(cluster.Prover)
	for _, prover := range provers { // so that the job is still open when the copy comes
		e2e.Must(w.Freeze(prover.Name))
	}
	if code, answer := tenant.send(job, w.steps); code != 202 && code != 429 {
		w.t.Fatalf("%v is not accepted: %d %s", job, code, answer)
	}
	w.kill(provers...)
	e2e.Check(w.t, thawStore())
	w.leaveDown(provers, w.awaitReady)
	if w.scoreAll([]request{job}); strings.Contains(expect(tenant, 200, "GET", "/v1/jobs/"+job.id), "cancelled") {
		w.t.Fatalf("%v is cancelled", job)
	}

	w.generateModel()
	w.publish()
	expect(admin, 409, "DELETE", retirement)
	w.learnWeights(old)
	w.retire(old)
}
