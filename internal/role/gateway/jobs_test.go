package gateway

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

const putNight = "PUT /v1/jobs/night?model=fraud"

// jobLine is a line of a job, with its end.
func jobLine(id any, values string) string {
	return fmt.Sprintf(`{"id": "%v", %s`+"\n", id, strings.TrimPrefix(claim(values), `{"model": "fraud", `))
}

// jobFile has the lines l1, l2 and so on.
func jobFile(lines int) string {
	var file strings.Builder
	for i := range lines {
		file.WriteString(jobLine(fmt.Sprint("l", i+1), "1, 2"))
	}
	return file.String()
}

func compressed(text string) string {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	io.WriteString(w, text)
	w.Close()
	return out.String()
}

// lines returns some open lines of one of Alice's jobs, as a scheduler loads them.
func (h *harness) lines(name string, numbers ...int) (lines []*store.Request) {
	job, err := h.stores.Job(h.t.Context(), store.Key{Tenant: alice, ID: name})
	h.must(err)
	for _, number := range numbers {
		piece, _ := job.Piece(number)
		data, err := h.stores.Piece(h.t.Context(), alice, piece.Hash)
		h.must(err)
		all, err := job.Requests(piece, data)
		h.must(err)
		lines = append(lines, &all[number-piece.First])
	}
	return lines
}

func TestAJobsResultsComeInOrder(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	g.call(alice, putNight, jobFile(5000)).is(202, `"status":"pending"`, `"total":5000`, `"service_class":"standard"`, "sliceproof job acceptance v1")
	g.call(bob, "GET /v1/jobs/night", "").is(404, "no_such_job")
	g.call(bob, "POST /v1/jobs/night/cancel", "").is(404)
	g.call(alice, "GET /v1/jobs/night/requests/l0", "").is(404, "no_such_request")
	g.call(alice, "GET /v1/jobs/night/requests/l5000/receipt", "").is(202, `"id":"night/l5000"`)
	last := g.begin("GET /v1/jobs/night/requests/l5000?wait=600", "")
	h.finishRequests(card, nil, h.lines("night", 5000, 1, 3))
	(<-last).is(200, `"done"`)
	g.call(bob, "GET /v1/jobs/night/requests/l1", "").is(404)
	g.call(alice, "GET /v1/requests/night%2Fl5000", "").is(400)

	first := g.call(alice, "GET /v1/jobs/night/requests/l1", "").is(200).body
	if got := g.call(alice, "GET /v1/jobs/night/results", "").is(200).body; got != first {
		t.Errorf("before its second line is decided, the results are %s", got)
	}
	h.decide(body.Draft{Failures: []body.Failure{{Request: h.lines("night", 2)[0], Reason: store.Cancelled}}})
	g.call(alice, "GET /v1/jobs/night/requests/l2/receipt", "").is(410)
	rest := strings.Fields(h.start().call(alice, "GET /v1/jobs/night/results?from=1&receipts=true", "").is(200).body)
	if len(rest) != 2 || !strings.HasSuffix(rest[0], `"error":"cancelled"}`) || !strings.Contains(rest[1], `"proof_sha256"`) {
		t.Errorf("the results after the first are %q", rest)
	}
	g.call(alice, "POST /v1/jobs/night/cancel", "").is(202, `"cancelled":true`, `"done":3,"failed":1`)
}

// recordless stores know of each job only what its segments say, as after a go-on from an old database.
type recordless struct{ store.Store }

func (s recordless) Job(ctx context.Context, key store.Key) (*store.JobStatus, error) {
	j, err := s.Store.Job(ctx, key)
	if err != nil {
		return nil, err
	}
	return &store.JobStatus{Job: store.Job{Key: j.Key}, Number: j.Number, Runs: j.Runs, Done: j.Done, Lost: true}, nil
}

