package client_test

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// A provedJob is a job whose second line has failed, and whose others are really proved, in a log of one segment.
type provedJob struct {
	client.Job
	card       *receipt.Card
	signer     note.Signer
	logKey     string
	acceptance logproof.JobAcceptance
	lines      []api.Line // each with the seal and its whole inclusion file
	loss       []byte     // the inclusion file of a loss's notice
}

func proveJob(lines int) *provedJob {
	m := must(importer.Import(synth.Generate(synth.Spec{Inputs: 4, Width: 8, Layers: 2, Outputs: 1})))
	manifest := must(proof.Compile(context.Background(), m, []int{1}, nil))
	secret, public, _ := note.GenerateKey(rand.Reader, "log")
	j := &provedJob{Job: client.Job{ID: "night", Model: "fraud"}, card: manifest.Card(), signer: must(note.NewSigner(secret)), logKey: public}
	class, model := manifest.Cheapest(lines), j.card.Commitment()
	batch := &receipt.Batch{Rows: class.Rows, Slices: class.Slices}
	var claims []receipt.Claim
	var digest logproof.LinesDigest
	for i := range lines {
		r := &receipt.Request{ID: fmt.Sprint(i), Inputs: []receipt.Tensor{
			{Name: synth.InputName, Shape: []int{1, 4}, Datatype: "FP32", Data: []float64{float64(i) / float64(lines), 0, 1, -1}},
		}}
		j.Requests, claims = append(j.Requests, r), append(claims, must(j.card.Quantize(r)))
		batch.Entries = append(batch.Entries, receipt.Entry{Tenant: "alice", ID: receipt.LineID(j.ID, r.ID)})
		digest.Add(r.ID, claims[i].Commitment())
	}
	must(0, must(proof.NewProver(manifest, m)).ProveBatch(context.Background(), batch, claims, nil))
	j.acceptance = logproof.JobAcceptance{Origin: "log", Tenant: "alice", Job: j.ID, Model: model, Digest: digest.Sum(), Lines: lines}

	tree, seal := batch.Tree(j.card), receipt.Digest(sha256.Sum256(batch.Proof))
	var records [][]byte
	for i, e := range batch.Entries {
		line, fingerprint := api.Line{Outcome: api.Outcome{ID: e.ID, ModelCommitment: model, InputCommitment: e.InputCommitment}}, j.Requests[i].Fingerprint()
		record := logproof.Failure{Fingerprint: fingerprint, Model: model, InputCommitment: e.InputCommitment, Tenant: e.Tenant, ID: e.ID, Reason: api.Cancelled}.Record(logproof.Nonce{})
		if line.Error = api.Cancelled; i != 1 {
			line.Error, line.Outputs, line.Evidence = "", j.card.Dequantize(e.Output), api.Evidence{Receipt: tree.Receipt(i).Own(), ProofHash: &seal, Proof: batch.Proof}
			record = logproof.ResultRecord(logproof.Nonce{}, fingerprint, model, line.Receipt)
		}
		j.lines, records = append(j.lines, line), append(records, record)
	}
	j.log(records, seal)
	return j
}

func (j *provedJob) log(records [][]byte, seal receipt.Digest) {
	files := j.inclusions(append(records, logproof.Loss{First: 1, Last: 1}.Record(logproof.Nonce{})), seal, time.Now())
	j.loss = files[len(records)].Bytes()
	for i, file := range files[:len(records)] {
		j.lines[i].Segment, j.lines[i].Leaf, j.lines[i].Inclusion = 1, file.Leaf.Bytes(), string(file.Bytes())
	}
}

// inclusions makes a log of one segment.
func (j *provedJob) inclusions(records [][]byte, seal receipt.Digest, at time.Time) (files []logproof.Inclusion) {
	var s store.Segment
	for _, record := range records {
		if logproof.ParseNotice(record) != nil { // which come last
			s.Notices = append(s.Notices, record)
			continue
		}
		s.Outcomes = append(s.Outcomes, store.Outcome{Header: store.Header{Key: store.Key{Tenant: "alice"}}, Leaf: tlog.RecordHash(record)})
	}
	tree := s.Leaves()
	entry := logproof.Entry{Time: at, Incarnation: 1, Seal: seal, Leaves: s.LeafCount(), Root: tree.Root()}
	checkpoint := must(logproof.Checkpoint{Origin: "log", Size: 1, Root: tlog.RecordHash(entry.Record())}.Sign(j.signer))
	for i, record := range records {
		leaf := logproof.Leaf{Record: record}
		leaf.Position, leaf.Path = tree.Prove(i)
		files = append(files, logproof.Inclusion{Leaf: leaf, Entry: entry, Checkpoint: checkpoint})
	}
	return files
}

var smallJob = sync.OnceValue(func() *provedJob { return proveJob(6) })

