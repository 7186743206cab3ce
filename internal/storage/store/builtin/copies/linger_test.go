package copies

import (
	"slices"
	"testing"
)

func TestOnlyTheNewestCallsLinger(t *testing.T) {
	var s stragglers
	var cancelled []string
	add := func(name string, bytes int) func() {
		return s.add(bytes, func() { cancelled = append(cancelled, name) })
	}
	first := add("first", lingeringBytes/2)
	add("answered", lingeringBytes/2)()
	add("second", lingeringBytes/2)
	add("third", 1)
	first()
	if want := []string{"answered", "first"}; !slices.Equal(cancelled, want) {
		t.Errorf("the calls %v have ended", cancelled)
	}
	if add("large", 2*lingeringBytes); len(cancelled) != 4 || s.bytes != 2*lingeringBytes {
		t.Errorf("the calls %v have ended, and %d bytes linger", cancelled, s.bytes)
	}
}
