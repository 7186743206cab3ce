//go:build linux

package histories

// This file has the step that moves ended jobs into the log, and what must hold of the lists of jobs after every step.

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// endManyJobs sends enough for a filing. Under an earlier release it sends a few, for the migration to file. It uses free names again.
func (w *world) endManyJobs() {
	if !w.hasJobs() {
		return
	}
	count := store.FileAt
	if w.release != "" {
		count = 4
	}
	var jobs []request
	for _, r := range w.sent {
		if _, spent := w.kept[r]; r.isJob && !spent && slices.Contains(w.tenants, r.tenant) && len(jobs) < count/2 {
			jobs = append(jobs, r)
		}
	}
	for len(jobs) < count {
		r := request{pick(w, w.tenants), fmt.Sprint(idPrefix, len(w.sent)), true}
		w.sent, jobs = append(w.sent, r), append(jobs, r)
	}
	if w.scoreAll(jobs); w.release == "" {
		w.awaitFiled(store.FileAt)
	}
}

// awaitFiled waits until the ledger has fewer than so many jobs that have ended.
func (w *world) awaitFiled(fewerThan int) {
	stores, closeStores := w.connect()
	defer closeStores()
	w.await(func() error {
		ctx, cancel := context.WithTimeout(w.t.Context(), *patience)
		defer cancel()
		ended, err := stores.EndedJobs(ctx, fewerThan)
		if len(ended) > 0 {
			err = fmt.Errorf("the ledger keeps %d jobs that have ended", len(ended))
		}
		return err
	})
}

// checkJobList requires a tenant's pages to have each job that is kept, once, and no other.
func (c caller) checkJobList(tenant string) {
	var listed, want []string
	for page := (api.Page[api.Job]{HasMore: true}); page.HasMore; {
		code, answer := c.call("GET", "/v1/jobs?limit=7&after="+page.After, "")
		if page = (api.Page[api.Job]{}); code != 200 {
			c.t.Fatalf("the list of the jobs of %s gets %d %s", tenant, code, answer)
		}
		e2e.Check(c.t, json.Unmarshal([]byte(answer), &page))
		for _, job := range page.Data {
			listed = append(listed, job.ID)
		}
	}
	for r, o := range c.kept {
		if givenUp := o.lost && o.result == ""; r.isJob && r.tenant == tenant && !givenUp {
			want = append(want, r.id)
		}
	}
	if slices.Sort(listed); !slices.Equal(listed, slices.Sorted(slices.Values(want))) {
		c.t.Fatalf("%s lists the jobs %v, and has %v", tenant, listed, want)
	}
}
