// Package rpc makes and answers the calls between nodes, over mutual TLS.
//
// It promises that a handler runs only for a caller whose certificate has one of the roles that its
// Method lists, and that a replaced store is shut out, as is whoever has a retired authority's certificate.
// It may import cluster and pki.
package rpc

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
)

// A Method is one call between nodes: who may make it, and what goes each way.
// Declare it once, as a package variable that both ends use.
//
// Messages are plain Go values sent as CBOR, which carries bytes as they are and
// whose decoder is built for hostile input.
type Method[Request, Reply any] struct {
	Path    string
	Callers []cluster.Role
	// MaxRequest and MaxReply bound the encoded messages. Zero means 1 MiB.
	MaxRequest, MaxReply int64
}

const defaultMaxMessage = 1 << 20

// An Error is a handler's error as its caller sees it. Errors with the same Code
// match under errors.Is, so a sentinel declared as an *Error survives the trip,
// wrapped or not. Any other error arrives with an empty Code.
type Error struct{ Code, Message string }

func (e *Error) Error() string { return e.Message }

func (e *Error) Is(target error) bool {
	t, ok := target.(*Error)
	return ok && t.Code != "" && t.Code == e.Code
}

var (
	ErrForbidden = &Error{"forbidden", "this certificate's role may not make that call"}
	ErrMalformed = &Error{"malformed", "malformed or oversized message"}
)

// BytesSent and BytesReceived count this process's messages, as caller and as handler.
var BytesSent, BytesReceived atomic.Int64

// Handle registers the method's handler.
func (m Method[Request, Reply]) Handle(mux *http.ServeMux, h func(context.Context, pki.Identity, *Request) (*Reply, error)) {
	serve := func(r *http.Request) (*Reply, error) {
		from := Caller(r)
		if !slices.Contains(m.Callers, from.Role) {
			return nil, ErrForbidden
		}
		var request Request
		if err := receive(r.Body, r.ContentLength, m.MaxRequest, &request); err != nil {
			return nil, err
		}
		return h(r.Context(), from, &request)
	}
	mux.HandleFunc("POST "+m.Path, func(w http.ResponseWriter, r *http.Request) {
		reply, err := serve(r)
		if err != nil {
			Refuse(w, err)
		} else {
			respond(w, http.StatusOK, reply)
		}
	})
}

// Refuse answers a call with an error, as if its handler had returned that.
func Refuse(w http.ResponseWriter, err error) {
	sent, status := &Error{Message: err.Error()}, http.StatusUnprocessableEntity
	if coded, ok := errors.AsType[*Error](err); ok {
		sent.Code = coded.Code
	}
	if sent.Is(ErrForbidden) {
		status = http.StatusForbidden
	}
	respond(w, status, sent)
}

func respond(w http.ResponseWriter, status int, message any) {
	pieces, size := encodeMessage(message)
	w.Header().Set("Content-Type", "application/cbor")
	w.Header().Set("Content-Length", strconv.Itoa(size))
	w.WriteHeader(status)
	for _, piece := range pieces {
		n, _ := w.Write(piece) // the caller notices if this fails
		BytesSent.Add(int64(n))
	}
}

// A Dialer reaches peers. Credentials are one, and may be wrapped to add something to every call.
type Dialer interface {
	Client(to cluster.Peer) *http.Client
}

// Call makes the call once. It has no time limit but that of ctx.
func (m Method[Request, Reply]) Call(ctx context.Context, c Dialer, to cluster.Peer, request *Request) (*Reply, error) {
	return m.Prepare(request)(ctx, c, to)
}

// Prepare encodes a request, which it never reads again, for any number of calls.
func (m Method[Request, Reply]) Prepare(request *Request) func(context.Context, Dialer, cluster.Peer) (*Reply, error) {
	body := Encode(request)
	return func(ctx context.Context, c Dialer, to cluster.Peer) (*Reply, error) { return m.Send(ctx, c, to, body) }
}

// Encoded is a request as it is sent.
type Encoded[Request any] []byte

// Encode never reads the request again.
func Encode[Request any](request *Request) Encoded[Request] {
	pieces, _ := encodeMessage(request)
	body := pieces[0]
	for _, piece := range pieces[1:] {
		body = append(body, piece...)
	}
	return body
}

// Send is Call for a request that has been encoded.
func (m Method[Request, Reply]) Send(ctx context.Context, c Dialer, to cluster.Peer, body Encoded[Request]) (*Reply, error) {
	response, err := post(ctx, c, to, m.Path, bytes.NewReader(body))
	if response != nil {
		BytesSent.Add(int64(len(body)))
	}
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var reply Reply
	if err := receive(response.Body, response.ContentLength, m.MaxReply, &reply); err != nil {
		return nil, fmt.Errorf("%s: %w", to.Name, err)
	}
	return &reply, nil
}

// Post makes a call whose request and reply are too long to hold. Its handler must check the Caller's role, and answer an
// error with Refuse.
func Post(ctx context.Context, c Dialer, to cluster.Peer, path string, body io.Reader) (io.ReadCloser, error) {
	response, err := post(ctx, c, to, path, body)
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

// post returns a refusal as its error, beside a response that has been closed.
func post(ctx context.Context, c Dialer, to cluster.Peer, path string, body io.Reader) (*http.Response, error) {
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+to.Addr+path, body)
	if err != nil {
		return nil, err
	}
	response, err := c.Client(to).Do(r)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", to.Name, err)
	}
	if response.StatusCode == http.StatusOK {
		return response, nil
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotFound {
		return response, fmt.Errorf("%s: %s: %s", to.Name, path, response.Status)
	}
	var refusal Error
	if receive(response.Body, response.ContentLength, 0, &refusal) != nil {
		return response, fmt.Errorf("%s: %s: %s", to.Name, path, response.Status)
	}
	return response, &refusal
}

func receive(r io.Reader, length, limit int64, v any) error {
	if length < 0 || length > cmp.Or(limit, defaultMaxMessage) {
		return fmt.Errorf("%w: %d bytes", ErrMalformed, length)
	}
	// Memory follows the bytes that arrive, not the length that is claimed.
	body := make([]byte, 0, min(length, defaultMaxMessage))
	for int64(len(body)) < length {
		if more := int(min(length-int64(len(body)), 3*int64(len(body)))); more > 0 {
			body = append(make([]byte, 0, len(body)+more), body...) // with no room to spare, since it may be kept
		}
		end := int(min(length, int64(cap(body))))
		if _, err := io.ReadFull(r, body[len(body):end]); err != nil {
			return err
		}
		body = body[:end]
	}
	BytesReceived.Add(length)
	if err := decodeMessage(body, v); err != nil {
		return fmt.Errorf("%w: %v", ErrMalformed, err)
	}
	return nil
}