func TestALostJobKeepsItsDecidedLines(t *testing.T) {
	h := newHarness(t)
	before, card := h.start(), h.activate(2)
	before.call(alice, putNight, jobFile(4)).is(202)
	h.finishRequests(card, nil, h.lines("night", 1, 3))
	h.wrapStores = func(s store.Store) store.Store { return recordless{s} }
	after := h.start()
	for _, tail := range []string{"l1", "l3", "l3/receipt", "l3/proof", "l3/inclusion"} {
		line := "GET /v1/jobs/night/requests/" + tail
		if after.call(alice, line, "").is(200).body != before.call(alice, line, "").is(200).body {
			t.Errorf("%s has changed", line)
		}
	}
	for _, tail := range []string{"", "/results", "/requests/l2?wait=600", "/requests/l4/receipt"} {
		after.call(alice, "GET /v1/jobs/night"+tail, "").is(410, "job_lost")
	}
	after.call(alice, putNight, jobFile(4)).is(410, "job_lost")
	after.call(bob, "GET /v1/jobs/night/requests/l1", "").is(404)
}

// givenUp stores have lost one segment, and recorded that.
type givenUp struct {
	store.Store
	segment uint64
}

func (s givenUp) Segment(ctx context.Context, number uint64) (*store.Segment, error) {
	if number == s.segment {
		return nil, fmt.Errorf("%w: %w", store.ErrGivenUp, store.Unavailable(store.ErrColdLost))
	}
	return s.Store.Segment(ctx, number)
}

func TestALostSegmentHidesOnlyItsOwnLines(t *testing.T) {
	h := newHarness(t)
	before, card := h.start(), h.activate(2)
	before.call(alice, putNight, jobFile(2)).is(202)
	h.finishRequests(card, nil, h.lines("night", 1))
	h.finishRequests(card, nil, h.lines("night", 2))
	h.wrapStores = func(s store.Store) store.Store {
		head, err := s.Head(t.Context())
		h.must(err)
		return givenUp{s, head - 1}
	}
	after := h.start()
	after.call(alice, "GET /v1/jobs/night", "").is(200, `"done":2`)
	after.call(alice, "GET /v1/jobs/night/requests/l2", "").is(200)
	after.call(alice, "GET /v1/jobs/night/requests/l1", "").is(410, "outcome_lost")
	after.call(alice, "GET /v1/jobs/night/results", "").is(410, "outcome_lost")
	after.call(alice, "GET /v1/jobs/night/results?from=1", "").is(200, "l2")
	if listed := after.call(alice, "GET /v1/requests", "").is(200, "l2").body; strings.Contains(listed, "l1") {
		t.Errorf("the listing is %s", listed)
	}
}

func TestALostJobsCursorHasExpired(t *testing.T) {
	h := newHarness(t)
	before := h.start()
	h.activate(2)
	before.call(alice, putNight, jobFile(1)).is(202)
	var page struct{ After string }
	h.must(json.Unmarshal([]byte(before.call(alice, "GET /v1/jobs", "").is(200).body), &page))
	h.wrapStores = func(s store.Store) store.Store { return recordless{s} }
	h.start().call(alice, "GET /v1/jobs?after="+page.After, "").is(410, "cursor_expired")
}

func TestAJobsLinesExpireOneByOne(t *testing.T) {
	h := newHarness(t)
	h.retention = time.Second
	g, card := h.start(), h.activate(2)
	expire := func(segment uint64) {
		h.must(h.stores.Expire(t.Context(), store.Position{Segment: segment}, time.Now()))
	}
	g.call(alice, putNight, jobFile(2)).is(202)
	for line := range 2 {
		h.finishRequests(card, nil, h.lines("night", line+1))
	}
	g.call(alice, "GET /v1/jobs/night/requests/l1", "").is(200)
	expire(1)
	for _, g := range []*front{g, h.start()} {
		g.call(alice, "GET /v1/jobs/night/requests/l1", "").is(404, "no_such_request")
		g.call(alice, "GET /v1/jobs/night/requests/l2/receipt", "").is(200)
		g.call(alice, "GET /v1/jobs/night/results", "").is(404, "retention", `"expired_lines":1`)
		g.call(alice, "GET /v1/jobs/night/results?from=1", "").is(200, "night/l2")
	}
	g.call(alice, putNight, jobLine("other", "1, 3")).is(409)
	expire(2)
	g.call(alice, "GET /v1/jobs/night", "").is(404)
	g.call(alice, putNight, jobLine("other", "1, 3")).is(202)
	g.call(alice, "GET /v1/jobs/night/requests/other", "").is(202)
}

