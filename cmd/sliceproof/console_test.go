package main

import (
	"strings"
	"testing"
)

// An error may quote a gateway, its certificate, or a file that somebody else has made.
func TestANoteHasNoEscapeCodes(t *testing.T) {
	var text strings.Builder
	(&console{stderr: &text}).note("two\n\tlines: %s", "\x1b[2K\r\u009b2K")
	if got := text.String(); got != "two\n\tlines: ?[2K??2K\n" {
		t.Errorf("got %q", got)
	}
}
