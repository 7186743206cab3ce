package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/store"
)

// A problem is an error that is fit to be shown to the caller.
type problem struct {
	status     int
	detail     string
	retryAfter time.Duration
}

func (p *problem) Error() string { return p.detail }

func problemf(status int, format string, args ...any) *problem {
	const maxDetail = 1024 // it may quote the caller
	detail := fmt.Sprintf(format, args...)
	if len(detail) > maxDetail {
		detail = detail[:maxDetail] + "…"
	}
	return &problem{status: status, detail: detail}
}

func malformed(err error) *problem { return problemf(http.StatusBadRequest, "%v", err) }

// busy refuses a request that is known to be new.
func busy(why string, retryAfter time.Duration) *problem {
	p := problemf(http.StatusTooManyRequests, "busy: %s, and it was not recorded", why)
	p.retryAfter = retryAfter
	return p
}

var (
	errNoRoom    = busy("you have too much in progress at this gateway", 0)
	errNoToken   = problemf(http.StatusUnauthorized, "send a valid token as \"Authorization: Bearer TOKEN\"")
	errNoRequest = problemf(http.StatusNotFound, "you have no request with that ID")
	errConflict  = problemf(http.StatusConflict, "that ID was accepted with other values, another salt or another model name; the first request stands")
	errCrowded   = problemf(http.StatusServiceUnavailable, "you have too many calls in progress at this gateway; send it again")
)

// explain turns any error into what the caller is told. What the stores say of
// themselves is for the log only.
func explain(err error) *problem {
	if p, ok := errors.AsType[*problem](err); ok {
		return p
	}
	switch {
	case errors.Is(err, store.ErrFull):
		return problemf(http.StatusServiceUnavailable, "the stores have no room for new work; send it again later")
	case errors.Is(err, store.ErrUnavailable), errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return problemf(http.StatusServiceUnavailable, "the stores could not be reached in time; send it again")
	}
	return problemf(http.StatusServiceUnavailable, "this gateway could not get a trustworthy answer from the stores; send it again")
}

func (c *call) sendProblem(p *problem) {
	switch p.status {
	case http.StatusUnauthorized:
		c.w.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		seconds := max(1, (p.retryAfter+time.Second-1)/time.Second)
		c.w.Header().Set("Retry-After", strconv.Itoa(int(seconds)))
	}
	// Many clients read nothing until they have sent everything, and would see a
	// broken pipe in place of the 413. So answer at once, and then hear them out.
	if p.status == http.StatusRequestEntityTooLarge && c.r.ProtoMajor == 1 {
		c.w.Header().Set("Connection", "close")
		http.NewResponseController(c.w).EnableFullDuplex()
		defer io.CopyN(io.Discard, c.r.Body, maxModel)
	}
	c.send(p.status, "application/problem+json", encode(api.Problem{
		Type: "about:blank", Title: http.StatusText(p.status), Status: p.status, Detail: p.detail, Error: p.detail,
	}))
}
