package gateway

// These tests give up, expire and put back segments, and hold every call that reads the log to a plain model.

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// A modelSegment decides some of Alice's lone requests, or some lines of her job.
type modelSegment struct {
	number uint64
	ids    []string // a line's is "night/l1" and so on
	file   []byte   // once it has been given up
	// code is what a GET of one of its outcomes must answer.
	code int
}

type modelLog struct {
	*harness
	segments []*modelSegment
	lines    []*modelSegment // by the job's line, from 0
	usage    string
}

// newModelLog deals the job's lines to its segments at random, so that a segment has several runs.
func newModelLog(h *harness, g *front, card *receipt.Card, random *rand.Rand) *modelLog {
	const lines, jobSegments = 12, 4
	m := &modelLog{harness: h, lines: make([]*modelSegment, lines)}
	g.call(alice, putNight, jobFile(lines)).is(202)
	dealt := slices.Collect(slices.Chunk(random.Perm(lines), lines/jobSegments))
	for i, kind := range random.Perm(2*jobSegments + 1) {
		s := &modelSegment{number: uint64(i + 1), code: 200}
		if m.segments = append(m.segments, s); kind < jobSegments {
			var numbers []int
			for _, line := range slices.Sorted(slices.Values(dealt[kind])) {
				numbers, s.ids, m.lines[line] = append(numbers, line+1), append(s.ids, fmt.Sprint("night/l", line+1)), s
			}
			h.finishRequests(card, nil, h.lines("night", numbers...))
			continue
		}
		for n := range 1 + random.IntN(2) {
			s.ids = append(s.ids, fmt.Sprint("r", i, "-", n))
			g.call(alice, "PUT /v1/requests/"+s.ids[n], claim("1, 2")).is(202)
		}
		h.finish(card, nil, s.ids...)
	}
	m.usage = g.call(alice, getUsage, "").is(200).body
	return m
}

var getUsage = fmt.Sprintf("GET /v1/usage?from=%s&to=%s", store.DayOf(time.Now())-1, store.DayOf(time.Now())+1)

func (m *modelLog) path(s *modelSegment) string {
	return filepath.Join(m.Config("store-1").Data, fmt.Sprintf("archive/segments/000000/%09d.seg", s.number))
}

func (m *modelLog) giveUp(segments ...*modelSegment) {
	for _, s := range segments {
		var err error
		s.file, err = os.ReadFile(m.path(s))
		m.must(err)
		m.must(os.Remove(m.path(s)))
		s.code = 410
	}
	found, err := m.stores.FindLosses(m.t.Context(), m.Client(), 1, func(int, int) {})
	m.must(err)
	m.must(m.stores.GiveUp(m.t.Context(), m.Client(), found))
}

func (m *modelLog) putBack(s *modelSegment) {
	m.must(os.WriteFile(m.path(s)+".new", s.file, 0o600))
	m.must(os.Rename(m.path(s)+".new", m.path(s)))
	s.code = 200
}

// expire leaves the segments' positions in the index, as they are when an expiry overtakes a listing.
func (m *modelLog) expire(count int) {
	m.must(m.stores.Expire(m.t.Context(), store.PositionAt(time.Unix(1e9, 0), uint64(count)), time.Now()))
	for _, s := range m.segments[:count] {
		s.code = 404
	}
}

// ids returns those of the outcomes that answer with any of some codes, in the log's order.
func (m *modelLog) ids(withLines bool, codes ...int) (ids []string) {
	for _, s := range m.segments {
		if slices.Contains(codes, s.code) && (withLines || !slices.Contains(m.lines, s)) {
			ids = append(ids, s.ids...)
		}
	}
	return ids
}

func (m *modelLog) same(what string, got, want []string) {
	m.t.Helper()
	if !slices.Equal(got, want) {
		m.t.Fatalf("%s has %q, and should have %q", what, got, want)
	}
}

func (m *modelLog) check(g *front) {
	for _, s := range m.segments {
		for _, id := range s.ids {
			if line, isLine := strings.CutPrefix(id, "night/"); !isLine {
				g.call(alice, "GET /v1/requests/"+id, "").is(s.code)
				g.call(alice, "GET /v1/requests/"+id+"/inclusion", "").is(s.code)
			} else if s.code != 404 { // since an expired line's ID may as well be in a lost segment
				g.call(alice, "GET /v1/jobs/night/requests/"+line, "").is(s.code)
			}
		}
	}
	for _, id := range m.ids(false, 410) {
		g.call(alice, "PUT /v1/requests/"+id, claim("3, 4")).is(410, "outcome_lost")
	}
	var known api.Known
	all, _ := json.Marshal(api.Known{IDs: append(m.ids(false, 200, 404, 410), "new")})
	m.must(json.Unmarshal([]byte(g.call(alice, "POST /v1/known", string(all)).is(200).body), &known))
	m.same("the known", known.IDs, m.ids(false, 200, 410))
	for _, most := range []int{1, 2, 1000} {
		m.checkListing(g, most)
	}
	m.checkResults(g)
	m.checkWait(g)
	g.call(alice, getUsage, "").is(200, m.usage)
}