type countedExpiries struct {
	store.Store
	calls *atomic.Int64
}

func (s countedExpiries) Expired(ctx context.Context) (store.Position, error) {
	if !store.IsUnasked(ctx) {
		s.calls.Add(1)
	}
	return s.Store.Expired(ctx)
}

func TestLinesThatAreAboutToExpireShareAReadingOfTheLedger(t *testing.T) {
	const lines = 16
	h, calls, numbers := newHarness(t), new(atomic.Int64), []int{}
	h.retention, h.wrapStores = time.Second, func(s store.Store) store.Store { return countedExpiries{s, calls} }
	g, card := h.start(), h.activate(2)
	g.call(alice, putNight, jobFile(lines)).is(202)
	for i := range lines {
		numbers = append(numbers, i+1)
	}
	h.finishRequests(card, nil, h.lines("night", numbers...))
	calls.Store(0)
	if g.call(alice, "GET /v1/jobs/night/results", "").is(200, "night/l16"); calls.Load() > 2 {
		t.Errorf("%d readings for %d lines", calls.Load(), lines)
	}
}

func TestAResultThatDoesNotVerifyBreaksTheStreamOff(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	g.call(alice, putNight, jobFile(3)).is(202)
	h.finishRequests(card, nil, h.lines("night", 1, 3))
	h.finishRequests(card, func(b *receipt.Batch, _ []*store.Request) { b.Entries[0].Output[0]++ }, h.lines("night", 2))
	request, _ := http.NewRequest("GET", "http://"+g.addr+"/v1/jobs/night/results", nil)
	request.Header.Set("Authorization", "Bearer "+h.Tenants[alice])
	response, err := httpClient.Do(request)
	h.must(err)
	defer response.Body.Close()
	if sent, err := io.ReadAll(response.Body); err == nil || bytes.Count(sent, []byte("\n")) != 1 {
		t.Errorf("the stream had %s, and ended with %v", sent, err)
	}
	g.call(alice, "GET /v1/jobs/night/results?from=1", "").is(503)
	g.call(alice, "GET /v1/jobs/night/results?from=2", "").is(200, "night/l3")
}

func TestAJobIsTheSameHoweverItIsSpelled(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	first := g.call(alice, putNight, jobFile(2)).is(202).body
	h.activate(3)
	h.network.busy.Store(true)
	saved := "\ufeff" + strings.NewReplacer("\n", "\r\n\r\n", "1, 2]}", "1.0,2e0]}").Replace(jobFile(2)) + "  "
	for _, again := range []reply{
		g.call(alice, putNight, strings.TrimSpace(jobFile(2))),
		h.start().call(alice, fmt.Sprint(putNight, "&service_class=bulk&deadline=2001-01-01&commitments=", card.Commitment()), saved),
		g.call(alice, putNight, compressed(saved), "Content-Encoding", "gzip"),
	} {
		again.is(202, first)
	}
	for _, other := range []string{jobFile(1), jobFile(3), jobLine("l2", "1, 2") + jobFile(1), jobFile(1) + jobLine("l2", "1, 3")} {
		g.call(alice, putNight, other).is(409)
	}
	g.call(alice, putNight+"2", jobFile(2)).is(409)
	g.call(bob, fmt.Sprint(putNight, "&commitments=", card.Commitment()), jobFile(2)).is(412)
	g.call(bob, putNight, jobLine("a", "1, 2, 3")).is(429)
}

// uploadCounter counts the uploads that have been begun and not dropped, and their pieces.
type uploadCounter struct {
	store.Store
	open, pieces atomic.Int32
}

func (h *harness) countUploads() *uploadCounter {
	counter := new(uploadCounter)
	h.wrapStores = func(s store.Store) store.Store { counter.Store = s; return counter }
	return counter
}

