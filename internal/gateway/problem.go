package gateway

import (
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/gateway/problem"
)

var (
	errNoToken   = problem.New(http.StatusUnauthorized, "send a valid token as \"Authorization: Bearer TOKEN\"")
	errUnsure    = problem.New(http.StatusServiceUnavailable, "this gateway can't check that token now; send it to another")
	errNoRequest = problem.New(http.StatusNotFound, "you have no request with that ID")
	errCrowded   = problem.New(http.StatusServiceUnavailable,
		"you have too many calls in progress at this gateway; send it again")
)

func (c *call) sendProblem(p *problem.Problem) {
	switch p.Status {
	case http.StatusUnauthorized:
		c.w.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		seconds := max(1, (p.RetryAfter+time.Second-1)/time.Second)
		c.w.Header().Set("Retry-After", strconv.Itoa(int(seconds)))
	}
	// Many clients read nothing until they have sent everything, and would see a broken pipe in place of the 413.
	// So answer at once, and then read the rest of the body.
	if p.Status == http.StatusRequestEntityTooLarge && c.r.ProtoMajor == 1 {
		c.w.Header().Set("Connection", "close")
		http.NewResponseController(c.w).EnableFullDuplex()
		defer io.CopyN(io.Discard, c.r.Body, limit.MaxModel)
	}
	c.send(p.Status, "application/problem+json", encode(api.Problem{
		Type: "about:blank", Title: http.StatusText(p.Status), Status: p.Status, Detail: p.Detail, Error: p.Detail,
	}))
}
