//go:build linux

package external_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
)

// hang is a limit that only ends a test which would otherwise wait for good.
const hang = 2 * time.Minute

// proxied returns a configuration whose bucket is behind a proxy. That passes on each call that answer leaves alone.
func proxied(t testing.TB, config *cluster.Config, answer func(http.ResponseWriter, *http.Request) bool) *cluster.Config {
	_, endpoint, _ := strings.Cut(config.External.Blobs, "endpoint=")
	onward := httputil.NewSingleHostReverseProxy(must(url.Parse(endpoint)))
	onward.ErrorLog = log.New(io.Discard, "", 0)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !answer(w, r) {
			onward.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	behind := *config
	behind.External = new(*config.External)
	behind.External.Blobs = strings.Replace(config.External.Blobs, endpoint, proxy.URL, 1) + "&region=us-east-1"
	return &behind
}

// failing returns a configuration whose calls about some objects get a proxy's error.
func failing(t *testing.T, config *cluster.Config, part string) *cluster.Config {
	return proxied(t, config, func(w http.ResponseWriter, r *http.Request) bool {
		fails := strings.Contains(r.URL.Path, part)
		if fails {
			w.WriteHeader(http.StatusBadGateway)
		}
		return fails
	})
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > hang {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func bucketOf(config *cluster.Config) *bucket.Bucket {
	return must(bucket.Open(config.External.Blobs, config.Cluster, bucket.Once))
}

func TestAProxysPageIsNotTheBucketsAnswer(t *testing.T) {
	t.Parallel()
	config := newConfig(t, shared.Primary)
	for _, status := range []int{http.StatusOK, http.StatusNotFound, http.StatusPreconditionFailed} {
		for _, page := range []string{"", "404 page not found", "<html><body>Welcome</body></html>"} {
			b := bucketOf(proxied(t, config, func(w http.ResponseWriter, r *http.Request) bool {
				w.Header().Set("Content-Type", "application/xml")
				w.WriteHeader(status)
				io.WriteString(w, page)
				return true
			}))
			_, got := b.Get(t.Context(), "name")
			_, listed := b.Next(t.Context(), "heads/", "")
			for call, err := range map[string]error{"Get": got, "Next": listed, "Create": b.Create(t.Context(), "name", nil)} {
				if err == nil || errors.Is(err, store.ErrNotFound) || errors.Is(err, bucket.ErrExists) {
					t.Errorf("%s took %d and %q for %v", call, status, page, err)
				}
			}
		}
	}
}

// A web server gives a static page the headers of an object, whatever the call's method was.
func TestAMaintenancePageIsNeitherAWriteNorDamage(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	check(bucketOf(config).Put(ctx, "sound", nil))
	for _, page := range []string{"", "<html>We will be back soon</html>"} {
		for _, only := range []string{"", "PUT"} { // the bucket may be back for the next call
			b := bucketOf(proxied(t, config, func(w http.ResponseWriter, r *http.Request) bool {
				if only != "" && r.Method != only {
					return false
				}
				w.Header().Set("ETag", `"d41d8cd98f00b204e9800998ecf8427e"`)
				http.ServeContent(w, httptest.NewRequest("GET", "/", nil), "page.html", time.Now(), strings.NewReader(page))
				return true
			}))
			calls := map[string]error{"Put": b.Put(ctx, "sound", []byte("new")), "Create": b.Create(ctx, "new", nil)}
			if only == "" {
				_, calls["Get"] = b.Get(ctx, "sound")
			}
			for call, err := range calls {
				if !errors.Is(err, bucket.ErrNoAnswer) {
					t.Errorf("%s took %q for %v", call, page, err)
				}
			}
		}
	}
}

// An encrypted bucket's ETag is not the object's hash.
func TestAWriteWithAnotherETagIsReadBack(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	check(bucketOf(proxied(t, config, func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == "PUT" {
			check(bucketOf(config).Put(t.Context(), "name", []byte("data")))
			w.Header().Set("ETag", `"other"`)
		}
		return r.Method == "PUT"
	})).Put(t.Context(), "name", []byte("data")))
}

func TestATransferThatStallsIsMadeAgain(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	data := make([]byte, 32<<20) // more than the sockets hold
	check(open(t, config).PutFile(t.Context(), store.Digest{}, "read", []byte("whole")))
	for method, call := range map[string]func(context.Context, store.Store) error{
		"GET": func(ctx context.Context, s store.Store) error {
			_, err := s.File(ctx, store.Digest{}, "read")
			return err
		},
		"PUT": func(ctx context.Context, s store.Store) error { return s.PutFile(ctx, store.Digest{}, "written", data) },
	} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			var stalled atomic.Bool
			s := open(t, proxied(t, config, func(w http.ResponseWriter, r *http.Request) bool {
				if stalled.Swap(true) {
					return false
				}
				if method == "GET" {
					w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
					io.WriteString(w, "half")
					http.NewResponseController(w).Flush()
				}
				<-t.Context().Done()
				return true
			}))
			ctx, cancel := context.WithTimeout(t.Context(), hang)
			defer cancel()
			if err := call(ctx, s); err != nil {
				t.Error(err)
			}
		})
	}
}