func (s *uploadCounter) BeginUpload(ctx context.Context, tenant string) (store.Upload, error) {
	s.open.Add(1)
	return s.Store.BeginUpload(ctx, tenant)
}

func (s *uploadCounter) PutPiece(ctx context.Context, u store.Upload, data []byte) (store.Digest, error) {
	if bytes.Contains(data, []byte("\x05l1234")) {
		return store.Digest{}, store.ErrInvalid // it is not encrypted
	}
	defer s.pieces.Add(1)
	return s.Store.PutPiece(ctx, u, data)
}

func (s *uploadCounter) DropUpload(ctx context.Context, u store.Upload) error {
	defer s.open.Add(-1)
	return s.Store.DropUpload(ctx, u)
}

func TestABadJobRecordsNothing(t *testing.T) {
	h := newHarness(t)
	uploads := h.countUploads()
	g, _ := h.start(), h.activate(2)
	long := jobFile(9000)
	for _, bad := range []struct {
		code       int
		says, body string
	}{
		{400, "no line", "\r\n"},
		{400, "line 9001: not valid JSON", long + "{\n" + jobLine("a", "1") + long},
		{400, `line 9002: id: \"l7\" is that of line 7`, long + "\n" + jobLine("l7", "1, 2") + "{"},
		{400, "line 2: id: missing", jobFile(1) + claim("1, 2")},
		{400, "line 1: id: must be", jobLine("a/b", "1, 2")},
		{400, "line 2: input", jobFile(1) + jobLine("a", "1")},
		{400, "line 1: model", `{"model": "other", ` + jobFile(1)[1:]},
		{412, "line 1: commitments", fmt.Sprintf(`{"commitments": ["%064d"], %s`, 0, jobFile(1)[1:])},
		{400, "line 1: parameters.service_class", `{"parameters": {"service_class": "live"}, ` + jobFile(1)[1:]},
		{400, "Content-Encoding: gzip", compressed(long)},
		{400, "UTF-16", "\xff\xfe{\x00"},
		{413, "line 100001: a job has at most", jobFile(100_001)},
	} {
		g.call(alice, putNight, bad.body).is(bad.code, bad.says)
	}
	zipped := func(body string) reply { return g.call(alice, putNight, body, "Content-Encoding", "gzip") }
	zipped(compressed(jobFile(1))+strings.Repeat(compressed(strings.Repeat("0", 1<<20)), 2000)).is(413, "line 2: a line has at most")
	zipped(strings.Repeat(compressed(strings.Repeat("\n", 1<<20)), 2000)).is(413, "line 200001")
	zipped(strings.Repeat(compressed(strings.Repeat(" ", 1<<20-1)+"\n"), 2000)).is(413, "line 1025", "after any decompression")
	whole := compressed(long)
	zipped(whole[:len(whole)-1]).is(400, "unexpected EOF")
	for query := range strings.FieldsSeq("commitment=00 commitments= service_class=live deadline=2100-01-01 service_class=bulk&deadline=soon model=other") {
		g.call(alice, putNight+"&"+query, long).is(400)
	}
	g.call(alice, putNight+"&service_class=bulk&deadline=2001-01-01", long).is(400, "has passed")
	g.call(alice, putNight+"2", long).is(404, "no_such_model")
	g.call(alice, "GET /v1/jobs/night", "").is(404)
	if uploads.open.Load() != 0 || h.network.spent.Load() != 0 {
		t.Errorf("%d uploads are left, and the room of %d lines is spent", uploads.open.Load(), h.network.spent.Load())
	}
}

// beginJob sends the first piece of Alice's job, and leaves the rest to the caller.
func (f *front) beginJob(uploads *uploadCounter) (*io.PipeWriter, <-chan int) {
	body, rest := io.Pipe()
	request, _ := http.NewRequest("PUT", "http://"+f.addr+"/v1/jobs/night?model=fraud", body)
	request.Header.Set("Authorization", "Bearer "+f.h.Tenants[alice])
	status, before := make(chan int, 1), uploads.pieces.Load()
	go func() {
		defer close(status)
		if response, err := httpClient.Do(request); err == nil {
			status <- response.StatusCode
			response.Body.Close()
		}
	}()
	for i := 0; uploads.pieces.Load() == before; i++ {
		io.WriteString(rest, strings.Repeat(" ", 1000)+jobLine(i, "1, 2"))
	}
	return rest, status
}

