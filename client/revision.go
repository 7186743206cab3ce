package client

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"strings"

	"github.com/sliceproof/sliceproof/internal/api"
)

// makeChange is callJSON for an admin's change of a model or an account. Every attempt names the revision that it follows, so one
// that is held up can't undo what is done after makeChange has returned.
func makeChange[T any](ctx context.Context, c *Client, kind, name string, change call, isIt func(T) bool) (reply T, _ error) {
	const mostRivals = 50
	read := call{method: http.MethodGet, path: "/v1/admin/revisions/" + kind + "?name=" + url.QueryEscape(name)}
	for rivals := 0; ; rivals++ {
		last, err := callJSON(ctx, c, read, func(api.Revision) bool { return true })
		if err != nil && !errors.Is(err, ErrNotFound) { // as release 0.2.0 answers
			return reply, err
		}
		reply, err = callJSON(ctx, c, following(change, last.Revision), isIt)
		if refusal, ok := errors.AsType[*Error](err); ok && refusal.revision != "" { // as when only a gateway of that release was asked for one
			reply, err = callJSON(ctx, c, following(change, refusal.revision), isIt)
		}
		if refusal, ok := errors.AsType[*Error](err); ok && strings.HasPrefix(refusal.Detail, "revision: is no parameter") {
			return callJSON(ctx, c, change, isIt) // during an upgrade, one gateway may give a revision that another doesn't know
		}
		if rivals == mostRivals || !errors.Is(err, &Error{Status: http.StatusPreconditionFailed}) {
			return reply, err
		}
	}
}

// following adds a revision to a call's query, which unlike a header no proxy drops.
func following(change call, revision string) call {
	separator := "?"
	if strings.Contains(change.path, "?") {
		separator = "&"
	}
	if revision != "" {
		change.path += separator + "revision=" + url.QueryEscape(revision)
	}
	return change
}
