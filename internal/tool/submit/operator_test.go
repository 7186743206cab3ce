package submit_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/note"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/translog"
	"github.com/sliceproof/sliceproof/internal/storage/translog/logtest"
	"github.com/sliceproof/sliceproof/internal/tool/audit"
	"github.com/sliceproof/sliceproof/internal/tool/submit"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A fixture is four requests of the tenant alice, with the IDs 0 to 3, that were really proved.
type fixture struct {
	card     *receipt.Card
	batch    *receipt.Batch
	requests []*receipt.Request
}

var proved = sync.OnceValue(func() *fixture {
	m := must(importer.Import(synth.Generate(synth.Spec{Inputs: 4, Width: 8, Layers: 2, Outputs: 1})))
	manifest := must(proof.Compile(context.Background(), m, []int{1}, nil))
	f := &fixture{card: manifest.Card(), batch: &receipt.Batch{Rows: 4, Slices: manifest.Card().Slices}}
	var claims []receipt.Claim
	for i := range 4 {
		r := &receipt.Request{ID: fmt.Sprint(i), Model: "fraud", Salt: bytes.Repeat([]byte{byte(i)}, 16), Inputs: []receipt.Tensor{
			{Name: synth.InputName, Shape: []int{1, 4}, Datatype: "FP32", Data: []float64{float64(i) / 4, 0, 1, -1}},
		}}
		f.requests, claims = append(f.requests, r), append(claims, must(f.card.Quantize(r)))
		f.batch.Entries = append(f.batch.Entries, receipt.Entry{Tenant: "alice", ID: r.ID})
	}
	must(0, must(proof.NewProver(manifest, m)).ProveBatch(context.Background(), f.batch, claims, nil))
	return f
})

func headerOf(i int) store.Header {
	f := proved()
	return store.Header{
		Key: store.Key{Tenant: "alice", ID: f.requests[i].ID}, Model: f.card.Commitment(),
		InputCommitment: f.batch.Entries[i].InputCommitment, Fingerprint: f.requests[i].Fingerprint(),
	}
}

// history logs the results of some requests, each in a segment of its own.
func history(requests ...int) *logtest.History {
	h := logtest.New()
	h.Card = proved().card
	for _, i := range requests {
		h.Prove(time.Now(), proved().batch, headerOf, i)
	}
	return h
}

func newKey(name string) (note.Signer, string) {
	secret, public, _ := note.GenerateKey(rand.Reader, name)
	return must(note.NewSigner(secret)), public
}

// operator starts a gateway that serves a history, and signs with the given keys. lie may answer a call in its place.
func operator(t *testing.T, h *logtest.History, signers []note.Signer, lie func(http.ResponseWriter, *http.Request) bool) string {
	f := proved()
	cards := func(context.Context, receipt.Digest) (*receipt.Card, error) { return f.card, nil }
	log := translog.New(h, h.Body, cards, func() []note.Signer { return signers })
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		id, part, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/v1/requests/"), "/")
		i, _ := strconv.Atoi(id)
		var decided *store.Segment
		for _, s := range h.Segments {
			if s.Outcomes[0].Header.Key.ID == id {
				decided = s
			}
		}
		switch {
		case lie != nil && lie(w, r):
		case strings.HasSuffix(r.URL.Path, "/card"):
			w.Write(f.card.Bytes())
		case r.URL.Path == "/v1/known":
			json.NewEncoder(w).Encode(api.Known{IDs: []string{}})
		case r.URL.Path == "/v1/consistency":
			from, to := must(strconv.ParseUint(r.FormValue("from"), 10, 64)), must(strconv.ParseUint(r.FormValue("to"), 10, 64))
			if to > h.Size() {
				refuse(w, http.StatusBadRequest)
			} else {
				w.Write(must(log.Consistency(r.Context(), from, to)))
			}
		case r.Method == http.MethodPut:
			header := headerOf(i)
			w.WriteHeader(http.StatusAccepted)
			json.NewEncoder(w).Encode(api.Outcome{
				ID: id, Status: "pending", ModelCommitment: header.Model, InputCommitment: header.InputCommitment,
				Acceptance: string(must(log.Acceptance(r.Context(), store.Status{Header: header, Accepted: time.Now()}))),
			})
		case decided == nil:
			refuse(w, http.StatusNotFound)
		case part == "inclusion":
			w.Write(must(log.Inclusion(r.Context(), decided.Number, headerOf(i).Key)))
		case decided.Outcomes[0].Failure != "":
			refuse(w, http.StatusGone)
		case part == "receipt":
			rec := f.batch.Tree(f.card).Receipt(i)
			w.Header().Set(api.HeaderProof, receipt.Digest(sha256.Sum256(rec.Proof)).String())
			rec.Proof = nil
			w.Write(rec.Bytes())
		case part == "proof":
			w.Write(f.batch.Proof)
		}
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

func config(url, logKey string) client.Config {
	return client.Config{
		Gateways: []string{url}, Tenant: "alice", Pinned: client.Pins{"fraud": {proved().card.Commitment()}},
		SaltKey: new(client.SaltKey), LogKey: logKey, Patience: time.Second,
	}
}

// job submits some requests, and keeps their receipts in the folder out.
func job(t *testing.T, url, logKey, out string, requests ...int) submit.Job {
	var input bytes.Buffer
	for _, i := range requests {
		input.Write(append(must(proved().requests[i].MarshalJSON()), '\n'))
	}
	return submit.Job{Config: config(url, logKey), Input: &input, Out: out, Results: filepath.Join(t.TempDir(), "results.jsonl")}
}

func run(t *testing.T, url, logKey, out string, requests ...int) (submit.Summary, error) {
	return job(t, url, logKey, out, requests...).Run(t.Context())
}

// refuse answers as a gateway does, and not as a proxy.
func refuse(w http.ResponseWriter, status int) {
	w.WriteHeader(status)
	json.NewEncoder(w).Encode(api.Problem{Detail: http.StatusText(status)})
}

// answering refuses the calls that have a method, and a path with some ending.
func answering(method, ending string, status int) func(http.ResponseWriter, *http.Request) bool {
	return func(w http.ResponseWriter, r *http.Request) bool {
		matches := r.Method == method && strings.HasSuffix(r.URL.Path, ending)
		if matches {
			refuse(w, status)
		}
		return matches
	}
}

// auditWith audits a history with whatever checkpoint and acceptances the folder has, as checking-the-log.md says to.
func auditWith(t *testing.T, h *logtest.History, logKey, folder string) (*audit.Report, error) {
	key, log := must(logproof.ParseKey(logKey)), audit.Log{Source: h, Last: h.Size()}
	if file, err := os.ReadFile(filepath.Join(folder, submit.CheckpointFile)); err == nil {
		checkpoint, err := audit.ReadCheckpoint(key, file)
		if err != nil {
			return nil, err
		}
		log.Checkpoints = append(log.Checkpoints, checkpoint)
	}
	if file, err := os.ReadFile(filepath.Join(folder, submit.AcceptancesFile)); err == nil {
		if err = log.ReadAcceptances(key, file); err != nil {
			return nil, err
		}
	}
	return log.Audit(t.Context(), audit.Options{Models: []receipt.Digest{proved().card.Commitment()}})
}
