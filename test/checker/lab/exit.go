//go:build linux

package lab

import (
	"fmt"
	"os"
	"strings"
	"time"
)

// An Exit is the end of a process that nobody killed.
type Exit struct {
	Host, Log string
	At        time.Time
	Status    error
	// Cause is what the process said of it, and empty if a signal ended it, or it claimed success.
	Cause string
}

func (e *Exit) Error() string {
	return fmt.Sprintf("%s ended by itself (%v) with %q: see %s", e.Host, e.Status, e.Cause, e.Log)
}

// cause reads what a process added to its log, which was so long when it began.
func cause(state *os.ProcessState, log string, from int64) string {
	text, err := os.ReadFile(log)
	if err != nil || state == nil || state.ExitCode() <= 0 || from > int64(len(text)) {
		return ""
	}
	return lastWords(string(text[from:]))
}

// lastWords is the line that begins a crash of the Go runtime, or else the last line.
// An earlier error, which the process outlived, is no cause. Nor is a warning.
func lastWords(log string) (last string) {
	for line := range strings.Lines(log) {
		last = strings.TrimSpace(line)
		if strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") {
			break
		}
	}
	if strings.Contains(last, `"level":"WARN"`) || strings.Contains(last, `"level":"INFO"`) {
		return ""
	}
	return last
}
