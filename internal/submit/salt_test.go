package submit_test

import (
	"bytes"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/submit"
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

func TestNoKeyIsMadeForAJobThatWasBegun(t *testing.T) {
	for name, c := range map[string]struct{ marked, sent bool }{"new": {}, "in its folder": {marked: true}, "elsewhere": {sent: true}} {
		var sent atomic.Int32
		out := t.TempDir()
		url := operator(t, history(1), signers, func(w http.ResponseWriter, r *http.Request) bool {
			return c.sent && answering(http.MethodGet, "/0", http.StatusAccepted)(w, r) || counting(&sent)(w, r)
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
