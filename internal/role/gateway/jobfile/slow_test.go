package jobfile

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/sync/semaphore"

	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
)

// Package http cancels a call once a read of its body has timed out.
func TestASlowBodyIsNotTakenForAnOutage(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	slow := problem.New(problem.TooSlow, "body: it did not arrive in time")
	r := Reader[int]{
		Parse: func([]byte) (int, error) { return 0, nil }, Complete: func([]int) {}, Take: func(Line, *int) error { return nil },
		LineBytes: 1, Charge: new(quota.NewBudget(1<<30, 1).Charge("alice")), Parsing: semaphore.NewWeighted(1 << 20),
	}
	if err := r.Read(ctx, io.MultiReader(strings.NewReader("{}\n"), iotest.ErrReader(slow))); !errors.Is(err, slow) {
		t.Error(err)
	}
}
