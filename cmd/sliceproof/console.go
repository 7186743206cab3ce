package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"time"
	"unicode"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/progress"
	"github.com/sliceproof/sliceproof/internal/node/telemetry"
	"github.com/sliceproof/sliceproof/internal/tool/verdict"
	"github.com/sliceproof/sliceproof/receipt"
)

const (
	exitOK          = 0
	exitRefused     = 1 // any error not marked as one of the two below
	exitUsage       = 2
	exitUnreachable = 3 // and so the effect is unknown
)

type exitError struct {
	error
	code int
}

func (e exitError) Unwrap() error { return e.error }

// usageError marks err as the fault of the command line.
func usageError(err error) error { return exitError{err, exitUsage} }

// unreachableError marks err as a failure to hear from the cluster.
func unreachableError(err error) error { return exitError{err, exitUnreachable} }

// A console is a command's output. Standard output carries its result and nothing else, so that with --json it is
// always exactly one object.
type console struct {
	stdout, stderr io.Writer
	json           bool
	object         any // printed at the end, since an error may have to be added to it
}

// A checkedWriter remembers its first error, so that no command exits 0 with its output lost.
type checkedWriter struct {
	io.Writer
	err error
}

func (w *checkedWriter) Write(b []byte) (int, error) {
	n, err := w.Writer.Write(b)
	w.err = cmp.Or(w.err, err)
	return n, err
}

// result reports what the command found: object with --json, and otherwise the
// formatted text. A command may report a result and still return an error.
func (c *console) result(object any, format string, args ...any) {
	if c.json {
		c.object = object
		return
	}
	fmt.Fprintf(c.stdout, format+"\n", args...)
}

// note writes a line to standard error. It may quote others' words, whose escape codes could rewrite the terminal.
func (c *console) note(format string, args ...any) {
	fmt.Fprintln(c.stderr, strings.Map(func(r rune) rune {
		if unicode.IsControl(r) && r != '\n' && r != '\t' {
			return '?'
		}
		return r
	}, fmt.Sprintf(format, args...)))
}

// noteSaturated warns of each kind of saturation at the first of some requests that has it, and counts the others.
func (c *console) noteSaturated(ids []string, byID map[string]receipt.Saturations) {
	for _, mark := range verdict.Marks {
		count := 0
		for _, id := range ids {
			if warning := mark.Warning(id, byID[id]); warning != "" {
				if count++; count == 1 {
					c.note("warning: %s", warning)
				}
			}
		}
		if count > 1 {
			c.note("warning: %d requests have such values; --json lists them", count)
		}
	}
}

// neverBlock is for commands that keep a network running. From now on, a reader of standard
// error who stalls or leaves costs lines of the log, and neither stops nor kills the process.
func (c *console) neverBlock() *telemetry.LogWriter {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	log := telemetry.NewLogWriter(c.stderr)
	c.stderr = log
	return log
}

// flush gives the last lines a moment to be written.
func (c *console) flush() {
	if log, ok := c.stderr.(*telemetry.LogWriter); ok {
		log.Flush()
	}
}

// ifSlow notes what is being done, and any detail, after each period until done is called.
func (c *console) ifSlow(period time.Duration, doing string, detail func() string) (done func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var noting sync.WaitGroup
	noting.Go(func() {
		for spent := period; process.Sleep(ctx, period); spent += period {
			if c.note("still %s after %v", doing, spent); detail != nil {
				c.note("%s", detail())
			}
		}
	})
	return func() { cancel(); noting.Wait() }
}

// bar starts a progress bar on standard error. The caller must Close it.
func (c *console) bar(label string) *progress.Bar { return progress.New(c.stderr, label) }

func (c *console) succeed() int {
	if !c.json {
		return exitOK
	}
	if c.object == nil {
		c.object = struct{}{}
	}
	if err := json.NewEncoder(c.stdout).Encode(c.object); err != nil {
		return c.fail(err)
	}
	return exitOK
}

func (c *console) fail(err error) int {
	c.note("sliceproof: %v", err)
	if c.json {
		fields := map[string]json.RawMessage{}
		if partial, err := json.Marshal(c.object); err == nil && c.object != nil {
			json.Unmarshal(partial, &fields)
		}
		fields["error"], _ = json.Marshal(err.Error())
		json.NewEncoder(c.stdout).Encode(fields)
	}
	if marked, ok := errors.AsType[exitError](err); ok {
		return marked.code
	}
	return exitRefused
}
