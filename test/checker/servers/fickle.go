//go:build linux

package servers

import (
	"bytes"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A Fickle is a proxy before a Locked bucket. It shows the faults that no caller can cause: a locked version that is lost or damaged, and a wrong clock.
type Fickle struct {
	*Locked // with the proxy's URL
	Close   func()
	// Ahead is how far the bucket's clock now is, in nanoseconds.
	Ahead atomic.Int64

	fates     sync.Map // the Fate of each version's ID
	aheadAt   sync.Map // what Ahead was as each version was written
	intercept atomic.Pointer[Interceptor]
	bucket    httputil.ReverseProxy
}

// A Fate is what has become of a version.
type Fate string

const (
	Sound   Fate = ""
	Lost    Fate = "lost"
	Damaged Fate = "damaged"
)

// An Interceptor may hold a call up, answer it, or pass it on any number of times.
type Interceptor func(w http.ResponseWriter, r *http.Request, bucket http.Handler)

// StartFickle listens on loopback. Its ETags in listings are no hashes, as in a bucket that is encrypted with KMS.
func (l *Locked) StartFickle() *Fickle {
	_, endpoint, _ := strings.Cut(l.URL, "endpoint=")
	endpoint, _, _ = strings.Cut(endpoint, "&")
	target, _ := url.Parse(endpoint)
	f := &Fickle{}
	f.bucket = httputil.ReverseProxy{
		Rewrite:        func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", target.Host },
		ModifyResponse: f.change,
		Transport:      &http.Transport{MaxIdleConnsPerHost: 32},
		ErrorLog:       log.New(io.Discard, "", 0),
	}
	server := httptest.NewServer(f)
	f.Locked, f.Close = &Locked{strings.Replace(l.URL, endpoint, server.URL, 1), l.Client}, func() { server.CloseClientConnections(); server.Close() }
	return f
}

// Doom gives a version its fate, until the next call for that version.
func (f *Fickle) Doom(version string, fate Fate) { f.fates.Store(version, fate) }

// Intercept applies to the calls that begin from now on. It takes nil.
func (f *Fickle) Intercept(i Interceptor) { f.intercept.Store(&i) }

// HoldManifest holds up the next write of a manifest. It closes held once that has come.
func (f *Fickle) HoldManifest() (held <-chan struct{}, release func()) {
	come, released := make(chan struct{}), make(chan struct{})
	var taken atomic.Bool
	f.Intercept(func(w http.ResponseWriter, r *http.Request, bucket http.Handler) {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/manifests/") && !taken.Swap(true) {
			close(come)
			<-released
		}
		bucket.ServeHTTP(w, r)
	})
	return come, sync.OnceFunc(func() { close(released) })
}

func (f *Fickle) fate(version string) Fate {
	fate, _ := f.fates.Load(version)
	known, _ := fate.(Fate)
	return known
}

func (f *Fickle) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if f.fate(r.URL.Query().Get("versionId")) == Lost {
		w.WriteHeader(http.StatusNotFound)
		io.WriteString(w, "<Error><Code>NoSuchVersion</Code></Error>")
	} else if i := f.intercept.Load(); i != nil && *i != nil {
		(*i)(w, r, &f.bucket)
	} else {
		f.bucket.ServeHTTP(w, r)
	}
}

var (
	listedVersion = regexp.MustCompile(`(?s)<Version>.*?</Version>`)
	listedID      = regexp.MustCompile(`<VersionId>(.*?)</VersionId>`)
	listedDate    = regexp.MustCompile(`<LastModified>(.*?)</LastModified>`)
	listedETag    = regexp.MustCompile(`<ETag>.*?</ETag>`)
)

func (f *Fickle) change(answer *http.Response) error {
	ahead, query := time.Duration(f.Ahead.Load()), answer.Request.URL.Query()
	answer.Header.Set("Date", time.Now().Add(ahead).UTC().Format(http.TimeFormat))
	if answer.Request.Method == http.MethodPut && !query.Has("retention") {
		f.aheadAt.Store(answer.Header.Get("X-Amz-Version-Id"), ahead)
	}
	isDamaged := f.fate(query.Get("versionId")) == Damaged && !query.Has("retention")
	if answer.Request.Method != http.MethodGet || answer.StatusCode/100 != 2 || !isDamaged && !query.Has("versions") {
		return nil
	}
	body, err := io.ReadAll(answer.Body)
	if answer.Body.Close(); isDamaged && len(body) > 0 {
		body[len(body)/2] ^= 1
	} else {
		body = listedVersion.ReplaceAllFunc(body, f.changeListed)
	}
	answer.Body, answer.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	answer.Header.Set("Content-Length", strconv.Itoa(len(body)))
	return err
}

func (f *Fickle) changeListed(entry []byte) []byte {
	id := string(listedID.FindSubmatch(entry)[1])
	if f.fate(id) == Lost {
		return nil
	}
	if ahead, known := f.aheadAt.Load(id); known {
		date, _ := time.Parse(time.RFC3339, string(listedDate.FindSubmatch(entry)[1]))
		entry = listedDate.ReplaceAllLiteral(entry, []byte("<LastModified>"+date.Add(ahead.(time.Duration)).Format(time.RFC3339Nano)+"</LastModified>"))
	}
	return listedETag.ReplaceAllLiteral(entry, []byte("<ETag>"+id+"</ETag>"))
}
