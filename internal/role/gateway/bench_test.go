//go:build unix

package gateway

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
	"github.com/sliceproof/sliceproof/receipt"
)

// BenchmarkOldResult times what a client pays for a result whose batch the gateway has forgotten, and then
// for its receipt. Every seal costs about the same to verify, so the example receipt's is verified for each.
func BenchmarkOldResult(b *testing.B) {
	c := storetest.Start(b, deploy.Plan{Stores: 3, Tenants: 2})
	h := &harness{Cluster: c, t: b, stores: vault.New(c.Client(), vault.NoMaster), moreClasses: []receipt.Class{{Rows: 256}, {Rows: 8192}}}
	data, err := os.ReadFile("../../../receipt/testdata/example.receipt")
	h.must(err)
	result, err := os.ReadFile("../../../receipt/testdata/example.result.json")
	h.must(err)
	var example receipt.Result
	h.must(json.Unmarshal(result, &example))
	card := h.activate(2)
	for _, rows := range []int{256, 8192} {
		h.archive(card, rows, len(data))
		b.Run(fmt.Sprint("rows=", rows), func(b *testing.B) {
			times := map[string][]float64{}
			for b.Loop() {
				g := h.start()
				g.results.VerifySeal = func(s receipt.Statement, proof []byte) error {
					if !bytes.HasPrefix(proof, s.Public[:]) {
						return receipt.ErrProof
					}
					_, err := receipt.Verify(data, receipt.Expect{Model: example.Model})
					return err
				}
				_, err := g.results.Catalog.Card(b.Context(), card.Commitment())
				h.must(err)
				for _, step := range []struct{ name, path string }{{"first", ""}, {"receipt", "/receipt"}, {"again", ""}} {
					request, _ := http.NewRequest("GET", fmt.Sprintf("http://%s/v1/requests/%d-7%s", g.addr, rows, step.path), nil)
					request.Header.Set("Authorization", "Bearer "+h.Tenants[alice])
					if step.name != "receipt" { // which follows at once
						time.Sleep(250 * time.Millisecond)
					}
					start, before := time.Now(), coreTime()
					response, err := http.DefaultClient.Do(request)
					if h.must(err); response.StatusCode != http.StatusOK {
						b.Fatal(response.Status)
					}
					io.Copy(io.Discard, response.Body)
					response.Body.Close()
					times[step.name+"-ms"] = append(times[step.name+"-ms"], 1000*time.Since(start).Seconds())
					times[step.name+"-core-ms"] = append(times[step.name+"-core-ms"], 1000*(coreTime()-before).Seconds())
				}
				g.stop()
			}
			for name, t := range times {
				b.ReportMetric(slices.Sorted(slices.Values(t))[len(t)/2], name)
			}
		})
	}
}

func coreTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// archive accepts and finishes a full batch of Alice's.
func (h *harness) archive(card *receipt.Card, rows, proofBytes int) {
	ctx, b := h.t.Context(), &receipt.Batch{Rows: rows, Place: somePlace, PaddingOutput: []byte{0, 0}, Proof: make([]byte, proofBytes)}
	catalog, err := h.stores.Catalog(ctx)
	h.must(err)
	var requests []*store.Request
	var wg sync.WaitGroup
	for row := range rows {
		header := store.Header{Key: store.Key{Tenant: alice, ID: fmt.Sprint(rows, "-", row)}, ModelName: "fraud", Model: card.Commitment()}
		rand.Read(header.InputCommitment[:])
		b.Entries = append(b.Entries, receipt.Entry{Tenant: alice, ID: header.Key.ID, InputCommitment: header.InputCommitment, Output: []byte{8, 125}})
		requests = append(requests, &store.Request{Header: header})
		wg.Go(func() { h.stores.Accept(ctx, store.Request{Header: header}, catalog.Active["fraud"]) }) // or else Finish fails
	}
	wg.Wait()
	copy(b.Proof, h.seal(card, b))
	h.decide(body.Draft{Members: []body.Member{{Card: card, Batch: b, Requests: requests}}})
}

// BenchmarkAnswers counts the processor time of a result with its receipt and its inclusion file, once its segment has been verified.
// The client's share, which is in the same process, only reads the bytes.
func BenchmarkAnswers(b *testing.B) {
	c := storetest.Start(b, deploy.Plan{Stores: 1, Tenants: 2})
	h := &harness{Cluster: c, t: b, stores: vault.New(c.Client(), vault.NoMaster), moreClasses: []receipt.Class{{Rows: 256}, {Rows: 8192}}}
	g, card := h.start(), h.activate(2)
	g.results.VerifySeal = func(receipt.Statement, []byte) error { return nil }
	const rows = 8192
	g.call(alice, putNight, jobFile(rows)).is(202)
	job, err := h.stores.Job(b.Context(), store.Key{Tenant: alice, ID: "night"})
	h.must(err)
	member := body.Member{Card: card, Batch: &receipt.Batch{Rows: rows, Place: somePlace, PaddingOutput: []byte{0, 0}, Proof: make([]byte, 200<<10)}}
	for _, piece := range job.Pieces {
		data, err := h.stores.Piece(b.Context(), alice, piece.Hash)
		h.must(err)
		lines, err := job.Requests(piece, data)
		h.must(err)
		for i, r := range lines {
			member.Requests = append(member.Requests, &lines[i])
			entry := receipt.Entry{Tenant: alice, ID: r.Header.Key.ID, InputCommitment: r.Header.InputCommitment, Output: []byte{8, 125}}
			member.Batch.Entries = append(member.Batch.Entries, entry)
		}
	}
	h.decide(body.Draft{Members: []body.Member{member}})
	h.archive(card, 256, 200<<10)
	for _, way := range []struct {
		name, method, path, body string
		results                  int
	}{
		{"job", "GET", "/v1/jobs/night/results?receipts=true&proofs=true&inclusion=true&card=omit", "", rows},
		{"wait", "POST", "/v1/receipts?inclusion=true&card=omit&wait=1", `{"ids": ["256-7"], "after": 1}`, 1},
	} {
		b.Run(way.name, func(b *testing.B) {
			b.ReportAllocs()
			before := coreTime()
			for b.Loop() {
				request, _ := http.NewRequest(way.method, "http://"+g.addr+way.path, bytes.NewReader([]byte(way.body)))
				request.Header.Set("Authorization", "Bearer "+h.Tenants[alice])
				response, err := httpClient.Do(request)
				h.must(err)
				if n, _ := io.Copy(io.Discard, response.Body); response.StatusCode != http.StatusOK || n < 1000*int64(way.results) {
					b.Fatal(response.Status, n)
				}
				response.Body.Close()
			}
			b.ReportMetric(float64((coreTime()-before).Microseconds())/float64(b.N*way.results), "core-µs/result")
		})
	}
}