func TestAnUploadThatBreaksOffOrMeetsASwitchLeavesNothing(t *testing.T) {
	h := newHarness(t)
	uploads := h.countUploads()
	g, _ := h.start(), h.activate(2)
	rest, _ := g.beginJob(uploads)
	rest.CloseWithError(io.ErrClosedPipe)
	until(func() bool { return uploads.open.Load() == 0 })
	g.call(alice, "GET /v1/jobs/night", "").is(404)

	for _, switched := range []struct{ width, want int }{{3, 429}, {2, 202}} {
		h.activate(2)
		rest, status := g.beginJob(uploads)
		h.activate(switched.width)
		rest.Close()
		if got := <-status; got != switched.want {
			t.Errorf("after a switch to a version of width %d: got %d, want %d", switched.width, got, switched.want)
		}
	}
}

func TestATenantsRateSpacesItsJobs(t *testing.T) {
	h := newHarness(t)
	h.activate(2)
	h.change(store.Tokens{Limits: map[string]store.Limits{alice: {Serial: 1, Rate: 1}}})
	g := h.start()
	g.call(alice, putNight, jobFile(5000)).is(202)
	g.call(alice, putNight, jobFile(5000)).is(202)
	g.call(alice, "PUT /v1/jobs/next?model=fraud", jobFile(1)).is(429, "your limit is 1")
	g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(202)
}

// readPages goes through a list, at two gateways in turn, and returns its items and its last cursor.
func readPages[T any](gateways [2]*front, who, path string) (items []T, after string) {
	for more, i := true, 0; more; i++ {
		var page api.Page[T]
		gateways[0].h.must(json.Unmarshal([]byte(gateways[i%2].call(who, "GET "+path+"&after="+after, "").is(200).body), &page))
		if items, after, more = append(items, page.Data...), page.After, page.HasMore; len(page.Data) == 0 && i > 0 {
			gateways[0].h.t.Errorf("%s promised more, and had none", path)
		}
	}
	return items, after
}

func TestListingAndUsage(t *testing.T) {
	h := newHarness(t)
	both, card := [2]*front{h.start(), h.start()}, h.activate(2)
	g := both[0]
	for _, name := range []string{"night", "b", "a"} {
		g.call(alice, "PUT /v1/jobs/"+name+"?model=fraud&service_class=bulk", jobFile(4)).is(202)
		g.call(alice, "PUT /v1/requests/"+name, claim("1, 2")).is(202)
	}
	if jobs, _ := readPages[api.Job](both, alice, "/v1/jobs?limit=1"); len(jobs) != 3 || jobs[0].ID != "night" || jobs[2].ID != "a" {
		t.Errorf("the jobs are %+v", jobs)
	}
	h.finish(card, nil, "a")
	h.finishRequests(card, nil, h.lines("night", 1, 2, 3))
	h.fail("b")
	list := func(who, query string, want ...string) (items []api.Listed, after string) {
		t.Helper()
		items, after = readPages[api.Listed](both, who, "/v1/requests?"+query)
		if !slices.EqualFunc(items, want, func(item api.Listed, id string) bool { return item.Outcome.ID == id && item.Model == "fraud" }) {
			t.Fatalf("%s lists %+v, want %v", query, items, want)
		}
		return items, after
	}
	all := []string{"a", "night/l1", "night/l2", "night/l3", "b"}
	for limit := range 6 {
		list(alice, fmt.Sprint("receipts=true&inclusion=true&limit=", limit+1), all...)
	}
	items, after := list(alice, "", all...)
	at := items[1].Time.Format(time.RFC3339Nano)
	list(alice, "limit=2&from="+at, all[1:]...)
	list(alice, "limit=1&to="+at, all[:1]...)
	list(alice, "to="+items[4].Time.Format(time.DateOnly), all...)
	list(bob, "")
	g.call(alice, "GET /v1/requests?to="+at, "").is(200, `"closed":true`)
	g.call(alice, "GET /v1/requests?to="+items[4].Time.Add(time.Millisecond).Format(time.RFC3339Nano), "").is(200, `"closed":false`)
	g.call(alice, "GET /v1/requests?after=abc", "").is(400)
	next := g.begin("GET /v1/requests?wait=600&after="+after, "")
	h.finish(card, nil, "night")
	(<-next).is(200, `"id":"night"`, `"has_more":false`)

	const usage = "GET /v1/usage?from=2000-01-01&to=9999-01-01"
	for who, want := range map[string]string{alice: "[2 0 3] 1", tokens.Admin: "[2 0 3] 1", bob: "[0 0 0] 0"} {
		var counts api.Page[api.Usage]
		h.must(json.Unmarshal([]byte(g.call(who, usage, "").is(200).body), &counts))
		done, failed := [3]int64{}, int64(0)
		for _, u := range counts.Data {
			done[u.ServiceClass], failed = done[u.ServiceClass]+u.Done, failed+u.Failed
		}
		if fmt.Sprint(done, failed) != want {
			t.Errorf("%s sees %+v", who, counts.Data)
		}
	}
	g.call(alice, "GET /v1/usage?from=2000-01-01&to=2000-01-02", "").is(200, `"data":[]`)
	g.call(alice, "GET /v1/usage?from=2000-01-01", "").is(400, "to:")
}

