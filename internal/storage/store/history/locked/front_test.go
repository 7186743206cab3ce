//go:build linux

package locked_test

// These tests put a proxy before the bucket.

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/history/locked"
	"github.com/sliceproof/sliceproof/test/checker/servers"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// changeAnswers applies to all of the rig's later calls through its URL.
func (r *rig) changeAnswers(change func(*http.Response)) {
	endpoint := e2e.Must(url.Parse(e2e.Must(url.Parse(r.bucket.URL)).Query().Get("endpoint")))
	front := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite:        func(call *httputil.ProxyRequest) { call.Out.URL.Scheme, call.Out.URL.Host = "http", endpoint.Host },
		ModifyResponse: func(answer *http.Response) error { change(answer); return nil },
	})
	r.Cleanup(front.Close)
	r.bucket = &servers.Locked{URL: strings.Replace(r.bucket.URL, endpoint.String(), front.URL, 1), Client: r.bucket.Client}
}

// S3 gives no object that was written with a key of the caller's, or to an archive's storage class.
func outlastsAnUnreadableManifest(r *rig) {
	r.decide(5)
	r.backUp()
	before := pause()
	r.key = 1
	r.backUp()
	r.changeAnswers(func(answer *http.Response) {
		if strings.Contains(answer.Request.URL.Path, "manifests/000000000002") {
			answer.StatusCode = http.StatusBadRequest
		}
	})
	r.expectWhole(before)
	_, err := locked.Open(r.Context(), r.url(), time.Time{})
	r.expectFailure(err, "--as-of")
}

// The backup's time tells the tenants what to send again, so it must not be too late.
func distrustsAClockThatIsAhead(r *rig) {
	const ahead = 20 * time.Minute
	r.changeAnswers(func(answer *http.Response) {
		answer.Header.Set("Date", time.Now().Add(-ahead).UTC().Format(http.TimeFormat))
	})
	r.decide(5)
	began := time.Now().Add(-ahead)
	noted := r.backUp().Manifest.Time
	ended := time.Now().Add(-ahead)
	for _, taken := range []time.Time{noted, r.expectWhole(time.Time{}).Taken} {
		if taken.After(ended) || taken.Before(began.Add(-time.Minute)) {
			r.Errorf("a backup that was taken from %v to %v has the time %v", began, ended, taken)
		}
	}
}

// A follower waits for a bucket that is down, and ends at once if it has been given the wrong keys.
func tellsAnOutageFromARefusal(r *rig) {
	direct := r.bucket
	for status, mayPass := range map[int]bool{http.StatusServiceUnavailable: true, http.StatusForbidden: false} {
		r.bucket = direct
		r.changeAnswers(func(answer *http.Response) { answer.StatusCode = status })
		if _, err := r.writer(); err == nil || errors.Is(err, store.ErrUnavailable) != mayPass {
			r.Errorf("with the status %d: %v", status, err)
		}
	}
	r.bucket = &servers.Locked{URL: strings.Replace(direct.URL, servers.LockedName, "mistyped", 1)}
	if _, err := r.writer(); err == nil || errors.Is(err, store.ErrUnavailable) {
		r.Errorf("with no such bucket: %v", err)
	}
}
