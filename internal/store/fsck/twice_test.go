package fsck

import (
	"context"
	"fmt"
	"testing"

	"github.com/sliceproof/sliceproof/internal/store"
)

// A repeating log decides the same three requests again and again.
type repeating struct{}

func (repeating) Get(_ context.Context, blob store.Blob) ([]byte, error) {
	s := store.Segment{Number: blob.Number, Outcomes: []store.Outcome{{Header: store.Header{Key: store.Key{ID: fmt.Sprint(blob.Number % 3)}}}}}
	data, _ := s.Encode()
	return data, nil
}

func TestASecondOutcomeIsFoundInAnyShareOfTheHashes(t *testing.T) {
	f := Findings{Segments: 6, Outcomes: 6}
	if err := f.findSecondOutcomes(t.Context(), repeating{}, 1); err != nil || len(f.Problems) != 3 {
		t.Errorf("found %q: %v", f.Problems, err)
	}
}