// An audit takes a segment for lost only if Reach succeeds.
func TestReachTellsAnOutageOfTheBucketFromLostObjects(t *testing.T) {
	t.Parallel()
	var status atomic.Int32
	config := found(t, shared.Primary)
	check(bucketOf(config).Put(t.Context(), "probe", nil))
	s := open(t, proxied(t, config, func(w http.ResponseWriter, r *http.Request) bool {
		if status.Load() == http.StatusOK && r.URL.Query().Has("list-type") { // so the object is damaged, and no page is in its place
			return false
		}
		switch code := int(status.Load()); code {
		case 0:
			return false
		case http.StatusNotFound:
			w.WriteHeader(code)
			io.WriteString(w, "<Error><Code>NoSuchKey</Code></Error>")
		default:
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			w.WriteHeader(code)
			w.Write(make([]byte, sha256.Size))
		}
		return true
	}))
	check(s.Reach(t.Context()))
	for code, reached := range map[int32]bool{http.StatusServiceUnavailable: false, http.StatusNotFound: true, http.StatusOK: true} {
		status.Store(code)
		if err := s.Reach(t.Context()); reached != (err == nil) {
			t.Errorf("with the status %d, Reach returned %v", code, err)
		}
	}
}

func TestFsckTakesNoOutageOfTheBucketForDamage(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	for _, first := range []string{marker(2), segment(2)} {
		for _, lasts := range []bool{false, true} {
			var began atomic.Bool
			s := open(t, proxied(t, config, func(w http.ResponseWriter, r *http.Request) bool {
				fails := strings.Contains(r.URL.Path, first) && !began.Swap(true) || lasts && began.Load()
				if fails {
					w.WriteHeader(http.StatusServiceUnavailable)
				}
				return fails
			}))
			f, err := s.Fsck(t.Context(), func(int, int) {})
			if lasts && !errors.Is(err, store.ErrUnavailable) || !lasts && (err != nil || len(f.Problems) > 0 || f.Outcomes != 4) {
				t.Errorf("with an outage at %s (lasting: %v), fsck gave %+v and %v", first, lasts, f, err)
			}
		}
	}
}

func TestAFaultThatSparesOtherObjectsIsNoDamage(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	cutShort := proxied(t, config, func(w http.ResponseWriter, r *http.Request) bool {
		cut := r.Method == "GET" && strings.Contains(r.URL.Path, segment(2))
		if cut {
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			io.WriteString(w, "the first bytes")
		}
		return cut
	})
	var checks sync.WaitGroup // since each waits half a minute
	for name, config := range map[string]*cluster.Config{"refused": failing(t, config, segment(2)), "cut short": cutShort} {
		s := open(t, config)
		checks.Go(func() {
			if f, err := s.Fsck(t.Context(), func(int, int) {}); !errors.Is(err, store.ErrUnavailable) {
				t.Errorf("with a segment that is %s, fsck gave %+v and %v", name, f, err)
			}
		})
	}
	checks.Wait()

	// An audit reads through an Examiner, and so does fsck for the models' files.
	check(bucketOf(config).Put(t.Context(), must(bucketOf(config).Next(t.Context(), segment(4), "")), []byte("another")))
	e := external.Examiner{Store: open(t, failing(t, config, "/card"))}
	_, wrong := e.Segment(t.Context(), 4)
	_, missing := e.File(t.Context(), store.Digest{}, "missing")
	soon, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, unanswered := e.File(soon, store.Digest{}, "card")
	for _, err := range []error{wrong, missing, unanswered} {
		if err == nil || errors.Is(err, store.ErrUnavailable) != (err == unanswered) {
			t.Errorf("an examiner says %v", err)
		}
	}
}

func TestTheStatusIsNotReadyWhileTheBucketRefusesWrites(t *testing.T) {
	t.Parallel()
	c := newCandidate(t, found(t, shared.Primary), "PUT")
	for _, refuses := range []bool{false, true, false} {
		c.cut.Store(refuses)
		eventually(t, "the status tells the truth", func() bool {
			h := c.Health(t.Context())
			if refuses && h.Ready {
				t.Fatal("it is ready")
			}
			return h.Ready != refuses && h.NoBucket == refuses && h.Stores[1].Phase == store.Serving // so that results are still read
		})
	}
}

// A gateway that follows the log marks its head, and allows that only a few seconds.
func TestAWriteIsNotStuckBecauseItsCallerAllowsLessThanWritesTake(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	b := bucketOf(proxied(t, config, func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == "PUT" {
			time.Sleep(2 * time.Second)
		}
		return false
	}))
	check(b.Put(t.Context(), "slow", nil))
	for range 10 {
		b.Get(t.Context(), "slow")
		soon, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		b.Create(soon, marker(1), nil)
		cancel()
	}
	if stuck := b.Stuck(); stuck != (bucket.Transfer{}) {
		t.Errorf("it keeps failing to %v", stuck)
	}
}

func TestAReadThatNobodyAskedForIsNeverStuck(t *testing.T) {
	t.Parallel()
	b := bucketOf(failing(t, found(t, shared.Primary), "bodies/"))
	eventually(t, "a read is stuck", func() bool {
		b.Get(t.Context(), "another")
		b.Get(store.Unasked(t.Context()), "bodies/old")
		b.Get(t.Context(), "bodies/wanted")
		return b.Stuck().Name != ""
	})
	if stuck := b.Stuck(); stuck.Name != "bodies/wanted" {
		t.Errorf("it keeps failing to %v", stuck)
	}
}
