//go:build linux

package storage

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/tool/audit"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// Package retention's tests say how late an outcome may go. On a crowded machine one may expire before any call has had it.
func TestRetention(t *testing.T) {
	t.Parallel()
	const retention = 6 * time.Second
	for _, kind := range []string{"builtin", "external"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			e := startEmpty(t, kind, "--retention", retention.String())
			e.publish(t)
			e.Refused(t, "from 1s to 3650d", "init --dir other --retention 3651d")
			late := " --job late --tenant insurer-02 --out late --dir cluster --model " + e.model
			e.Run(t, 0, nil, "submit claims.jsonl --name fraud --detach"+late)
			var decided [2]time.Time
			for life := range decided {
				sent := time.Now()
				e.until(t, "PUT", "requests/claim-0", strings.Replace(e.body(life), "claim-1", "claim-0", 1), 202, 200)
				e.until(t, "PUT", "jobs/night?model=fraud", e.claims[life], 202, 200)
				e.until(t, "GET", "requests/claim-0/receipt?wait=60", "", 200, 404)
				decided[life] = time.Now()
				e2e.Check(t, os.WriteFile(e.Path("checkpoint"), e.answer(t, "insurer-01", 200, "GET", "checkpoint", ""), 0o600))
				e.Run(t, 0, nil, "backup --dir cluster --out backup")
				for _, path := range []string{"requests/claim-0", "requests/claim-0/receipt", "requests/claim-0/inclusion", "jobs/night"} {
					if e.until(t, "GET", path, "", 404); time.Since(sent) < retention {
						t.Fatalf("%s is gone after %v", path, time.Since(sent))
					}
				}
			}
			e2e.Eventually(t, func() bool { return !e.hasASeal() })
			e.restart(t, cluster.Gateway, cluster.Scheduler)
			e.Refused(t, "it was not fetched in time", "fetch"+late)
			if listed := e.answer(t, "insurer-01", 200, "GET", "requests", ""); !bytes.Contains(listed, []byte(`"data":[]`)) {
				t.Errorf("the listing is %s", listed)
			}
			e.answer(t, "insurer-01", 200, "GET", "checkpoint", "")
			for _, command := range []string{"backup --dir cluster --out backup", "fsck backup", "fsck --dir cluster"} {
				e.Run(t, 0, nil, command)
			}
			for _, archive := range []string{"--dir cluster", e.FromOutside(), "backup --master-key first.key --log-key " + e.Layout.LogKey} {
				var r audit.Report
				if e.Run(t, 0, &r, "audit", archive, "--checkpoint checkpoint --rows rows.parquet --model", e.model); len(e.rows(t)) != r.Verified || r.Expired < 4 || r.Retention != retention.Seconds() || len(r.Switches) == 0 {
					t.Errorf("audit %s says %+v", archive, r)
				}
			}
			var early audit.Report // whose notice lies after its period
			if e.Run(t, 0, &early, "audit", e.FromOutside(), "--model", e.model, "--to", decided[0].Format(time.RFC3339Nano)); early.Expired == 0 {
				t.Errorf("an audit of the first period says %+v", early)
			}
			for _, archive := range []string{"--dir cluster", e.FromOutside()} {
				var later audit.Report // whose IDs had expired outcomes in the first period
				if e.Run(t, 0, &later, "audit", archive, "--model", e.model, "--from", decided[0].Add(time.Second).Format(time.RFC3339Nano)); later.Segments.First <= 1 {
					t.Errorf("audit %s of the second period says %+v", archive, later)
				}
			}
			if kind == "external" { // which covers both kinds
				e.restoreWithExpiredIDs(t)
			}
		})
	}
}

func (e encrypted) restoreWithExpiredIDs(t *testing.T) {
	e2e.Check(t, e.Close())
	e.Network = successor(t, e.Network, "new", "--stores 3 --master-key first.key")
	e.Run(t, 0, nil, "restore backup --dir new --accept-loss")
	e.StartAll(t)
	e.answer(t, "insurer-01", 404, "GET", "requests/claim-0", "")
	e.answer(t, "insurer-01", 200, "PUT", "requests/claim-0?wait=60", e.body(0))
	e.hasRows(t, "--dir new", 0, "insurer-01 claim-0") // whose expired results are no repeats
}

// until repeats one of the first tenant's calls until it has either of some codes. No ID may conflict.
func (e encrypted) until(t *testing.T, method, path, body string, codes ...int) {
	t.Helper()
	e2e.Eventually(t, func() bool {
		code, answer := e.Call(e.Layout.Tenants["insurer-01"], method, e.Layout.Gateways[0]+"/v1/"+path, body)
		if code == 409 {
			t.Fatalf("%s %s: %s", method, path, answer)
		}
		return slices.Contains(codes, code)
	})
}

// hasASeal reports whether any stored segment is large enough.
func (e encrypted) hasASeal() (found bool) {
	for _, folder := range e.folders() {
		filepath.Walk(folder, func(path string, info fs.FileInfo, err error) error {
			found = found || err == nil && info.Size() > 50<<10 && (strings.HasSuffix(path, ".seg") || strings.Contains(path, "bodies"))
			return nil
		})
	}
	return found
}
