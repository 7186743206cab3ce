package call

import (
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/gateway/caller"
)

func (l *slowLink) SetWriteDeadline(t time.Time) error { l.deadline = t; return nil }

func (l *slowLink) Write(p []byte) (int, error) {
	if time.Sleep(time.Duration(len(p)) * time.Second / time.Duration(l.rate)); time.Now().After(l.deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return l.ResponseWriter.Write(p)
}

func TestAnAnswerMayBeReadSlowlyButMustKeepBeingRead(t *testing.T) {
	for rate, arrives := range map[int]bool{1 << 10: true, 256: false} {
		synctest.Test(t, func(t *testing.T) {
			const size = 1 << 20
			w := httptest.NewRecorder()
			c := New(&slowLink{ResponseWriter: w, rate: rate}, httptest.NewRequest("GET", "/", nil), caller.NewResources(), func(*http.Request) string { return "alice" })
			if c.Send(http.StatusOK, "text/plain", make([]byte, size)); (w.Body.Len() == size) != arrives {
				t.Errorf("at %d bytes a second, %d arrived", rate, w.Body.Len())
			}
		})
	}
}