// countedSegments counts the readings of segments.
type countedSegments struct {
	store.Store
	reads *atomic.Int32
}

func (s countedSegments) Segment(ctx context.Context, number uint64) (*store.Segment, error) {
	if !store.IsUnasked(ctx) { // as the stopwatch's are
		s.reads.Add(1)
	}
	return s.Store.Segment(ctx, number)
}

// An evictingRecorder stands for other answers, which push every segment out of the cache while this one is sent.
type evictingRecorder struct {
	*httptest.ResponseRecorder
	evict func()
}

func (r evictingRecorder) Flush() { r.evict() }

func TestALongAnswerReadsItsSegmentOnce(t *testing.T) {
	const lines = 2000
	h, reads := newHarness(t), new(atomic.Int32)
	h.wrapStores = func(s store.Store) store.Store { return countedSegments{s, reads} }
	g, card := h.start(), h.activate(2)
	g.call(alice, putNight, jobFile(lines)).is(202)
	job, err := h.stores.Job(t.Context(), store.Key{Tenant: alice, ID: "night"})
	h.must(err)
	data, err := h.stores.Piece(t.Context(), alice, job.Pieces[0].Hash)
	h.must(err)
	requests, err := job.Requests(job.Pieces[0], data)
	h.must(err)
	var all body.Draft
	for i := range requests {
		all.Failures = append(all.Failures, body.Failure{Request: &requests[i], Reason: store.Cancelled})
	}
	h.decide(all)

	before, answer := reads.Load(), evictingRecorder{httptest.NewRecorder(), g.results.DropCaches}
	request := httptest.NewRequest("GET", "/v1/jobs/night/results?inclusion=true", nil)
	request.Header.Set("Authorization", "Bearer "+h.Tenants[alice])
	g.handler().ServeHTTP(answer, request)
	if sent := strings.Count(answer.Body.String(), card.Commitment().String()); sent != len(requests) || reads.Load()-before != 1 {
		t.Errorf("%d lines took %d readings: %.200s", sent, reads.Load()-before, answer.Body)
	}
}

func TestAWrongClockDoesNotJudgeAJobsDeadline(t *testing.T) {
	const bulk = putNight + "&service_class=bulk&deadline="
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	g.call(alice, bulk+"2999-01-01", jobFile(1)).is(400, "deadline: must be within 3650 days")
	h.clockOffset.Store(int64(time.Hour))
	for _, deadline := range []string{"2001-01-01", "2999-01-01"} {
		g.call(alice, bulk+deadline, jobFile(1)).is(503, "clock")
	}
}
