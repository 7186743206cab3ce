package server_test

import (
	"context"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

// patience bounds a wait for something that must happen. It is not a measure of speed.
const patience = 5 * time.Minute

func testContext(t testing.TB) context.Context {
	if _, benchmark := t.(*testing.B); benchmark {
		return t.Context()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 4*patience)
	t.Cleanup(cancel)
	return ctx
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for start := time.Now(); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > patience {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

var activate, request, results = storetest.Activate, storetest.Request, storetest.Results
