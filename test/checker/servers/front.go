//go:build linux

package servers

import (
	"encoding/base64"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"strings"
	"sync/atomic"
)

// A Front is a proxy before a Bucket, which can make that fail. It sees only the calls that are made to its own URL.
type Front struct {
	URL   string
	Close func() error
	// Fetched counts the bytes that the bucket has sent.
	Fetched atomic.Int64
	// SlowDowns is how many of the next writes get S3's answer to a caller that is too fast.
	SlowDowns atomic.Int64

	mode   atomic.Int32
	bucket httputil.ReverseProxy
}

// A Mode is how a Front treats calls.
type Mode int32

const (
	Faithful Mode = iota
	Refusing
	Silent
	// Forgetful confirms each write as the bucket would, and drops it.
	Forgetful
	// NoWholePacks refuses to give a whole pack, so that a restored store can serve from a backup, but can't copy it.
	NoWholePacks
)

func (m Mode) String() string {
	return [...]string{"faithful", "refusing", "silent", "forgetful", "no whole packs"}[m]
}

// StartFront listens on a free port of a host.
func (b Bucket) StartFront(host string) (*Front, error) {
	listener, err := net.Listen("tcp", host+":0")
	if err != nil {
		return nil, err
	}
	f := &Front{URL: strings.Replace(b.URL(), b.address(), listener.Addr().String(), 1)}
	f.bucket = httputil.ReverseProxy{
		// The call's Host stays, since its signature covers that.
		Rewrite:        func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", b.address() },
		ModifyResponse: func(r *http.Response) error { f.Fetched.Add(max(r.ContentLength, 0)); return nil },
		Transport:      &http.Transport{},
		ErrorLog:       log.New(io.Discard, "", 0),
	}
	server := &http.Server{Handler: f}
	go server.Serve(listener)
	f.Close = server.Close
	return f, nil
}

// Set applies to the calls that begin from now on.
func (f *Front) Set(m Mode) { f.mode.Store(int32(m)) }

func (f *Front) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch mode := Mode(f.mode.Load()); {
	case mode == Refusing:
		w.WriteHeader(http.StatusServiceUnavailable)
	case mode == NoWholePacks && strings.Contains(r.URL.Path, "/packs/") && r.Header.Get("Range") == "":
		w.WriteHeader(http.StatusForbidden)
	case r.Method == http.MethodPut && f.SlowDowns.Add(-1) >= 0:
		w.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprint(w, "<Error><Code>SlowDown</Code></Error>")
	case mode == Silent:
		io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	case mode == Forgetful && r.Method == http.MethodPut:
		io.Copy(io.Discard, r.Body)
		sum, _ := base64.StdEncoding.DecodeString(r.Header.Get("Content-MD5"))
		w.Header().Set("ETag", fmt.Sprintf(`"%x"`, sum))
	default:
		f.bucket.ServeHTTP(w, r)
	}
}
