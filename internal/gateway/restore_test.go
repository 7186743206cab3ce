package gateway

import (
	"os"
	"path/filepath"
	"testing"
)

// After a restore an ID is free again, and a segment's number is another batch's.
func TestAGatewayForgetsWhatARestoreUndid(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(1)
	data, backup := h.Config("store-1").Data, filepath.Join(t.TempDir(), "backup")
	copyFolder := func(to, from string) {
		h.StopStore("store-1")
		os.Remove(filepath.Join(from, "ballast")) // only to spare the test's disk
		h.must(os.RemoveAll(to))
		h.must(os.CopyFS(to, os.DirFS(from)))
		h.StartStore("store-1")
		h.WaitRedundant()
	}
	copyFolder(backup, data)
	g.call(alice, "PUT /v1/requests/a", claim("1")).is(202)
	h.finish(card, nil, "a")
	until(func() bool { return g.results.Head() == 1 })
	g.call(alice, "POST /v1/receipts", `{"ids": ["a"]}`).is(200, `"id":"a"`)

	copyFolder(data, backup)
	until(func() bool { return g.call(alice, "GET /v1/requests/a", "").code == 404 })
	g.call(alice, "PUT /v1/requests/b", claim("3")).is(202)
	g.call(alice, "PUT /v1/requests/a", claim("2")).is(202)
	g.call(alice, "GET /v1/requests/a", "").is(202)
	waiting := g.begin("POST /v1/receipts?wait=600", `{"ids": ["b"]}`)
	b := h.finish(card, nil, "b", "a")
	(<-waiting).is(200, `"id":"b"`)
	g.call(alice, "GET /v1/requests/a/receipt", "").is(200, string(b.Tree(card).Receipt(1).Bytes()))
}
