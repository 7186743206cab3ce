package bucket

import (
	"bufio"
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"
)

// silence is how long a call may go without a byte sent or received.
const silence = 10 * time.Second

type silenceKey struct{}

// dateKey holds the place for an answer's Date header.
type dateKey struct{}

// Again returns the context for a read that has been tried in vain for some time. A proxy may send nothing until it has the whole of
// a large object, so the next call may be silent for that long too.
func Again(ctx context.Context, spent time.Duration) context.Context {
	return context.WithValue(ctx, silenceKey{}, min(spent, 5*silence))
}

var errSilent = errors.New("it has stopped answering")

// A watchedTransport ends a call whose bytes have stopped moving, and refuses an answer that is not the bucket's own.
type watchedTransport struct{ http.RoundTripper }

func (t watchedTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(r.Context())
	more, _ := ctx.Value(silenceKey{}).(time.Duration)
	watchdog := time.AfterFunc(silence+more, func() { cancel(errSilent) })
	end := func() { watchdog.Stop(); cancel(nil) }
	r = r.WithContext(ctx)
	if r.Body != nil && r.Body != http.NoBody {
		r.Body = body{moving{r.Body, watchdog}, r.Body.Close}
	}
	response, err := t.RoundTripper.RoundTrip(r)
	if err != nil {
		end()
		return nil, err
	}
	watchdog.Reset(silence)
	raw := response.Body
	buffered := bufio.NewReader(moving{raw, watchdog})
	response.Body = body{buffered, func() error { defer end(); return raw.Close() }}
	if !isOwn(r, response, buffered) {
		response.Body.Close()
		return nil, fmt.Errorf("the answer %q is not a bucket's, and may be a proxy's", response.Status)
	}
	if date, wanted := ctx.Value(dateKey{}).(*string); wanted {
		*date = response.Header.Get("Date")
	}
	return response, nil
}

type body struct {
	io.Reader
	close func() error
}

func (b body) Close() error { return b.close() }

// moving puts off a watchdog at each read.
type moving struct {
	io.Reader
	watchdog *time.Timer
}

func (m moving) Read(p []byte) (int, error) {
	n, err := m.Reader.Read(p)
	m.watchdog.Reset(silence)
	return n, err
}

// isOwn checks the answers that the S3 client would believe by their status alone: that an object is missing, exists
// or was written, and that a folder has no more names. An object that is read has its checksum.
func isOwn(r *http.Request, response *http.Response, content *bufio.Reader) bool {
	switch status := response.StatusCode; {
	case r.Method == http.MethodHead:
		return true
	case status == http.StatusNotFound, status == http.StatusPreconditionFailed:
		return rootElement(content) == "Error"
	case status/100 == 2 && r.Method == http.MethodPut && !r.URL.Query().Has("retention"):
		return response.Header.Get("ETag") != ""
	case status/100 == 2 && r.URL.Query().Has("list-type"):
		return rootElement(content) == "ListBucketResult"
	case status/100 == 2 && r.URL.Query().Has("versions"):
		return rootElement(content) == "ListVersionsResult"
	}
	return true
}

// rootElement names an XML document's first element, or returns "". It consumes nothing.
func rootElement(content *bufio.Reader) string {
	beginning, _ := content.Peek(1024)
	for decoder := xml.NewDecoder(bytes.NewReader(beginning)); ; {
		token, err := decoder.Token()
		if err != nil {
			return ""
		}
		if element, ok := token.(xml.StartElement); ok {
			return element.Name.Local
		}
	}
}
