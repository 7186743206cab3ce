// Package problem has the errors that a gateway shows to its callers.
//
// It promises that their texts are short, and that none repeats what the stores say of themselves.
package problem

import (
	"cmp"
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
	Code       string // for programs: it never changes, as Detail may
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
	return &Problem{Status: status, Code: cmp.Or(codes[status], "error"), Detail: detail}
}

// codes has the code of each status, for the problems that are given none of their own (docs/reference/api.md, "Errors").
var codes = map[int]string{
	http.StatusBadRequest:            "malformed",
	http.StatusUnauthorized:          "no_valid_token",
	http.StatusForbidden:             "forbidden",
	http.StatusNotFound:              "not_found",
	http.StatusMethodNotAllowed:      "method_not_allowed",
	http.StatusRequestTimeout:        "body_too_slow",
	http.StatusConflict:              "conflict",
	http.StatusGone:                  "request_failed",
	http.StatusPreconditionFailed:    "version_not_listed",
	http.StatusRequestEntityTooLarge: "too_large",
	http.StatusUnprocessableEntity:   "unprovable",
	http.StatusTooManyRequests:       "busy",
	http.StatusServiceUnavailable:    "unavailable",
}

// WithCode tells a new problem from others of its status, where a caller would act differently.
func (p *Problem) WithCode(code string) *Problem {
	p.Code = code
	return p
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
	case errors.Is(err, store.ErrWentBack):
		return New(http.StatusServiceUnavailable, "the stores wait for an operator; send it again later")
	case errors.Is(err, store.ErrFull):
		return New(http.StatusServiceUnavailable, "the stores have no room for new work; send it again later").WithCode("storage_full")
	case errors.Is(err, store.ErrUnavailable), errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return New(http.StatusServiceUnavailable, "the stores could not be reached in time; send it again")
	}
	return New(http.StatusServiceUnavailable, "this gateway could not get a trustworthy answer from the stores; send it again")
}