// A jobGateway serves a job. Its lie may change the acceptance and the lines.
type jobGateway struct {
	lie func(*logproof.JobAcceptance, []api.Line)
	// breakAfter, if not zero, is how many lines an answer has before it breaks off in the next.
	breakAfter int
	// expired says, by a line's index, how many have expired from there on. lost does so for those that have been given up.
	expired, lost map[int]int
	// notice is the answer to GET /v1/loss, which is otherwise a 404.
	notice   []byte
	uploads  atomic.Int32
	readings atomic.Int32
}

func (g *jobGateway) start(t testing.TB, j *provedJob) string {
	acceptance, lines := j.acceptance, slices.Clone(j.lines)
	if g.lie != nil {
		g.lie(&acceptance, lines)
	}
	return (&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut {
			g.uploads.Add(1)
		}
		switch {
		case strings.HasSuffix(r.URL.Path, "/card"):
			w.Write(j.card.Bytes())
		case r.URL.Path == "/v1/loss":
			sendNotice(w, r, g.notice)
		case strings.HasSuffix(r.URL.Path, "/results"):
			g.readings.Add(1)
			from := must(strconv.Atoi(r.FormValue("from")))
			if g.expired[from] > 0 {
				w.WriteHeader(http.StatusNotFound)
				json.NewEncoder(w).Encode(api.Problem{Detail: "it has expired", ExpiredUntil: time.Now(), ExpiredLines: g.expired[from]})
			}
			if g.lost[from] > 0 {
				sayLost(w, g.lost[from])
			}
			for i, line := range lines[from:] {
				if g.expired[from+i]+g.lost[from+i] > 0 {
					break
				}
				if i > 1 {
					line.Proof, line.Inclusion = nil, ""
				}
				if i == g.breakAfter && i > 0 {
					w.Write([]byte(`{"id":`))
					w.(http.Flusher).Flush()
					panic(http.ErrAbortHandler)
				}
				json.NewEncoder(w).Encode(line)
			}
		case g.uploads.Load() == 0:
			answering(http.StatusNotFound)(w, r)
		default:
			json.NewEncoder(w).Encode(api.Job{ID: j.ID, Model: j.Model, Acceptance: string(must(acceptance.Sign(j.signer)))})
		}
		return true
	}}).start(t)
}

func (j *provedJob) connect(urls ...string) *client.Client {
	return must(client.New(client.Config{Gateways: urls, Tenant: "alice", Pinned: client.Pins{j.Model: {j.card.Commitment()}}, Unsalted: true, LogKey: j.logKey}))
}

// run says how each line ended. If kept is set, the submission passes through its JSON.
func (j *provedJob) run(t *testing.T, c *client.Client, kept bool) (endings string, _ error) {
	s, err := c.SubmitJob(t.Context(), j.Job)
	if err != nil {
		return "", err
	}
	if text := must(json.Marshal(s)); kept {
		s = new(client.JobSubmission)
		must(0, json.Unmarshal(text, s))
	}
	for page, err := range c.Outcomes(t.Context(), s) {
		if err != nil {
			return endings, err
		}
		for _, o := range page {
			if endings += " " + o.ID; errors.Is(o.Err, client.ErrFailed) {
				endings += "!"
				continue
			}
			must(receipt.Verify(o.Result.Receipt(), receipt.Expect{Model: j.card.Commitment(), ID: o.ID}))
			if j.logKey != "" {
				must(must(logproof.ParseKey(j.logKey)).VerifyReceipt(o.Result.Inclusion, o.Result.Receipt(), nil))
			}
		}
	}
	return endings, nil
}

const allLines = " night/0 night/1! night/2 night/3 night/4 night/5"

func TestAJobIsUploadedOnceAndReadThroughBrokenAnswers(t *testing.T) {
	j, g := smallJob(), &jobGateway{breakAfter: 2}
	c := j.connect(g.start(t, j))
	for _, kept := range []bool{false, true} {
		if got, err := j.run(t, c, kept); got != allLines || err != nil || g.uploads.Load() != 1 {
			t.Errorf("got %q and %v, after %d uploads", got, err, g.uploads.Load())
		}
	}
	for range c.Outcomes(t.Context(), must(c.FindJob(t.Context(), j.ID))) {
		break // and the iterator would panic if it went on
	}
}

func TestExpiredLinesHideNoOthers(t *testing.T) {
	j := smallJob()
	c := j.connect((&jobGateway{expired: map[int]int{0: 2, 3: 1}}).start(t, j))
	for kept, want := range map[bool]string{false: " night/0! night/1! night/2 night/3! night/4 night/5", true: " ! ! night/2 ! night/4 night/5"} {
		if got, err := j.run(t, c, kept); got != want || !errors.Is(err, client.ErrExpired) {
			t.Errorf("got %q and %v", got, err)
		}
	}
	swap := func(_ *logproof.JobAcceptance, l []api.Line) { l[4], l[5] = l[5], l[4] }
	if _, err := j.run(t, j.connect((&jobGateway{expired: map[int]int{0: 1}, lie: swap}).start(t, j)), false); !errors.Is(err, client.ErrUnverified) {
		t.Error("an expiry excuses two swapped lines:", err)
	}
}

