package results

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// inTheClear opens the tests' segments, whose payloads mean nothing, as those of release 0.1.0.
func inTheClear(_ context.Context, s *store.Segment) (*body.Body, error) {
	s.Format1 = true
	return body.Open(s, nil)
}
