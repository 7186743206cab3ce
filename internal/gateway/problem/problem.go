// Package problem has the errors that a gateway shows to its callers.
//
// It promises that their texts are short, and that none repeats what the stores say of themselves.
package problem

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/sliceproof/sliceproof/internal/store"
)

// A Problem is an error that is fit to be shown to the caller.
type Problem struct {
	Status     int
	Detail     string
	RetryAfter time.Duration
}

func (p *Problem) Error() string { return p.Detail }

// New formats a problem, and cuts its text short if that is long.
func New(status int, format string, args ...any) *Problem {
	const maxDetail = 1024 // it may quote the caller
	detail := fmt.Sprintf(format, args...)
	if len(detail) > maxDetail {
		detail = detail[:maxDetail] + "…"
	}
	return &Problem{Status: status, Detail: detail}
}

// Malformed is a 400 that quotes err.
func Malformed(err error) *Problem { return New(http.StatusBadRequest, "%v", err) }

// Busy refuses a request that is known to be new.
func Busy(why string, retryAfter time.Duration) *Problem {
	p := New(http.StatusTooManyRequests, "busy: %s, and it was not recorded", why)
	p.RetryAfter = retryAfter
	return p
}

// Failed answers a call that wants the result of a request which has failed.
func Failed(status store.Status) *Problem {
	return New(http.StatusGone, "request %s failed: %s", status.Header.Key.ID, status.Failure)
}

// Explain turns any error into what the caller is told. What the stores say of
// themselves is for the log only.
func Explain(err error) *Problem {
	if p, ok := errors.AsType[*Problem](err); ok {
		return p
	}
	switch {
	case errors.Is(err, store.ErrFull):
		return New(http.StatusServiceUnavailable, "the stores have no room for new work; send it again later")
	case errors.Is(err, store.ErrUnavailable), errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return New(http.StatusServiceUnavailable, "the stores could not be reached in time; send it again")
	}
	return New(http.StatusServiceUnavailable, "this gateway could not get a trustworthy answer from the stores; send it again")
}
