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
		if err != nil {
			return reply, err
		}
		reply, err = callJSON(ctx, c, following(change, last.Revision), isIt)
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
