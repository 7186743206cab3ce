package election_test

// These tests judge seconds, so they run on synctest's clock, with the real client of a bucket that is in memory.
// Package external's run the same election on real servers, and judge only who wins.

import (
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/election"
)

const large = 2 << 20

// A fault delays a call, and may then refuse it with a status.
type fault func(*http.Request) (delay time.Duration, status int)

func none(*http.Request) (time.Duration, int) { return 0, 0 }
func lost(*http.Request) (time.Duration, int) { return time.Hour, 0 }

func ofLargeWrites(delay time.Duration, status int) fault {
	return func(r *http.Request) (time.Duration, int) {
		if r.ContentLength < large {
			return 0, 0
		}
		return delay, status
	}
}

// A node is a candidate, and its own way to the bucket.
type node struct {
	*election.Candidate
	bucket  *bucket.Bucket
	objects *sync.Map
	fault   atomic.Value
}

func (n *node) suffer(f fault) { n.fault.Store(f) }

func (n *node) RoundTrip(r *http.Request) (*http.Response, error) {
	delay, status := n.fault.Load().(fault)(r)
	if !process.Sleep(r.Context(), delay+time.Millisecond) {
		return nil, context.Cause(r.Context())
	}
	w := httptest.NewRecorder()
	switch object, exists := n.objects.Load(r.URL.Path); {
	case status != 0:
		w.WriteHeader(status)
	case r.Method == http.MethodPut:
		data, _ := io.ReadAll(r.Body)
		n.objects.Store(r.URL.Path, data)
		w.Header().Set("ETag", fmt.Sprintf("%x", md5.Sum(data)))
	case exists:
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		w.Write(object.([]byte))
	default:
		w.WriteHeader(http.StatusNotFound)
		w.WriteString("<Error><Code>NoSuchKey</Code></Error>")
	}
	return w.Result(), nil
}

type contest struct {
	*testing.T
	first, rival *node
	office       election.Office
}

// run begins with a scheduler that has led for long enough that its rival's probes have a record.
func run(t *testing.T, story func(*contest)) {
	usual := minio.DefaultTransport
	t.Cleanup(func() { minio.DefaultTransport = usual })
	t.Setenv("AWS_ACCESS_KEY_ID", "") // since a body that is signed would be sent in chunks
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(2 * time.Minute) }) // for the last probes to end
		objects := new(sync.Map)
		c := &contest{T: t, first: newNode(t, objects), rival: newNode(t, objects)}
		c.stays(6 * time.Second)
		story(c)
	})
}

func newNode(t *testing.T, objects *sync.Map) *node {
	n, transport := &node{objects: objects}, new(http.Transport)
	n.suffer(none)
	transport.RegisterProtocol("http", n)
	minio.DefaultTransport = func(bool) (*http.Transport, error) { return transport, nil }
	b, err := bucket.Open("s3://bucket?endpoint=http://bucket.invalid&region=here", "cluster", bucket.Once)
	if err != nil {
		t.Fatal(err)
	}
	n.bucket, n.Candidate = b, election.New(b, func(context.Context) error { return nil })
	return n
}

// changes reports whether the rival takes over within some time. Its requests never have the leader's heartbeat.
func (c *contest) changes(within time.Duration) bool {
	transact := func(change func(*election.Office)) error { change(&c.office); return nil }
	for began := time.Now(); time.Since(began) <= within; time.Sleep(100 * time.Millisecond) {
		c.first.Elect(store.ElectRequest{Holder: "first", Token: "first"}, transact)
		if leader, _ := c.rival.Elect(store.ElectRequest{Holder: "rival", Token: "rival"}, transact); leader.Term.Holder != "first" {
			c.Logf("the rival took over after %v", time.Since(began))
			return true
		}
	}
	return false
}

func (c *contest) stays(d time.Duration) {
	if c.Helper(); c.changes(d) {
		c.Fatal("the scheduler has changed")
	}
}

func (c *contest) yields(within time.Duration) {
	if c.Helper(); !c.changes(within) {
		c.Fatalf("the scheduler has stayed for %v", within)
	}
}

// keepWriting has the scheduler make one large write after another.
func (c *contest) keepWriting() {
	go func() {
		for data := make([]byte, large); process.Sleep(c.Context(), 200*time.Millisecond); {
			c.first.bucket.Put(c.Context(), "segments/1", data)
		}
	}()
}

// A scheduler that is killed is replaced in about two seconds.
func TestASchedulerThatHasLostTheBucketIsReplacedAsSoonAsADeadOne(t *testing.T) {
	run(t, func(c *contest) {
		c.first.suffer(lost)
		c.yields(3 * time.Second)
	})
}

func TestASchedulerWhoseLargeWritesHangIsSoonReplaced(t *testing.T) {
	run(t, func(c *contest) {
		c.first.suffer(ofLargeWrites(time.Hour, 0))
		c.keepWriting()
		c.yields(8 * time.Second)
	})
}

func TestASchedulerWhoseLargeWritesAreRefusedIsSoonReplaced(t *testing.T) {
	run(t, func(c *contest) {
		c.first.suffer(ofLargeWrites(0, http.StatusRequestEntityTooLarge))
		c.keepWriting()
		c.yields(8 * time.Second)
	})
}

func TestTheSchedulerStaysWhileTheBucketHangsForAll(t *testing.T) {
	run(t, func(c *contest) {
		for _, f := range []fault{lost, none} {
			c.first.suffer(f)
			c.rival.suffer(f)
			c.stays(5 * time.Second)
		}
	})
}

func TestTheSchedulerStaysWhileLargeWritesAreSlowOrHangForAll(t *testing.T) {
	for _, delay := range []time.Duration{4 * time.Second, 9 * time.Second, time.Hour} {
		run(t, func(c *contest) {
			c.first.suffer(ofLargeWrites(delay, 0))
			c.rival.suffer(ofLargeWrites(delay, 0))
			c.keepWriting()
			c.stays(time.Minute)
		})
	}
}

func TestARefusalThatAllShareDeposesNobody(t *testing.T) {
	deniedFolder := func(r *http.Request) (time.Duration, int) {
		if strings.Contains(r.URL.Path, "/segments/") {
			return 0, http.StatusForbidden
		}
		return 0, 0
	}
	for _, f := range []fault{ofLargeWrites(0, http.StatusRequestEntityTooLarge), deniedFolder} {
		run(t, func(c *contest) {
			c.first.suffer(f)
			c.rival.suffer(f)
			c.keepWriting()
			if c.stays(20 * time.Second); !c.office.LeaderStuck.Write {
				c.Error("the heartbeat does not name the write")
			}
		})
	}
}
