package rpc

import (
	"net/http"
	"strings"

	"github.com/sliceproof/sliceproof/internal/node/release"
)

// Every call and every reply says which releases its sender works with, and either end refuses one that it can't. The calls
// that every node answers are exempt, since they are how an operator finds such a node.

const releaseHeader = "Sliceproof-Release"

// ErrRelease means that two nodes' releases can't work together.
var ErrRelease = &Error{Code: "release", Message: "the releases can't work together"}

func isCommon(r *http.Request) bool { return strings.HasPrefix(r.URL.Path, "/cluster/") }

// checkRelease logs a refusal too, since most callers only try again.
func (c *Credentials) checkRelease(peer string, header http.Header) error {
	err := release.Check(peer, header.Get(releaseHeader))
	if err == nil {
		return nil
	}
	c.mismatched.Do(func() { c.log.Error("a node of another release is refused", "error", err) })
	return &Error{ErrRelease.Code, err.Error()}
}

// CallEarlierReleases lets an operator's calls reach the nodes of any release. It must come before the first call, and is only for
// preparing a migration, whose few calls have never changed.
func (c *Credentials) CallEarlierReleases() { c.callsEarlier = true }

// A released transport tells one peer of this node's release, and checks the peer's.
type released struct {
	next  http.RoundTripper
	owner *Credentials
	peer  string
}

func (t released) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	if t.owner.callsEarlier {
		r.Header.Set(releaseHeader, release.WidestSpan)
		return t.next.RoundTrip(r)
	}
	r.Header.Set(releaseHeader, release.Span)
	response, err := t.next.RoundTrip(r)
	if err != nil || isCommon(r) {
		return response, err
	}
	if err := t.owner.checkRelease(t.peer, response.Header); err != nil {
		response.Body.Close()
		return nil, err
	}
	return response, nil
}
