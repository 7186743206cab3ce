package gateway

import (
	"compress/gzip"
	"compress/zlib"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/gateway/quota"
)

// A call is one HTTP exchange.
type call struct {
	w      http.ResponseWriter
	r      *http.Request
	limits *limits

	tenant string        // empty without a valid token
	wait   time.Duration // how long it may wait for an outcome
	status int           // as sent

	// The tenant is charged for the call until it ends, and for its body only until that has been dealt with.
	charge, bodyCharge quota.Charge
	counted            *atomic.Int64 // among the calls or the waits, if at all
}

func newCall(w http.ResponseWriter, r *http.Request, l *limits, tenant string) *call {
	return &call{w: w, r: r, limits: l, tenant: tenant, charge: l.budget.Charge(tenant), bodyCharge: l.budget.Charge(tenant)}
}

func (c *call) release() {
	c.charge.Release()
	c.bodyCharge.Release()
	if c.counted != nil {
		c.counted.Add(-1)
	}
}

// storeContext limits the time that one step of a call may wait for the stores.
func (c *call) storeContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(c.r.Context(), limit.StoreTime)
}

// headerSize estimates the memory that a request's head takes.
func headerSize(r *http.Request) int {
	size := 2*len(r.RequestURI) + len(r.Host)
	for name, values := range r.Header {
		for _, value := range values {
			size += len(name) + len(value) + 64
		}
	}
	return size
}

func parseWait(r *http.Request) (time.Duration, error) {
	if r.URL.RawQuery == "" || !r.URL.Query().Has("wait") {
		return 0, nil
	}
	seconds, err := strconv.ParseFloat(r.URL.Query().Get("wait"), 64)
	if err != nil || !(seconds >= 0) {
		return 0, problem.New(http.StatusBadRequest, "wait: must be a number of seconds, not negative")
	}
	return time.Duration(min(seconds, limit.MaxWait.Seconds()) * float64(time.Second)), nil
}

var errTooLarge = problem.New(http.StatusRequestEntityTooLarge,
	"body: larger than %d bytes, or than %d for a submission that has a Content-Length and is not compressed",
	limit.MaxBody, limit.MaxSubmission)

// inflaterBytes is the state of a decompressor.
const inflaterBytes = 64 << 10

// readBody charges the request's body to bodyCharge, and then reads it. A body whose size is
// not known is charged as the largest. With no room, it is thrown away and the error is errCrowded.
func (c *call) readBody(p quota.Priority) ([]byte, error) {
	most := int64(limit.MaxBody)
	if p == quota.Submission {
		most = limit.MaxSubmission
	}
	if c.r.ContentLength > most {
		return nil, errTooLarge
	}
	size, overhead := int(c.r.ContentLength), 0
	known := size >= 0 && c.r.Header.Get("Content-Encoding") == ""
	if !known {
		size, overhead = limit.MaxBody, limit.MaxBody+inflaterBytes // since it is gathered in pieces, and then copied
	}
	if !c.bodyCharge.Resize(size+overhead, p) {
		// A client that is still sending might otherwise see a broken pipe in place of the answer.
		io.CopyN(io.Discard, c.r.Body, most)
		return nil, errCrowded
	}
	if known {
		body := make([]byte, size)
		if _, err := io.ReadFull(c.r.Body, body); err != nil {
			return nil, unreadable(err)
		}
		return body, nil
	}
	source, err := decompress(c.r)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(io.LimitReader(source, limit.MaxBody+1))
	if err != nil {
		return nil, unreadable(err)
	}
	if len(body) > limit.MaxBody {
		return nil, errTooLarge
	}
	c.bodyCharge.Resize(cap(body), p)
	return body, nil
}

func decompress(r *http.Request) (source io.Reader, err error) {
	switch encoding := r.Header.Get("Content-Encoding"); encoding {
	case "", "identity":
		return r.Body, nil
	case "gzip":
		source, err = gzip.NewReader(io.LimitReader(r.Body, limit.MaxBody))
	case "deflate":
		source, err = zlib.NewReader(io.LimitReader(r.Body, limit.MaxBody))
	default:
		return nil, problem.New(http.StatusBadRequest, "Content-Encoding: %q is neither gzip nor deflate", encoding)
	}
	if err != nil {
		return nil, unreadable(err)
	}
	return source, nil
}

func unreadable(err error) *problem.Problem {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return problem.New(http.StatusBadRequest, "body: it did not arrive in time")
	}
	return problem.New(http.StatusBadRequest, "body: %v", err)
}

// send answers with the concatenation of parts, which it doesn't copy.
func (c *call) send(status int, contentType string, parts ...[]byte) {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	c.status = status
	c.w.Header().Set("Content-Type", contentType)
	c.w.Header().Set("Content-Length", strconv.Itoa(length))
	http.NewResponseController(c.w).SetWriteDeadline(time.Now().Add(limit.WriteTime))
	c.w.WriteHeader(status)
	for _, part := range parts {
		c.w.Write(part)
	}
	// Flush before returning, so that the call stays charged to its tenant for as long as the caller takes to
	// read.
	http.NewResponseController(c.w).Flush()
}

func (c *call) sendJSON(status int, v any) error {
	c.send(status, "application/json", encode(v))
	return nil
}

// encode is for this package's own types, all of whose numbers are finite.
func encode(v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return append(data, '\n')
}
