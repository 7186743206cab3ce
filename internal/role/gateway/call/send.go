package call

import (
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/receipt"
)

// Send answers with the concatenation of parts, which it doesn't copy, unless the tenant has no room for them.
// Even a part that calls share is charged, since a slow reader keeps it after the cache has let it go.
func (c *Call) Send(status int, contentType string, parts ...[]byte) error {
	size := 0
	for _, part := range parts {
		size += cap(part)
	}
	err := c.Hold(size)
	if err == nil {
		c.write(status, contentType, parts...)
	}
	return err
}

func (c *Call) write(status int, contentType string, parts ...[]byte) {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	if !c.GRPC {
		c.W.Header().Set("Content-Length", strconv.Itoa(length))
	}
	c.begin(status, contentType)
	for _, part := range parts {
		if c.writeSteps(part) != nil {
			return
		}
	}
	// Flush before returning, so that the call stays charged to its tenant for as long as the caller takes to
	// read.
	http.NewResponseController(c.W).Flush()
}

func (c *Call) begin(status int, contentType string) {
	c.Status = status
	c.W.Header().Set("Content-Type", contentType)
	c.allowWriting()
	c.W.WriteHeader(status)
}

func (c *Call) allowWriting() {
	http.NewResponseController(c.W).SetWriteDeadline(time.Now().Add(limit.WriteTime))
}

// writeSteps has the deadline follow progress. An answer that was cut short would only be asked for again.
func (c *Call) writeSteps(data []byte) error {
	c.Tab.Moved(len(data))
	for step := range slices.Chunk(data, limit.WriteStep) {
		if _, err := c.W.Write(step); err != nil {
			return err
		}
		if len(data) > limit.WriteStep {
			c.allowWriting()
		}
	}
	return nil
}

// SendJSON answers with v, as Send does.
func (c *Call) SendJSON(status int, v any) error {
	return c.Send(status, "application/json", Encode(v))
}

// Encode is for the gateway's own types, all of whose numbers are finite.
func Encode(v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return append(data, '\n')
}

var statuses = map[problem.Kind]int{
	problem.Invalid:       http.StatusBadRequest,
	problem.NoToken:       http.StatusUnauthorized,
	problem.Forbidden:     http.StatusForbidden,
	problem.NotFound:      http.StatusNotFound,
	problem.WrongMethod:   http.StatusMethodNotAllowed,
	problem.TooSlow:       http.StatusRequestTimeout,
	problem.Conflict:      http.StatusConflict,
	problem.RequestFailed: http.StatusGone,
	problem.NotListed:     http.StatusPreconditionFailed,
	problem.TooLarge:      http.StatusRequestEntityTooLarge,
	problem.Unprovable:    http.StatusUnprocessableEntity,
	problem.NoRoom:        http.StatusTooManyRequests,
	problem.Unavailable:   http.StatusServiceUnavailable,
}

// SendProblem answers with a refusal or an error.
func (c *Call) SendProblem(p *problem.Problem) {
	switch p.Kind {
	case problem.NoToken:
		c.W.Header().Set("WWW-Authenticate", "Bearer")
	case problem.NoRoom, problem.Unavailable:
		seconds := max(1, (p.RetryAfter+time.Second-1)/time.Second)
		c.W.Header().Set("Retry-After", strconv.Itoa(int(seconds)))
	}
	if c.GRPC {
		c.sendStatus(p)
		return
	}
	// Many clients read nothing until they have sent everything, and would see a broken pipe in place of the refusal.
	// So answer at once, and then read the rest of the body.
	if (p.Kind == problem.TooLarge || c.long) && c.R.ProtoMajor == 1 {
		c.W.Header().Set("Connection", "close")
		http.NewResponseController(c.W).EnableFullDuplex()
		defer io.CopyN(io.Discard, c.body(), limit.MaxDrained)
	}
	status := statuses[p.Kind]
	c.write(status, "application/problem+json", Encode(api.Problem{
		Type: "about:blank", Title: http.StatusText(status), Status: status, Code: p.Code, Detail: p.Detail, Error: p.Detail,
		ExpiredUntil: p.ExpiredUntil, ExpiredLines: p.ExpiredLines, LostLines: p.LostLines, After: p.After, Revision: p.Revision,
	}))
}

// NoteSaturated names in a header the values that were clamped, if there are any.
func (c *Call) NoteSaturated(saturated receipt.Saturations) {
	if len(saturated) > 0 {
		c.W.Header().Set(api.HeaderSaturated, saturated.String())
	}
}
