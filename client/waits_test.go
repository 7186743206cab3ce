package client_test

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/receipt"
)

// crowded returns a client that has so many waits open that any more will share a
// call, which answer is given.
func crowded(t *testing.T, answer func(http.ResponseWriter, api.Wanted), others ...string) *client.Client {
	var held sync.WaitGroup
	c := connect(append(others, (&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set(api.HeaderAfter, "7")
		switch {
		case strings.Contains(r.URL.Path, "held"):
			held.Done()
			<-r.Context().Done()
		case r.Method == http.MethodPost:
			if r.URL.Query().Get("card") != "omit" {
				t.Error("each outcome would bring the card")
			}
			var wanted api.Wanted
			json.NewDecoder(r.Body).Decode(&wanted)
			answer(w, wanted)
		default:
			return false
		}
		return true
	}}).start(t))...)
	for range 32 {
		held.Add(1)
		go c.Wait(t.Context(), client.Submission{ID: "held", ModelName: "fraud", Model: proved().card.Commitment()})
	}
	held.Wait()
	return c
}

func score(t *testing.T, c *client.Client, request *receipt.Request) error {
	submission, err := c.Submit(t.Context(), request)
	if err == nil {
		_, err = c.Wait(t.Context(), client.StillNew(submission))
	}
	return err
}

func decision(id string, row int) api.Decision {
	r := proved().batch.Tree(proved().card).Receipt(row)
	hash := receipt.Digest(sha256.Sum256(r.Proof))
	r.Proof = nil
	return api.Decision{ID: id, Receipt: r.Bytes(), Proof: &hash}
}

func TestManyWaitsShareACall(t *testing.T) {
	var told atomic.Int32
	c := crowded(t, func(w http.ResponseWriter, wanted api.Wanted) {
		if wanted.After < 7 {
			t.Errorf("asked from %d", wanted.After)
		}
		// One at a time, so that the rest must be asked for again.
		id := wanted.IDs[0]
		d := decision(id, int(id[0]-'0'))
		switch told.Add(1); id {
		case "1":
			d = decision(id, 5)
		case "2":
			d = api.Decision{ID: id, Error: "too late"}
		}
		json.NewEncoder(w).Encode(api.Decisions{After: wanted.After + 1, Outcomes: []api.Decision{d}})
	})
	var wg sync.WaitGroup
	for _, request := range proved().requests {
		wg.Go(func() {
			want := map[string]error{"1": client.ErrUnverified, "2": client.ErrFailed}[request.ID]
			if err := score(t, c, request); !errors.Is(err, want) {
				t.Errorf("request %s: got %v, want %v", request.ID, err, want)
			}
		})
	}
	if wg.Wait(); told.Load() != 8 {
		t.Errorf("%d outcomes came by the shared call", told.Load())
	}
}

func TestAWaitThatCannotBeSharedIsMadeAlone(t *testing.T) {
	c := crowded(t, func(w http.ResponseWriter, _ api.Wanted) { w.WriteHeader(http.StatusNotFound) })
	if err := score(t, c, proved().requests[0]); err != nil {
		t.Error(err)
	}
}

func TestAWithheldResultIsAskedForAlone(t *testing.T) {
	var asked atomic.Int32
	c := crowded(t, func(w http.ResponseWriter, wanted api.Wanted) {
		if asked.Add(1) > 1 {
			t.Error("it was asked for together again")
			w.WriteHeader(http.StatusNotFound)
		}
		json.NewEncoder(w).Encode(api.Decisions{After: wanted.After, Withheld: wanted.IDs})
	})
	if err := score(t, c, proved().requests[0]); err != nil {
		t.Error(err)
	}
}

func TestAFalseProofInASharedPollWaitsForNoGatewayThatIsDown(t *testing.T) {
	c := crowded(t, func(w http.ResponseWriter, wanted api.Wanted) {
		d := decision(wanted.IDs[0], 0)
		d.Proof[0] ^= 1
		json.NewEncoder(w).Encode(api.Decisions{After: wanted.After + 1, Outcomes: []api.Decision{d}})
	}, nobody)
	ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second) // which is less than its patience
	defer cancel()
	if _, err := c.Wait(ctx, client.StillNew(must(c.Submit(ctx, proved().requests[0])))); err != nil {
		t.Error(err)
	}
}

// With a call for each second's waits, the standard requests of a busy hour would fill the gateways.
func TestANewWaitIsAddedToTheTenantsPoll(t *testing.T) {
	held := make(chan struct{}, 100)
	c := crowded(t, func(w http.ResponseWriter, wanted api.Wanted) {
		switch {
		case len(wanted.IDs) == 2:
			if wanted.After != 7 {
				t.Errorf("the new one's outcome may come after segment 7, but it asked from %d", wanted.After)
			}
			json.NewEncoder(w).Encode(api.Decisions{After: 10, Outcomes: []api.Decision{decision("0", 0), decision("1", 1)}})
		case wanted.After == 7:
			json.NewEncoder(w).Encode(api.Decisions{After: 9})
		default:
			held <- struct{}{}
			<-t.Context().Done()
		}
	})
	first := make(chan error)
	go func() { first <- score(t, c, proved().requests[0]) }()
	<-held
	if err := errors.Join(score(t, c, proved().requests[1]), <-first); err != nil || len(held) > 0 {
		t.Errorf("%d more calls were held: %v", len(held), err)
	}
}

// Each newcomer cuts short the call in progress, and a distant or crowded gateway has never begun to answer by then.
func TestNewWaitsDoNotCutAPollShortForEver(t *testing.T) {
	t.Parallel()
	const most = 20
	var cut atomic.Int32
	var c *client.Client
	var first client.Submission
	c = crowded(t, func(w http.ResponseWriter, wanted api.Wanted) {
		if !slices.Contains(wanted.IDs, first.ID) {
			<-t.Context().Done()
			return
		}
		if newcomer := client.StillNew(first); cut.Add(1) < most {
			newcomer.ID = fmt.Sprint("1-", cut.Load())
			go c.Wait(t.Context(), newcomer)
			time.Sleep(2 * time.Second)
		}
		json.NewEncoder(w).Encode(api.Decisions{After: wanted.After + 1, Outcomes: []api.Decision{decision(first.ID, 0)}})
	})
	first = must(c.Submit(t.Context(), proved().requests[0]))
	if _, err := c.Wait(t.Context(), client.StillNew(first)); err != nil || cut.Load() >= most {
		t.Errorf("it took %d calls: %v", cut.Load(), err)
	}
}