func TestNoLieAboutAJobIsBelieved(t *testing.T) {
	type acceptance = *logproof.JobAcceptance
	j := smallJob()
	for name, lie := range map[string]func(acceptance, []api.Line){
		"other lines accepted":   func(a acceptance, _ []api.Line) { a.Digest[0]++ },
		"fewer lines accepted":   func(a acceptance, _ []api.Line) { a.Lines-- },
		"another job accepted":   func(a acceptance, _ []api.Line) { a.Job = "day" },
		"another tenant's job":   func(a acceptance, _ []api.Line) { a.Tenant = "bob" },
		"two lines swapped":      func(_ acceptance, l []api.Line) { l[3], l[4] = l[4], l[3] },
		"a line twice":           func(_ acceptance, l []api.Line) { l[5] = l[4] },
		"another line's receipt": func(_ acceptance, l []api.Line) { l[3].Evidence = l[4].Evidence },
		"another line's leaf":    func(_ acceptance, l []api.Line) { l[3].Leaf = l[4].Leaf },
		"a leaf off its path":    func(_ acceptance, l []api.Line) { l[3].Leaf = append([]byte{4}, l[3].Leaf[1:]...) },
		"a result called failed": func(_ acceptance, l []api.Line) { l[3].Error = api.Cancelled },
		"another line's failure": func(_ acceptance, l []api.Line) { l[3].Error, l[3].Leaf = api.Cancelled, l[1].Leaf },
		"no seal":                func(_ acceptance, l []api.Line) { l[0].Proof = nil },
		"no inclusion file":      func(_ acceptance, l []api.Line) { l[0].Inclusion = "" },
		"no ID":                  func(_ acceptance, l []api.Line) { l[0].ID = "" },
	} {
		liar := (&jobGateway{lie: lie}).start(t, j)
		for _, kept := range []bool{false, true} {
			if got, err := j.run(t, j.connect(liar), kept); !errors.Is(err, client.ErrUnverified) || !kept && !strings.HasPrefix(allLines, got) {
				t.Errorf("%s: got %q and %v", name, got, err)
			}
		}
		if got, err := j.run(t, j.connect(liar, liar, new(jobGateway).start(t, j), liar), false); got != allLines || err != nil {
			t.Errorf("%s, beside an honest gateway: got %q and %v", name, got, err)
		}
	}
}

func TestWithoutALogALinesFailureStandsOnlyIfNoGatewayHasItsResult(t *testing.T) {
	j := new(*smallJob())
	j.logKey = ""
	failAll := func(_ *logproof.JobAcceptance, lines []api.Line) {
		for i := range lines {
			lines[i].Error = api.Cancelled
		}
	}
	g := &jobGateway{lie: failAll}
	liar, honest := g.start(t, j), new(jobGateway).start(t, j)
	for range 20 { // since each client has its own order
		if got, err := j.run(t, j.connect(liar, honest, liar), false); got != allLines || err != nil {
			t.Fatalf("beside an honest gateway: got %q and %v", got, err)
		}
	}
	g.readings.Store(0)
	if got, err := j.run(t, j.connect(liar, liar), false); strings.Count(got, "!") != len(j.lines) || err != nil || int(g.readings.Load()) > len(j.lines) {
		t.Errorf("when all agree: got %q and %v, in %d calls", got, err, g.readings.Load())
	}
	down := (&gateway{before: answering(http.StatusServiceUnavailable)}).start(t)
	if got, err := j.run(t, j.connect(honest, down), false); got != allLines || err != nil {
		t.Errorf("beside a gateway that is down: got %q and %v", got, err)
	}
}

// BenchmarkOutcomes has a new client read one batch. The gateway has encoded it beforehand.
func BenchmarkOutcomes(b *testing.B) {
	j := proveJob(4096)
	s := must(j.connect(new(jobGateway).start(b, j)).SubmitJob(b.Context(), j.Job))
	var results []byte
	for i, line := range j.lines {
		if i > 0 {
			line.Proof, line.Inclusion = nil, ""
		}
		results = append(append(results, must(json.Marshal(line))...), '\n')
	}
	url := (&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "/card") {
			w.Write(j.card.Bytes())
		} else {
			w.Write(results)
		}
		return true
	}}).start(b)
	for b.Loop() {
		for _, err := range j.connect(url).Outcomes(b.Context(), s) {
			must(0, err)
		}
	}
	b.ReportMetric(float64(b.N*s.Lines)/b.Elapsed().Seconds(), "results/s")
}
