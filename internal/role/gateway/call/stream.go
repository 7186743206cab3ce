package call

// This file is for bodies and answers that are too long to hold.

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
)

// StreamBody returns the body as it arrives, after any decompression. It fails with tooLarge once more than so many bytes have been sent,
// and its other errors are problems too. It reads nothing before it is read, so a client that expects "100 Continue" can be refused first.
func (c *Call) StreamBody(most int64, tooLarge error) (io.Reader, error) {
	if c.long = true; c.R.ContentLength > most {
		return nil, tooLarge
	}
	return &longBody{c: c, sent: io.LimitedReader{R: c.body(), N: most + 1}, tooLarge: tooLarge, until: time.Now().Add(limit.UploadTime)}, nil
}

// Upload is the body as it is sent, for as long as it keeps coming, and its sender's token works. So it may be of any length.
func (c *Call) Upload() io.Reader { return tokenChecked{c.body(), c} }

type tokenChecked struct {
	source io.Reader
	c      *Call
}

func (r tokenChecked) Read(p []byte) (int, error) {
	if err := r.c.CheckToken(); err != nil {
		return 0, err
	}
	return r.source.Read(p)
}

type longBody struct {
	c        *Call
	sent     io.LimitedReader
	tooLarge error
	until    time.Time
	source   io.Reader // nil until the first read
}

func (b *longBody) Read(p []byte) (n int, err error) {
	switch encoding := b.c.R.Header.Get("Content-Encoding"); {
	case b.source != nil:
	case encoding == "" || encoding == "identity":
		b.source = &b.sent
	default:
		inflated, err := decompress(encoding, bufio.NewReaderSize(&b.sent, limit.BodyStep))
		if err != nil {
			return 0, err
		}
		b.source = inTurns{inflated, b.c}
	}
	switch n, err = b.source.Read(p); {
	case b.sent.N == 0:
		return 0, b.tooLarge
	case time.Now().After(b.until):
		return 0, Unreadable(os.ErrDeadlineExceeded)
	case err != nil && err != io.EOF:
		return 0, Unreadable(err)
	}
	return n, err
}

// StreamBytes is about what a Stream holds, besides its longest item.
const StreamBytes = 128 << 10

// A Stream is a 200 that is sent as it is made.
type Stream struct {
	// Unsent is for the handler to append to.
	Unsent []byte

	c           *Call
	contentType string
}

// Stream sends nothing yet, so the handler can still refuse the call.
func (c *Call) Stream(contentType string) *Stream { return &Stream{c: c, contentType: contentType} }

var errLeft = problem.New(problem.Unavailable, "the answer was not read in time")

// Spill is Flush, once enough is unsent.
func (s *Stream) Spill() error {
	if len(s.Unsent) < StreamBytes/2 {
		return nil
	}
	return s.Flush()
}

// Flush sends all that is unsent, unless the caller's token has ended meanwhile.
func (s *Stream) Flush() error {
	if err := s.c.CheckToken(); err != nil {
		return err
	}
	if s.c.Status == 0 {
		s.c.begin(http.StatusOK, s.contentType)
	}
	control := http.NewResponseController(s.c.W)
	if s.c.allowWriting(); errors.Join(s.c.writeSteps(s.Unsent), control.Flush()) != nil {
		return errLeft
	}
	control.SetWriteDeadline(time.Now().Add(s.c.Wait + limit.WriteTime)) // which in HTTP/2 would end a wait too
	s.Unsent = s.Unsent[:0]
	return nil
}

// End ends the stream, given the handler's error. After all that came before it, an error breaks the
// connection off, so that no client takes a part for the whole.
func (s *Stream) End(err error) error {
	if err == nil || len(s.Unsent) > 0 {
		err = cmp.Or(err, s.Flush())
	}
	if err != nil && s.c.Status != 0 {
		s.c.BrokenOff = true
	}
	return err
}
