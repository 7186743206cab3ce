package call

import (
	"bytes"
	"compress/gzip"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/gateway/caller"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
)

// A slowLink is a connection that brings so many bytes a second, until its deadline.
type slowLink struct {
	http.ResponseWriter
	rate     int
	deadline time.Time
}

func (l *slowLink) SetReadDeadline(t time.Time) error { l.deadline = t; return nil }

func (l *slowLink) Read(p []byte) (int, error) {
	if time.Sleep(time.Second); time.Now().After(l.deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return min(len(p), l.rate), nil
}

func TestABodyMayBeSlowButMustKeepComing(t *testing.T) {
	for rate, arrives := range map[int]bool{8 << 10: true, 1 << 10: false} {
		synctest.Test(t, func(t *testing.T) {
			link := &slowLink{rate: rate, deadline: time.Now().Add(limit.BodyTime)}
			r := httptest.NewRequest("PUT", "/", link)
			r.ContentLength = limit.MaxSubmission
			c := New(link, r, caller.NewResources(), func(*http.Request) string { return "alice" })
			if _, err := c.ReadBody(quota.Submission); (err == nil) != arrives {
				t.Errorf("at %d bytes a second: %v", rate, err)
			}
		})
	}
}

func TestTheGatewaysOwnTimeIsNotTheSenders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &slowLink{rate: 4 << 10, deadline: time.Now().Add(limit.BodyTime)}
		body := New(link, httptest.NewRequest("PUT", "/", link), caller.NewResources(), func(*http.Request) string { return "alice" }).body()
		time.Sleep(limit.BodyTime) // as slow stores may take to begin an upload
		for range 20 {
			if _, err := body.Read(make([]byte, link.rate)); err != nil {
				t.Fatal(err)
			}
			time.Sleep(2 * time.Second)
		}
	})
}

func TestAnInflatedBodyTakesTurnsForAllItsBytes(t *testing.T) {
	var zipped bytes.Buffer
	w := gzip.NewWriter(&zipped)
	w.Write(make([]byte, limit.MaxBody))
	w.Close()
	r := httptest.NewRequest("PUT", "/", &zipped)
	r.Header.Set("Content-Encoding", "gzip")
	c := New(httptest.NewRecorder(), r, caller.NewResources(), func(*http.Request) string { return "alice" })
	var work time.Duration
	c.TakeTurn = func(cost time.Duration) { work += cost }
	if _, err := c.ReadBody(quota.Submission); err != nil || work < limit.MaxBody*limit.ByteWork {
		t.Errorf("it took turns for %v: %v", work, err)
	}
}