func (m *modelLog) checkNotice(g *front) {
	in, err := logproof.ParseInclusion([]byte(g.call(alice, "GET /v1/loss", "").is(200).body))
	m.must(err)
	if _, is := logproof.ParseNotice(in.Record).(logproof.Loss); !is || uint64(in.Index+1) != m.stores.GivenUp(m.t.Context()).Notice.Number {
		m.t.Fatalf("entry %d has the leaf %q", in.Index, in.Record)
	}
}

func (m *modelLog) checkListing(g *front, most int) {
	var listed []string
	for page := (api.Page[api.Listed]{HasMore: true}); page.HasMore; {
		before := page.After
		page = api.Page[api.Listed]{}
		m.must(json.Unmarshal([]byte(g.call(alice, fmt.Sprintf("GET /v1/requests?limit=%d&after=%s", most, before), "").is(200).body), &page))
		if page.HasMore && page.After == before {
			m.t.Fatalf("after %q the listing has more, and does not move", listed)
		}
		for _, o := range page.Data {
			listed = append(listed, o.Outcome.ID)
		}
	}
	m.same(fmt.Sprint("the listing by ", most), listed, m.ids(true, 200))
}

// checkResults reads the job as a client does, which goes on after each gap by that one's count.
func (m *modelLog) checkResults(g *front) {
	if !slices.ContainsFunc(m.lines, func(s *modelSegment) bool { return s.code != 404 }) {
		g.call(alice, "GET /v1/jobs/night/results", "").is(404, "no_such_job")
		return
	}
	var got, want []string
	for i, s := range m.lines {
		want = append(want, map[int]string{200: fmt.Sprint("night/l", i+1), 404: "expired", 410: "lost"}[s.code])
	}
	for from := -1; len(got) < len(want) && len(got) > from; {
		from = len(got)
		r := g.call(alice, fmt.Sprint("GET /v1/jobs/night/results?from=", from), "")
		for line := range strings.Lines(r.body) {
			var read struct {
				ID      string
				Expired int `json:"expired_lines"`
				Lost    int `json:"lost_lines"`
			}
			if m.must(json.Unmarshal([]byte(line), &read)); r.code == 200 {
				got = append(got, read.ID)
			}
			got = slices.Concat(got, slices.Repeat([]string{"expired"}, read.Expired), slices.Repeat([]string{"lost"}, read.Lost))
		}
	}
	m.same("the job", got, want)
}

// checkWait waits for all the lone requests that are spent, and for one that will never come.
func (m *modelLog) checkWait(g *front) {
	m.must(g.results.AskHead(m.t.Context()))
	var decided, withheld []string
	wanted := api.Wanted{IDs: append(m.ids(false, 200, 410), "new")}
	for range 2 * len(m.segments) {
		text, _ := json.Marshal(wanted)
		d := g.call(alice, "POST /v1/receipts", string(text)).decisions()
		for _, o := range d.Outcomes {
			decided = append(decided, o.ID)
		}
		withheld, wanted.After = append(withheld, d.Withheld...), d.After
		wanted.IDs = slices.DeleteFunc(wanted.IDs, func(id string) bool { return slices.Contains(slices.Concat(decided, withheld), id) })
	}
	m.same("the wait", decided, m.ids(false, 200))
	m.same("what the wait withholds", withheld, m.ids(false, 410))
}

func TestEveryCallAgreesOnWhatIsGone(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h, random := newHarness(t), rand.New(rand.NewPCG(seed, 0))
			h.retention = time.Second
			warm, card := h.start(), h.activate(2)
			m := newModelLog(h, warm, card, random)
			// some returns about half of the segments that answer with a code, and that have or have not been given up before.
			some := func(code int, givenUp bool) []*modelSegment {
				all := slices.DeleteFunc(slices.Clone(m.segments), func(s *modelSegment) bool { return s.code != code || (s.file != nil) != givenUp })
				random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
				return all[:(len(all)+1)/2]
			}
			m.check(warm)
			warm.call(alice, "GET /v1/loss", "").is(404)
			for round := range 2 {
				m.giveUp(some(200, false)...)
				m.check(warm)
				m.checkNotice(warm)
				late := h.start() // which first meets the job while some lines are lost
				m.check(late)
				for _, s := range some(410, true) {
					m.putBack(s)
				}
				m.check(late)
				m.expire(3*round + 1 + random.IntN(3))
				m.check(warm)
				m.check(late)
				late.stop()
			}
		})
	}
}
