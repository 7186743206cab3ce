package call

import (
	"net/http"
	"os"
	"testing"
)

// A 400 would tell the client that its claim can never be scored.
func TestASlowBodyIsNotCalledMalformed(t *testing.T) {
	if p := Unreadable(os.ErrDeadlineExceeded); p.Status != http.StatusRequestTimeout {
		t.Errorf("got %d", p.Status)
	}
}
