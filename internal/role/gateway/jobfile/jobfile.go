// Package jobfile reads the body of a job as it streams in, and has its lines worked on by several cores.
//
// It promises that the lines are passed on in order, that a refusal names the first bad line, and that all which it
// holds is charged to the tenant. It may import problem, quota and limit.
package jobfile

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
)

var (
	// ErrTooLarge refuses a body for its length.
	ErrTooLarge = problem.New(problem.TooLarge, "a job has at most %d bytes, after any decompression", api.MaxJobBytes)
	// ErrNoRoom means that the tenant could not be charged for the least that reading takes.
	ErrNoRoom = errors.New("there is no room to read the job")
)

// A chunk of chunkBytes takes a core about a millisecond. One of long lines grows to maxChunkBytes, so that it has Abreast of them.
const chunkBytes, maxChunkBytes, readBytes = 64 << 10, 512 << 10, 128 << 10

// Abreast is how many lines one vector of the hash takes.
const Abreast = 16

// A Line is one that is not blank.
type Line struct {
	// Number counts from 1, as an editor does, so blank lines have one too.
	Number int

	start, end int // in its chunk
}

// A Reader makes a T of each line of a file.
type Reader[T any] struct {
	// Parse is called on any core, and must not keep the text. It takes at most limit.ParsedPerByte, and its result at most LineBytes.
	Parse     func(text []byte) (T, error)
	LineBytes int
	// Complete is then called on the same core, with a multiple of Abreast results if it can be.
	Complete func([]T)
	// Take is given each result in order, on Read's own goroutine.
	Take func(Line, *T) error

	// Charge pays for the lines that are held. Parsing pays for the work on them, which never waits for the caller.
	Charge  *quota.Charge
	Parsing *semaphore.Weighted

	working []*work[T] // oldest first
	failure error
}

// A chunk is some consecutive lines.
type chunk struct {
	text  []byte
	lines []Line
}

var chunks = sync.Pool{New: func() any { return &chunk{text: make([]byte, 0, 2*chunkBytes)} }}

// A work is the parsing of one chunk.
type work[T any] struct {
	*chunk
	done   chan struct{}
	parsed []T
	err    error // of the line after those
}

// Read returns once it has given Take every line, or with the first error in the file's order.
func (r *Reader[T]) Read(ctx context.Context, body io.Reader) error {
	defer func() {
		for _, w := range r.working {
			<-w.done
		}
	}()
	cut := cutter{source: bufio.NewReaderSize(body, readBytes), hold: r.hold}
	err := r.hold(readBytes)
	for err == nil {
		w := &work[T]{chunk: chunks.Get().(*chunk), done: make(chan struct{})}
		err = cut.fill(w.chunk, max(1, maxChunkBytes/r.LineBytes))
		if err := r.hold(r.beyondText(w)); err != nil {
			return err
		}
		r.working = append(r.working, w)
		go r.parse(ctx, w)
		for r.failure == nil && len(r.working) > 0 && (err != nil || len(r.working) > runtime.GOMAXPROCS(0) || isClosed(r.working[0].done)) {
			r.takeOldest()
		}
		err = cmp.Or(r.failure, err)
	}
	if err == io.EOF {
		return nil
	}
	return err
}

// beyondText is what a chunk takes besides its text: the rest of its buffer, and its results.
func (r *Reader[T]) beyondText(w *work[T]) int {
	return cap(w.text) - len(w.text) + len(w.lines)*r.LineBytes
}

// hold charges the tenant for more bytes. If it has no room, fewer chunks are worked on at once.
func (r *Reader[T]) hold(bytes int) error {
	for r.failure == nil && !r.Charge.Grow(bytes, quota.Submission) {
		if len(r.working) == 0 {
			r.failure = ErrNoRoom
		} else {
			r.takeOldest()
		}
	}
	return r.failure
}

func (r *Reader[T]) parse(ctx context.Context, w *work[T]) {
	defer close(w.done)
	// A handler's panic would end only its call, and so must this.
	defer func() {
		if cause := recover(); cause != nil {
			w.err = fmt.Errorf("parsing a job's line has panicked: %v", cause)
		}
	}()
	size := int64(min(len(w.text), limit.MaxSubmission) * limit.ParsedPerByte)
	// A read that times out also cancels the call, and that must not hide the read's own error.
	if w.err = r.Parsing.Acquire(context.WithoutCancel(ctx), size); w.err != nil {
		return
	}
	defer r.Parsing.Release(size)
	limit.OnBulkCore(func() { r.parseLines(w) })
}

func (r *Reader[T]) parseLines(w *work[T]) {
	w.parsed = make([]T, 0, len(w.lines))
	for _, line := range w.lines {
		parsed, err := r.Parse(w.text[line.start:line.end])
		if err != nil {
			w.err = atLine(line.Number, err)
			break
		}
		w.parsed = append(w.parsed, parsed)
	}
	r.Complete(w.parsed)
}

func (r *Reader[T]) takeOldest() {
	w := r.working[0]
	<-w.done
	for i := 0; i < len(w.parsed) && r.failure == nil; i++ {
		r.failure = atLine(w.lines[i].Number, r.Take(w.lines[i], &w.parsed[i]))
	}
	r.failure, r.working[0], r.working = cmp.Or(r.failure, w.err), nil, r.working[1:]
	r.Charge.Grow(-len(w.text)-r.beyondText(w), quota.Submission)
	if cap(w.text) <= maxChunkBytes {
		chunks.Put(&chunk{w.text[:0], w.lines[:0]})
	}
}

func isClosed(done chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}

// atLine adds a line's number to an error that is the file's fault.
func atLine(number int, err error) error {
	p, ok := errors.AsType[*problem.Problem](err)
	if !ok || p.Kind != problem.Invalid && p.Kind != problem.TooLarge && p.Kind != problem.NotListed {
		return err
	}
	return problem.New(p.Kind, "line %d: %s", number, p.Detail).WithCode(p.Code)
}
