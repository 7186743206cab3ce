package submit_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/tool/submit"
	"github.com/sliceproof/sliceproof/receipt"
)

// saltless is a job whose request gets its salt from the job's key.
func saltless(t *testing.T, url, out string, saltKey *client.SaltKey) submit.Job {
	j, r := job(t, url, "", out), *proved().requests[0]
	r.Salt = nil
	j.Input, j.Config.SaltKey = bytes.NewReader(must(r.MarshalJSON())), saltKey
	return j
}

// counting refuses each submission, and counts them.
func counting(sent *atomic.Int32) func(http.ResponseWriter, *http.Request) bool {
	return func(w http.ResponseWriter, r *http.Request) bool {
		refused := answering(http.MethodPut, "", http.StatusBadRequest)(w, r)
		if refused {
			sent.Add(1)
		}
		return refused
	}
}

func TestAFolderKeepsToItsSaltKey(t *testing.T) {
	var sent atomic.Int32
	url, out := operator(t, history(1), signers, counting(&sent)), t.TempDir()
	first, second := &client.SaltKey{1}, &client.SaltKey{2}
	must(saltless(t, url, out, first).Run(t.Context()))
	if _, err := saltless(t, url, out, second).Run(t.Context()); err == nil || sent.Load() != 1 {
		t.Errorf("with another key it sent %d more: %v", sent.Load()-1, err)
	}
	must(saltless(t, url, out, first).Run(t.Context()))

	otherTenant, ownSalts := saltless(t, url, out, second), job(t, url, "", out, 0)
	otherTenant.Config.Tenant = "bob"
	must(otherTenant.Run(t.Context()))
	must(ownSalts.Run(t.Context()))
}

func TestARunFindsTheKeyThatWasMadeWhileItWaited(t *testing.T) {
	var sent atomic.Int32
	url, out, made := operator(t, history(1), signers, counting(&sent)), t.TempDir(), &client.SaltKey{1}
	second := saltless(t, url, out, nil)
	second.ReadSaltKey = func() (*client.SaltKey, error) { return made, nil }
	must(saltless(t, url, out, made).Run(t.Context()))
	if _, err := second.Run(t.Context()); err != nil || sent.Load() != 2 {
		t.Errorf("%d were sent: %v", sent.Load(), err)
	}
}

func TestNoKeyIsMadeForAJobThatWasBegun(t *testing.T) {
	for name, c := range map[string]struct{ marked, sent bool }{"new": {}, "in its folder": {marked: true}, "elsewhere": {sent: true}} {
		var sent atomic.Int32
		out := t.TempDir()
		url := operator(t, history(1), signers, func(w http.ResponseWriter, r *http.Request) bool {
			return c.sent && knowing(w, r, []string{"0"}) || counting(&sent)(w, r)
		})
		if c.marked {
			must(saltless(t, url, out, &client.SaltKey{1}).Run(t.Context()))
			sent.Store(0)
		}
		j, made := saltless(t, url, out, nil), false
		j.NewSaltKey = func() (*client.SaltKey, error) { made = true; return &client.SaltKey{2}, nil }
		_, err := j.Run(t.Context())
		if begun := c.marked || c.sent; begun != (err != nil) || begun == made || begun == (sent.Load() > 0) {
			t.Errorf("%s: %v; it made a key: %v; it sent %d", name, err, made, sent.Load())
		}
	}
}

// knowing answers a call that asks which IDs are spent.
func knowing(w http.ResponseWriter, r *http.Request, ids []string) bool {
	return r.URL.Path == "/v1/known" && json.NewEncoder(w).Encode(api.Known{IDs: ids}) == nil
}

// remembering is a gateway that has accepted some requests, and scores none. It counts the new IDs that it is sent.
func remembering(accepted map[string]*receipt.Request, spent *atomic.Int32) func(http.ResponseWriter, *http.Request) bool {
	return func(w http.ResponseWriter, r *http.Request) bool {
		id, ok := strings.CutPrefix(r.URL.Path, "/v1/requests/")
		first := accepted[id]
		switch {
		case !ok:
			return len(accepted) > 0 && knowing(w, r, slices.Collect(maps.Keys(accepted)))
		case strings.HasSuffix(id, "/receipt"):
			refuse(w, http.StatusGone)
		case first == nil:
			spent.Add(1)
			refuse(w, http.StatusBadRequest)
		case r.Method == http.MethodPut:
			body, _ := io.ReadAll(r.Body)
			if sent, err := receipt.ParseRequest(body); err != nil || sent.Fingerprint() != first.Fingerprint() {
				refuse(w, http.StatusConflict)
				break
			}
			card := proved().card
			json.NewEncoder(w).Encode(api.Outcome{ModelCommitment: card.Commitment(), InputCommitment: must(card.Quantize(first)).Commitment()})
		}
		return true
	}
}

