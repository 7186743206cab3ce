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
	"slices"
	"strconv"
	"time"

	"github.com/sliceproof/sliceproof/receipt"
)

// A call is one HTTP exchange.
type call struct {
	w      http.ResponseWriter
	r      *http.Request
	limits *limits

	tenant string        // empty without a valid token
	wait   time.Duration // how long it may wait for an outcome
	status int           // as sent
	held   []func()      // each gives back a part of a share

	saturated receipt.Saturations // of the request that the call submitted
}

// take takes n of s until the call ends.
func (c *call) take(s *share, n int) bool {
	if !s.take(c.tenant, n) {
		return false
	}
	c.held = append(c.held, func() { s.give(c.tenant, n) })
	return true
}

func (c *call) release() {
	for _, give := range c.held {
		give()
	}
}

// boundStream deals with what one HTTP/2 connection can hold and a thousand others
// could not: bodies that nobody will read, and refusals that the caller won't.
func (c *call) boundStream(paid bool) {
	if !paid || c.r.Method == http.MethodGet {
		c.r.Body.Close()
	}
	if paid {
		return
	}
	if !c.limits.unpaid.take("", 1) {
		panic(http.ErrAbortHandler) // resets the stream
	}
	c.held = append(c.held, func() { c.limits.unpaid.give("", 1) })
}

// storeContext bounds one errand to the stores.
func (c *call) storeContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(c.r.Context(), storeTime)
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
		return 0, problemf(http.StatusBadRequest, "wait: must be a number of seconds, not negative")
	}
	return time.Duration(min(seconds, maxWait.Seconds()) * float64(time.Second)), nil
}

// firstBodyBytes hold a claim of a thousand floats.
const firstBodyBytes = 24 << 10

var errTooLarge = problemf(http.StatusRequestEntityTooLarge, "body: larger than %d bytes", maxBody)

// withBody calls use with the request's body. The tenant is charged for it as it
// arrives, so that a body which is announced and never sent costs nothing, and
// only until use returns, so that a wait holds none.
func (c *call) withBody(use func(body []byte) error) error {
	if c.r.ContentLength > maxBody {
		return errTooLarge
	}
	source, err := decompress(c.r)
	if err != nil {
		return err
	}
	var body []byte
	charged := 0
	defer func() { c.limits.bodies.give(c.tenant, charged) }()
	for err == nil {
		if len(body) == cap(body) {
			more := max(len(body), firstBodyBytes)
			if !c.limits.bodies.take(c.tenant, more) {
				return errCrowded
			}
			charged += more
			body = slices.Grow(body, more)
		}
		var n int
		n, err = source.Read(body[len(body):cap(body)])
		if body = body[:len(body)+n]; len(body) > maxBody {
			return errTooLarge
		}
	}
	if err != io.EOF {
		return unreadable(err)
	}
	return use(body)
}

func decompress(r *http.Request) (source io.Reader, err error) {
	switch encoding := r.Header.Get("Content-Encoding"); encoding {
	case "", "identity":
		return r.Body, nil
	case "gzip":
		source, err = gzip.NewReader(io.LimitReader(r.Body, maxBody))
	case "deflate":
		source, err = zlib.NewReader(io.LimitReader(r.Body, maxBody))
	default:
		return nil, problemf(http.StatusBadRequest, "Content-Encoding: %q is neither gzip nor deflate", encoding)
	}
	if err != nil {
		return nil, unreadable(err)
	}
	return source, nil
}

func unreadable(err error) *problem {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return problemf(http.StatusBadRequest, "body: it did not arrive in time")
	}
	return problemf(http.StatusBadRequest, "body: %v", err)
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
	http.NewResponseController(c.w).SetWriteDeadline(time.Now().Add(writeTime))
	c.w.WriteHeader(status)
	for _, part := range parts {
		c.w.Write(part)
	}
	// Here, a caller who doesn't read is still charged for the call.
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
