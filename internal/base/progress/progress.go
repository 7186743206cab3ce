// Package progress shows how far long work has come: as a bar on a terminal, and as an occasional line
// in a log.
//
// It promises that work which ends quickly shows nothing. It imports nothing of the project.
package progress

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/term"
)

const width = 30

// A Bar is safe for concurrent use. Work that ends quickly shows nothing.
type Bar struct {
	w        io.Writer
	label    string
	terminal bool
	start    time.Time

	mu    sync.Mutex
	last  time.Time
	drawn bool
}

// New starts a bar on w.
func New(w io.Writer, label string) *Bar {
	f, ok := w.(*os.File)
	now := time.Now()
	return &Bar{w: w, label: label, terminal: ok && term.IsTerminal(int(f.Fd())), start: now, last: now}
}

// Set records that done of total steps are complete.
func (b *Bar) Set(done, total int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	interval := 10 * time.Second
	if b.terminal {
		interval = 100 * time.Millisecond
	}
	if total <= 0 || time.Since(b.last) < interval {
		return
	}
	b.last = time.Now()
	elapsed := time.Since(b.start).Round(time.Second)
	if !b.terminal {
		fmt.Fprintf(b.w, "%s: %d of %d after %v\n", b.label, done, total, elapsed)
		return
	}
	filled := width * min(max(done, 0), total) / total
	fmt.Fprintf(b.w, "\r\x1b[K%s %s%s %d/%d %v", b.label,
		strings.Repeat("█", filled), strings.Repeat("░", width-filled), done, total, elapsed)
	b.drawn = true
}

// Close erases the bar. It may be called more than once.
func (b *Bar) Close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.drawn {
		fmt.Fprint(b.w, "\r\x1b[K")
		b.drawn = false
	}
}
