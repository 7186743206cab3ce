package call

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/sliceproof/sliceproof/internal/base/strictjson"
	"github.com/sliceproof/sliceproof/internal/role/gateway/caller"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
	"github.com/sliceproof/sliceproof/receipt"
)

var errTooLarge = problem.New(problem.TooLarge,
	"body: larger than %d bytes, or than %d for a submission that has a Content-Length and is not compressed",
	limit.MaxBody, limit.MaxSubmission)

// inflaterBytes is the state of a decompressor.
const inflaterBytes = 64 << 10

// ReadJSON reads a body for ParseJSON.
func (c *Call) ReadJSON(v any) error {
	body, err := c.ReadBody(quota.Brief)
	if err != nil {
		return err
	}
	return ParseJSON(body, v)
}

// ParseJSON parses a body that is one object. It refuses a field that v lacks, which may be a misspelt restriction.
func ParseJSON(body []byte, v any) error {
	if !json.Valid(body) || !utf8.Valid(body) || bytes.TrimSpace(body)[0] != '{' {
		return problem.New(problem.Invalid, "body: must be one JSON object")
	}
	fields := json.NewDecoder(bytes.NewReader(body))
	fields.DisallowUnknownFields()
	if err := fields.Decode(v); err != nil {
		return problem.New(problem.Invalid, "body: %v", err)
	}
	return checkFields(body)
}

// checkFields refuses what package json would pass over in a valid object: a null, and all but the last of a field's values.
func checkFields(object []byte) error {
	fields, seen := json.NewDecoder(bytes.NewReader(object)), map[string]bool{}
	for fields.Token(); fields.More(); {
		var value json.RawMessage
		key, _ := fields.Token()
		name := strings.ToLower(strings.ToUpper(key.(string)))
		if fields.Decode(&value); string(value) == "null" {
			return problem.New(problem.Invalid, "%s: must not be null; leave it out if there is none", name)
		} else if seen[name] {
			return problem.New(problem.Invalid, "%s: is given twice", name)
		}
		seen[name] = true
	}
	return nil
}

// ReadBody charges the request's body to BodyCharge, and then reads it. A body whose size is
// not known is charged as the largest. With no room, it is thrown away and the error is ErrCrowded.
// A body may take long, so the token is then checked again.
func (c *Call) ReadBody(p quota.Priority) ([]byte, error) {
	body, err := c.readBody(p)
	if err != nil {
		return nil, err
	}
	return body, c.CheckToken()
}

func (c *Call) readBody(p quota.Priority) ([]byte, error) {
	most := int64(limit.MaxBody)
	if p == quota.Submission {
		most = limit.MaxSubmission
	}
	length, encoding, err := c.describeBody()
	if err != nil {
		return nil, err
	}
	if length > most {
		return nil, errTooLarge
	}
	size, overhead := int(length), 0
	known := size >= 0 && encoding == ""
	if !known {
		size, overhead = limit.MaxBody, limit.MaxBody+inflaterBytes // since it is gathered in pieces, and then copied
	}
	if !c.BodyCharge.Resize(size+overhead, p) {
		c.DiscardBody()
		return nil, caller.ErrCrowded
	}
	if known {
		body := make([]byte, size)
		if _, err := io.ReadFull(c.body(), body); err != nil {
			return nil, Unreadable(err)
		}
		return body, c.checkEnd()
	}
	sent := c.body()
	if c.GRPC {
		sent = io.LimitReader(sent, length)
	}
	body, err := readAll(sent)
	if err == nil {
		err = c.checkEnd()
	}
	if err == nil && encoding != "" && encoding != "identity" {
		err = c.Inflate(func() error {
			source, err := decompress(encoding, bytes.NewReader(body))
			if err == nil {
				body, err = readAll(inTurns{source, c})
			}
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	c.BodyCharge.Resize(cap(body), p)
	return body, nil
}

// body returns the request's body, whose time begins again whenever another limit.BodyStep bytes have come. It also does so once the
// gateway has spent a second between reads, as on a job that inflates a thousandfold, since that is not the sender's slowness.
func (c *Call) body() io.Reader { return &steadyBody{c: c, left: time.Now()} }

type steadyBody struct {
	c    *Call
	read int           // since its time began
	away time.Duration // likewise
	left time.Time     // when the last read returned, unless it was the body's end
}

func (b *steadyBody) Read(p []byte) (int, error) {
	// This comes before a read, since a deadline that was set after the body's end would cut the call's wait short.
	if !b.left.IsZero() {
		b.away += time.Since(b.left)
	}
	if b.read >= limit.BodyStep || b.away >= time.Second {
		b.read, b.away = 0, 0
		http.NewResponseController(b.c.W).SetReadDeadline(time.Now().Add(limit.BodyTime))
	}
	n, err := b.c.R.Body.Read(p)
	b.read += n
	b.c.Tab.Moved(n)
	if b.left = (time.Time{}); err == nil {
		b.left = time.Now()
	}
	return n, err
}

// inTurns has the bytes of an inflated body take turns, as if they had been sent as they are.
type inTurns struct {
	source io.Reader
	c      *Call
}

func (r inTurns) Read(p []byte) (int, error) {
	n, err := r.source.Read(p)
	if r.c.TakeTurn != nil {
		r.c.TakeTurn(time.Duration(n) * limit.ByteWork)
	}
	return n, err
}

func readAll(source io.Reader) ([]byte, error) {
	body, err := io.ReadAll(io.LimitReader(source, limit.MaxBody+1))
	if err != nil {
		return nil, Unreadable(err)
	}
	if len(body) > limit.MaxBody {
		return nil, errTooLarge
	}
	return body, nil
}

// DiscardBody returns once the body has been sent. A client that is still sending might
// otherwise see a broken pipe in place of the answer.
func (c *Call) DiscardBody() { io.CopyN(io.Discard, c.body(), limit.MaxSubmission) }

func decompress(encoding string, compressed io.Reader) (source io.Reader, err error) {
	switch encoding {
	case "gzip":
		source, err = gzip.NewReader(compressed)
	case "deflate":
		body := bufio.NewReader(compressed) // of which zlib then reads only its stream
		source, err = zlib.NewReader(body)
		source = io.MultiReader(source, mustEnd{body})
	default:
		return nil, problem.New(problem.Invalid, "Content-Encoding: %q is neither gzip nor deflate", encoding)
	}
	if err != nil {
		return nil, Unreadable(err)
	}
	return source, nil
}

// mustEnd gives no bytes, and an error unless its body has ended.
type mustEnd struct{ body io.ByteReader }

func (m mustEnd) Read([]byte) (int, error) {
	if _, err := m.body.ReadByte(); err != nil {
		return 0, err
	}
	return 0, errors.New("it goes on after the end of its deflate stream: compress it as one")
}

// Unreadable is the problem of a body that could not be read.
func Unreadable(err error) *problem.Problem {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return problem.New(problem.TooSlow, "body: it did not arrive in time")
	}
	return problem.New(problem.Invalid, "body: %v", err)
}

// ParseRequest reads a request file, and refuses it with a problem.
func ParseRequest(file []byte) (*receipt.Request, error) {
	if err := CheckObjects(file); err != nil {
		return nil, problem.Malformed(err)
	}
	request, err := receipt.ParseRequest(file)
	if err != nil {
		return nil, problem.Malformed(err)
	}
	return request, nil
}

// CheckObjects holds a body to fewer tensors than a file may have, since a gateway parses many at once.
func CheckObjects(json []byte) error {
	if err := strictjson.CheckObjects(json, 4096); err != nil {
		return fmt.Errorf("body: %w", err)
	}
	return nil
}
