// Package telemetry has the log and the metrics that every node keeps.
//
// It promises that a node never stalls because the reader of its log has. It may import rpc.
package telemetry

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// maxLogBacklog bounds the lines that wait for a reader who has stalled.
	maxLogBacklog = 1 << 20
	// logPatience is how long a write may take before its reader counts as stalled.
	logPatience = 200 * time.Millisecond
)

// A LogWriter passes lines on to a reader that may stall, such as a log shipper behind a pipe.
// Write never blocks. When the backlog is full it drops lines, and later says how many.
type LogWriter struct {
	w io.Writer

	mu      sync.Mutex
	backlog bytes.Buffer
	dropped int
	drained chan struct{} // nil unless drain is running, which closes it
	begun   time.Time     // of the write in progress
}

// NewLogWriter returns a LogWriter that writes to w. Flush it before the process exits.
func NewLogWriter(w io.Writer) *LogWriter { return &LogWriter{w: w} }

// Write takes whole lines, and never fails.
func (l *LogWriter) Write(lines []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.backlog.Len() >= maxLogBacklog {
		l.dropped++
		return len(lines), nil
	}
	l.backlog.Write(lines)
	if l.drained == nil {
		l.drained, l.begun = make(chan struct{}), time.Now()
		go l.drain()
	}
	return len(lines), nil
}

func (l *LogWriter) drain() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.backlog.Len() > 0 {
		if l.dropped > 0 {
			const notice = `{"time":%q,"level":"WARN","msg":"log lines were dropped, since nobody read them","lines":%d}`
			fmt.Fprintf(&l.backlog, notice+"\n", time.Now().Format(time.RFC3339Nano), l.dropped)
		}
		lines := l.backlog.Bytes()
		l.backlog, l.dropped, l.begun = bytes.Buffer{}, 0, time.Now()
		l.mu.Unlock()
		l.w.Write(lines) // there is nowhere to report a failure
		l.mu.Lock()
	}
	close(l.drained)
	l.drained = nil
}

// Flush waits a moment for the backlog to be written, unless the reader has stalled already.
func (l *LogWriter) Flush() {
	l.mu.Lock()
	drained, patience := l.drained, logPatience-time.Since(l.begun)
	l.mu.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(patience):
	}
}

// Logger returns a logger that writes JSON to l. It flushes after an error, because
// a library that meets a fatal one exits as soon as it has logged it.
func (l *LogWriter) Logger(level slog.Level) *slog.Logger {
	return slog.New(errorFlusher{slog.NewJSONHandler(l, &slog.HandlerOptions{Level: level}), l})
}

type errorFlusher struct {
	slog.Handler
	writer *LogWriter
}

func (h errorFlusher) Handle(ctx context.Context, r slog.Record) error {
	if r.Level >= slog.LevelError {
		defer h.writer.Flush()
	}
	return h.Handler.Handle(ctx, r)
}

func (h errorFlusher) WithAttrs(attrs []slog.Attr) slog.Handler {
	return errorFlusher{h.Handler.WithAttrs(attrs), h.writer}
}

func (h errorFlusher) WithGroup(name string) slog.Handler {
	return errorFlusher{h.Handler.WithGroup(name), h.writer}
}
