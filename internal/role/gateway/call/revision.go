package call

// An admin's call may be held up on its way, and arrive after later ones. So its sender first asks for the revision of what it is about
// to change, and the call is refused if that has changed since. A revision is the hash of a state, and a random part that names the call.

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"strings"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
)

func digest(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:10])
}

func revisionOf(state string) string { return digest(state) + digest(rand.Text()) }

// SendRevision answers with that of a state.
func (c *Call) SendRevision(state string) error {
	return c.SendJSON(http.StatusOK, api.Revision{Revision: revisionOf(state)})
}

// ErrOvertaken refuses a call whose revision is out of date.
var ErrOvertaken = problem.New(problem.NotListed, "another change has been made since that revision, so this one was not").WithCode("overtaken")

// CheckRevision refuses a call that has the revision of another state.
func (c *Call) CheckRevision(state string) error {
	if revision, given := c.query.Text("revision"); given && !strings.HasPrefix(revision, digest(state)) {
		return ErrOvertaken
	}
	return nil
}

// ChangeID is the same in every attempt that has one revision, and is otherwise new.
func (c *Call) ChangeID() string {
	return digest(cmp.Or(c.query.values.Get("revision"), rand.Text()))
}

// NeedRevision is for a change that would give back what has been taken away. Without a revision it might be older than that.
func (c *Call) NeedRevision(state string) error {
	if _, given := c.query.Text("revision"); given {
		return nil
	}
	revision := revisionOf(state)
	refusal := problem.New(problem.Invalid,
		"revision: missing; this call would undo a restriction, so it must show that it came later: upgrade your client, or add ?revision=%s", revision)
	refusal.Revision = revision
	return refusal
}
