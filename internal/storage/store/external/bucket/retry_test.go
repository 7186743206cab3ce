package bucket

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

func TestAPassingFailureIsTriedAgain(t *testing.T) {
	for code, status := range map[string]int{"SlowDown": 503, "InternalError": 500} {
		var calls atomic.Int32
		b := openTrying(t, Persistently, "", func(w http.ResponseWriter, r *http.Request) {
			if calls.Add(1)%2 == 1 {
				refuse(w, status, code)
			} else {
				answerEmpty(w, r)
			}
		})
		_, unread := b.Get(t.Context(), "name")
		if err := errors.Join(unread, b.Put(t.Context(), "name", nil), b.Create(t.Context(), "name", nil)); err != nil || calls.Load() != 6 {
			t.Errorf("%s: %d calls: %v", code, calls.Load(), err)
		}
	}
}

// A rival may have written the same bytes, so the caller must not be told that the object is its own.
func TestACreateWhoseFirstTryLandedClaimsNothing(t *testing.T) {
	var landed atomic.Bool
	b := openTrying(t, Persistently, "", func(w http.ResponseWriter, r *http.Request) {
		if !landed.Swap(true) {
			refuse(w, 500, "InternalError")
		} else if r.Header.Get("If-None-Match") == "*" {
			refuse(w, 412, "PreconditionFailed")
		} else {
			answerEmpty(w, r)
		}
	})
	if err := b.Create(t.Context(), "name", nil); !errors.Is(err, ErrExists) {
		t.Error(err)
	}
}

func TestTheCallersDeadlineEndsTheTries(t *testing.T) {
	b := openTrying(t, Persistently, "", func(w http.ResponseWriter, _ *http.Request) { refuse(w, 503, "SlowDown") })
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := b.Put(ctx, "name", nil); !errors.Is(err, ErrNoAnswer) || !errors.Is(err, context.DeadlineExceeded) {
		t.Error(err)
	}
}
