// Package problem has the errors that a gateway shows to its callers.
//
// It promises that their texts are short, and that none repeats what the stores say of themselves.
package problem

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// A Kind says what a caller should do about a problem. Each protocol has its own status for each.
// Its text is the code of the problems that have none of their own (docs/reference/api.md, "Errors").
type Kind string

// The kinds. NoRoom says that the request is new and was not recorded. After Unavailable it may have been.
const (
	Invalid       Kind = "malformed"
	NoToken       Kind = "no_valid_token"
	Forbidden     Kind = "forbidden"
	NotFound      Kind = "not_found"
	WrongMethod   Kind = "method_not_allowed"
	TooSlow       Kind = "body_too_slow"
	Conflict      Kind = "conflict"
	RequestFailed Kind = "request_failed"
	NotListed     Kind = "version_not_listed"
	TooLarge      Kind = "too_large"
	Unprovable    Kind = "unprovable"
	NoRoom        Kind = "busy"
	Unavailable   Kind = "unavailable"
)

// A Problem is an error that is fit to be shown to the caller.
type Problem struct {
	Kind       Kind
	Code       string // for programs: it never changes, as Detail may
	Detail     string
	RetryAfter time.Duration
	// These are as in an api.Problem.
	ExpiredUntil time.Time
	ExpiredLines int
	LostLines    int
	Revision     string
	After        *int64
}

// The codes of what was never accepted, or has expired.
const NoRequest, NoJob = "no_such_request", "no_such_job"

func (p *Problem) Error() string { return p.Detail }

// New formats a problem, and cuts its text short if that is long.
func New(kind Kind, format string, args ...any) *Problem {
	const maxDetail = 1024 // it may quote the caller
	detail := fmt.Sprintf(format, args...)
	if len(detail) > maxDetail {
		detail = detail[:maxDetail] + "…"
	}
	return &Problem{Kind: kind, Code: string(kind), Detail: detail}
}

// WithCode tells a new problem from others of its kind, where a caller would act differently.
func (p *Problem) WithCode(code string) *Problem {
	p.Code = code
	return p
}

// Malformed refuses what could not be read, and quotes err.
func Malformed(err error) *Problem { return New(Invalid, "%v", err) }

// Busy refuses a request that is known to be new.
func Busy(why string, retryAfter time.Duration) *Problem {
	p := New(NoRoom, "busy: %s, and it was not recorded", why)
	p.RetryAfter = retryAfter
	return p
}

// Failed answers a call that wants the result of a request which has failed.
func Failed(status store.Status) *Problem {
	return New(RequestFailed, "request %s failed: %s", status.Header.Key.ID, status.Failure)
}

// Explain turns any error into what the caller is told. What the stores say of
// themselves is for the log only.
func Explain(err error) *Problem {
	if p, ok := errors.AsType[*Problem](err); ok {
		return p
	}
	switch {
	case errors.Is(err, store.ErrWentBack):
		return New(Unavailable, "the stores wait for an operator; send it again later")
	case errors.Is(err, store.ErrGivenUp):
		return New(RequestFailed, "the outcome is lost, as the operator has recorded in the log; send the request again under another ID").WithCode(api.OutcomeLost)
	case errors.Is(err, store.ErrExpired):
		return New(NotFound, "%v", store.ErrExpired).WithCode(NoRequest)
	case errors.Is(err, keyring.ErrErased): // as in a new cluster that has given the name a token, and then taken a backup
		return New(NoToken, "this token's tenant has been erased")
	case errors.Is(err, store.ErrFormat):
		return New(Unavailable, "the cluster is being upgraded, and its operator has yet to finish `sliceproof store migrate`; send it again later")
	case errors.Is(err, store.ErrFull):
		return New(Unavailable, "the stores have no room for new work; send it again later").WithCode("storage_full")
	case errors.Is(err, store.ErrUnavailable), errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return New(Unavailable, "the stores could not be reached in time; send it again")
	}
	return New(Unavailable, "this gateway could not get a trustworthy answer from the stores; send it again")
}
