package main

import (
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/api"
)

func TestStatusSaysThatAStoresDiskIsFull(t *testing.T) {
	for _, full := range []bool{false, true} {
		if text := describeStore(api.Store{Phase: "voting", Full: full}); strings.Contains(text, "full") != full {
			t.Errorf("full is %v, and it says %q", full, text)
		}
	}
}
