package telemetry

import (
	"bytes"
	"encoding/json"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStalledLogDropsLinesAndCountsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, w := io.Pipe()
		writer := NewLogWriter(w)
		log, start := writer.Logger(slog.LevelInfo).With("node", "store-1"), time.Now()
		const lines = 5000
		for range lines {
			log.Error(strings.Repeat("x", 1000))
		}
		if stalled := time.Since(start); stalled > logPatience {
			t.Errorf("logging waited for %v", stalled)
		}

		kept, dropped := 0, 0
		for decoder := json.NewDecoder(r); kept+dropped < lines; {
			var line struct{ Lines int }
			if err := decoder.Decode(&line); err != nil {
				t.Fatal(err)
			}
			if line.Lines == 0 {
				kept++
			}
			dropped += line.Lines
		}
		if kept+dropped != lines || kept > 2*maxLogBacklog/1000 {
			t.Errorf("%d lines were kept, and %d said to be dropped", kept, dropped)
		}
	})
}

func TestAnErrorIsWrittenBeforeItsCallerCanExit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out bytes.Buffer
		NewLogWriter(&out).Logger(slog.LevelInfo).With("node", "store-1").Error("fatal")
		if !strings.Contains(out.String(), "fatal") {
			t.Error("the line is still in the backlog")
		}
	})
}
