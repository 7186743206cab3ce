package call

// This file is gRPC's framing of a unary call. A gRPC library would read the body itself, before it could be charged to a tenant.

import (
	"encoding/binary"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
)

const grpcType = "application/grpc"

// IsGRPC reports whether a request is a gRPC call whose messages are protocol buffers.
func IsGRPC(r *http.Request) bool {
	contentType := r.Header.Get("Content-Type")
	return r.ProtoMajor == 2 && (contentType == grpcType || contentType == grpcType+"+proto")
}

// describeBody returns the length of what is left to read, or -1, and its compression. In gRPC it reads those from the message's prefix.
func (c *Call) describeBody() (length int64, encoding string, _ error) {
	if !c.GRPC {
		return c.R.ContentLength, c.R.Header.Get("Content-Encoding"), nil
	}
	var prefix [5]byte
	if _, err := io.ReadFull(c.body(), prefix[:]); err != nil {
		return 0, "", Unreadable(err)
	}
	if prefix[0] != 0 {
		if encoding = c.R.Header.Get("Grpc-Encoding"); encoding != "gzip" && encoding != "deflate" {
			return 0, "", problem.New(problem.Invalid, "grpc-encoding: must be gzip or deflate for a compressed message")
		}
	}
	return int64(binary.BigEndian.Uint32(prefix[1:])), encoding, nil
}

// checkEnd refuses a second message, which its sender would take to be answered.
func (c *Call) checkEnd() error {
	if !c.GRPC {
		return nil
	}
	switch _, err := io.CopyN(io.Discard, c.body(), 1); err {
	case io.EOF:
		return nil
	case nil:
		return problem.New(problem.Invalid, "body: must be one message")
	default:
		return Unreadable(err)
	}
}

// SendMessage answers a gRPC call, as Send does.
func (c *Call) SendMessage(m proto.Message) error {
	data, err := proto.Marshal(m)
	if err == nil {
		err = c.Send(http.StatusOK, grpcType, binary.BigEndian.AppendUint32([]byte{0}, uint32(len(data))), data)
	}
	if err == nil {
		c.setTrailer("Grpc-Status", "0")
	}
	return err
}

func (c *Call) setTrailer(name, value string) { c.W.Header().Set(http.TrailerPrefix+name, value) }

// grpcStatuses gives RESOURCE_EXHAUSTED only to busy, so that a client may send again on it.
var grpcStatuses = map[problem.Kind]int{
	problem.Invalid:       3,  // INVALID_ARGUMENT
	problem.TooSlow:       4,  // DEADLINE_EXCEEDED
	problem.NotFound:      5,  // NOT_FOUND
	problem.Conflict:      6,  // ALREADY_EXISTS
	problem.Forbidden:     7,  // PERMISSION_DENIED
	problem.NoRoom:        8,  // RESOURCE_EXHAUSTED
	problem.NotListed:     9,  // FAILED_PRECONDITION
	problem.Unprovable:    9,  // FAILED_PRECONDITION
	problem.RequestFailed: 10, // ABORTED
	problem.TooLarge:      11, // OUT_OF_RANGE
	problem.WrongMethod:   12, // UNIMPLEMENTED
	problem.Unavailable:   14, // UNAVAILABLE
	problem.NoToken:       16, // UNAUTHENTICATED
}

// sendStatus is SendProblem in gRPC. The metrics still count the call under the status that HTTP would have given it.
func (c *Call) sendStatus(p *problem.Problem) {
	status, known := grpcStatuses[p.Kind]
	if !known {
		status = 2 // UNKNOWN, since 0 is success
	}
	c.write(http.StatusOK, grpcType)
	c.Status = statuses[p.Kind]
	c.setTrailer("Grpc-Status", strconv.Itoa(status))
	c.setTrailer("Grpc-Message", url.PathEscape(p.Detail))
	c.setTrailer("Sliceproof-Code", p.Code)
	if seconds := c.W.Header().Get("Retry-After"); seconds != "" {
		c.setTrailer("Retry-After", seconds)
	}
}
