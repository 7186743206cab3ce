package client_test

import (
	"bytes"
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

	"golang.org/x/mod/sumdb/tlog"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/storage/translog/logtest"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// A prompt is a gateway that admits every request in line, and answers a poll with all that its results need.
type prompt struct {
	// histories gives the log in which a request is decided.
	histories func(id string) *logtest.History
	// change, unless it is nil, may falsify an answer. before is as in a gateway.
	change func(*api.Decisions)
	before func(http.ResponseWriter, *http.Request) bool

	mu     sync.Mutex
	sentTo string   // the reader that has had the seal
	others []string // the calls that are neither submissions nor polls, nor for the card
}

func (p *prompt) connect(t *testing.T, checkpoint []byte) *client.Client {
	return watching((&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set(api.HeaderAfter, "0")
		w.Header().Set(api.HeaderInLine, "true")
		if p.before != nil && p.before(w, r) {
			return true
		}
		if r.Method == http.MethodPost {
			var wanted api.Wanted
			json.NewDecoder(r.Body).Decode(&wanted)
			return json.NewEncoder(w).Encode(p.answer(t, wanted)) == nil
		}
		if r.Method == http.MethodGet && !strings.HasSuffix(r.URL.Path, "/card") {
			p.mu.Lock()
			p.others = append(p.others, r.URL.Path)
			p.mu.Unlock()
		}
		return logged(p.histories(strings.Split(strings.TrimPrefix(r.URL.Path, "/v1/requests/"), "/")[0]), nil).before(w, r)
	}}).start(t), checkpoint)
}

func (p *prompt) answer(t *testing.T, wanted api.Wanted) api.Decisions {
	p.mu.Lock()
	defer p.mu.Unlock()
	id := wanted.IDs[0]
	h, d := p.histories(id), decision(id, must(strconv.Atoi(id)))
	var reply api.Decisions
	for _, s := range h.Segments {
		key := s.Outcomes[0].Header.Key
		file := must(h.Log().Inclusion(t.Context(), s.Number, key))
		in := must(logproof.ParseInclusion(file))
		if hash := tlog.RecordHash(in.Entry.Record()); wanted.LogSize > 0 && s.Number > wanted.LogSize {
			reply.LogHashes = append(reply.LogHashes, hash[:]...)
		}
		if key.ID == id {
			d.Inclusion, d.Leaf = string(file), in.Leaf.Bytes()
			break
		}
	}
	if d.SealSent = p.sentTo == wanted.Reader; !d.SealSent {
		d.Seal, p.sentTo = proved().batch.Proof, wanted.Reader
	}
	if reply.Outcomes = []api.Decision{d}; p.change != nil {
		p.change(&reply)
	}
	return reply
}

func (p *prompt) otherCalls() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.others)
}

func always(h *logtest.History) func(string) *logtest.History {
	return func(string) *logtest.History { return h }
}

func TestAnInLineResultNeedsNoCallAfterItsPoll(t *testing.T) {
	h := decide(logtest.New(), 0, 1, 2, 3, 4, 5, 6, 7)
	for first := range 7 {
		p := &prompt{histories: always(h)}
		c := p.connect(t, nil)
		order := []int{first, 7}
		for between := first + 1; between < 7; between++ {
			order = append(order, between)
		}
		for _, i := range order {
			if err := score(t, c, proved().requests[i]); err != nil {
				t.Fatal(err)
			}
		}
		if calls := p.otherCalls(); len(calls) > 0 || !bytes.Equal(c.Checkpoint(), must(h.Log().Checkpoint(t.Context(), 8))) {
			t.Errorf("the results %v took the calls %v, and left the checkpoint %s", order, calls, c.Checkpoint())
		}
	}
}

func TestWhatAPollLacksOrFalsifiesIsAskedFor(t *testing.T) {
	h := decide(logtest.New(), 0, 1, 2)
	for want, change := range map[string]func(*api.Decisions){
		"/v1/requests/0/proof": func(r *api.Decisions) { r.Outcomes[0].Seal, r.Outcomes[0].SealSent = []byte("another"), true },
		"/v1/consistency":      func(r *api.Decisions) { slices.Reverse(r.LogHashes) },
	} {
		p := &prompt{histories: always(h), change: change}
		c := p.connect(t, nil)
		if err := errors.Join(score(t, c, proved().requests[0]), score(t, c, proved().requests[2])); err != nil || !slices.Equal(p.otherCalls(), []string{want}) {
			t.Errorf("in place of %s it called %v: %v", want, p.otherCalls(), err)
		}
	}
}

// forked gives request 5 a history that parts from the others' after two entries.
func forked(length int) func(string) *logtest.History {
	trunk := decide(logtest.New(), 0, 1)
	honest, fork := decide(trunk.Fork(2), 2, 3), decide(trunk.Fork(2), []int{6, 7, 5}[3-length:]...)
	return func(id string) *logtest.History {
		if id == "5" || id == "" { // which is the call for a proof of consistency
			return fork
		}
		return honest
	}
}

// The fork's hashes lead from the checkpoint that the client had when it asked. But its latest has moved since.
func TestAPollsHashesTieNoForkToTheClientsLatest(t *testing.T) {
	for length := 1; length <= 3; length++ {
		var c *client.Client
		p := &prompt{histories: forked(length)}
		var polls atomic.Int32
		p.before = func(_ http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodPost && polls.Add(1) == 2 { // which is the fork's
				must(0, score(t, c, proved().requests[3]))
			}
			return false
		}
		c = p.connect(t, nil)
		must(0, score(t, c, proved().requests[1]))
		if err := score(t, c, proved().requests[5]); !errors.Is(err, client.ErrFork) {
			t.Errorf("a fork of %d entries gave %v", length, err)
		}
	}
}

// The fork extends the checkpoint with which it is being compared. Meanwhile an in-line result moves the latest to another branch.
func TestAResultPassesAComparisonWhichIsThenMadeAgain(t *testing.T) {
	var c *client.Client
	var meanwhile sync.Once
	p := &prompt{histories: forked(3), change: func(r *api.Decisions) {
		if r.Outcomes[0].ID == "5" {
			r.LogHashes = nil
		}
	}}
	p.before = func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/consistency" {
			meanwhile.Do(func() { must(0, score(t, c, proved().requests[3])) })
		}
		return false
	}
	c = p.connect(t, nil)
	must(0, score(t, c, proved().requests[1]))
	if err := score(t, c, proved().requests[5]); !errors.Is(err, client.ErrFork) {
		t.Errorf("got %v", err)
	}
}

func TestAnInLineWaitSharesNoCallWithAStandardOne(t *testing.T) {
	held := make(chan string, 100) // the address of each
	p := &prompt{histories: always(decide(logtest.New(), 0))}
	var standardFrom atomic.Value
	p.before = func(w http.ResponseWriter, r *http.Request) bool {
		live := r.Header.Get(api.HeaderClass) == "live"
		w.Header().Set(api.HeaderInLine, fmt.Sprint(live))
		if r.Method == http.MethodPost && !live {
			held <- r.RemoteAddr
			<-r.Context().Done()
		} else if r.Method == http.MethodPost && r.RemoteAddr == standardFrom.Load() {
			t.Error("both came on one connection")
		}
		return r.Context().Err() != nil
	}
	c := p.connect(t, nil)
	client.Crowd(c)
	standard := *proved().requests[1]
	standard.ServiceClass = "standard"
	go score(t, c, &standard)
	standardFrom.Store(<-held)
	if err := score(t, c, proved().requests[0]); err != nil || len(held) > 0 {
		t.Errorf("the standard wait was made again %d times: %v", len(held), err)
	}
}
