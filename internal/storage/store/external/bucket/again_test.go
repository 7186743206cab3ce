package bucket

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
)

// buffering answers after a silence and a half.
type buffering struct{}

func (buffering) RoundTrip(r *http.Request) (*http.Response, error) {
	if !process.Sleep(r.Context(), silence*3/2) {
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestASecondReadOutlastsAProxyThatBuffers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		for _, answered := range []bool{false, true} {
			r := httptest.NewRequestWithContext(Again(t.Context(), time.Since(began)), "GET", "/large", nil)
			response, err := watchedTransport{buffering{}}.RoundTrip(r)
			if (err == nil) != answered {
				t.Fatalf("after %v: %v", time.Since(began), err)
			} else if answered {
				response.Body.Close()
			}
		}
	})
}