// The folder is new each time, as it is in Python.
func TestAJobThatWasBegunGoesOnOnlyUnderItsKey(t *testing.T) {
	const count = 200
	first, second := &client.SaltKey{1}, &client.SaltKey{2}
	for name, c := range map[string]struct {
		sent    map[int]*client.SaltKey
		key     *client.SaltKey
		goingOn bool
	}{
		"a new job":                    {nil, second, true},
		"its own key":                  {map[int]*client.SaltKey{0: first, 1: first}, first, true},
		"its own key, and a conflict":  {map[int]*client.SaltKey{0: second, 1: first}, first, true},
		"another key":                  {map[int]*client.SaltKey{0: first, 1: first}, second, false},
		"no key, and new claims first": {map[int]*client.SaltKey{count - 1: first}, nil, false},
	} {
		var input bytes.Buffer
		accepted := map[string]*receipt.Request{}
		for i := range count {
			r := *proved().requests[0]
			r.ID, r.Salt = fmt.Sprint("claim-", i), nil
			input.Write(must(r.MarshalJSON()))
			if key := c.sent[i]; key != nil {
				r.Salt, accepted[r.ID] = key.Salt("alice", r.ID), &r
			}
		}
		var spent atomic.Int32
		out := t.TempDir()
		j := job(t, operator(t, history(), signers, remembering(accepted, &spent)), "", out)
		j.Input, j.Config.SaltKey = &input, c.key
		j.NewSaltKey = func() (*client.SaltKey, error) { return second, nil }
		_, err := j.Run(t.Context())
		marks := must(filepath.Glob(filepath.Join(out, "salted-*")))
		if c.goingOn != (err == nil) || c.goingOn != (spent.Load() > 0) || c.goingOn != (len(marks) > 0) {
			t.Errorf("%s: %v; it spent %d IDs, and left the marks %v", name, err, spent.Load(), marks)
		}
	}
}

func TestNewClaimsDoNotHideThatAJobWasBegunUnderAnotherKey(t *testing.T) {
	const count = 200
	var input bytes.Buffer
	r := *proved().requests[0]
	for i := range count {
		r.ID, r.Salt = fmt.Sprint("claim-", i), nil
		input.Write(must(r.MarshalJSON()))
	}
	r.Salt = (&client.SaltKey{1}).Salt("alice", r.ID)
	var spent atomic.Int32
	j := job(t, operator(t, history(), signers, remembering(map[string]*receipt.Request{r.ID: &r}, &spent)), "", t.TempDir())
	j.Input, j.Config.SaltKey = &input, &client.SaltKey{2}
	if _, err := j.Run(t.Context()); err == nil || spent.Load() > 0 {
		t.Errorf("it spent %d IDs under a second key: %v", spent.Load(), err)
	}
}

func TestARateLimitDoesNotStopTheFirstRun(t *testing.T) {
	var asked, sent atomic.Int32
	url := operator(t, history(1), signers, func(w http.ResponseWriter, r *http.Request) bool {
		return asked.Add(1) == 1 && answering(http.MethodPost, "/known", http.StatusTooManyRequests)(w, r) || counting(&sent)(w, r)
	})
	j := saltless(t, url, t.TempDir(), nil)
	j.Config.Patience = time.Minute
	j.NewSaltKey = func() (*client.SaltKey, error) { return &client.SaltKey{2}, nil }
	if _, err := j.Run(t.Context()); err != nil || sent.Load() != 1 {
		t.Errorf("it sent %d: %v", sent.Load(), err)
	}
}

func TestTheFirstRefusalIsTheOneThatIsReported(t *testing.T) {
	url := operator(t, history(1), signers, answering(http.MethodPost, "", http.StatusUnauthorized))
	var input []byte
	for i := range 2*api.MaxWanted + 1 {
		r := *proved().requests[0]
		r.ID, r.Salt = fmt.Sprint("claim-", i), nil
		input = append(input, must(r.MarshalJSON())...)
	}
	for range 50 {
		j := saltless(t, url, t.TempDir(), &client.SaltKey{1})
		j.Input = bytes.NewReader(input)
		if _, err := j.Run(t.Context()); !errors.Is(err, &client.Error{Status: http.StatusUnauthorized}) {
			t.Fatal(err)
		}
	}
}
